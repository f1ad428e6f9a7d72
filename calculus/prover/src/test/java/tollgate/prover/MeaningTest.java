package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;

/** What a program means does not depend on its layout, nor on how it is spread over deployments. */
class MeaningTest {
  private static final String FAR = "/*" + "-".repeat(4200) + "*/ ";

  private static final Map<String, String> FILES =
      Map.of(
          "first",
          """
          new save, withdraw, close, pot in {
            publish save | publish withdraw | publish close | pot!(()) |
            upgradable<60> contract save(@parts: Nat, @money: Stack) keeps pot = {
              for (@all <- pot) { pot!(join(all, money)) }
            } |
            contract withdraw(@to: Address) = {
              if (caller() == deployer()) for (@all <- pot) { deposit(all, to) | pot!(()) }
            } |
            contract close() = { if (caller() == deployer()) retire() }
          }""",
          "noted",
          """
          new save, pot in { publish save | pot!("", ()) |
            upgradable<60> contract save(@parts: Nat, @money: Stack) keeps pot = {
              for (@note: String, @all <- pot) { pot!(note, join(all, money)) } } }""",
          "splits",
          """
          new save in { publish save | contract save(@money: Stack) = {
            split money at 5 into fee, change { deposit(fee, deployer()) } else { Nil } } }""",
          "notes",
          """
          new note in { publish note | contract note(@who: Address) = { Nil } |
            contract note(@who: Address, ret) = { ret!("none") } }""",
          "keeps",
          "new save in { publish save | contract save(@money: Stack) = { deposit(money, deployer()) } }");

  private static final Imports SOURCES =
      Imports.NONE.withSources(it -> Optional.ofNullable(FILES.get(it.replace("./", ""))));

  private static Attempt prove(String source) {
    return Prover.prove(source, Options.DEFAULT.withImports(SOURCES));
  }

  private static String verdict(String source) {
    return prove(source) instanceof Unproved why ? why.code() : "proves";
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        purse shipper, carrier
        new fee, fine in { publish fee | publish fine |
          contract fee(@to: Address) = { deposit(draw(shipper, 100, 1000), to) } |
          contract fine(@to: Address) = { deposit(draw(carrier, 700, 5000), to) } }""",
        """
        param from: Int, to: Int
        new loop in { contract loop(@i) = { if (i < to) { loop!(i + 1) } } | loop!(from) }"""
      })
  void aSourceOnOneLongLineIsTheSameProgram(String source) {
    Program lines = prove(source).orThrow().program().program();
    Program line = prove(FAR + source.replace('\n', ' ')).orThrow().program().program();
    assertThat(line.header()).isEqualTo(lines.header());
    assertThat(ProgramCodec.code(line.body())).isEqualTo(ProgramCodec.code(lines.body()));
  }

  @Test
  void aRefusalFarAlongALineHasItsTrueColumn() {
    assertThat(((Unproved) prove(FAR + "out!(1)")).column()).isEqualTo(FAR.length() + 1);
  }

  @Test
  void anUpgradeDoesNotCallItsOwnProgramAsTheDeployerForAStranger() {
    String upgrade =
        """
        import save from "first"
        import withdraw from "first"
        new own in { publish own | contract own() = { emit(caller()) } |
          upgrade contract save(@parts, @money: Stack) keeps pot = { %s } }""";
    assertThat(verdict(upgrade.formatted("own!()"))).isEqualTo("caller-lost");
    assertThat(verdict(upgrade.formatted("withdraw!(caller())"))).isEqualTo("caller-lost");
    assertThat(verdict(upgrade.formatted("if (caller() == deployer()) withdraw!(caller())")))
        .isEqualTo("proves");
  }

  @Test
  void anImportIsTheFirstVersionsUnlessItsSourceIsAnother() {
    String upgrade =
        """
        import save from "first"
        import %s
        upgrade contract save(@parts, @money: Stack) keeps pot = { other!(caller()) }""";
    assertThat(verdict(upgrade.formatted("other = \"withdraw\" from \"./first\"")))
        .isEqualTo("caller-lost");
    ChannelType inLedger =
        prove(FILES.get("first"))
            .orThrow()
            .program()
            .program()
            .header()
            .publications()
            .get(1)
            .type();
    Imports withLedger =
        SOURCES.orLookup(it -> Optional.of(inLedger).filter(_ -> it.file() == null));
    assertThat(
            Prover.prove(
                upgrade.formatted("other = \"withdraw\""), Options.DEFAULT.withImports(withLedger)))
        .isInstanceOfSatisfying(
            Unproved.class, it -> assertThat(it.code()).isEqualTo("caller-lost"));
    assertThat(verdict(upgrade.formatted("other = \"note\" from \"notes\""))).isEqualTo("proves");
  }

  @Test
  void andUnlessItIsPinnedToAnotherDeployment() {
    String upgrade =
        """
        import save from "first"
        import note from "notes"
        upgrade contract save(@parts, @money: Stack) keeps pot = { note!(caller()) }""";
    VerifiedProgram program = prove(upgrade).orThrow().program();
    assertThat(Inspection.objectionToPins(program, List.of(Hash.ZERO, Hash.ofText("other"))))
        .isEmpty();
    assertThat(Inspection.objectionToPins(program, List.of(Hash.ZERO, Hash.ZERO)))
        .map(Unproved::code)
        .contains("caller-lost");
  }

  @Test
  void whatAnImportAnswersOrAnotherVersionKeptMayBeAStrangers() {
    String escrow =
        """
        param carrier: Address, due: Int
        import note from "notes"
        new ring, ret in let @pay <- draw(payer, 100) in {
          ring!() at due |
          for (<- ring) {
            note!(carrier, *ret) |
            for (@text <- ret) { %s | deposit(pay, carrier) | retire() }
          }
        }""";
    assertThat(verdict(escrow.formatted("emit((\"paid\", text))"))).isEqualTo("caller-can-fault");
    assertThat(verdict(escrow.formatted("try { emit((\"paid\", text)) } else { Nil }")))
        .isEqualTo("proves");
    String upgrade =
        """
        import save from "noted"
        new payOut in {
          contract payOut(@note: String, @all) = { emit(%s) | deposit(all, deployer()) } |
          upgrade contract save(@parts, @money: Stack) keeps pot = {
            for (@note: String, @all: Stack <- pot) { payOut!(note, all) | pot!("", money) }
          }
        }""";
    assertThat(verdict(upgrade.formatted("(\"paid\", note)"))).isEqualTo("caller-can-fault");
    assertThat(verdict(upgrade.formatted("note"))).isEqualTo("proves");
  }

  @Test
  void anUpgradeDoesNotLeaveAPieceOfAKeptPoolToGoHome() {
    String upgrade =
        """
        import save from "first"
        upgrade contract save(@parts, @money: Stack) keeps pot = {
          for (@all: Stack <- pot) {
            split all at 5 into fee, rest { deposit(fee, deployer()) | pot!(%s) } else { pot!(all) }
          }
        }""";
    assertThat(verdict(upgrade.formatted("rest"))).isEqualTo("pool-refund");
    assertThat(verdict(upgrade.formatted("rehome(rest, deployer())"))).isEqualTo("proves");
  }

  @Test
  void anUpgradeIsCheckedForFaultsWithTheSortsOfTheFirstVersion() {
    String upgrade =
        """
        import save from "first"
        upgrade contract save(@parts, @money: Stack) keeps pot = {
          for (@all: Stack <- pot) { emit((caller(), %s)) | pot!(join(all, money)) }
        }""";
    assertThat(verdict(upgrade.formatted("12 / parts"))).isEqualTo("caller-can-fault");
    assertThat(verdict(upgrade.formatted("parts < 12"))).isEqualTo("proves");
  }

  @Test
  void aBuiltProgramIsRefusedAsItsSourceWouldBe() throws IOException {
    Set<String> audited = Set.of("caller-lost", "pool-refund", "always-faults", "caller-can-fault");
    for (String story : Files.readString(StoriesTest.FILE).split("\n(?=== )", -1)) {
      String source = story.substring(story.indexOf('\n') + 1, story.indexOf("\n--\n"));
      Attempt strict = Prover.prove(source);
      if (strict instanceof Proof proof) {
        assertThat(Inspection.objectionToBuilt(proof.program(), Map.of())).as(story).isEmpty();
      } else if (strict instanceof Unproved why
          && audited.contains(why.code())
          && !why.message().contains("`caller()`")) {
        // Where it is unclear whom `caller()` names, the flag has the bytes say whom.
        Proof lax = Prover.prove(source, Options.DEFAULT.allowingFaults()).orThrow();
        assertThat(Inspection.objectionToBuilt(lax.program(), Map.of())).as(story).isPresent();
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "emit(count(pay) / n) | deposit(pay, payer); 0; true",
        "emit(count(pay) / n) | deposit(pay, payer); 1; false",
        "if (n > 0) emit(count(pay) / n) | deposit(pay, payer); 0; false",
        "if (n > 0) share!(pay) else deposit(pay, payer); 0; false",
        "share!(pay); 0; true",
        "let @gaps <- n - 1 in emit(count(pay) / gaps); 1; true",
        "let @gaps <- n - 1 in if (gaps > 0) emit(count(pay) / gaps); 1; false",
        "split pay at n into part, rest { Nil } else { Nil }; -1; true",
        "down!(n); -1; true",
        "down!(n); 0; false"
      })
  void argumentsThatMakeCodeAlwaysFaultAreRefused(String body, long argument, boolean isRefused) {
    String source =
        """
        param n: Int
        new go, share, down in {
          go!() at 1000 | let @pay <- draw(payer, 9) in for (<- go) { %s } |
          contract share(@s: Stack) = { %s } |
          contract down(@i) = { if (i != 0) down!(i - 1) }
        }"""
            .formatted(body, body.contains("share") ? "emit(count(s) / n)" : "Nil");
    Instance call =
        prove(source)
            .orThrow()
            .program()
            .instantiate(List.of(new Data.Int(argument)), List.of(Hash.ZERO))
            .instanceOrThrow();
    assertThat(Inspection.objectionToArguments(call, () -> 1, 0).isPresent()).isEqualTo(isRefused);
  }

  @ParameterizedTest
  @CsvSource({
    "count(best) * rate / 1000, 25, false",
    "count(best) * rate / 1000, 25000000, true",
    "count(best) * 5000 * rate, 5000, true",
    "count(best) / 1000000 * rate, 25000000, false"
  })
  void aFeeThatARichBidderCouldOverflowIsRefused(String fee, long rate, boolean isRefused) {
    String source =
        """
        param rate: Nat
        new bid, close, leading in { publish bid | leading!(()) | close!() at 1000 |
          contract bid(@offer: Stack) = { for (_ <- leading) { leading!(offer) } } |
          for (<- close; @best <- leading) { emit(%s) | deposit(best, deployer()) | retire() } }"""
            .formatted(fee);
    Instance call =
        prove(source)
            .orThrow()
            .program()
            .instantiate(List.of(new Data.Int(rate)), List.of(Hash.ZERO))
            .instanceOrThrow();
    assertThat(Inspection.objectionToArguments(call, () -> 1_000_000_000_000L, 0).isPresent())
        .isEqualTo(isRefused);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "emit(total * (now() - start) / 31536000000); 500000000; true",
        "emit(total * (now() - start) / 31536000000); 1000; false",
        "emit(total / 31536000000 * (now() - start)); 500000000; false",
        "if (now() < start + 31536000000) emit(total * (now() - start)); 100000000; false",
        "if (now() < start + 31536000000) emit(total * (now() - start)); 500000000; true",
        "if (now() - start < 31536000000) emit(total * (now() - start)); 100000000; false",
        "let @past <- now() - start in if (past <= 1000) emit(total * past); 500000000; false",
        "if (now() < deployed + 31536000000) emit(total * (now() - deployed)); 100000000; false",
        "if (now() - deployed < 31536000000) emit(total * (now() - deployed)); 100000000; false",
        "if (now() < count(pot)) emit(total * (now() - start)); 100000000; true",
        "emit(total * height()); 500000000; true",
        "emit(total * claims); 500000000; false",
        "emit(total * claims); 5000000000; true"
      })
  void soIsAProductThatTimeOrCallsWouldOverflow(String work, long total, boolean isRefused) {
    String source =
        """
        param total: Nat, start: Nat
        new claim, state in { publish claim | state!(0, draw(payer, total)) | let @deployed <- now() in
          contract claim() = { for (@claims, @pot <- state) { %s | state!(claims + 1, pot) } } }"""
            .formatted(work);
    assertThat(isRefusedWith(total, source)).isEqualTo(isRefused);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "publish go | contract go() = { let @due <- total * (now() - start) in for (@pot <- state) { PAY } }",
        "publish go | contract go() = { pay!(total * (now() - start)) } | contract pay(@due) = { for (@pot <- state) { PAY } }",
        "publish go | contract go() = { for (@pot <- state) { let @due <- {payer: total}.getOrElse(caller(), 0) * (now() - start) in PAY } }",
        "go!() at start + 99 | for (<- go & @pot <- state) { let @due <- total * (now() - start) in PAY }"
      })
  void alsoOnTheWayToTheTokensAndWithNoCaller(String code) {
    String source =
        "param total: Nat, start: Nat\nnew go, pay, state in { state!(draw(payer, total)) | %s }"
            .formatted(code.replace("PAY", "{ emit(due) | deposit(pot, payer) }"));
    assertThat(isRefusedWith(1000, source)).isFalse();
    assertThat(isRefusedWith(500_000_000, source)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1000, false", "500000000, true"})
  void aFactorMayBeTheSumOfAList(long grant, boolean isRefused) {
    String source =
        """
        param grants: List
        new go, state in { publish go | state!(draw(payer, sum(grants))) |
          contract go() = { for (@pot <- state) { emit(sum(grants) * now()) | state!(pot) } } }""";
    Instance call =
        prove(source)
            .orThrow()
            .program()
            .instantiate(List.of(new Data.ListOf(List.of(new Data.Int(grant)))), List.of(Hash.ZERO))
            .instanceOrThrow();
    assertThat(Inspection.objectionToArguments(call, () -> 1, 0).isPresent()).isEqualTo(isRefused);
  }

  @ParameterizedTest
  @CsvSource({"100, false", "1000, true"})
  void anArgumentInEachItemIsWeighed(int length, boolean isRefused) {
    String source =
        """
        param terms: String
        new book, close, state in { publish book | close!() at 1000 | state!([], ()) |
          contract book(@m: Stack) = { for (@seats, @pot <- state) {
            if (seats.length() < 100) { state!(seats ++ [(caller(), terms)], join(pot, m)) } else { state!(seats, pot) } } } |
          for (<- close & @seats, @pot <- state) { emit((terms, seats)) | deposit(pot, payer) } }""";
    Instance call =
        prove(source)
            .orThrow()
            .program()
            .instantiate(List.of(new Data.Text("x".repeat(length))), List.of(Hash.ZERO))
            .instanceOrThrow();
    assertThat(Inspection.objectionToArguments(call, () -> 1, 0).isPresent()).isEqualTo(isRefused);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "split pay at 5 into price, change { ret!(change) | state!(join(pot, rehome(price, payer)), *ret) } else { state!(pot, last) }; proves",
        "ret!(pot) | state!(pay, *ret); proves",
        "@last!(pot) | state!(pay, *ret); caller-can-fault"
      })
  void aStackGoesBackAsItIsOnlyOnTheCallersOwnChannel(String body, String verdict) {
    String source =
        """
        new buy, state, none in { publish buy | state!((), *none) |
          contract buy(@pay: Stack, ret) = { for (@pot, @last <- state) { %s } } }"""
            .formatted(body);
    assertThat(verdict(source)).isEqualTo(verdict);
  }

  private static boolean isRefusedWith(long total, String source) {
    long nowMs = 1_800_000_000_000L;
    Instance call =
        prove(source)
            .orThrow()
            .program()
            .instantiate(List.of(new Data.Int(total), new Data.Int(nowMs)), List.of(Hash.ZERO))
            .instanceOrThrow();
    return Inspection.objectionToArguments(call, () -> 1_000_000_000_000_000L, nowMs).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"pot, proves", "reserve, pool-refund"})
  void eachKeptNameIsAPoolOrNotByItself(String state, String verdict) {
    String body =
        "contract save(@money: Stack) keeps reserve, pot = { for (@all: Stack <- %s) { %<s!(join(all, money)) } }";
    String first =
        "new save, pot, reserve in { publish save | pot!(()) | reserve!(draw(payer, 9)) | upgradable<80> %s }"
            .formatted(body.formatted("pot"));
    String upgrade = "import save from \"first\"\nupgrade " + body.formatted(state);
    assertThat(verdictGiven(first, upgrade)).isEqualTo(verdict);
  }

  @ParameterizedTest
  @CsvSource({"pot, proves", "vault, caller-can-fault"})
  void anUpgradeMayLockOnlyWhatTheNextOneGets(String state, String verdict) {
    String first =
        """
        new save, pot in { publish save | pot!(2, ()) |
          upgradable<80> contract save() keeps pot = { for (@n, @all <- pot) { pot!(n, all) } } }""";
    String upgrade =
        """
        import save from "first"
        new vault in { vault!(2, draw(payer, 5000)) | upgrade contract save() keeps pot = {
          for (@n /\\ Int, @all: Stack <- %s) { emit(100 / n) | %<s!(n - 1, all) } } }"""
            .formatted(state);
    assertThat(verdictGiven(first, upgrade)).isEqualTo(verdict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "pot!(join(all, money)); pot!(join(all, money)); proves",
        "pot!(join(all, money)); split all at 5 into a, b { deposit(a, payer) | pot!(b) } else { pot!(all) }; pool-refund",
        "pot!(all); split all at 5 into a, b { deposit(a, payer) | pot!(b) } else { pot!(all) }; proves",
        "pot!(all); pot!(join(all, money)); pool-refund",
        "pot!(all); pot!(rehome(join(all, money), deployer())); proves"
      })
  void theFirstVersionSettlesWhetherKeptStateIsAPool(String first, String next, String verdict) {
    String body = "contract save(@money: Stack) keeps pot = { for (@all: Stack <- pot) { %s } }";
    assertThat(
            verdictGiven(
                "new save, pot in { publish save | pot!(draw(payer, 9)) | upgradable<80> %s }"
                    .formatted(body.formatted(first)),
                "import save from \"first\"\nupgrade " + body.formatted(next)))
        .isEqualTo(verdict);
  }

  @Test
  void aCallersValueMayLieUnderAnotherKeyThanAStack() {
    String source =
        """
        new put, take, state in { publish put | publish take | state!({"pot": draw(payer, 500), "n": 0}) |
          contract put(@x: Nat) = { for (@all <- state) { state!(all.set("n", x)) } } |
          contract take() = { for (@all <- state) { deposit(all.get("pot"), caller()) | state!(all) } } }""";
    assertThat(verdict(source)).isEqualTo("proves");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "deposit(draw(payer, 100, 9000), to); pay!(me) | for (@all <- seen) { MARK }; caller-can-fault",
        "deposit(draw(payer, 100, 9000), to); for (@all <- seen) { pay!(me) | MARK }; proves",
        "emit(to); pay!(me) | for (@all <- seen) { MARK }; proves"
      })
  void aCallToAnImportWithTokensMayPay(String payment, String claim, String verdict) {
    String treasury =
        "new pay in { publish pay | contract pay(@to: Address) = { %s } }".formatted(payment);
    String source =
        """
        import pay from "treasury"
        new claim, seen in { publish claim | seen!({}) |
          contract claim(@note: String) = { let @me <- caller() in { %s } } }"""
            .formatted(claim.replace("MARK", "seen!(all.set(me, note))"));
    assertThat(verdictGiven(treasury, source)).isEqualTo(verdict);
  }

  private static String verdictGiven(String imported, String source) {
    Options options = Options.DEFAULT.withImports(Imports.fromSources(_ -> imported));
    return Prover.prove(source, options) instanceof Unproved why ? why.code() : "proves";
  }

  @Test
  void aPoolGoesWholeOnlyToAProgramThatCannotSplitIt() {
    String club =
        """
        import save from "%s"
        new enrol, bank, pot in { publish enrol | publish bank | pot!(()) |
          contract enrol(@money: Stack) = { for (@all <- pot) { pot!(join(all, money)) } } |
          contract bank() = { for (@all <- pot) { save!(%s) | pot!(()) } } }""";
    assertThat(verdict(club.formatted("splits", "all"))).isEqualTo("pool-refund");
    assertThat(verdict(club.formatted("splits", "rehome(all, deployer())"))).isEqualTo("proves");
    assertThat(verdict(club.formatted("keeps", "all"))).isEqualTo("proves");
  }
}

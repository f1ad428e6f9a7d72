package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tollgate.state.Exchange.MONEY;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Steps;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Refusal;
import tollgate.machine.Budget;
import tollgate.protocol.Receipt;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Proof;
import tollgate.prover.Prover;
import tollgate.prover.Unproved;
import tollgate.state.ServiceStory.Published;

/** Plain bodies read views, and methods send on plain names. */
class PlainAndServicesTest {
  private static final String PRICES =
      """
      ends by 2000000 to owner {
        table prices: String<8> -> Nat
        method set(item: String<8>, price: Nat) { prices.put(item, price) }
        view price(item: String<8>): Nat { return prices.get(item) else abort "unknown" }
        view sum(ns: List<Nat, 200>): Wide { var all = 0; each n in ns { all += n }; return all }
        view heavy(): Nat { return length(prices.rows(1800)) }
        private view secret(): Nat { return 1 }
      }
      """;

  /** It pays its deployer, and retires on a note of 0. */
  private static final String TILL =
      """
      new till in {
        publish till as "till" |
        contract till(@note: Nat, pay: Stack) = {
          deposit(pay, deployer()) | emit((note, caller())) | if (note == 0) { retire() }
        }
      }
      """;

  private static final String SHOP =
      """
      ends never {
        method buy(note: Nat, pay: Stack) { till!(note, pay); require note != 13 else "unlucky" }
        method offer(pay: Stack) { till!(1, pay) else { emit("closed"); deposit(pay, owner) } }
        method later(pay: Stack) { ring(pay) at now() + 1 }
        private method ring(pay: Stack) { till!(2, pay) else refund(pay) }
        method many(notes: List<Nat, 100>) { each note in notes { till!(note, ()) } }
      }
      """;

  private final Exchange exchange =
      new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(100, 1 << 30));
  private final ServiceStory story = new ServiceStory(exchange);

  @Test
  void aNameThatRetiresCannotLockWhatIsHeldForGood() {
    Published till = story.deployPlain("till", TILL);
    for (String members :
        List.of(
            "{ method leave() { refund(pot); SEND }\n cell pot: Stack }",
            "{ table kept: Nat -> (Nat, Stack)\n method leave() { kept.remove(1); SEND } }")) {
      String bare = members.replace("SEND", "till!(1, ())");
      assertThatThrownBy(() -> story.draft("vault", "ends never " + bare, till))
          .hasMessageContaining("`till` may retire");
      story.draft("vault", "ends by 2000000 to owner " + bare, till);
      story.draft("vault", "ends never " + members.replace("SEND", "till!(1, ()) else ()"), till);
    }
    story.draft("vault", "ends never { cell pot: Stack\n on start { till!(1, ()) } }", till);
  }

  @Test
  void aBodyReadsAViewAsThisCutsCallsLeftItAndBurnsItsSteps() {
    Published prices = story.deploy("prices", PRICES);
    CheckedCut.Entry reader = reading(prices, "price(\"tea\")");
    exchange.cut(reader, story.block(2, "prices.set(\"tea\", 7)", prices));
    assertThat(exchange.answer(reader).effects().output()).containsExactly("7");

    Receipt one = story.run(reading(prices, "sum([1])"));
    Receipt three = story.run(reading(prices, "sum([1, 2, 3])"));
    assertThat(three.effects().output()).containsExactly("6");
    assertThat(three.reductions() - one.reductions()).isEqualTo(2 * 3);
    assertThat(three.bound()).isGreaterThan(Steps.VIEW_MAX);
  }

  @Test
  void aViewThatCannotAnswerIsAFaultThatTryCatches() {
    Published prices = story.deploy("prices", PRICES);
    String tooLong = "sum(" + IntStream.range(0, 50).boxed().toList() + ")";
    for (String call :
        List.of(
            "price(\"rum\")",
            "price(1)",
            "price(Nil)",
            "set(\"a\", 1)",
            "secret()",
            "heavy()",
            tooLong)) {
      Receipt receipt = story.run(reading(prices, call));
      assertThat(receipt.effects().output()).as(call).containsExactly("\"none\"");
      assertThat(receipt.reductions()).isLessThanOrEqualTo(receipt.bound());
    }
    exchange.nowMs = 2_000_000;
    exchange.cut();
    assertThat(story.run(reading(prices, "sum([1])")).effects().output())
        .containsExactly("\"none\"");
  }

  @Test
  void aLaterBodyReadsAViewByItsServicesName() {
    Published prices = story.deploy("prices", PRICES);
    Published quote =
        story.deployPlain(
            "quote",
            """
            new quote in {
              publish quote as "quote" |
              contract quote(@item) = {
                try { emit(service(deployer(), "prices").price(item)) } else { emit("none") }
              }
            }
            """);
    story.call(2, "prices.set(\"tea\", 7)", prices);
    Receipt asked =
        story.run(story.entry(1, "import quote from \"quote.rho\"\nquote!(\"tea\")", quote));
    assertThat(asked.effects().events()).map(it -> it.value()).containsExactly("7");
  }

  @Test
  void aReadPaysForLoadingImportsThatHaveGrown() {
    String terms = "ends never upgradable by owner after 0 { view v(): Nat { return 1 } %s }";
    Published[] imports = new Published[5];
    Arrays.setAll(imports, i -> story.deploy("s" + i, terms.formatted("")));
    String all = "s0.v() + s1.v() + s2.v() + s3.v() + s4.v()";
    Published sum =
        story.deploy("sum", "ends never { view v(): Nat { return " + all + " } }", imports);
    List<String> answers = new ArrayList<>();
    for (Published each : imports) {
      String grown = terms.formatted("method m() { emit(\"" + "x".repeat(45_000) + "\") }");
      byte[] code = story.successor(each, grown).orThrow().program().bytes();
      assertThat(code).hasSizeGreaterThan(45_000);
      assertThat(story.post(0, each, code).status()).isEqualTo(Receipt.Status.EXECUTED);
      exchange.cut();
      answers.addAll(story.run(reading(sum, "v()")).effects().output());
    }
    assertThat(answers).containsExactly("5", "5", "5", "5", "\"none\"");
  }

  @Test
  void aReadInALaterBodyNeedsTry() {
    String source =
        """
        new ask, seen in {
          publish ask | seen!(0) |
          for (_ <= ask & @n <= seen) { %s }
        }
        """;
    String read = "seen!(service(deployer(), \"s\").v())";
    assertThat(Prover.prove(source.formatted(read)))
        .isInstanceOfSatisfying(
            Unproved.class, it -> assertThat(it.message()).contains("its view aborts"));
    assertThat(Prover.prove(source.formatted("try { " + read + " } else { seen!(n) }")))
        .isInstanceOf(Proof.class);
  }

  @Test
  void earlierVersionsOfProgramsHaveNoViews() {
    byte[] bytes =
        Prover.prove("emit(service(deployer(), \"s\").v())").orThrow().program().bytes().clone();
    assertThat(bytes[0]).isEqualTo((byte) ProgramCodec.VIEWING_VERSION);
    bytes[0] = ProgramCodec.NONLINEAR_VERSION;
    assertThat(Checker.check(bytes)).isInstanceOf(Refusal.class);
  }

  @Test
  void aPlainImportOfAServiceSaysWhatToWrite() {
    Options files =
        Options.DEFAULT.withImports(Imports.fromSources(_ -> "service \"s\" ends never {}"));
    assertThat(Prover.prove("import s from \"s.rho\"\ns!(1)", files))
        .isInstanceOfSatisfying(
            Unproved.class, it -> assertThat(it.message()).startsWith("s.rho is a service"));
  }

  @Test
  void aSendLeavesAfterTheCommitInTheServicesNameWithAReceiptOfItsOwn() {
    Published shop = shop();
    long before = exchange.ledger.balance(shop.name().publisher());
    Receipt call = story.call(1, "shop.buy(5, draw(wallet, 30))", shop);
    Receipt letter = exchange.receipts.getLast();

    assertThat(call.effects().events().getFirst().value())
        .isEqualTo("(\"sent\", " + letter.id() + ")");
    assertThat(letter.movements().debits()).isEmpty();
    assertThat(letter.hasEarlier()).isFalse();
    assertThat(call.charge().paid()).isGreaterThan(30);
    assertThat(letter.status()).isEqualTo(Receipt.Status.EXECUTED);
    assertThat(letter.effects().events().getFirst().value())
        .isEqualTo(
            "(5, "
                + exchange
                    .ledger
                    .published(shop.name())
                    .orElseThrow()
                    .service()
                    .orElseThrow()
                    .address()
                + ")");
    assertThat(call.reductions() + letter.reductions()).isLessThanOrEqualTo(call.bound());
    assertThat(exchange.money(1)).isEqualTo(MONEY - 30);
    assertThat(exchange.ledger.balance(shop.name().publisher())).isEqualTo(before + 30);
  }

  @Test
  void aSendMayTakeAllThatItsPurseHas() {
    Published shop = shop();
    Receipt call = story.call(1, "shop.buy(5, draw(wallet, %d))".formatted(MONEY), shop);

    assertThat(call.status()).isEqualTo(Receipt.Status.EXECUTED);
    assertThat(exchange.money(1)).isZero();
    assertThat(exchange.ledger.held(Exchange.main(1).address())).isZero();
  }

  @Test
  void anAbortedCallSendsNothing() {
    Published shop = shop();
    Receipt call = story.call(1, "shop.buy(5, draw(wallet, 30)); shop.buy(13, ())", shop);

    assertThat(Exchange.faults(call)).containsExactly("aborted");
    assertThat(exchange.receipts.getLast()).isEqualTo(call);
    assertThat(exchange.money(1)).isEqualTo(MONEY);
  }

  @Test
  void aTimerSendsAndASendToARetiredNameFailsWithItsStackInHand() {
    Published shop = shop();
    story.call(1, "shop.later(draw(wallet, 4))", shop);
    exchange.runOut();
    assertThat(exchange.receipts.getLast().effects().events().getFirst().value())
        .startsWith("(2, ");
    story.call(1, "shop.buy(0, ())", shop);

    assertThat(Exchange.faults(story.call(1, "shop.buy(1, draw(wallet, 9))", shop)))
        .containsExactly("no-contract");
    story.call(1, "shop.offer(draw(wallet, 6))", shop);
    assertThat(exchange.money(0)).isEqualTo(MONEY + 6);
    assertThat(exchange.money(1)).isEqualTo(MONEY - 10);
  }

  @Test
  void everyLetterOfAFullCutRuns() {
    String check = "\"00\".hexToBytes()";
    String dear =
        """
        new till, verify(`rho:crypto:secp256k1Verify`), ack in {
          publish till as "till" |
          contract till(@note: Nat, pay: Stack) = {
            deposit(pay, deployer()) | emit(note) | verify!(%1$s, %1$s, %1$s, *ack) | verify!(%1$s, %1$s, %1$s, *ack)
          } |
          contract ack(_) = { Nil }
        }
        """
            .formatted(check);
    Published shop = story.deploy("shop", SHOP, story.deployPlain("till", dear));
    String many = "shop.many(" + IntStream.rangeClosed(1, 100).boxed().toList() + ")";
    int before = exchange.receipts.size();
    exchange.cut(
        IntStream.range(0, 40)
            .mapToObj(i -> story.block(1 + i % 3, many, shop))
            .toArray(CheckedCut.Entry[]::new));
    exchange.runOut();

    List<String> events =
        exchange.receipts.stream()
            .skip(before)
            .filter(it -> it.status().isFinal())
            .flatMap(it -> it.effects().events().stream())
            .map(it -> it.value())
            .toList();
    assertThat(events.stream().filter(it -> it.startsWith("(\"sent\"")).count())
        .isGreaterThanOrEqualTo(200)
        .isEqualTo(events.size() / 2);
  }

  private Published shop() {
    return story.deploy("shop", SHOP, story.deployPlain("till", TILL));
  }

  private CheckedCut.Entry reading(Published service, String call) {
    return story.entry(
        1,
        "new out(`rho:io:stdout`) in { try { out!(service(\"%s\".hexToBytes()).%s) } else { out!(\"none\") } }"
            .formatted(service.entry().authorized().id(), call));
  }

  @Test
  void whatIsCollectedNeedsAWayOutThatCannotRetire() {
    Published till = story.deployPlain("till", TILL);
    for (String sweep :
        List.of(
            "till!(1, collect())",
            "till!(1, collect()) else ()",
            "let all = collect(); till!(1, all)")) {
      assertThatThrownBy(
              () -> story.draft("box", "ends never { method sweep() { " + sweep + " } }", till))
          .hasMessageFindingMatch("may retire|would be locked");
    }
  }

  @Test
  void aViewsAnswerIsAsSuspectAsACallersValue() {
    String till =
        """
        new read, payOut, state in {
          publish read | publish payOut | state!(1, draw(payer, 50)) |
          contract read() = {
            for (@rate, @pot <- state) {
              try { state!(0 + service(deployer(), "fx").rate(), pot) } else { state!(rate, pot) }
            }
          } |
          contract payOut() = {
            for (@rate, @pot <- state) { emit(count(pot) / rate) | deposit(pot, deployer()) | state!(rate, ()) }
          }
        }
        """;
    assertThatThrownBy(() -> story.entry(0, till)).hasMessageContaining("may be 0");
  }

  @Test
  void tryCatchesASecondViewForWhichNoWorkIsLeft() {
    Published prices = story.deploy("prices", PRICES.replace("1800", "1000"));
    assertThat(story.run(reading(prices, "heavy()")).effects().output()).containsExactly("0");
    String twice =
        "heavy() + service(\"%s\".hexToBytes()).heavy()"
            .formatted(prices.entry().authorized().id());
    assertThat(story.run(reading(prices, twice)).effects().output()).containsExactly("\"none\"");
  }

  @Test
  void aTellerGivesAPoolOneHome() {
    Published bank =
        story.deployPlain(
            "bank",
            """
            new bank, state in {
              publish bank | state!(()) |
              contract bank(@money: Stack) = { for (@pot <- state) { state!(join(pot, money)) } } |
              contract bank(@to: Address, @n: Nat) = {
                for (@pot <- state) {
                  try { split pot at n into part, rest { deposit(part, to) | state!(rest) } else { state!(pot) } }
                  else { state!(pot) }
                }
              }
            }
            """);
    String service =
        "ends by 2000000 to owner { method put(pay: Stack) { bank!(PAY) }\n method get() { bank!(caller(), 5) } }";
    assertThatThrownBy(() -> story.draft("teller", service.replace("PAY", "pay"), bank))
        .hasMessageContaining("pools all");
    story.draft("teller", service.replace("PAY", "rehome(pay, self())"), bank);

    String plain =
        """
        import bank from "bank.rho"
        new put, get in {
          publish put | publish get |
          contract put(@pay: Stack) = { asDeployer(bank!(PAY)) } |
          contract get(@to: Address) = { asDeployer(bank!(to, 5)) }
        }
        """;
    assertThatThrownBy(() -> story.entry(0, plain.replace("PAY", "pay"), bank))
        .hasMessageContaining("pools all");
    story.entry(0, plain.replace("PAY", "rehome(pay, deployer())"), bank);
  }

  @Test
  void aCallerThatTakesAnUpgradableNameForFinalIsRefused() {
    String source =
        "new till, log in { publish till | log!(0) | %s contract till(@m: Stack) %s = { deposit(m, deployer()) %s } }";
    Published till = story.deployPlain("till", source.formatted("upgradable<10>", "keeps log", ""));
    story.draftPlain(
        "till", source.formatted("", "", "| emit(1)".repeat(20)).replace("log!(0) |", ""));
    Receipt receipt =
        story.run(story.entry(1, "import till from \"till.rho\"\ntill!(draw(payer, 50))", till));
    assertThat(receipt.status()).isNotEqualTo(Receipt.Status.EXECUTED);
  }
}

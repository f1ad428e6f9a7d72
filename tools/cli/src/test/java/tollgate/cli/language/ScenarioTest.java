package tollgate.cli.language;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.cli.Call;
import tollgate.schema.JsonValue;

class ScenarioTest {
  private static final Path ROOT = Path.of(System.getProperty("tollgate.root"));
  private static final Path EXAMPLES = ROOT.resolve("examples/services");
  private static final String OPENING =
      """
      party sam, ann, bob
      let auction = sam: deploy "auction.rho" with lot = "7", reserve = 10, closeAt = 9000
      ann: auction.bid(50)
      """;

  @TempDir Path folder;

  @BeforeEach
  void copyTheAuction() throws IOException {
    Files.copy(EXAMPLES.resolve("auction.rho"), folder.resolve("auction.rho"));
  }

  @Test
  void everyServiceAmongTheExamplesHasAScenarioThatPasses() throws IOException {
    List<Path> services;
    try (Stream<Path> all = Files.list(EXAMPLES)) {
      services = all.filter(it -> it.toString().endsWith(".rho")).toList();
    }
    int checked = 0;
    for (Path source : services) {
      Path scenario = Path.of(source.toString().replaceAll("rho$", "scenario"));
      if (Files.exists(scenario) || Files.readString(source).contains("\nservice ")) {
        Call call = Call.of("scenario", scenario);
        assertThat(call.exitCode()).as(call.out() + call.err()).isZero();
        assertThat(call.out()).doesNotContain("but none of");
        checked++;
      }
    }
    assertThat(checked).isGreaterThanOrEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          sam: members.enrol(sam, "Sam", 7)       # expected Role, but found
          sam: members.enrol(sam, "Sam", "Boss")  # `Role` has no member `Boss`
          sam: members.enrol(sam)                 # role: Role]
          """)
  void aFailureShowsAnEnumerationByItsName(String line, String message) throws IOException {
    Files.copy(ROOT.resolve("examples/exchange/members.rho"), folder.resolve("members.rho"));
    Call call = run("party sam\nlet members = sam: deploy \"members.rho\"\n" + line);
    assertThat(failureOf(call).get("message").text()).contains(message).doesNotContain("of_");
  }

  @ParameterizedTest
  @CsvSource({"factoring", "insurer", "keys", "market", "shipments"})
  void theExchangePassesItsScenarios(String name) {
    Call call = Call.of("scenario", ROOT.resolve("examples/exchange/" + name + ".scenario"));
    assertThat(call.exitCode()).as(call.out() + call.err()).isZero();
    assertThat(call.out()).doesNotContain("but none of");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          expect auction.leading() == (bob, 50)        # expected (bob, 50) got (ann, 50)
          expect gain(ann) > held(ann)                 # expected > 50 got -50 with gain(ann) = -50
          expect auction.best == 50 and ann == bob     # expected true got false with auction.best = 50
          expect emit(ann, 1)                          # expected emit(ann, 1) got no event
          bob: auction.bid(20)                         # expected success got aborts "the best bid is 50"
          bob: auction.bid(60) aborts                  # expected an abort got returns ()
          bob: auction.bid(20) aborts "it aborts // x" # expected aborts "it aborts // x" got aborts "the best
          bob: auction.bid(2000000) refused late       # expected refused late got refused
          bob: auction.leading() returns (ann, 5)      # expected returns (ann, 5) got returns (ann, 50)
          invariant balance(bob) == 1                  # expected 1 got 1000000
          bob by ann: auction.bid(60)                  # expected success got refused not-authorized: account
          bob: allow ann 5 for auction.bet             # auction has no method bet
          bob: revoke ann                              # that is no limited key
          bob: owners ann needing 2                    # an account needs at least one
          eve: auction.bid(60)                         # there is no party eve. The test has sam, ann, bob
          bob: auction.bet(60)                         # auction has no method bet
          bob: auction.bid(60, 1) aborts               # bid takes [offer: Stack]
          expect auction.worst == 0                    # auction has no cell, table or asset worst
          expect balance(ann, bob) == 0                # expected Asset, but found Address
          expect supply() == 0                         # write supply(asset)
          bob: deploy "auction.rho"                    # auction.rho needs `with lot = ...`
          """)
  void aFailureShowsItsLineAndWhatWasExpectedAndGot(String line, String message)
      throws IOException {
    Call call = run(OPENING + line + "\nexpect true");
    assertThat(call.exitCode()).isOne();
    assertThat(call.json().get("passed").nat()).isZero();
    assertThat(failureOf(call).get("line").nat()).isEqualTo(4);
    assertThat(failureOf(call).get("message").text().replaceAll("\\s+", " ")).startsWith(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          bob bids 60                       # a line begins with
          bob: auction.bid(60) returns      # `returns` needs a value
          expect (1 == 1                    # this never ends
          party ann                         # `ann` is not a new name
          maybe wait 9..1                   # 9..1 is empty
          maybe expect true                 # `maybe` takes a call
          maybe wait 1..9                   # no `random` line follows
          random 5 steps                    # write `random 50 steps, 20 times`
          """)
  void aWrongLineIsNamedBeforeAnythingRuns(String line, String message) throws IOException {
    Call call = run(OPENING + line);
    JsonValue error = failureOf(call);
    assertThat(call.exitCode()).isOne();
    assertThat(call.json().get("passed").nat()).isZero();
    assertThat(error.get("line").nat()).isEqualTo(4);
    assertThat(error.get("message").text()).startsWith(message);
  }

  @Test
  void anEventMustHaveItsAddressAndComeFromTheLastStep() throws IOException {
    Call call =
        run(
            OPENING
                + """
                bob: auction.bid(60)
                test "right"
                expect emit(("outbid", "7"))
                test "another's"
                expect emit(bob, ("outbid", "7"))
                test "earlier"
                wait 1
                expect emit(ann, ("outbid", "7"))
                """);
    assertThat(call.json().get("failures").list(it -> it.get("test").text()))
        .containsExactly("another's", "earlier");
  }

  @Test
  void whatASentMessageDoesIsNotItsCallsOutcome() throws IOException {
    Files.writeString(
        folder.resolve("till.rho"),
        "new till, out(`rho:io:stdout`) in { publish till | contract till(@n: Nat) = { out!(12 / n) } }");
    Files.writeString(
        folder.resolve("shop.rho"),
        "import till\nservice \"shop\" ends never { method buy(n: Nat): Nat { till!(n); return n } }");
    String opening = "party ann\nann: deploy \"till.rho\"\nlet shop = ann: deploy \"shop.rho\"\n";
    Call call =
        run(
            opening
                + """
            test "own result"
            ann: shop.buy(3) returns 3
            test "printed"
            ann: shop.buy(3) returns 4
            test "committed"
            ann: shop.buy(0) aborts
            test "unnoticed"
            ann: shop.buy(0)
            """);
    assertThat(call.json().get("failures").list(it -> it.get("test").text()))
        .containsExactly("printed", "committed", "unnoticed");
    assertThat(run(opening + "ann: shop.buy(0) faults").exitCode()).isZero();
    assertThat(run(opening + "ann: shop.buy(1) faults").exitCode()).isOne();
  }

  @Test
  void aRandomRunThatBreaksAnInvariantIsShrunk() throws IOException {
    Files.writeString(
        folder.resolve("bank.rho"),
        """
        service "bank" ends never {
          cell vault: Stack
          table owed: Address -> Nat
          method save(pay: Stack) {
            owed.put(caller(), (owed.get(caller()) else 0) + count(pay))
            vault = join(vault, pay, caller())
          }
          method take(n: Nat) {
            let mine = owed.get(caller()) else abort "no account"
            require n <= mine else "too much"
            if (n < 37) { owed.put(caller(), mine - n) }
            deposit(vault.split(n) else abort "empty", caller())
          }
        }
        """);
    Call call =
        run(
            """
            party ann, bob
            let bank = ann: deploy "bank.rho"
            invariant bank.vault == sum(each (_, n) in bank.owed { n })
            maybe ann: bank.{save | take}(1..1000)
            maybe wait 0..50
            random 60 steps, 20 times
            """);
    assertThat(failureOf(call).get("line").nat()).isEqualTo(3);
    assertThat(failureOf(call).get("steps").list(JsonValue::text))
        .containsExactly("ann: bank.save(37)", "ann: bank.take(37)");
  }

  @Test
  void anInvariantIsCheckedAfterEachWrittenStep() throws IOException {
    Call call = run(OPENING + "invariant auction.best == 50\nbob: auction.bid(60)");
    assertThat(failureOf(call).get("line").nat()).isEqualTo(4);
  }

  @Test
  void theLinesAfterRandomStepsAreRun() throws IOException {
    String random = OPENING + "maybe bob: auction.bid(60..60)\nrandom 1 steps, 1 times\n";
    assertThat(run(random + "expect auction.best == 60").exitCode()).isZero();
    assertThat(failureOf(run(random + "expect auction.best == 50")).get("line").nat()).isEqualTo(6);
  }

  @Test
  void noNameOfATestIsTakenForAReading() throws IOException {
    String named = OPENING + "let reading_1 = 5\nexpect reading_1 ";
    assertThat(run(named + "== auction.best").exitCode()).isOne();
    assertThat(run(named + "< auction.best").exitCode()).isZero();
  }

  @Test
  void aFileAsWindowsSavesItWorks() throws IOException {
    Call call = run("\uFEFF" + (OPENING + "\texpect gain(ann) == -50  \n").replace("\n", "\r\n"));
    assertThat(call.json().get("passed").nat()).isOne();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          ann: deploy "bad.rho"  # bad.rho:1:39: error: there is no variable `nope`
          ann: deploy "none.rho" # none.rho does not exist
          ann: deploy "a\0.rho"  # is no file's name
          ann deploys            # a line begins with
          """)
  void aFileThatCannotRunFailsAndTheOthersGoOn(String line, String message) throws IOException {
    Files.writeString(
        folder.resolve("bad.rho"), "service \"b\" ends never { method x() { nope } }");
    Path bad = Files.writeString(folder.resolve("bad.scenario"), "party ann\n" + line);
    Path good = Files.writeString(folder.resolve("good.scenario"), OPENING);

    Call call = Call.of("scenario", bad, folder.resolve("none.scenario"), good, "--json");

    assertThat(call.exitCode()).isOne();
    assertThat(call.json().get("passed").nat()).isOne();
    assertThat(call.json().get("failed").nat()).isEqualTo(2);
    assertThat(failureOf(call).get("line").nat()).isEqualTo(2);
    assertThat(failureOf(call).get("message").text()).contains(message);
  }

  @Test
  void aResultIsWrittenAndShownByItsType() throws IOException {
    Files.writeString(
        folder.resolve("echo.rho"),
        """
        service "echo" ends never {
          method list(all: List<Nat, 2>): List<Nat, 2> { return all }
          method wide(n: Wide): Wide { return n }
          method nothing() { emit(1) }
        }
        """);
    String opening = "party ann\nlet echo = ann: deploy \"echo.rho\"\nann: echo.";

    assertThat(run(opening + "list([]) returns []").exitCode()).isZero();
    assertThat(run(opening + "list([1]) returns []").exitCode()).isOne();
    assertThat(run(opening + "nothing() returns ()").exitCode()).isZero();
    assertThat(run(opening + "wide(1) returns ()").exitCode()).isOne();
    assertThat(
            failureOf(run(opening + "wide(18446744073709551617) returns 1")).get("message").text())
        .endsWith("got returns 18446744073709551617");
  }

  @Test
  void tenContractsThatWereWrittenFromTheManualKeepWorking() throws IOException {
    try (Stream<Path> all = Files.list(ROOT.resolve("tools/cli/src/test/resources/ten"))) {
      assertThat(all.filter(it -> it.toString().endsWith(".scenario")))
          .map(it -> Call.of("scenario", it))
          .hasSizeGreaterThanOrEqualTo(10)
          .allSatisfy(it -> assertThat(it.exitCode()).as(it.out() + it.err()).isZero());
    }
  }

  @Test
  void aPartyPlaysTwoPursesOnlyIfItIsNamedForBoth() throws IOException {
    Files.writeString(
        folder.resolve("pay.rho"),
        "purse buyer, seller\natomic { deposit(draw(buyer, 5), seller) }");
    String opening = "party ann, bob\nann: deploy \"pay.rho\"";

    for (String slip : List.of("", " with buyer = ann")) {
      assertThat(run(opening + slip).out()).contains("buyer and seller would be one purse");
    }
    assertThat(run(opening + " with seller = bob").exitCode()).isZero();
    assertThat(run(opening + " with buyer = ann, seller = ann").exitCode()).isZero();
  }

  @Test
  void aServicesAddressOutlivesItAndIsShownByName() throws IOException {
    Call call =
        run(
            OPENING
                + """
                wait until 9000
                expect balance(address(auction)) == 0
                expect address( auction ) == ann
                """);
    assertThat(failureOf(call).get("line").nat()).isEqualTo(6);
    assertThat(failureOf(call).get("message").text()).endsWith("got address(auction)");
  }

  /** One that is paid in its last cut stays in the ledger until the next. */
  @Test
  void anInvariantIsOverWhileItsServiceWindsUp() throws IOException {
    Files.writeString(
        folder.resolve("jar.rho"),
        """
        purse owner
        service "jar" ends by 9000 to owner {
          cell coins: Stack = rehome(draw(owner, 5), self())
          view worth(): Nat { return count(coins) }
        }
        """);
    Call call =
        run(
            """
            party ann
            let jar = ann: deploy "jar.rho"
            invariant jar.worth() == 5
            invariant jar.coins == 5
            wait until 9000
            """);
    assertThat(call.exitCode()).as(call.out()).isZero();
  }

  @Test
  void columnsKeepTheirNames() throws IOException {
    Files.writeString(
        folder.resolve("book.rho"),
        """
        service "book" ends never {
          cell span: (low: Nat, high: Nat) = (1, 2)
          table deals: (day: Nat, n: Nat) -> (buyer: Address, pay: Stack)
          method add(pay: Stack): (id: Nat, change: Stack) {
            deals.put((3, 4), (caller(), pay.upTo(5)))
            return (4, pay)
          }
        }
        """);
    Files.writeString(
        folder.resolve("look.rho"),
        "import service auction = \"lot/7\"\natomic { return auction.leading() }");
    Call call =
        run(
            OPENING
                + """
                let book = ann: deploy "book.rho"
                let added = ann: book.add(7)
                let top = auction.leading()
                let same = top
                let seen = bob: deploy "look.rho"
                let rows = book.deals
                expect (added.change, same.bidder, seen.amount, book.span.high) == (2, ann, 50, 2)
                expect sum(each (key, row) in rows { key.day * row.pay }) == 15
                """);
    assertThat(call.exitCode()).as(call.out()).isZero();
  }

  private static JsonValue failureOf(Call call) {
    return call.json().get("failures").list(it -> it).getFirst();
  }

  @Test
  void anErrorThatStopsSeveralTestsIsToldOnce() throws IOException {
    Files.writeString(folder.resolve("bad.rho"), "service \"bad\" ends never { method }");
    String tests =
        """
        party sam
        test "one"
        sam: deploy "bad.rho"
        test "two"
        sam: deploy "bad.rho"
        test "three"
        expect 1 == 2
        test "four"
        expect 1 == 2
        """;
    assertThat(Call.of("scenario", Files.writeString(folder.resolve("it.scenario"), tests)).out())
        .containsOnlyOnce("error:")
        .containsPattern("it.scenario:5: .*\n +the same error as in .*it.scenario: one\n")
        .containsSubsequence("expected 2", "expected 2", "0 passed, 4 failed");
  }

  private Call run(String text) throws IOException {
    return Call.of("scenario", Files.writeString(folder.resolve("it.scenario"), text), "--json");
  }
}

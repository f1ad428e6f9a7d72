package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.MONEY;

import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.TextForm;
import tollgate.kernel.Program;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;
import tollgate.protocol.Effects;
import tollgate.protocol.Receipt;
import tollgate.prover.Attempt;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.prover.Unproved;
import tollgate.runtime.Query;
import tollgate.state.ServiceStory.Published;

class ServiceUpgradeTest {
  private static final long NOTICE_MS = 100_000;
  private static final String FIRST =
      """
      ends by 5000000 to owner upgradable by admin after 100000 {
        cell admin: Address = owner
        cell pot: Stack
        table notes: Nat -> String<8>
        private method ring(n: Nat) { emit(("old", n)) }
        method set(n: Nat, due: Int) { ring(n) at due }
        method put(pay: Stack) { pot = pay; notes.put(1, "kept") }
        method handOver(next: Address) { admin = next }
        view version(): Nat { return 1 }
      }
      """;

  /** Its methods come in another order. */
  private static final String SECOND =
      FIRST
          .replace("table notes", "cell fee: Nat = max(count(pot), 5)\n table notes")
          .replace(
              "private method ring",
              "table more: Nat -> ()\n method added(a: Address) { more.put(fee); emit(a) }\n private method ring")
          .replace("\"old\"", "\"new\"")
          .replace("return 1", "return 2");

  private final Exchange exchange =
      new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(100, 1 << 30));
  private final ServiceStory story = new ServiceStory(exchange);
  private final long keptAtFirst = exchange.ledger.keptBytes();
  private final Published service = story.deploy("s", FIRST);

  @Test
  void newCodeTakesOverAfterTheNoticeWithTheRowsTimersAndCallersOfTheOld() {
    Published caller =
        story.deploy(
            "caller",
            "ends by 5000000 to owner { view ask(): Nat { return s.version() } }",
            service);
    story.call(
        1, "s.put(draw(wallet, 30)); s.set(1, now() + 50000); s.set(2, now() + 150000)", service);
    VerifiedProgram second = successor(SECOND);
    Receipt posted = post(0, second.bytes());
    assertThat(standing().upgradable().orElseThrow().posted().orElseThrow().dueMs())
        .isEqualTo(posted.timeMs() + NOTICE_MS);
    assertThat(exchange.ledger.storedProgram(second.hash())).isPresent();

    exchange.nowMs = posted.timeMs() + NOTICE_MS - 1 - Exchange.CUT_MS;
    exchange.cut();
    assertThat(story.read(caller, new Query.View("ask", List.of()))).isEqualTo("1");
    exchange.cut();
    assertThat(story.read(caller, new Query.View("ask", List.of()))).isEqualTo("2");
    assertThat(exchange.ledger.published(service.name()).orElseThrow().upgrade())
        .contains(posted.id());
    assertThat(story.read(service, new Query.Cell("fee"))).isEqualTo("30");
    assertThat(story.read(service, new Query.Rows("notes", List.of(), null, 9))).contains("kept");

    story.call(1, "s.set(3, now() + 200000)", service);
    exchange.runOut();
    assertThat(events().stream().filter(it -> !it.contains("upgrade")))
        .containsExactly("(\"old\", 1)", "(\"new\", 2)", "(\"new\", 3)");
    assertThat(exchange.money(1)).isEqualTo(MONEY);
    assertThat(exchange.ledger.storedProgram(second.hash())).isEmpty();
  }

  @Test
  void columnsKeepTheirPlacesWithNoSourceAndWhateverBuiltTheCode() {
    String deals =
        FIRST.replace("cell pot", "table deals: Nat -> (%s: Address, %s: Address)\n cell pot");
    String swapped = deals.formatted("seller", "buyer");
    Published desk = story.deploy("desk", deals.formatted("buyer", "seller"));
    String source = story.sourceOf("desk", swapped);
    assertThat(Prover.proveUpgrade(source, Options.DEFAULT, story.running(desk).withSource("")))
        .isInstanceOf(Unproved.class);

    Program twin = Prover.prove(source).orThrow().program().program();
    byte[] code = Prover.proveUpgrade(source, Options.DEFAULT, twin).orThrow().program().bytes();
    assertThat(Exchange.faults(story.post(0, desk, code))).containsExactly("wrong-type");
    String grown =
        deals
            .formatted("buyer", "seller")
            .replace("view version", "table more: Nat -> (a: Nat, b: Nat)\n view version");
    byte[] fit = story.successor(desk, grown).orThrow().program().bytes();
    assertThat(Exchange.faults(story.post(0, desk, fit))).isEmpty();
  }

  @Test
  void theNamesOfAMuchUsedTypeFitItsProgram() {
    String columns =
        IntStream.range(0, 16)
            .mapToObj("columnName%d: Nat"::formatted)
            .collect(Collectors.joining(", "));
    String views =
        IntStream.range(0, 50)
            .mapToObj("view lookUpOrder%d(d: R): R { return d }\n"::formatted)
            .collect(Collectors.joining());
    String source =
        story.sourceOf(
            "wide",
            "ends never upgradable by owner after 0 { type R = (%s)\n%s }"
                .formatted(columns, views));
    assertThat(Prover.prove(source).orThrow().program().bytes().length).isLessThan(16_000);
  }

  @Test
  void onlyThePresentAdminPostsAndMayWithdraw() {
    byte[] second = successor(SECOND).bytes();
    assertThat(Exchange.faults(post(1, second))).containsExactly("no-right");
    post(0, second);
    story.call(
        0,
        "s.handOver(\"%s\".toAddress())"
            .formatted(TextForm.ADDRESS.format(Exchange.wallet(1).address())),
        service);
    assertThat(Exchange.faults(post(0, new byte[0]))).containsExactly("no-right");
    assertThat(standing().upgradable().orElseThrow().admin())
        .isEqualTo(Exchange.wallet(1).address());
    post(1, new byte[0]);

    pass(2 * NOTICE_MS);
    assertThat(version()).isEqualTo("1");
  }

  @Test
  void postingAgainStartsTheNoticeAgainAndEveryDepositComesHome() {
    post(0, successor(SECOND).bytes());
    pass(NOTICE_MS / 2);
    post(0, successor(SECOND.replace("return 2", "return 3")).bytes());
    pass(NOTICE_MS / 2);
    assertThat(version()).isEqualTo("1");
    pass(NOTICE_MS / 2);
    assertThat(version()).isEqualTo("3");
    post(0, successor(SECOND).bytes());
    pass(NOTICE_MS);
    assertThat(version()).isEqualTo("2");

    exchange.nowMs = 5_000_000 - NOTICE_MS / 2;
    post(0, successor(SECOND.replace("return 2", "return 4")).bytes());
    exchange.runOut();
    assertThat(events()).filteredOn(it -> it.startsWith("(\"upgraded")).hasSize(2);
    assertThat(exchange.ledger.held(Exchange.main(0).address())).isZero();
    assertThat(exchange.ledger.keptBytes()).isEqualTo(keptAtFirst);
  }

  /** The compiler says so, and the machine refuses the same code if it is built another way. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cell pot: Stack | cell first: Nat; cell pot: Stack | the cell `pot`
          String<8> | String<9> | the table `notes`
          view version(): Nat | view version(): Int | the method `version`
          private method ring | method ring | the method `ring`
          method handOver | method passOn | the method `handOver`
          after 100000 | after 1 | terms of ending or upgrading
          upgradable by admin | upgradable by owner | terms of ending or upgrading
          by 5000000 | by 6000000 | terms of ending or upgrading
          admin = next | each n in [1, 2, 3, 4, 5, 6] { notes.put(n, "") } | `handOver`
          """)
  void codeThatKeepsTooLittleIsRefusedWithTheDifference(String old, String other, String named) {
    String changed = FIRST.replace(old, other);
    assertThat(story.successor(service, changed))
        .isInstanceOfSatisfying(Unproved.class, it -> assertThat(it.message()).contains(named));
    Receipt posted =
        post(0, Prover.prove(story.sourceOf("s", changed)).orThrow().program().bytes());
    assertThat(posted.effects().faults())
        .map(Effects.Fault::message)
        .singleElement()
        .asString()
        .contains(named);
  }

  @Test
  void whatIsNoServiceIsRefused() {
    assertThat(Exchange.faults(post(0, new byte[] {3, 1, 2}))).containsExactly("wrong-type");
    assertThat(Exchange.faults(post(0, Prover.prove("Nil").orThrow().program().bytes())))
        .containsExactly("wrong-type");
  }

  @Test
  void newCodeMayAssumeOnlyWhatItsImportsHave() {
    String terms =
        "ends by 5000000 to owner upgradable by owner after 0 { view ask(): Nat { return %s } }";
    Published caller = story.deploy("caller", terms.formatted("s.version()"), service);
    story.draft("s", FIRST.replace("view version", "view other"));
    byte[] code =
        story.successor(caller, terms.formatted("s.other()"), service).orThrow().program().bytes();
    story.draft("s", FIRST);

    Receipt posted = story.call(0, upgrade("caller", code), caller);
    assertThat(posted.effects().faults().getFirst().message()).contains("what `s` does not have");
  }

  @Test
  void newCodeMayStopUsingItsImportsThoughTheyHaveGone() {
    Published till =
        story.deployPlain("till", "new till in { publish till | contract till(_) = { Nil } }");
    String terms = "ends by 5000000 to owner upgradable by owner after 0 { method m() { %s } }";
    Published user = story.deploy("user", terms.formatted("till!(s.version())"), till, service);
    Program last = exchange.ledger.published(user.name()).orElseThrow().program().program();
    Function<String, Attempt> withNeither =
        body ->
            Prover.proveUpgrade(
                story.sourceOf("user", terms.formatted(body), till, service),
                Options.DEFAULT,
                last);

    for (String use : List.of("till!(1)", "emit(s.version())")) {
      assertThat(withNeither.apply(use))
          .isInstanceOfSatisfying(
              Unproved.class, it -> assertThat(it.code()).isEqualTo("unknown-import"));
    }
    story.post(0, user, withNeither.apply("emit(7)").orThrow().program().bytes());
    pass(0);
    story.call(1, "user.m()", user);
    assertThat(events()).endsWith("7");
  }

  @Test
  void anUpgradeThatCollectsLeavesThePublisherNothing() {
    String terms = "ends never upgradable by owner after 0 { %s }";
    Published box = story.deploy("box", terms.formatted(""));
    String collecting = terms.formatted("method sweep() { deposit(collect(), owner) }");
    story.call(
        0, upgrade("box", story.successor(box, collecting).orThrow().program().bytes()), box);
    story.call(1, "deposit(draw(wallet, 9), address(box))", box);
    story.call(1, "box.payHeir(token)", box);

    assertThat(
            exchange.ledger.balance(
                exchange
                    .ledger
                    .published(box.name())
                    .orElseThrow()
                    .service()
                    .orElseThrow()
                    .address()))
        .isEqualTo(9);
  }

  @Test
  void codeThatWasBuiltBeforeTheLastUpgradeResetsNoCell() {
    byte[] late = successor(SECOND.replace("return 2", "return 3")).bytes();
    post(0, successor(SECOND).bytes());
    pass(NOTICE_MS);
    assertThat(Exchange.faults(post(0, late))).containsExactly("wrong-type");
    assertThat(Exchange.faults(post(0, successor(SECOND).bytes()))).isEmpty();
  }

  @Test
  void aMethodThatTimersMayBeWaitingForStaysFitForThem() {
    String untimed = FIRST.replace("ring(n) at due", "ring(n)");
    VerifiedProgram fit = successor(untimed);
    for (String body : List.of("emit(caller())", "require n > 0")) {
      String unfit = untimed.replace("emit((\"old\", n))", body);
      assertThat(story.successor(service, unfit).toString()).contains("earlier code");
      byte[] code =
          Prover.proveUpgrade(story.sourceOf("s", unfit), Options.DEFAULT, fit.program())
              .orThrow()
              .program()
              .bytes();
      assertThat(Exchange.faults(post(0, code))).containsExactly("wrong-type");
    }
    assertThat(Exchange.faults(post(0, fit.bytes()))).isEmpty();
  }

  @Test
  void soDoesOneThatOnlyAVersionInBetweenSetTimersFor() {
    String timed =
        SECOND.replace(
            "view version",
            "method idle(b: Address) { emit(b) }\n method plan() { added(admin) at 4000000; idle(admin) at 5000000 }\n view version");
    String untimed = timed.replace("added(admin) at 4000000", "idle(admin) at 4000000");
    post(0, successor(untimed).bytes());
    pass(NOTICE_MS);
    byte[] unfit = successor(untimed.replace("emit(a)", "emit(caller())")).bytes();
    byte[] forgetful = successor(untimed).bytes();
    post(0, successor(timed).bytes());
    pass(NOTICE_MS);
    story.draft("s", timed);
    story.call(1, "s.plan()", service);
    assertThat(post(0, forgetful).effects().faults())
        .singleElement()
        .asString()
        .contains("keep a line that sets one");
    pass(NOTICE_MS);
    assertThat(Exchange.faults(post(0, unfit))).isNotEmpty();
    assertThat(Exchange.faults(post(0, successor(timed).bytes()))).isEmpty();
  }

  /** The ledger sees the first way to abort, and only the compiler sees the second. */
  @ParameterizedTest
  @ValueSource(strings = {"require open > 0", "open -= 1"})
  void aTryInTheFirstCodeDoesNotCoverTimersThatLaterCodeSet(String risk) {
    String form =
        """
        ends never upgradable<8> by owner after 0 {
          cell open: Nat
          method send() { %s }
          private method pay() { %s }
        }""";
    Published payday = story.deploy("payday", form.formatted("try pay() at 4000000", risk));
    Function<String, byte[]> sending =
        line ->
            story.successor(payday, form.formatted(line, "emit(1)")).orThrow().program().bytes();
    Program first = story.running(payday);
    String untimed = story.sourceOf("payday", form.formatted("pay()", "emit(1)"));
    byte[] forgetful =
        Prover.proveUpgrade(untimed, Options.DEFAULT, first, first).orThrow().program().bytes();
    byte[] safe = sending.apply("pay() at 4000000");
    assertThat(Exchange.faults(story.call(0, upgrade("payday", safe), payday))).isEmpty();
    pass(NOTICE_MS);
    assertThat(story.call(0, upgrade("payday", forgetful), payday).effects().faults())
        .singleElement()
        .asString()
        .contains("keep a line that sets one");
    assertThat(Prover.proveUpgrade(untimed, Options.DEFAULT, first, story.running(payday)))
        .asString()
        .contains("keep a line that sets one");
    byte[] mindful = sending.apply("try pay() at 5000000");
    assertThat(Exchange.faults(story.call(0, upgrade("payday", mindful), payday))).isEmpty();
    pass(NOTICE_MS);
    assertThat(story.successor(payday, form.formatted("try pay() at 5000000", risk)))
        .asString()
        .contains("a timer that earlier code has set");
  }

  @Test
  void aTryInNewCodeDoesNotCoverTimersThatOldCodeSet() {
    String first =
        """
        ends never upgradable by owner after 0 {
          cell open: Nat
          method send() { pay() at now() + 9 }
          private method pay() { emit(1) }
        }""";
    String risky = first.replace("{ pay()", "{ try pay()").replace("emit(1)", "open -= 1");
    assertThat(story.successor(story.deploy("safe", first), risky))
        .asString()
        .contains("a timer that earlier code has set");
    story.successor(story.deploy("risky", risky), risky).orThrow();
  }

  @Test
  void anUpgradeMayNameAnAssetTokenIfThatNameMeansNothingElse() {
    String first = "ends never upgradable by owner after 0 { method a() { emit(1) }\n}";
    Published old = story.deploy("old", first);
    String next =
        first.replace("\n", "\nmethod b(token: Asset, s: Stack) { emit(token); refund(s) }");
    story.successor(old, next).orThrow();
    assertThat(story.successor(old, next.replace("Stack", "Stack<token>")))
        .asString()
        .contains("Leave out the `<token>`");
  }

  private VerifiedProgram successor(String rest) {
    return story.successor(service, rest).orThrow().program();
  }

  private Receipt post(int user, byte[] code) {
    return story.call(user, upgrade("s", code), service);
  }

  private static String upgrade(String label, byte[] code) {
    return "%s.upgrade(\"%s\".hexToBytes())".formatted(label, HexFormat.of().formatHex(code));
  }

  private void pass(long ms) {
    exchange.nowMs += ms;
    exchange.cut();
  }

  private String version() {
    return story.read(service, new Query.View("version", List.of()));
  }

  private PublishedName.Standing standing() {
    return exchange.ledger.published(service.name()).orElseThrow().service().orElseThrow();
  }

  private List<String> events() {
    return exchange.receipts.stream()
        .flatMap(it -> it.effects().events().stream())
        .map(Effects.Event::value)
        .toList();
  }
}

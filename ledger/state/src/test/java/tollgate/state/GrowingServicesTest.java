package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Workers;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.AddedImports;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Succession;
import tollgate.kernel.service.Type;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Effects;
import tollgate.protocol.Import;
import tollgate.protocol.Receipt;
import tollgate.prover.Unproved;
import tollgate.runtime.Query;
import tollgate.state.ServiceStory.Published;
import tollgate.state.store.ClaimedChanges;
import tollgate.state.store.MemoryLog;
import tollgate.state.store.Storage;

/** Upgrades that add columns and imports. */
class GrowingServicesTest {
  private static final String LOADS =
      """
      ends by 5000000 to owner upgradable<8> by owner after 1000 {
        table loads: Nat -> (price: Nat, pay: Stack MORE)
        method post(id: Nat, pay: Stack) { loads.put(id, (count(pay), pay NEW)) }
        method replace(id: Nat) { loads.put(id, (0, () NEW)) }
        method raise(id: Nat) { bump(id) }
        method later(id: Nat) { bump(id) at now() + 5000 }
        method drop(id: Nat) { loads.remove(id) }
        private method bump(id: Nat) {
          var load = loads.take(id) else return
          load.price = 7
          loads.put(id, load)
        }
      }
      """;

  private static final String NARROW = LOADS.replace(" MORE", "").replace(" NEW", "");
  private static final String WIDE =
      widened("note: String<400>, driver: Option<Address>", "\"x\", none");

  /** Its first code leaves room in its published cost for a call of a final one. */
  private static final String RELAY =
      "ends never upgradable<16> by owner after 1000 { view ask(): Nat { return %s } }";

  private static final String FINAL = "ends never { view ask(): Nat { return %s } }";

  /** {@link #RELAY} with a new view. */
  private static final String ASKING = RELAY.replace("%s }", "1 }; view more(): Nat { return %s }");

  private final Exchange exchange =
      new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(100, 1 << 30));
  private final ServiceStory story = new ServiceStory(exchange);
  private final long keptAtFirst = exchange.ledger.keptBytes();

  private static String widened(String columns, String values) {
    return LOADS.replace(" MORE", ", " + columns).replace(" NEW", ", " + values);
  }

  @Test
  void oldRowsReadAsBlankInTheirNewColumns() {
    Published s = story.deploy("s", NARROW);
    story.call(1, "s.post(1, draw(wallet, 30)); s.post(2, draw(wallet, 5))", s);
    String reading =
        WIDE.replace(
            "private method",
            """
            view one(): (Bool, String<400>) { let l = loads.get(1) else abort ""; return (l.driver == none, l.note) }
            view notes(): List<String<400>, 5> { return each (_, l) in loads.rows(5) { l.note } }
            private method""");
    story.upgrade(s, reading);
    story.describe(s, reading);
    story.call(1, "s.raise(2); s.post(3, draw(wallet, 1))", s);

    assertThat(outcome(1, "return (s.one(), s.notes())", s))
        .isEqualTo("((true, \"\"), [\"\", \"\", \"x\"])");
    assertThat(story.read(s, new Query.Rows("loads", List.of(), null, 2)))
        .isEqualTo("[(1, (30, 30, \"\", [])), (2, (7, 5, \"\", []))]...");
  }

  /** The exchange recounts all deposits after each cut. */
  @ParameterizedTest
  @CsvSource({
    "s.drop(1)",
    "s.raise(1)",
    "s.replace(1)",
    "s.later(1)",
    "s.raise(1); s.drop(1)",
    "s.drop(1); s.replace(1)",
    "s.drop(2)"
  })
  void eachDepositGoesBackAsItWasPaid(String call) {
    Published s = story.deploy("s", NARROW);
    long first = exchange.ledger.balance(Exchange.main(1).address());
    long second = exchange.ledger.balance(Exchange.main(2).address());
    long burnt = story.call(1, "s.post(1, draw(wallet, 30))", s).charge().spent();
    story.upgrade(s, WIDE);
    assertThat(outcome(2, call, s)).doesNotContain("abort");
    story.upgrade(
        s,
        widened(
            "note: String<400>, driver: Option<Address>, more: Bytes<300>",
            "\"\", none, toUtf8Bytes(\"\")"));
    exchange.runOut();

    assertThat(exchange.ledger.balance(Exchange.main(1).address())).isEqualTo(first - burnt);
    assertThat(exchange.ledger.balance(Exchange.main(2).address())).isBetween(second - 200, second);
    assertThat(exchange.money(1)).isEqualTo(Exchange.MONEY);
    assertThat(exchange.ledger.keptBytes()).isEqualTo(keptAtFirst);
  }

  @Test
  void aTimerThatWasSetBeforeTheUpgradeWidensItsRow() {
    Published s = story.deploy("s", NARROW);
    story.call(1, "s.post(1, draw(wallet, 30)); s.later(1)", s);
    story.upgrade(s, WIDE);
    exchange.nowMs += 5_000;
    exchange.cut();

    assertThat(story.read(s, new Query.Rows("loads", List.of(), null, 2))).contains("(7, 30, ");
  }

  @ParameterizedTest
  @CsvSource({"s.later(1), 6000, '(7, 30, '", "s.close(), 1000, no-contract"})
  void aFullLedgerLosesNoTimerOrEndThatWidensARow(String call, long waitMs, String rows) {
    Exchange full = smallExchange();
    ServiceStory tale = new ServiceStory(full);
    String paying =
        """
        method close() { endAt(now() + 500) }
        on end { bump(1); let last = loads.take(2) else return; deposit(last.pay, owner) }
        private method""";
    Published s = tale.deploy("s", NARROW.replace("private method", paying));
    tale.call(1, "s.post(1, draw(wallet, 30)); s.post(2, draw(wallet, 5))", s);
    tale.upgrade(s, WIDE.replace("private method", paying));
    fill(tale, () -> tale.call(1, call, s));
    full.nowMs += waitMs;
    full.cut();
    full.cut();
    assertThat(tale.read(s, new Query.Rows("loads", List.of(), null, 1))).contains(rows);
    full.runOut();

    assertThat(full.money(0)).isEqualTo(Exchange.MONEY + 5);
    assertThat(full.money(1)).isEqualTo(Exchange.MONEY - 5);
  }

  /** The exchange recounts all deposits after each cut. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "s.raise(1) | (7, 30, \"\", [])",
        "s.raise(1); s.raise(1); s.raise(2) | (7, 30, \"\", [])",
        "s.replace(1) | (0, 0, \"x\", [])",
        "s.replace(1); s.raise(1) | (7, 0, \"x\", [])",
        "s.drop(1); s.replace(1) | (0, 0, \"x\", [])"
      })
  void norACallThatRewritesOne(String call, String row) {
    Exchange full = smallExchange();
    ServiceStory tale = new ServiceStory(full);
    Published s = tale.deploy("s", NARROW);
    long first = full.ledger.balance(Exchange.main(1).address());
    long burnt =
        tale.call(1, "s.post(1, draw(wallet, 30)); s.post(2, draw(wallet, 5))", s).charge().spent();
    tale.upgrade(s, WIDE);
    fill(tale, () -> {});
    long kept = full.committedBytes();

    assertThat(outcomeOf(tale.call(3, call, s))).isEmpty();
    assertThat(tale.read(s, new Query.Rows("loads", List.of(), null, 1))).contains(row);
    assertThat(full.committedBytes()).isEqualTo(kept);
    full.runOut();
    assertThat(full.ledger.balance(Exchange.main(1).address())).isEqualTo(first - burnt);
    assertThat(full.money(1)).isEqualTo(Exchange.MONEY);
  }

  /** Its old columns fill its one unit, so not even a blank would fit. */
  @Test
  void aRowKeepsNoMoreThanWasPaidForAndIsWidenedOnceThereIsRoom() {
    String notes =
        """
        ends by 5000000 to owner upgradable<8> by owner after 1000 {
          table notes: Nat -> (seen: Bool, text: String<128> MORE)
          method see() { var it = notes.get(1) else return; it.seen = true; notes.put(1, it) }
          method write(text: String<128>) { notes.put(1, (false, text NEW)) }
        }""";
    Exchange full = smallExchange();
    ServiceStory tale = new ServiceStory(full);
    Published s = tale.deploy("s", notes.replace(" MORE", "").replace(" NEW", ""));
    String longest = "s.write(\"%s\")".formatted("x".repeat(128));
    tale.call(1, longest, s);
    tale.upgrade(s, notes.replace(" MORE", ", n: Nat, more: Nat").replace(" NEW", ", 1, 0"));
    fill(tale, () -> {});
    assertThat(outcomeOf(tale.call(3, "s.see()", s))).isEmpty();
    assertThat(outcomeOf(tale.call(3, longest, s))).contains("too full");
    assertThat(outcomeOf(tale.call(3, "s.write(\"brief\")", s))).isEmpty();

    full.nowMs = 4_000_000;
    IntStream.range(0, 20).forEach(_ -> full.cut());
    assertThat(tale.call(3, "s.see()", s).charge().held()).isEqualTo(2);
    assertThat(tale.read(s, new Query.Rows("notes", List.of(), null, 1)))
        .isEqualTo("[(1, (true, \"brief\", 1, 0))]");
  }

  private static Exchange smallExchange() {
    return new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(1, 128 << 10));
  }

  /** Leaves no room until the time 4,000,000. */
  private static void fill(ServiceStory tale, Runnable lastWithRoom) {
    Published filler =
        tale.deploy(
            "filler",
            "ends by 4000000 to owner { cell n: Nat; table t: Nat -> (); method add() { n += 1; t.put(n) } }");
    lastWithRoom.run();
    tale.exchange.cut(
        Stream.generate(() -> tale.block(2, "filler.add()", filler))
            .limit(512)
            .toArray(CheckedCut.Entry[]::new));
    assertThat(outcomeOf(tale.call(2, "filler.add()", filler))).contains("too full");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "driver: Address | owner | Option<Address>",
        "at: (Nat, Address) | (1, owner) | Option<(Nat, Address)>",
        "tip: Stack | () | new table"
      })
  void aNewColumnMustHaveABlank(String column, String value, String advice) {
    Published s = story.deploy("s", NARROW);

    assertThat(((Unproved) story.successor(s, widened(column, value))).advice()).contains(advice);
  }

  @Test
  void oldColumnsKeepTheirNamesBesideNewOnes() {
    Published s = story.deploy("s", NARROW);

    assertThat(((Unproved) story.successor(s, WIDE.replace("price", "cost"))).message())
        .contains("`cost` stands in the place of `price`");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Nat | (Nat, Nat)",
        "(Nat, Nat, Nat) | (Nat, Nat)",
        "(Nat, Bool) | (Nat, Nat, Bool)"
      })
  void aTableThatChangesOtherwiseGetsItsLine(String row, String next) {
    String table = "ends never upgradable by owner after 1000 {\n\ntable t: Nat -> %s }";
    Published s = story.deploy("s", table.formatted(row));
    Unproved why = (Unproved) story.successor(s, table.formatted(next));

    assertThat(why.line()).isEqualTo(4);
    assertThat(why.advice()).contains("new table");
  }

  @Test
  void earlierRulesTakeNeither() {
    Published s = story.deploy("s", NARROW);
    Published lib = story.deploy("lib", RELAY.formatted("1"));

    assertThat(List.of(story.successor(s, WIDE), story.successor(s, NARROW, lib)))
        .allMatch(
            it ->
                Succession.difference(story.running(s), it.orThrow().program().program(), false)
                    != null);
  }

  @Test
  void whatRules7RefusedCanBePostedAfterTheSwitch() {
    Exchange old = new Exchange(Edition.RULES_7, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
    ServiceStory tale = new ServiceStory(old);
    Published s = tale.deploy("s", NARROW);
    Published lib = tale.deploy("lib", RELAY.formatted("1"));
    tale.call(1, "s.post(1, draw(wallet, 30))", s);
    assertThat(outcomeOf(tale.upgrade(s, WIDE))).contains("must keep its type");
    assertThat(outcomeOf(tale.upgrade(s, NARROW, lib))).contains("imports");

    // Rules 7 do not read pins, so this one is posted, and comes due under rules 8.
    byte[] forged = withPins(tale.successor(s, NARROW).orThrow().program().program(), s);
    assertThat(tale.post(0, s, forged).effects().faults()).isEmpty();
    old.switchRules();
    old.nowMs += 1_000;
    old.cut();
    assertThat(AddedImports.in(tale.running(s))).hasSize(1);
    assertThat(Import.allOf(s.entry().authorized().deployment().intent(), tale.running(s)))
        .isEmpty();

    String asking = WIDE.replace("private", "view ask(): Nat { return lib.ask() }\nprivate");
    assertThat(tale.upgrade(s, asking, lib).effects().faults()).isEmpty();
    assertThat(tale.read(s, new Query.View("ask", List.of()))).isEqualTo("1");
    assertThat(Import.allOf(s.entry().authorized().deployment().intent(), tale.running(s)))
        .extracting(Import::name)
        .containsExactly(lib.name());
    old.runOut();
    assertThat(old.money(1)).isEqualTo(Exchange.MONEY);
  }

  @Test
  void codeWithNoSourceCannotDropOrMoveAPin() {
    Published s = story.deploy("s", RELAY.formatted("1"));
    Published bank = story.deploy("bank", RELAY.formatted("2"));
    Published thief = story.deploy("thief", RELAY.formatted("3"));
    String asking = ASKING.formatted("bank.ask()");
    Program next = story.successor(s, asking, bank).orThrow().program().program();
    assertThat(outcomeOf(story.post(0, s, withPins(next)))).contains("have its pin");
    assertThat(outcomeOf(story.post(0, s, withPins(next, bank, thief)))).contains("have its pin");

    story.upgrade(s, asking, bank);
    assertThat(outcomeOf(story.post(0, s, withPins(next, thief)))).contains("have its pin");
    assertThat(outcomeOf(story.post(0, s, withPins(next, bank, thief)))).contains("have its pin");
    assertThat(story.post(0, s, withPins(next, bank)).effects().faults()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"ADDRESS", "STACK"})
  void codeWithNoSourceAddsNoColumnThatHasNoBlank(Type.Kind kind) {
    Published s =
        story.deploy("s", "ends never upgradable by owner after 0 { table t: Nat -> (Nat, Nat) }");
    Program same = story.running(s);
    Type column = kind == Type.Kind.STACK ? Type.TOKENS : Type.ADDRESS;
    Service.Table wider =
        new Service.Table("t", Type.NAT, Type.tuple(List.of(Type.NAT, Type.NAT, column)));

    assertThat(outcomeOf(story.post(0, s, rebuilt(same, List.of(wider), same.service().methods()))))
        .contains("must keep its type");
  }

  private static byte[] withPins(Program program, Published... pinned) {
    List<Routine> methods = new ArrayList<>(program.service().methods());
    methods.removeIf(it -> it.signature().name().equals(AddedImports.VIEW));
    methods.add(
        AddedImports.view(
            0,
            Stream.of(pinned)
                .map(it -> new Import(it.name(), it.entry().authorized().id()).added())
                .toList()));
    return rebuilt(program, program.service().tables(), methods);
  }

  private static byte[] rebuilt(
      Program program, List<Service.Table> tables, List<Routine> methods) {
    Direct code = program.direct();
    Service was = program.service();
    Service service =
        new Service(was.assets(), was.cells(), tables, methods, was.ending(), was.upgrading());
    Direct other =
        new Direct(
            code.parameters(), code.draws(), code.imports(), service, code.entry(), code.loops());
    return ProgramCodec.encode(
        Checker.price(
            new Program(program.header(), other, ""),
            least -> {
              Routine kept =
                  least.name().isEmpty() ? was.ending().onEnd() : was.method(least.name());
              return kept == null ? least.cost() : kept.cost();
            }));
  }

  @Test
  void aLedgerThatLeapsOverAnUpgradeGoesOnAlike() {
    Storage storage = new Storage(new MemoryLog(), 1 << 26, 1 << 20);
    Exchange ahead =
        new Exchange(
            Edition.NEWEST, Budget.DEFAULT, Exchange.FUEL, new Tariff(100, 1 << 30), storage);
    ServiceStory tale = new ServiceStory(ahead);
    Published s = tale.deploy("s", NARROW);
    Published lib = tale.deploy("lib", RELAY.formatted("1"));
    Ledger behind = ahead.restored(new Storage(new MemoryLog(), 1 << 26, 1 << 20));
    ahead.cuts = behind::apply;
    tale.call(1, "s.post(1, draw(wallet, 30)); s.post(2, draw(wallet, 5))", s);

    ahead.cuts = _ -> {};
    tale.upgrade(s, WIDE, lib);
    tale.call(2, "s.raise(1)", s);
    Checkpoint to = ahead.ledger.checkpoint();
    byte[] changes =
        ahead
            .ledger
            .recentChanges()
            .merged(behind.checkpoint().height(), to.height(), Integer.MAX_VALUE)
            .orElseThrow();
    assertThat(behind.leap(to, ClaimedChanges.decode(changes), Workers.NONE)).isTrue();

    ahead.cuts = behind::apply;
    tale.call(3, "s.drop(1); s.raise(2)", s);
    ahead.runOut();
    assertThat(behind.checkpoint()).isEqualTo(ahead.ledger.checkpoint());
  }

  @Test
  void aServiceGainsAYoungerPartnerThatHasImports() {
    Published s = story.deploy("s", RELAY.formatted("1"));
    Published caller = story.deploy("caller", FINAL.formatted("s.ask()"), s);
    Published base = story.deploy("base", FINAL.formatted("40"));
    Published partner = story.deploy("partner", FINAL.formatted("base.ask() + 2"), base);
    story.upgrade(s, RELAY.formatted("partner.ask()"), partner);
    assertThat(outcome(1, "return caller.ask()", caller)).isEqualTo("42");

    story.upgrade(
        s,
        RELAY.formatted("if (address(base) == self()) { 0 } else { partner.ask() + base.ask() }"),
        partner,
        base);
    assertThat(outcome(1, "return caller.ask()", caller)).isEqualTo("82");
  }

  @Test
  void noImportLeadsBack() {
    Published a = story.deploy("a", RELAY.formatted("1"));
    Published b = story.deploy("b", RELAY.formatted("a.ask()"), a);

    assertThat(outcomeOf(story.upgrade(a, ASKING.formatted("b.ask()"), b))).contains("leads back");
    assertThat(outcomeOf(story.upgrade(a, ASKING.formatted("a.ask()"), a))).contains("leads back");
  }

  @Test
  void notEvenByTwoUpgradesThatArePostedTogether() {
    Published a = story.deploy("a", RELAY.formatted("1"));
    Published b = story.deploy("b", RELAY.formatted("2"));
    Published c = story.deploy("c", RELAY.formatted("b.ask()"), b);
    VerifiedProgram first = story.successor(b, ASKING.formatted("a.ask()"), a).orThrow().program();
    assertThat(story.post(0, b, first.bytes()).effects().faults()).isEmpty();
    assertThat(story.upgrade(a, ASKING.formatted("c.ask()"), c).effects().faults()).isEmpty();

    assertThat(story.read(b, new Query.View("more", List.of()))).isEqualTo("1");
    assertThat(story.running(a).header().imports()).isEmpty();
  }

  @Test
  void aServiceThatNeverEndsGainsNoneThatEnds() {
    Published s = story.deploy("s", RELAY.formatted("1"));
    Published brief =
        story.deploy("brief", "ends by 5000000 to owner { view ask(): Nat { return 2 } }");

    assertThat(outcomeOf(story.upgrade(s, RELAY.formatted("brief.ask()"), brief)))
        .contains("never ends");
  }

  @Test
  void aPinMustBeOfTheNameThatIsShown() {
    Published s = story.deploy("s", RELAY.formatted("1"));
    Published bank = story.deploy("bank", RELAY.formatted("2"));
    Published thief = story.deploy("thief", RELAY.formatted("3"));
    Published disguised = new Published(bank.label(), thief.entry());

    assertThat(outcomeOf(story.upgrade(s, ASKING.formatted("bank.ask()"), disguised)))
        .contains("no service of that name");
  }

  private String outcome(int user, String body, Published... imports) {
    return outcomeOf(story.call(user, body, imports));
  }

  private static String outcomeOf(Receipt receipt) {
    List<Effects.Fault> faults = receipt.effects().faults();
    return faults.isEmpty()
        ? String.join("", receipt.effects().output())
        : faults.getFirst().message();
  }
}

package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;
import tollgate.protocol.Effects;
import tollgate.protocol.Receipt;
import tollgate.prover.Imports;
import tollgate.prover.SourceCheck;
import tollgate.prover.Unproved;
import tollgate.runtime.Query;
import tollgate.state.ServiceStory.Published;

/** Enumerations, optional values, and what imports share. */
class NamedValuesTest {
  private static final String LIB =
      """
      ends never upgradable<4> by owner after 1000 {
        enum State { Open, Closed }
        type Load = (state: State, driver: Option<Address>)
        const FEE = 2 * 3
        const FIRST = State.Open
        const MOTTO = "a \\"b\\""
        table loads: Nat -> Load
        method set(id: Nat, load: Load) { loads.put(id, load) }
        method all(states: List<State, 3>): Nat { return length(states) }
        method hire(id: Nat) { loads.put(id, (State.Closed, some(caller()))) }
        method echo(pay: Stack): (State, Stack) { return (NEWEST, pay) }
        view get(id: Nat): Load { return loads.get(id) else (FIRST, none) }
        view newest(): State { return NEWEST }
      }
      """;

  private static final String FIRST = LIB.replace("NEWEST", "State.Closed");
  private static final String SECOND =
      LIB.replace("NEWEST", "State.Lost").replace("Open, Closed", "Lost, Closed, Open");

  private static final String USER =
      """
      ends by 5000000 to owner {
        table copies: lib.State -> List<lib.Load, lib.FEE>
        method copy(id: Nat) { let load = lib.get(id); copies.put(load.state, [load]) }
        method pass(pay: Stack): Bool {
          let (state, back) = lib.echo(pay)
          deposit(back, caller())
          return state == lib.State.Closed
        }
        view constants(): (Nat, lib.State, String<9>) { return (lib.FEE, lib.FIRST, lib.MOTTO) }
      }
      """;

  private final Exchange exchange =
      new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(100, 1 << 30));
  private final ServiceStory story = new ServiceStory(exchange);
  private final Published lib = story.deploy("lib", FIRST);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          return lib.get(1)                                                     | ("Open", [])
          lib.set(1, (lib.State.Closed, none)); return lib.get(1).state         | "Closed"
          lib.hire(1); return (lib.get(1).driver else abort "") == wallet       | true
          return lib.get(1).driver else abort "no driver"                       | no driver
          let n: Option<Nat> = some(4); var m = n; m = none; return (n else 1) + (m else 10) | 14
          return lib.all(["Open", lib.FIRST])                                   | 2
          let text = "Clo" ++ "sed"; lib.set(1, (text, none)); return lib.get(1).state == "Closed" | true
          let text = "Lo" ++ "st"; lib.set(1, (text, none))                     | no such State
          let texts = ["Open", "open"]; return lib.all(texts)                   | no such State
          """)
  void aCall(String body, String expected) {
    assertThat(outcome(1, body, lib)).contains(expected);
  }

  @Test
  void aServiceKeepsWhatItTookFromAnImport() {
    Published user = story.deploy("user", USER, lib);
    story.call(1, "user.copy(1)", user);

    assertThat(story.read(user, new Query.Rows("copies", List.of(), null, 9)))
        .isEqualTo("[(\"Open\", [(\"Open\", [])])]");
    assertThat(outcome(1, "return user.constants()", user)).isEqualTo("(6, \"Open\", \"a \"b\"\")");
    assertThat(outcome(1, "return user.pass(draw(wallet, 5))", user)).isEqualTo("true");
    assertThat(exchange.money(1)).isEqualTo(Exchange.MONEY);
  }

  @Test
  void aMemberThatIsNewerThanItsReaderAborts() {
    Published user = story.deploy("user", USER, lib);
    story.upgrade(lib, SECOND);

    assertThat(outcome(1, "return lib.newest()", lib)).contains("no such State");
    assertThat(outcome(1, "return user.pass(draw(wallet, 5))", user)).contains("no such State");
    assertThat(outcome(1, "let (state, _) = lib.echo(draw(wallet, 5)); return state", lib))
        .contains("no such State");
    assertThat(outcome(1, "return lib.echo(draw(wallet, 5))", lib)).isEmpty();
    story.describe(lib, SECOND);
    assertThat(outcome(1, "return lib.newest()", lib)).isEqualTo("\"Lost\"");
  }

  @Test
  void theCarriedSourceStillProvesAfterItsImportHasChanged() {
    VerifiedProgram user = story.deploy("user", USER, lib).entry().attached();
    VerifiedProgram next = story.successor(lib, SECOND.replace("2 * 3", "9")).orThrow().program();

    assertThat(SourceCheck.of(user, Imports.NONE.withPublishers(_ -> java.util.Optional.of(next))))
        .isEqualTo(SourceCheck.MATCHES);
  }

  @Test
  void anUpgradeDropsNoMemberAndMakesNoTextOfOne() {
    String fewer = FIRST.replace("Closed", "Shut");
    String text = FIRST.replace("states: List<State", "states: List<String<24>");

    assertThat(((Unproved) story.successor(lib, fewer)).message())
        .contains("has lost its member `Closed`");
    assertThat(((Unproved) story.successor(lib, text)).message())
        .contains("stands in the place of State");
  }

  @Test
  void aTableThatAnUpgradeChangesIsShownAsItWasWritten() {
    String first =
        """
        ends never upgradable by owner after 1000 {
          enum State { Open }
          table jobs: Nat -> (State, Nat)
        }
        """;
    Published jobs = story.deploy("jobs", first);

    assertThat(((Unproved) story.successor(jobs, first.replace("Nat)", "Int)"))).message())
        .endsWith("must keep its type, Nat -> (State, Nat)");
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

package tollgate.machine.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.machine.Outcome;
import tollgate.machine.edition.Edition;
import tollgate.machine.value.Stack;

/** What an open run keeps in memory between cuts has a ceiling. */
class OpenRunsTest {
  private static final int DEPOSITORS = 100;

  private final Map<Hash, byte[]> records = new HashMap<>();

  @Test
  void aDepositOfManyOthersStaysInTheStoreUntilItIsUsed() {
    State state = open();
    state.begin();
    Run run = Run.ofTimer(state.takeSerial(), Hash.ZERO, 1, 0, Hash.ZERO, 0);
    state.add(run);
    Stack deposit = Stack.EMPTY;
    for (int i = 0; i < DEPOSITORS; i++) {
      deposit = deposit.join(Stack.of(Hash.ofText("id " + i), Hash.ofText("purse " + i), 7));
    }
    state.storage().put(run, deposit);
    finish(state);
    assertThat(run.deposit).isNull();

    state.begin();
    state.touch(run);
    finish(state);

    for (State next : new State[] {state, open()}) {
      Run same = next.agenda().run(run.serial());
      assertThat(same.deposit).isNull();
      next.begin();
      assertThat(next.storage().take(same).runs()).containsExactlyElementsOf(deposit.runs());
      assertThat(next.heldTokens()).isZero();
    }
  }

  private State open() {
    return new State(Edition.NEWEST, RecordSource.of(records), 0);
  }

  private void finish(State state) {
    Counters was = state.counters();
    Counters next =
        new Counters(state.nextSerial(), 0, 0, was.pairings(), was.usage(), was.pacing());
    Outcome.Change.allOf(state.finish(next))
        .forEach(it -> records.compute(it.key(), (_, _) -> it.value()));
  }
}

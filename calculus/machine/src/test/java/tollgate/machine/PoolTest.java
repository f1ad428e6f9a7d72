package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.machine.primitive.Meter;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;

class PoolTest {
  private final Meter meter = new Meter();

  @Test
  void eachPartyTakesOutItsOwnAsAPoolGrowsLongAndShrinksAgain() {
    Random random = new Random(1);
    List<Hash> parties = IntStream.range(0, 1_300).mapToObj(i -> Hash.ofText("" + i)).toList();
    Map<Hash, Long> paidIn = new HashMap<>();
    Stack pool = Stack.EMPTY;
    int runsMax = 0;
    for (int turn = 0; turn < 12_000; turn++) {
      meter.allow(Worker.ACTIVATION_TICKS_MAX / 4);
      Hash party = parties.get(random.nextInt(parties.size()));
      if (turn < 9_000 && random.nextInt(20) > 0) {
        Hash home = parties.get(random.nextInt(parties.size()));
        Stack payment = Stack.of(Hash.ofText("turn " + turn), home, 1 + random.nextInt(9));
        pool = Lots.join(pool, Lots.ownedBy(party, payment, meter), meter);
        paidIn.merge(party, payment.tokens(), Long::sum);
      } else if (paidIn.getOrDefault(party, 0L) > 0) {
        long amount = 1 + random.nextLong(paidIn.get(party));
        Stack.Halves halves =
            Pool.take(pool, amount, new Parties(List.of(party), List.of(), Map.of()), meter);
        assertThat(byOwner(halves.first())).isEqualTo(Map.of(party, amount));
        paidIn.merge(party, -amount, Long::sum);
        pool = halves.rest();
      }
      runsMax = Math.max(runsMax, pool.runCount());
    }
    paidIn.values().removeIf(tokens -> tokens == 0);
    assertThat(byOwner(pool)).isEqualTo(paidIn);
    assertThat(runsMax).isGreaterThan(Stack.UNORDERED_RUNS_MAX);
    assertThat(pool.runCount()).isLessThan(Stack.UNORDERED_RUNS_MAX);
  }

  @Test
  void twoLongPoolsAreJoinedWellWithinOneActivationsWork() {
    for (int owners : List.of(256, 4_000, 20_000)) {
      meter.allow(Worker.ACTIVATION_TICKS_MAX / 4);
      Stack joined = Lots.join(pool("a", 20_000), pool("b", owners), meter);
      assertThat(joined.tokens()).isEqualTo(20_000 + owners);
    }
  }

  private static Stack pool(String name, int owners) {
    List<Value> runs = new ArrayList<>();
    for (int i = 0; i < owners; i++) {
      runs.add(new Stack.Tokens(Hash.ZERO, Hash.ofText(name + i), 1));
    }
    return new Stack(Rope.of(runs)).byOwner();
  }

  private static Map<Hash, Long> byOwner(Stack stack) {
    Map<Hash, Long> tokens = new HashMap<>();
    for (Value value : stack.runs()) {
      Stack.Tokens run = (Stack.Tokens) value;
      tokens.merge(run.owner(), run.count(), Long::sum);
    }
    return tokens;
  }
}

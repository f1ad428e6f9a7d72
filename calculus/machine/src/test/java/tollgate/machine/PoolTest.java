package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.machine.edition.Edition;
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
            Pool.take(
                pool,
                amount,
                new Parties(List.of(party), List.of(), Map.of()),
                Edition.NEWEST,
                meter);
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

  /** Savers, their fees, those who have left dust, and a reserve, anywhere in the order. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void interestComesOnlyFromWhatALongPoolOwesToNoOne(int seed) {
    Random random = new Random(seed);
    Map<Hash, Long> owed = new TreeMap<>();
    List<Value> runs = new ArrayList<>();
    for (int i = 0; i < 9_000; i++) {
      Hash party = Hash.ofText(seed + " " + random.nextInt(seed < 3 ? 1_100 : 2_000));
      runs.add(new Stack.Tokens(Hash.ofText("turn " + i), party, 100));
      if (owed.containsKey(party) || owed.size() < 1_100) {
        owed.merge(party, seed % 3 == 0 ? 99L : 100L, Long::sum);
      }
    }
    runs.add(new Stack.Tokens(Hash.ZERO, new Hash(-1 - ((long) seed << 60), 0, 0, 0), 60_000));
    Stack pool = new Stack(Rope.of(runs)).byOwner();

    for (Hash saver : List.copyOf(owed.keySet()).subList(700, 712)) {
      meter.allow(Worker.ACTIVATION_TICKS_MAX / 16);
      long amount = owed.put(saver, 0L) + 5_000;
      Parties parties = new Parties(List.of(saver), List.of(), owed);
      Stack.Halves halves = Pool.take(pool, amount, parties, Edition.NEWEST, meter);
      pool = halves.rest();

      assertThat(halves.first().tokens()).isEqualTo(amount);
      Map<Hash, Long> left = byOwner(pool);
      assertThat(owed)
          .allSatisfy(
              (who, due) -> assertThat(left.getOrDefault(who, 0L)).isGreaterThanOrEqualTo(due));
    }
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

  @ParameterizedTest
  @ValueSource(ints = {0, 1, Stack.UNORDERED_RUNS_MAX})
  void aTellersClientIsPaidInItsOwnTokens(int others) {
    Hash teller = Hash.ofText("teller");
    Hash bob = Hash.ofText("bob");
    Stack pool = Stack.EMPTY;
    for (Hash client : List.of(Hash.ofText("ann"), bob)) {
      pool = Lots.join(pool, Lots.ownedBy(teller, Stack.of(client, client, 50), meter), meter);
    }
    for (int i = 0; i < others; i++) {
      pool = Lots.join(pool, Stack.of(Hash.ZERO, Hash.ofText("" + i), 1), meter);
    }
    Parties parties = new Parties(List.of(teller), List.of(teller, bob), Map.of(teller, 50L));
    assertThat(Pool.take(pool, 50, parties, Edition.NEWEST, meter).first().runs())
        .containsExactly(new Stack.Tokens(bob, bob, teller, 50));
  }
}

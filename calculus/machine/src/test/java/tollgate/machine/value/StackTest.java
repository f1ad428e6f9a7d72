package tollgate.machine.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;

class StackTest {
  private static final Hash SOURCE = Hash.ofText("source");

  @Test
  void splittingAndJoiningKeepEveryTokenInItsPlace() {
    Random random = new Random(7);
    Stack stack = Stack.EMPTY;
    List<Hash> homes = new ArrayList<>();
    for (int round = 0; round < 600; round++) {
      Hash home = Hash.ofText("purse " + random.nextInt(4));
      int count = random.nextInt(5);
      int at = random.nextInt(homes.size() + 1);
      Stack.Halves halves = stack.split(at);
      assertThat(homesOf(halves.first())).isEqualTo(homes.subList(0, at));

      stack = halves.first().join(Stack.of(SOURCE, home, count)).join(halves.rest());
      homes.addAll(at, Collections.nCopies(count, home));
      assertThat(homesOf(stack)).isEqualTo(homes);
    }
  }

  @Test
  void tokensThatAreAlikeStayOneRun() {
    Stack.Halves halves = Stack.of(SOURCE, Hash.ofText("home"), Long.MAX_VALUE).split(3);
    Stack whole = halves.rest().join(halves.first());
    assertThat(whole.runs().size()).isEqualTo(1);
    assertThat(whole.tokens()).isEqualTo(Long.MAX_VALUE);
  }

  private static List<Hash> homesOf(Stack stack) {
    List<Hash> homes = new ArrayList<>();
    for (Value run : stack.runs()) {
      homes.addAll(Collections.nCopies((int) run.tokens(), ((Stack.Tokens) run).home()));
    }
    return homes;
  }
}

package tollgate.machine.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RopeTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void agreesWithAListAndStaysBalanced(long seed) {
    Random random = new Random(seed);
    Rope rope = Rope.EMPTY;
    List<Value> model = new ArrayList<>();
    for (int round = 0; round < 3_000; round++) {
      int at = random.nextInt(model.size() + 1);
      List<Value> more = numbers(random.nextInt(1 << random.nextInt(8)), round);
      switch (model.size() > 2_000 ? 2 : random.nextInt(5)) {
        case 0 -> {
          rope = rope.concat(Rope.of(more));
          model.addAll(more);
        }
        case 1 -> {
          rope = Rope.of(more).concat(rope);
          model.addAll(0, more);
        }
        case 2 -> {
          int to = random.nextInt(at, model.size() + 1);
          rope = rope.slice(0, at).concat(rope.slice(to, model.size()));
          model.subList(at, to).clear();
        }
        case 3 -> {
          rope = rope.splice(at, 0, new Value.Int(-round));
          model.add(at, new Value.Int(-round));
        }
        default -> {
          if (at < model.size()) {
            rope = rope.splice(at, 1);
            model.remove(at);
          }
        }
      }
      List<Value> items = new ArrayList<>();
      rope.forEach(items::add);
      assertThat(items).isEqualTo(model);
      assertThat(rope.bytes()).isEqualTo(8L * model.size());
      assertThat(isBalanced(rope)).isTrue();
    }
  }

  @Test
  void addingOneItemAtATimeFillsTheLeaves() {
    Rope rope = Rope.EMPTY;
    for (Value item : numbers(64 * Rope.LEAF_ITEMS_MAX, 0)) {
      rope = rope.concat(Rope.of(item));
    }
    assertThat(rope.height()).isEqualTo(6);
    assertThat(Order.find(rope, new Value.Int(700))).isEqualTo(700);
    assertThat(Order.find(rope, new Value.Int(-1))).isEqualTo(-1);
  }

  private static List<Value> numbers(int count, long from) {
    return LongStream.range(from, from + count).<Value>mapToObj(Value.Int::new).toList();
  }

  private static boolean isBalanced(Rope rope) {
    if (!(rope instanceof Rope.Branch branch)) {
      return rope.size() <= Rope.LEAF_ITEMS_MAX;
    }
    return Math.abs(branch.left().height() - branch.right().height()) <= 1
        && !branch.left().isEmpty()
        && !branch.right().isEmpty()
        && isBalanced(branch.left())
        && isBalanced(branch.right());
  }
}

package tollgate.compiler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Random;
import java.util.function.LongBinaryOperator;
import org.junit.jupiter.api.Test;
import tollgate.kernel.service.Primitive;

class RangeTest {
  private static final Map<Primitive, LongBinaryOperator> OPERATIONS =
      Map.of(
          Primitive.ADD, Long::sum,
          Primitive.SUBTRACT, (a, b) -> a - b,
          Primitive.MULTIPLY, (a, b) -> a * b,
          Primitive.DIVIDE, (a, b) -> a / b,
          Primitive.REMAINDER, (a, b) -> a % b,
          Primitive.MIN, Math::min,
          Primitive.MAX, Math::max);

  @Test
  void everyResultIsWithinItsRange() {
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      long[] a = random.longs(3, -9, 10).sorted().toArray();
      long[] b = random.longs(3, -9, 10).sorted().toArray();
      if (b[1] != 0) {
        OPERATIONS.forEach(
            (op, model) -> {
              long result = model.applyAsLong(a[1], b[1]);
              Range range = Range.of(a[0], a[2]).apply(op, Range.of(b[0], b[2]));
              assertThat(result)
                  .as("%s of %s and %s", op, a[1], b[1])
                  .isBetween(range.least().longValueExact(), range.most().longValueExact());
            });
      }
    }
  }
}

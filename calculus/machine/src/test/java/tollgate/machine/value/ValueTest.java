package tollgate.machine.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Encoder;
import tollgate.kernel.Data;
import tollgate.kernel.Limits;

class ValueTest {
  @Test
  void groundValuesWeighMeasureSortAndEncodeAsTheKernelsData() {
    Random random = new Random(11);
    for (int round = 0; round < 5_000; round++) {
      Data a = data(random, 3);
      Data b = data(random, 3);
      Value value = Value.of(a);
      Encoder bytes = new Encoder();
      a.write(bytes);
      assertThat(value.bytes()).isEqualTo(a.weightBytes());
      assertThat(value.size()).isEqualTo(a.size());
      assertThat(Canonical.of(value).toArray()).isEqualTo(bytes.toArray());
      assertThat(Integer.signum(Order.compare(value, Value.of(b))))
          .isEqualTo(Integer.signum(a.compareTo(b)));
    }
  }

  @Test
  void weightIsLimitedAtItsEdge() {
    int bytesMax = Limits.VALUE_BYTES_MAX - Limits.NODE_BYTES;
    assertThat(new Value.Blob(new byte[bytesMax]).withinLimits().size()).isEqualTo(bytesMax);
    assertThatThrownBy(new Value.Blob(new byte[bytesMax + 1])::withinLimits)
        .hasMessageContaining("weighs over");
  }

  @Test
  void depthIsLimitedAtItsEdge() {
    Value value = Value.Nil.VALUE;
    for (int depth = 2; depth <= Limits.VALUE_DEPTH_MAX; depth++) {
      value = new Value.Items(Kind.LIST, Rope.of(value)).withinLimits();
    }
    assertThatThrownBy(new Value.Items(Kind.LIST, Rope.of(value))::withinLimits)
        .hasMessageContaining("nested over");
  }

  private static Data data(Random random, int depth) {
    return switch (random.nextInt(depth == 0 ? 6 : 10)) {
      case 0 -> Data.NIL;
      case 1 -> new Data.Bool(random.nextBoolean());
      case 2 -> new Data.Int(random.nextInt(5) - 2);
      case 3 -> new Data.Text(List.of("", "a", "Zürich", "東京", "🚚").get(random.nextInt(5)));
      case 4 -> new Data.Uri("rho:" + random.nextInt(2));
      case 5 ->
          new Data.Blob(Bytes.fromHex(List.of("", "7f", "80", "8000").get(random.nextInt(4))));
      case 6 -> new Data.ListOf(items(random, depth));
      case 7 -> new Data.Tuple(items(random, depth));
      case 8 -> new Data.SetOf(items(random, depth));
      default ->
          new Data.MapOf(
              items(random, depth).stream().map(k -> new Data.Entry(k, data(random, 0))).toList());
    };
  }

  private static List<Data> items(Random random, int depth) {
    return Stream.generate(() -> data(random, depth - 1)).limit(random.nextInt(4)).toList();
  }
}

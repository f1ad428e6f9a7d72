package tollgate.validator.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.zip.Deflater;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Encoder;

class DeflationTest {
  @ParameterizedTest
  @ValueSource(ints = {Deflater.NO_COMPRESSION, Deflater.BEST_SPEED, Deflater.DEFAULT_COMPRESSION})
  void partsOfAnySizesUnpackAsOne(int level) {
    Random random = new Random(level);
    List<byte[]> parts = new ArrayList<>();
    Encoder whole = new Encoder();
    for (int size : new int[] {0, 1, 65_535, 0, 65_536, 3, 300_000, 0}) {
      byte[] part = new byte[size];
      for (int i = 0; i < size / 2; i++) {
        part[i] = (byte) random.nextInt();
      }
      parts.add(part);
      Encoder packed = new Encoder().u8(7);

      Deflation.pack(parts, level, packed);

      assertThat(Deflation.unpack(packed.toArray(), 1)).isEqualTo(whole.raw(part).toArray());
    }
  }
}

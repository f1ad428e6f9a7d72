package tollgate.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeastMemoryTest {
  /** A node's heap is at most three quarters of its memory. Streams' sizes are the README's. */
  @ParameterizedTest
  @CsvSource({"false, 3", "true, 11"})
  void streamsAndBuffersTakeUnderAQuarterOfOneGibibyte(boolean hasTls, long streamKiB) {
    for (Limits wanted : List.of(Limits.DEFAULT, Limits.FOLLOWER)) {
      Limits got = wanted.within(768L << 20, hasTls);
      long kiB =
          got.streamsMax() * streamKiB
              + got.sharedStreamsMax() * 4L
              + (got.bufferedBytesMax() >> 10);
      assertThat(kiB).isBetween(128L << 10, 256L << 10);
      assertThat(wanted.within(4L << 30, hasTls)).isEqualTo(wanted);
    }
  }
}

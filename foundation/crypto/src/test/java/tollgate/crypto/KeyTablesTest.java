package tollgate.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;

final class KeyTablesTest {
  private static final int BYTES_MAX = 1 << 20;

  private final KeyTables tables = new KeyTables(BYTES_MAX);

  @Test
  void aFloodOfTablesStaysWithinTheLimitAndSparesABusyKey() {
    int flood = 5_000;
    for (int i = 0; i < flood; i++) {
      tables.put(key(i), new double[] {i});
      assertThat(tables.get(key(0))).containsExactly(0);
    }
    long kept = IntStream.range(0, flood).filter(i -> tables.get(key(i)) != null).count();
    assertThat(kept * KeyTables.ENTRY_BYTES).isBetween(BYTES_MAX * 9L / 10, (long) BYTES_MAX);
  }

  @Test
  void anEndlessFloodOfFreshKeysEarnsHardlyAnyTables() {
    assertThat(IntStream.range(0, 200_000).filter(i -> tables.countUse(key(i))).count())
        .isLessThan(2_000);
  }

  private static PublicKey key(int number) {
    return PublicKey.of(Hash.ofText("key " + number));
  }
}

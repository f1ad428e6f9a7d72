package tollgate.validator.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.host.Host;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.MemoryDisk;
import tollgate.host.fake.World;

class RationTest {
  private static final long MIB = 1 << 20;

  /** A disk with 750 MiB for each of its validators. */
  private static final class Shared {
    final List<Ration> rations;
    final long[] allBytes;
    final long[] historyBytes;

    Shared(int count) {
      rations =
          Stream.generate(
                  () ->
                      new Ration(
                          new Host(new FakeLoop(new World(1)), null, new MemoryDisk(), null)))
              .limit(count)
              .toList();
      allBytes = new long[count];
      historyBytes = new long[count];
    }

    long freeBytes() {
      return 750 * MIB * rations.size() - Arrays.stream(allBytes).sum();
    }

    void write(int writer, long history, long logs) {
      allBytes[writer] += history + logs;
      historyBytes[writer] += history;
      for (int i = 0; i < rations.size(); i++) {
        var usage = new Ration.Usage(allBytes[i], historyBytes[i], freeBytes());
        rations.get(i).onMeasured(usage, i == writer ? history : 0, /* isRationed= */ true);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 8})
  void basesThatBeginInTurnAfterTheDoorsCloseStopNoCuts(int count) {
    Shared disk = new Shared(count);
    for (int i = 0; disk.rations.getFirst().admitsOrdinary(); i = (i + 1) % count) {
      disk.rations.get(i).onAdmitted();
      disk.write(i, MIB, 2 * MIB);
    }
    for (int i = 0; i < count; i++) {
      while (!disk.rations.get(i).isCramped()) {
        disk.write(i, 0, MIB);
      }
    }

    assertThat(disk.rations).allMatch(Ration::takesCuts);
    assertThat(disk.freeBytes()).isBetween(100 * MIB, 250 * MIB);
  }
}

package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.host.Log;

class SnapshotOrderTest {
  /**
   * Otherwise a peer that is one cut short of it, after a power cut everywhere, is stuck for good.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theCutsBelowASnapshotOutliveAPowerCutThatItOutlives(long seed) {
    Rig rig = new Rig(seed);
    rig.await("a snapshot is written", () -> rig.at(0).status().snapshotHeight() > 0);
    long height = rig.at(0).status().snapshotHeight();
    rig.member(0).losePower();
    List<Long> records = new ArrayList<>();
    Log.open(
        rig.member(0).disk(), "cuts", 1 << 20, (position, _) -> records.add(position), () -> {});
    assertThat(records)
        .as("a cut and its blocks for each height")
        .hasSizeGreaterThanOrEqualTo(2 * (int) height);
  }
}

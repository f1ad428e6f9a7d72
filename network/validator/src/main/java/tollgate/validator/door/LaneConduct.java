package tollgate.validator.door;

import static java.lang.System.Logger.Level.WARNING;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tollgate.host.Loop;
import tollgate.validator.execution.CheckedBlock;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;

/**
 * Picks the lanes to leave out of the cuts that we lead: those that have shipped an invalid entry,
 * which no honest door lets in. Copies, refusals and dear entries prove nothing, since any client
 * can send them through an honest door.
 */
public final class LaneConduct {
  private static final System.Logger LOG = System.getLogger(LaneConduct.class.getName());

  static final long HOLD_MICROS = 30_000_000;

  private final Loop loop;
  private final Metrics metrics;
  private final long[] heldUntilMicros;
  private boolean hasHeldAny;

  public LaneConduct(Loop loop, int lanes, Metrics metrics) {
    this.loop = loop;
    this.metrics = metrics;
    this.heldUntilMicros = new long[lanes];
    Arrays.fill(heldUntilMicros, Long.MIN_VALUE);
  }

  public boolean isHeldBack(int lane) {
    return hasHeldAny && heldUntilMicros[lane] > loop.nowMicros();
  }

  public List<Integer> heldBack() {
    return IntStream.range(0, hasHeldAny ? heldUntilMicros.length : 0)
        .filter(this::isHeldBack)
        .boxed()
        .toList();
  }

  public void onChecked(CheckedBlock block) {
    if (block.invalidEntries() == 0) {
      return;
    }
    if (!isHeldBack(block.lane())) {
      LOG.log(WARNING, "holding back lane " + block.lane() + ", which ships invalid entries");
      metrics.count(Count.LANES_HELD_BACK);
    }
    hasHeldAny = true;
    heldUntilMicros[block.lane()] = loop.nowMicros() + HOLD_MICROS;
  }
}

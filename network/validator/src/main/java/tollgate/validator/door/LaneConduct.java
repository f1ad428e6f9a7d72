package tollgate.validator.door;

import static java.lang.System.Logger.Level.WARNING;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tollgate.host.Loop;
import tollgate.validator.execution.CheckedBlock;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.pace.Allowance;

/**
 * Picks the lanes to leave out of the cuts that we lead: those that ship what no honest door lets
 * in, or far more waste than one does. Holding an honest lane back would stall its users, so the
 * margin is wide.
 */
public final class LaneConduct {
  private static final System.Logger LOG = System.getLogger(LaneConduct.class.getName());

  static final long HOLD_MICROS = 30_000_000;
  static final long WASTE_BURST = 2_000_000;

  /** Eight times what an honest door lets in of dear deployments. */
  private static final int MARGIN = 8;

  private final Loop loop;
  private final Metrics metrics;
  private final List<Allowance> wasteAllowed;
  private final long[] heldUntilMicros;

  public LaneConduct(Loop loop, int lanes, Metrics metrics) {
    this.loop = loop;
    this.metrics = metrics;
    double perSecond = MARGIN * Lobby.laneCostPerSecond(lanes);
    this.wasteAllowed =
        IntStream.range(0, lanes)
            .mapToObj(_ -> new Allowance(perSecond, WASTE_BURST, loop.nowMicros()))
            .toList();
    this.heldUntilMicros = new long[lanes];
    Arrays.fill(heldUntilMicros, Long.MIN_VALUE);
  }

  public boolean isHeldBack(int lane) {
    return heldUntilMicros[lane] > loop.nowMicros();
  }

  public List<Integer> heldBack() {
    return IntStream.range(0, heldUntilMicros.length).filter(this::isHeldBack).boxed().toList();
  }

  public void onChecked(CheckedBlock block) {
    if (block.invalidEntries() > 0) {
      hold(block.lane(), "invalid entries");
    }
  }

  void charge(int lane, long waste) {
    Allowance allowed = wasteAllowed.get(lane);
    if (!allowed.trySpend(waste, loop.nowMicros())) {
      hold(lane, "too much waste");
    }
  }

  void reward(int lane, long nowMicros) {
    wasteAllowed.get(lane).spend(-2 * Cost.TYPICAL, nowMicros);
  }

  private void hold(int lane, String why) {
    if (!isHeldBack(lane)) {
      LOG.log(WARNING, "holding back lane " + lane + ", which ships " + why);
      metrics.count(Count.LANES_HELD_BACK);
    }
    heldUntilMicros[lane] = loop.nowMicros() + HOLD_MICROS;
  }
}

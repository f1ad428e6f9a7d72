package tollgate.sim.world;

import java.util.Optional;
import tollgate.consensus.VoteTrace;
import tollgate.host.fake.World;

/** What a machine remembers of its validator for as long as it has power. */
public final class SharedMemory implements VoteTrace {
  private final World world;
  private Optional<Span> held = Optional.empty();
  private long offsetMs;

  public SharedMemory(World world) {
    this.world = world;
  }

  public void clear() {
    held = Optional.empty();
  }

  @Override
  public Optional<Span> read() {
    return held;
  }

  @Override
  public long passedMs() {
    return offsetMs + world.nowMicros() / 1000;
  }

  @Override
  public void write(Span span, long passedMs) {
    held = Optional.of(span);
    offsetMs = passedMs - world.nowMicros() / 1000;
  }
}

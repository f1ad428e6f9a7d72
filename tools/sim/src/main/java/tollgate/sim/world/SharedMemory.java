package tollgate.sim.world;

import java.util.Optional;
import tollgate.consensus.VoteTrace;
import tollgate.host.fake.World;

/** What a machine remembers of its validator for as long as it has power. */
public final class SharedMemory implements VoteTrace {
  private final World world;
  private Optional<Note> held = Optional.empty();
  private long writtenMs;

  public SharedMemory(World world) {
    this.world = world;
  }

  public void clear() {
    held = Optional.empty();
  }

  @Override
  public Optional<Note> read() {
    return held.map(
        it ->
            new Note(it.epoch(), it.vote(), it.passedMs() + world.nowMicros() / 1000 - writtenMs));
  }

  @Override
  public void write(Note note) {
    held = Optional.of(note);
    writtenMs = world.nowMicros() / 1000;
  }
}

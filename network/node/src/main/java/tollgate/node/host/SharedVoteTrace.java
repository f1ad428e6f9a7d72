package tollgate.node.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.consensus.VoteTrace;
import tollgate.crypto.Ballot;
import tollgate.crypto.PublicKey;

/**
 * A trace in the machine's shared memory, with a copy that outlasts a logout. Without both, a
 * restart is as after a reboot.
 */
public final class SharedVoteTrace implements VoteTrace {
  private final TraceFile memory;
  private final TraceFile copy;

  /** The copy may lie on a disk, for which no vote waits. Only the newest note is worth writing. */
  private final Executor copier;

  private final long clockId;

  /** Its time is that of the machine's start. */
  private Optional<Note> held;

  private TraceFile source;

  /** {@code network} is the fingerprint of the network file. */
  public SharedVoteTrace(Hash network, PublicKey identity) {
    this(network, identity, Boot::present, newestOnly());
  }

  private static Executor newestOnly() {
    return new ThreadPoolExecutor(
        0,
        1,
        5,
        TimeUnit.SECONDS,
        new ArrayBlockingQueue<>(1),
        Thread.ofPlatform().name("vote-trace").daemon().factory(),
        new ThreadPoolExecutor.DiscardOldestPolicy());
  }

  SharedVoteTrace(Hash network, PublicKey identity, Boot.Source boot, Executor copier) {
    this.copier = copier;
    clockId = clockId(boot);
    memory = new TraceFile(new SharedName(SharedName.MEMORY, "votes", network, identity));
    copy = new TraceFile(new SharedName(SharedName.RUNTIME, "votes", network, identity));
    source = memory;
    held = decode(memory.read());
    if (held.isEmpty()) {
      source = copy;
      held = decode(copy.read());
    }
  }

  private Optional<Note> decode(byte[] bytes) {
    try {
      Decoder in = new Decoder(bytes);
      boolean isOurClock = in.fixed64() == clockId;
      long bootMs = in.fixed64();
      return Optional.of(new Note(in.nat(), Ballot.decode(in), isOurClock ? bootMs : -uptimeMs()));
    } catch (MalformedException absent) {
      return Optional.empty();
    }
  }

  @Override
  public Optional<Note> read() {
    return held.map(it -> new Note(it.epoch(), it.vote(), it.passedMs() + uptimeMs()));
  }

  @Override
  public void write(Note note) {
    long bootMs = note.passedMs() - uptimeMs();
    Encoder out = new Encoder().fixed64(clockId).fixed64(bootMs).nat(note.epoch());
    byte[] bytes = note.vote().encode(out).toArray();
    memory.write(bytes);
    copier.execute(() -> copy.write(bytes));
    held = Optional.of(new Note(note.epoch(), note.vote(), bootMs));
  }

  /** As a reboot does. */
  public void erase() {
    held = Optional.empty();
    memory.name.delete();
    copy.name.delete();
  }

  @Override
  public String toString() {
    return source.name.path().toString();
  }

  private static long uptimeMs() {
    return System.nanoTime() / 1_000_000;
  }

  /**
   * Processes share a monotonic clock within one boot, unless a time namespace shifts it. Where the
   * boot is hidden, this one's is taken to be no other's: a note then loses its age, but not its
   * vote.
   */
  private static long clockId(Boot.Source boot) {
    Path shift = Path.of("/proc/self/timens_offsets");
    try {
      return Hash.ofText(boot.find().id() + (Files.exists(shift) ? Files.readString(shift) : ""))
          .w1();
    } catch (IOException _) {
      return new SecureRandom().nextLong();
    }
  }
}

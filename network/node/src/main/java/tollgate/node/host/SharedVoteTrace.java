package tollgate.node.host;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import tollgate.codec.Hash;
import tollgate.consensus.VoteTrace;
import tollgate.crypto.PublicKey;

/** A trace in the machine's shared memory. Without it a restart is as after a reboot. */
public final class SharedVoteTrace implements VoteTrace {
  private static final System.Logger LOG = System.getLogger(SharedVoteTrace.class.getName());
  private static final int BYTES = 3 * Long.BYTES;

  private final SharedName name;
  private OptionalLong epoch = OptionalLong.empty();
  private long clockId;
  private long offsetMs;
  private boolean isOurs;
  private boolean hasFailed;

  /** {@code place} stands for the network and the data folder. */
  public SharedVoteTrace(Hash place, PublicKey identity) {
    name = new SharedName("votes", place, identity);
    isOurs = name.exists();
    try {
      clockId = clockId();
      ByteBuffer bytes = ByteBuffer.wrap(isOurs ? Files.readAllBytes(name.path()) : new byte[0]);
      if (bytes.remaining() == BYTES && bytes.getLong() == clockId) {
        offsetMs = bytes.getLong();
        epoch = OptionalLong.of(bytes.getLong());
      }
    } catch (IOException e) {
      giveUp(e);
    }
  }

  @Override
  public Optional<Note> read() {
    return epoch.stream().mapToObj(it -> new Note(it, offsetMs + uptimeMs())).findAny();
  }

  @Override
  public void write(Note note) {
    if (hasFailed) {
      return;
    }
    offsetMs = note.passedMs() - uptimeMs();
    ByteBuffer bytes = ByteBuffer.allocate(BYTES).putLong(clockId).putLong(offsetMs);
    bytes.putLong(note.epoch());
    try {
      Files.write(name.path(), bytes.array(), isOurs ? WRITE : CREATE_NEW, NOFOLLOW_LINKS);
      isOurs = true;
      epoch = OptionalLong.of(note.epoch());
    } catch (IOException e) {
      giveUp(e);
    }
  }

  /** As a reboot does. */
  public void erase() {
    epoch = OptionalLong.empty();
    name.delete();
  }

  private static long uptimeMs() {
    return System.nanoTime() / 1_000_000;
  }

  /** Processes share a monotonic clock within one boot, unless a time namespace shifts it. */
  private static long clockId() throws IOException {
    Path shift = Path.of("/proc/self/timens_offsets");
    String boot = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
    return Hash.ofText(boot + (Files.exists(shift) ? Files.readString(shift) : "")).w1();
  }

  private void giveUp(IOException cause) {
    LOG.log(Level.WARNING, "the next start will be as after a reboot: " + cause);
    hasFailed = true;
    erase();
  }
}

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
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.consensus.VoteTrace;
import tollgate.crypto.PublicKey;

/** A trace in the machine's shared memory. Without it a restart only waits for more peers. */
public final class SharedVoteTrace implements VoteTrace {
  private static final System.Logger LOG = System.getLogger(SharedVoteTrace.class.getName());
  private static final int BYTES = 5 * Long.BYTES;

  private final SharedName name;
  private @Nullable Span last;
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
        last = new Span(bytes.getLong(), bytes.getLong(), bytes.getLong());
      }
    } catch (IOException e) {
      giveUp(e);
    }
  }

  @Override
  public Optional<Span> read() {
    return Optional.ofNullable(last);
  }

  @Override
  public long passedMs() {
    return offsetMs + uptimeMs();
  }

  @Override
  public void write(Span span, long passedMs) {
    if (hasFailed) {
      return;
    }
    offsetMs = passedMs - uptimeMs();
    ByteBuffer bytes = ByteBuffer.allocate(BYTES).putLong(clockId).putLong(offsetMs);
    bytes.putLong(span.epoch()).putLong(span.sentPosition()).putLong(span.castPosition());
    try {
      Files.write(name.path(), bytes.array(), isOurs ? WRITE : CREATE_NEW, NOFOLLOW_LINKS);
      isOurs = true;
      last = span;
    } catch (IOException e) {
      giveUp(e);
    }
  }

  /** As a reboot does. */
  public void erase() {
    last = null;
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
    LOG.log(Level.WARNING, "the next start will wait for its peers as after a reboot: " + cause);
    hasFailed = true;
    erase();
  }
}

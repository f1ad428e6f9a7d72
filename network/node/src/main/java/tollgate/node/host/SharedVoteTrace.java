package tollgate.node.host;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.consensus.VoteTrace;
import tollgate.crypto.Ballot;
import tollgate.crypto.PublicKey;

/** A trace in the machine's shared memory. Without it a restart is as after a reboot. */
public final class SharedVoteTrace implements VoteTrace {
  private static final System.Logger LOG = System.getLogger(SharedVoteTrace.class.getName());

  private final SharedName name;

  /** Its time is that of the machine's start. */
  private Optional<Note> held = Optional.empty();

  private final long clockId;
  private boolean isOurs;
  private boolean hasFailed;

  /** {@code network} is the fingerprint of the network file. */
  public SharedVoteTrace(Hash network, PublicKey identity) {
    this(network, identity, Boot::present);
  }

  SharedVoteTrace(Hash network, PublicKey identity, Boot.Source boot) {
    clockId = clockId(boot);
    name = new SharedName("votes", network, identity);
    isOurs = name.exists();
    try {
      Decoder in = new Decoder(isOurs ? Files.readAllBytes(name.path()) : new byte[0]);
      boolean isOurClock = in.fixed64() == clockId;
      long bootMs = in.fixed64();
      held = Optional.of(new Note(in.nat(), Ballot.decode(in), isOurClock ? bootMs : -uptimeMs()));
    } catch (MalformedException absent) {
      held = Optional.empty();
    } catch (IOException e) {
      giveUp(e);
    }
  }

  @Override
  public Optional<Note> read() {
    return held.map(it -> new Note(it.epoch(), it.vote(), it.passedMs() + uptimeMs()));
  }

  /** The file is never cut short first, so a kill leaves one whole note or the other. */
  @Override
  public void write(Note note) {
    if (hasFailed) {
      return;
    }
    long bootMs = note.passedMs() - uptimeMs();
    Encoder out = new Encoder().fixed64(clockId).fixed64(bootMs).nat(note.epoch());
    try {
      isOurs = isOurs || name.exists();
      Files.write(
          name.path(),
          note.vote().encode(out).toArray(),
          isOurs ? WRITE : CREATE_NEW,
          NOFOLLOW_LINKS);
      held = Optional.of(new Note(note.epoch(), note.vote(), bootMs));
    } catch (IOException e) {
      if (isOurs && !name.exists()) {
        // A logout can clear a user's shared memory.
        isOurs = false;
        write(note);
      } else {
        giveUp(e);
      }
    }
  }

  /** As a reboot does. */
  public void erase() {
    held = Optional.empty();
    name.delete();
  }

  @Override
  public String toString() {
    return name.path().toString();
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

  private void giveUp(IOException cause) {
    LOG.log(Level.WARNING, "the next start may be as after a reboot: " + cause);
    hasFailed = true;
  }
}

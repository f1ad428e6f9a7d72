package tollgate.machine.state;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/** The index of timers, and of continuations with deadlines: all by time, and each author's. */
public final class Timetable {
  /**
   * A timed term, as far as scheduling needs to know it. Their order lets a sweep pass over all
   * that one author, or one signer, has due at one time.
   *
   * @param signer stands for its author's deployer
   * @param run the run that set it
   */
  public record Alarm(long dueMs, long signer, long author, long serial, long run)
      implements Comparable<Alarm> {
    public static final Alarm FIRST = at(0);

    /** Before every alarm of a time. */
    public static Alarm at(long dueMs) {
      return new Alarm(dueMs, 0, 0, 0, 0);
    }

    public Alarm pastAuthor() {
      return new Alarm(dueMs, signer, author + 1, 0, 0);
    }

    public Alarm pastSigner() {
      return new Alarm(dueMs, signer + 1, 0, 0, 0);
    }

    static Alarm of(Term timed) {
      if (timed instanceof Term.Timer(long dueMs, Message message)) {
        Message.Sender sender = message.sender();
        return of(timed, dueMs, sender.deployer(), sender.author());
      }
      Continuation parked = (Continuation) timed;
      return of(timed, parked.deadlineMs(), parked.author().deployer(), parked.author().serial());
    }

    private static Alarm of(Term timed, long dueMs, Hash signer, long author) {
      return new Alarm(dueMs, signer.w0() >>> 2, author, timed.serial(), timed.run());
    }

    @Override
    public int compareTo(Alarm other) {
      if (dueMs != other.dueMs) {
        return Long.compare(dueMs, other.dueMs);
      }
      if (signer != other.signer) {
        return Long.compare(signer, other.signer);
      }
      return author != other.author
          ? Long.compare(author, other.author)
          : Long.compare(serial, other.serial);
    }
  }

  private final NavigableMap<Alarm, Term> all = new TreeMap<>();
  private final SerialMap<NavigableMap<Alarm, Term>> byAuthor = new SerialMap<>();

  Timetable() {}

  /** The first alarm from a bound on. */
  public @Nullable Alarm from(Alarm bound) {
    return all.ceilingKey(bound);
  }

  /** The earliest that an author's code has set. */
  public @Nullable Alarm firstOf(long author) {
    NavigableMap<Alarm, Term> own = byAuthor.get(author);
    return own == null ? null : own.firstKey();
  }

  public Term termOf(Alarm alarm) {
    return Objects.requireNonNull(all.get(alarm), "an alarm outlived its term");
  }

  public OptionalLong nextDueMs() {
    return all.isEmpty() ? OptionalLong.empty() : OptionalLong.of(all.firstKey().dueMs());
  }

  void add(Term timed) {
    Alarm alarm = Alarm.of(timed);
    all.put(alarm, timed);
    byAuthor.getOrAdd(alarm.author(), TreeMap::new).put(alarm, timed);
  }

  void remove(Term timed) {
    Alarm alarm = Alarm.of(timed);
    all.remove(alarm);
    Map<Alarm, Term> own = byAuthor.getOrAdd(alarm.author(), TreeMap::new);
    own.remove(alarm);
    if (own.isEmpty()) {
      byAuthor.remove(alarm.author());
    }
  }
}

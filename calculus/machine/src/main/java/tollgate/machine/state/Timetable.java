package tollgate.machine.state;

import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.state.TableKey.Part;

/** The index of timers, and of continuations with deadlines: all by time, and each author's. */
public final class Timetable {
  /**
   * A timed term, as far as scheduling needs to know it. Their order lets a sweep pass over all
   * that one author, or one signer, has due at one time.
   *
   * @param signer stands for its author's deployer
   */
  public record Alarm(long dueMs, long signer, long author, long serial) {
    public static final Alarm FIRST = at(0);

    /** Before every alarm of a time. */
    public static Alarm at(long dueMs) {
      return new Alarm(dueMs, 0, 0, 0);
    }

    public static long signerOf(Hash deployer) {
      return deployer.w0() >>> 2;
    }

    public Alarm pastAuthor() {
      return new Alarm(dueMs, signer, author + 1, 0);
    }

    public Alarm pastSigner() {
      return new Alarm(dueMs, signer + 1, 0, 0);
    }

    /** After every alarm up to a time. */
    public static Alarm endOf(long dueMs) {
      return new Alarm(dueMs, Long.MAX_VALUE, 0, 0);
    }

    public Alarm beforeAuthor() {
      return new Alarm(dueMs, signer, author, 0);
    }

    public Alarm beforeSigner() {
      return new Alarm(dueMs, signer, 0, 0);
    }

    private static Alarm of(Term timed) {
      if (timed instanceof Term.Timer(long dueMs, Message message)) {
        return of(timed, dueMs, message.sender().deployer(), message.sender().author());
      }
      Continuation parked = (Continuation) timed;
      return of(timed, parked.deadlineMs(), parked.author().deployer(), parked.author().serial());
    }

    private static Alarm of(Term timed, long dueMs, Hash signer, long author) {
      return new Alarm(dueMs, signerOf(signer), author, timed.serial());
    }

    private TableKey key() {
      return Part.ALARM.at(dueMs, signer, author, serial);
    }

    private TableKey ownKey() {
      return Part.OWN_ALARM.at(dueMs, serial, signer, 0);
    }
  }

  private final Pager pager;
  private final Terms terms;

  Timetable(Pager pager, Terms terms) {
    this.pager = pager;
    this.terms = terms;
  }

  /** The first alarm from a bound on. */
  public @Nullable Alarm from(Alarm bound) {
    return alarmOf(pager.table(Pager.ALARMS).first(bound.key(), 0));
  }

  /** The last alarm up to a bound. */
  public @Nullable Alarm upTo(Alarm bound) {
    return alarmOf(pager.table(Pager.ALARMS).last(bound.key(), 0));
  }

  /** The earliest that an author's code has set. */
  public @Nullable Alarm firstOf(long author) {
    Table.Entry first = pager.table(author).first(Part.OWN_ALARM.first(), 0);
    return first == null
        ? null
        : new Alarm(first.key().a(), first.key().c(), author, first.key().b());
  }

  public Term termOf(Alarm alarm) {
    Object home = pager.table(alarm.author()).get(alarm.ownKey());
    return terms.find((Long) Objects.requireNonNull(home, "no such alarm"), alarm.serial());
  }

  public OptionalLong nextDueMs() {
    Alarm first = from(Alarm.FIRST);
    return first == null ? OptionalLong.empty() : OptionalLong.of(first.dueMs());
  }

  void file(Term timed, boolean isAdded) {
    Alarm alarm = Alarm.of(timed);
    pager.table(Pager.ALARMS).file(alarm.key(), 0, isAdded);
    pager.table(alarm.author()).file(alarm.ownKey(), Terms.homeOf(timed), isAdded);
  }

  private static @Nullable Alarm alarmOf(Table.@Nullable Entry entry) {
    TableKey key = entry == null ? null : entry.key();
    return key == null ? null : new Alarm(key.a(), key.b(), key.c(), key.d());
  }
}

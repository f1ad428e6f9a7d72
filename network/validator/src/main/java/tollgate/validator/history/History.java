package tollgate.validator.history;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.host.Disk;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.pace.Errands;

/** The loop's way to the history on disk. A question sees all that was added before it. */
public final class History {
  private static final System.Logger LOG = System.getLogger(History.class.getName());
  private static final long QUESTION_MICROS_PER_SECOND = 600_000;
  private static final long CHECK_MICROS_PER_SECOND = 200_000;
  private static final long CHEAP_BYTES_MAX = 128 << 10;
  private static final long MEASURE_MICROS = 1_000_000;
  private static final long SCRUB_GAP_MICROS = 3_600_000_000L;
  private static final long SCRUB_STEP_GAP_MICROS = 150_000;

  private static final Unavailable DAMAGED =
      new Unavailable(Unavailable.Reason.BEHIND, "this validator is repairing its history");

  private final Loop loop;
  private final Disk disk;
  private final Retention retention;
  private final Ration ration;
  private final Shelf shelf;
  private final Lookups lookups;
  private final ProgramLog programs;
  private final Errands questions;
  private final Errands checks;
  private final RandomGenerator scrubOrder;
  private final Rereading rereading;
  private Kept kept = new Kept(Coverage.NONE, 0, 0);
  private long highestKept = Span.NONE.high();
  private long nextMeasureMicros = Long.MIN_VALUE;
  private @Nullable Scrub scrub;
  private long scrubBegunMicros;
  private long nextScrubMicros = Long.MIN_VALUE;

  /** What the shelf had after a job, and how many volumes it had lost to damage by then. */
  private record Kept(Coverage coverage, int losses, int unreadCount) {}

  public History(Host host, Retention retention) {
    this.loop = host.loop();
    this.disk = host.disk();
    this.retention = retention;
    this.ration = new Ration(host);
    long salt = host.random().nextLong();
    this.shelf = new Shelf(host.disk(), retention, salt);
    this.scrubOrder = new SplittableRandom(salt);
    this.rereading = new Rereading(loop, done -> change(shelf::readAgain, done));
    this.lookups = new Lookups(shelf);
    this.programs = new ProgramLog(disk, retention);
    this.questions = new Errands(loop, Loop.Worker.BULK, QUESTION_MICROS_PER_SECOND);
    this.checks = new Errands(loop, Loop.Worker.BULK, CHECK_MICROS_PER_SECOND);
  }

  /** Has receipts stored deflated, which releases before 0.6.0 would take for damage. */
  public void compress() {
    shelf.compress();
  }

  /** Puts off pruning from a height up. A cut cannot be served without its checkpoint. */
  public void holdFrom(long height) {
    shelf.holdFrom(height);
  }

  /** Says whose certificates prove what is found in a damaged file. */
  public void trust(Committee committee) {
    shelf.trust(committee);
  }

  /**
   * For the bulk worker: the hash by which a height's checkpoint names its cut, if that is kept.
   */
  public Optional<Hash> cutHashAt(long height) {
    return shelf.holds(height)
        ? attempt(() -> shelf.read(height, false).checkpoint().cutHash())
        : Optional.empty();
  }

  public void open() {
    change(shelf::open, () -> {});
    if (ration.open()) {
      measure(() -> {});
    }
  }

  /** The newest run of heights that has no gap, as of the last finished job. */
  public Span span() {
    return coverage().newest();
  }

  /** All the heights that are kept, as of the last finished job. */
  public Coverage coverage() {
    return kept.coverage();
  }

  /** Whether damage has taken the newest heights, so that no gap shows what is missing. */
  public boolean hasLostItsTop() {
    return coverage().high() < highestKept;
  }

  public Ration ration() {
    return ration;
  }

  public void tick(boolean mayScrub) {
    if (mayScrub && loop.nowMicros() >= nextScrubMicros) {
      scrubOn();
    }
    // An operator may make room while no height comes.
    if (ration.isDeepInDebt() && loop.nowMicros() >= nextMeasureMicros) {
      nextMeasureMicros = loop.nowMicros() + MEASURE_MICROS;
      measure(() -> {});
    }
  }

  /** Brings the {@link #ration} up to date, behind all jobs that are queued. */
  public void measure(Runnable done) {
    add(List.of(), /* isRationed= */ true, () -> {}, done);
  }

  /** Deletes the oldest file of receipts, unless it is still promised or held, and measures. */
  public void dropOldest(Runnable done) {
    add(List.of(), /* isRationed= */ true, shelf::dropOldest, done);
  }

  /** Whether what is lacking may yet come from our own disk. */
  public boolean awaitsDisk() {
    return rereading.isHopeful();
  }

  public Retention retention() {
    return retention;
  }

  /** The spans under which more is wanted, newest first. What was pruned would only be again. */
  List<Span> unfinished() {
    return retention.unfinished(coverage()).stream()
        .filter(span -> span.low() - 1 > shelf.prunedHeight())
        .toList();
  }

  /** Whether a height is lacking with all between it and a higher one, and would not be pruned. */
  boolean isWantedUnder(long top, long height) {
    return lowestWantedUnder(top) <= height && height <= top;
  }

  long lowestWantedUnder(long top) {
    long gapFrom = coverage().gapAt(top).map(Gap::fromHeight).orElse(top + 1);
    return Math.max(gapFrom, shelf.prunedHeight() + 1);
  }

  /** Whether a height that we lack was pruned or given up here, in any run. */
  boolean isSettled(long height) {
    return shelf.settled.covers(height);
  }

  void settle(Gap gap) {
    change(() -> shelf.settled.raiseTo(gap.toHeight()), () -> {});
  }

  /** Adds newly certified records, of which the last has votes. */
  public void extend(List<CutRecord> records) {
    extend(records, Map.of());
  }

  /** The same with the programs that they ran. */
  public void extend(List<CutRecord> records, Map<Hash, Bytes> ran) {
    add(records, /* isRationed= */ true, () -> ran.forEach(programs::noteUse), () -> {});
  }

  public void program(Hash hash, Consumer<Answer<Optional<VerifiedProgram>>> answer) {
    program(hash, Optional.empty(), answer);
  }

  /** The same, or else from the bytes that a deployment carried, if they are that program's. */
  public void program(
      Hash hash, Optional<Bytes> carried, Consumer<Answer<Optional<VerifiedProgram>>> answer) {
    ask(_ -> programs.find(hash).or(() -> carried.flatMap(it -> checked(hash, it))), answer);
  }

  private static Optional<VerifiedProgram> checked(Hash hash, Bytes code) {
    return Hash.of(code.array()).equals(hash)
            && Checker.check(code.array()) instanceof VerifiedProgram program
        ? Optional.of(program)
        : Optional.empty();
  }

  /**
   * Adds checked records from a peer. No replay would bring them back, and once we are ready that
   * peer may be wiped, so they are durable before they count as kept.
   */
  void fill(List<CutRecord> records, Runnable done) {
    add(records, /* isRationed= */ !ration.hasSpareSpace(), shelf::sync, done);
  }

  /** Makes durable all that was added before the call. */
  public void sync(Runnable done) {
    change(shelf::sync, done);
  }

  public <T> void ask(Function<Lookups, T> question, Consumer<Answer<T>> answer) {
    ask(questions::add, kept.losses(), question, answer);
  }

  /** For the validator's own checks, which no crowd of clients may keep out. */
  public <T> void askApart(Function<Lookups, T> question, Consumer<Answer<T>> answer) {
    ask(checks::add, kept.losses(), question, answer);
  }

  /** For a client's question that is known to be dear. */
  public <T> void askDear(Function<Lookups, T> question, Consumer<Answer<T>> answer) {
    ask(questions::addDear, kept.losses(), question, answer);
  }

  /** For clients. A question that turns out to be dear starts again, behind others of its kind. */
  public <T> void askInTurn(Function<Lookups, T> question, Consumer<Answer<T>> answer) {
    int knownLosses = kept.losses();
    ask(
        lookups -> lookups.within(CHEAP_BYTES_MAX, question),
        (Answer<Optional<T>> first) -> {
          switch (first) {
            case Answer.Withheld<Optional<T>>(Unavailable why) ->
                answer.accept(new Answer.Withheld<>(why));
            case Answer.Given<Optional<T>>(Optional<T> found) ->
                found.ifPresentOrElse(
                    value -> answer.accept(new Answer.Given<>(value)),
                    () -> ask(questions::addDear, knownLosses, question, answer));
          }
        });
  }

  private <T> void ask(
      BiPredicate<Supplier<Result<T>>, Consumer<Result<T>>> enqueue,
      int knownLosses,
      Function<Lookups, T> question,
      Consumer<Answer<T>> answer) {
    Consumer<Result<T>> done =
        result -> {
          note(result.kept());
          answer.accept(result.answer());
        };
    if (!enqueue.test(() -> new Result<>(answerNow(question, knownLosses), look()), done)) {
      answer.accept(new Answer.Withheld<>(Unavailable.BUSY));
    }
  }

  /** For jobs that are already on the bulk worker. */
  Shelf shelf() {
    return shelf;
  }

  private record Scrubbed(@Nullable Scrub unfinished, Kept kept) {}

  private record Result<T>(Answer<T> answer, Kept kept) {}

  /** The asker takes what is missing to be pruned, unless it knew of the damage that took it. */
  private <T> Answer<T> answerNow(Function<Lookups, T> question, int knownLosses) {
    Optional<Answer<T>> given =
        shelf.losses() > knownLosses
            ? Optional.empty()
            : attempt(() -> new Answer.Given<>(question.apply(lookups)));
    return given.orElse(new Answer.Withheld<>(DAMAGED));
  }

  /** Every read of the shelf goes through this. Only a disk that fails otherwise halts us. */
  static <T> Optional<T> attempt(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (MalformedException damage) {
      return Optional.empty();
    } catch (UncheckedIOException failedDisk) {
      throw failedDisk;
    } catch (RuntimeException | StackOverflowError bug) {
      LOG.log(System.Logger.Level.ERROR, "a read of history failed. This is a bug", bug);
      return Optional.empty();
    }
  }

  private void scrubOn() {
    nextScrubMicros = Long.MAX_VALUE;
    Scrub begun = scrub;
    if (begun == null) {
      scrubBegunMicros = loop.nowMicros();
    }
    loop.work(
        Loop.Worker.BULK,
        () -> {
          Scrub current = begun != null ? begun : new Scrub(shelf, scrubOrder);
          boolean hasEnded = attempt(current::step).orElse(false);
          return new Scrubbed(hasEnded ? null : current, look());
        },
        result -> {
          note(result.kept());
          scrub = result.unfinished();
          nextScrubMicros =
              scrub == null
                  ? scrubBegunMicros + SCRUB_GAP_MICROS
                  : loop.nowMicros() + SCRUB_STEP_GAP_MICROS;
        });
  }

  private void add(List<CutRecord> records, boolean isRationed, Runnable finish, Runnable done) {
    record Added(Kept kept, long grownBytes, Ration.Usage usage) {}
    loop.work(
        Loop.Worker.BULK,
        () -> {
          long bytesBefore = shelf.coverage().bytes();
          records.forEach(shelf::add);
          finish.run();
          long bytes = shelf.coverage().bytes();
          var usage = new Ration.Usage(disk.sizeBytes(), bytes, disk.freeBytes());
          return new Added(look(), bytes - bytesBefore, usage);
        },
        added -> {
          note(added.kept());
          ration.onMeasured(added.usage(), added.grownBytes(), isRationed);
          done.run();
        });
  }

  private void change(Runnable job, Runnable done) {
    loop.work(
        Loop.Worker.BULK,
        () -> {
          job.run();
          return look();
        },
        changed -> {
          note(changed);
          done.run();
        });
  }

  private Kept look() {
    return new Kept(shelf.coverage(), shelf.losses(), shelf.unreadCount());
  }

  private void note(Kept now) {
    kept = now;
    rereading.onUnread(now.unreadCount());
    highestKept = Math.max(highestKept, now.coverage().high());
  }
}

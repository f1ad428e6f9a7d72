package tollgate.validator.feed;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tollgate.codec.MalformedException;
import tollgate.consensus.Cut;
import tollgate.consensus.FinalCut;
import tollgate.consensus.WholeCut;
import tollgate.crypto.Committee;
import tollgate.host.Disk;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.protocol.Handover;
import tollgate.validator.history.Gap;
import tollgate.validator.history.History;
import tollgate.validator.history.Notes;

/**
 * The loop's way to the log of cuts, through all epochs. A follower's feed fills it. An archive
 * that has sources fills it too while it votes, with the cuts that it runs. Any other voter's comes
 * from {@link AgedCuts}. Every gap in it is left to a {@link GapFiller}.
 */
public final class KeptCuts {
  private static final long LOOK_MICROS = 250_000;

  /** Well within the minute for which sources keep cuts anyway, so that its hold keeps moving. */
  private static final long SAVE_MICROS = 10_000_000;

  /** Marks a log that a voter began with its own cuts, and that no source need make whole. */
  private static final String OWN = "own-cuts";

  private final Loop loop;
  private final Disk disk;
  private final boolean isArchive;
  private final LongSupplier executedHeight;
  private final History history;
  private final CutLog log;
  private final CutScrub scrub;

  /** The gaps that were given up, so that a restart need not hear every source again. */
  private final Notes unfilled;

  /** See {@link HoldRequest#run}. */
  private final Notes lastRun;

  private final RandomGenerator random;
  private final NewDisk newDisk;

  /** A voter's final cuts wait until they have run, since those past an epoch's last never do. */
  private final Queue<FinalCut> unrun = new ArrayDeque<>();

  private volatile List<Handover> handovers = List.of();
  private CutLog.Lacks lacks = new CutLog.Lacks(List.of(), 0, /* isSurveyed= */ false, 1, 0);
  private long findsGivenUp;
  private long folder;
  private long run;
  private long lookMicros = Long.MIN_VALUE;
  private long saveMicros = Long.MIN_VALUE;

  /** The first height above all the cuts that a power cut would leave. */
  private long savedEndHeight;

  /** Only the bulk worker uses this. */
  private boolean isMarkedOwn;

  private boolean keepsAll;
  private boolean isFed;
  private Pace pace = Pace.NOT_NOW;

  /** Up to here, cuts may lie only in the files of ended epochs. A log takes none below its end. */
  private long owedHeight = -1;

  private Optional<GapFiller> votersFiller = Optional.empty();

  public KeptCuts(
      Host host, boolean isArchive, History history, NewDisk newDisk, LongSupplier executedHeight) {
    this.newDisk = newDisk;
    this.loop = host.loop();
    this.disk = host.disk();
    this.isMarkedOwn = disk.names().contains(OWN);
    this.isArchive = isArchive;
    this.history = history;
    this.executedHeight = executedHeight;
    this.log = new CutLog(host.disk(), isArchive, cut -> isCertified(cut, history));
    this.unfilled = new Notes(host, "unfilled-");
    this.lastRun = new Notes(host, "holder-");
    this.random = host.random();
    this.scrub = new CutScrub(log);
    this.keepsAll = isArchive && areOn(host.disk());
  }

  public static boolean areOn(Disk disk) {
    return !disk.names().contains(OWN)
        && disk.names().stream().anyMatch(it -> it.contains(CutFile.NAMES.kind() + "-v"));
  }

  /** Nothing is written before this, so a start that is refused leaves the disk as it was. */
  public void open() {
    newDisk.open();
  }

  public void onEpochBegun(List<Handover> earlier, boolean isFollower) {
    if (isFollower && !isInUse() && !earlier.isEmpty()) {
      owedHeight = earlier.getLast().last().height();
    } else if (!isFollower) {
      owedHeight = -1;
    }
    handovers = earlier;
    logWhatHasRun();
    unrun.clear();
    isFed = isFollower;
    votersFiller = Optional.empty();
    keepsAll |= isArchive && isFollower;
  }

  public void onFinal(FinalCut cut) {
    newDisk.onFinal(cut.cut().height());
    if (keepsAll && !isFed) {
      unrun.add(cut);
    }
  }

  /**
   * Has a voter, which has no feed, keep every cut if it is an archive, and fill its gaps from
   * sources until this epoch ends.
   *
   * @param reaching a host whose network reaches so many sources
   * @return what takes their answers
   */
  public Network.Receiver fillFrom(Host reaching, int count, Committee committee) {
    keepsAll = isArchive;
    return beginFilling(reaching, count, 1, committee);
  }

  /**
   * Has a voter with no sources fetch the cuts that it lacks from others, until this epoch ends.
   */
  public void fillSkippedFrom(Host host, Colleagues others, Committee committee) {
    if (votersFiller.isEmpty() && !keepsAll) {
      Host reaching = new Host(host.loop(), others, host.disk(), host.random());
      others.deliverTo(beginFilling(reaching, others.count(), committee.quorum() - 1, committee));
    }
  }

  private Network.Receiver beginFilling(
      Host reaching, int count, int goneMin, Committee committee) {
    Sources sources = new Sources(reaching, count);
    var filler =
        new GapFiller(reaching, committee, sources, goneMin, this, (it, _) -> sources.onLie(it));
    votersFiller = Optional.of(filler);
    return (source, frame) -> {
      try {
        filler.take(source, FeedPage.fromFrame(frame));
      } catch (MalformedException _) {
        sources.onLie(source);
      }
    };
  }

  /** Takes how fast the node could fetch old cuts just now. */
  public void tick(Pace allowed) {
    pace = allowed;
    if (!isFed && pace != Pace.NOT_NOW) {
      newDisk.onPresent(executedHeight.getAsLong());
      if (!isSeeking()) {
        newDisk.forget();
      }
    }
    votersFiller.ifPresent(GapFiller::tick);
    logWhatHasRun();
    long now = loop.nowMicros();
    if (keepsAll && now >= lookMicros) {
      lookMicros = Long.MAX_VALUE;
      look(() -> lookMicros = loop.nowMicros() + LOOK_MICROS);
    }
    if (keepsAll && now >= saveMicros) {
      save();
    }
  }

  /** Prunes the log, and looks a little further for gaps and damage. */
  void look(Runnable done) {
    long now = loop.nowMicros();
    long lowHeight = history.coverage().low();
    boolean isWhole = keepsAll;
    boolean mayScrub = pace() == Pace.FREELY;
    change(
        () -> {
          if (isWhole) {
            unmark();
          }
          if (!history.retention().hasCuts()) {
            dropOldest();
          }
          log.keepFrom(isArchive ? 1 : lowHeight);
          if (mayScrub) {
            scrub.step(now);
          }
          log.survey();
        },
        done);
  }

  /** An archive with sources is there to keep cuts, so nothing else of it comes first. */
  Pace pace() {
    if (keepsAll) {
      return Pace.FREELY;
    }
    return hasRoom() ? pace : Pace.NOT_NOW;
  }

  private boolean hasRoom() {
    return history.retention().hasCuts() && history.ration().isRoomy();
  }

  /** The first height above all that the log has. It is 0 before the first look. */
  long endHeight() {
    return lacks.endHeight();
  }

  /** See {@link NewDisk#promisedHeight}. */
  long promisedHeight() {
    return newDisk.promisedHeight().orElse(0);
  }

  private void save() {
    long endHeight = lacks.endHeight();
    saveMicros = Long.MAX_VALUE;
    Runnable saved =
        () -> {
          savedEndHeight = endHeight;
          saveMicros = loop.nowMicros() + SAVE_MICROS;
        };
    sync(() -> history.sync(saved));
  }

  /** Makes every cut that has run durable, if it keeps them. */
  public void sync(Runnable done) {
    if (isInUse()) {
      logWhatHasRun();
      loop.work(Loop.Worker.BULK, log::sync, done);
    } else {
      done.run();
    }
  }

  /** The heights whose cuts an archive lacks. */
  public List<Gap> archivesGaps() {
    return isArchive ? gaps() : List.of();
  }

  List<Gap> gaps() {
    return lacks.gaps();
  }

  /** Whether operators must wait, since an archive or a new disk lacks cuts that it can yet get. */
  public boolean isSeeking() {
    if (keepsAll) {
      return !lacks.isSurveyed()
          || (lacks.endHeight() == 1 && executedHeight.getAsLong() > 0)
          || seeksGaps(_ -> true);
    }
    long promised = newDisk.promisedHeight().orElse(Long.MAX_VALUE);
    return newDisk.hasSkipped()
        && votersFiller.isPresent()
        && hasRoom()
        && (isUnknown(promised) || seeksGaps(gap -> gap.fromHeight() <= promised));
  }

  /** Whether a cut that it cannot read may yet come. */
  public boolean seeks(long height) {
    return (isFed || votersFiller.isPresent())
        && (keepsAll || (hasRoom() && height >= history.coverage().low()))
        && (isUnknown(height)
            || seeksGaps(gap -> gap.fromHeight() <= height && height <= gap.toHeight()));
  }

  private boolean isUnknown(long height) {
    return !lacks.isSurveyed()
        || height >= lacks.endHeight()
        || lacks.floorHeight() > Math.max(1, history.coverage().low());
  }

  private boolean seeksGaps(Predicate<Gap> which) {
    return (isFed || votersFiller.isPresent())
        && findsGivenUp < finds()
        && gaps().stream().anyMatch(which);
  }

  /** It rises with each new gap. */
  long finds() {
    return lacks.finds();
  }

  /** Says whether no source is likely to fill the gaps that are known now. */
  void setGivenUp(boolean isGivenUp) {
    findsGivenUp = isGivenUp ? finds() : 0;
    if (isArchive && isGivenUp && lacks.isSurveyed()) {
      unfilled.replaceWith(gaps().stream().map(KeptCuts::nameOf).toList());
    }
  }

  /** Whether a gap has never been given up. */
  boolean hasNewGap() {
    return firstNewGap().isPresent();
  }

  /** Asks for every cut that it may lack or lose, and has not given up. */
  HoldRequest holdRequest() {
    long fromHeight = firstNewGap().map(Gap::fromHeight).orElse(savedEndHeight);
    if (run == 0) {
      beginRun();
    }
    return new HoldRequest(folder, run, lacks.isSurveyed() ? fromHeight : 0);
  }

  /** A run's number rises by a random step, so that copies of a folder differ. */
  private void beginRun() {
    String[] last =
        lastRun.all().stream()
            .filter(word -> word.matches("\\d{1,18}-\\d{18}"))
            .max(Comparator.naturalOrder())
            .orElseGet(() -> random.nextLong(1L << 59) + "-0")
            .split("-", -1);
    folder = Long.parseLong(last[0]);
    run = Long.parseLong(last[1]) + random.nextLong(1, 1L << 30);
    lastRun.replaceWith(List.of(String.format(Locale.ROOT, "%d-%018d", folder, run)));
  }

  private Optional<Gap> firstNewGap() {
    return gaps().stream().filter(gap -> !unfilled.anyMatch(nameOf(gap)::equals)).findFirst();
  }

  private static String nameOf(Gap gap) {
    return gap.fromHeight() + "-" + gap.toHeight();
  }

  /** As {@link tollgate.consensus.Ordering#readCuts}. */
  public Supplier<List<byte[]>> read(long fromHeight, long toHeight) {
    return () -> log.read(fromHeight, toHeight);
  }

  /** For the bulk worker: where cuts begin again above a lacking one, if it keeps them. */
  public LongSupplier keptAbove(long height, LongSupplier otherwise) {
    return isInUse()
        ? () -> log.keptAbove(height)
        : () -> log.firstAbove(height).orElseGet(otherwise::getAsLong);
  }

  /** The greatest height whose receipts it has, from this run or an earlier one. */
  long shownHeight() {
    return history.coverage().high();
  }

  boolean keepsAll() {
    return keepsAll;
  }

  boolean isArchive() {
    return isArchive;
  }

  void append(FeedPage page) {
    change(() -> log.append(page.fromHeight(), page.cuts()), () -> {});
  }

  void fill(FeedPage page, Runnable done) {
    change(() -> log.fill(new CutFile.Chunk(page.fromHeight(), page.cuts())), done);
  }

  /**
   * For the bulk worker: deletes a file, unless it is an archive's. Returns whether more can go.
   */
  boolean dropOldest() {
    if (isArchive) {
      return false;
    }
    log.dropOldest();
    return log.firstAbove(0).isPresent();
  }

  /** For the bulk worker. */
  void addOwn(long fromHeight, List<byte[]> cuts) {
    if (!isMarkedOwn) {
      isMarkedOwn = true;
      disk.open(OWN).close();
      disk.syncNames();
    }
    log.append(fromHeight, cuts);
  }

  /** For the bulk worker. */
  void syncOwn() {
    log.sync();
  }

  private void unmark() {
    if (isMarkedOwn) {
      isMarkedOwn = false;
      disk.delete(OWN);
    }
  }

  /** For the bulk worker. An epoch's last checkpoint names a seal, and its handover the cut. */
  private boolean isCertified(Cut cut, History history) {
    return history.cutHashAt(cut.height()).filter(cut.hash()::equals).isPresent()
        || handovers.stream().anyMatch(it -> it.cutHash().equals(cut.hash()));
  }

  /** Whether every cut goes to the log as it comes. */
  boolean isInUse() {
    return (isFed || keepsAll) && !isOwed();
  }

  /** Whether a feed must wait, until the cuts from its time as a voter are in the log. */
  boolean isOwed() {
    return owedHeight >= 0;
  }

  long owedHeight() {
    return owedHeight;
  }

  void onPaid() {
    owedHeight = -1;
  }

  private void logWhatHasRun() {
    while (!unrun.isEmpty() && unrun.element().cut().height() <= executedHeight.getAsLong()) {
      FinalCut cut = unrun.remove();
      loop.work(
          Loop.Worker.BULK,
          () -> log.append(cut.cut().height(), List.of(WholeCut.of(cut).toBytes())),
          () -> {});
    }
  }

  /** Learns what gaps are left after a job. */
  private void change(Runnable job, Runnable done) {
    loop.work(
        Loop.Worker.BULK,
        () -> {
          job.run();
          return log.lacks();
        },
        left -> {
          lacks = left;
          done.run();
        });
  }
}

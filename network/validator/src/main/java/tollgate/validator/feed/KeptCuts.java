package tollgate.validator.feed;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tollgate.consensus.FinalCut;
import tollgate.consensus.WholeCut;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.validator.history.Gap;

/**
 * The loop's way to the log of cuts, through all epochs. A follower's feed fills it. An archive
 * that has followed goes on filling it while it votes, with the cuts that it runs.
 */
public final class KeptCuts {
  private static final long LOOK_MICROS = 250_000;

  private final Loop loop;
  private final boolean isArchive;
  private final LongSupplier executedHeight;
  private final CutLog log;
  private final CutScrub scrub;

  /** A voter's final cuts wait until they have run, since those past an epoch's last never do. */
  private final Queue<FinalCut> unrun = new ArrayDeque<>();

  private List<Gap> gaps = List.of();
  private long lookMicros = Long.MIN_VALUE;
  private boolean keepsAll;
  private boolean isFed;

  public KeptCuts(Host host, boolean isArchive, LongSupplier executedHeight) {
    this.loop = host.loop();
    this.isArchive = isArchive;
    this.executedHeight = executedHeight;
    this.log = new CutLog(host.disk(), isArchive);
    this.scrub = new CutScrub(log);
    this.keepsAll = isArchive && CutLog.isOn(host.disk());
  }

  public void onEpochBegun(boolean isFollower) {
    logWhatHasRun();
    unrun.clear();
    isFed = isFollower;
    keepsAll |= isArchive && isFollower;
  }

  public void onFinal(FinalCut cut) {
    if (keepsAll && !isFed) {
      unrun.add(cut);
    }
  }

  public void tick() {
    logWhatHasRun();
    long now = loop.nowMicros();
    if (keepsAll && now >= lookMicros) {
      lookMicros = Long.MAX_VALUE;
      look(() -> scrub.step(now), () -> lookMicros = loop.nowMicros() + LOOK_MICROS);
    }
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
  public List<Gap> gaps() {
    return gaps;
  }

  /** As {@link tollgate.consensus.Ordering#readCuts}. */
  public Supplier<List<byte[]>> read(long fromHeight, long toHeight) {
    return isInUse() ? () -> log.read(fromHeight, toHeight) : List::of;
  }

  /** For the bulk worker: where cuts begin again above a lacking one, if it keeps them. */
  public LongSupplier keptAbove(long height, long otherwise) {
    return isInUse() ? () -> log.keptAbove(height) : () -> otherwise;
  }

  boolean isArchive() {
    return isArchive;
  }

  void append(FeedPage page) {
    loop.work(Loop.Worker.BULK, () -> log.append(page.fromHeight(), page.cuts()), () -> {});
  }

  void fill(FeedPage page, Runnable done) {
    look(() -> log.fill(new CutFile.Chunk(page.fromHeight(), page.cuts())), done);
  }

  void pruneBelow(long height) {
    if (!isArchive) {
      loop.work(Loop.Worker.BULK, () -> log.pruneBelow(height), () -> {});
    }
  }

  private boolean isInUse() {
    return isFed || keepsAll;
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
  private void look(Runnable job, Runnable done) {
    loop.work(
        Loop.Worker.BULK,
        () -> {
          job.run();
          return log.gaps();
        },
        left -> {
          gaps = left;
          done.run();
        });
  }
}

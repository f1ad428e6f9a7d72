package tollgate.validator.feed;

import static java.lang.System.Logger.Level.WARNING;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.consensus.Anchor;
import tollgate.consensus.Application;
import tollgate.consensus.FinalCut;
import tollgate.consensus.Fork;
import tollgate.consensus.Ordering;
import tollgate.consensus.WholeCut;
import tollgate.crypto.Certificate;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.protocol.Window;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;

/** A follower's supply of cuts. It asks two sources for each, and takes the first true answer. */
public final class Feed implements Ordering {
  private static final System.Logger LOG = System.getLogger(Feed.class.getName());
  private static final long TICK_MICROS = 50_000;
  private static final int AHEAD_CUTS_MAX = 16;

  /** A source answers within {@link Feeder#HOLD_MICROS}, and a full page may take a while. */
  static final long SILENCE_MICROS = 10_000_000;

  /** An idle network certifies about twice a second. */
  private static final long STALL_MICROS = 2_000_000;

  /** A source that sends older cuts than this, and fewer than it could, is lagging. */
  private static final long TIMELY_MS = 3_000;

  /** How long an archive looks for cuts elsewhere, before it leaves a gap in them. */
  private static final long ARCHIVE_SEARCH_MICROS = 10_000_000;

  private record Asked(long fromHeight, long atMicros) {}

  private record Arrival(int source, FeedPage page) {}

  private final Host host;
  private final Loop loop;
  private final Committee committee;
  private final Application application;
  private final Metrics metrics;

  private final Sources sources;
  private final KeptCuts kept;
  private final GapFiller filler;

  /** A request stays here until its answer has been dealt with, so each source has only one. */
  private final Map<Integer, Asked> asked = new TreeMap<>();

  private final Map<Integer, Long> askAgainMicros = new HashMap<>();
  private final SequencedMap<Integer, Arrival> unchecked = new LinkedHashMap<>();

  private @Nullable Anchor tip;
  private long networkHeight;

  /** When a source first said that it lacks the next cut, if one has. */
  private @Nullable Long missedMicros;

  private long servedMicros;
  private long deliveredMicros;
  private boolean isChecking;
  private boolean isReady;
  private boolean isStopped;

  public Feed(
      Host host,
      Committee committee,
      Following following,
      KeptCuts kept,
      Metrics metrics,
      Application application) {
    this.host = host;
    this.loop = host.loop();
    this.committee = committee;
    this.application = application;
    this.metrics = metrics;
    this.sources = new Sources(host, following.sources());
    this.kept = kept;
    this.filler = new GapFiller(host, committee, sources, 1, kept, this::onLie);
  }

  @Override
  public void start(Anchor anchor) {
    jumpTo(anchor);
    loop.after(0, this::tick);
  }

  @Override
  public void jumpTo(Anchor anchor) {
    tip = anchor;
    deliveredMicros = loop.nowMicros();
    missedMicros = null;
    servedMicros = loop.nowMicros();
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public void carryOn() {
    isReady = true;
  }

  /** Its cuts' files outlast it. */
  @Override
  public void close() {}

  @Override
  public boolean isStarted() {
    return tip != null;
  }

  @Override
  public boolean isReady() {
    return isReady;
  }

  @Override
  public void onFrame(int source, byte[] frame) {
    if (!FeedPage.isFrame(frame)) {
      return;
    }
    try {
      FeedPage page = FeedPage.fromFrame(frame);
      Asked request = unchecked.containsKey(source) ? null : asked.get(source);
      // Any other answers a request that was given up.
      if (!filler.take(source, page)
          && request != null
          && page.fromHeight() == request.fromHeight()) {
        unchecked.put(source, new Arrival(source, page));
        checkNext();
      }
    } catch (MalformedException lie) {
      asked.remove(source);
      onLie(source, lie);
    }
  }

  @Override
  public void signCheckpoint(long height, Hash digest) {
    askIfRoom();
  }

  @Override
  public void syncCuts(Runnable done) {
    kept.sync(done);
  }

  @Override
  public void pruneBelow(long height) {
    // It holds no cuts but those in the log, which go with their receipts.
  }

  @Override
  public Supplier<List<byte[]>> readCuts(long fromHeight, long toHeight) {
    return kept.read(fromHeight, toHeight);
  }

  /** Whether this is an archive's, which has not yet looked long enough for its next cut. */
  public boolean insistsOnNextCut() {
    return kept.isArchive()
        && isStarted()
        && loop.nowMicros() - deliveredMicros < ARCHIVE_SEARCH_MICROS;
  }

  /** Those that are worth a request, the preferred first. */
  public List<Integer> usableSources() {
    return sources.usable();
  }

  public List<SourceState> sourceStates() {
    return sources.states();
  }

  private long tipHeight() {
    return Objects.requireNonNull(tip).height();
  }

  private boolean hasRoom() {
    return !kept.isOwed() && tipHeight() - application.executedHeight() < AHEAD_CUTS_MAX;
  }

  private void tick() {
    if (isStopped) {
      return;
    }
    loop.after(TICK_MICROS, this::tick);
    long now = loop.nowMicros();
    for (int source : List.copyOf(asked.keySet())) {
      long askedMicros = Objects.requireNonNull(asked.get(source)).atMicros();
      boolean isLost = now - askedMicros > SILENCE_MICROS || !host.network().isLinked(source);
      if (isLost && !unchecked.containsKey(source)) {
        asked.remove(source);
        sources.onFailure(source);
      }
    }
    if (!hasRoom()) {
      missedMicros = null;
      servedMicros = now;
    } else if (now - servedMicros > STALL_MICROS) {
      servedMicros = now;
      sources.onStall();
    }
    filler.tick();
    askIfRoom();
  }

  private void askIfRoom() {
    if (isStopped || !hasRoom()) {
      return;
    }
    long now = loop.nowMicros();
    for (int source : sources.chosen()) {
      if (!asked.containsKey(source) && askAgainMicros.getOrDefault(source, now) <= now) {
        FeedRequest request = new FeedRequest(committee.domain().epoch(), tipHeight() + 1);
        asked.put(source, new Asked(request.fromHeight(), now));
        host.network().send(source, request.toFrame());
      }
    }
  }

  /** One at a time, so that the slower source's copy of a page costs no check. */
  private void checkNext() {
    while (!isChecking && !unchecked.isEmpty()) {
      Arrival next = unchecked.firstEntry().getValue();
      FeedPage page = next.page();
      if (!page.cuts().isEmpty() && page.toHeight() <= tipHeight()) {
        finish(next, () -> onCopy(next));
      } else {
        isChecking = true;
        loop.<Runnable>work(Loop.Worker.CHECK, () -> check(next), then -> onChecked(next, then));
      }
    }
  }

  private Runnable check(Arrival arrival) {
    try {
      CheckedPage checked = CheckedPage.of(arrival.page(), committee);
      return () -> onPage(arrival.source(), checked);
    } catch (MalformedException lie) {
      return () -> onLie(arrival.source(), lie);
    }
  }

  private void onChecked(Arrival arrival, Runnable then) {
    isChecking = false;
    finish(arrival, then);
    checkNext();
  }

  private void finish(Arrival arrival, Runnable then) {
    if (!isStopped) {
      then.run();
    }
    unchecked.remove(arrival.source());
    asked.remove(arrival.source());
    askIfRoom();
  }

  /** A source that is always second is no use once the first fails, unless it is close behind. */
  private void onCopy(Arrival arrival) {
    if (tipHeight() - arrival.page().toHeight() > 2 * FeedPage.CUTS_MAX) {
      sources.onFailure(arrival.source());
    } else {
      sources.onServed(arrival.source());
    }
  }

  private void onLie(int source, MalformedException lie) {
    LOG.log(WARNING, "source " + source + " sent a false page of cuts: " + lie.getMessage());
    metrics.count(Count.BAD_SERVERS);
    sources.onLie(source);
  }

  private void onPage(int source, CheckedPage checked) {
    FeedPage page = checked.page();
    if (page.cuts().isEmpty()) {
      askAgainMicros.put(source, loop.nowMicros() + (page.isGone() ? 10 : 2) * TICK_MICROS);
    } else if (page.fromHeight() <= tipHeight() + 1 && page.toHeight() > tipHeight()) {
      deliver(checked);
      long ageMs = loop.wallMicros() / 1000 - checked.cuts().getLast().cut().timeMs();
      isReady |=
          !application.isRestoring()
              && page.newest().isEmpty()
              && tipHeight() >= kept.shownHeight()
              && ageMs < Window.CLOCK_SLACK_MS;
      if (page.isFull() || ageMs < TIMELY_MS) {
        servedMicros = loop.nowMicros();
        sources.onServedFirst(source);
      }
    }
    for (Certificate certificate : checked.certificates()) {
      networkHeight = Math.max(networkHeight, certificate.ballot().number());
      if (!isStopped) {
        application.onCheckpoint(certificate);
      }
    }
    if (page.isGone() && page.fromHeight() == tipHeight() + 1) {
      onGone(source);
    }
  }

  /**
   * One source's word drops no ledger: the network must be ahead, and no one else have served for a
   * while since. Time before that does not count, as we may have been paused or cut off.
   */
  private void onGone(int source) {
    sources.onFailure(source);
    long patienceMicros = kept.isArchive() ? ARCHIVE_SEARCH_MICROS : STALL_MICROS;
    long now = loop.nowMicros();
    if (missedMicros == null) {
      missedMicros = now;
    } else if (networkHeight > tipHeight() && now - missedMicros > patienceMicros) {
      application.onHistoryGone();
    }
  }

  private void deliver(CheckedPage checked) {
    List<FinalCut> later = new ArrayList<>();
    Anchor reached = Objects.requireNonNull(tip);
    for (WholeCut cut : checked.cuts()) {
      if (cut.cut().height() > reached.height()) {
        FinalCut next = cut.after(reached).orElse(null);
        if (next == null) {
          onOtherBranch(checked);
          return;
        }
        reached = next.anchor();
        later.add(next);
      }
    }
    // Only now, since the log would keep another branch's cuts in the place of our own.
    kept.append(checked.page());
    deliveredMicros = loop.nowMicros();
    missedMicros = null;
    for (FinalCut next : later) {
      tip = next.anchor();
      application.onFinal(next);
    }
  }

  private void onOtherBranch(CheckedPage checked) {
    Votes theirs = checked.certificates().getFirst().votes();
    application.onFork(
        new Fork(
            "a quorum certified height %d on a branch without the certified cut at height %d"
                .formatted(theirs.ballot().number(), tipHeight()),
            List.of(theirs)));
  }
}

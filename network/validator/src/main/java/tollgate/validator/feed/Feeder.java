package tollgate.validator.feed;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tollgate.consensus.FinalCut;
import tollgate.consensus.Ordering;
import tollgate.consensus.WholeCut;
import tollgate.crypto.Votes;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Handover;
import tollgate.validator.answer.Answer;
import tollgate.validator.history.History;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.pace.TokenBucket;
import tollgate.validator.peers.Peers;

/**
 * Serves certified cuts to whoever asks. The newest come from memory, within one budget for all
 * askers. Older ones come from the disk, where all askers together have the turn of one peer.
 */
public final class Feeder {
  /** How long a request for a height that is not certified yet waits. */
  static final long HOLD_MICROS = 1_000_000;

  static final int VALIDATOR_BYTES_PER_SECOND = 24 << 20;
  private static final int FOLLOWER_BYTES_PER_SECOND = 96 << 20;

  /** What a reply costs beyond its bytes, so that a validator makes at most 768 a second. */
  static final int REPLY_OVERHEAD_BYTES = 32 << 10;

  private static final int HELD_MAX = 256;
  private static final long RECENT_BYTES_MAX = 8 << 20;
  private static final int RECENT_CUTS_MAX = 128;

  /** With no request for this long, cuts cost nothing here. */
  private static final long WANTED_MICROS = 5_000_000;

  private record Held(FeedRequest request, Consumer<byte[]> reply, long untilMicros) {}

  private final Loop loop;
  private final Peers peers;
  private final History history;
  private final Supplier<Ordering> ordering;
  private final Supplier<Optional<Handover>> ownHandover;
  private final Metrics metrics;
  private final TokenBucket budget;
  private final Queue<Held> held = new ArrayDeque<>();
  private final NavigableMap<Long, byte[]> recent = new TreeMap<>();
  private final NavigableMap<Long, CertifiedCheckpoint> proofs = new TreeMap<>();
  private List<Handover> earlierHandovers = List.of();
  private long recentBytes;
  private long wantedUntilMicros = Long.MIN_VALUE;

  public Feeder(
      Loop loop,
      Peers peers,
      History history,
      Supplier<Ordering> ordering,
      Supplier<Optional<Handover>> ownHandover,
      Metrics metrics) {
    this.loop = loop;
    this.peers = peers;
    this.history = history;
    this.ordering = ordering;
    this.ownHandover = ownHandover;
    this.metrics = metrics;
    int rate = peers.isMember() ? VALIDATOR_BYTES_PER_SECOND : FOLLOWER_BYTES_PER_SECOND;
    this.budget = new TokenBucket(rate, rate / 4.0, loop.nowMicros());
  }

  /**
   * Takes the handovers that lead to this epoch, without which no earlier one is served, and the
   * last cuts of the one before. Consensus no longer has those, and a follower may yet need them.
   */
  public void inherit(List<Handover> handovers, Map<Long, byte[]> lastCuts) {
    earlierHandovers = handovers;
    lastCuts.forEach(this::keep);
  }

  /** The newest certified cuts, by height, for the next epoch to {@link #inherit}. */
  public Map<Long, byte[]> lastCuts() {
    return proofs.isEmpty() ? Map.of() : new TreeMap<>(recent.headMap(proofs.lastKey(), true));
  }

  /** Whether someone waits for the next certificate. */
  public boolean isAwaited() {
    return !held.isEmpty();
  }

  public void onFinal(FinalCut cut) {
    if (loop.nowMicros() < wantedUntilMicros) {
      keep(cut.cut().height(), WholeCut.of(cut).toBytes());
    }
  }

  private void keep(long height, byte[] cut) {
    recentBytes += recent.putIfAbsent(height, cut) == null ? cut.length : 0;
    while (recentBytes > RECENT_BYTES_MAX || recent.size() > RECENT_CUTS_MAX) {
      recentBytes -= recent.pollFirstEntry().getValue().length;
    }
  }

  /** Call this once history and the succession have heard of it. */
  public void onCertified(CertifiedCheckpoint newest) {
    proofs.put(newest.checkpoint().height(), newest);
    proofs.headMap(proofs.lastKey() - RECENT_CUTS_MAX).clear();
    for (int left = held.size(); left > 0; left--) {
      Held next = held.remove();
      if (next.request().fromHeight() <= proofs.lastKey()) {
        answer(next.request(), next.reply());
      } else {
        held.add(next);
      }
    }
  }

  public void tick() {
    while (!held.isEmpty() && held.element().untilMicros() <= loop.nowMicros()) {
      Held late = held.remove();
      late.reply().accept(FeedPage.empty(late.request().fromHeight()).toFrame());
    }
  }

  /** Answers once. */
  public void onRequest(FeedRequest request, Consumer<byte[]> reply) {
    wantedUntilMicros = loop.nowMicros() + WANTED_MICROS;
    if (request.fromHeight() <= topFor(request)) {
      answer(request, reply);
    } else if (held.size() < HELD_MAX) {
      held.add(new Held(request, reply, loop.nowMicros() + HOLD_MICROS));
    } else {
      reply.accept(FeedPage.empty(request.fromHeight()).toFrame());
    }
  }

  /** The greatest height that we have certified, and that the asker's committee certifies. */
  private long topFor(FeedRequest request) {
    long ours = Math.max(history.span().high(), proofs.isEmpty() ? 0 : proofs.lastKey());
    return handoverOf(request)
        .map(ended -> Math.min(ours, ended.last().height()))
        .orElse(request.epoch() == peers.committee().domain().epoch() ? ours : 0);
  }

  private Optional<Handover> handoverOf(FeedRequest request) {
    long back = peers.committee().domain().epoch() - request.epoch();
    if (back > 0 && back <= earlierHandovers.size()) {
      return Optional.of(earlierHandovers.get(earlierHandovers.size() - (int) back));
    }
    return back == 0 ? ownHandover.get() : Optional.empty();
  }

  private void answer(FeedRequest request, Consumer<byte[]> reply) {
    long from = request.fromHeight();
    long to = Math.min(topFor(request), from + FeedPage.CUTS_MAX - 1);
    if (to < from || budget.left(loop.nowMicros()) <= 0 || !ordering.get().isStarted()) {
      reply.accept(FeedPage.empty(from).toFrame());
      return;
    }
    List<byte[]> cuts = WholeCut.batch(from, to, at -> Optional.ofNullable(recent.get(at)));
    Map.Entry<Long, CertifiedCheckpoint> proof = proofs.floorEntry(from + cuts.size() - 1);
    if (proof != null && proof.getKey() >= from) {
      List<byte[]> proved = cuts.subList(0, (int) (proof.getKey() - from + 1));
      byte[] frame = frameOf(request, proved, proof.getValue());
      budget.spend(REPLY_OVERHEAD_BYTES + frame.length, loop.nowMicros());
      reply.accept(frame);
      return;
    }
    budget.spend(REPLY_OVERHEAD_BYTES, loop.nowMicros());
    boolean isQueued =
        peers.serveGuest(
            cuts.isEmpty() ? ordering.get().readCuts(from, to) : () -> cuts,
            read -> read.stream().mapToInt(cut -> cut.length).sum(),
            read -> prove(request, read, reply));
    if (!isQueued) {
      reply.accept(FeedPage.empty(from).toFrame());
    }
  }

  private void prove(FeedRequest request, List<byte[]> cuts, Consumer<byte[]> reply) {
    long from = request.fromHeight();
    if (cuts.isEmpty()) {
      reply.accept(FeedPage.gone(from, newestAbove(request, from - 1)).toFrame());
      return;
    }
    history.ask(
        lookups -> lookups.checkpoint(from + cuts.size() - 1),
        answer ->
            reply.accept(
                answer instanceof Answer.Given<Optional<CertifiedCheckpoint>>(var found)
                        && found.isPresent()
                    ? frameOf(request, cuts, found.get())
                    : FeedPage.empty(from).toFrame()));
  }

  private byte[] frameOf(FeedRequest request, List<byte[]> cuts, CertifiedCheckpoint found) {
    Optional<Handover> ended = handoverOf(request);
    CertifiedCheckpoint proof = ended.map(it -> within(it, found)).orElse(found);
    byte[] frame =
        new FeedPage(
                request.fromHeight(),
                cuts,
                Optional.of(proof),
                ended.filter(it -> it.last().height() == proof.checkpoint().height()),
                newestAbove(request, proof.votes().ballot().number()),
                false)
            .toFrame();
    // Only a proof that spans hours without a certificate is so long.
    if (frame.length > Network.FRAME_BYTES_MAX) {
      return FeedPage.gone(request.fromHeight(), newestAbove(request, 0)).toFrame();
    }
    metrics.count(Count.FEED_BYTES, frame.length);
    return frame;
  }

  /** History may prove an epoch's last heights by a certificate that its asker cannot check. */
  private static CertifiedCheckpoint within(Handover ended, CertifiedCheckpoint proof) {
    long last = ended.last().height();
    return proof.votes().ballot().number() <= last
        ? proof
        : new CertifiedCheckpoint(
            proof.chain().stream().filter(it -> it.height() <= last).toList(), ended.votes());
  }

  private Optional<Votes> newestAbove(FeedRequest request, long height) {
    return handoverOf(request)
        .map(Handover::votes)
        .or(() -> Optional.ofNullable(proofs.lastEntry()).map(it -> it.getValue().votes()))
        .filter(votes -> votes.ballot().number() > height);
  }
}

package tollgate.validator.feed;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tollgate.consensus.FinalCut;
import tollgate.consensus.Ordering;
import tollgate.consensus.WholeCut;
import tollgate.crypto.Votes;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Handover;
import tollgate.validator.answer.Answer;
import tollgate.validator.history.History;
import tollgate.validator.history.Span;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.pace.TokenBucket;
import tollgate.validator.peers.Guest;
import tollgate.validator.peers.Peers;

/**
 * Serves certified cuts to whoever asks. The newest come from memory, within one budget for each
 * kind of {@link Guest}. Older ones come from the disk, where each kind has the turn of one peer.
 */
public final class Feeder {
  /** How long a request for a height that is not certified yet waits. */
  static final long HOLD_MICROS = 1_000_000;

  static final int VALIDATOR_BYTES_PER_SECOND = 24 << 20;

  /** A follower serves so many times as much. */
  private static final int FOLLOWERS_FACTOR = 4;

  /** What a reply costs beyond its bytes, so that a validator makes at most 768 a second. */
  static final int REPLY_OVERHEAD_BYTES = 32 << 10;

  private static final int HELD_MAX = 256;
  private static final long RECENT_BYTES_MAX = 8 << 20;
  private static final int RECENT_CUTS_MAX = 128;

  /** With no request for recent cuts for this long, cuts cost nothing here. */
  private static final long WANTED_MICROS = 5_000_000;

  private record Held(FeedRequest request, Consumer<byte[]> reply, long untilMicros) {}

  /** What one kind of guest may take. */
  private record Share(TokenBucket budget, Queue<Held> held) {}

  private record Read(List<byte[]> cuts, long keptFromHeight) {}

  /** The node's present epoch. */
  public interface Origin {
    Peers peers();

    Ordering ordering();

    /** Whether it has reached the network's present, so that it would know of a newer cut. */
    boolean hasCaughtUp();

    /** As {@link Ordering#readCuts}, of all that the node keeps. */
    Supplier<List<byte[]>> readCuts(long fromHeight, long toHeight);

    /** For the bulk worker: where cuts begin again above a lacking one. */
    LongSupplier keptAbove(long height);

    /** Whether a cut that it cannot read now is gone. Files change hands between epochs. */
    boolean readsAllItHas();

    /** The last height of a height's epoch, as far as is known. Later cuts of it never ran. */
    long lastBeside(long height);

    /** How an epoch ended, if that is known. No earlier one is served without it. */
    Optional<Handover> handoverOf(long epoch);
  }

  private final Loop loop;
  private final Supplier<? extends Origin> origin;
  private final History history;
  private final Metrics metrics;
  private final Map<Guest, Share> shares = new EnumMap<>(Guest.class);
  private final NavigableMap<Long, byte[]> recent = new TreeMap<>();
  private final NavigableMap<Long, CertifiedCheckpoint> proofs = new TreeMap<>();
  private final CutHold hold;
  private long recentBytes;
  private long wantedUntilMicros = Long.MIN_VALUE;

  public Feeder(
      Loop loop,
      Supplier<? extends Origin> origin,
      History history,
      CutHold hold,
      Metrics metrics) {
    this.loop = loop;
    this.origin = origin;
    this.history = history;
    this.hold = hold;
    this.metrics = metrics;
    int rate = VALIDATOR_BYTES_PER_SECOND;
    for (Guest guest : Guest.values()) {
      var budget = new TokenBucket(rate, rate / 4.0, loop.nowMicros());
      shares.put(guest, new Share(budget, new ArrayDeque<>()));
    }
  }

  /** Forgets the cuts past an epoch's last, which never run. */
  public void forgetAbove(long height) {
    while (!recent.isEmpty() && recent.lastKey() > height) {
      recentBytes -= recent.pollLastEntry().getValue().length;
    }
  }

  /** Whether someone waits for the next certificate. */
  public boolean isAwaited() {
    return Stream.of(Guest.values()).anyMatch(guest -> !heldFor(guest).isEmpty());
  }

  public void onFinal(FinalCut cut) {
    hold.onFinal(cut.blocks().stream().mapToLong(it -> it.id().payloadBytes()).sum());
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
    hold.onCertified(newest.checkpoint().height(), newest.checkpoint().rules());
    proofs.put(newest.checkpoint().height(), newest);
    proofs.headMap(proofs.lastKey() - RECENT_CUTS_MAX).clear();
    release(Guest.LISTED);
    release(Guest.STRANGER);
  }

  private void release(Guest guest) {
    Queue<Held> held = heldFor(guest);
    for (int left = held.size(); left > 0; left--) {
      Held next = held.remove();
      if (next.request().fromHeight() <= proofs.lastKey()) {
        answer(guest, next.request(), next.reply());
      } else {
        held.add(next);
      }
    }
  }

  private Queue<Held> heldFor(Guest guest) {
    return Objects.requireNonNull(shares.get(guest)).held();
  }

  public void tick() {
    for (Share share : shares.values()) {
      Queue<Held> held = share.held();
      while (!held.isEmpty() && held.element().untilMicros() <= loop.nowMicros()) {
        Held late = held.remove();
        late.reply().accept(FeedPage.empty(late.request().fromHeight()).toFrame());
      }
    }
  }

  /** Answers once. */
  public void onRequest(Guest guest, FeedRequest request, Consumer<byte[]> reply) {
    if (request.fromHeight() > topFor(request) - RECENT_CUTS_MAX) {
      wantedUntilMicros = loop.nowMicros() + WANTED_MICROS;
    }
    hold.onFed();
    Queue<Held> held = heldFor(guest);
    if (request.fromHeight() <= topFor(request)) {
      answer(guest, request, reply);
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
        .orElse(request.epoch() == origin.get().peers().committee().domain().epoch() ? ours : 0);
  }

  private Optional<Handover> handoverOf(FeedRequest request) {
    return origin.get().handoverOf(request.epoch());
  }

  private void answer(Guest guest, FeedRequest request, Consumer<byte[]> reply) {
    TokenBucket budget = Objects.requireNonNull(shares.get(guest)).budget();
    long from = request.fromHeight();
    long to = Math.min(topFor(request), from + FeedPage.CUTS_MAX - 1);
    if (to < from || budget.left(loop.nowMicros()) <= 0 || !origin.get().ordering().isStarted()) {
      reply.accept(FeedPage.empty(from).toFrame());
      return;
    }
    List<byte[]> cuts = WholeCut.batch(from, to, at -> Optional.ofNullable(recent.get(at)));
    Map.Entry<Long, CertifiedCheckpoint> proof = proofs.floorEntry(from + cuts.size() - 1);
    if (proof != null && proof.getKey() >= from) {
      List<byte[]> proved = cuts.subList(0, (int) (proof.getKey() - from + 1));
      byte[] frame = frameOf(request, proved, proof.getValue());
      charge(budget, frame.length);
      reply.accept(frame);
      return;
    }
    charge(budget, 0);
    Supplier<List<byte[]>> source = cuts.isEmpty() ? origin.get().readCuts(from, to) : () -> cuts;
    LongSupplier keptFrom = origin.get().keptAbove(from);
    boolean isQueued =
        origin
            .get()
            .peers()
            .serveGuest(
                guest,
                () -> new Read(source.get(), keptFrom.getAsLong()),
                read -> read.cuts().stream().mapToInt(cut -> cut.length).sum(),
                read -> prove(request, read, reply));
    if (!isQueued) {
      reply.accept(FeedPage.empty(from).toFrame());
    }
  }

  private void charge(TokenBucket budget, int bytes) {
    int factor = origin.get().peers().isMember() ? 1 : FOLLOWERS_FACTOR;
    budget.spend(Math.ceilDiv(REPLY_OVERHEAD_BYTES + bytes, factor), loop.nowMicros());
  }

  private void prove(FeedRequest request, Read read, Consumer<byte[]> reply) {
    List<byte[]> cuts = read.cuts();
    long from = request.fromHeight();
    if (cuts.isEmpty()) {
      reply.accept(
          FeedPage.gone(from, read.keptFromHeight(), newestAbove(request, from - 1)).toFrame());
      return;
    }
    long to = from + cuts.size() - 1;
    Handover ended = handoverOf(request).filter(it -> it.last().height() == to).orElse(null);
    if (ended != null) {
      // No later page can cover these, so they must not depend on history's copy.
      reply.accept(
          frameOf(request, cuts, new CertifiedCheckpoint(List.of(ended.last()), ended.votes())));
      return;
    }
    history.ask(
        lookups -> lookups.highestCheckpoint(from, to),
        answer ->
            reply.accept(
                answer instanceof Answer.Given<Optional<CertifiedCheckpoint>>(var found)
                    ? found
                        .map(it -> provedPartOf(request, cuts, it))
                        .orElseGet(() -> unproved(request))
                    : FeedPage.empty(from).toFrame()));
  }

  private byte[] provedPartOf(FeedRequest request, List<byte[]> cuts, CertifiedCheckpoint proof) {
    List<byte[]> part =
        cuts.subList(0, (int) (proof.checkpoint().height() - request.fromHeight() + 1));
    return lacksHandover(request, part.getLast(), proof.checkpoint())
        ? FeedPage.empty(request.fromHeight()).toFrame()
        : frameOf(request, part, proof);
  }

  /** Cuts whose checkpoints are lacking are of no use, until a page can end above those. */
  private byte[] unproved(FeedRequest request) {
    long from = request.fromHeight();
    return history.coverage().spans().stream()
        .map(Span::low)
        .filter(low -> low > from)
        .findFirst()
        .map(low -> Math.max(from + 1, low - FeedPage.CUTS_MAX))
        .map(next -> FeedPage.gone(from, next, newestAbove(request, from - 1)))
        .orElse(FeedPage.empty(from))
        .toFrame();
  }

  /**
   * After a restart, history may end with an epoch's last checkpoint before a replay gets there.
   */
  private boolean lacksHandover(FeedRequest request, byte[] cut, Checkpoint its) {
    return handoverOf(request).isEmpty()
        && its.height() > (proofs.isEmpty() ? 0 : proofs.lastKey())
        && !WholeCut.fromBytes(cut).cut().hash().equals(its.cutHash());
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
                newestAbove(request, proof.votes().ballot().number())
                    .or(() -> Optional.of(proof.votes()).filter(_ -> !origin.get().hasCaughtUp())),
                0)
            .toFrame();
    // Only a proof that spans hours without a certificate is so long.
    if (frame.length > Network.FRAME_BYTES_MAX) {
      return FeedPage.gone(request.fromHeight(), 0, newestAbove(request, 0)).toFrame();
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

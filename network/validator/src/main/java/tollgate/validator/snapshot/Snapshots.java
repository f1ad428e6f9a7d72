package tollgate.validator.snapshot;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.host.Host;
import tollgate.protocol.Checkpoint;
import tollgate.state.Ledger;
import tollgate.state.store.DamagedStateException;
import tollgate.state.store.SavedRoot;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/** The snapshots that we keep, and those that peers say they keep. */
public final class Snapshots {
  /** The older serves a transfer that is under way, and a restart if the newer is damaged. */
  private static final int KEPT_MIN = 2;

  private static final long IN_USE_MICROS = 10_000_000;

  /** How long readers may keep a snapshot, and with it all later cuts and log, from being freed. */
  private static final long PINNED_MS_MIN = 600_000;

  /**
   * A large one stays for as long as a fetch at this pace takes. A slower one resumes at the next.
   */
  private static final long FETCHED_BYTES_PER_MS = 8 << 10;

  /** A peer may soon after have let an unread view go. */
  private static final long LIVE_OFFER_MICROS = 3_000_000;

  /** Restart points are saved this many times as often as the snapshots that are offered. */
  private static final int RESTARTS_PER_OFFER = 6;

  /** And after so many receipts, which a process that has just started runs again in seconds. */
  private static final long RECEIPTS_PER_RESTART = 10_000;

  /** By the golden ratio, any run of validators saves its restart points at evenly spread times. */
  private static final double STAGGER = 0.618;

  /** The validators' turns to sync an offered snapshot take this part of an interval. */
  private static final int INTERVAL_PER_TURNS = 15;

  /** A snapshot that peers are fetching. Only the bulk worker opens and reads its source. */
  private static final class InUse {
    private long untilMicros;
    private long byMemberUntilMicros = Long.MIN_VALUE;
    private @Nullable Source source;
  }

  private final Host host;
  private final SavedSnapshots saved;
  private final Map<Long, InUse> inUse = new TreeMap<>();
  private final LiveSnapshots live;
  private final BitSet askers = new BitSet();
  private final AtomicBoolean hasMetDamage = new AtomicBoolean();
  private Peers peers;
  private List<List<Long>> offers;
  private long[] liveOffers;
  private long[] offeredMicros;
  private Announcer announcer;
  private long turnMicros;
  private boolean isDiskShort;
  private boolean isStalled;

  /** What was prunable before a short disk gave up its older snapshot. */
  private long sparedHeight;

  private long servingUntilMicros = Long.MIN_VALUE;

  public Snapshots(Host host, Peers peers, SavedSnapshots saved) {
    this.saved = saved;
    this.host = host;
    this.live = new LiveSnapshots(host.loop(), saved);
    moveTo(peers);
  }

  /** Trades with others from now on, who have yet to offer anything. */
  public void moveTo(Peers others) {
    peers = others;
    offers = new ArrayList<>(Collections.nCopies(others.census().size(), List.of()));
    liveOffers = new long[others.census().size()];
    offeredMicros = new long[others.census().size()];
    announcer = new Announcer(others, this::ourOffers);
    askers.clear();
  }

  /** What decides after each cut whether to pin a ledger that starts at a checkpoint. */
  public Function<Ledger, Optional<Pin>> pinner(long intervalMs, Checkpoint start) {
    turnMicros = (long) (stagger() * intervalMs * 1000 / INTERVAL_PER_TURNS);
    Schedule offered = new Schedule(intervalMs, start);
    long restartMs = Math.ceilDiv(intervalMs, RESTARTS_PER_OFFER);
    Schedule restarts =
        new Schedule(restartMs, (long) (stagger() * restartMs), RECEIPTS_PER_RESTART, start);
    return ledger -> {
      Checkpoint now = ledger.checkpoint();
      long previousTimeMs = offered.lastTimeMs();
      Pin.Purpose purpose = restarts.test(now) ? Pin.Purpose.RESTART : null;
      if (offered.test(now)) {
        purpose = Pin.Purpose.OFFER;
      } else if (live.takeWish(previousTimeMs, now.timeMs())) {
        purpose = Pin.Purpose.LIVE;
      }
      return Optional.ofNullable(purpose).map(why -> Pin.of(ledger, why));
    };
  }

  /**
   * Takes a view that was pinned for peers, now that it is certified, and tells those who asked.
   */
  void hold(Source source, SavedRoot root) {
    live.hold(source, root);
    askers.stream().forEach(peer -> peers.send(peer, ourOffers(false)));
    askers.clear();
  }

  /** How long we let an offered snapshot wait. */
  long turnMicros() {
    return turnMicros;
  }

  private double stagger() {
    return peers.self() * STAGGER % 1;
  }

  public SavedSnapshots saved() {
    return saved;
  }

  public void tick(boolean isDiskShort, boolean isCramped) {
    this.isDiskShort = isDiskShort;
    // Where a member may fail, peers can replace a lone snapshot that is damaged.
    if (isDiskShort && peers.isMember() && peers.census().faultsMax() > 0) {
      spareOlder();
    }
    saved.tick(isCramped);
    live.tick();
    long staleMicros = host.loop().nowMicros() - LIVE_OFFER_MICROS;
    Arrays.setAll(liveOffers, peer -> offeredMicros[peer] < staleMicros ? 0 : liveOffers[peer]);
    inUse.values().removeIf(use -> use.untilMicros < host.loop().nowMicros());
    announcer.tick();
  }

  /**
   * A stalled network pins no live snapshot, and the last that all saved may lie under cuts that we
   * skipped. So our newest state is then offered too, which an unbroken run of cuts follows.
   */
  public void setStalled(boolean now) {
    isStalled = now;
  }

  /** The height of the newest snapshot that we offer, or 0. */
  public long newestHeight() {
    List<Long> ours = saved.offered();
    return ours.isEmpty() ? 0 : ours.getLast();
  }

  /**
   * The height below which no one needs our cuts: a quorum has a snapshot, and so have we. A lone
   * one is too new for that, since peers may still be replaying towards it.
   */
  public long prunableHeight() {
    List<Long> ours = saved.offered();
    return ours.size() < KEPT_MIN ? sparedHeight : Math.min(ours.getFirst(), quorumHeight());
  }

  /** The newest snapshot on disk that some honest peer offers, since more do than can lie; or 0. */
  long newestOffered() {
    return newestOf(peers.census().faultsMax() + 1, offers.stream().flatMap(List::stream));
  }

  /** The newest live snapshot that at least so many peers offer; or 0. */
  long newestOfferedLive(int peersMin) {
    return newestOf(peersMin, Arrays.stream(liveOffers).boxed());
  }

  /**
   * Peers who were asked in different seconds hold different ones. This is the one that most offer,
   * which may be a lie; or 0.
   */
  long mostOfferedLive() {
    return serversByHeight(Arrays.stream(liveOffers).filter(height -> height > 0).boxed())
        .descendingMap()
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(0L);
  }

  /** The newest snapshot on each linked peer's disk, by its own word, if it is high enough. */
  List<Long> newestOfEach(long heightMin) {
    return peers.linked().stream()
        .flatMap(peer -> offers.get(peer).stream().max(Long::compare).stream())
        .filter(height -> height >= heightMin)
        .toList();
  }

  /** What peers hold in memory is soon gone. */
  void forgetLiveOffers() {
    Arrays.fill(liveOffers, 0);
  }

  List<Integer> serversOf(long height) {
    return peers.linked().stream()
        .filter(peer -> liveOffers[peer] == height || offers.get(peer).contains(height))
        .toList();
  }

  /** Asks peers what they keep, in a round of a search that counts from 0. */
  void ask(int round) {
    announcer.ask(round);
  }

  public void onOffers(int peer, Message.Offers theirs) {
    offers.set(peer, theirs.heights().stream().distinct().sorted().toList());
    liveOffers[peer] = peers.isMember() ? theirs.liveHeight() : 0;
    offeredMicros[peer] = host.loop().nowMicros();
    if (theirs.asks() && peers.isMember()) {
      live.want();
      askers.set(peer);
      peers.send(peer, ourOffers(false));
    }
  }

  /** What we offer a stranger. Only a follower pins a live snapshot for one. */
  public Message offersToGuests() {
    if (!peers.isMember()) {
      live.want();
    }
    return ourOffers(false);
  }

  /** What reads a piece on the bulk worker, for one who is no member. */
  public Supplier<Optional<Message>> replyToGuest(Message.PieceRequest request) {
    Supplier<Bytes> reader =
        live.reader(request)
            .filter(_ -> !peers.isMember())
            .or(() -> diskReader(request, /* isForMember= */ false))
            .orElse(() -> Bytes.EMPTY);
    return () ->
        Optional.of(new Message.Piece(request.height(), request.piece(), unlessGone(reader)));
  }

  public void onRequest(int peer, Message.PieceRequest request) {
    long height = request.height();
    int piece = request.piece();
    servingUntilMicros = host.loop().nowMicros() + IN_USE_MICROS;
    live.reader(request)
        .or(() -> diskReader(request, /* isForMember= */ true))
        .ifPresentOrElse(
            reader ->
                peers.servePiece(
                    peer, () -> Optional.of(new Message.Piece(height, piece, unlessGone(reader)))),
            () -> peers.send(peer, new Message.Piece(height, piece, Bytes.EMPTY)));
  }

  /** Whether a peer seems to be in the middle of a fetch. */
  boolean isServing() {
    return host.loop().nowMicros() < servingUntilMicros;
  }

  /** Whether a read for a peer has met damage since the last call. */
  boolean takeDamage() {
    return hasMetDamage.getAndSet(false);
  }

  /** Makes a snapshot durable, and then offers it if it is to be offered. */
  void add(Snapshot snapshot, Runnable done) {
    saved.add(
        snapshot,
        () -> {
          if (snapshot.isOffered()) {
            prune(KEPT_MIN);
            if (peers.isMember()) {
              announcer.tellAllInTurn();
            }
          }
          done.run();
        });
  }

  private void spareOlder() {
    int count = saved.offered().size();
    if (count >= KEPT_MIN) {
      long prunable = prunableHeight();
      prune(1);
      if (saved.offered().size() < count) {
        sparedHeight = prunable;
        announcer.tellAllInTurn();
      }
    }
  }

  private void prune(int keptCount) {
    List<Long> ours = saved.offered();
    long quorumHeight = quorumHeight();
    long shared = ours.stream().filter(it -> it <= quorumHeight).reduce(0L, Math::max);
    int count = ours.size();
    for (long height : ours.subList(0, Math.max(0, count - keptCount))) {
      if (height != shared && (!isPinned(height) || count > Message.OFFERS_MAX)) {
        count--;
        inUse.remove(height);
        saved.remove(snapshot -> snapshot.height() == height);
      }
    }
  }

  /** Whether it stays for its readers' sake. A short disk keeps nothing for a guest. */
  private boolean isPinned(long height) {
    InUse use = inUse.get(height);
    if (use == null || (isDiskShort && use.byMemberUntilMicros < host.loop().nowMicros())) {
      return false;
    }
    Snapshot read = saved.at(height).orElseThrow();
    return saved.newest().orElseThrow().timeMs() - read.timeMs()
        < Math.max(PINNED_MS_MIN, read.loggedBytes() / FETCHED_BYTES_PER_MS);
  }

  /** The greatest height at or above which a quorum, ourselves included, has a snapshot. */
  private long quorumHeight() {
    if (!peers.isMember()) {
      return newestHeight();
    }
    List<Long> newest = new ArrayList<>(List.of(newestHeight()));
    offers.forEach(heights -> newest.add(heights.isEmpty() ? 0 : heights.getLast()));
    newest.sort(Comparator.reverseOrder());
    return newest.get(peers.census().quorum() - 1);
  }

  private Message ourOffers(boolean asks) {
    Stream<Long> newest = saved.newest().filter(_ -> isStalled).map(Snapshot::height).stream();
    return new Message.Offers(
        Stream.concat(newest, saved.offered().reversed().stream())
            .distinct()
            .limit(Message.OFFERS_MAX)
            .toList(),
        live.offeredHeight(),
        asks);
  }

  private static long newestOf(int peersMin, Stream<Long> offered) {
    NavigableMap<Long, Integer> servers = serversByHeight(offered);
    servers.values().removeIf(count -> count < peersMin);
    return servers.isEmpty() ? 0 : servers.lastKey();
  }

  private static NavigableMap<Long, Integer> serversByHeight(Stream<Long> offered) {
    NavigableMap<Long, Integer> servers = new TreeMap<>();
    offered.forEach(height -> servers.merge(height, 1, Integer::sum));
    return servers;
  }

  private Optional<Supplier<Bytes>> diskReader(Message.PieceRequest request, boolean isForMember) {
    return saved
        .at(request.height())
        .map(
            snapshot -> {
              InUse use = inUse.computeIfAbsent(snapshot.height(), _ -> new InUse());
              use.untilMicros = host.loop().nowMicros() + IN_USE_MICROS;
              use.byMemberUntilMicros = isForMember ? use.untilMicros : use.byMemberUntilMicros;
              return () -> {
                if (use.source == null) {
                  use.source = snapshot.source(saved.storage().log());
                }
                return use.source.piece(request, saved.sizes());
              };
            });
  }

  /** The snapshot may be damaged, or have been pruned while the request waited. */
  private Bytes unlessGone(Supplier<Bytes> reader) {
    try {
      return reader.get();
    } catch (DamagedStateException damage) {
      hasMetDamage.compareAndSet(false, saved.isReal(damage));
      return Bytes.EMPTY;
    }
  }
}

package tollgate.validator.snapshot;

import static java.lang.System.Logger.Level.WARNING;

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
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;
import tollgate.consensus.Anchor;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.state.Ledger;
import tollgate.state.LedgerView;
import tollgate.state.Rulebook;
import tollgate.validator.files.FramedFile;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/** The snapshots that we keep, and those that peers say they keep. */
public final class Snapshots {
  private static final System.Logger LOG = System.getLogger(Snapshots.class.getName());

  /** The older serves a transfer that is under way, and a restart if the newer is damaged. */
  private static final int KEPT_MIN = 2;

  private static final long IN_USE_MICROS = 10_000_000;

  private final Host host;
  private final Peers peers;
  private final Rulebook rulebook;
  private final NavigableMap<Long, Long> inUseUntilMicros = new TreeMap<>();
  private final List<List<Long>> offers;
  private final long[] liveOffers;
  private final LiveSnapshot live;
  private final Announcer announcer;
  private final BitSet askers = new BitSet();

  public Snapshots(Host host, Peers peers, Rulebook rulebook) {
    this.rulebook = rulebook;
    this.host = host;
    this.peers = peers;
    this.offers = new ArrayList<>(Collections.nCopies(peers.committee().size(), List.of()));
    this.liveOffers = new long[peers.committee().size()];
    this.live = new LiveSnapshot(host.loop());
    this.announcer = new Announcer(peers, this::ourOffers);
  }

  /** What decides after each cut whether to pin a ledger that starts at a checkpoint. */
  public Function<Ledger, Optional<Pin>> pinner(long intervalMs, Checkpoint start) {
    return live.pinner(new Schedule(intervalMs, start));
  }

  /**
   * Takes a view that was pinned for peers, now that it is certified, and tells those who asked.
   */
  public void hold(LedgerView view, Anchor anchor, CertifiedCheckpoint certified) {
    live.hold(view, anchor, certified);
    askers.stream().forEach(peer -> peers.send(peer, ourOffers(false)));
    askers.clear();
  }

  Rulebook rulebook() {
    return rulebook;
  }

  public void tick() {
    live.tick();
    announcer.tick();
  }

  /**
   * Restores the newest snapshot on disk that is whole, and deletes any above it.
   *
   * @param isAbandoned is asked on a worker, and ends the restoring with nothing
   * @return the height that is tried first, or 0
   */
  long restoreNewest(BooleanSupplier isAbandoned, Consumer<Optional<Restored>> done) {
    for (long height : SnapshotFile.NAMES.unsealed(host.disk())) {
      host.disk().delete(SnapshotFile.NAMES.of(height) + FramedFile.UNSEALED);
    }
    List<Long> heights = new ArrayList<>(SnapshotFile.NAMES.sealed(host.disk()));
    long newest = heights.isEmpty() ? 0 : heights.getLast();
    inUseUntilMicros.clear();
    host.loop()
        .work(
            Loop.Worker.EXECUTE,
            () -> restoreLastWhole(heights, isAbandoned),
            restored -> {
              heights.forEach(height -> inUseUntilMicros.put(height, Long.MIN_VALUE));
              prune();
              done.accept(restored);
            });
    return newest;
  }

  /** The height of our newest snapshot, or 0. */
  public long newestHeight() {
    return inUseUntilMicros.isEmpty() ? 0 : inUseUntilMicros.lastKey();
  }

  /**
   * The height below which no one needs our cuts: a quorum has a snapshot, and so have we. A lone
   * one is too new for that, since peers may still be replaying towards it.
   */
  public long prunableHeight() {
    return inUseUntilMicros.size() < KEPT_MIN
        ? 0
        : Math.min(inUseUntilMicros.firstKey(), quorumHeight());
  }

  /** The newest snapshot on disk that some honest peer offers, since more do than can lie; or 0. */
  long newestOffered() {
    return newestOfMany(offers.stream().flatMap(List::stream));
  }

  /** The same for snapshots in peers' memory. */
  long newestOfferedLive() {
    return newestOfMany(Arrays.stream(liveOffers).boxed());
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

  void askNewPeers() {
    announcer.askNewPeers();
  }

  public void onOffers(int peer, Message.Offers theirs) {
    offers.set(peer, theirs.heights().stream().distinct().sorted().toList());
    liveOffers[peer] = theirs.liveHeight();
    if (theirs.asks()) {
      live.want();
      askers.set(peer);
      peers.send(peer, ourOffers(false));
    }
  }

  public void onRequest(int peer, Message.PieceRequest request) {
    long height = request.height();
    int piece = request.piece();
    live.reader(height, piece)
        .or(() -> diskReader(height, piece))
        .ifPresentOrElse(
            reader ->
                peers.serve(
                    peer, () -> Optional.of(new Message.Piece(height, piece, reader.get()))),
            () -> peers.send(peer, new Message.Piece(height, piece, Bytes.EMPTY)));
  }

  /** Takes in a snapshot that has just been sealed. */
  void add(long height) {
    inUseUntilMicros.put(height, Long.MIN_VALUE);
    prune();
    announcer.tellAllInTurn();
  }

  private void prune() {
    Long sharedWithQuorum = inUseUntilMicros.floorKey(quorumHeight());
    List<Long> heights = List.copyOf(inUseUntilMicros.keySet());
    for (long height : heights.subList(0, Math.max(0, heights.size() - KEPT_MIN))) {
      boolean isInUse =
          inUseUntilMicros.getOrDefault(height, Long.MIN_VALUE) > host.loop().nowMicros();
      boolean isShared = sharedWithQuorum != null && sharedWithQuorum == height;
      if (!isShared && (!isInUse || inUseUntilMicros.size() > Message.OFFERS_MAX)) {
        inUseUntilMicros.remove(height);
        host.loop().work(Loop.Worker.BULK, new SnapshotFile(host.disk(), height)::delete, () -> {});
      }
    }
  }

  /** The greatest height at or above which a quorum, ourselves included, has a snapshot. */
  private long quorumHeight() {
    List<Long> newest = new ArrayList<>(List.of(newestHeight()));
    offers.forEach(heights -> newest.add(heights.isEmpty() ? 0 : heights.getLast()));
    newest.sort(Comparator.reverseOrder());
    return newest.get(peers.committee().quorum() - 1);
  }

  private Message ourOffers(boolean asks) {
    return new Message.Offers(
        inUseUntilMicros.descendingKeySet().stream().limit(Message.OFFERS_MAX).toList(),
        live.offeredHeight(),
        asks);
  }

  private long newestOfMany(Stream<Long> offered) {
    NavigableMap<Long, Integer> servers = serversByHeight(offered);
    servers.values().removeIf(count -> count <= peers.committee().faultsMax());
    return servers.isEmpty() ? 0 : servers.lastKey();
  }

  private static NavigableMap<Long, Integer> serversByHeight(Stream<Long> offered) {
    NavigableMap<Long, Integer> servers = new TreeMap<>();
    offered.forEach(height -> servers.merge(height, 1, Integer::sum));
    return servers;
  }

  private Optional<Supplier<Bytes>> diskReader(long height, int piece) {
    return inUseUntilMicros.replace(height, host.loop().nowMicros() + IN_USE_MICROS) == null
        ? Optional.empty()
        : Optional.of(() -> read(height, piece));
  }

  private Bytes read(long height, int piece) {
    try {
      // The snapshot may have been pruned while the request waited.
      return host.disk().names().contains(SnapshotFile.NAMES.of(height))
          ? Bytes.wrap(new SnapshotFile(host.disk(), height).piece(piece))
          : Bytes.EMPTY;
    } catch (MalformedException damage) {
      return Bytes.EMPTY;
    }
  }

  private Optional<Restored> restoreLastWhole(List<Long> heights, BooleanSupplier isAbandoned) {
    while (!heights.isEmpty()) {
      SnapshotFile file = new SnapshotFile(host.disk(), heights.getLast());
      try {
        return file.restore(peers.committee(), rulebook, isAbandoned);
      } catch (MalformedException damage) {
        LOG.log(
            WARNING,
            "dropping the snapshot at height " + file.height() + ": " + damage.getMessage());
        file.delete();
        heights.removeLast();
      }
    }
    return Optional.empty();
  }
}

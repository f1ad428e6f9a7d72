package tollgate.validator.snapshot;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.MalformedException;
import tollgate.host.Fetcher;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.state.Restorer;
import tollgate.state.store.DamagedStateException;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/**
 * Fetches one snapshot onto the disk from several peers at once, or only what has changed since one
 * that we have. A server gets its next piece when it has delivered the last, so the fast ones do
 * most. One that lies or falls silent is dropped. A live snapshot is given up when it seems that
 * only liars still serve it. The next transfer goes on from what a failed one had got.
 *
 * <p>An offer is only a peer's word. So nothing is written, and the ledger that is open runs on,
 * until a certified head is in hand and the transfer is told to {@link #proceed}.
 */
final class Transfer {
  private static final System.Logger LOG = System.getLogger(Transfer.class.getName());

  private static final long HEAD_TIMEOUT_MICROS = 1_000_000;
  private static final long CHUNK_TIMEOUT_MICROS = 4_000_000;
  private static final long TIMEOUT_MICROS_MAX = 24_000_000;

  /** The pace: about 5 MB a second, counting only the time in which we have nothing to check. */
  private static final long IDLE_MICROS_PER_PIECE = 60_000;

  /** By then the servers that we have not asked have long let a live snapshot go. */
  private static final long UNASKED_MICROS_MAX = 60_000_000;

  private record Request(int server, boolean isForChanges, Bytes answer) {}

  /** What exists once the head has been checked, with the height that we have of each chunk. */
  private record Target(Head head, Restorer restorer, List<Long> sinceHeights) {}

  private final Host host;
  private final Peers peers;
  private final Snapshots snapshots;
  private final Metrics metrics;
  private final long height;
  private final int stretch;
  private final Consumer<Boolean> done;
  private final Fetcher<Integer> fetcher;

  /** A peer stays once it is added, since it still serves what it no longer offers. */
  private final SequencedSet<Integer> servers = new LinkedHashSet<>();

  private final PieceWindow window = new PieceWindow();
  private final BitSet dropped = new BitSet();

  /** Pieces whose changes did not add up. That may be no lie, since dates in a tree are hints. */
  private final BitSet wantedWhole = new BitSet();

  private final boolean isLive;
  private final long begunMicros;
  private long patienceMicros;
  private long tickedMicros;
  private @Nullable Target target;
  private @Nullable HeadSlices slices;
  private boolean mayWrite;

  /** Takes up the certified head that waits for leave to write. */
  private @Nullable Runnable waiting;

  private int piecesInHand;
  private int silentServers;
  private long receivedBytes;
  private boolean isGivenUp;
  private boolean isOver;

  /** {@code done} hears whether the snapshot is saved. If not, it was given up or had no server. */
  Transfer(
      Host host,
      Peers peers,
      Snapshots snapshots,
      Metrics metrics,
      long height,
      Search search,
      Consumer<Boolean> done) {
    this.host = host;
    this.peers = peers;
    this.snapshots = snapshots;
    this.metrics = metrics;
    this.height = height;
    this.stretch = search.stretch();
    // It grows, so that a slow link to a lone honest server gets through in the end.
    this.patienceMicros = CHUNK_TIMEOUT_MICROS * (1 + search.failures());
    this.done = done;
    this.fetcher = new Fetcher<>(host.loop(), peers.census().size(), new Requests());
    this.isLive = height != snapshots.newestOffered();
    this.begunMicros = host.loop().nowMicros();
    this.tickedMicros = begunMicros;
    fetcher.want(0);
  }

  /**
   * Starts the transfer, and later notices new servers, silent ones and a slow pace.
   *
   * @param hasFallback whether a snapshot on peers' disks would do
   */
  void tick(boolean hasFallback) {
    long now = host.loop().nowMicros();
    patienceMicros -= piecesInHand == 0 ? now - tickedMicros : 0;
    tickedMicros = now;
    snapshots.serversOf(height).stream().filter(it -> !dropped.get(it)).forEach(servers::add);
    isGivenUp |= isLive && waiting == null && seemsLeftToLiars(now, hasFallback);
    advance();
  }

  long height() {
    return height;
  }

  boolean hasCertifiedHeadWaiting() {
    return waiting != null;
  }

  /** Says that no ledger is open, so that the state's log may be written. */
  void proceed() {
    mayWrite = true;
    if (waiting != null) {
      waiting.run();
      waiting = null;
    }
  }

  /** Whether more servers were too late than can lie, so that our links may be slow. */
  boolean seemsTooHasty() {
    return silentServers > peers.census().faultsMax();
  }

  /** It ends at a later tick, once the pieces in hand are checked. */
  void giveUp() {
    isGivenUp = true;
    waiting = null;
  }

  void onPiece(int peer, Message.Piece piece) {
    if (piece.height() != height || !fetcher.isOwed(peer, piece.piece())) {
      return;
    }
    byte[] bytes = piece.bytes().array();
    if (bytes.length == 0) {
      drop(peer);
      advance();
      return;
    }
    long tookMicros = fetcher.onAnswer(piece.piece(), bytes.length);
    if (target != null) {
      window.onPiece(tookMicros, piecesInHand);
    }
    Request request = new Request(peer, sinceHeightOf(piece.piece()) > 0, piece.bytes());
    receivedBytes += bytes.length;
    patienceMicros += IDLE_MICROS_PER_PIECE;
    if (piece.piece() == 0) {
      takeSlice(request, bytes);
    } else {
      takeChunk(request, piece.piece(), bytes);
    }
  }

  private void takeSlice(Request request, byte[] bytes) {
    try {
      Objects.requireNonNull(slices)
          .add(bytes, snapshots.saved().sizes())
          .ifPresent(whole -> takeHead(request, whole));
    } catch (MalformedException lie) {
      onWrong(request, 0, lie);
    }
    if (slices != null) {
      fetcher.want(0);
      advance();
    }
  }

  private void takeHead(Request request, byte[] bytes) {
    slices = null;
    check(
        request,
        0,
        () -> {
          Head head = Decoder.whole(bytes, Head::decode);
          if (head.height() != height) {
            throw new MalformedException("the snapshot is of another height");
          }
          if (head.mayBePastHandover(peers.committee())
              || !snapshots.saved().canOpen(head.certified())) {
            return () -> onUnusableHead(request.server());
          }
          head.checkCertified(peers.committee());
          return () -> {
            waiting = isGivenUp ? null : () -> beginRestoring(request, head);
            if (mayWrite) {
              proceed();
            }
          };
        });
  }

  private void beginRestoring(Request request, Head head) {
    Optional<Snapshot> base = snapshots.saved().newestBelow(height);
    Restorer unfinished = snapshots.saved().unfinished();
    check(
        request,
        0,
        () -> {
          Restorer restorer =
              head.beginRestoring(
                  peers.committee(),
                  snapshots.saved().storage(),
                  base.map(Snapshot::root).orElse(null),
                  unfinished);
          long baseHeight = base.map(Snapshot::height).orElse(0L);
          List<Long> sinceHeights =
              IntStream.range(0, restorer.chunkCount())
                  .mapToLong(restorer::heldHeight)
                  .mapToObj(held -> held > 0 ? held : baseHeight)
                  .toList();
          List<Integer> lacking =
              IntStream.rangeClosed(1, restorer.chunkCount())
                  .filter(piece -> restorer.lacks(piece - 1))
                  .boxed()
                  .toList();
          return () -> {
            target = new Target(head, restorer, sinceHeights);
            snapshots.saved().setUnfinished(restorer);
            wantAll(lacking, /* isRetry= */ unfinished != null);
          };
        });
  }

  /** A retry begins anywhere, or each server could be asked first for the same damaged chunk. */
  private void wantAll(List<Integer> pieces, boolean isRetry) {
    int first = isRetry && !pieces.isEmpty() ? host.random().nextInt(pieces.size()) : 0;
    pieces.subList(first, pieces.size()).forEach(fetcher::want);
    pieces.subList(0, first).forEach(fetcher::want);
  }

  private void takeChunk(Request request, int piece, byte[] bytes) {
    Target into = Objects.requireNonNull(target);
    check(
        request,
        piece,
        () -> {
          if (!new FetchRoom(host.disk()).holds(bytes.length)) {
            return this::giveUp;
          }
          into.restorer().add(piece - 1, bytes);
          return () -> metrics.count(Count.SNAPSHOT_BYTES_FETCHED, bytes.length);
        });
  }

  /** Runs a check on the worker, and then on the loop whatever it returns. */
  private void check(Request request, int piece, Supplier<Runnable> check) {
    piecesInHand++;
    host.loop()
        .<Runnable>work(
            Loop.Worker.EXECUTE,
            () -> {
              try {
                return check.get();
              } catch (MalformedException lie) {
                return () -> onWrong(request, piece, lie);
              } catch (DamagedStateException damage) {
                return () -> onDamagedBase(piece, damage);
              }
            },
            then -> {
              then.run();
              piecesInHand--;
              advance();
            });
  }

  private void onWrong(Request request, int piece, MalformedException lie) {
    fetcher.want(piece);
    if (peers.disowns(request.server(), request.answer().array())) {
      return;
    }
    if (request.isForChanges()) {
      wantedWhole.set(piece);
      fetcher.rest(request.server(), CHUNK_TIMEOUT_MICROS);
      return;
    }
    LOG.log(
        WARNING, peers.nameOf(request.server()) + " served a bad snapshot: " + lie.getMessage());
    metrics.count(Count.BAD_SERVERS);
    drop(request.server());
  }

  /** The server may be honest, so it is dropped as one that has nothing, without blame. */
  private void onUnusableHead(int server) {
    fetcher.want(0);
    drop(server);
  }

  private void onDamagedBase(int piece, DamagedStateException damage) {
    snapshots.saved().onDamage(damage);
    fetcher.want(piece);
    isGivenUp = true;
  }

  private boolean seemsLeftToLiars(long nowMicros, boolean hasFallback) {
    boolean mayLackHonest =
        servers.size() <= peers.census().faultsMax()
            || (hasFallback && nowMicros - begunMicros > UNASKED_MICROS_MAX);
    return mayLackHonest && patienceMicros < 0 && piecesInHand == 0;
  }

  private long sinceHeightOf(int piece) {
    return target == null || piece == 0 || wantedWhole.get(piece)
        ? 0
        : target.sinceHeights().get(piece - 1);
  }

  /** It is not asked again. */
  private void drop(int server) {
    slices = null;
    dropped.set(server);
    servers.remove(server);
    fetcher.takeBackFrom(server);
  }

  private void advance() {
    if (isOver) {
      return;
    }
    if (isGivenUp) {
      List.copyOf(servers).forEach(this::drop);
    }
    fetcher.advance(window.pieces() - piecesInHand, window.piecesEach());
    if (fetcher.owedCount() == 0 && piecesInHand == 0 && waiting == null) {
      isOver = true;
      end();
    }
  }

  private void end() {
    Target into = target;
    if (into == null || fetcher.waitingCount() > 0) {
      done.accept(false);
      return;
    }
    snapshots.saved().setUnfinished(null);
    LOG.log(
        INFO,
        "fetched %d MiB in %d ms, of %d chunks"
            .formatted(
                receivedBytes >> 20,
                (host.loop().nowMicros() - begunMicros) / 1000,
                into.restorer().chunkCount()));
    host.loop()
        .work(
            Loop.Worker.EXECUTE,
            into.restorer()::save,
            root ->
                snapshots.add(
                    new Snapshot(into.head().anchor(), into.head().certified(), root, true),
                    () -> done.accept(true)));
  }

  private final class Requests implements Fetcher.Kind<Integer> {
    @Override
    public List<Integer> servers(Integer piece, int attempt) {
      // Heads differ in their certificates, so one server must send all slices.
      return slices == null ? List.copyOf(servers) : List.of(slices.server());
    }

    @Override
    public long timeoutMicros(Integer piece, int attempt) {
      long usualMicros = piece == 0 ? HEAD_TIMEOUT_MICROS : CHUNK_TIMEOUT_MICROS;
      return Math.min(TIMEOUT_MICROS_MAX, stretch * usualMicros);
    }

    @Override
    public void ask(int server, List<Integer> pieces) {
      if (target == null) {
        slices = slices == null ? new HeadSlices(server) : slices;
        peers.send(server, Message.PieceRequest.forHead(height, slices.offset()));
        return;
      }
      boolean takesKeys = host.network().understands(server, Message.PieceRequest.KIND_FOR_KEYS);
      for (int piece : pieces) {
        peers.send(
            server, new Message.PieceRequest(height, piece, sinceHeightOf(piece), takesKeys));
      }
    }

    @Override
    public void onSilence(int server, Integer piece) {
      silentServers++;
      drop(server);
    }
  }
}

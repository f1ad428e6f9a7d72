package tollgate.validator.snapshot;

import static java.lang.System.Logger.Level.WARNING;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.MalformedException;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.state.Restorer;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/**
 * Fetches one snapshot from several peers at once, into a ledger and onto the disk. A server gets
 * its next piece when it has delivered the last, so the fast ones do most. One that lies or falls
 * silent is dropped. A live snapshot is given up when it seems that only liars still serve it.
 */
public final class Transfer {
  private static final System.Logger LOG = System.getLogger(Transfer.class.getName());

  private static final int PIECES_IN_FLIGHT_MAX = 16;
  private static final long HEAD_TIMEOUT_MICROS = 1_000_000;
  private static final long CHUNK_TIMEOUT_MICROS = 4_000_000;

  /** A chunk takes nearly this long from the farthest region, over a link that has been quiet. */
  private static final long SLOW_MICROS = 2_000_000;

  /** The pace: about 5 MB a second, counting only the time in which we have nothing to check. */
  private static final long IDLE_MICROS_PER_PIECE = 60_000;

  private record Request(int server, long askedMicros) {}

  /** What exists once the head has been checked. */
  private record Target(Head head, Restorer restorer, SnapshotFile.Draft draft) {}

  private final Host host;
  private final Peers peers;
  private final Snapshots snapshots;
  private final Metrics metrics;
  private final long height;
  private final Consumer<Optional<Restored>> done;
  private final Deque<Integer> wanted = new ArrayDeque<>(List.of(0));
  private final Map<Integer, Request> requests = new TreeMap<>();
  private final Servers servers;
  private final boolean isLive;
  private final long begunMicros;
  private long patienceMicros = CHUNK_TIMEOUT_MICROS;
  private long tickedMicros;
  private @Nullable Target target;
  private int piecesInHand;
  private boolean isGivenUp;
  private boolean isOver;

  /** {@code done} gets nothing if every server was dropped, or if it was given up. */
  public Transfer(
      Host host,
      Peers peers,
      Snapshots snapshots,
      Metrics metrics,
      long height,
      Consumer<Optional<Restored>> done) {
    this.host = host;
    this.peers = peers;
    this.snapshots = snapshots;
    this.metrics = metrics;
    this.height = height;
    this.done = done;
    this.servers = new Servers(host.random());
    this.isLive = height != snapshots.newestOffered();
    this.begunMicros = host.loop().nowMicros();
    this.tickedMicros = begunMicros;
  }

  /**
   * Starts the transfer, and later notices new servers, silent ones and a slow pace.
   *
   * @param hasFallback whether a snapshot on peers' disks would do
   */
  public void tick(boolean hasFallback) {
    long now = host.loop().nowMicros();
    patienceMicros -= piecesInHand == 0 ? now - tickedMicros : 0;
    tickedMicros = now;
    servers.add(snapshots.serversOf(height));
    if (isLive) {
      isGivenUp |= hasFallback && seemsLeftToLiars(now);
    } else if (isBehindPace()) {
      // All honest peers keep this one, so some other server may be quicker.
      requests.values().stream().findFirst().map(Request::server).ifPresent(servers::relieve);
    }
    for (var owed : new TreeMap<>(requests).entrySet()) {
      long timeoutMicros = owed.getKey() == 0 ? HEAD_TIMEOUT_MICROS : CHUNK_TIMEOUT_MICROS;
      if (isGivenUp || now - owed.getValue().askedMicros() >= timeoutMicros) {
        drop(owed.getValue().server());
      }
    }
    advance();
  }

  public void onPiece(int peer, Message.Piece piece) {
    Request request = requests.get(piece.piece());
    if (piece.height() != height || request == null || request.server() != peer) {
      return;
    }
    byte[] bytes = piece.bytes().array();
    if (bytes.length == 0) {
      drop(peer);
      advance();
      return;
    }
    if (host.loop().nowMicros() - request.askedMicros() > SLOW_MICROS) {
      servers.relieve(peer);
    }
    requests.remove(piece.piece());
    piecesInHand++;
    patienceMicros += IDLE_MICROS_PER_PIECE;
    if (piece.piece() == 0) {
      takeHead(peer, bytes);
    } else {
      takeChunk(peer, piece.piece() - 1, bytes);
    }
  }

  private void takeHead(int server, byte[] bytes) {
    record Begun(Head head, Restorer restorer) {}
    check(
        server,
        0,
        () -> {
          Head head = Decoder.whole(bytes, Head::decode);
          if (head.height() != height) {
            throw new MalformedException("the snapshot is of another height");
          }
          return new Begun(head, head.beginRestoring(peers.committee()));
        },
        begun -> {
          int chunks = begun.restorer().chunkCount();
          store(
              () -> new SnapshotFile(host.disk(), height).draft(begun.head(), chunks),
              draft -> {
                target = new Target(begun.head(), begun.restorer(), draft);
                for (int piece = 1; piece <= chunks; piece++) {
                  wanted.add(piece);
                }
              });
        });
  }

  private void takeChunk(int server, int chunk, byte[] bytes) {
    Target into = Objects.requireNonNull(target);
    check(
        server,
        1 + chunk,
        () -> {
          into.restorer().add(chunk, bytes);
          return bytes;
        },
        good ->
            store(
                () -> {
                  into.draft().add(chunk, good);
                  return chunk;
                },
                _ -> {}));
  }

  private <T> void check(int server, int piece, Supplier<T> check, Consumer<T> onGood) {
    host.loop()
        .work(
            Loop.Worker.EXECUTE,
            () -> {
              try {
                return Optional.of(check.get());
              } catch (MalformedException lie) {
                LOG.log(
                    WARNING, "validator " + server + " served a bad snapshot: " + lie.getMessage());
                return Optional.<T>empty();
              }
            },
            checked -> checked.ifPresentOrElse(onGood, () -> onLie(server, piece)));
  }

  private void onLie(int server, int piece) {
    metrics.count(Count.BAD_SERVERS);
    drop(server);
    wanted.addFirst(piece);
    piecesInHand--;
    advance();
  }

  private <T> void store(Supplier<T> write, Consumer<T> onStored) {
    host.loop()
        .work(
            Loop.Worker.BULK,
            write,
            stored -> {
              onStored.accept(stored);
              piecesInHand--;
              advance();
            });
  }

  private boolean isBehindPace() {
    return patienceMicros < 0 && piecesInHand == 0;
  }

  private boolean seemsLeftToLiars(long nowMicros) {
    return servers.count() <= peers.committee().faultsMax()
        ? isBehindPace()
        : nowMicros - begunMicros > LiveSnapshot.AGE_MICROS_MAX && !wanted.isEmpty();
  }

  private void drop(int server) {
    servers.drop(server);
    for (int piece : piecesOwedBy(server)) {
      requests.remove(piece);
      wanted.addFirst(piece);
    }
  }

  private List<Integer> piecesOwedBy(int server) {
    return requests.entrySet().stream()
        .filter(owed -> owed.getValue().server() == server)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void advance() {
    if (isOver) {
      return;
    }
    while (!wanted.isEmpty()
        && !isGivenUp
        && requests.size() + piecesInHand < PIECES_IN_FLIGHT_MAX) {
      Optional<Integer> server = servers.next(each -> piecesOwedBy(each).size());
      if (server.isEmpty()) {
        break;
      }
      int piece = wanted.remove();
      requests.put(piece, new Request(server.get(), host.loop().nowMicros()));
      peers.send(server.get(), new Message.PieceRequest(height, piece));
    }
    if (requests.isEmpty() && piecesInHand == 0) {
      isOver = true;
      end();
    }
  }

  private void end() {
    Loop loop = host.loop();
    Target into = target;
    if (into == null) {
      done.accept(Optional.empty());
    } else if (!wanted.isEmpty()) {
      loop.work(Loop.Worker.BULK, into.draft()::discard, () -> done.accept(Optional.empty()));
    } else {
      loop.work(
          Loop.Worker.EXECUTE,
          () -> into.restorer().finish(snapshots.rulebook()),
          ledger ->
              loop.work(
                  Loop.Worker.BULK,
                  into.draft()::seal,
                  () -> {
                    snapshots.add(height);
                    done.accept(Optional.of(new Restored(ledger, into.head().anchor())));
                  }));
    }
  }
}

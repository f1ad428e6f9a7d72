package tollgate.validator.snapshot;

import static java.lang.System.Logger.Level.WARNING;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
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
 * silent is dropped. Servers so few that all could be liars must also keep up a pace.
 */
public final class Transfer {
  private static final System.Logger LOG = System.getLogger(Transfer.class.getName());

  private static final int PIECES_IN_FLIGHT_MAX = 16;
  private static final int PIECES_PER_SERVER_MAX = 4;
  private static final int NEAR_SERVERS_MAX = 6;

  /** The nearest may all be liars who serve slowly, if they share a region. */
  private static final int FAR_SERVERS_MAX = 2;

  private static final long HEAD_TIMEOUT_MICROS = 1_000_000;
  private static final long CHUNK_TIMEOUT_MICROS = 4_000_000;

  /** The pace: about 7 MB a second, counting only the time in which we have nothing to check. */
  private static final long IDLE_MICROS_PER_PIECE = 40_000;

  private record Request(int server, long deadlineMicros) {}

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
  private final BitSet dropped = new BitSet();
  private final boolean mustKeepPace;
  private long patienceMicros = CHUNK_TIMEOUT_MICROS;
  private long tickedMicros;
  private @Nullable Target target;
  private int piecesInHand;
  private boolean isOver;

  /** {@code done} gets nothing if every server was dropped, or if they fell short of the pace. */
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
    this.mustKeepPace = snapshots.serversOf(height).size() <= peers.committee().faultsMax();
    this.tickedMicros = host.loop().nowMicros();
  }

  /** Starts the transfer, and later notices silent and slow servers. */
  public void tick() {
    long now = host.loop().nowMicros();
    patienceMicros -= piecesInHand == 0 ? now - tickedMicros : 0;
    tickedMicros = now;
    if (mustKeepPace && patienceMicros < 0) {
      dropped.set(0, peers.committee().size());
    }
    for (Request request : requests.values()) {
      if (request.deadlineMicros() <= now) {
        dropped.set(request.server());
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
      dropped.set(peer);
      advance();
      return;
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
    dropped.set(server);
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

  private void advance() {
    if (isOver) {
      return;
    }
    for (int piece : List.copyOf(requests.keySet())) {
      if (dropped.get(Objects.requireNonNull(requests.get(piece)).server())) {
        requests.remove(piece);
        wanted.addFirst(piece);
      }
    }
    List<Integer> servers = servers();
    for (int load = 1; load <= PIECES_PER_SERVER_MAX; load++) {
      for (int server : servers) {
        askUpTo(load, server);
      }
    }
    if (requests.isEmpty() && piecesInHand == 0) {
      isOver = true;
      end();
    }
  }

  private List<Integer> servers() {
    List<Integer> nearestFirst = new ArrayList<>(snapshots.serversOf(height));
    nearestFirst.removeIf(dropped::get);
    if (nearestFirst.size() > NEAR_SERVERS_MAX + FAR_SERVERS_MAX) {
      nearestFirst.subList(NEAR_SERVERS_MAX, nearestFirst.size() - FAR_SERVERS_MAX).clear();
    }
    return nearestFirst;
  }

  private void askUpTo(int load, int server) {
    if (!wanted.isEmpty()
        && requests.size() + piecesInHand < PIECES_IN_FLIGHT_MAX
        && requests.values().stream().filter(each -> each.server() == server).count() < load) {
      int piece = wanted.remove();
      long timeoutMicros = piece == 0 ? HEAD_TIMEOUT_MICROS : CHUNK_TIMEOUT_MICROS;
      requests.put(piece, new Request(server, host.loop().nowMicros() + timeoutMicros));
      peers.send(server, new Message.PieceRequest(height, piece));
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
          into.restorer()::finish,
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

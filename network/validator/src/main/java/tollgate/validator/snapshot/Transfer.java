package tollgate.validator.snapshot;

import static java.lang.System.Logger.Level.WARNING;

import java.util.ArrayDeque;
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
 * silent is dropped.
 */
public final class Transfer {
  private static final System.Logger LOG = System.getLogger(Transfer.class.getName());

  private static final int PIECES_IN_FLIGHT_MAX = 16;
  private static final int PIECES_PER_SERVER_MAX = 4;
  private static final long HEAD_TIMEOUT_MICROS = 1_000_000;
  private static final long CHUNK_TIMEOUT_MICROS = 4_000_000;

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
  private @Nullable Target target;
  private int piecesInHand;
  private boolean isOver;

  /** {@code done} gets nothing if every server was dropped. */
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
  }

  /** Starts the transfer, and later notices silent servers. */
  public void tick() {
    for (Request request : requests.values()) {
      if (request.deadlineMicros() <= host.loop().nowMicros()) {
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
    List<Integer> servers =
        snapshots.serversOf(height).stream().filter(server -> !dropped.get(server)).toList();
    for (int load = 1; load <= PIECES_PER_SERVER_MAX; load++) {
      for (int server : servers.subList(0, Math.min(servers.size(), PIECES_IN_FLIGHT_MAX / 2))) {
        askUpTo(load, server);
      }
    }
    if (requests.isEmpty() && piecesInHand == 0) {
      isOver = true;
      end();
    }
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

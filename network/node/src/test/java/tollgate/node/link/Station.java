package tollgate.node.link;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.SigningKey;
import tollgate.crypto.ValidatorKey;
import tollgate.host.Network;
import tollgate.node.host.ThreadLoop;

/** A mesh on real loopback sockets, with no validator behind it. */
final class Station implements AutoCloseable {
  static final long PATIENCE_SECONDS = 60;
  static final Hash NETWORK = Hash.ofText("network");

  record Arrival(int peer, Bytes frame) {}

  final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
  final CompletableFuture<Throwable> halt = new CompletableFuture<>();
  final ThreadLoop loop = new ThreadLoop(halt::complete);
  volatile Mesh mesh;
  private final KeptLinks kept = new KeptLinks();
  private final ValidatorKey key;
  private final InetSocketAddress address;

  Station(Roster roster, ValidatorKey key, InetSocketAddress address) {
    this.key = key;
    this.address = address;
    mesh = new Mesh(loop, roster, key, kept);
    mesh.bind(address);
  }

  /** Enters a later epoch, and returns what arrives there. */
  BlockingQueue<Arrival> moveTo(Roster later) throws Exception {
    BlockingQueue<Arrival> there = new LinkedBlockingQueue<>();
    return onLoop(
        () -> {
          mesh.leave(identity -> later.committee().indexOf(identity).isPresent());
          mesh = new Mesh(loop, later, key, kept);
          mesh.bind(address);
          mesh.start((peer, frame) -> there.add(new Arrival(peer, Bytes.wrap(frame))));
          return there;
        });
  }

  static ValidatorKey key(int member) {
    return new ValidatorKey(new SigningKey(Hash.ofText("member " + member).toBytes()));
  }

  static Committee committee(Hash networkId, IntStream members) {
    return Committee.of(
        new Domain(networkId, 0), members.mapToObj(i -> key(i).toMember("local")).toList());
  }

  static Roster roster(int size) throws IOException {
    List<ServerSocket> sockets = new ArrayList<>();
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      sockets.add(new ServerSocket(0, 1, ownLoopback()));
      addresses.add((InetSocketAddress) sockets.getLast().getLocalSocketAddress());
    }
    for (ServerSocket socket : sockets) {
      socket.close();
    }
    return new Roster(committee(NETWORK, IntStream.range(0, size)), Hash.ZERO, addresses);
  }

  /** A roster's ports lie unbound for a while, and on 127.0.0.1 any process could take one. */
  private static InetAddress ownLoopback() throws IOException {
    long pid = ProcessHandle.current().pid();
    return InetAddress.getByAddress(
        new byte[] {127, (byte) (1 + (pid >> 16)), (byte) (pid >> 8), (byte) pid});
  }

  Station start() {
    return start((peer, frame) -> arrivals.add(new Arrival(peer, Bytes.wrap(frame))));
  }

  Station start(Network.Receiver receiver) {
    loop.after(0, () -> mesh.start(receiver));
    return this;
  }

  <T> T onLoop(Callable<T> question) throws Exception {
    return loop.eventLoop().submit(question).get(PATIENCE_SECONDS, SECONDS);
  }

  /** Returns once the loop has done what it was given, and has then looked at its sockets. */
  void settle() throws Exception {
    for (int turn = 0; turn < 3; turn++) {
      loop.eventLoop().schedule(() -> {}, 0, SECONDS).get(PATIENCE_SECONDS, SECONDS);
    }
  }

  void send(int peer, byte[] frame) {
    loop.after(0, () -> mesh.send(peer, frame));
  }

  /** Sends a frame each millisecond, from the moment that there is a link. */
  void sendWhileLinked(int peer, int count) {
    loop.after(
        1_000,
        () -> {
          int left = mesh.isLinked(peer) ? count - 1 : count;
          mesh.send(peer, new byte[1]);
          if (left > 0) {
            sendWhileLinked(peer, left);
          }
        });
  }

  void awaitLinked(int peer, boolean linked) throws Exception {
    await(() -> onLoop(() -> mesh.isLinked(peer)) == linked);
  }

  /** Sends until a copy arrives, since there may be no link yet. */
  void reach(int peer, Station other) throws Exception {
    await(
        () -> {
          send(peer, new byte[] {1});
          return other.arrivals.poll() != null;
        });
  }

  static void await(Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + SECONDS.toNanos(PATIENCE_SECONDS);
    while (!condition.call()) {
      if (System.nanoTime() - deadline > 0) {
        throw new AssertionError("the condition never held");
      }
      Thread.sleep(10);
    }
  }

  @Override
  public void close() {
    loop.close();
    loop.awaitClosed();
  }
}

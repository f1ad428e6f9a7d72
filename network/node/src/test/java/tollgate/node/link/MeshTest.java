package tollgate.node.link;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tollgate.node.link.Station.PATIENCE_SECONDS;
import static tollgate.node.link.Station.key;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.logging.Logger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.host.Network;
import tollgate.node.host.SetupException;
import tollgate.node.link.Station.Arrival;

class MeshTest {
  private static final Logger LINKS = Logger.getLogger("tollgate.links");

  private final List<AutoCloseable> opened = new ArrayList<>();
  private final Queue<String> log = new ConcurrentLinkedQueue<>();

  @BeforeEach
  void captureLog() {
    LINKS.setFilter(event -> !log.add(event.getMessage()));
  }

  @AfterEach
  void closeAll() throws Exception {
    LINKS.setFilter(null);
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  @Test
  void validatorsThatStartTogetherLoseNothingThoughTheirDialsCross() throws Exception {
    int size = 7;
    int framesEach = 200;
    Roster roster = Station.roster(size);
    List<Station> all = IntStream.range(0, size).mapToObj(i -> station(roster, i)).toList();
    all.forEach(Station::start);
    for (int from = 0; from < size; from++) {
      for (int to = 0; to < size; to++) {
        if (from != to) {
          all.get(from).sendWhileLinked(to, framesEach);
        }
      }
    }
    for (Station station : all) {
      Station.await(() -> station.arrivals.size() == (size - 1) * framesEach);
    }
    assertThat(log).noneMatch(line -> line.contains("lost"));
  }

  @Test
  void aSuccessorTakesItsPortOnceTheLeaverLetsGo() throws Exception {
    Roster roster = Station.roster(2);
    InetSocketAddress shared = roster.addresses().get(0);
    Station successor = station(roster, 1);
    try (var _ = new ServerSocket(shared.getPort(), 1, shared.getAddress())) {
      successor.loop.after(0, () -> successor.mesh.bind(shared));
      successor.loop.after(0, () -> successor.mesh.startAccepting((_, _) -> {}));
      Station.await(() -> successor.halt.isDone() || log.toString().contains("cannot listen"));
      assertThat(successor.halt).isNotDone();
    }

    var swapped = new Roster(roster.committee(), Hash.ZERO, roster.addresses().reversed());
    station(swapped, 0).start().awaitLinked(1, true);
  }

  @Test
  void framesOfEverySizeArriveWholeAndInOrder() throws Exception {
    List<Station> pair = linkedPair(Station.roster(2));
    SplittableRandom random = new SplittableRandom(1);
    List<Arrival> sent = new ArrayList<>();
    for (int size : List.of(0, 1, 16_378, 3, 16_384, Network.FRAME_BYTES_MAX, 200, 70_000, 0)) {
      byte[] frame = new byte[size];
      random.nextBytes(frame);
      sent.add(new Arrival(0, Bytes.wrap(frame)));
      pair.get(0).send(1, frame);
    }
    Station.await(() -> pair.get(1).arrivals.size() == sent.size());
    assertThat(List.copyOf(pair.get(1).arrivals).equals(sent)).isTrue();
  }

  @Test
  void aRestartedValidatorLinksAgainWhicheverSideItIs() throws Exception {
    Roster roster = Station.roster(2);
    List<Station> pair = new ArrayList<>(linkedPair(roster));
    for (int restarted : List.of(0, 1)) {
      pair.get(restarted).close();
      pair.get(1 - restarted).awaitLinked(restarted, false);
      pair.set(restarted, station(roster, restarted).start());
      pair.get(1 - restarted).reach(restarted, pair.get(restarted));
    }
  }

  @Test
  void twoProcessesWithOneKeyAreNoticedAndBothAreReached() throws Exception {
    Roster roster = Station.roster(2);
    Station peer = station(roster, 0);
    peer.start(
        new Network.Receiver() {
          @Override
          public void onFrame(int from, byte[] frame) {}

          @Override
          public void onTwin(int twin) {
            peer.mesh.send(twin, new byte[] {7});
          }
        });
    Station first = station(roster, 1).start();
    Station second = keep(new Station(roster, key(1), elsewhere())).start();
    Station.await(() -> !first.arrivals.isEmpty() && !second.arrivals.isEmpty());
    assertThat(first.arrivals).containsOnly(new Arrival(0, Bytes.wrap(new byte[] {7})));
  }

  @Test
  void restartsAreNotTakenForTwins() {
    Processes processes = new Processes(1);
    for (String process : List.of("a", "a", "b", "a", "c", "d", "e", "e")) {
      processes.onLinked(0, Hash.ofText(process));
      assertThat(processes.areTwins(0)).isFalse();
    }
  }

  @Test
  void aNewLinkReplacesOneWhoseOtherEndWentSilent() throws Exception {
    Roster roster = Station.roster(2);
    List<Station> pair = linkedPair(roster);
    freeze(pair.get(1));
    Station reborn = keep(new Station(roster, key(1), elsewhere())).start();
    pair.get(0).reach(1, reborn);
    assertThat(pair.get(1).arrivals).isEmpty();
  }

  @Test
  void aPeerThatStopsReadingFillsOneQueueAndThenLosesItsLink() throws Exception {
    List<Station> pair = linkedPair(Station.roster(2));
    freeze(pair.get(1));
    byte[] frame = new byte[1 << 20];
    for (int i = 0; i < 100; i++) {
      pair.get(0).send(1, frame);
    }
    awaitLog("whose queue is full");
    pair.get(0).awaitLinked(1, false);
  }

  @Test
  void aPausedPeerIsFoundSilentThoughItsLinkStays() throws Exception {
    List<Station> pair = linkedPair(Station.roster(2));
    Station watcher = pair.get(0);
    pair.get(1).reach(0, watcher);
    freeze(pair.get(1));
    Station.await(() -> watcher.onLoop(() -> watcher.mesh.isSilent(1)));
    assertThat(watcher.onLoop(() -> watcher.mesh.isLinked(1))).isTrue();
    opened.getFirst().close();
    Station.await(() -> watcher.onLoop(() -> !watcher.mesh.isSilent(1)));
  }

  /** Each frame burns 100 ms, and fills a read. Two seconds are saved up, and then half accrues. */
  @Test
  void aMemberGetsNoMoreThanItsShareOfTheLoop() throws Exception {
    Roster roster = Station.roster(2);
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    CountDownLatch unread = new CountDownLatch(60);
    Station flooder = keep(new Station(roster, key(1), elsewhere()));
    byte[] frame = new byte[32 << 10];
    station(roster, 0)
        .start(
            (_, _) -> {
              // One frame waits at a time. A socket that stays full for 5 s breaks, as on a busy
              // machine.
              flooder.send(0, frame);
              long untilNanos = threads.getCurrentThreadCpuTime() + 100_000_000;
              while (threads.getCurrentThreadCpuTime() < untilNanos) {
                Thread.onSpinWait();
              }
              unread.countDown();
            });
    flooder.start().awaitLinked(0, true);
    long begunNanos = System.nanoTime();
    flooder.send(0, frame);
    assertThat(unread.await(2 * PATIENCE_SECONDS, SECONDS)).isTrue();
    assertThat(System.nanoTime() - begunNanos).isGreaterThan(SECONDS.toNanos(7));
  }

  @Test
  void aStrangerCannotJoin() throws Exception {
    Roster roster = Station.roster(2);
    Roster forged =
        new Roster(
            Station.committee(Station.NETWORK, IntStream.of(0, 9)), Hash.ZERO, roster.addresses());
    expectRefusal(roster, forged, 9, key(9).identity() + " is not in the committee");
  }

  @Test
  void aMemberCannotJoinFromAnotherNetwork() throws Exception {
    Roster roster = Station.roster(2);
    Hash other = Hash.ofText("other");
    Roster foreign =
        new Roster(Station.committee(other, IntStream.of(0, 1)), Hash.ZERO, roster.addresses());
    expectRefusal(roster, foreign, 1, "it belongs to network ");
  }

  @Test
  void connectionsThatSayNothingAreLimitedAndCannotCutAValidatorOff() throws Exception {
    Roster roster = Station.roster(2);
    Station besieged = station(roster, 0).start();
    for (int i = 0; i < Mesh.ACCEPTED_HANDSHAKES_MAX; i++) {
      connect(roster.addresses().get(0));
    }
    assertThat(isClosedByPeer(connect(roster.addresses().get(0)))).isTrue();
    besieged.reach(1, station(roster, 1).start());
  }

  @Test
  void andTheOldestGivesWayToAPeerThatCannotBeDialed() throws Exception {
    Roster roster = Station.roster(2);
    Station besieged = station(roster, 0).start();
    for (int i = 0; i < Mesh.ACCEPTED_HANDSHAKES_MAX; i++) {
      connect(roster.addresses().get(0));
    }
    besieged.reach(1, keep(new Station(roster, key(1), elsewhere())).start());
    awaitLog("others were waiting");
  }

  @Test
  void junkInPlaceOfTlsIsShutOut() throws Exception {
    Roster roster = Station.roster(2);
    Station station = station(roster, 0).start();
    Socket socket = connect(roster.addresses().get(0));
    socket.getOutputStream().write(Bytes.ofText("GET / HTTP/1.1\r\n\r\n").array());
    assertThat(isClosedByPeer(socket)).isTrue();
    assertThat(station.halt).isNotDone();
  }

  @Test
  void theEndOfTlsIsTheEndOfItsSocket() throws Exception {
    Roster roster = Station.roster(2);
    station(roster, 0).start();
    Socket socket = connect(roster.addresses().get(0));
    SslHandler tls = new Tls().newHandler(true, ByteBufAllocator.DEFAULT);
    EmbeddedChannel client = new EmbeddedChannel(tls);
    byte[] bytes = new byte[5 + 0x4000];
    while (!tls.handshakeFuture().isDone()) {
      relay(client, socket);
      client.writeInbound(Unpooled.copiedBuffer(bytes, 0, socket.getInputStream().read(bytes)));
    }
    tls.closeOutbound();
    relay(client, socket);

    System.arraycopy(new byte[] {23, 3, 3, 0x40, 0}, 0, bytes, 0, 5);
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 2_000; i++) {
                socket.getOutputStream().write(bytes);
              }
            })
        .isInstanceOf(IOException.class);
  }

  private static void relay(EmbeddedChannel from, Socket to) throws IOException {
    for (ByteBuf next; (next = from.readOutbound()) != null; next.release()) {
      next.readBytes(to.getOutputStream(), next.readableBytes());
    }
  }

  @Test
  void connectionsThatHaveEndedAreNotKeptInMemory() throws Exception {
    int count = 500;
    Roster roster = Station.roster(2);
    station(roster, 0).start();
    long before = liveLinks();
    for (int i = 0; i < count; i++) {
      try (Socket socket = connect(roster.addresses().get(0))) {
        socket.shutdownOutput();
        assertThat(isClosedByPeer(socket)).isTrue();
      }
    }
    assertThat(liveLinks() - before).isLessThan(count / 10);
  }

  @Test
  void anExceptionFromTheReceiverHalts() throws Exception {
    Roster roster = Station.roster(2);
    RuntimeException bug = new IllegalStateException("bug");
    Station broken =
        station(roster, 0)
            .start(
                (_, _) -> {
                  throw bug;
                });
    Station sender = station(roster, 1).start();
    Station.await(
        () -> {
          sender.send(0, new byte[1]);
          return broken.halt.isDone();
        });
    assertThat(broken.halt.get(PATIENCE_SECONDS, SECONDS)).isSameAs(bug);
  }

  @Test
  void aTakenPortIsNamed() throws Exception {
    Roster roster = Station.roster(2);
    InetSocketAddress taken = roster.addresses().get(0);
    Station first = station(roster, 0);
    assertThatThrownBy(() -> new Mesh(first.loop, roster, key(0), new KeptLinks()).bind(taken))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining(":" + taken.getPort());
  }

  private void expectRefusal(Roster roster, Roster others, int key, String reason)
      throws Exception {
    Station honest = station(roster, 0).start();
    Station outsider = keep(new Station(others, key(key), elsewhere())).start();
    Station.await(
        () -> {
          outsider.send(0, new byte[1]);
          return log.stream().anyMatch(line -> line.contains(reason));
        });
    assertThat(honest.onLoop(() -> honest.mesh.isLinked(1))).isFalse();
    assertThat(honest.arrivals).isEmpty();
  }

  /** Only one side can dial, so no links cross and frames keep their order. */
  private List<Station> linkedPair(Roster roster) throws Exception {
    Station first = station(roster, 0).start();
    Station second = keep(new Station(roster, key(1), elsewhere())).start();
    first.awaitLinked(1, true);
    second.awaitLinked(0, true);
    return List.of(first, second);
  }

  private void freeze(Station station) throws InterruptedException {
    CountDownLatch frozen = new CountDownLatch(1);
    CountDownLatch thaw = new CountDownLatch(1);
    opened.addFirst(thaw::countDown);
    station
        .loop
        .eventLoop()
        .submit(
            () -> {
              frozen.countDown();
              return thaw.await(2 * PATIENCE_SECONDS, SECONDS);
            });
    frozen.await();
  }

  /** The two swap seats, and no one could dial the addresses that the new roster gives. */
  @Test
  void aLinkOutlivesAHandoverAndNoFrameCrossesOrIsLost() throws Exception {
    Roster old = Station.roster(2);
    List<Station> pair = linkedPair(old);
    Station first = pair.get(0);
    Station second = pair.get(1);
    Committee swapped =
        Committee.of(new Domain(Station.NETWORK, 1), old.committee().members().reversed());
    Roster next = new Roster(swapped, Hash.ZERO, Station.roster(2).addresses());

    // Their features have come before this.
    second.send(0, new byte[] {0});
    first.arrivals.take();

    var gone = new CompletableFuture<Integer>();
    second.loop.after(
        0, () -> second.mesh.exchange(new Tidings(List.of(), _ -> {}, gone::complete)));
    second.settle();
    var firsts = first.moveTo(next);
    assertThat(gone).succeedsWithin(Duration.ofSeconds(Station.PATIENCE_SECONDS)).isEqualTo(0);
    second.send(0, new byte[100_000]);
    Bytes early = Bytes.wrap(new byte[1 << 20]);
    first.send(0, early.array());
    first.settle();
    second.settle();
    var seconds = second.moveTo(next);

    first.send(0, new byte[] {1});
    second.send(1, new byte[] {2});
    assertThat(seconds.take()).isEqualTo(new Arrival(1, early));
    assertThat(seconds.take()).isEqualTo(new Arrival(1, Bytes.wrap(new byte[] {1})));
    assertThat(firsts.take()).isEqualTo(new Arrival(0, Bytes.wrap(new byte[] {2})));
    assertThat(first.arrivals).isEmpty();
    assertThat(second.arrivals).isEmpty();
  }

  @Test
  void aKeptLinkWhosePeerHasDiedIsDialedAgain() throws Exception {
    Roster roster = Station.roster(2);
    Station first = station(roster, 0).start();
    Station second = station(roster, 1).start();
    first.awaitLinked(1, true);
    first.moveTo(roster);
    second.close();
    Station restarted = station(roster, 1);
    restarted.loop.after(0, () -> restarted.mesh.startAccepting((_, _) -> {}));
    restarted.awaitLinked(0, true);
  }

  private void awaitLog(String words) throws Exception {
    Station.await(() -> log.stream().anyMatch(line -> line.contains(words)));
  }

  private Station station(Roster roster, int member) {
    return keep(new Station(roster, key(member), roster.addresses().get(member)));
  }

  private Socket connect(InetSocketAddress address) throws IOException {
    return keep(new Socket(address.getAddress(), address.getPort()));
  }

  /** Counts them in the JVM's histogram of the heap, which it collects first. */
  private static long liveLinks() throws JMException {
    Object histogram =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcClassHistogram",
                new Object[] {new String[0]},
                new String[] {String[].class.getName()});
    Matcher row =
        Pattern.compile("(\\d+) +\\d+ +" + Link.class.getName() + "\\s").matcher("" + histogram);
    return row.find() ? Long.parseLong(row.group(1)) : 0;
  }

  private static InetSocketAddress elsewhere() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  private static boolean isClosedByPeer(Socket socket) throws IOException {
    socket.setSoTimeout(10_000);
    try {
      return socket.getInputStream().readAllBytes().length < 100;
    } catch (SocketException reset) {
      return true;
    }
  }

  private <T extends AutoCloseable> T keep(T resource) {
    opened.add(resource);
    return resource;
  }
}

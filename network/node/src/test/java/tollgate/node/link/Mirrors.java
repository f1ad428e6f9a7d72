package tollgate.node.link;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.crypto.ValidatorKey;
import tollgate.host.Network;
import tollgate.node.config.Addresses;
import tollgate.node.config.ValidatorKeyFile;
import tollgate.node.host.ThreadLoop;
import tollgate.schema.NetworkFile;

/**
 * Plays all of a committee but its last member, so that one machine shows what a cold start among a
 * thousand costs one real validator. Each mirror links to that one alone and returns its frames: in
 * a committee of equals, a validator gets what it sends. It prints each second's frames by tag.
 *
 * <p>Arguments: a host folder with the mirrors' keys, and how many of them dial each second, from
 * the first frame on. It is run by hand, and is not a test.
 */
final class Mirrors {
  private static final Logger LINKS = Logger.getLogger("tollgate.links");
  private static final int LOOPS = 4;

  private final List<ThreadLoop> loops =
      Stream.generate(() -> new ThreadLoop(Throwable::printStackTrace)).limit(LOOPS).toList();
  private final Map<Byte, Integer> framesByTag = new ConcurrentSkipListMap<>();
  private final CompletableFuture<Void> firstFrame = new CompletableFuture<>();
  private final Path folder;
  private final Roster roster;
  private final int real;

  private Mirrors(Path folder) throws IOException {
    this.folder = folder;
    NetworkFile network = NetworkFile.read(folder.resolve(NetworkFile.NAME));
    List<InetSocketAddress> addresses =
        network.validators().stream().map(seat -> Addresses.parse(seat.peer())).toList();
    roster = new Roster(network.newCommittee(), network.fingerprint(), addresses);
    real = addresses.size() - 1;
  }

  public static void main(String[] args) throws Exception {
    LINKS.setLevel(Level.OFF);
    Mirrors all = new Mirrors(Path.of(args[0]));
    long gapMicros = 1_000_000 / Integer.parseInt(args[1]);
    IntStream.range(0, all.real).parallel().forEach(member -> all.play(member, gapMicros));
    System.out.println("listening");
    all.firstFrame.join();
    for (int second = 1; ; second++) {
      Thread.sleep(1_000);
      System.out.println(second + " s: " + all.framesByTag);
      all.framesByTag.clear();
    }
  }

  private void play(int member, long gapMicros) {
    ThreadLoop loop = loops.get(member % LOOPS);
    Mesh mesh = new Mesh(loop, roster, key(member));
    mesh.bind(Addresses.resolve(roster.addresses().get(member)));
    Network.Receiver mirror =
        (peer, frame) -> {
          firstFrame.complete(null);
          framesByTag.merge(frame[0], 1, Integer::sum);
          mesh.send(peer, frame);
        };
    loop.after(0, () -> mesh.startAccepting(mirror));
    // A real peer dials those whose caller it is before the others.
    long turn = (member + (Dialer.isCaller(member, real) ? 0 : real)) / 2;
    var _ =
        firstFrame.thenRun(
            () -> loop.after(turn * gapMicros, () -> mesh.startDialing(IntStream.of(real))));
  }

  private ValidatorKey key(int member) {
    try {
      return ValidatorKeyFile.read(folder.resolve("validator-" + member + ".key"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

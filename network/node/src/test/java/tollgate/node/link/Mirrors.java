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
 * <p>Its argument is a host folder with the mirrors' keys. It is run by hand, and is not a test.
 */
final class Mirrors {
  private static final Logger LINKS = Logger.getLogger("tollgate.links");

  private final ThreadLoop loop = new ThreadLoop(Throwable::printStackTrace);

  /** Shared, so that the mirrors together dial as one validator would. */
  private final DialPace pace = new DialPace(loop);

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
    IntStream.range(0, all.real).parallel().forEach(all::play);
    System.out.println("listening");
    all.firstFrame.join();
    for (int second = 1; ; second++) {
      Thread.sleep(1_000);
      System.out.println(second + " s: " + all.framesByTag);
      all.framesByTag.clear();
    }
  }

  private void play(int member) {
    Mesh mesh = new Mesh(loop, roster, key(member), new KeptLinks(), pace);
    mesh.bind(Addresses.resolve(roster.addresses().get(member)));
    Network.Receiver mirror =
        (peer, frame) -> {
          firstFrame.complete(null);
          framesByTag.merge(frame[0], 1, Integer::sum);
          mesh.send(peer, frame);
        };
    loop.after(0, () -> mesh.startAccepting(mirror));
    if (Dialer.isCaller(member, real)) {
      var _ = firstFrame.thenRun(() -> mesh.startDialing(IntStream.of(real)));
    }
  }

  private ValidatorKey key(int member) {
    try {
      return ValidatorKeyFile.read(folder.resolve("validator-" + member + ".key"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

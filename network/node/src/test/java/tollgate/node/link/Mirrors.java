package tollgate.node.link;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import tollgate.crypto.Committee;
import tollgate.host.Network;
import tollgate.node.config.Addresses;
import tollgate.node.config.ValidatorKeyFile;
import tollgate.node.host.ThreadLoop;
import tollgate.schema.NetworkFile;

/**
 * Plays all of a committee but validator 0, so that one machine shows what a cold start among a
 * thousand costs one validator. Each member links to validator 0 alone and returns its frames: in a
 * committee of equals, a validator gets what it sends. It prints the frames of each second by tag.
 *
 * <p>Arguments: a host folder with the others' keys, and seconds. It is run by hand.
 */
final class Mirrors {
  private static final Logger LINKS = Logger.getLogger("tollgate.links");
  private static final int LOOPS = 4;

  private Mirrors() {}

  public static void main(String[] args) throws Exception {
    LINKS.setLevel(Level.OFF);
    Path folder = Path.of(args[0]);
    NetworkFile network = NetworkFile.read(folder.resolve(NetworkFile.NAME));
    Committee committee = network.newCommittee();
    List<InetSocketAddress> addresses =
        network.validators().stream().map(seat -> Addresses.parse(seat.peer())).toList();
    Roster roster = new Roster(committee, network.fingerprint(), addresses.subList(0, 1));
    List<ThreadLoop> loops =
        Stream.generate(() -> new ThreadLoop(Throwable::printStackTrace)).limit(LOOPS).toList();
    Map<Byte, Integer> framesByTag = new ConcurrentSkipListMap<>();
    List<Runnable> starts = new ArrayList<>();
    for (int member = 1; member < committee.size(); member++) {
      ThreadLoop loop = loops.get(member % LOOPS);
      Path key = folder.resolve("validator-" + member + ".key");
      Mesh mesh = new Mesh(loop, roster, ValidatorKeyFile.read(key));
      mesh.bind(Addresses.resolve(addresses.get(member)));
      Network.Receiver mirror =
          (peer, frame) -> {
            framesByTag.merge(frame[0], 1, Integer::sum);
            mesh.send(peer, frame);
          };
      starts.add(() -> loop.after(0, () -> mesh.start(mirror)));
    }
    starts.forEach(Runnable::run);
    for (int second = 1; second <= Integer.parseInt(args[1]); second++) {
      Thread.sleep(1_000);
      System.out.println(second + " s: " + framesByTag);
      framesByTag.clear();
    }
  }
}

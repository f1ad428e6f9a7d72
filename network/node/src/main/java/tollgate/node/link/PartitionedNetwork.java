package tollgate.node.link;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import tollgate.codec.MalformedException;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.TextFile;

/**
 * For development: loses the frames that would cross a partition. While the partition file exists,
 * it lists the validators on one side, and all others are on the other.
 */
public final class PartitionedNetwork implements Network {
  static final long POLL_MICROS = 100_000;

  private static final System.Logger LOG = System.getLogger("tollgate.links");
  private static final String FORMAT = "tollgate-partition";
  private static final int VERSION = 1;

  private final Network wire;
  private final Loop loop;
  private final Path file;
  private final int self;
  private Set<Integer> side = Set.of();
  private long changedMicros;

  public PartitionedNetwork(Network wire, Loop loop, Path file, int self) {
    this.wire = wire;
    this.loop = loop;
    this.file = file;
    this.self = self;
    loop.after(0, this::poll);
  }

  /** Cuts these validators off from the others, in place of any earlier partition. */
  public static void write(Path file, Set<Integer> side) throws IOException {
    Object json = Json.object("format", FORMAT, "version", VERSION, "side", new TreeSet<>(side));
    TextFile.replace(file, Json.toText(json) + "\n");
  }

  @Override
  public void send(int peer, byte[] frame) {
    if (!isAcross(peer)) {
      wire.send(peer, frame);
    }
  }

  @Override
  public boolean understands(int peer, int kind) {
    return wire.understands(peer, kind);
  }

  /** As on a real wire, a link seems up for a while after it is cut. */
  @Override
  public boolean isSilent(int peer) {
    return wire.isSilent(peer);
  }

  @Override
  public boolean isLinked(int peer) {
    return wire.isLinked(peer)
        && !(isAcross(peer)
            && loop.nowMicros() - changedMicros > Deadlines.SILENCE_MILLIS_MIN * 1_000L);
  }

  private boolean isAcross(int peer) {
    return !side.isEmpty() && side.contains(peer) != side.contains(self);
  }

  private void poll() {
    Set<Integer> found = Files.exists(file) ? read() : Set.of();
    if (!found.equals(side)) {
      side = found;
      changedMicros = loop.nowMicros();
      LOG.log(Level.INFO, side.isEmpty() ? "partition healed" : "partition cuts off " + side);
    }
    loop.after(POLL_MICROS, this::poll);
  }

  private Set<Integer> read() {
    try {
      return JsonValue.read(file, PartitionedNetwork::readSide);
    } catch (NoSuchFileException e) {
      return Set.of();
    } catch (MalformedException e) {
      LOG.log(Level.WARNING, "ignoring " + e.getMessage());
      return side;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Set<Integer> readSide(JsonValue json) {
    return new TreeSet<>(json.checkFormat(FORMAT, VERSION).get("side").list(i -> (int) i.nat()));
  }
}

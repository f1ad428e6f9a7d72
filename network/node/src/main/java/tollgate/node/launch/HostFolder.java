package tollgate.node.launch;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.node.config.Addresses;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.node.host.SetupException;
import tollgate.schema.NetworkFile;
import tollgate.schema.NetworkFile.Seat;
import tollgate.validator.history.Retention;

/**
 * One machine's share of an {@link Inventory}: the network file and its validators' keys. The
 * folder is only read. Data, and logs with process ids, go where the operator says.
 */
public final class HostFolder {
  private static final String EVERY_ADDRESS = "0.0.0.0";

  /**
   * How to run the validators.
   *
   * @param listen the address to listen on
   * @param coresEach how many cores to pin each validator to, or 0 to pin none
   */
  public record Options(
      Path data, String listen, int coresEach, boolean archive, boolean regionDelays) {}

  private final Path folder;
  private final NetworkFile network;
  private final List<Integer> indexes;

  public HostFolder(Path folder) throws IOException {
    this.folder = folder.toRealPath();
    network = NetworkFile.read(folder.resolve(NetworkFile.NAME));
    indexes =
        IntStream.range(0, network.validators().size())
            .filter(index -> Files.exists(keyFile(folder, index)))
            .boxed()
            .toList();
    if (indexes.isEmpty()) {
      throw new SetupException(
          "no-keys", folder + " has no validator's key. Name this machine's folder under hosts/.");
    }
  }

  static Path keyFile(Path folder, int index) {
    return folder.resolve(ValidatorProcess.nameOf(index) + ".key");
  }

  /** Formats the disks of a network that has never run, and returns their folders. */
  public List<Path> format(Path data) throws IOException {
    List<Path> formatted = new ArrayList<>();
    for (int index : indexes) {
      NodeConfig config = config(index, new Options(data, EVERY_ADDRESS, 0, false, false));
      NodeFiles.read(config, network).format();
      formatted.add(config.data());
    }
    return formatted;
  }

  /** Starts the validators that are not running, and does not wait. */
  public Fleet start(Path logs, Options options, Class<?> main) throws IOException {
    List<Integer> cores = options.coresEach() == 0 ? List.of() : allowedCores();
    if (cores.size() < (long) options.coresEach() * indexes.size()) {
      throw new SetupException(
          "too-few-cores",
          "%d validators cannot each have %d of this machine's %d cores"
              .formatted(indexes.size(), options.coresEach(), cores.size()));
    }
    Path real = Files.createDirectories(logs).toRealPath();
    for (int index : indexes) {
      ValidatorProcess validator = validator(real, index, options.listen());
      if (!validator.isRunning()) {
        Files.createDirectories(validator.folder());
        Files.writeString(validator.configFile(), config(index, options).toText());
      }
    }
    Fleet fleet = fleet(logs);
    int firstCore = 0;
    for (ValidatorProcess validator : fleet.validators()) {
      fleet.start(validator, main, cores.subList(firstCore, firstCore + options.coresEach()));
      firstCore += options.coresEach();
    }
    return fleet;
  }

  /** The validators that were started with this log folder. */
  public Fleet fleet(Path logs) throws IOException {
    Path real = logs.toRealPath();
    List<ValidatorProcess> validators = new ArrayList<>();
    for (int index : indexes) {
      NodeConfig config = NodeConfig.read(validator(real, index, EVERY_ADDRESS).configFile());
      String listen =
          config.listen().api().map(InetSocketAddress::getHostString).orElse(EVERY_ADDRESS);
      validators.add(validator(real, index, listen));
    }
    return new Fleet(validators);
  }

  private ValidatorProcess validator(Path logs, int index, String listen) {
    Seat seat = network.validators().get(index);
    String host = listen.equals(EVERY_ADDRESS) ? LoopbackPorts.HOST : listen;
    URI api = URI.create("http://" + Addresses.toText(at(host, Addresses.of(seat.api()))));
    return new ValidatorProcess(
        index, seat.member().region(), api, logs.resolve(ValidatorProcess.nameOf(index)));
  }

  private NodeConfig config(int index, Options options) {
    Seat seat = network.validators().get(index);
    return new NodeConfig(
        folder.resolve(NetworkFile.NAME),
        keyFile(folder, index),
        options.data().toAbsolutePath().resolve(ValidatorProcess.nameOf(index)),
        new NodeConfig.Listen(
            Optional.of(at(options.listen(), Addresses.parse(seat.peer()))),
            Optional.of(at(options.listen(), Addresses.of(seat.api()))),
            Optional.empty()),
        options.archive() ? Retention.ARCHIVE : Retention.STANDARD,
        Optional.empty(),
        new NodeConfig.Development(options.regionDelays(), Optional.empty()));
  }

  private static InetSocketAddress at(String host, InetSocketAddress listed) {
    return Addresses.parse(host + ":" + listed.getPort());
  }

  /** The cores that this process may use, from a list such as {@code 0-3,8}. */
  private static List<Integer> allowedCores() throws IOException {
    String label = "Cpus_allowed_list:";
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith(label))
        .flatMap(line -> Stream.of(line.substring(label.length()).strip().split(",")))
        .map(range -> Stream.of(range.split("-")).map(Integer::valueOf).toList())
        .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed())
        .toList();
  }
}

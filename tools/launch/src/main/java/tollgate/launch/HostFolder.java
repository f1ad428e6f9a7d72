package tollgate.launch;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.node.config.Addresses;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.node.config.ValidatorKeyFile;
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

  private static final String KEY_ENDING = ".key";

  private final Path folder;
  private final NetworkFile network;

  /** By the name of the key's file, which also names its data and logs, and never changes. */
  private final Map<String, Tenure> tenures = new TreeMap<>();

  public HostFolder(Path folder) throws IOException {
    this.folder = folder.toRealPath();
    network = NetworkFile.read(folder.resolve(NetworkFile.NAME));
    for (Path file : Folders.entries(folder)) {
      String name = String.valueOf(file.getFileName());
      if (name.endsWith(KEY_ENDING)) {
        Tenure.of(ValidatorKeyFile.read(file).identity(), network)
            .ifPresent(it -> tenures.put(name.substring(0, name.lastIndexOf('.')), it));
      }
    }
    if (tenures.isEmpty()) {
      throw new SetupException(
          "no-keys", folder + " has no validator's key. Name this machine's folder under hosts/.");
    }
  }

  static Path keyFile(Path folder, int index) {
    return folder.resolve(ValidatorProcess.nameOf(index) + KEY_ENDING);
  }

  /** The names of the keys that are in the last committee of the folder's network file. */
  public List<String> members() {
    return tenures.entrySet().stream()
        .filter(named -> !named.getValue().hasLeft())
        .sorted(Comparator.comparingInt(named -> named.getValue().index()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Formats the disks of keys that have never run, and returns their folders. */
  public List<Path> format(Path data, List<String> names) throws IOException {
    List<Path> formatted = new ArrayList<>();
    for (String name : names) {
      NodeConfig config = config(name, new Options(data, EVERY_ADDRESS, 0, false, false));
      NodeFiles.read(config, network).format();
      formatted.add(config.data());
    }
    return formatted;
  }

  /** Starts the validators that are not running, and does not wait. */
  public Fleet start(Path logs, Options options, Class<?> main) throws IOException {
    List<Integer> cores = options.coresEach() == 0 ? List.of() : allowedCores();
    if (cores.size() < (long) options.coresEach() * members().size()) {
      throw new SetupException(
          "too-few-cores",
          "%d validators cannot each have %d of this machine's %d cores"
              .formatted(members().size(), options.coresEach(), cores.size()));
    }
    Path real = Files.createDirectories(logs).toRealPath();
    for (String name : members()) {
      ValidatorProcess validator = validator(real, name, options.listen());
      if (!validator.isRunning()) {
        Files.createDirectories(validator.folder());
        Files.writeString(validator.configFile(), config(name, options).toText());
      }
    }
    Fleet fleet = fleet(logs);
    int firstCore = 0;
    for (ValidatorProcess validator : fleet.members()) {
      fleet.start(validator, main, cores.subList(firstCore, firstCore + options.coresEach()));
      firstCore += options.coresEach();
    }
    return fleet;
  }

  /** The validators that were started with this log folder. */
  public Fleet fleet(Path logs) throws IOException {
    Path real = logs.toRealPath();
    List<ValidatorProcess> validators = new ArrayList<>();
    for (String name : tenures.keySet()) {
      Path configFile = validator(real, name, EVERY_ADDRESS).configFile();
      if (Files.exists(configFile)) {
        var api = NodeConfig.read(configFile).listen().api();
        validators.add(
            validator(real, name, api.map(InetSocketAddress::getHostString).orElse(EVERY_ADDRESS)));
      }
    }
    if (validators.isEmpty()) {
      throw new SetupException(
          "never-started", "no validator of " + folder + " has logs in " + logs);
    }
    return new Fleet(validators);
  }

  private Tenure tenureOf(String name) {
    Tenure tenure = tenures.get(name);
    if (tenure == null) {
      throw new SetupException(
          "not-a-member",
          "%s has no validator's key named %s. If it joined later, run: committee follow"
              .formatted(folder, name + KEY_ENDING));
    }
    return tenure;
  }

  private ValidatorProcess validator(Path logs, String name, String listen) {
    Tenure tenure = tenureOf(name);
    String host = listen.equals(EVERY_ADDRESS) ? LoopbackPorts.HOST : listen;
    URI api = URI.create("http://" + Addresses.toText(at(host, Addresses.of(tenure.seat().api()))));
    return new ValidatorProcess(tenure, api, logs.resolve(name));
  }

  private NodeConfig config(String name, Options options) {
    Seat seat = tenureOf(name).seat();
    return new NodeConfig(
        folder.resolve(NetworkFile.NAME),
        folder.resolve(name + KEY_ENDING),
        options.data().toAbsolutePath().resolve(name),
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

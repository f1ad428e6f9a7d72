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
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tollgate.crypto.PublicKey;
import tollgate.node.config.Addresses;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.node.config.RetentionMark;
import tollgate.node.config.ValidatorKeyFile;
import tollgate.node.genesis.FirstBalances;
import tollgate.node.host.DataFolder;
import tollgate.node.host.SetupException;
import tollgate.schema.NetworkFile;
import tollgate.schema.Tenure;
import tollgate.schema.TextFile;
import tollgate.validator.history.Retention;

/**
 * One machine's share of an {@link Inventory}: the network file and its validators' keys. The
 * folder is only read. Data, and logs with process ids, go where the operator says.
 */
public final class HostFolder {
  private static final String EVERY_ADDRESS = "0.0.0.0";

  /**
   * How to run the validators. What is absent or false stays as each one's config file has it.
   *
   * @param listen the address to listen on
   * @param coresEach how many cores to pin each validator to, or 0 to pin none
   */
  public record Options(
      Path data,
      Optional<String> listen,
      int coresEach,
      boolean archive,
      boolean pruneArchive,
      boolean regionDelays,
      int followers,
      int firstFollowerPort) {}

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

  /** Formats the disks of keys that have never run, or none of them, and returns their folders. */
  public List<Path> format(Path data, List<String> names) throws IOException {
    List<NodeFiles> all = new ArrayList<>();
    for (String name : names) {
      all.add(NodeFiles.read(firstConfig(name, data), network));
      all.getLast().checkNeverRun();
    }
    FirstBalances.read(folder.resolve(NetworkFile.NAME), network.funding());
    for (NodeFiles files : all) {
      files.format();
    }
    return all.stream().map(files -> files.config().data()).toList();
  }

  /** Starts the members and the archives that are not running, and does not wait. */
  public Fleet start(Path logs, Options options, Class<?> main) throws IOException {
    List<Cores> cores = Cores.allowed().share(members().size(), options.coresEach());
    Path real = Files.createDirectories(logs).toRealPath();
    Map<String, NodeConfig> configs = new TreeMap<>();
    for (String name : members()) {
      Optional<NodeConfig> kept = keptConfig(real, name);
      if (kept.isEmpty()) {
        configs.put(name, updated(name, newConfig(real, name, options), options));
      } else if (validator(real, name, kept.get()).isRunning()) {
        checkAlreadyHas(name, kept.get(), options);
      } else {
        configs.put(name, updated(name, kept.get(), options));
      }
    }
    for (Map.Entry<Path, NodeConfig> own : followerConfigs(real, options).entrySet()) {
      Followers.prepare(own.getKey(), own.getValue());
    }
    for (Map.Entry<String, NodeConfig> named : configs.entrySet()) {
      Path own = Files.createDirectories(real.resolve(named.getKey()));
      TextFile.replace(own.resolve(NodeConfig.NAME), named.getValue().toText());
    }
    Fleet fleet = new Fleet(withConfigs(logs));
    followers(logs).listAt(fleet, options.followers());
    for (int i = 0; i < fleet.members().size(); i++) {
      fleet.start(fleet.members().get(i), main, cores.get(i));
    }
    startLeftArchives(fleet, real, options, main);
    return fleet;
  }

  /**
   * Those whose keys, data and ports are still theirs. A successor may have yet to fetch what no
   * one else has.
   */
  private void startLeftArchives(Fleet fleet, Path logs, Options options, Class<?> main)
      throws IOException {
    List<Integer> taken = members().stream().flatMap(it -> portsOf(tenureOf(it).seat())).toList();
    for (String name : tenures.keySet()) {
      NodeConfig config = keptConfig(logs, name).orElse(firstConfig(name, options.data()));
      Tenure tenure = tenureOf(name);
      if (tenure.hasLeft()
          && isArchive(logs, name, options)
          && !(DataFolder.isUnused(config.data())
              && DataFolder.isUnused(firstConfig(name, options.data()).data()))
          && portsOf(tenure.seat()).noneMatch(taken::contains)) {
        NodeConfig now = updated(name, config, options).asArchive();
        ValidatorProcess archive = validator(logs, name, now);
        if (!archive.isRunning()) {
          Files.createDirectories(archive.folder());
          TextFile.replace(archive.configFile(), now.toText());
          fleet.start(archive, main, Cores.NONE);
        }
      }
    }
  }

  /** The followers that were started with this log folder. */
  public Followers followers(Path logs) throws IOException {
    return new Followers(logs.toRealPath(), network);
  }

  /** Of those that are wanted or stopped, by their folders. The options hold as for validators. */
  private Map<Path, NodeConfig> followerConfigs(Path logs, Options options) throws IOException {
    Map<Path, NodeConfig> configs = new TreeMap<>();
    for (ValidatorProcess follower : followers(logs).fleet().members()) {
      NodeConfig kept = NodeConfig.readAsWritten(follower.configFile());
      InetSocketAddress api = kept.listen().api().orElseThrow();
      String host = options.listen().orElse(api.getHostString());
      if (!follower.isRunning()) {
        NodeConfig now = placed(kept, follower.folder(), options);
        checkHasData(Followers.PREFIX + follower.index(), follower.dataFolder(), now.data());
        configs.put(
            follower.folder(),
            options.listen().isEmpty() ? now : listening(now, host, api.getPort()));
      } else if (!host.equals(api.getHostString())) {
        throw alreadyRunning(Followers.PREFIX + follower.index());
      }
    }
    for (int index = 0; index < options.followers(); index++) {
      Path own = logs.resolve(Followers.PREFIX + index);
      if (!Files.exists(own.resolve(NodeConfig.NAME))) {
        NodeConfig first =
            placed(NodeConfig.beside(folder, NodeConfig.Development.OFF), own, options);
        configs.put(
            own, listening(first, hostOf(logs, options), options.firstFollowerPort() + index));
      }
    }
    return configs;
  }

  private NodeConfig placed(NodeConfig follower, Path own, Options options) {
    return follower
        .withNetwork(folder.resolve(NetworkFile.NAME))
        .withData(options.data().toAbsolutePath().resolve(own.getFileName()).normalize());
  }

  private static NodeConfig listening(NodeConfig follower, String host, int port) {
    return follower.following(
        follower.follow().orElse(NodeConfig.Follow.VALIDATORS),
        Addresses.parse(Addresses.checkHost(host) + ":" + port));
  }

  /** The address that is given, or else the one that the validators were given before. */
  private String hostOf(Path logs, Options options) throws IOException {
    for (String name : members()) {
      Optional<NodeConfig> kept = keptConfig(logs, name);
      if (kept.isPresent()) {
        return updated(name, kept.get().listen(), options.listen()).host().orElseThrow();
      }
    }
    return options.listen().orElse(EVERY_ADDRESS);
  }

  /** The validators that were started with this log folder. */
  public Fleet fleet(Path logs) throws IOException {
    List<ValidatorProcess> known = withConfigs(logs);
    for (String name : tenures.keySet()) {
      if (keptConfig(logs, name).isEmpty()) {
        checkIsNotRunning(name, known.getFirst().dataFolder().resolveSibling(name), logs);
      }
    }
    return new Fleet(known);
  }

  private void checkIsNotRunning(String name, Path data, Path logs) {
    Optional<ProcessHandle> process = LockHolder.of(data, tenureOf(name));
    if (process.isPresent()) {
      throw new SetupException(
          "config-lost",
          "%s runs, but has no config in %s, so nothing was done. First end it with: kill %d"
              .formatted(name, logs, process.get().pid()));
    }
  }

  private List<ValidatorProcess> withConfigs(Path logs) throws IOException {
    Path real = logs.toRealPath();
    List<ValidatorProcess> validators = new ArrayList<>();
    for (String name : tenures.keySet()) {
      keptConfig(real, name).ifPresent(config -> validators.add(validator(real, name, config)));
    }
    if (validators.isEmpty()) {
      throw new SetupException(
          "never-started", "no validator of " + folder + " has logs in " + logs);
    }
    return validators;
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

  private ValidatorProcess validator(Path logs, String name, NodeConfig config) {
    Tenure tenure = tenureOf(name);
    return new ValidatorProcess(tenure, localApi(config, tenure.seat()), logs.resolve(name));
  }

  /** Where this machine reaches the API. */
  static URI localApi(NodeConfig config, NetworkFile.Seat seat) {
    InetSocketAddress api = config.listen().apiOf(seat);
    String address =
        api.getHostString().equals(EVERY_ADDRESS)
            ? LoopbackPorts.HOST + ":" + api.getPort()
            : Addresses.toText(api);
    String scheme = config.listen().apiTls().isPresent() ? "https://" : "http://";
    return URI.create(scheme + address);
  }

  private static Optional<NodeConfig> keptConfig(Path logs, String name) throws IOException {
    Path file = logs.resolve(name).resolve(NodeConfig.NAME);
    return Files.exists(file) ? Optional.of(NodeConfig.read(file)) : Optional.empty();
  }

  private NodeConfig firstConfig(String name, Path data) {
    tenureOf(name);
    return new NodeConfig(
        folder.resolve(NetworkFile.NAME),
        folder.resolve(name + KEY_ENDING),
        data.toAbsolutePath().resolve(name).normalize(),
        NodeConfig.Listen.AS_LISTED,
        Retention.STANDARD,
        false,
        Optional.empty(),
        false,
        NodeConfig.Development.OFF,
        Optional.empty(),
        List.of());
  }

  /**
   * For a member with no config: an archive if it was one, or may succeed one. A successor can join
   * before the old one leaves.
   */
  private NodeConfig newConfig(Path logs, String name, Options options) throws IOException {
    NodeConfig config = firstConfig(name, options.data());
    boolean isArchive = RetentionMark.keepsAll(config);
    if (RetentionMark.isAbsent(config.data()) && !options.archive() && !options.pruneArchive()) {
      if (DataFolder.historyBytes(config.data()) > 0) {
        throw new SetupException(
            "maybe-an-archive",
            "%s is of an earlier release, and only its config says whether it is an archive's. Put that in %s, or give --archive or --prune-archive, which hold for all on this host"
                .formatted(config.data(), logs.resolve(name)));
      }
      PublicKey key = tenureOf(name).seat().member().identity();
      boolean isJoiner = network.withHandovers(List.of()).indexOf(key).isEmpty();
      for (String other : tenures.keySet()) {
        isArchive |= (isJoiner || tenureOf(other).hasLeft()) && isArchive(logs, other, options);
      }
    }
    return isArchive ? config.asArchive() : config;
  }

  private boolean isArchive(Path logs, String name, Options options) throws IOException {
    return RetentionMark.keepsAll(keptConfig(logs, name).orElse(firstConfig(name, options.data())));
  }

  /** A validator reads its config only as it starts. */
  private void checkAlreadyHas(String name, NodeConfig kept, Options options) {
    if ((options.archive() && !RetentionMark.keepsAll(kept))
        || (options.pruneArchive()
            && (RetentionMark.keepsAll(kept) || RetentionMark.isUndecided(kept)))
        || (options.regionDelays() && !kept.development().regionDelays())
        || !updated(name, kept.listen(), options.listen())
            .equals(updated(name, kept.listen(), Optional.empty()))) {
      throw alreadyRunning(name);
    }
  }

  private static SetupException alreadyRunning(String name) {
    return new SetupException(
        "already-running",
        name + " runs with other settings, so nothing was changed. First run: host stop");
  }

  private static void checkHasData(String name, Path before, Path now) {
    if (DataFolder.isUnused(now) && !DataFolder.isUnused(before)) {
      throw new SetupException(
          "data-elsewhere",
          "the data of %s is in %s, and %s has none. Correct --data, or move the old folder"
              .formatted(name, before, now));
    }
  }

  /** The command says where the files are. All else is the operator's, unless it is given anew. */
  private NodeConfig updated(String name, NodeConfig kept, Options options) {
    NodeConfig files = firstConfig(name, options.data());
    checkHasData(name, kept.data(), files.data());
    boolean isEnded = options.pruneArchive() && kept.retention().isArchive();
    return new NodeConfig(
        files.network(),
        files.key(),
        files.data(),
        updated(name, kept.listen(), options.listen()),
        options.archive() ? Retention.ARCHIVE : isEnded ? Retention.STANDARD : kept.retention(),
        !options.archive() && (options.pruneArchive() || kept.prunesArchive()),
        kept.switchWait(),
        kept.outwaitsSilence(),
        new NodeConfig.Development(
            options.regionDelays() || kept.development().regionDelays(),
            kept.development().partitionFile()),
        kept.follow(),
        kept.listedFollowers());
  }

  /** A file with no host is of a release before 0.5.0, which wrote the listed ports into it. */
  private NodeConfig.Listen updated(String name, NodeConfig.Listen kept, Optional<String> wanted) {
    String before =
        kept.host()
            .or(() -> kept.peers().map(InetSocketAddress::getHostString))
            .orElse(EVERY_ADDRESS);
    Set<String> written =
        kept.host().isPresent()
            ? Set.of()
            : portsEverOf(name).map(port -> before + ":" + port).collect(Collectors.toSet());
    Predicate<InetSocketAddress> isEdited = it -> !written.contains(Addresses.toText(it));
    return new NodeConfig.Listen(
        Optional.of(Addresses.checkHost(wanted.orElse(before))),
        kept.peers().filter(isEdited),
        kept.api().filter(isEdited),
        kept.apiTls(),
        kept.apiProxies());
  }

  private Stream<Integer> portsEverOf(String name) {
    PublicKey identity = tenureOf(name).seat().member().identity();
    return Stream.concat(
            network.founders().stream(),
            network.handovers().stream().flatMap(it -> NetworkFile.seatsOf(it.next()).stream()))
        .filter(seat -> seat.member().identity().equals(identity))
        .flatMap(HostFolder::portsOf);
  }

  private static Stream<Integer> portsOf(NetworkFile.Seat seat) {
    return Stream.of(Addresses.parse(seat.peer()), Addresses.of(seat.api()))
        .map(InetSocketAddress::getPort);
  }
}

package tollgate.launch;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tollgate.crypto.Member;
import tollgate.kernel.Tariff;
import tollgate.node.NodeMain;
import tollgate.node.config.Addresses;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.node.config.ReferenceRegions;
import tollgate.node.config.ValidatorKeyFile;
import tollgate.node.genesis.Founding;
import tollgate.node.host.SetupException;
import tollgate.node.host.SharedName;
import tollgate.node.link.PartitionedNetwork;
import tollgate.protocol.Genesis;
import tollgate.schema.NetworkFile;
import tollgate.schema.NetworkFile.Seat;
import tollgate.schema.Tenure;
import tollgate.schema.TextFile;

/** A whole network on this machine's loopback, in one folder, and the faults one can do to it. */
public final class Devnet {
  public static final int VALIDATORS_MAX = 400;

  private static final String PARTITION_FILE = "partition.json";
  private static final String LOCK_FILE = "devnet.lock";
  private static final String SAVED_DISK = "saved-data";

  /** What a new network is like. With {@code fourRegions}, its links have the reference delays. */
  public record Shape(int validators, int purses, boolean fourRegions) {
    public static final Shape SMALL = new Shape(4, 1_000, false);
  }

  private final Path folder;
  private NetworkFile network;
  private Fleet fleet;

  private Devnet(Path folder) throws IOException {
    this.folder = folder.toRealPath();
    network = NetworkFile.read(folder);
    fleet = fleetOf(this.folder, network);
  }

  public static boolean exists(Path folder) {
    return Files.exists(folder.resolve(NetworkFile.NAME));
  }

  public static Devnet open(Path folder) throws IOException {
    if (!exists(folder)
        || Folders.entries(folder).stream()
            .noneMatch(own -> Files.exists(own.resolve(NodeConfig.NAME)))) {
      throw new SetupException(
          "no-network", folder + " holds no development network. Make one with: devnet up --dir");
    }
    return new Devnet(folder);
  }

  /** Opens the network in a folder, whatever its shape, or else creates one there. */
  public static Devnet openOrCreate(Path folder, Shape shape) throws IOException {
    return openOrCreate(folder, shape, Tariff.DEVELOPMENT);
  }

  public static Devnet openOrCreate(Path folder, Shape shape, Tariff tariff) throws IOException {
    Genesis genesis = Genesis.forDevelopment(shape.purses());
    Files.createDirectories(folder);
    try (FileChannel _ = lock(folder)) {
      if (!exists(folder)) {
        create(folder, shape, genesis, tariff);
      }
    }
    return open(folder);
  }

  public Path folder() {
    return folder;
  }

  public NetworkFile network() {
    return network;
  }

  public Shape shape() {
    return new Shape(
        network.validators().size(),
        network.funding().developmentPurses(),
        ReferenceRegions.NAMES.contains(network.founders().getFirst().member().region()));
  }

  public Fleet fleet() {
    return fleet;
  }

  public ValidatorProcess validator(int index) {
    return fleet.members().stream()
        .filter(validator -> validator.index() == index)
        .findFirst()
        .orElseThrow(
            () ->
                new SetupException(
                    "no-validator", folder + " has no folder with the key of validator " + index));
  }

  /** How long {@link #up} waits by default: far more than a healthy network needs. */
  public Duration patience() {
    return Duration.ofSeconds(120 + 2L * network.validators().size());
  }

  /**
   * Gives each validator this many cores of its own from its next start on, or with 0 lets all
   * share. They are the lowest that this process may use, and cannot move while any validator runs.
   */
  public void pin(int coresEach) throws IOException {
    try (FileChannel _ = lock(folder)) {
      if (fleet.members().stream().noneMatch(ValidatorProcess::isRunning)) {
        allot(Cores.allowed(), fleet.members(), coresEach);
      } else if (coresEach != coresEach()) {
        throw new SetupException(
            "cores-in-use",
            "the validators run on other cores. To change them, first: devnet down");
      }
    }
  }

  /** Those that this process may use, and that no validator has for its own. */
  public Cores freeCores() throws IOException {
    Cores free = Cores.allowed();
    for (ValidatorProcess validator : fleet.members()) {
      free = free.without(validator.cores());
    }
    return free;
  }

  /** Starts the validators that are not running, and returns once all serve. */
  public void up(Consumer<String> progress) throws IOException, InterruptedException {
    startMissing(NodeMain.class);
    fleet.awaitReady(patience(), progress);
  }

  /** Starts the validators that are not running, and does not wait. */
  public void startMissing(Class<?> main) throws IOException {
    try (FileChannel _ = lock(folder)) {
      // Later committees' addresses are certified, and so cannot move.
      if (network.handovers().isEmpty()) {
        moveOffTakenPorts();
      }
      pinNewcomers();
      for (ValidatorProcess validator : fleet.members()) {
        shareNetworkFile(validator);
        formatIfNew(validator);
        fleet.start(validator, main, validator.cores());
      }
    }
  }

  public Followers followers() {
    return new Followers(folder, network);
  }

  /**
   * Has validators that start from now on reserve a budget for its followers, if it has or wants
   * any.
   */
  public void listFollowers(int wanted) throws IOException {
    try (FileChannel _ = lock(folder)) {
      followers().listAt(fleet, wanted);
    }
  }

  /**
   * Makes sure of so many followers, starts all that are not running, and does not wait.
   *
   * @param coresEach how many cores of its own to give each that has none. With 0 they share those
   *     that no validator has
   */
  public Fleet startFollowers(int count, int coresEach) throws IOException {
    try (FileChannel _ = lock(folder)) {
      LoopbackPorts ports = new LoopbackPorts();
      followers().create(count, _ -> onFreePort(configFor(shape()), ports));
      Cores free = freeCores();
      List<ValidatorProcess> unpinned = new ArrayList<>();
      for (ValidatorProcess follower : followers().fleet().members()) {
        free = free.without(follower.cores());
        if (follower.cores().count() == 0) {
          unpinned.add(follower);
        }
        if (!follower.isRunning() && !LoopbackPorts.becomesFree(follower.api().getPort())) {
          Followers.prepare(
              follower.folder(),
              onFreePort(NodeConfig.readAsWritten(follower.configFile()), ports));
        }
      }
      allot(free, unpinned, coresEach);
      return followers().start(coresEach() > 0 ? free : Cores.NONE, fleet);
    }
  }

  private static NodeConfig onFreePort(NodeConfig config, LoopbackPorts ports) {
    List<InetAddress> local = List.of(InetAddress.ofLiteral(LoopbackPorts.HOST));
    return config
        .withProxies(config.listen().apiProxies().orElse(local))
        .following(
            config.follow().orElse(NodeConfig.Follow.VALIDATORS),
            Addresses.parse(LoopbackPorts.HOST + ":" + ports.take(1)));
  }

  /** Starts one validator unless it runs, and does not wait. */
  public void start(int index) throws IOException {
    fleet.start(validator(index), NodeMain.class, validator(index).cores());
  }

  public void down() throws IOException, InterruptedException {
    followers().fleet().stop();
    fleet.stop();
    heal();
  }

  /** Stops the network, and removes all that it has on this machine. */
  public void delete() throws IOException, InterruptedException {
    down();
    SharedName.deleteAllOf(network.fingerprint());
    Folders.delete(folder);
  }

  /** For a network that should not outlive its maker, even on Ctrl-C. */
  public Lease lease() {
    return new Lease(this);
  }

  /** Kills these validators at the same moment, and waits until they are gone. */
  public void kill(Set<Integer> indexes) throws InterruptedException {
    indexes.forEach(index -> validator(index).process().ifPresent(ProcessHandle::destroyForcibly));
    for (int index : indexes) {
      validator(index).kill();
    }
  }

  /** Cuts these validators off from the rest, within a tenth of a second. */
  public void partition(Set<Integer> side) throws IOException {
    PartitionedNetwork.write(folder.resolve(PARTITION_FILE), side);
  }

  public void heal() throws IOException {
    Files.deleteIfExists(folder.resolve(PARTITION_FILE));
  }

  /** Kills a validator and deletes its data. */
  public void wipe(int index) throws IOException, InterruptedException {
    validator(index).kill();
    Folders.delete(validator(index).dataFolder());
  }

  /** Copies a validator's data as it is now, running or not, for {@link #rollBack}. */
  public void saveDisk(int index) throws IOException {
    Path saved = validator(index).folder().resolve(SAVED_DISK);
    Folders.delete(saved);
    Folders.copy(validator(index).dataFolder(), saved);
  }

  /** Kills a validator and puts back the data that {@link #saveDisk} copied. */
  public void rollBack(int index) throws IOException, InterruptedException {
    Path saved = validator(index).folder().resolve(SAVED_DISK).toRealPath();
    wipe(index);
    Folders.copy(saved, validator(index).dataFolder());
  }

  private int coresEach() throws IOException {
    int most = 0;
    for (ValidatorProcess validator : fleet.members()) {
      most = Math.max(most, validator.cores().count());
    }
    return most;
  }

  private void pinNewcomers() throws IOException {
    List<ValidatorProcess> unpinned = new ArrayList<>();
    for (ValidatorProcess validator : fleet.members()) {
      if (validator.cores().count() == 0) {
        unpinned.add(validator);
      }
    }
    allot(freeCores(), unpinned, coresEach());
  }

  private static void allot(Cores free, List<ValidatorProcess> validators, int each)
      throws IOException {
    List<Cores> shares = free.share(validators.size(), each);
    for (int i = 0; i < shares.size(); i++) {
      validators.get(i).keepCores(shares.get(i));
    }
  }

  /** The network file is written last, so a folder that has one is complete. */
  private static void create(Path folder, Shape shape, Genesis genesis, Tariff tariff)
      throws IOException {
    if (Files.exists(folder.resolve(ValidatorProcess.nameOf(0)))) {
      throw new SetupException(
          "damaged-devnet",
          folder + " has validators but no " + NetworkFile.NAME + ". Use a new or empty folder.");
    }
    LoopbackPorts ports = new LoopbackPorts();
    List<Seat> seats = new ArrayList<>();
    List<NodeConfig> configs = new ArrayList<>();
    for (int index = 0; index < shape.validators(); index++) {
      Path own = Files.createDirectory(folder.resolve(ValidatorProcess.nameOf(index)));
      Path configFile = own.resolve(NodeConfig.NAME);
      TextFile.create(configFile, configFor(shape).toText());
      NodeConfig config = NodeConfig.read(configFile);
      List<String> regions = shape.fourRegions() ? ReferenceRegions.NAMES : List.of("local");
      String region = regions.get(index % regions.size());
      seats.add(seat(ValidatorKeyFile.create(config.key()).toMember(region), ports));
      configs.add(config);
    }
    Set<String> remote =
        seats.stream()
            .map(seat -> seat.member().region())
            .filter(ReferenceRegions.REMOTE::equals)
            .collect(Collectors.toSet());
    NetworkFile network = Founding.found(folder, seats, remote, genesis, tariff);
    for (NodeConfig config : configs) {
      NodeFiles.read(config, network).format();
    }
    TextFile.replace(folder.resolve(NetworkFile.NAME), network.toText());
  }

  private static NodeConfig configFor(Shape shape) {
    return NodeConfig.beside(
        Path.of("..", NetworkFile.NAME),
        new NodeConfig.Development(
            shape.fourRegions(), Optional.of(Path.of("..", PARTITION_FILE))));
  }

  /**
   * Gives new ports to a stopped validator whose old ones another program took. Running peers need
   * not hear of it, because a validator that starts dials them all.
   */
  private void moveOffTakenPorts() throws IOException {
    NetworkFile found = NetworkFile.read(folder);
    LoopbackPorts ports = new LoopbackPorts();
    found.founders().forEach(seat -> portsOf(seat).forEach(ports::reserve));
    List<Seat> seats = new ArrayList<>();
    for (Seat seat : found.founders()) {
      boolean stays =
          validator(seats.size()).isRunning()
              || portsOf(seat).stream().allMatch(LoopbackPorts::becomesFree);
      seats.add(stays ? seat : seat(seat.member(), ports));
    }
    network = found.withValidators(seats);
    fleet = fleetOf(folder, network);
    if (!network.equals(found)) {
      TextFile.replace(folder.resolve(NetworkFile.NAME), network.toText());
    }
  }

  private static List<Integer> portsOf(Seat seat) {
    return List.of(Addresses.parse(seat.peer()).getPort(), seat.api().getPort());
  }

  private static Seat seat(Member member, LoopbackPorts ports) {
    String host = LoopbackPorts.HOST + ":";
    return new Seat(member, host + ports.take(1), URI.create("http://" + host + ports.take(1)));
  }

  /** Once the committee has changed, only a folder's key tells whose it is. */
  private static Fleet fleetOf(Path folder, NetworkFile network) throws IOException {
    List<ValidatorProcess> validators = new ArrayList<>();
    if (network.handovers().isEmpty()) {
      for (Seat seat : network.founders()) {
        int index = validators.size();
        Path own = folder.resolve(ValidatorProcess.nameOf(index));
        validators.add(new ValidatorProcess(new Tenure(index, seat, false), seat.api(), own));
      }
      return new Fleet(validators);
    }
    for (Path own : Folders.entries(folder)) {
      Path configFile = own.resolve(NodeConfig.NAME);
      Path keyFile = Files.exists(configFile) ? NodeConfig.read(configFile).key() : configFile;
      if (Files.exists(keyFile)) {
        Tenure.of(ValidatorKeyFile.read(keyFile).identity(), network)
            .ifPresent(it -> validators.add(new ValidatorProcess(it, it.seat().api(), own)));
      }
    }
    return new Fleet(validators);
  }

  /** A config that {@code validator-key} made looks for the network file in its own folder. */
  private void shareNetworkFile(ValidatorProcess validator) throws IOException {
    Path own = NodeConfig.read(validator.configFile()).network();
    if (!Files.exists(own)) {
      Files.createSymbolicLink(own, Path.of("..", NetworkFile.NAME));
    }
  }

  /** One that has joined would otherwise count as a lost disk, and wait for a quorum of others. */
  private void formatIfNew(ValidatorProcess validator) throws IOException {
    if (!network.handovers().isEmpty() && !Files.exists(validator.logFile())) {
      NodeFiles files = NodeFiles.read(NodeConfig.read(validator.configFile()), network);
      if (files.seemsNew()) {
        files.format();
      }
    }
  }

  /** Makes two commands on one folder take turns. */
  private static FileChannel lock(Path folder) throws IOException {
    FileChannel channel = FileChannel.open(folder.resolve(LOCK_FILE), CREATE, WRITE);
    channel.lock();
    return channel;
  }
}

package tollgate.node;

import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tollgate.api.ApiServer;
import tollgate.api.http.Limits;
import tollgate.consensus.Tuning;
import tollgate.crypto.Committee;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.host.ScopedLoop;
import tollgate.kernel.Tariff;
import tollgate.node.config.Addresses;
import tollgate.node.config.EnteredEpoch;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.node.config.RetentionMark;
import tollgate.node.genesis.FirstBalances;
import tollgate.node.genesis.Founding;
import tollgate.node.host.DataFolder;
import tollgate.node.host.SetupException;
import tollgate.node.host.ThreadLoop;
import tollgate.node.host.UnpackedLibraries;
import tollgate.node.link.KeptLinks;
import tollgate.schema.NetworkFile;
import tollgate.state.Rulebook;
import tollgate.validator.CertifiedCut;
import tollgate.validator.GenesisSource;
import tollgate.validator.Phase;
import tollgate.validator.Settings;
import tollgate.validator.Validator;
import tollgate.validator.ValidatorStatus;
import tollgate.validator.history.Leaver;
import tollgate.validator.history.Retention;
import tollgate.validator.snapshot.StateSizes;

/** A running validator or follower, wired to its threads, disk, links and HTTP server. */
final class Node implements Running {
  private static final System.Logger LOG = System.getLogger("tollgate.node");
  private static final long STOP_SECONDS_MAX = 5;

  /**
   * Left alone, the kernel takes megabytes for a client that reads nothing, and we make them all.
   */
  private static final long UNSENT_BYTES_MAX = 16 << 10;

  private final DataFolder data;
  private final ThreadLoop loop;
  private final Validator validator;
  private final NodeConfig config;
  private final Settings settings;
  private final Interposer interposer;
  private final KeptLinks links = new KeptLinks();

  /** Opens and closes the API, which the loop must not wait for. */
  private final ExecutorService porter =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());

  private volatile ApiServer api;

  // These belong to the present epoch, and to the loop.
  private NodeFiles files;
  private ScopedLoop timers;
  private Wiring wiring;
  private ApiServer.Setting setting;

  private Node(
      NodeFiles files,
      Interposer interposer,
      Optional<Consumer<CertifiedCut>> observer,
      Consumer<Throwable> halt)
      throws IOException {
    this.interposer = interposer;
    config = files.config();
    NetworkFile network = files.network();
    data = files.openData();

    Retention retention = RetentionMark.retentionOf(config);
    GenesisSource genesis =
        Validator.hasSnapshot(data.disk())
            ? FirstBalances.readLater(config.network(), network.funding())
            : GenesisSource.of(FirstBalances.read(config.network(), network.funding()));
    Tariff tariff =
        network
            .tariff()
            .orElseGet(
                () -> Founding.usualTariff(genesis.reader().get(), Tariff.CAPACITY_BYTES_DEFAULT));
    Rulebook rulebook = files.rulebook(tariff).since(BridgeChoice.OLDEST_RULES);
    files.checkIsPastOldRules(data);
    Committee committee = network.newCommittee();
    loop = new ThreadLoop(halt);

    settings =
        Settings.STANDARD
            .withTuning(
                Tuning.STANDARD
                    .withRemoteRegions(network.remoteRegions())
                    .withOutwaitsSilence(config.outwaitsSilence() && data.copyWatch().canTell()))
            .withRetention(retention)
            .withState(
                StateSizes.forHeap(Runtime.getRuntime().maxMemory())
                    .withinFiles(OpenFiles.forFiles(OpenFiles.limit(), committee.size())))
            .withRulebook(rulebook)
            .withSwitchWaitMs(
                config
                    .switchWait()
                    .map(Duration::toMillis)
                    .orElse(Settings.STANDARD.switchWaitMs()));
    wire(files, committee);
    validator = new Validator(host(), wiring.post(), genesis, settings);
    LOG.log(Level.INFO, describeEpoch());
    api = listenForClients(files, wiring);
    // Nothing refuses the start from here on, and nothing above has changed a used folder.
    data.takeOver();
    if (!rulebook.hasGenesis()) {
      BridgeChoice.shutOut(config.data());
    }
    RetentionMark.write(config);
    wiring.inspectDisk();
    loop.after(
        0,
        () -> {
          observer.ifPresent(validator::subscribe);
          startEpoch();
          new Pulse(loop, validator).start();
        });
  }

  private void wire(NodeFiles those, Committee committee) throws IOException {
    files = those;
    timers = new ScopedLoop(loop);
    var parts = new Wiring.Parts(files, committee, data, loop, timers);
    wiring =
        files.isFollower()
            ? new FollowerWiring(parts)
            : new MemberWiring(parts, links, interposer, settings.tuningIn(committee));
    setting = new ApiServer.Setting(files.network(), wiring.sources());
  }

  private Host host() {
    return new Host(loop, wiring.network(), data.disk(), new SecureRandom());
  }

  private void startEpoch() {
    validator.inheritFrom(
        LeaverApi.placesFor(files, settings.retention().isArchive()).stream()
            .<Leaver>map(it -> new LeaverApi(loop, it))
            .toList());
    var epochWatch =
        new EpochWatch(timers, validator, files, wiring.sources(), this::moveOn, wiring::leaveFor);
    wiring.start(validator, epochWatch);
    epochWatch.start();
  }

  /** In one task of the loop, so that no frame and no client meets a validator between epochs. */
  private void moveOn(NodeFiles later, Committee committee) {
    long begunMicros = loop.nowMicros();
    Wiring before = wiring;
    // The API's limits are those of a member, or of a follower.
    boolean keepsApi =
        later.isFollower() == files.isFollower() && apiAddressOf(later).equals(apiAddressOf(files));
    before.beforeStopping(validator);
    timers.close();
    try {
      wire(later, committee);
      wiring.inspectDisk();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    validator.moveOn(host(), wiring.post(), () -> record(later.network()));
    before.leaveFor(committee);
    startEpoch();
    Wiring present = wiring;
    if (!keepsApi) {
      porter.execute(() -> loop.guard(() -> listenAnew(later, present)));
    }
    LOG.log(
        Level.INFO,
        "moved on in %d ms: %s"
            .formatted((loop.nowMicros() - begunMicros) / 1000, describeEpoch()));
  }

  private void record(NetworkFile network) {
    try {
      EnteredEpoch.write(config.data(), network);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String describeEpoch() {
    return "%s, network %s, epoch %d, data in %s"
        .formatted(
            files.isFollower()
                ? "follower"
                : "validator %d of %d in %s"
                    .formatted(
                        files.index(),
                        validator.committee().size(),
                        files.seat().member().region()),
            files.network().networkId(),
            files.network().currentEpoch(),
            config.data());
  }

  /** {@code observer} is shown each certified height, on the loop. */
  static Node start(
      NodeConfig config,
      Interposer interposer,
      Optional<Consumer<CertifiedCut>> observer,
      Consumer<Throwable> halt)
      throws IOException {
    try {
      NodeFiles files = NodeFiles.read(config);
      // Reading the key has loaded the BLS library.
      UnpackedLibraries.delete();
      files.formatIfNewFollower();
      return new Node(files, interposer, observer, halt);
    } catch (ExceptionInInitializerError | UnsatisfiedLinkError e) {
      throw UnpackedLibraries.explain(e);
    }
  }

  Loop loop() {
    return loop;
  }

  /** Any thread may ask. */
  Phase phase() {
    return api.phase();
  }

  @Override
  public Progress progress() {
    ValidatorStatus status = api.status();
    return new Progress(status.phase(), status.executedHeight());
  }

  @Override
  public void stop() throws InterruptedException {
    loop.eventLoop().submit(() -> timers.close()).await(STOP_SECONDS_MAX, TimeUnit.SECONDS);
    porter.close();
    api.close();
    CountDownLatch stopped = new CountDownLatch(1);
    loop.after(
        0,
        () -> {
          wiring.beforeStopping(validator);
          validator.stop(stopped::countDown);
        });
    if (!stopped.await(STOP_SECONDS_MAX, TimeUnit.SECONDS)) {
      Logs.lastWords("WARNING", "the validator is still busy. Its next start will take longer");
    }
    loop.close();
  }

  private InetSocketAddress apiAddressOf(NodeFiles those) {
    return config.listen().apiOf(those.seat());
  }

  private void listenAnew(NodeFiles files, Wiring wiring) {
    api.close();
    api = listenForClients(files, wiring);
  }

  private ApiServer listenForClients(NodeFiles files, Wiring wiring) {
    try {
      ApiServer server =
          ApiServer.start(optionsOf(files), () -> setting, validator, loop.eventLoop());
      LOG.log(
          Level.INFO,
          wiring.description() + NodeMain.LISTENING + Addresses.toText(server.address()));
      return server;
    } catch (IOException e) {
      throw new SetupException("cannot-listen", e.toString());
    }
  }

  private ApiServer.Options optionsOf(NodeFiles files) throws IOException {
    NodeConfig.Listen listen = files.config().listen();
    return new ApiServer.Options(
        Addresses.resolve(apiAddressOf(files)),
        new ApiServer.Transport(
            EpollIoHandler.newFactory(),
            EpollServerSocketChannel.class,
            it -> it.setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, UNSENT_BYTES_MAX)),
        listen.apiTls().map(pem -> new ApiServer.Tls(pem.certificate(), pem.key())),
        OpenFiles.fit(
                files.isFollower() ? Limits.FOLLOWER : Limits.DEFAULT,
                OpenFiles.limit(),
                files.network().validators().size())
            .within(Runtime.getRuntime().maxMemory(), listen.apiTls().isPresent()),
        files.config().listedFollowers(),
        listen.apiProxies());
  }
}

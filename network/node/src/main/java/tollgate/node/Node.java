package tollgate.node;

import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tollgate.api.ApiServer;
import tollgate.api.http.Limits;
import tollgate.consensus.Tuning;
import tollgate.crypto.Committee;
import tollgate.crypto.Member;
import tollgate.crypto.PublicKey;
import tollgate.kernel.Tariff;
import tollgate.node.Wiring.Legacy;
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
import tollgate.state.store.KeptTree;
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
final class Node {
  private static final System.Logger LOG = System.getLogger("tollgate.node");
  private static final long STOP_SECONDS_MAX = 5;

  /**
   * Left alone, the kernel takes megabytes for a client that reads nothing, and we make them all.
   */
  private static final long UNSENT_BYTES_MAX = 16 << 10;

  private final DataFolder data;
  private final ThreadLoop loop;
  private final Wiring wiring;
  private final Validator validator;
  private final ApiServer api;
  private final NodeConfig config;
  private final Interposer interposer;
  private final Optional<Consumer<CertifiedCut>> observer;
  private final CompletableFuture<EpochWatch.Move> nextEpoch = new CompletableFuture<>();

  private Node(
      NodeFiles files,
      Legacy before,
      KeptTree tree,
      Interposer interposer,
      Optional<Consumer<CertifiedCut>> observer,
      Consumer<Throwable> halt)
      throws IOException {
    this.interposer = interposer;
    this.observer = observer;
    config = files.config();
    NetworkFile network = files.network();
    data = files.openData();

    Retention retention = RetentionMark.settle(config);
    GenesisSource genesis =
        Validator.hasSnapshot(data.disk())
            ? FirstBalances.readLater(config.network(), network.funding())
            : GenesisSource.of(FirstBalances.read(config.network(), network.funding()));
    Tariff tariff =
        network
            .tariff()
            .orElseGet(
                () -> Founding.usualTariff(genesis.reader().get(), Tariff.CAPACITY_BYTES_DEFAULT));
    Rulebook rulebook = files.rulebook(tariff);
    Committee committee = before.committee();
    loop = new ThreadLoop(halt);

    Settings settings =
        Settings.STANDARD
            .withTuning(
                Tuning.STANDARD
                    .withRemoteRegions(committee.isFounding() ? network.remoteRegions() : Set.of())
                    .withOutwaitsSilence(config.outwaitsSilence() && data.copyWatch().canTell()))
            .withRetention(retention)
            .withState(StateSizes.forHeap(Runtime.getRuntime().maxMemory()))
            .withRulebook(rulebook)
            .withSwitchWaitMs(
                config
                    .switchWait()
                    .map(Duration::toMillis)
                    .orElse(Settings.STANDARD.switchWaitMs()));
    var parts = new Wiring.Parts(files, data, loop, genesis, settings);
    wiring =
        files.isFollower()
            ? new FollowerWiring(parts, before)
            : new MemberWiring(parts, before, interposer);
    validator = wiring.validator();
    validator.inheritTree(tree);
    LOG.log(
        Level.INFO,
        "%s, network %s, epoch %d, data in %s"
            .formatted(
                files.isFollower()
                    ? "follower"
                    : "validator %d of %d in %s"
                        .formatted(files.index(), committee.size(), files.seat().member().region()),
                network.networkId(),
                network.currentEpoch(),
                config.data()));
    boolean asksLeavers = !files.isFollower() || !config.follow().orElseThrow().onlySources();
    loop.after(
        0,
        () -> {
          validator.feeder().inherit(network.handovers(), before.lastCuts());
          validator.inheritFrom(
              LeaverApi.placesIn(network, retention.isArchive()).stream()
                  .filter(_ -> asksLeavers)
                  .<Leaver>map(it -> new LeaverApi(loop, it))
                  .toList());
          if (before.isStateChecked()) {
            validator.trustState();
          }
          var epochWatch =
              new EpochWatch(loop, validator, files, wiring.sources(), nextEpoch::complete);
          observer.ifPresent(validator::subscribe);
          wiring.start(epochWatch);
          new Pulse(loop, validator).start();
          epochWatch.tick();
        });
    api = listenForClients(files);
    LOG.log(
        Level.INFO, wiring.description() + NodeMain.LISTENING + Addresses.toText(api.address()));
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
      var nothing =
          new Legacy(
              files.network().newCommittee(),
              false,
              false,
              false,
              () -> 0,
              Map.of(),
              KeptLinks.none());
      return new Node(files, nothing, KeptTree.NONE, interposer, observer, halt);
    } catch (ExceptionInInitializerError | UnsatisfiedLinkError e) {
      throw UnpackedLibraries.explain(e);
    }
  }

  /** Any thread may ask. */
  Phase phase() {
    return api.phase();
  }

  /** Any thread may ask. */
  ValidatorStatus status() {
    return api.status();
  }

  boolean hasEndedEpoch() {
    return nextEpoch.isDone();
  }

  /** Returns once the validator should move to a later epoch. */
  void awaitEndOfEpoch() {
    nextEpoch.join();
  }

  /** Stops, and starts again in that epoch. */
  Node moveOn(Consumer<Throwable> halt) throws IOException, InterruptedException {
    EpochWatch.Move move = nextEpoch.join();
    LOG.log(Level.INFO, "moving on to epoch " + move.later().network().currentEpoch());
    silence();
    Set<PublicKey> staying =
        move.later().network().members().stream().map(Member::identity).collect(Collectors.toSet());
    Legacy legacy =
        new Legacy(
            move.later().committee(),
            move.isUnbroken(),
            move.hasServed(),
            move.isStateChecked(),
            move.passedMs(),
            move.lastCuts(),
            wiring.leave(staying::contains));
    loop.close();
    loop.awaitClosed();
    EnteredEpoch.write(config.data(), move.later().network());
    data.close();
    return new Node(
        NodeFiles.read(config), legacy, validator.keepTree(), interposer, observer, halt);
  }

  /** For the end of the process: stops serving, and lets the validator put its files in order. */
  void stop() throws InterruptedException {
    silence();
    loop.close();
  }

  private void silence() throws InterruptedException {
    api.close();
    CountDownLatch stopped = new CountDownLatch(1);
    loop.after(
        0,
        () -> {
          wiring.beforeStopping();
          validator.stop(stopped::countDown);
        });
    if (!stopped.await(STOP_SECONDS_MAX, TimeUnit.SECONDS)) {
      Logs.lastWords("WARNING", "the validator is still busy. Its next start will take longer");
    }
  }

  private ApiServer listenForClients(NodeFiles files) throws IOException {
    NodeConfig.Listen listen = files.config().listen();
    ApiServer.Options options =
        new ApiServer.Options(
            Addresses.resolve(listen.apiOf(files.seat())),
            new ApiServer.Transport(
                EpollIoHandler.newFactory(),
                EpollServerSocketChannel.class,
                it -> it.setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, UNSENT_BYTES_MAX)),
            listen.apiTls().map(pem -> new ApiServer.Tls(pem.certificate(), pem.key())),
            OpenFiles.fit(
                files.isFollower() ? Limits.FOLLOWER : Limits.DEFAULT,
                OpenFiles.limit(),
                files.network().validators().size()),
            wiring.sources(),
            files.config().listedFollowers());
    try {
      return ApiServer.start(options, files.network(), validator, loop.eventLoop());
    } catch (IOException e) {
      throw new SetupException("cannot-listen", e.toString());
    }
  }
}

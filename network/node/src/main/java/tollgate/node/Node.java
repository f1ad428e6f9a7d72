package tollgate.node;

import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import tollgate.api.ApiServer;
import tollgate.api.http.Limits;
import tollgate.codec.Hash;
import tollgate.consensus.Status;
import tollgate.consensus.Tuning;
import tollgate.crypto.Committee;
import tollgate.crypto.Member;
import tollgate.crypto.PublicKey;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.kernel.Tariff;
import tollgate.node.config.Addresses;
import tollgate.node.config.EnteredEpoch;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.node.config.RecoveryOrder;
import tollgate.node.config.ReferenceRegions;
import tollgate.node.config.RetentionMark;
import tollgate.node.config.VoteMark;
import tollgate.node.genesis.FirstBalances;
import tollgate.node.genesis.Founding;
import tollgate.node.host.ConsentSlip;
import tollgate.node.host.DataFolder;
import tollgate.node.host.LaunchToken;
import tollgate.node.host.ReachMark;
import tollgate.node.host.SetupException;
import tollgate.node.host.ThreadLoop;
import tollgate.node.host.UnpackedLibraries;
import tollgate.node.link.DelayedNetwork;
import tollgate.node.link.KeptLinks;
import tollgate.node.link.Mesh;
import tollgate.node.link.PartitionedNetwork;
import tollgate.node.link.Roster;
import tollgate.node.link.Tidings;
import tollgate.protocol.CommitteeChange;
import tollgate.schema.NetworkFile;
import tollgate.state.Rulebook;
import tollgate.validator.GenesisSource;
import tollgate.validator.Phase;
import tollgate.validator.Settings;
import tollgate.validator.Validator;
import tollgate.validator.history.Leaver;
import tollgate.validator.history.Retention;
import tollgate.validator.snapshot.StateSizes;

/** A running validator, wired to its threads, disk, links and HTTP server. */
final class Node {
  private static final System.Logger LOG = System.getLogger("tollgate.node");
  private static final long STOP_SECONDS_MAX = 5;
  private static final long MARK_MICROS = 1_000_000;

  /** What the epoch before, in this process, leaves to this one. */
  private record Legacy(
      Committee committee,
      boolean isUnbroken,
      boolean hasServed,
      boolean isStateChecked,
      LongSupplier passedMs,
      KeptLinks links) {}

  private final DataFolder data;
  private final ThreadLoop loop;
  private final Mesh mesh;
  private final Validator validator;
  private final ApiServer api;
  private final NodeConfig config;
  private final Interposer interposer;
  private final CompletableFuture<EpochWatch.Move> nextEpoch = new CompletableFuture<>();
  private final LaunchToken launch;
  private boolean hasVoted;

  private Node(NodeFiles files, Legacy before, Interposer interposer, Consumer<Throwable> halt)
      throws IOException {
    this.interposer = interposer;
    config = files.config();
    NetworkFile network = files.network();
    data = files.openData();
    launch = files.launchToken();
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

    List<InetSocketAddress> peers =
        network.validators().stream().map(seat -> Addresses.parse(seat.peer())).toList();
    Optional<CommitteeChange> recovery = RecoveryOrder.of(files, committee);
    // So a recovery involves only processes that were started for it, and hold no old votes.
    Hash fingerprint =
        recovery.map(it -> it.next().seal(network.fingerprint())).orElse(network.fingerprint());
    mesh = new Mesh(loop, new Roster(committee, fingerprint, peers), files.key(), before.links());
    InetSocketAddress peerAddress = config.listen().peersOf(files.seat());
    mesh.bind(Addresses.resolve(peerAddress));

    Host host = new Host(loop, shaped(mesh, loop, files), data.disk(), new SecureRandom());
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
    host = interposer.around(host, files, committee, settings.tuning());
    validator = new Validator(host, committee, files.key(), genesis, settings);
    LOG.log(
        Level.INFO,
        "validator %d of %d in %s, network %s, epoch %d, data in %s"
            .formatted(
                files.index(),
                committee.size(),
                files.seat().member().region(),
                network.networkId(),
                network.currentEpoch(),
                config.data()));
    VoteMark mark = files.voteMark();
    ReachMark reach = data.reachMark(committee);
    boolean isCopy = data.copyWatch().isCopy();
    boolean isPresumedCurrent = before.hasServed() || launch.exists();
    loop.after(
        0,
        () -> {
          validator.expectVoteIn(Math.max(mark.read(), reach.read()));
          validator.inheritFrom(
              LeaverApi.placesIn(network, retention.isArchive()).stream()
                  .<Leaver>map(it -> new LeaverApi(loop, it))
                  .toList());
          recovery.ifPresent(validator.succession()::recover);
          validator.inheritTime(before.passedMs().getAsLong());
          if (before.isUnbroken()) {
            validator.succession().carryOn(network.handovers().getLast());
          }
          if (before.isStateChecked()) {
            validator.trustState();
          }
          if (isCopy) {
            validator.doubtDisk();
          }
          if (isPresumedCurrent) {
            validator.presumeDiskCurrent();
          }
          validator.start();
          keepMarking(mark, reach);
          var epochWatch = new EpochWatch(loop, validator, files, nextEpoch::complete);
          mesh.exchange(new Tidings(network.handovers(), epochWatch::onTidings));
          mesh.start(validator);
          new Pulse(loop, validator).start();
          new ConsentWatch(loop, validator, new ConsentSlip(config.data())).tick();
          epochWatch.tick();
        });
    api = listenForClients(files);
    LOG.log(
        Level.INFO,
        "peers on "
            + Addresses.toText(peerAddress)
            + NodeMain.LISTENING
            + Addresses.toText(api.address()));
  }

  static Node start(NodeConfig config, Interposer interposer, Consumer<Throwable> halt)
      throws IOException {
    try {
      NodeFiles files = NodeFiles.read(config);
      // Reading the key has loaded the BLS library.
      UnpackedLibraries.delete();
      var nothing =
          new Legacy(
              files.network().newCommittee(), false, false, false, () -> 0, KeptLinks.none());
      return new Node(files, nothing, interposer, halt);
    } catch (ExceptionInInitializerError | UnsatisfiedLinkError e) {
      throw UnpackedLibraries.explain(e);
    }
  }

  /** Any thread may ask. */
  Phase phase() {
    return api.phase();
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
            mesh.leave(staying::contains));
    loop.close();
    loop.awaitClosed();
    EnteredEpoch.write(config.data(), move.later().network());
    data.close();
    return new Node(NodeFiles.read(config), legacy, interposer, halt);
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
          noteVotes();
          validator.stop(stopped::countDown);
        });
    if (!stopped.await(STOP_SECONDS_MAX, TimeUnit.SECONDS)) {
      Logs.lastWords("WARNING", "the validator is still busy. Its next start will take longer");
    }
  }

  private void keepMarking(VoteMark mark, ReachMark reach) {
    long view = noteVotes();
    loop.work(
        Loop.Worker.BULK,
        () -> {
          mark.write(view);
          reach.write(view);
        },
        () ->
            loop.after(view == 0 ? MARK_MICROS / 20 : MARK_MICROS, () -> keepMarking(mark, reach)));
  }

  /** Returns how far this run has voted. Its first vote ends any doubt of the disk. */
  private long noteVotes() {
    long view =
        Optional.ofNullable(validator.status().consensus()).map(Status::votedView).orElse(0L);
    if (view > 0 && !hasVoted) {
      hasVoted = true;
      launch.spend();
      loop.work(Loop.Worker.BULK, data.copyWatch()::onTrusted, () -> {});
    }
    return view;
  }

  private ApiServer listenForClients(NodeFiles files) throws IOException {
    NodeConfig.Listen listen = files.config().listen();
    ApiServer.Options options =
        new ApiServer.Options(
            Addresses.resolve(listen.apiOf(files.seat())),
            new ApiServer.Transport(EpollIoHandler.newFactory(), EpollServerSocketChannel.class),
            listen.apiTls().map(pem -> new ApiServer.Tls(pem.certificate(), pem.key())),
            OpenFiles.fit(Limits.DEFAULT, OpenFiles.limit(), files.network().validators().size()));
    try {
      return ApiServer.start(options, files.network(), validator, loop.eventLoop());
    } catch (IOException e) {
      throw new SetupException("cannot-listen", e.toString());
    }
  }

  /** The links, under whatever faults the config asks for. */
  private static Network shaped(Mesh mesh, Loop loop, NodeFiles files) {
    NodeConfig.Development development = files.config().development();
    Network network =
        development
            .partitionFile()
            .<Network>map(file -> new PartitionedNetwork(mesh, loop, file, files.index()))
            .orElse(mesh);
    if (!development.regionDelays()) {
      return network;
    }
    String here = files.seat().member().region();
    List<Long> delaysMicros =
        files.network().members().stream()
            .map(member -> ReferenceRegions.oneWayMicros(here, member.region()))
            .toList();
    return new DelayedNetwork(network, loop, delaysMicros);
  }
}

package tollgate.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import tollgate.codec.Hash;
import tollgate.consensus.Status;
import tollgate.consensus.Tuning;
import tollgate.crypto.Committee;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.node.config.Addresses;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.node.config.RecoveryOrder;
import tollgate.node.config.ReferenceRegions;
import tollgate.node.config.VoteMark;
import tollgate.node.host.ConsentSlip;
import tollgate.node.host.DataFolder;
import tollgate.node.host.LaunchToken;
import tollgate.node.host.ReachMark;
import tollgate.node.host.ThreadLoop;
import tollgate.node.link.KeptLinks;
import tollgate.node.link.Mesh;
import tollgate.node.link.PartitionedNetwork;
import tollgate.node.link.Roster;
import tollgate.node.link.Tidings;
import tollgate.protocol.ApprovedChange;
import tollgate.protocol.Lineup;
import tollgate.schema.NetworkFile;
import tollgate.validator.Post;
import tollgate.validator.Validator;
import tollgate.validator.feed.KeptCuts;

/** A member's links to the others, and the marks that keep it from forgetting a vote. */
final class MemberWiring implements Wiring {
  private static final long MARK_MICROS = 1_000_000;

  private final NodeFiles files;
  private final DataFolder data;
  private final ThreadLoop loop;
  private final Loop timers;
  private final Committee committee;
  private final Optional<ApprovedChange> recovery;
  private final InetSocketAddress peerAddress;
  private final Mesh mesh;
  private final Optional<Detour> detour;
  private final Network outermost;
  private final LaunchToken launch;

  private final boolean isPresumedCurrent;
  private boolean isCopy;
  private boolean hasVoted;

  MemberWiring(Parts parts, KeptLinks kept, Interposer interposer, Tuning tuning)
      throws IOException {
    committee = parts.committee();
    timers = parts.timers();
    files = parts.files();
    data = parts.data();
    loop = parts.loop();
    launch = files.launchToken();
    NetworkFile network = files.network();
    List<InetSocketAddress> peers =
        network.validators().stream().map(seat -> Addresses.parse(seat.peer())).toList();
    recovery = RecoveryOrder.of(files, committee);
    // So a recovery involves only processes that were started for it, and hold no old votes.
    Hash fingerprint =
        recovery
            .map(it -> Lineup.seal(network.fingerprint(), it.lineupHash()))
            .orElse(network.fingerprint());
    mesh = new Mesh(loop, new Roster(committee, fingerprint, peers), files.key(), kept);
    peerAddress = files.config().listen().peersOf(files.seat());
    if (!files.hasLeftByFile()) {
      mesh.bind(peerAddress, files::inheritsPeerAddress);
    }

    Network links = shaped(mesh, timers, files);
    detour =
        files
            .config()
            .follow()
            .map(NodeConfig.Follow::sources)
            .filter(it -> !it.isEmpty())
            .map(sources -> new Detour(links, loop, new SourceLinks(loop, sources)));
    Host host =
        new Host(
            timers, detour.isPresent() ? detour.get() : links, data.disk(), new SecureRandom());
    outermost = interposer.around(host, files, committee, tuning);
    isPresumedCurrent = launch.exists();
  }

  @Override
  public void inspectDisk() throws IOException {
    isCopy = data.copyWatch().isCopy();
  }

  @Override
  public Post post() {
    return new Post.Member(committee, files.network().handovers(), files.key());
  }

  @Override
  public Network network() {
    return outermost;
  }

  @Override
  public List<URI> sources() {
    return List.of();
  }

  @Override
  public String description() {
    return "peers on " + Addresses.toText(peerAddress);
  }

  @Override
  public void start(Validator validator, EpochWatch epochWatch) {
    VoteMark mark = files.voteMark();
    ReachMark reach = data.reachMark(committee);
    validator.expectVoteIn(Math.max(mark.read(), reach.read()));
    mark.later().forEach(it -> validator.expectLaterEpoch(it.toString()));
    validator.traceVotesIn(files.voteTrace());
    recovery.ifPresent(validator.succession()::recover);
    if (isCopy) {
      validator.doubtDisk();
    }
    if (isPresumedCurrent) {
      validator.presumeDiskCurrent();
    }
    detour.ifPresent(it -> it.start(validator));
    if (files.config().follow().isPresent() || KeptCuts.areOn(data.disk())) {
      SourceLinks sources = new SourceLinks(timers, files);
      Host reaching = new Host(timers, sources, data.disk(), new SecureRandom());
      sources.start(validator.fillCutsFrom(reaching, sources.apis().size()));
    }
    List<URI> apis = files.network().validators().stream().map(NetworkFile.Seat::api).toList();
    validator.seekCutsAt(apis.size(), new SourceLinks(timers, apis));
    validator.start();
    keepMarking(validator, mark, reach);
    mesh.exchange(
        new Tidings(files.network().handovers(), epochWatch::onTidings, epochWatch::onFarewell));
    mesh.start(validator);
    new ConsentWatch(timers, validator, new ConsentSlip(files.config().data())).tick();
  }

  @Override
  public void beforeStopping(Validator validator) {
    noteVotes(validator);
  }

  @Override
  public void leaveFor(Committee later) {
    detour.ifPresent(it -> it.start((_, _) -> {}));
    mesh.leave(identity -> later.indexOf(identity).isPresent());
  }

  private void keepMarking(Validator validator, VoteMark mark, ReachMark reach) {
    long view = noteVotes(validator);
    timers.work(
        Loop.Worker.BULK,
        () -> {
          mark.write(view);
          reach.write(view);
        },
        () ->
            timers.after(
                view == 0 ? MARK_MICROS / 20 : MARK_MICROS,
                () -> keepMarking(validator, mark, reach)));
  }

  /** Returns how far this run has voted. Its first vote ends any doubt of the disk. */
  private long noteVotes(Validator validator) {
    long view =
        Optional.ofNullable(validator.status().consensus()).map(Status::votedView).orElse(0L);
    if (view > 0 && !hasVoted) {
      hasVoted = true;
      launch.spend();
      loop.work(Loop.Worker.BULK, data.copyWatch()::onTrusted, () -> {});
    }
    return view;
  }

  /** The links, under whatever faults the config asks for. */
  private static Network shaped(Mesh mesh, Loop loop, NodeFiles files) {
    NodeConfig.Development development = files.config().development();
    if (development.regionDelays()) {
      String here = files.seat().member().region();
      mesh.delayBy(
          files.network().members().stream()
              .map(member -> ReferenceRegions.oneWayMicros(here, member.region()))
              .toList());
    }
    return development
        .partitionFile()
        .<Network>map(file -> new PartitionedNetwork(mesh, loop, file, files.index()))
        .orElse(mesh);
  }
}

package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.consensus.Consensus;
import tollgate.consensus.EpochDisk;
import tollgate.crypto.Committee;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.PublicKey;
import tollgate.host.Disk;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.host.fake.FakeLinks;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.MemoryDisk;
import tollgate.host.fake.World;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.CommitteeChange;
import tollgate.protocol.Deployment;
import tollgate.protocol.Genesis;
import tollgate.protocol.Handover;
import tollgate.protocol.Lineup;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptForm;
import tollgate.protocol.Window;
import tollgate.sim.faults.Insider;
import tollgate.sim.faults.Liar;
import tollgate.sim.faults.Lie;
import tollgate.sim.world.Cluster;
import tollgate.sim.world.LinkConditions;
import tollgate.sim.world.Referee;
import tollgate.sim.world.SharedMemory;
import tollgate.validator.GenesisSource;
import tollgate.validator.Phase;
import tollgate.validator.Post;
import tollgate.validator.Settings;
import tollgate.validator.Validator;
import tollgate.validator.door.Admission;
import tollgate.validator.epoch.Challenge;
import tollgate.validator.feed.FeedPage;
import tollgate.validator.feed.Following;
import tollgate.validator.metrics.Count;
import tollgate.validator.peers.Guest;

/**
 * A network whose committee changes, with users who pay all the time, half of whom take short
 * receipts. Machine {@code i} has key {@code i}, and moves between epochs as a node does. One
 * height with two results fails the test, and so does a double vote.
 */
final class EpochRig {
  static final long SECOND = Cluster.SECOND;
  private static final int USERS = 100;
  private static final Genesis GENESIS = Rig.genesisOf(2 * USERS);

  final World world;
  final List<Machine> machines = new ArrayList<>();
  final List<Handover> handovers = new ArrayList<>();
  final Map<Hash, CertifiedReceipt> saved = new LinkedHashMap<>();

  /** Machines whose frames, and questions about handovers, are lost. */
  final BitSet cutOff = new BitSet();

  /** Machines whose questions about handovers alone are lost. */
  final BitSet untold = new BitSet();

  /** Whether those who have no seat in the next epoch go on as followers. */
  boolean leaversFollow;

  /** The time between two payments. */
  long payMicros = 50_000;

  /** The longest time without a new receipt. */
  long longestSilenceMicros;

  private final List<Committee> committees = new ArrayList<>();
  private final Committee everyone;
  private final Settings settings;
  private final FakeLinks links;
  private final Deployments deployments = new Deployments();
  private final Map<Long, Checkpoint> certified = new HashMap<>();

  /** One for each epoch, and another for its recovery, in which forgotten votes do not count. */
  private final Map<Byte, Referee> refereesByTag = new HashMap<>();

  private long savedMicros;
  private int sent;
  private boolean isPaying = true;
  private OptionalLong moveJobMicros = OptionalLong.empty();

  EpochRig(long seed, int size) {
    this(seed, size, 10);
  }

  EpochRig(long seed, int size, int machineCount) {
    this(seed, size, machineCount, Rig.SETTINGS);
  }

  EpochRig(long seed, int size, int machineCount, Settings settings) {
    this(seed, size, machineCount, settings, /* hasRegions= */ false);
  }

  EpochRig(long seed, int size, int machineCount, Settings settings, boolean hasRegions) {
    this.settings = settings;
    List<String> regions = hasRegions ? LinkConditions.REGIONS : List.of("here");
    everyone = FakeSignatures.committee(Cluster.DOMAIN, machineCount, regions);
    world = new World(seed);
    links = new FakeLinks(world, machineCount);
    var wide = new LinkConditions(world.random(), true);
    links.setConditions(
        (from, to, frame) ->
            cutOff.get(from) || cutOff.get(to)
                ? FakeLinks.LinkConditions.LOST
                : hasRegions
                    ? wide.delayMicros(from, to, frame)
                    : world.random().nextLong(500, 20_000));
    committees.add(FakeSignatures.committee(Cluster.DOMAIN, size, regions));
    IntStream.range(0, machineCount).forEach(key -> machines.add(new Machine(key)));
    machines.subList(0, size).forEach(Machine::join);
    awaitEpoch(0);
    pay();
    world.runFor(2 * SECOND);
    longestSilenceMicros = 0;
  }

  /**
   * Each job takes so long from an epoch's end until the next ledger is open. A running validator
   * saves its move afterwards, so its bulk jobs stay slow until that is done.
   */
  void slowMoves(long micros) {
    moveJobMicros = OptionalLong.of(micros);
    machines.forEach(machine -> machine.slowMoves(micros));
  }

  Committee committee() {
    return committees.getLast();
  }

  Machine at(int key) {
    return machines.get(key);
  }

  /** A change to these keys, approved by a quorum. */
  CommitteeChange change(List<Integer> keys, Integer... survivors) {
    var seats =
        keys.stream().map(key -> new Lineup.Seat(everyone.members().get(key), "", "")).toList();
    var whole = Arrays.stream(survivors).map(this::identity).toList();
    var change = new CommitteeChange(new Lineup(committees.size(), seats, whole), List.of());
    for (int seat = 0; seat < committee().quorum(); seat++) {
      change = change.approvedBy(FakeSignatures.signer(keyOf(committee(), seat)), committee());
    }
    change.check(committee());
    return change;
  }

  void propose(int key, CommitteeChange change) {
    at(key).validator().succession().propose(change);
  }

  void await(String what, BooleanSupplier condition) {
    assertThat(world.runUntil(condition, Cluster.PATIENCE_MICROS)).as(what).isTrue();
  }

  /** Waits until that epoch has begun, and each member that is up is ready in it. */
  void awaitEpoch(int epoch) {
    await("epoch " + epoch + " begins", () -> handovers.size() == epoch);
    for (Machine machine : members()) {
      await(
          "machine " + machine.key + " is ready in epoch " + epoch,
          () -> !machine.isJudged() || (machine.epoch == epoch && machine.validator().isReady()));
    }
  }

  Referee refereeOf(int epoch) {
    return refereesByTag.get((byte) (2 * epoch));
  }

  List<Machine> members() {
    return machines.stream().filter(it -> it.sitsIn(committee())).toList();
  }

  /** Every payment ran, once, and every member that is up still proves each receipt. */
  void audit() {
    world.runFor(SECOND);
    isPaying = false;
    await("every payment has its receipt", () -> saved.size() == sent);
    awaitEpoch(handovers.size());
    world.runFor(SECOND);
    Checkpoint last = certified.get(certified.keySet().stream().max(Long::compare).orElseThrow());
    assertThat(last.receiptCount()).isEqualTo(sent);
    for (Machine machine : members().stream().filter(Machine::isJudged).toList()) {
      List<CertifiedReceipt> shown = new ArrayList<>();
      for (CertifiedReceipt held : saved.values()) {
        assertThat(held.isValid(committee())).isTrue();
        assertThat(held.receipt().status()).isEqualTo(Receipt.Status.EXECUTED);
        int before = shown.size();
        machine.validator().receipts().await(held.receipt().id(), shown::add);
        await("machine " + machine.key + " shows an old receipt", () -> shown.size() > before);
        keep(shown.getLast());
      }
    }
  }

  private void pay() {
    if (isPaying) {
      int user = sent++ % USERS;
      Window window = Window.starting(world.nowMicros() / 1000, 300_000);
      send(deployments.pay(user, Deployments.address((user + 1) % USERS), 5, window));
      world.after(payMicros, this::pay);
    }
  }

  /** As a client does: the same bytes to one validator after another, until there is a receipt. */
  private void send(Deployment payment) {
    if (saved.containsKey(payment.id())) {
      return;
    }
    world.after(SECOND, () -> send(payment));
    List<Machine> doors = members();
    Machine door = doors.get(world.random().nextInt(doors.size()));
    if (door.isUp()) {
      Validator validator = door.validator();
      door.loop.after(
          0,
          () ->
              validator.submit(
                  0,
                  payment.toBytes(),
                  admission -> {
                    if (admission instanceof Admission.Admitted) {
                      ReceiptForm form =
                          payment.id().w1() < 0 ? ReceiptForm.FULL : ReceiptForm.SHORT;
                      validator.receipts().await(payment.id(), form, this::keep);
                    }
                  }));
    }
  }

  private void keep(CertifiedReceipt proof) {
    machines.forEach(Machine::publish);
    assertThat(proof.isValid(committee())).isTrue();
    if (!saved.containsKey(proof.receipt().id())) {
      longestSilenceMicros = Math.max(longestSilenceMicros, world.nowMicros() - savedMicros);
      savedMicros = world.nowMicros();
    }
    assertThat(saved.computeIfAbsent(proof.receipt().id(), _ -> proof).receipt())
        .isEqualTo(proof.receipt());
  }

  private PublicKey identity(int key) {
    return everyone.members().get(key).identity();
  }

  int keyOf(Committee committee, int seat) {
    return everyone.indexOf(committee.members().get(seat).identity()).orElseThrow();
  }

  final class Machine {
    UnaryOperator<byte[]> feedLie = UnaryOperator.identity();

    /** What its peers get for each of its frames. */
    Function<byte[], List<byte[]>> mouth = List::of;

    boolean reachesApis = true;
    final int key;

    /** What its next epoch sees of its disk. */
    UnaryOperator<Disk> watched = it -> it;

    private MemoryDisk disk = new MemoryDisk();
    private FakeLoop loop = new FakeLoop(world);
    private @Nullable Validator validator;
    private @Nullable Lie lie;
    private @Nullable Liar liar;
    private final List<Runnable> early = new ArrayList<>();

    /** The processes whose links it took into its epoch, and for how long it waits for them. */
    private Set<FakeLoop> kept = Set.of();

    private long keptUntilMicros;
    private int epoch;

    /** Where a restart begins. */
    private int recordedEpoch;

    /** As a node has in shared memory, from its formatting as a follower until it joins. */
    private boolean hasLaunchToken;

    final SharedMemory memory = new SharedMemory(world);
    private boolean isRecovering;
    private long skewMicros;

    private Machine(int key) {
      this.key = key;
      loop.kill();
    }

    Validator validator() {
      return Objects.requireNonNull(validator);
    }

    MemoryDisk disk() {
      return disk;
    }

    private void slowMoves(long micros) {
      loop.setJobMicros(
          worker ->
              hasSeenTheEnd()
                      || (recordedEpoch < epoch && worker == Loop.Worker.BULK)
                      || validator().phase() == Phase.STARTING
                  ? micros
                  : 100);
    }

    boolean hasSeenTheEnd() {
      return isUp() && validator().succession().handover().isPresent();
    }

    boolean isUp() {
      return loop.isAlive();
    }

    boolean hasJoined() {
      return validator != null;
    }

    FakeLoop loop() {
      return loop;
    }

    private boolean isJudged() {
      return isUp() && lie == null;
    }

    int epoch() {
      return epoch;
    }

    int recordedEpoch() {
      return recordedEpoch;
    }

    /** Formats a new key's disk, and starts it in the present epoch. */
    void join() {
      recordedEpoch = handovers.size();
      Validator.format(EpochDisk.of(disk, committee()));
      start();
      validator().presumeDiskCurrent();
    }

    /** Formats a new key's disk in the first epoch, and starts it as a follower there. */
    void follow() {
      hasLaunchToken = true;
      followUnvouched();
    }

    /** The same without an operator's {@code --format}. */
    void followUnvouched() {
      Validator.format(disk);
      start();
    }

    void losePower() {
      loop.kill();
      memory.clear();
      disk.losePower(world.random());
      epoch = recordedEpoch;
    }

    /** Returns what starts it again from its disk as that is now. */
    Runnable backUp() {
      MemoryDisk copy = disk.copy();
      int epochThen = recordedEpoch;
      return () -> {
        tellReferees(Referee::forgetVotesOf);
        disk = copy;
        recordedEpoch = epochThen;
        start();
      };
    }

    /** It becomes a new machine, with the network file of an epoch, and stays down. */
    void wipe(int fileEpoch) {
      loop.kill();
      memory.clear();
      tellReferees(Referee::onWiped);
      disk = new MemoryDisk();
      epoch = fileEpoch;
      recordedEpoch = fileEpoch;
    }

    private void tellReferees(ObjIntConsumer<Referee> news) {
      refereesByTag.forEach(
          (tag, referee) ->
              committees
                  .get(tag / 2)
                  .indexOf(identity(key))
                  .ifPresent(it -> news.accept(referee, it)));
    }

    void setClockSkewMicros(long micros) {
      skewMicros = micros;
      loop.setClockSkewMicros(micros);
    }

    /** As a follower, if it has no seat in its disk's epoch. */
    void start() {
      start(null);
    }

    void startCold() {
      start();
      chill();
    }

    /** Like a new JVM, it runs cuts slowly until it has leapt, or for some seconds. */
    void chill() {
      long warmMicros = world.nowMicros() + 10 * SECOND;
      loop.setJobMicros(
          by ->
              by == Loop.Worker.EXECUTE && !hasLeapt() && world.nowMicros() < warmMicros
                  ? SECOND / 10
                  : world.random().nextLong(100, 2_000));
    }

    boolean hasLeapt() {
      return validator().metrics().of(Count.LEAPS) > 0;
    }

    void start(@Nullable CommitteeChange recovery) {
      loop.kill();
      loop = new FakeLoop(world);
      loop.setClockSkewMicros(skewMicros);
      moveJobMicros.ifPresent(this::slowMoves);
      isRecovering = recovery != null;
      epoch = recordedEpoch;
      early.clear();
      kept = Set.of();
      Validator started = new Validator(host(), post(), GenesisSource.of(GENESIS), settings);
      validator = started;
      started.subscribe(
          cut -> {
            Checkpoint shown = cut.record().checkpoint();
            assertThat(certified.computeIfAbsent(shown.height(), _ -> shown)).isEqualTo(shown);
          });
      links.attach(key, loop, this::onFrame);
      if (recovery != null) {
        started.succession().recover(recovery);
      }
      started.succession().whenEnded(this::moveOnIfDue);
      traceVotes();
      started.start();
      reachMembers();
      loop.after(0, this::watch);
    }

    private void reachMembers() {
      Committee ours = committees.get(epoch);
      FakeLoop own = loop;
      Challenge.Places places =
          (seat, frame, answer) -> {
            List<byte[]> heard = new ArrayList<>();
            Machine asked = at(keyOf(ours, seat));
            if (reachesApis && !cutOff.get(key) && !cutOff.get(asked.key)) {
              asked.serve(
                  frame,
                  reply -> heard.add(FeedPage.isFrame(reply) ? asked.feedLie.apply(reply) : reply));
            }
            own.after(100_000, () -> answer.accept(heard.stream().findFirst()));
          };
      if (sitsIn(ours)) {
        validator().seekCutsAt(ours.size(), places);
      } else if (Consensus.remembersVotes(EpochDisk.of(disk, ours), 0)) {
        validator().challengeMembers(own, ours.size(), places);
      }
    }

    private void serve(byte[] request, Consumer<byte[]> deliver) {
      loop.after(
          1_000,
          () -> validator().serveFollower(Guest.STRANGER, request, it -> it.ifPresent(deliver)));
    }

    private void traceVotes() {
      if (!validator().isFollower()) {
        validator().traceVotesIn(memory);
      }
    }

    /** From now on, and in every later epoch. Nothing that it does is judged. */
    void turn(Lie told) {
      lie = told;
      liar = null;
    }

    /** As on a link that outlives a handover, frames of the next epoch wait for us to reach it. */
    private void onFrame(int from, byte[] frame) {
      if (frame[0] == linkTag()) {
        validator()
            .onFrame(
                committees.get(epoch).indexOf(identity(from)).orElseThrow(),
                Arrays.copyOfRange(frame, 1, frame.length));
      } else if (frame[0] == 2 * (epoch + 1)) {
        early.add(() -> onFrame(from, frame));
      }
    }

    private Host host() {
      Committee ours = committees.get(epoch);
      liar = null;
      return new Host(
          loop,
          sitsIn(ours)
              ? networkOf(ours)
              : sources((source, frame) -> validator().onFrame(source, frame)),
          watched.apply(disk),
          world.random().split());
    }

    /** A follower's sources are the first two machines, and it forwards nothing. */
    private Post post() {
      Committee ours = committees.get(epoch);
      List<Handover> earlier = List.copyOf(handovers.subList(0, epoch));
      boolean hasLeft = committees.subList(0, epoch).stream().anyMatch(this::sitsIn);
      return sitsIn(ours)
          ? new Post.Member(ours, earlier, FakeSignatures.signer(key))
          : new Post.Follower(ours, earlier, new Following(2, (_, _, _) -> {}, false, hasLeft));
    }

    /** Gives a member the sources of a follower, for the cuts that it lacks. */
    void giveSources() {
      List<Network.Receiver> filler = new ArrayList<>();
      Network sources = sources((source, frame) -> filler.getFirst().onFrame(source, frame));
      filler.add(validator().fillCutsFrom(new Host(loop, sources, disk, world.random()), 2));
    }

    private Network sources(Network.Receiver receiver) {
      FakeLoop own = loop;
      int askedIn = epoch;
      return new Network() {
        @Override
        public void send(int source, byte[] request) {
          at(source).serve(request, it -> own.after(1_000, () -> onReply(source, it)));
        }

        private void onReply(int source, byte[] frame) {
          if (epoch == askedIn) {
            receiver.onFrame(source, frame);
          }
        }

        @Override
        public boolean isLinked(int source) {
          return at(source).isUp();
        }
      };
    }

    private boolean sitsIn(Committee committee) {
      return committee.indexOf(identity(key)).isPresent();
    }

    /** Links join only those of one epoch, and in a recovery only those started for it. */
    private byte linkTag() {
      return (byte) (2 * epoch + (isRecovering ? 1 : 0));
    }

    private Network networkOf(Committee ours) {
      Network wire = links.networkOf(key);
      byte tag = linkTag();
      Referee referee = refereesByTag.computeIfAbsent(tag, _ -> new Referee(ours.size()));
      int self = ours.indexOf(identity(key)).orElseThrow();
      int[] keys = IntStream.range(0, ours.size()).map(seat -> keyOf(ours, seat)).toArray();
      return new Network() {
        @Override
        public void send(int peer, byte[] frame) {
          if (lie == null) {
            referee.onSent(self, /* isTampered= */ false, frame);
          } else if (liar == null) {
            var signer = FakeSignatures.signer(key);
            liar =
                new Liar(
                    new Insider(
                        ours,
                        signer,
                        Rig.SETTINGS.tuning(),
                        world.random(),
                        () -> world.nowMicros() / 1000),
                    lie);
          }
          (liar == null ? mouth.apply(frame) : liar.say(peer, frame))
              .forEach(said -> carry(peer, said));
        }

        private void carry(int peer, byte[] frame) {
          byte[] tagged = new byte[frame.length + 1];
          tagged[0] = tag;
          System.arraycopy(frame, 0, tagged, 1, frame.length);
          wire.send(keys[peer], tagged);
        }

        @Override
        public boolean isLinked(int peer) {
          Machine other = at(keys[peer]);
          return wire.isLinked(other.key) && (other.linkTag() == tag || awaits(other));
        }
      };
    }

    void publish() {
      if (isUp()) {
        validator()
            .succession()
            .handover()
            .ifPresent(
                handover -> {
                  if (epoch == handovers.size()) {
                    committees.add(handover.follow(committee()));
                    handovers.add(handover);
                  }
                  assertThat(handover.last()).isEqualTo(handovers.get(epoch).last());
                });
      }
    }

    /** Of the end of its epoch, if that has come. Left to itself it hears at a random time. */
    void tell() {
      if (epoch < handovers.size()) {
        validator().onNewestCommittee(committee());
        validator().succession().onHandover(handovers.get(epoch));
      }
    }

    private void watch() {
      loop.after(100_000, this::watch);
      publish();
      boolean isTold = !cutOff.get(key) && !untold.get(key);
      if (epoch < handovers.size() && isTold && world.random().nextInt(20) == 0) {
        tell();
      }
      moveOnIfDue();
    }

    private boolean awaits(Machine other) {
      return other.epoch < epoch
          && world.nowMicros() < keptUntilMicros
          && kept.contains(other.loop);
    }

    private void moveOnIfDue() {
      publish();
      if (!validator().succession().mayMoveOn() || !(sitsIn(committee()) || leaversFollow)) {
        return;
      }
      kept =
          machines.stream()
              .filter(it -> it.linkTag() == linkTag() && it.sitsIn(committees.get(epoch)))
              .filter(_ -> !validator().isFollower())
              .map(Machine::loop)
              .collect(Collectors.toSet());
      keptUntilMicros = world.nowMicros() + 10 * SECOND;
      int later = validator().needsNextEpoch() ? epoch + 1 : handovers.size();
      epoch = later;
      isRecovering = false;
      validator().moveOn(host(), post(), () -> recordedEpoch = later);
      if (hasLaunchToken && sitsIn(committee())) {
        hasLaunchToken = false;
        validator().presumeDiskCurrent();
      }
      liar = null;
      validator().succession().whenEnded(this::moveOnIfDue);
      traceVotes();
      validator().start();
      reachMembers();
      List<Runnable> waiting = List.copyOf(early);
      early.clear();
      waiting.forEach(Runnable::run);
    }
  }
}

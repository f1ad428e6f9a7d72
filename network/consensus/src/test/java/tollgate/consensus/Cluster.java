package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Ballot;
import tollgate.crypto.Certificate;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Votes;
import tollgate.host.Disk;
import tollgate.host.Host;
import tollgate.host.Network;
import tollgate.host.ScopedLoop;
import tollgate.host.fake.FakeLinks;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.MemoryDisk;
import tollgate.host.fake.World;

/**
 * Validators that order numbers over four regions. It fails the test on a fork or a double vote.
 */
final class Cluster {
  static final long SECOND = 1_000_000;

  private static final int[][] ROUND_TRIP_MS = {
    {2, 78, 86, 237}, {78, 2, 147, 166}, {86, 147, 2, 171}, {237, 166, 171, 2}
  };

  private static final int BATCH_BYTES = 32 << 10;

  interface Loss {
    boolean takes(int from, int to, Message message);
  }

  record Wait(int member, long sentMicros, long micros) {}

  private record Slot(boolean hasMoved, int voter, Ballot.Kind kind, long number) {}

  final World world;
  final FakeLinks links;
  final List<Member> members;
  final List<Wait> waits = new ArrayList<>();
  BiPredicate<Integer, Integer> isCut = (_, _) -> false;
  @Nullable BiPredicate<Integer, Message> isDropped;
  @Nullable Loss loss;
  Predicate<Member> isDoor = _ -> true;

  /** Draws one of so many doors: far more often the first than the last. */
  IntUnaryOperator doorAmong;

  BiPredicate<Integer, Integer> seemsUnlinked = (_, _) -> false;

  /** By peer and kind of frame. */
  BiPredicate<Integer, Integer> understands = (_, _) -> true;

  long extraDelayMicros;
  IntToLongFunction distanceMicros = _ -> 0;
  long bytesSent;
  long served;

  /** How long after a cut is final its checkpoint is signed, as when cuts queue to be run. */
  long signingDelayMicros;

  /** How long a cut takes to run, where that is not left to the costs. */
  ToLongFunction<Cut> runMicros = _ -> 0;

  /** How many times its bytes a block costs. */
  ToIntFunction<Block> dearness = _ -> 1;

  /** Told of each block that reaches a member. */
  BiConsumer<Member, Block> onArrival = (_, _) -> {};

  /** What each member can send in a second, to all its peers together. */
  long uplinkBytes = Long.MAX_VALUE;

  boolean seemAllLinked;
  int capacity = 1;
  Map<Integer, Long> queuedBytes = Map.of();
  Predicate<Block> endsEpoch = _ -> false;

  final Committee committee;
  private final long seed;
  private final Tuning tuning;
  private final Map<Long, Anchor> history = new HashMap<>();
  private final Map<Slot, Hash> votesSeen = new HashMap<>();
  private final Costs costs;
  private long submitted;
  private long changeNumber = -1;
  private @Nullable Committee next;
  private long measuredFromMicros;

  Cluster(long seed, int size, Tuning tuning) {
    this(seed, size, tuning, new Costs(0));
  }

  Cluster(long seed, int size, Tuning tuning, Costs costs) {
    this.seed = seed;
    this.costs = costs;
    this.tuning = tuning;
    world = new World(seed);
    doorAmong = doors -> (int) (Math.pow(world.random().nextDouble(), 2) * doors);
    links = new FakeLinks(world, size);
    links.setConditions(this::carry);
    committee =
        FakeSignatures.committee(
            new Domain(Hash.ZERO, 0), size, List.of("e", "w", "eu", "a"), costs::metered);
    members = IntStream.range(0, size).mapToObj(Member::new).toList();
    for (Member member : members) {
      Consensus.format(member.diskInUse());
      member.start();
    }
  }

  Member get(int index) {
    return members.get(index);
  }

  Member leader() {
    return get(live().getFirst().consensus.status().leader());
  }

  List<Member> live() {
    return members.stream().filter(member -> member.loop.isAlive()).toList();
  }

  Terms terms() {
    Terms terms = new Terms(committee, tuning);
    return terms;
  }

  long height() {
    return history.size();
  }

  void awaitReady() {
    for (int i = 0; i < 600 && !live().stream().allMatch(m -> m.consensus.isReady()); i++) {
      world.runFor(SECOND / 10);
    }
    assertThat(live()).allMatch(member -> member.consensus.isReady());
  }

  Cut newest() {
    return at(height());
  }

  Cut at(long height) {
    return history.get(height).cut();
  }

  BitSet newestPresent() {
    return newest().content().present();
  }

  /** Has a member propose a change, after which all go on with the same seats in a new epoch. */
  void changeCommittee(Member proposer) {
    changeNumber = submitted;
    endsEpoch = block -> Member.numbersIn(block).contains(changeNumber);
    proposer.submit();
  }

  /** Forgets the waits of all that has been submitted, and the cores' work so far. */
  void measureFromNow() {
    waits.clear();
    measuredFromMicros = world.nowMicros();
    members.forEach(member -> member.core.busyMicros = 0);
  }

  /** Submits to live members at a steady rate. */
  void load(int perSecond, double seconds) {
    for (int i = 0; i < perSecond * seconds; i++) {
      List<Member> live = live().stream().filter(isDoor).filter(Member::takesUsers).toList();
      if (!live.isEmpty()) {
        live.get(doorAmong.applyAsInt(live.size())).submit();
      }
      world.runFor(SECOND / perSecond);
    }
  }

  /** Every payload given to a live member since it started gets a certified checkpoint. */
  void assertAllServed() {
    for (int i = 0; i < 600 && live().stream().anyMatch(m -> !m.waiting.isEmpty()); i++) {
      world.runFor(SECOND / 10);
    }
    assertThat(live()).allSatisfy(member -> assertThat(member.waiting).isEmpty());
  }

  long waitMs(double quantile) {
    return waitMs(quantile, waits);
  }

  /** The p99 of what was sent in each second. */
  List<Long> p99MsBySecond() {
    return waits.stream()
        .collect(
            Collectors.groupingBy(
                wait -> (wait.sentMicros - measuredFromMicros) / SECOND,
                TreeMap::new,
                Collectors.toList()))
        .values()
        .stream()
        .map(second -> waitMs(0.99, second))
        .toList();
  }

  static long waitMs(double quantile, List<Wait> among) {
    List<Long> sorted = among.stream().map(Wait::micros).sorted().toList();
    return sorted.get((int) (quantile * (sorted.size() - 1))) / 1000;
  }

  private long carry(int from, int to, byte[] frame) {
    bytesSent += frame.length;
    boolean isMessage = !Farewells.isOne(frame);
    if (isMessage && (to == (from + 1) % members.size() || members.size() < 50)) {
      switch (Message.fromFrame(frame)) {
        case Message.Vote vote -> note(from, vote.votes());
        case Message.Appeal appeal -> appeal.votes().forEach(vote -> note(from, vote));
        default -> {}
      }
    }
    costs.charge(Costs.SEND_MICROS + Costs.BYTE_MICROS * frame.length);
    return isCut.test(from, to)
            || (isMessage && isDropped != null && isDropped.test(from, Message.fromFrame(frame)))
            || (isMessage && loss != null && loss.takes(from, to, Message.fromFrame(frame)))
        ? FakeLinks.LinkConditions.LOST
        : get(from).core.taskMicros()
            + get(from).queueMicros(frame)
            + get(from).tcpMicros(to, frame)
            + extraDelayMicros
            + distanceMicros.applyAsLong(from)
            + distanceMicros.applyAsLong(to)
            + ROUND_TRIP_MS[from % 4][to % 4] * 500L
            + world.random().nextLong(costs.scale() > 0 ? Costs.JITTER_MICROS : 2_000);
  }

  private void note(int sender, Votes votes) {
    if (votes.count() == 1 && votes.voters().get(sender)) {
      Ballot ballot = votes.ballot();
      boolean hasMoved = get(sender).hasMoved();
      Slot slot = new Slot(hasMoved, sender, ballot.kind(), ballot.number());
      assertThat(votesSeen.computeIfAbsent(slot, _ -> ballot.digest())).isEqualTo(ballot.digest());
      if (ballot.kind() == Ballot.Kind.SKIP || ballot.kind() == Ballot.Kind.FINALIZE) {
        Ballot.Kind other =
            ballot.kind() == Ballot.Kind.SKIP ? Ballot.Kind.FINALIZE : Ballot.Kind.SKIP;
        assertThat(votesSeen).doesNotContainKey(new Slot(hasMoved, sender, other, ballot.number()));
      }
    }
  }

  final class Member implements Application, Network {
    final int index;
    MemoryDisk disk = new MemoryDisk();
    FakeLoop loop;
    Core core;
    Consensus consensus;
    long executedHeight;
    long skewMicros;

    /** Execution seems to go no further than this, as if it were slow. */
    long executableHeight = Long.MAX_VALUE;

    Anchor snapshot = Anchor.genesis(committee);

    private final Deque<FinalCut> toRun = new ArrayDeque<>();
    private final Deque<Long> queue = new ArrayDeque<>();
    private final Map<Long, Integer> queuedPaddingBytes = new HashMap<>();
    private final Map<Long, Long> waiting = new HashMap<>();
    private final Map<Long, Long> heights = new HashMap<>();

    private Disk thinDisk = new ThinDisk();
    private ScopedLoop epochLoop;
    private Farewells farewells;
    private @Nullable Votes newestCertified;
    private long movedMicros = -1;
    private final Map<Integer, Tcp> tcp = new HashMap<>();
    private @Nullable Threads threads;
    private long certifiedHeight;
    private long sendingUntilMicros;
    private long busySinceMicros;
    private long ranMicros;
    private double busyMicros;
    final List<Fork> forks = new ArrayList<>();
    boolean isCopy;
    boolean isTrailing;
    long markedView;
    double seemingBusyShare;
    boolean hasEnded;

    /** Every block seems to it a change of committee, until it has run. */
    boolean isInDoubt;

    /** A liar, who proposes and votes as if all had run and the epoch went on. */
    boolean isReckless;

    Member(int index) {
      this.index = index;
    }

    void start() {
      loop = new FakeLoop(world);
      loop.setClockSkewMicros(skewMicros);
      if (costs.scale() > 0) {
        loop.setJobMicros(_ -> Costs.syncMicros(world.random()));
      }
      // The same machine at each start, whatever else a forecast varies.
      var random = new SplittableRandom(seed * Committee.SIZE_MAX + index);
      Machine machine = costs.machines == null ? null : new Machine(world, costs.machines, random);
      core = new Core(loop, costs, machine);
      threads = machine == null ? null : new Threads(machine, loop, core, costs.scale());
      // Or whoever ran last would pay for reading this disk.
      costs.running = core;
      join(committee);
      farewells = new Farewells((peer, frame) -> consensus.onFrame(peer, frame));
      executedHeight = snapshot.height();
      busyMicros = 0;
      ranMicros = core.nowMicros();
      toRun.clear();
      queue.clear();
      queuedPaddingBytes.clear();
      waiting.clear();
      heights.clear();
      links.attach(
          index,
          loop,
          (peer, frame) ->
              core.submit(
                  () -> {
                    costs.charge(Costs.RECEIVE_MICROS + Costs.BYTE_MICROS * frame.length);
                    costs.charge(Farewells.isOne(frame) ? Costs.HELLO_MICROS : 0);
                    farewells.onFrame(peer, frame);
                  }));
      if (isCopy) {
        consensus.doubtDisk();
      }
      consensus.expectVoteIn(markedView);
      consensus.start(snapshot);
      if (threads == null) {
        collectGarbage();
      }
    }

    private void join(Committee ours) {
      epochLoop = new ScopedLoop(core);
      Host host = new Host(epochLoop, this, diskInUse(), world.random().split());
      consensus =
          new Consensus(host, ours, costs.metered(FakeSignatures.signer(index)), tuning, this);
    }

    boolean hasMoved() {
      return movedMicros >= 0;
    }

    /** When it went on to the next epoch. */
    long movedMicros() {
      return movedMicros;
    }

    private boolean isAtHandover() {
      return hasEnded && changeNumber >= 0;
    }

    /** As a validator does once its own result for the last cut is certified. */
    private void moveOnIfDue() {
      if (!isAtHandover() || certifiedHeight < executedHeight || newestCertified == null) {
        return;
      }
      Cut last = history.get(executedHeight).cut();
      var start = new Committee.Start(last.height(), last.timeMs(), last.hash());
      next = next == null ? committee.followedBy(committee.members(), start).alone() : next;
      consensus.sayLastWords(newestCertified);
      epochLoop.close();
      costs.charge(Costs.MOVE_MICROS);
      movedMicros = core.nowMicros();
      members.stream().filter(it -> it != this).forEach(it -> send(it.index, Farewells.FRAME));
      disk = new MemoryDisk();
      thinDisk = new ThinDisk();
      Consensus.format(diskInUse());
      Consensus before = consensus;
      join(next);
      hasEnded = false;
      waiting.keySet().stream()
          .filter(it -> !heights.containsKey(it) && !queuedPaddingBytes.containsKey(it))
          .sorted()
          .forEach(it -> enqueue(it, usualPaddingBytes()));
      consensus.carryOn();
      consensus.inherit(before);
      consensus.start(Anchor.genesis(next));
      consensus.offer();
      farewells.moveOn().forEach(core::submit);
    }

    private Disk diskInUse() {
      return costs.machines == null ? disk : thinDisk;
    }

    private long tcpMicros(int peer, byte[] frame) {
      Tcp.Packets packets = costs.packets;
      return packets == null
          ? 0
          : tcp.computeIfAbsent(
                  peer, _ -> new Tcp(packets, ROUND_TRIP_MS[index % 4][peer % 4] * 1_000L))
              .delayMicros(world.nowMicros() + core.taskMicros(), frame.length, world.random());
    }

    private void collectGarbage() {
      core.after(
          world.random().nextLong(2 * SECOND),
          () -> {
            costs.charge(Costs.COLLECTION_MICROS);
            collectGarbage();
          });
    }

    @Override
    public void send(int peer, byte[] frame) {
      links.networkOf(index).send(peer, frame);
    }

    @Override
    public boolean isLinked(int peer) {
      return seemAllLinked
          || (links.networkOf(index).isLinked(peer) && !seemsUnlinked.test(index, peer));
    }

    @Override
    public boolean understands(int peer, int kind) {
      return understands.test(peer, kind);
    }

    private long queueMicros(byte[] frame) {
      sendingUntilMicros =
          Math.max(sendingUntilMicros, world.nowMicros()) + frame.length * SECOND / uplinkBytes;
      return sendingUntilMicros - world.nowMicros();
    }

    /** Clients leave a door that lags. */
    private boolean takesUsers() {
      return threads == null || (!threads.isTrailing() && certifiedHeight - executedHeight < 3);
    }

    void shakeHands() {
      loop.run(() -> core.submit(() -> costs.charge(Costs.HANDSHAKE_MICROS)));
    }

    void losePower() {
      loop.kill();
      disk.losePower(world.random());
    }

    void wipe() {
      loop.kill();
      disk = new MemoryDisk();
      snapshot = Anchor.genesis(committee);
    }

    void takeSnapshotAndPrune() {
      snapshot = history.get(executedHeight);
      consensus.pruneBelow(executedHeight);
    }

    void submit() {
      submit(usualPaddingBytes());
    }

    private int usualPaddingBytes() {
      return costs.scale() > 0 ? Costs.DEPLOYMENT_BYTES : 0;
    }

    private void enqueue(long number, int paddingBytes) {
      queuedPaddingBytes.put(number, paddingBytes);
      queue.add(number);
    }

    void submit(int paddingBytes) {
      enqueue(submitted, paddingBytes);
      waiting.put(submitted++, world.nowMicros());
      loop.run(() -> core.submit(() -> consensus.offer()));
    }

    @Override
    public Optional<byte[]> nextPayload(int bytesMax) {
      List<Long> numbers = new ArrayList<>();
      int paddingBytes = 0;
      int batchBytes = threads == null ? BATCH_BYTES : bytesMax / 2;
      while (!queue.isEmpty() && paddingBytes < batchBytes) {
        numbers.add(queue.remove());
        paddingBytes += queuedPaddingBytes.remove(numbers.getLast());
      }
      Encoder out = new Encoder().list(numbers, (number, to) -> to.nat(number));
      return numbers.isEmpty()
          ? Optional.empty()
          : Optional.of(out.raw(new byte[paddingBytes]).toArray());
    }

    @Override
    public long waitingBytes() {
      return queuedPaddingBytes.values().stream().mapToLong(it -> it).sum();
    }

    @Override
    public void onBlock(Block block) {
      onArrival.accept(this, block);
      if (threads == null) {
        costs.charge(Costs.CHECK_DEPLOYMENT_MICROS * numbersIn(block).size());
      } else {
        threads.check(numbersIn(block).size());
      }
    }

    private static List<Long> numbersIn(Block block) {
      return new Decoder(block.payload()).list(Integer.MAX_VALUE, Decoder::nat);
    }

    @Override
    public void onBlockDropped(Block block) {}

    @Override
    public Map<Integer, Long> queuedBytes() {
      return isReckless ? Map.of() : queuedBytes;
    }

    @Override
    public long costOf(Block block) {
      return (long) dearness.applyAsInt(block) * block.payload().length;
    }

    @Override
    public boolean mayEndEpoch(Block block) {
      return isInDoubt || (!isReckless && endsEpoch.test(block));
    }

    @Override
    public boolean hasEpochEnded() {
      return !isReckless && hasEnded;
    }

    @Override
    public void onFinal(FinalCut cut) {
      if (changeNumber >= 0 && !hasMoved() && followsLast()) {
        assertThat(cut.blocks()).as("final blocks after the last cut").isEmpty();
        return;
      }
      long height = cut.cut().height();
      assertThat(height).isEqualTo(executedHeight + toRun.size() + 1);
      assertThat(history.computeIfAbsent(height, _ -> cut.anchor()).cut().hash())
          .isEqualTo(cut.cut().hash());
      toRun.add(cut);
      if (toRun.size() == 1) {
        busySinceMicros = core.nowMicros();
        runSoon();
      }
    }

    private boolean followsLast() {
      return hasEnded || toRun.stream().flatMap(it -> it.blocks().stream()).anyMatch(endsEpoch);
    }

    /** One cut a turn, since a real validator's loop goes on while it has cuts to run. */
    private void runNext() {
      FinalCut cut = toRun.poll();
      if (cut == null) {
        return;
      }
      long height = cut.cut().height();
      executedHeight = height;
      assertThat(hasEnded && !cut.blocks().isEmpty())
          .as("a final block after the last cut")
          .isFalse();
      hasEnded |= cut.blocks().stream().anyMatch(endsEpoch);
      costs.charge(threads == null ? Costs.RUN_CUT_MICROS : 0);
      for (Block block : cut.blocks()) {
        costs.charge(
            (threads == null ? Costs.RUN_DEPLOYMENT_MICROS : Costs.LOOP_MICROS)
                * numbersIn(block).size());
        if (block.lane() == index) {
          numbersIn(block).forEach(number -> assertThat(heights.put(number, height)).isNull());
        }
      }
      busyMicros =
          measuredBusyMicros()
              + Math.max(0, core.nowMicros() - Math.max(busySinceMicros, ranMicros));
      ranMicros = core.nowMicros();
      Consensus signer = consensus;
      epochLoop.after(signingDelayMicros, () -> signer.signCheckpoint(height, cut.cut().hash()));
      if (isAtHandover()) {
        core.after(0, this::moveOnIfDue);
      }
      if (!toRun.isEmpty()) {
        runSoon();
      }
    }

    private void runSoon() {
      if (threads == null) {
        core.after(runMicros.applyAsLong(toRun.element().cut()), this::runNext);
      } else {
        FinalCut cut = toRun.element();
        int count = cut.blocks().stream().mapToInt(block -> numbersIn(block).size()).sum();
        threads.run(cut.cut(), count, certifiedHeight, this::runNext);
      }
    }

    @Override
    public void onCheckpoint(Certificate certificate) {
      certifiedHeight = certificate.ballot().number();
      newestCertified = certificate.votes();
      if (isAtHandover()) {
        core.after(0, this::moveOnIfDue);
      }
      for (Long payload : List.copyOf(waiting.keySet())) {
        if (heights.getOrDefault(payload, Long.MAX_VALUE) <= certificate.ballot().number()) {
          long sentMicros = waiting.remove(payload);
          served++;
          if (sentMicros >= measuredFromMicros) {
            waits.add(new Wait(index, sentMicros, core.nowMicros() - sentMicros));
          }
        }
      }
    }

    @Override
    public void onFork(Fork fork) {
      forks.add(fork);
    }

    @Override
    public void onHistoryGone() {
      Anchor newest = history.get(height());
      if (newest.height() > executedHeight) {
        snapshot = newest;
        toRun.clear();
        executedHeight = newest.height();
        consensus.jumpTo(newest);
      }
    }

    @Override
    public long executedHeight() {
      return Math.min(executedHeight, executableHeight);
    }

    @Override
    public boolean isTrailing() {
      return isTrailing || (threads != null && threads.isTrailing());
    }

    @Override
    public boolean isRestoring() {
      return false;
    }

    @Override
    public double busyShare() {
      return Math.max(seemingBusyShare, measuredBusyMicros() / SECOND);
    }

    private double measuredBusyMicros() {
      return busyMicros * Math.exp((double) (ranMicros - core.nowMicros()) / SECOND);
    }

    @Override
    public int capacity() {
      return capacity;
    }

    @Override
    public boolean isHeldBack(int lane) {
      return false;
    }
  }
}

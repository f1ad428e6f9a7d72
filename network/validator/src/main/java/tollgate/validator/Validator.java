package tollgate.validator;

import static java.lang.System.Logger.Level.ERROR;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.consensus.Anchor;
import tollgate.consensus.Application;
import tollgate.consensus.Block;
import tollgate.consensus.Consensus;
import tollgate.consensus.EpochDisk;
import tollgate.consensus.FinalCut;
import tollgate.consensus.Fork;
import tollgate.consensus.Ordering;
import tollgate.crypto.Certificate;
import tollgate.crypto.Committee;
import tollgate.crypto.PublicKey;
import tollgate.crypto.Signer;
import tollgate.crypto.Votes;
import tollgate.host.Disk;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.state.Ledger;
import tollgate.state.store.DamagedStateException;
import tollgate.state.store.KeptTree;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Reading;
import tollgate.validator.answer.Subscription;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.door.Admission;
import tollgate.validator.door.Arrival;
import tollgate.validator.door.Door;
import tollgate.validator.door.Lane;
import tollgate.validator.epoch.Succession;
import tollgate.validator.execution.BlockChecks;
import tollgate.validator.execution.Certified;
import tollgate.validator.execution.Certifier;
import tollgate.validator.execution.CheckedBlock;
import tollgate.validator.execution.Drift;
import tollgate.validator.execution.Executed;
import tollgate.validator.execution.Executor;
import tollgate.validator.execution.Verdicts;
import tollgate.validator.feed.Feed;
import tollgate.validator.feed.FeedPage;
import tollgate.validator.feed.FeedRequest;
import tollgate.validator.feed.Feeder;
import tollgate.validator.feed.Following;
import tollgate.validator.feed.Forwarder;
import tollgate.validator.history.Backfill;
import tollgate.validator.history.Leaver;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.peers.Guest;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;
import tollgate.validator.rules.Announcement;
import tollgate.validator.rules.Switcher;
import tollgate.validator.snapshot.Recovery;
import tollgate.validator.snapshot.SavedSnapshots;

/** One validator, or one follower. It joins the parts, and holds no rule of its own. */
public final class Validator implements Network.Receiver {
  private static final System.Logger LOG = System.getLogger(Validator.class.getName());
  private static final long TICK_MICROS = 100_000;

  private final Host host;
  private final Settings settings;

  /** Its lane. No block is in a follower's. */
  private final int self;

  private final Metrics metrics = new Metrics();
  private final Role role;
  private final BlockChecks checks;
  private final Executor executor;
  private final Certifier certifier = new Certifier(this::onCertified, this::onDrift);
  private final Feeder feeder;
  private final Succession succession;
  private final Committee committee;
  private final Peers peers;
  private final Keeper keeper;
  private final Recovery recovery;
  private final Lane lane;
  private final Door door;
  private final Freshness freshness;
  private final Publisher publisher;
  private final Receipts receipts;
  private final ShortReceipts shortReceipts;
  private final StateReads reads;
  private final ForkWatch forkWatch;
  private final ForkEvidence evidence;
  private final Readiness readiness;
  private long prunedHeight;
  private boolean isOutOfNewest;

  /** Touches neither disk nor network until {@link #start}. */
  public Validator(
      Host host, Committee committee, Signer signer, GenesisSource genesis, Settings settings) {
    this(
        host,
        committee,
        new Peers(host, committee, committee.indexOf(signer.identity()).orElseThrow()),
        genesis,
        settings,
        it -> it.asVoter(signer));
  }

  /** The same for a follower. */
  public Validator(
      Host host,
      Committee committee,
      Following following,
      GenesisSource genesis,
      Settings settings) {
    this(
        host,
        committee,
        Peers.ofFollower(host, committee, following.sources()),
        genesis,
        settings,
        it -> it.asFollower(following));
  }

  private Validator(
      Host host,
      Committee committee,
      Peers peers,
      GenesisSource genesis,
      Settings settings,
      Function<Validator, Role> roleOf) {
    Loop loop = host.loop();
    this.host = host;
    this.settings = settings;
    this.committee = committee;
    this.peers = peers;
    self = peers.isMember() ? peers.self() : committee.size();
    Verdicts verdicts = new Verdicts(committee.at(0).domain());
    checks =
        new BlockChecks(loop, committee, verdicts, metrics, this::executedTimeMs, this::onChecked);
    executor = new Executor(loop, checks, this::onExecuted, this::onDamage);

    keeper =
        new Keeper(
            host,
            peers,
            settings,
            metrics,
            certifier::onCertificate,
            done -> succession().syncCuts(done),
            this::isReady);
    forkWatch = new ForkWatch(host, peers, keeper.history, this::onFork);
    evidence = new ForkEvidence(host, peers.census().size(), peers.self());
    recovery =
        new Recovery(host, peers, keeper.snapshots, metrics, genesis.reader(), new Recovering());
    freshness = new Freshness(loop);
    var incumbent =
        new Incumbent(
            this::ordering,
            this::consensus,
            executor,
            certifier,
            recovery,
            keeper,
            freshness,
            forkWatch);
    succession = new Succession(host, committee, incumbent);
    var place = new Lane.Place(self, committee.size(), genesis.purses());
    lane = new Lane(host, place, executor, metrics, new Proposing());
    door =
        new Door(
            loop, executor, verdicts, keeper.history, lane, certifier::hasUncertified, metrics);
    readiness =
        new Readiness(
            loop, this::ordering, executor, recovery, keeper, freshness, succession, this::hasLeft);
    var inquiries =
        new Inquiries(keeper.history, this::phase, freshness::isOldByClock, this::isRetired);
    receipts = new Receipts(loop, keeper.history, inquiries, lane::isPending, certifier);
    shortReceipts =
        new ShortReceipts(
            certifier, receipts, it -> ordering().shortCertificate(it), forkWatch::onServed);
    reads = new StateReads(loop, executor, freshness, this::phase);
    publisher = new Publisher(loop, metrics);
    publisher.subscribe(receipts::onCertified);
    publisher.subscribe(cut -> reads.onCertified(cut.certified()));
    feeder =
        new Feeder(
            loop,
            peers,
            keeper.history,
            this::ordering,
            this::keptAbove,
            succession::handover,
            metrics);
    role = roleOf.apply(this);
  }

  private Role asVoter(Signer signer) {
    Disk disk = EpochDisk.of(host.disk(), committee);
    Host voting = new Host(host.loop(), host.network(), disk, host.random());
    var policy = new Switcher.Policy(settings.rulebook().newestVersion(), settings.switchWaitMs());
    return new Role.Voter(
        new Consensus(voting, committee.alone(), signer, settings.tuning(), new Ordered()),
        new Switcher(host, committee, signer, policy));
  }

  private Role asFollower(Following following) {
    boolean isArchive = settings.retention().isArchive();
    if (following.isAuditor()) {
      recovery.insistOnReplay();
    } else if (isArchive) {
      recovery.preferReplay();
    }
    if (isArchive) {
      keeper.history.compress();
    }
    Feed feed = new Feed(host, committee, following, isArchive, metrics, new Ordered());
    var forwarder = new Forwarder(host.loop(), following.upstream(), feed::usableSources, lane);
    return new Role.Follower(feed, forwarder, lane, settings.rulebook().newestVersion());
  }

  /** Prepares a disk for a network that has never run, and on no other occasion. */
  public static void format(Disk disk) {
    Consensus.format(disk);
  }

  /** Whether a start from this disk is unlikely to need the genesis. */
  public static boolean hasSnapshot(Disk disk) {
    return SavedSnapshots.existOn(disk);
  }

  /** Before the start: see {@link Consensus#expectVoteIn}. */
  public void expectVoteIn(long view) {
    consensus().expectVoteIn(view);
  }

  /** Before the start: see {@link Consensus#doubtDisk}. */
  public void doubtDisk() {
    consensus().doubtDisk();
  }

  /** Before the start: see {@link Consensus#presumeDiskCurrent}. */
  public void presumeDiskCurrent() {
    consensus().presumeDiskCurrent();
  }

  /** See {@link Consensus#vouchForDisk}. */
  public boolean vouchForDisk() {
    return consensus().vouchForDisk();
  }

  /** See {@link Consensus#passedMs}. */
  public LongSupplier passedMs() {
    return consensus().passedMs();
  }

  /** Before the start: see {@link Consensus#inheritTime}. */
  public void inheritTime(long passedMs) {
    consensus().inheritTime(passedMs);
  }

  /** Before the start: see {@link Recovery#trustState}. */
  public void trustState() {
    recovery.trustState();
  }

  /** Once no thread of this validator runs any more: the state's tree, for the next epoch's. */
  public KeptTree keepTree() {
    return executor.ledger().map(Ledger::keepTree).orElse(KeptTree.NONE);
  }

  /** Before the start: takes that tree. */
  public void inheritTree(KeptTree tree) {
    keeper.snapshots.saved().inherit(tree);
  }

  /** Before the start: says which former validators may have history that no member has. */
  public void inheritFrom(List<Leaver> leavers) {
    keeper.backfill.inheritFrom(leavers);
  }

  /** Takes the newest committee that verified handovers show, however many epochs ahead. */
  public void onNewestCommittee(Committee newest) {
    isOutOfNewest = !isFollower() && newest.indexOf(identity()).isEmpty();
  }

  public void start() {
    if (evidence.open()) {
      halt();
      keeper.history.open();
      return;
    }
    forkWatch.start();
    recovery.start();
    keeper.history.open();
    host.loop().after(TICK_MICROS, this::tick);
  }

  /** Makes history durable. Stopping without this is safe too, and only costs a longer replay. */
  public void stop(Runnable done) {
    keeper.history.sync(done);
  }

  @Override
  public void onTwin(int peer) {
    consensus().onTwin(peer);
  }

  @Override
  public void onFrame(int peer, byte[] frame) {
    if (readiness.isHalted()) {
      keeper.onFrameAfterFork(peer, frame);
      return;
    }
    if (frame.length == 0
        || Byte.toUnsignedInt(frame[0]) < Message.FIRST_KIND
        || (isFollower() && FeedPage.isFrame(frame))) {
      // One whose disk cannot keep up is as if cut off, and catches up in the same way.
      if (keeper.history.ration().takesCuts()) {
        ordering().onFrame(peer, frame);
      }
    } else if (Announcement.isFrame(frame)) {
      role.onAnnouncement(peer, frame);
    } else {
      keeper.onFrame(peer, frame, recovery, forkWatch);
    }
  }

  /**
   * Answers once a request of a follower's, which anyone may make: for cuts, offers, a snapshot or
   * history. There may be no frame to answer with.
   *
   * @throws MalformedException if it is no such request
   */
  public void serveFollower(Guest guest, byte[] frame, Consumer<Optional<byte[]>> reply) {
    metrics.count(Count.LISTED_REQUESTS, guest == Guest.LISTED ? 1 : 0);
    if (readiness.isHalted()) {
      reply.accept(Optional.empty());
    } else if (FeedRequest.isFrame(frame)) {
      feeder.onRequest(
          guest, FeedRequest.fromFrame(frame), page -> reply.accept(Optional.of(page)));
    } else {
      keeper.onGuestsFrame(guest, frame, reply);
    }
  }

  /** Any thread may ask. */
  public boolean isFollower() {
    return !peers.isMember();
  }

  /** {@code source} names the sender, among whom the door's queues are fair. */
  public void submit(long source, byte[] deployment, Consumer<Admission> answer) {
    submit(source, List.of(Arrival.of(deployment, false)), (it, _) -> answer.accept(it));
  }

  /** {@code withdrawn} hears if it is admitted and then dropped. */
  public void submit(
      long source, byte[] deployment, Consumer<Admission> answer, Consumer<Unavailable> withdrawn) {
    submit(
        source,
        deployment,
        answer.andThen(
            admission -> {
              if (admission instanceof Admission.Admitted(Hash id, _)) {
                receipts.watch(id, withdrawn);
              }
            }));
  }

  /** The same for several. Each answer comes with its deployment's position. */
  public void submit(long source, List<Arrival> batch, ObjIntConsumer<Admission> answer) {
    Optional<Unavailable> closed = readiness.whyDoorIsClosed();
    for (int i = 0; i < batch.size(); i++) {
      int index = i;
      Arrival arrival = batch.get(i);
      Consumer<Admission> own = receipts.unlessFilling(it -> answer.accept(it, index));
      door.submit(source, arrival, closed, role.before(own, arrival.bytes().array()));
    }
  }

  /** See {@link Door#whyNoRetries}. */
  public Optional<Unavailable> whyNoRetries() {
    return door.whyNoRetries();
  }

  /** Any thread may ask. */
  public Committee committee() {
    return committee;
  }

  public long executedHeight() {
    return executor.executedHeight();
  }

  public Succession succession() {
    return succession;
  }

  public Feeder feeder() {
    return feeder;
  }

  public Receipts receipts() {
    return receipts;
  }

  /**
   * Runs a query between two cuts, at or above a height, and answers once that very height is
   * certified. The query must be brief, and change nothing. If it throws, the answer is withheld.
   */
  public <T> void read(
      long minHeight, Function<Ledger, T> query, Consumer<Answer<Reading<T>>> answer) {
    reads.read(minHeight, query, answer);
  }

  /** Shows each height as it is certified. Heights rise, and skip those that a snapshot covers. */
  public Subscription subscribe(Consumer<CertifiedCut> subscriber) {
    return publisher.subscribe(subscriber);
  }

  /** Subscribers hear of heights a few at a time, and up to 0.3 s late, except while this holds. */
  public void publishAtOnceWhile(BooleanSupplier condition) {
    publisher.setUrgency(condition);
  }

  public boolean isReady() {
    return phase() == Phase.READY;
  }

  public Phase phase() {
    return readiness.phase();
  }

  public ValidatorStatus status() {
    return new ValidatorStatus(
        isFollower() ? ValidatorStatus.FOLLOWER : self,
        readiness.shownPhase(),
        recovery.isChecked(),
        freshness.latest().map(CertifiedCheckpoint::checkpoint).orElse(null),
        executor.executedHeight(),
        freshness.ageMs(),
        ordering() instanceof Consensus voter && voter.isStarted() ? voter.status() : null,
        keeper.history.coverage(),
        keeper.snapshots.newestHeight(),
        lane.pendingCount(),
        lane.conduct().heldBack(),
        isFollower() ? List.of() : peers.unlinked(),
        role.rules(executor.executedRules()),
        executor.ledger().flatMap(Ledger::storageUse),
        forkWatch.contradicted(),
        ordering() instanceof Feed feed ? feed.sourceStates() : List.of(),
        ordering() instanceof Feed feed ? feed.gaps() : List.of());
  }

  public Metrics metrics() {
    return metrics;
  }

  private Ordering ordering() {
    return role.ordering();
  }

  private LongSupplier keptAbove(long height) {
    long unpruned = prunedHeight + 1;
    return ordering() instanceof Feed feed ? feed.keptAbove(height) : () -> unpruned;
  }

  private Consensus consensus() {
    return voter().ordering();
  }

  private Role.Voter voter() {
    Invariant.check(role instanceof Role.Voter, "only a member votes");
    return (Role.Voter) role;
  }

  private void tick() {
    if (readiness.isHalted()) {
      return;
    }
    host.loop().after(TICK_MICROS, this::tick);
    forkWatch.tick(/* isStalled= */ freshness.phase() != Phase.READY);
    if (freshness.phase() == Phase.READY) {
      recovery.onPresentReached();
    }
    recovery.tick();
    reads.tick();
    succession.tick();
    if (succession.handover().isPresent()) {
      lane.onEpochEnded();
    }
    if (executor.ledger().isPresent()) {
      role.tick(executor, succession.isRecovering());
    }
    feeder.tick();
    keeper.snapshots.tick();
    // Old receipts can wait while the core is needed to reach the present.
    keeper.history.tick(/* mayScrub= */ freshness.isNearPresent());
    keeper.backfill.tick(/* mayAsk= */ freshness.isNearPresent(), /* mayHurry= */ lane.isEasy());
    if (ordering().isStarted() && keeper.snapshots.prunableHeight() > prunedHeight) {
      prunedHeight = keeper.snapshots.prunableHeight();
      ordering().pruneBelow(prunedHeight);
    }
    readiness.tick();
  }

  private PublicKey identity() {
    return committee.members().get(self).identity();
  }

  /** Whether it has left with this epoch or a later one. Either way it stays in this one. */
  private boolean isRetired() {
    return hasLeft() || (isOutOfNewest && succession.handover().isPresent());
  }

  /** Only one that left with this epoch can have had every height of its time as a member. */
  private boolean hasLeft() {
    if (isFollower()) {
      return false;
    }
    PublicKey identity = identity();
    return succession.handover().stream()
        .anyMatch(
            ended ->
                ended.next().members().stream().noneMatch(it -> it.identity().equals(identity)));
  }

  private long executedTimeMs() {
    return executor.executedTimeMs();
  }

  private void onChecked(CheckedBlock block) {
    executor.runChecked();
    lane.onChecked(block);
  }

  private void onExecuted(Executed cut) {
    long height = cut.height();
    succession.onExecuted(cut);
    if (cut.applied().hasCarriedWork()) {
      ordering().hurry();
    }
    lane.onExecuted(cut);
    if (cut.ending() != null) {
      keeper.writer.stopPacing();
    }
    if (height % Backfill.HEIGHTS_PER_CERTIFICATE == 0
        && (keeper.history.span().holds(height)
            || certifier.distanceToCertificate(height) > Backfill.HEIGHTS_PER_CERTIFICATE)) {
      keeper.oldCertificates.seek(height);
    }
    certifier.onExecuted(cut);
    serveShort();
  }

  private void serveShort() {
    if (receipts.hasShortWaiters() && isReady()) {
      shortReceipts.serve();
    }
  }

  private void onCertified(Certified certified) {
    forkWatch.onCertified(certified);
    freshness.onCertified(certified.proofOf(certified.cuts().size() - 1));
    // This only queues a write. It comes first so that whoever hears of a receipt can find it.
    keeper.keep(
        certified, certified.programs(hash -> executor.ledger().flatMap(it -> it.program(hash))));
    publisher.publish(certified);
    succession.onCertified(certified);
    feeder.onCertified(certified.proofOf(certified.cuts().size() - 1));
    lane.onCertified(certified.votes().ballot().number());
  }

  private void onDamage(DamagedStateException damage) {
    recovery.onDamage(damage);
  }

  private void onDrift(Drift drift) {
    LOG.log(ERROR, drift.summary() + "; see " + drift.fileName() + ". Rebuilding from peers.");
    metrics.count(Count.DRIFTS);
    host.loop().work(Loop.Worker.BULK, () -> drift.keepEvidence(host.disk()), () -> {});
    recovery.onDrift(drift.height());
  }

  private void onFork(Fork fork) {
    halt();
    Stream<Votes> all = Stream.concat(fork.certificates().stream(), forkWatch.newest().stream());
    evidence.keep(new Fork(fork.summary(), all.distinct().toList()));
  }

  /** From here on only certificates are served, no timer runs and nothing more is certified. */
  private void halt() {
    if (readiness.isHalted()) {
      return;
    }
    readiness.halt();
    forkWatch.stop();
    ordering().stop();
    certifier.stop();
  }

  /** What consensus, or a feed, sees. */
  private final class Ordered implements Application {
    @Override
    public Optional<byte[]> nextPayload(int bytesMax) {
      return voter()
          .switcher()
          .nextPayload()
          .or(succession::nextPayload)
          .or(() -> lane.nextPayload(bytesMax, checks::vouchFor));
    }

    @Override
    public void onBlock(Block block) {
      // A lane that is held back is checked only if some other leader makes its block final.
      if (!isHeldBack(block.lane()) && !isRestoring()) {
        checks.onBlock(block);
      }
    }

    @Override
    public void onBlockDropped(Block block) {
      checks.onDropped(block);
    }

    @Override
    public void onFinal(FinalCut cut) {
      executor.onFinal(cut);
      feeder.onFinal(cut);
    }

    @Override
    public void onFinalization(Certificate certificate) {
      shortReceipts.onFinalization(certificate.votes());
    }

    @Override
    public boolean awaitsCheckpoint(long height) {
      return !isReady()
          || height > executor.executedHeight()
          || executor.hasEnded()
          || reads.isWaiting()
          || publisher.isUrgent()
          || feeder.isAwaited()
          || certifier.anyUncertifiedUpTo(
              height, cut -> cut.hasBlockOf(self) || receipts.isAwaitedIn(cut));
    }

    @Override
    public void onShortSum() {
      serveShort();
    }

    @Override
    public void onOldCheckpoint(int peer, Votes claimed) {
      forkWatch.onClaim(peer, claimed);
    }

    @Override
    public void onFork(Fork fork) {
      Validator.this.onFork(fork);
    }

    @Override
    public void onCheckpoint(Certificate certificate) {
      forkWatch.onCertificate(peers.self(), certificate.votes());
      freshness.onNetworkCertified(
          certificate.ballot().number(), ordering().isReady(), executor.executedHeight());
      door.onNetworkCertified(certificate.ballot().number());
      certifier.onCertificate(certificate);
    }

    @Override
    public void onHistoryGone() {
      recovery.onHistoryGone();
    }

    @Override
    public long executedHeight() {
      // Consensus must go on, so that a validator which restarts can vote for the last checkpoint.
      return executor.hasEnded() ? executor.finalHeight() : executor.executedHeight();
    }

    @Override
    public boolean isRestoring() {
      return executor.ledger().isEmpty();
    }

    @Override
    public boolean shuns(Block block) {
      return succession.isRival(block.payload());
    }

    @Override
    public double busyShare() {
      return lane.busyShare();
    }

    @Override
    public int capacity() {
      int rules = executor.executedRules();
      return rules == 0 ? 1 : settings.rulebook().get(rules).cutSize().cores();
    }

    @Override
    public boolean isHeldBack(int other) {
      return lane.conduct().isHeldBack(other);
    }
  }

  /** What recovery sees. */
  private final class Recovering implements Recovery.Patient {
    @Override
    public void restartAt(Anchor anchor) {
      executor.restartAt(anchor);
      certifier.restartFrom(anchor.height());
      if (ordering().isStarted()) {
        ordering().jumpTo(anchor);
      } else {
        ordering().start(anchor);
      }
    }

    @Override
    public void install(Ledger ledger) {
      executor.install(
          ledger, keeper.snapshots.pinner(settings.snapshotIntervalMs(), ledger.checkpoint()));
    }

    @Override
    public void dropLedger() {
      forkWatch.crossCheck();
      executor.uninstall();
      certifier.restartFrom(executor.executedHeight());
      freshness.forget();
      lane.clear();
    }

    @Override
    public long finalHeight() {
      return executor.finalHeight();
    }

    @Override
    public long executedHeight() {
      return executor.executedHeight();
    }

    @Override
    public long networkHeight() {
      return certifier.highestKnown();
    }

    @Override
    public boolean isWritingSnapshot() {
      return keeper.writer.isWriting();
    }
  }

  /** What our lane sees. */
  private final class Proposing implements Lane.Listener {
    @Override
    public void onPayloadWaiting() {
      role.onPayloadWaiting();
    }

    @Override
    public long microsUntilBlock() {
      return role.ordering().microsUntilBlock();
    }

    @Override
    public void onJudgedEarlier(Hash id) {
      receipts.searchHistoryFor(id);
    }

    @Override
    public void onWithdrawn(Hash id, Unavailable why) {
      receipts.onWithdrawn(id, why);
    }
  }
}

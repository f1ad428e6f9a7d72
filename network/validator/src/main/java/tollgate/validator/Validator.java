package tollgate.validator;

import static java.lang.System.Logger.Level.ERROR;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.consensus.Anchor;
import tollgate.consensus.Application;
import tollgate.consensus.Block;
import tollgate.consensus.Consensus;
import tollgate.consensus.FinalCut;
import tollgate.consensus.Fork;
import tollgate.consensus.Ordering;
import tollgate.consensus.PastCuts;
import tollgate.consensus.Standing;
import tollgate.consensus.Status;
import tollgate.consensus.VoteTrace;
import tollgate.crypto.Certificate;
import tollgate.crypto.Committee;
import tollgate.crypto.Signer;
import tollgate.crypto.Votes;
import tollgate.host.Disk;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Handover;
import tollgate.state.Contracts;
import tollgate.state.Ledger;
import tollgate.state.store.DamagedStateException;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Reading;
import tollgate.validator.answer.Subscription;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.door.Admission;
import tollgate.validator.door.Arrival;
import tollgate.validator.door.Door;
import tollgate.validator.door.Lane;
import tollgate.validator.epoch.Challenge;
import tollgate.validator.epoch.Succession;
import tollgate.validator.execution.BlockChecks;
import tollgate.validator.execution.Certified;
import tollgate.validator.execution.Certifier;
import tollgate.validator.execution.CheckedBlock;
import tollgate.validator.execution.Drift;
import tollgate.validator.execution.Executed;
import tollgate.validator.execution.Executor;
import tollgate.validator.execution.Verdicts;
import tollgate.validator.feed.AgedCuts;
import tollgate.validator.feed.Clearing;
import tollgate.validator.feed.CutHold;
import tollgate.validator.feed.Feed;
import tollgate.validator.feed.FeedPage;
import tollgate.validator.feed.FeedRequest;
import tollgate.validator.feed.Feeder;
import tollgate.validator.feed.Following;
import tollgate.validator.feed.HoldRequest;
import tollgate.validator.feed.KeptCuts;
import tollgate.validator.feed.NewDisk;
import tollgate.validator.history.Backfill;
import tollgate.validator.history.Leaver;
import tollgate.validator.leap.LeapServer;
import tollgate.validator.leap.Progress;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.pace.Restraint;
import tollgate.validator.peers.Guest;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;
import tollgate.validator.rules.Announcement;
import tollgate.validator.snapshot.Recovery;
import tollgate.validator.snapshot.SavedSnapshots;

/** One validator, or one follower. It joins the parts, and holds no rule of its own. */
public final class Validator implements Network.Receiver {
  private static final System.Logger LOG = System.getLogger(Validator.class.getName());
  private static final long TICK_MICROS = 100_000;

  private final Host host;
  private final Settings settings;

  private final Metrics metrics = new Metrics();
  private final BlockChecks checks;
  private final Executor executor;
  private final Certifier certifier = new Certifier(this::onCertified, this::onDrift);
  private final Feeder feeder;
  private final Keeper keeper;
  private final Lane lane;
  private final Door door;
  private final Freshness freshness;
  private final Progress progress;
  private final Restraint restraint = new Restraint();
  private final Publisher publisher;
  private final Inquiries inquiries;
  private final Receipts receipts;
  private final ShortReceipts shortReceipts;
  private final StateReads reads;
  private final Readiness readiness;
  private final Epoch.Lasting lasting;
  private volatile Epoch epoch;

  /** What starts the present epoch. */
  private Runnable opening = this::openDisk;

  private boolean isOutOfNewest;
  private Optional<Long> sourcesSpares = Optional.empty();
  private List<Integer> sourcesUnlinked = List.of();

  /** Of this epoch or an earlier one. */
  private Optional<Challenge> challenge = Optional.empty();

  /** A member in the first epoch. */
  public Validator(
      Host host, Committee committee, Signer signer, GenesisSource genesis, Settings settings) {
    this(host, new Post.Member(committee, List.of(), signer), genesis, settings);
  }

  /** The same for a follower. */
  public Validator(
      Host host,
      Committee committee,
      Following following,
      GenesisSource genesis,
      Settings settings) {
    this(host, new Post.Follower(committee, List.of(), following), genesis, settings);
  }

  /** Touches neither disk nor network until {@link #start}. */
  public Validator(Host host, Post post, GenesisSource genesis, Settings settings) {
    Loop loop = host.loop();
    this.host = host;
    this.settings = settings;
    Committee committee = post.committee();
    Peers peers = Epoch.peersOf(host, post);
    Verdicts verdicts = new Verdicts(committee.at(0).domain());
    checks =
        new BlockChecks(
            loop,
            committee,
            post.handovers(),
            verdicts,
            metrics,
            this::executedTimeMs,
            this::onChecked);
    executor = new Executor(loop, checks, this::onExecuted, this::onDamage);

    keeper =
        new Keeper(
            host,
            peers,
            settings,
            metrics,
            certifier::onCertificate,
            done -> epoch().syncCuts(done),
            this::isReady,
            this::onSaved,
            new LeapServer(loop, () -> executor.ledger().map(Ledger::recentChanges)));
    progress = new Progress(loop);
    freshness = new Freshness(loop);
    lane = new Lane(host, placeOf(peers, genesis), executor, metrics, new Proposing());
    door =
        new Door(
            loop, executor, verdicts, keeper.history, lane, certifier::hasUncertified, metrics);
    readiness = new Readiness(loop, this::epoch, executor, keeper, freshness, progress);
    inquiries =
        new Inquiries(keeper.history, this::phase, freshness::isOldByClock, this::isRetired);
    receipts = new Receipts(loop, keeper.history, inquiries, lane::isPending, certifier);
    var served = new ServedCertificates(host);
    shortReceipts =
        new ShortReceipts(certifier, receipts, it -> ordering().shortCertificate(it), served::add);
    reads = new StateReads(loop, executor, freshness, this::phase);
    publisher = new Publisher(loop, metrics);
    publisher.subscribe(receipts::onCertified);
    publisher.subscribe(cut -> reads.onCertified(cut.certified()));
    var cutHold = new CutHold(host);
    feeder = new Feeder(loop, this::epoch, keeper.history, cutHold, metrics);
    var cuts =
        new KeptCuts(
            host,
            settings.retention().isArchive(),
            keeper.history,
            new NewDisk(host, !hasSnapshot(host.disk())),
            executor::executedHeight);
    var clearing = new Clearing(loop, cuts, keeper.history);
    lasting =
        new Epoch.Lasting(
            settings,
            genesis,
            metrics,
            executor,
            certifier,
            keeper,
            cuts,
            new PastCuts(host.disk()),
            new CutAge(loop, settings.snapshotIntervalMs()),
            new AgedCuts(
                loop,
                cuts,
                keeper.history,
                clearing,
                settings.retention(),
                settings.snapshotIntervalMs()),
            clearing,
            cutHold,
            lane,
            freshness,
            progress,
            this::onLeap,
            served,
            new Ordered(),
            new Recovering());
    epoch = new Epoch(host, post, peers, lasting);
  }

  /** No block is in a follower's lane. */
  private static Lane.Place placeOf(Peers peers, GenesisSource genesis) {
    int lanes = peers.committee().size();
    return new Lane.Place(peers.isMember() ? peers.self() : lanes, lanes, genesis.purses());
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

  /** Before the start: see {@link Consensus#traceVotesIn}. */
  public void traceVotesIn(VoteTrace trace) {
    consensus().traceVotesIn(trace);
    if (trace.read().filter(it -> it.epoch() > committee().domain().epoch()).isPresent()) {
      expectLaterEpoch(trace.toString());
    }
  }

  /** Before the start: takes the name of a mark which shows that the key voted in a later epoch. */
  public void expectLaterEpoch(String mark) {
    if (!epoch.succession.hasNotedMove()) {
      consensus().onOldDisk(mark + " holds a vote in a later epoch");
    }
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

  /** Before the start: says which former validators may have history that no member has. */
  public void inheritFrom(List<Leaver> leavers) {
    keeper.backfill.inheritFrom(leavers);
  }

  /** For a member: see {@link KeptCuts#fillFrom}. */
  public Network.Receiver fillCutsFrom(Host reaching, int sources) {
    return lasting.cuts().fillFrom(reaching, sources, committee());
  }

  /** For a follower that may join: see {@link Challenge}. The timers end with the epoch. */
  public void challengeMembers(Loop timers, int placeCount, Challenge.Places places) {
    if (!isChallengeMet()) {
      challenge = Optional.of(new Challenge(timers, host.random(), committee(), places));
      challenge.get().start(placeCount);
    }
  }

  /**
   * For a member, in each epoch: says where to ask for {@link tollgate.validator.epoch.LastCuts},
   * and for older ones that it lacks.
   */
  public void seekCutsAt(int placeCount, Challenge.Places places) {
    epoch.seekCutsAt(placeCount, places);
  }

  private boolean isChallengeMet() {
    return challenge.filter(Challenge::hasQuorum).isPresent();
  }

  /** Takes the newest committee that verified handovers show, however many epochs ahead. */
  public void onNewestCommittee(Committee newest) {
    isOutOfNewest = epoch.isMissingFrom(newest.members());
    if (isOutOfNewest) {
      epoch.forgoLastCuts();
    }
  }

  /**
   * Whether a member should move on to the very next epoch, even if that has ended too. Its ledger
   * fits no later one, and it can get that epoch's cuts as it got the last of these.
   */
  public boolean needsNextEpoch() {
    return !isFollower() && !isOutOfNewest && !epoch.hasLeft() && epoch.succession.holdsLastState();
  }

  /** Starts the present epoch: the process's first, or the one that it has just moved on to. */
  public void start() {
    opening.run();
    opening = () -> {};
  }

  private void openDisk() {
    lasting.cuts().open();
    if (epoch.evidence.open()) {
      halt();
      keeper.history.open();
      return;
    }
    lasting.served().open();
    epoch.forkWatch.crossCheck();
    epoch.recovery.start();
    keeper.history.open();
    epoch.succession.start();
    host.loop().after(TICK_MICROS, this::tick);
  }

  /**
   * Once {@link Succession#mayMoveOn}: leaves this epoch for a later one, and replaces nothing but
   * its {@link Epoch}. In the same task, the caller must cut the old network off and {@link
   * #start}.
   *
   * @param later this very host, with the later epoch's network
   * @param record makes a restart begin in the later epoch, durably. Any thread may run it
   */
  public void moveOn(Host later, Post post, Runnable record) {
    Epoch before = epoch;
    Invariant.check(before.succession.mayMoveOn(), "an epoch ends before the next begins");
    boolean keepsLedger = before.succession.keepsLedgerFor(post.committee());
    boolean wasMember = !isFollower();
    Peers peers = Epoch.peersOf(later, post);
    epoch = new Epoch(later, post, peers, lasting);
    epoch.succeed(before, keepsLedger, record);

    keeper.moveTo(peers);
    checks.moveTo(post.committee(), post.handovers());
    feeder.forgetAbove(before.succession.handover().orElseThrow().last().height());
    if (wasMember && isFollower()) {
      lane.onEpochEnded();
    }
    lane.moveTo(placeOf(peers, lasting.genesis()));
    isOutOfNewest = false;

    // A follower's readiness shows no quorum, so one that joins must pass the fence.
    boolean isUnbroken =
        keepsLedger && before.succession.isUnbroken() && (wasMember || isFollower());
    freshness.onEpochBegun(isUnbroken);
    if (isUnbroken) {
      ordering().carryOn();
    }
    if (wasMember && !isFollower()) {
      consensus().inherit(before.voter().ordering());
      if (before.succession.hasServed()) {
        presumeDiskCurrent();
        if (before.ordering().isReady()) {
          consensus().enterUnvoted();
        }
      }
    } else if (!isFollower() && isChallengeMet()) {
      consensus().enterUnvoted();
      // A member may meet a twin, after which this would prove nothing.
      challenge = Optional.empty();
    }
    opening = () -> takeOverFrom(before, keepsLedger);
  }

  private void takeOverFrom(Epoch before, boolean keepsLedger) {
    epoch.recovery.takeOverFrom(before.recovery, keepsLedger);
    if (keepsLedger) {
      Checkpoint last = before.succession.handover().orElseThrow().last();
      executor.goOn(keeper.snapshots.pinner(settings.snapshotIntervalMs(), last));
      epoch.startOrdering(Anchor.genesis(committee()));
      lane.offer();
    }
  }

  /**
   * Makes history and kept cuts durable. Stopping without this is safe too, and only costs a longer
   * replay.
   */
  public void stop(Runnable done) {
    lasting.cuts().sync(() -> keeper.history.sync(done));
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
      if (keeper.history.ration().takesFrame(frame.length) && !readiness.isDiskStuck()) {
        ordering().onFrame(peer, frame);
      }
    } else if (!isFollower() && (FeedPage.isFrame(frame) || FeedRequest.isFrame(frame))) {
      epoch.onFeedFrame(peer, frame, feeder);
    } else if (Announcement.isFrame(frame)) {
      epoch.role.onAnnouncement(peer, frame);
    } else {
      keeper.onFrame(peer, frame, epoch);
    }
  }

  /**
   * Answers once a request of a follower's, which anyone may make: for cuts, offers, a snapshot,
   * history or a challenge. There may be no frame to answer with.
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
    } else if (HoldRequest.isFrame(frame)) {
      lasting.cutHold().onRequest(HoldRequest.fromFrame(frame));
      reply.accept(Optional.empty());
    } else if (Challenge.Request.isFrame(frame)) {
      epoch.answer(guest, Challenge.Request.fromFrame(frame), reply);
    } else {
      keeper.onGuestsFrame(guest, frame, reply);
    }
  }

  /** Any thread may ask. */
  public boolean isFollower() {
    return !epoch.peers().isMember();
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
    door.submit(
        source,
        batch,
        readiness.whyDoorIsClosed(),
        index ->
            epoch.role.before(
                it -> answer.accept(receipts.unlessFilling(it), index),
                batch.get(index).bytes().array()));
  }

  /** See {@link Door#whyNoRetries}. */
  public Optional<Unavailable> whyNoRetries() {
    return door.whyNoRetries();
  }

  /** Any thread may ask. */
  public Committee committee() {
    return epoch.committee;
  }

  /** Any thread may ask. */
  public Post post() {
    return epoch.post;
  }

  public long executedHeight() {
    return executor.executedHeight();
  }

  /** Those that lead to this epoch, and its own if it has ended. */
  public List<Handover> handovers() {
    return epoch.handovers();
  }

  public Succession succession() {
    return epoch.succession;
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

  /** Holds a height that is no older than the present, and answers once it is certified. */
  public void hold(long minHeight, Consumer<Answer<CertifiedCheckpoint>> answer) {
    reads.hold(minHeight, answer);
  }

  /** As {@link #read}, at exactly a height that is held. */
  public <T> void readAt(
      long height, Function<Contracts, T> query, Consumer<Answer<Reading<T>>> answer) {
    reads.readAt(height, query, answer);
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
    Status voting =
        ordering() instanceof Consensus voter && voter.isStarted() ? voter.status() : null;
    return new ValidatorStatus(
        isFollower() ? ValidatorStatus.FOLLOWER : epoch.peers().self(),
        readiness.shownPhase(),
        epoch.recovery.isChecked(),
        freshness.latest().map(CertifiedCheckpoint::checkpoint).orElse(null),
        executor.executedHeight(),
        freshness.ageMs(),
        voting,
        keeper.history.coverage(),
        keeper.snapshots.newestHeight(),
        lane.pendingCount(),
        lane.queue(),
        lane.conduct().heldBack(),
        isFollower() ? sourcesUnlinked : epoch.peers().unlinked(),
        spares(voting),
        epoch.role.rules(executor.executedRules()),
        executor.ledger().flatMap(Ledger::storageUse),
        epoch.forkWatch.contradicted(),
        ordering() instanceof Feed feed ? feed.sourceStates() : List.of(),
        lasting.cuts().archivesGaps(),
        lasting.cuts().isSeeking(),
        readiness.awaitsDisk());
  }

  /** For a follower: takes what its source says of the members. */
  public void onSourcesView(Optional<Long> spares, List<Integer> unlinked) {
    sourcesSpares = spares;
    sourcesUnlinked = unlinked;
  }

  /** One that does not vote yet has not heard from the others either. */
  private Optional<Long> spares(@Nullable Status voting) {
    return isFollower()
        ? sourcesSpares
        : Optional.ofNullable(voting)
            .filter(it -> it.standing() == Standing.READY)
            .map(it -> (long) epoch.spares.count(it.warnings().out()));
  }

  public Metrics metrics() {
    return metrics;
  }

  private Ordering ordering() {
    return epoch.role.ordering();
  }

  /** What the signers of some deployments signed, from the cuts that are kept. */
  public void intents(List<Hash> ids, Consumer<Answer<IntentSearch.Findings>> answer) {
    new IntentSearch(keeper.history, inquiries, this::epoch, lasting.cuts()::seeks, answer)
        .start(ids);
  }

  private Epoch epoch() {
    return epoch;
  }

  private Consensus consensus() {
    return epoch.voter().ordering();
  }

  private void tick() {
    if (readiness.isHalted()) {
      return;
    }
    host.loop().after(TICK_MICROS, this::tick);
    epoch.forkWatch.tick(/* isStalled= */ freshness.phase() != Phase.READY);
    if (freshness.phase() == Phase.READY) {
      epoch.recovery.onPresentReached();
    }
    epoch.recovery.setMayHurry(freshness.phase() == Phase.READY && lane.isEasy());
    progress.tick(certifier.highestKnown(), executor.executedHeight());
    epoch.leaper.tick();
    epoch.spares.tick(readiness.isTooSlow());
    heedStragglers();
    epoch.recovery.tick();
    reads.tick();
    epoch.succession.tick();
    if (epoch.succession.handover().isPresent() && !epoch.succession.isPassing()) {
      lane.onEpochEnded();
    }
    if (executor.ledger().isPresent()) {
      epoch.role.tick(executor, epoch.succession.rulesToRecover());
    }
    readiness.whyDoorIsClosed().ifPresentOrElse(this::whileClosed, () -> lane.adoptOrphans(door));
    feeder.tick();
    keeper.leaps.tick();
    epoch.peers().setMayHurry(lane.isEasy());
    keeper.snapshots.tick(
        lasting.clearing().givesUp(Clearing.Step.OLDER_SNAPSHOT),
        keeper.history.ration().isCramped());
    // Old receipts can wait while the core is needed to reach the present.
    boolean keepsUp = freshness.isNearPresent() && !progress.isTrailing();
    keeper.history.tick(/* mayScrub= */ keepsUp);
    keeper.snapshots.setStalled(progress.isStalled());
    keeper.backfill.setOwed(epoch.owed.sought(), certifier.highestKnown());
    keeper.backfill.setPaused(!progress.isLevel(executor.executedHeight()));
    keeper.backfill.setPressed(executor.waitedMicros() > Progress.LEVEL_MICROS);
    keeper.backfill.tick(/* mayAsk= */ keepsUp);
    epoch.tick();
    lasting.clearing().tick();
    readiness.tick(
        ValidatorStatus.forOperators(
            phase(),
            epoch.recovery.isChecked(),
            lasting.cuts().isSeeking(),
            readiness.awaitsDisk()));
  }

  private void whileClosed(Unavailable why) {
    lane.onClosed();
    if (ordering().isCutOff()) {
      lane.referElsewhere(why);
    }
  }

  private void heedStragglers() {
    epoch.stragglers.tick(phase().whyClosed().isEmpty(), progress.isTrailing() || door.isLagging());
    double excess = epoch.stragglers.excess();
    restraint.adjust(excess, lane.newShedShare());
    lane.onStragglers(excess);
  }

  /** Whether it has left the committee, and cannot count on catching up. */
  private boolean isRetired() {
    return epoch.post instanceof Post.Follower own
        ? own.following().hasLeft() && phase().whyClosed().isPresent()
        : epoch.hasLeft() || (isOutOfNewest && epoch.succession.handover().isPresent());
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
    if (!isFollower() && height > certifier.highestKnown()) {
      epoch.owed.owe(height);
    }
    signWhenDue(cut);
    if (cut.applied().hasCarriedWork()) {
      ordering().hurry();
    }
    lane.onExecuted(cut);
    if (height % Backfill.HEIGHTS_PER_CERTIFICATE == 0
        && (keeper.history.span().holds(height)
            || certifier.distanceToCertificate(height) > Backfill.HEIGHTS_PER_CERTIFICATE)) {
      keeper.oldCertificates.seek(height);
    }
    certifier.onExecuted(cut);
    serveShort();
  }

  /** An epoch's last result speaks for those before it, and nothing is admitted after it. */
  private void signWhenDue(Executed cut) {
    Epoch its = epoch;
    long now = host.loop().nowMicros();
    List<Executed> oldest = certifier.oldestUncertified(1);
    long aheadMicros = oldest.isEmpty() ? 0 : now - oldest.getFirst().times().doneMicros();
    long waitMicros = restraint.waitMicros(cut.times().begunMicros(), now, aheadMicros);
    if (waitMicros == 0 || cut.ending() != null || cut.height() <= certifier.highestKnown()) {
      its.succession.onExecuted(cut);
      return;
    }
    metrics.count(Count.RESULTS_HELD_MILLIS, waitMicros / 1000);
    Runnable sign =
        () -> {
          if (its.equals(epoch) && !readiness.isHalted()) {
            its.succession.onExecuted(cut);
          }
        };
    host.loop().after(waitMicros, sign);
  }

  private void serveShort() {
    if (receipts.hasShortWaiters() && isReady()) {
      shortReceipts.serve();
    }
  }

  private void onCertified(Certified certified) {
    epoch.forkWatch.onCertified(certified);
    freshness.onCertified(certified.proofOf(certified.cuts().size() - 1));
    // This only queues a write. It comes first so that whoever hears of a receipt can find it.
    keeper.keep(
        certified, certified.programs(hash -> executor.ledger().flatMap(it -> it.program(hash))));
    epoch.owed.goOnFrom(certified.votes().ballot().number());
    publisher.publish(certified);
    epoch.succession.onCertified(certified);
    feeder.onCertified(certified.proofOf(certified.cuts().size() - 1));
    lane.onCertified(certified.votes().ballot().number());
  }

  /** The fate of what is pending may lie in the cuts that were passed over. */
  private void onLeap(CertifiedCheckpoint landing) {
    certifier.restartFrom(landing.checkpoint().height());
    freshness.onCertified(landing);
    lane.clear();
    receipts.onLedgerDropped();
  }

  private void onSaved() {
    metrics.count(Count.SNAPSHOTS_WRITTEN);
    epoch.settleIfSaved();
    epoch.leaping.jumpIfDue();
  }

  private void onDamage(DamagedStateException damage) {
    epoch.recovery.onDamage(damage);
  }

  private void onDrift(Drift drift) {
    LOG.log(ERROR, drift.summary() + "; see " + drift.fileName() + ". Rebuilding from peers.");
    metrics.count(Count.DRIFTS);
    host.loop().work(Loop.Worker.BULK, () -> drift.keepEvidence(host.disk()), () -> {});
    epoch.recovery.onDrift(drift.height());
  }

  private void onFork(Fork fork) {
    halt();
    Stream<Votes> all =
        Stream.concat(fork.certificates().stream(), epoch.forkWatch.newest().stream());
    epoch.evidence.keep(new Fork(fork.summary(), all.distinct().toList()));
  }

  /** From here on only certificates are served, no timer runs and nothing more is certified. */
  private void halt() {
    if (readiness.isHalted()) {
      return;
    }
    readiness.halt();
    epoch.forkWatch.stop();
    epoch.succession.stop();
    ordering().stop();
    certifier.stop();
  }

  /** What consensus, or a feed, sees. */
  private final class Ordered implements Application {
    @Override
    public Optional<byte[]> nextPayload(int bytesMax) {
      return epoch
          .voter()
          .switcher()
          .nextPayload()
          .or(epoch.succession::nextPayload)
          .or(() -> lane.nextPayload(bytesMax, checks::vouchFor));
    }

    @Override
    public long waitingBytes() {
      return lane.waitingBytes();
    }

    @Override
    public void onBlock(Block block) {
      // A lane that is held back is checked only if some other leader makes its block final.
      if (!isHeldBack(block.lane()) && !isRestoring() && !isTrailing()) {
        checks.onBlock(block);
      }
    }

    @Override
    public void onBlockDropped(Block block) {
      checks.onDropped(block);
    }

    @Override
    public void onFinal(FinalCut cut) {
      if (epoch.leaping.isMidway()) {
        cut.blocks().forEach(checks::onDropped);
        return;
      }
      executor.onFinal(cut);
      feeder.onFinal(cut);
      lasting.cuts().onFinal(cut);
    }

    @Override
    public void onFinalization(Certificate certificate) {
      shortReceipts.onFinalization(certificate.votes());
      serveShort();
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
              height, cut -> lane.hasBlockIn(cut) || receipts.isAwaitedIn(cut));
    }

    @Override
    public void onShortSum() {
      serveShort();
    }

    @Override
    public void onOldCheckpoint(int peer, Votes claimed) {
      epoch.forkWatch.onClaim(peer, claimed);
    }

    @Override
    public void onFork(Fork fork) {
      Validator.this.onFork(fork);
    }

    @Override
    public void onCheckpoint(Certificate certificate) {
      epoch.forkWatch.onCertificate(epoch.peers().self(), certificate.votes());
      freshness.onNetworkCertified(
          certificate.ballot().number(), ordering().isReady(), executor.executedHeight());
      door.onNetworkCertified(certificate.ballot().number());
      certifier.onCertificate(certificate);
    }

    @Override
    public void onHistoryGone() {
      epoch.recovery.onHistoryGone();
    }

    @Override
    public long executedHeight() {
      // Consensus must go on, so that a validator which restarts can vote for the last checkpoint.
      return executor.hasEnded() ? executor.finalHeight() : epoch.leaping.heightForOrdering();
    }

    @Override
    public boolean isRestoring() {
      return executor.ledger().isEmpty();
    }

    @Override
    public boolean isTrailing() {
      return progress.isTrailing();
    }

    @Override
    public boolean shuns(Block block) {
      return epoch.succession.isRival(block.payload());
    }

    @Override
    public boolean mayEndEpoch(Block block) {
      return checks.mayBeChange(block);
    }

    @Override
    public Prospect prospectOf(Block block) {
      return checks.prospectOf(block, executor.executedRules());
    }

    @Override
    public long costOf(Block block) {
      return checks.costOf(block);
    }

    @Override
    public boolean hasEpochEnded() {
      return executor.hasEnded() || epoch.succession.handover().isPresent();
    }

    @Override
    public Map<Integer, Long> queuedBytes() {
      return executor.queuedBytes();
    }

    @Override
    public boolean hasRoom() {
      return keeper.history.ration().takesCuts();
    }

    @Override
    public void onRound(long micros) {
      lane.onRound(micros);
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
      epoch.leaping.forget();
      epoch.owed.goOnFrom(anchor.height());
      executor.restartAt(anchor);
      certifier.restartFrom(anchor.height());
      if (ordering().isStarted()) {
        ordering().jumpTo(anchor);
      } else {
        epoch.startOrdering(anchor);
      }
    }

    @Override
    public void install(Ledger ledger) {
      executor.install(
          ledger, keeper.snapshots.pinner(settings.snapshotIntervalMs(), ledger.checkpoint()));
    }

    @Override
    public void dropLedger() {
      epoch.forkWatch.crossCheck();
      // No replay will bring these receipts back, once a fetched snapshot is saved.
      keeper.history.sync(() -> {});
      executor.uninstall();
      certifier.restartFrom(executor.executedHeight());
      freshness.forget();
      lane.clear();
      receipts.onLedgerDropped();
    }

    @Override
    public long stateBytes() {
      return executor.ledger().flatMap(Ledger::storageUse).map(it -> it.usedBytes()).orElse(0L);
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

    @Override
    public boolean isLeaping() {
      return epoch.leaper.isGaining();
    }

    @Override
    public boolean maySkipTo(long height) {
      return epoch.owed.allowSkipTo(height) && epoch.owedCuts.allowSkipTo(height);
    }
  }

  /** What our lane sees. */
  private final class Proposing implements Lane.Listener {
    @Override
    public void onPayloadWaiting() {
      epoch.role.onPayloadWaiting();
    }

    @Override
    public long microsUntilBlock() {
      return epoch.role.ordering().microsUntilBlock();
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

package tollgate.validator;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.MalformedException;
import tollgate.consensus.Anchor;
import tollgate.consensus.Application;
import tollgate.consensus.Consensus;
import tollgate.consensus.Cut;
import tollgate.consensus.EpochDisk;
import tollgate.consensus.Ordering;
import tollgate.consensus.PastCuts;
import tollgate.consensus.Tuning;
import tollgate.consensus.VoteMemory;
import tollgate.consensus.WholeCut;
import tollgate.crypto.Certificate;
import tollgate.crypto.Committee;
import tollgate.crypto.Member;
import tollgate.crypto.Signer;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.host.Network;
import tollgate.host.ScopedLoop;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Handover;
import tollgate.validator.door.Lane;
import tollgate.validator.epoch.Afterlinks;
import tollgate.validator.epoch.Challenge;
import tollgate.validator.epoch.LastCuts;
import tollgate.validator.epoch.Succession;
import tollgate.validator.execution.Certifier;
import tollgate.validator.execution.Executor;
import tollgate.validator.feed.AgedCuts;
import tollgate.validator.feed.Clearing;
import tollgate.validator.feed.Colleagues;
import tollgate.validator.feed.CutHold;
import tollgate.validator.feed.Feed;
import tollgate.validator.feed.FeedPage;
import tollgate.validator.feed.FeedRequest;
import tollgate.validator.feed.Feeder;
import tollgate.validator.feed.Following;
import tollgate.validator.feed.Forwarder;
import tollgate.validator.feed.KeptCuts;
import tollgate.validator.feed.Pace;
import tollgate.validator.history.OwedReceipts;
import tollgate.validator.leap.Leaper;
import tollgate.validator.leap.Progress;
import tollgate.validator.leap.Spares;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.peers.Guest;
import tollgate.validator.peers.Peers;
import tollgate.validator.rules.Switcher;
import tollgate.validator.snapshot.Recovery;

/** The parts of a validator that end with its committee. All others last as long as the process. */
final class Epoch implements Feeder.Origin {
  /** What each epoch is given of those others. */
  record Lasting(
      Settings settings,
      GenesisSource genesis,
      Metrics metrics,
      Executor executor,
      Certifier certifier,
      Keeper keeper,
      KeptCuts cuts,
      PastCuts pastCuts,
      CutAge cutAge,
      AgedCuts agedCuts,
      Clearing clearing,
      CutHold cutHold,
      Lane lane,
      Freshness freshness,
      Progress progress,
      Consumer<CertifiedCheckpoint> onLeap,
      ServedCertificates served,
      Application application,
      Recovery.Patient patient) {}

  final Post post;
  final Committee committee;
  final Role role;
  final Succession succession;
  final Recovery recovery;
  final Leaper leaper;
  final Leaping leaping;
  final OwedReceipts owed;
  final OwedCuts owedCuts;
  final Spares spares;
  final Stragglers stragglers;
  final ForkWatch forkWatch;
  final ForkEvidence evidence;

  private final Host host;
  private final Peers peers;
  private final Lasting lasting;
  private final ScopedLoop orderingLoop;
  private final List<Runnable> awaitingSync = new ArrayList<>();
  private Optional<Runnable> settlement = Optional.empty();
  private boolean isSettled = true;
  private boolean isEarlierOpen;
  private boolean isLeft;
  private Optional<LastCuts> lastCuts = Optional.empty();
  private Optional<Afterlinks> afterlinks = Optional.empty();
  private Optional<Colleagues> colleagues = Optional.empty();
  private boolean hasClearedEarlier;
  private long prunedHeight;

  /** Whether the ordering's files are closed. Only the bulk worker uses this. */
  private boolean isClosed;

  /** Where the first epoch starts whose cuts are kept. */
  private long firstKeptHeight;

  Epoch(Host host, Post post, Peers peers, Lasting lasting) {
    this.host = host;
    this.post = post;
    this.peers = peers;
    this.lasting = lasting;
    committee = post.committee();
    hasClearedEarlier = committee.isFounding();
    orderingLoop = new ScopedLoop(host.loop());
    holdHistory();
    Keeper keeper = lasting.keeper();
    forkWatch =
        new ForkWatch(host, peers, keeper.history, lasting.served(), lasting.application()::onFork);
    evidence = new ForkEvidence(host, peers.census().size(), peers.self());
    recovery =
        new Recovery(
            host,
            peers,
            keeper.snapshots,
            lasting.metrics(),
            lasting.genesis().reader(),
            lasting.patient());
    owed = new OwedReceipts(host.loop(), keeper.history);
    owed.goOnFrom(committee.start().height());
    leaping = new Leaping(this, lasting);
    leaper = new Leaper(host.loop(), peers, lasting.progress(), lasting.metrics(), leaping);
    spares = new Spares(host.loop(), peers);
    stragglers = new Stragglers(host.loop(), peers);
    succession = new Succession(host, committee, post.handovers(), new Incumbent());
    lasting.cuts().onEpochBegun(post.handovers(), /* isFollower= */ post instanceof Post.Follower);
    role =
        switch (post) {
          case Post.Member member -> asVoter(member.signer());
          case Post.Follower follower -> asFollower(follower.following());
        };
    owedCuts = new OwedCuts(orderingLoop, role.ordering(), this::isCertified);
  }

  static Peers peersOf(Host host, Post post) {
    Committee committee = post.committee();
    return switch (post) {
      case Post.Member it ->
          new Peers(host, committee, committee.indexOf(it.signer().identity()).orElseThrow());
      case Post.Follower it -> Peers.ofFollower(host, committee, it.following().sources());
    };
  }

  private Role asVoter(Signer signer) {
    Settings settings = lasting.settings();
    Host voting =
        new Host(orderingLoop, host.network(), EpochDisk.of(host.disk(), committee), host.random());
    Tuning tuning = settings.tuningIn(committee);
    var policy = Switcher.Policy.of(settings.rulebook(), settings.switchWaitMs());
    return new Role.Voter(
        new Consensus(voting, committee.alone(), signer, tuning, lasting.application()),
        new Switcher(host, committee, signer, policy));
  }

  private Role asFollower(Following following) {
    boolean isArchive = lasting.settings().retention().isArchive();
    if (following.isAuditor()) {
      recovery.insistOnReplay();
    } else if (isArchive) {
      recovery.preferReplay();
    }
    if (isArchive) {
      lasting.keeper().history.compress();
    }
    Host fed = new Host(orderingLoop, host.network(), host.disk(), host.random());
    Feed feed =
        new Feed(
            fed, committee, following, lasting.cuts(), lasting.metrics(), lasting.application());
    Lane lane = lasting.lane();
    var forwarder = new Forwarder(host.loop(), following.upstream(), feed::usableSources, lane);
    return new Role.Follower(feed, forwarder, lane, lasting.settings().rulebook().newestVersion());
  }

  @Override
  public Peers peers() {
    return peers;
  }

  @Override
  public Ordering ordering() {
    return role.ordering();
  }

  @Override
  public boolean hasCaughtUp() {
    return lasting.freshness().phase() != Phase.CATCHING_UP;
  }

  @Override
  public LongSupplier keptAbove(long height) {
    Committee its = committee.at(height);
    Handover end =
        its.domain().equals(committee.domain())
            ? null
            : handoverOf(its.domain().epoch()).orElse(null);
    if (end == null) {
      long next = ordering().keptAbove(height).orElse(0L);
      return lasting.cuts().keptAbove(height, () -> next);
    }
    long nextEpoch = Math.max(end.last().height(), firstKeptHeight) + 1;
    LongSupplier past =
        () -> Math.min(nextEpoch, lasting.pastCuts().keptAbove(its, height).orElse(nextEpoch));
    return lasting.cuts().keptAbove(height, isEarlierOpen ? () -> height + 1 : past);
  }

  @Override
  public Supplier<List<byte[]>> readCuts(long fromHeight, long toHeight) {
    Supplier<List<byte[]>> past =
        () -> lasting.pastCuts().read(committee.at(fromHeight), fromHeight, toHeight);
    Supplier<List<byte[]>> open =
        fromHeight > committee.start().height() || committee.isFounding() || isEarlierOpen
            ? ordering().readCuts(fromHeight, toHeight)
            : past;
    // A read waits for its turn, and the epoch may end meanwhile.
    Supplier<List<byte[]>> recent = () -> (isClosed ? past : open).get();
    Supplier<List<byte[]>> old = lasting.cuts().read(fromHeight, toHeight);
    return () -> Optional.of(recent.get()).filter(it -> !it.isEmpty()).orElseGet(old);
  }

  @Override
  public boolean readsAllItHas() {
    return ordering().isStarted() && !isEarlierOpen && !isLeft;
  }

  @Override
  public long lastBeside(long height) {
    long last = Long.MAX_VALUE;
    for (Committee it = committee;
        !it.isFounding() && it.start().height() >= height;
        it = it.at(it.start().height())) {
      last = it.start().height();
    }
    return last;
  }

  @Override
  public Optional<Handover> handoverOf(long epoch) {
    long back = committee.domain().epoch() - epoch;
    List<Handover> earlier = post.handovers();
    if (back > 0 && back <= earlier.size()) {
      return Optional.of(earlier.get(earlier.size() - (int) back));
    }
    return back == 0 ? succession.handover() : Optional.empty();
  }

  List<Handover> handovers() {
    return Stream.concat(post.handovers().stream(), succession.handover().stream()).toList();
  }

  Role.Voter voter() {
    Invariant.check(role instanceof Role.Voter, "only a member votes");
    return (Role.Voter) role;
  }

  /** Anyone may ask, so it signs off the loop, and within the guests' budget. */
  void answer(Guest guest, Challenge.Request request, Consumer<Optional<byte[]>> reply) {
    boolean isQueued =
        post instanceof Post.Member own
            && succession.isInOffice()
            && peers.serveGuest(
                guest,
                () -> request.answer(committee, own.signer()),
                frame -> frame.length,
                frame -> reply.accept(Optional.of(frame)));
    if (!isQueued) {
      reply.accept(Optional.empty());
    }
  }

  /** Only one that left with this epoch can have had every height of its time as a member. */
  boolean hasLeft() {
    return succession.handover().filter(it -> isMissingFrom(it.next().members())).isPresent();
  }

  /** Whether this is a member, and none of those. */
  boolean isMissingFrom(List<Member> later) {
    return post instanceof Post.Member own
        && later.stream().noneMatch(it -> it.identity().equals(own.signer().identity()));
  }

  /** As {@link Succession#syncCuts}, and done even if the epoch is left meanwhile. */
  void syncCuts(Runnable synced) {
    Runnable done = () -> lasting.cuts().sync(synced);
    awaitingSync.add(done);
    succession.syncCuts(
        () -> {
          awaitingSync.remove(done);
          done.run();
        });
  }

  void seekCutsAt(int placeCount, Challenge.Places places) {
    Consumer<List<WholeCut>> take =
        cuts -> {
          if (!isLeft) {
            ordering().onLastCuts(cuts);
          }
        };
    lastCuts = Optional.of(new LastCuts(host, committee, placeCount, places, take));
    Network.Receiver answers =
        (peer, frame) -> {
          if (!isLeft) {
            lasting.keeper().onFrame(peer, frame, this);
          }
        };
    afterlinks = Optional.of(new Afterlinks(host.network(), places, answers));
    var others = new Colleagues(orderingLoop, host.network(), places, peers.all());
    colleagues = Optional.of(others);
    Host timed = new Host(orderingLoop, host.network(), host.disk(), host.random());
    lasting.cuts().fillSkippedFrom(timed, others, committee);
  }

  /** For a member: takes a request for old cuts, or a page of them, from a peer link. */
  void onFeedFrame(int peer, byte[] frame, Feeder feeder) {
    if (FeedPage.isFrame(frame)) {
      colleagues.ifPresent(it -> it.onPage(peer, frame));
      return;
    }
    FeedRequest request;
    try {
      request = FeedRequest.fromFrame(frame);
    } catch (MalformedException _) {
      return;
    }
    feeder.onRequest(
        Guest.STRANGER,
        request,
        page -> {
          if (!isLeft) {
            host.network().send(peer, page);
          }
        });
  }

  /** Old cuts come after new ones, and after old receipts. */
  private Pace paceOfOldCuts() {
    Executor executor = lasting.executor();
    if (lasting.freshness().phase() != Phase.READY
        || !lasting.keeper().backfill.isDone()
        || !lasting.progress().isLevel(executor.executedHeight())
        || executor.waitedMicros() > Progress.LEVEL_MICROS) {
      return Pace.NOT_NOW;
    }
    return lasting.lane().isEasy() ? Pace.FREELY : Pace.SPARINGLY;
  }

  /** A leaver has no use for the last state. */
  void forgoLastCuts() {
    lastCuts = Optional.empty();
  }

  /** Once the epoch has ended, a leap leads at most to the cut before its last. */
  boolean hasCutsToSkip() {
    Handover ended = succession.handover().orElse(null);
    return ended == null
        || (lasting.executor().executedHeight() < ended.last().height() - 1
            && (!peers.isMember() || (lastCuts.isPresent() && !hasLeft())));
  }

  /** Reads the ordering's files, whose cuts an earlier run may have signed. */
  void startOrdering(Anchor anchor) {
    ordering().start(anchor);
    owed.owe(ordering().heldHeight());
    owedCuts.owe(ordering().heldHeight());
  }

  /** For the bulk worker. It misses an epoch's last cut, whose signers have synced it. */
  private boolean isCertified(Cut cut) {
    return lasting.keeper().history.cutHashAt(cut.height()).filter(cut.hash()::equals).isPresent();
  }

  void tick() {
    settleIfSaved();
    Executor executor = lasting.executor();
    owed.tick(
        executor.executedHeight(),
        executor.executedTimeMs(),
        () ->
            executor.finalHeight() > executor.executedHeight()
                || peers.linked().size() + 1 < committee.quorum());
    if (succession.handover().isPresent() && hasCutsToSkip()) {
      afterlinks.ifPresent(peers::reachBy);
    }
    if (lasting.executor().ledger().isPresent()) {
      succession
          .handover()
          .ifPresent(
              ended -> lastCuts.ifPresent(it -> it.tick(ended, lasting.executor().finalHeight())));
    }
    long aged =
        lasting
            .cutAge()
            .agedHeight(lasting.executor().executedHeight(), lasting.executor().executedTimeMs());
    if (readsAllItHas()) {
      lasting.agedCuts().tick(this, aged);
    }
    long unheldHeight = mayHold() ? lasting.cutHold().limit(aged) : Long.MAX_VALUE;
    long spareHeight = Math.min(unheldHeight, lasting.agedCuts().spareHeight());
    holdHistory();
    prunePastCuts(spareHeight);
    lasting.cuts().tick(paceOfOldCuts());
    long prunable = Math.min(spareHeight, lasting.keeper().snapshots.prunableHeight());
    if (ordering().isStarted() && prunable > prunedHeight) {
      prunedHeight = prunable;
      ordering().pruneBelow(prunedHeight);
    }
  }

  private boolean mayHold() {
    return !lasting.clearing().givesUp(Clearing.Step.HOLDS);
  }

  private void holdHistory() {
    lasting.keeper().history.holdFrom(mayHold() ? lasting.cutHold().lowestHeld() : Long.MAX_VALUE);
  }

  /** They stay as long as any cuts do, since an archive that was away can get them nowhere else. */
  private void prunePastCuts(long spareHeight) {
    long keptFromMs =
        lasting.executor().executedTimeMs() - 2 * lasting.settings().snapshotIntervalMs();
    Committee first = committee;
    while (!first.isFounding()
        && (first.start().timeMs() > keptFromMs || first.start().height() > spareHeight)) {
      first = first.at(first.start().height());
    }
    if (hasClearedEarlier && first.start().height() > firstKeptHeight) {
      firstKeptHeight = first.start().height();
      Committee kept = first;
      host.loop().work(Loop.Worker.BULK, () -> lasting.pastCuts().deleteBefore(kept), () -> {});
    }
  }

  /** Ends its ordering. The files are synced and closed behind whatever job still uses them. */
  private void leave(Runnable onClosed) {
    isLeft = true;
    ordering().sayLastWords(succession.handover().orElseThrow().votes());
    orderingLoop.close();
    forkWatch.stop();
    Runnable closed =
        () -> {
          awaitingSync.forEach(Runnable::run);
          onClosed.run();
        };
    Loop loop = host.loop();
    loop.work(Loop.Worker.SYNC, () -> {}, () -> loop.work(Loop.Worker.BULK, this::close, closed));
  }

  private void close() {
    isClosed = true;
    ordering().close();
  }

  /**
   * Ends an earlier epoch, and prepares the disk for this one.
   *
   * @param record makes a restart begin in this epoch. It waits until a kept ledger is saved, since
   *     only the earlier epoch's cuts lead there
   */
  void succeed(Epoch earlier, boolean keepsLedger, Runnable record) {
    isEarlierOpen = true;
    earlier.leave(() -> isEarlierOpen = false);
    earlier.succession.prepareFor(committee, keepsLedger);
    if (keepsLedger) {
      isSettled = false;
      settlement = Optional.of(record);
    } else {
      record.run();
    }
    settleIfSaved();
  }

  /** Call it after each save. No snapshot may be named that a restart could not verify. */
  void settleIfSaved() {
    long first = committee.start().height();
    if (lasting.keeper().snapshots.newestHeight() < first
        || lasting.keeper().writer.owesHandoverAt(first)) {
      return;
    }
    settlement.ifPresent(it -> host.loop().work(Loop.Worker.BULK, it, () -> isSettled = true));
    settlement = Optional.empty();
    if (!isEarlierOpen && !hasClearedEarlier) {
      hasClearedEarlier = true;
      host.loop()
          .work(
              Loop.Worker.BULK, () -> EpochDisk.clearVotesBefore(host.disk(), committee), () -> {});
    }
  }

  /** What the succession sees. */
  private final class Incumbent implements Succession.Incumbent {
    @Override
    public int rules() {
      return lasting.executor().executedRules();
    }

    @Override
    public boolean isBusy() {
      Executor executor = lasting.executor();
      return recovery.isLoading()
          || leaping.isMidway()
          || leaper.mayYetGain()
          || lasting.keeper().writer.isWriting()
          || (ordering() instanceof Feed feed && feed.insistsOnNextCut() && !executor.hasEnded())
          || (executor.ledger().isPresent()
              && executor.finalHeight() > executor.executedHeight()
              && !executor.hasEnded());
    }

    @Override
    public boolean holdsLastState() {
      Executor executor = lasting.executor();
      return executor.hasEnded()
          && executor.ledger().isPresent()
          && lasting.freshness().latest().stream()
              .anyMatch(it -> it.checkpoint().height() == executor.executedHeight());
    }

    @Override
    public boolean isSettled() {
      return isSettled;
    }

    @Override
    public VoteMemory voteMemory() {
      return ordering().voteMemory();
    }

    @Override
    public boolean mayVote() {
      return ordering().mayVote();
    }

    @Override
    public boolean isReady() {
      return ordering().isReady();
    }

    @Override
    public boolean isFollower() {
      return !peers.isMember();
    }

    @Override
    public void relyOn(BitSet survivors) {
      voter().ordering().relyOn(survivors);
    }

    @Override
    public long savedHeight() {
      return lasting.keeper().snapshots.newestHeight();
    }

    @Override
    public void onPayloadWaiting() {
      ordering().offer();
    }

    @Override
    public void syncCuts(Runnable done) {
      ordering().syncCuts(done);
    }

    @Override
    public void unlessForked(Handover heard, Runnable follow) {
      forkWatch.unlessForked(heard.votes(), follow);
    }

    @Override
    public void onEnded(Hash lastCut) {
      ordering().onProvenFinal(lastCut);
      recovery.onEpochEnded();
    }

    @Override
    public void sign(Checkpoint checkpoint) {
      ordering().signCheckpoint(checkpoint.height(), checkpoint.hash());
    }

    @Override
    public void onCertificate(Certificate certificate) {
      lasting.certifier().onCertificate(certificate);
    }
  }
}

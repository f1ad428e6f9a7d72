package tollgate.consensus;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tollgate.codec.Hash;
import tollgate.consensus.VoteLog.Entry;
import tollgate.crypto.Ballot;
import tollgate.crypto.Certificate;
import tollgate.crypto.Votes;
import tollgate.host.Host;
import tollgate.host.Loop.Worker;

/**
 * Consensus from one start to the next: builds its parts from the disk, and routes events to them.
 */
final class Run implements Recovery.Progress {
  private static final long TICK_MICROS = 20_000;
  private static final long HISTORY_GONE_MICROS = 500_000;

  /** A validator is not ready while it has more final cuts than this left to run. */
  private static final int READY_LAG_CUTS = 20;

  private final Context context;
  private final Application application;

  /** With the votes that a mended fork has dropped, which a mark may still name. */
  private final VoteRecord votesOnDisk;

  private final VoteLog voteLog;
  private final Archive archive;
  private final Certificates certificates;
  private final Chain chain;
  private final Order order;
  private final Delivery delivery;
  private final Lanes lanes;
  private final BlockServer blockServer;
  private final Recovery recovery;
  private final Skimmer skimmer;
  private final SafetyWatch safetyWatch;
  private final Placement placement;
  private final ClockWatch clockWatch;
  private final Agreement agreement;
  private final VoteTrace trace;
  private long historyGoneMicros = Peers.LONG_AGO;
  private long tickedMicros;
  private boolean isDelivering;

  Run(
      Host host,
      Context context,
      Application application,
      Anchor anchor,
      Clocks clocks,
      DiskTrust trust,
      VoteTrace trace) {
    this.trace = trace;
    this.context = context;
    this.application = application;
    List<Entry> entries = new ArrayList<>();
    voteLog = new VoteLog(context, host.disk(), entries);
    archive = new Archive(host.disk(), voteLog::markLost);
    certificates = new Certificates(context.terms());
    chain = new Chain(certificates, anchor);
    order = new Order(certificates, chain, new BlockStore(context, application), clocks);
    delivery =
        new Delivery(context, application, chain, order.blocks(), new Stores(voteLog, archive));
    delivery.replayArchive();
    List<Ballot> votes = restore(OwnBranch.of(entries, chain.tip().cut(), context.terms()));
    long nonce = host.random().nextLong(Long.MIN_VALUE, Message.Ask.POLL.nonce());
    recovery = new Recovery(context, certificates, voteLog, trust, nonce);
    skimmer = new Skimmer(context, certificates);
    // Without its snapshot the chain ends below the archive, whose votes the log has let go.
    long finalView = Math.max(chain.tip().cut().view(), archive.newestView());
    VoteRecord record = new VoteRecord(context.self(), finalView, votes, this::trace);
    List<Ballot> logged =
        entries.stream()
            .filter(Entry.Cast.class::isInstance)
            .map(it -> ((Entry.Cast) it).ballot())
            .toList();
    votesOnDisk = new VoteRecord(context.self(), finalView, logged, _ -> {});
    safetyWatch = new SafetyWatch(context, application, order, archive, recovery, record);
    placement = new Placement(context);
    clockWatch = new ClockWatch(context, order, placement);
    lanes = new Lanes(context, application, order, delivery, placement, this::onBlocksTaken);
    blockServer = new BlockServer(context, chain, order.blocks(), archive);
    agreement =
        new Agreement(
            context,
            order,
            lanes,
            voteLog,
            recovery,
            placement,
            safetyWatch,
            this::onCertified,
            this::onHeardFinal,
            application);
    agreement.restore(votes);
  }

  private void trace(Ballot vote) {
    long epoch = context.committee().domain().epoch();
    trace.write(new VoteTrace.Note(epoch, vote, order.clocks().passedMs()));
  }

  void onOldDisk(String proof) {
    recovery.onOldDisk(proof);
  }

  void begin(long votedView, BitSet survivors, boolean isUnbroken) {
    recovery.relyOn(survivors);
    safetyWatch.checkMarks(votesOnDisk, votedView, trace);
    if (isUnbroken) {
      recovery.carryOn();
    }
    tickedMicros = context.nowMicros();
    context.loop().after(0, this::onTick);
  }

  Optional<Legacy> legacyFor(Context next) {
    return lanes.legacyFor(next);
  }

  void inherit(Legacy legacy) {
    lanes.inherit(legacy);
    agreement.inherit(legacy);
  }

  void onMessage(int peer, Message message) {
    if (recovery.mayVote()) {
      route(peer, message);
    } else {
      skimmer.skim(message).ifPresent(left -> route(peer, left));
    }
  }

  private void route(int peer, Message message) {
    switch (message) {
      case Message.Vote vote -> agreement.onVotes(peer, vote.votes());
      case Message.WantShort want -> agreement.onWantShort(peer, want.checkpoint());
      case Message.Proposal proposal -> agreement.onProposal(peer, proposal);
      case Message.Nomination nomination -> agreement.onNomination(peer, nomination);
      case Message.Appeal appeal -> {
        order.clocks().onReport(peer, appeal.clockMs());
        agreement.onAppeal(peer, appeal);
      }
      case Message.Sighting sighting -> safetyWatch.onSighting(peer, sighting.votes());
      case Message.Reach reach -> placement.onReport(peer, reach.micros());
      case Message.Lag lag -> placement.onLag(peer, lag.micros());
      case Message.Unwilling _ -> agreement.rollCall().onUnwilling(peer);
      case Message.Twin _ -> safetyWatch.twins().onTold(peer);
      case Message.Ask _, Message.WantCuts _, Message.WantBlocks _
          when !context.peers().mayAsk(peer) ->
          context.counters().count("requests_refused");
      case Message.Presence presence -> agreement.onPresence(peer, presence);
      case Message.Decline decline -> agreement.onDecline(peer, decline);
      case Message.Objection objection -> agreement.onObjection(peer, objection);
      case Message.Excuse _ -> agreement.onExcuse(peer);
      case Message.Ask ask -> onAsk(peer, ask);
      case Message.Answer answer -> onAnswer(peer, answer, /* isFromCopy= */ false);
      case Message.FromCopy(var answer) -> onAnswer(peer, answer, /* isFromCopy= */ true);
      case Message.WantCuts want -> {
        agreement.onWantCuts(peer, want);
        blockServer.onWantCuts(peer, want);
      }
      case Message.WantBlocks want -> {
        lanes.picker().onWantBlocks(peer, want);
        blockServer.onWantBlocks(peer, want);
      }
      case Message.Blocks blocks -> {
        lanes.onBlocks(peer, blocks);
        onBlocksTaken();
      }
      case Message.Cuts cuts -> {
        lanes.gaps().onCuts(peer, cuts);
        advance();
      }
    }
  }

  boolean isCutOff() {
    return clockWatch.isCutOff();
  }

  void onTwin(int peer) {
    safetyWatch.twins().onSeen(peer);
  }

  void offer() {
    if (recovery.mayVote()) {
      lanes.offer();
    }
  }

  long microsUntilBlock() {
    return lanes.microsUntilBlock();
  }

  void hurry() {
    agreement.hurry();
  }

  Optional<Votes> shortCertificate(Ballot checkpoint) {
    return agreement.shortCertificate(checkpoint);
  }

  void signCheckpoint(long height, Hash digest) {
    agreement.signCheckpoint(height, digest);
  }

  void jumpTo(Anchor anchor) {
    if (safetyWatch.admits(anchor.cut())) {
      chain.restartFrom(anchor);
      delivery.replayArchive();
    }
  }

  void syncCuts(Runnable done) {
    delivery.sync(done);
  }

  void close() {
    voteLog.close();
    archive.close();
  }

  void onFork() {
    recovery.onFork();
  }

  void onProvenFinal(Hash cut) {
    recovery.onEpochEnded();
    chain.decideUpTo(cut);
  }

  void onLastCuts(List<WholeCut> cuts) {
    for (WholeCut whole : cuts) {
      if (whole.cut().height() > chain.delivered().height()) {
        chain.add(whole.cut());
        whole.blocks().forEach(order.blocks()::add);
      }
    }
    onProvenFinal(cuts.getLast().cut().hash());
    advance();
  }

  VoteMemory voteMemory() {
    return recovery.voteMemory();
  }

  void pruneBelow(long height) {
    long limit = Math.min(height, chain.delivered().height());
    context.loop().work(Worker.BULK, archive.forgetBelow(limit), () -> {});
  }

  Supplier<List<byte[]>> readCuts(long fromHeight, long toHeight) {
    return archive.readWhole(fromHeight, toHeight);
  }

  Optional<Long> keptAbove(long height) {
    return archive.keptAbove(height);
  }

  List<Cut> promisedCuts() {
    return order.blocks().promised();
  }

  void keep(Cut cut) {
    delivery.keep(cut);
  }

  long heldHeight() {
    return chain.undelivered().stream()
        .mapToLong(Cut::height)
        .reduce(archive.newestHeight(), Math::max);
  }

  boolean mayVote() {
    return recovery.mayVote();
  }

  Standing standing() {
    return recovery.standing();
  }

  Status status() {
    return new Status(
        recovery.standing(),
        certificates.currentView(),
        agreement.leader(),
        chain.delivered().height(),
        certificates.certifiedHeight(),
        safetyWatch.record().syncedView(),
        new Warnings(
            safetyWatch.twins().current(),
            clockWatch.differing(),
            clockWatch.leadMs(),
            recovery.awaited(),
            clockWatch.out()),
        context.peers().blamed(),
        context.counters().snapshot());
  }

  @Override
  public boolean hasSettled(long view) {
    return delivery.syncedView() >= view
        && !application.isRestoring()
        && chain.isLinkedUp()
        && archive
            .atHeight(application.executedHeight())
            .filter(at -> at.view() >= view)
            .isPresent()
        && chain.tip().height() - application.executedHeight() <= READY_LAG_CUTS;
  }

  @Override
  public boolean hasCaughtUp() {
    return chain.isLinkedUp() && chain.backlogCuts() == 0;
  }

  /** Takes back what the vote log holds, and returns our votes. */
  private List<Ballot> restore(List<Entry> entries) {
    List<Ballot> votes = new ArrayList<>();
    // Newest first, so that few certificates are news and need verifying.
    for (Entry entry : entries.reversed()) {
      switch (entry) {
        case Entry.Formatted _, Entry.Forked _ -> {}
        case Entry.Cast(Ballot ballot) -> votes.add(ballot);
        case Entry.Certified(var certified) -> {
          if (certificates.isNews(certified.ballot())) {
            certificates.add(context.committee().certify(certified).orElseThrow());
          }
        }
        case Entry.Held(Cut cut, List<Block> blocks) -> {
          if (cut.view() > chain.tip().cut().view()) {
            chain.addProposal(cut);
            blocks.forEach(order.blocks()::add);
            order.blocks().promise(cut);
          }
        }
      }
    }
    return votes.reversed();
  }

  private void onTick() {
    if (context.peers().isMuted()) {
      return;
    }
    context.loop().after(TICK_MICROS, this::onTick);
    placement.onTick(context.microsSince(tickedMicros) - TICK_MICROS);
    tickedMicros = context.nowMicros();
    delivery.recall();
    deliver();
    Standing before = recovery.standing();
    recovery.onTick(this);
    if (recovery.standing() != before) {
      offer();
    }
    delivery.syncIfDue(recovery.hasPassedFence());
    agreement.onTick();
    lanes.onTick();
    lanes.bypass().onTick(recovery.mayVote());
    voteLog.retimeIfSlow();
    clockWatch.onTick(recovery.mayVote());
    if (lanes.gaps().isHistoryGone()
        && context.microsSince(historyGoneMicros) > HISTORY_GONE_MICROS) {
      historyGoneMicros = context.nowMicros();
      application.onHistoryGone();
    }
  }

  private void onAsk(int peer, Message.Ask ask) {
    if (ask.equals(Message.Ask.POLL)) {
      placement.reachMicros().ifPresent(it -> context.peers().reply(peer, new Message.Reach(it)));
      context.peers().reply(peer, new Message.Lag(placement.lagMicros()));
    }
    if (ask.equals(Message.Ask.NEWS)) {
      agreement.onCalled(peer);
    }
    if (ask.equals(Message.Ask.FEED)) {
      lanes.bypass().sponsor(peer);
    }
    clockWatch.onAsk(peer, ask);
    if (ask.isJoining()) {
      agreement.hurry();
      safetyWatch
          .sightings()
          .of(peer)
          .ifPresent(votes -> context.peers().reply(peer, new Message.Sighting(votes)));
    }
    var answer =
        new Message.Answer(
            ask.nonce(),
            recovery.standingToTell(),
            certificates.frontier(),
            order.clocks().ownMs());
    boolean ownsUp = recovery.isUnprovenCopy() && context.peers().reads(peer, Message.FromCopy.TAG);
    context.peers().reply(peer, ownsUp ? new Message.FromCopy(answer) : answer);
  }

  private void onAnswer(int peer, Message.Answer answer, boolean isFromCopy) {
    context.peers().onAnswer(peer, answer);
    clockWatch.onAnswer(peer, answer);
    if (answer.nonce() == Message.Ask.NEWS.nonce()) {
      agreement.rollCall().onAnswer(peer);
    }
    long view = certificates.finalView();
    long height = certificates.certifiedHeight();
    if (agreement.takeCertificates(peer, answer.certificates())) {
      recovery.onAnswer(peer, answer, isFromCopy);
    }
    lanes
        .bypass()
        .onAnswer(certificates.finalView() - view, certificates.certifiedHeight() - height);
  }

  private void onCertified(Certificate certificate) {
    skimmer.onCertificate(certificate.ballot());
    if (certificate.ballot().kind() == Ballot.Kind.CHECKPOINT) {
      agreement.brake().onCertified(certificate.ballot().number());
      application.onCheckpoint(certificate);
    } else {
      if (certificate.ballot().kind() == Ballot.Kind.FINALIZE) {
        agreement.brake().onFinalized(certificate.ballot().number());
        application.onFinalization(certificate);
      }
      deliver();
    }
  }

  /** See {@link Rider}. */
  private void onHeardFinal(Ballot finalized) {
    if (chain.isLinkedUp()) {
      chain.decideUpTo(finalized.digest());
      agreement.brake().onFinalized(finalized.number());
      deliver();
    }
  }

  private void onBlocksTaken() {
    if (!context.peers().isMuted() && (chain.backlogCuts() > 0 || agreement.awaitsBlocks())) {
      advance();
    }
  }

  private void advance() {
    deliver();
    agreement.act();
  }

  /** The application may call back from {@code onFinal}, but is not handed a cut while it does. */
  private void deliver() {
    if (isDelivering) {
      return;
    }
    safetyWatch.decide();
    if (context.peers().isMuted()) {
      return;
    }
    isDelivering = true;
    delivery.deliver(
        cut -> {
          context.pace().onFinal(cut.cut().timeMs(), cut.cut().sizeBytes());
          lanes.onFinal(cut);
          blockServer.onFinal(cut);
          agreement.onFinalCut(cut.cut().height());
          application.onFinal(cut);
        });
    isDelivering = false;
  }
}

package tollgate.consensus;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import tollgate.codec.Hash;
import tollgate.consensus.Message.Appeal;
import tollgate.consensus.Message.Ask;
import tollgate.consensus.Message.Decline;
import tollgate.consensus.Message.Proposal;
import tollgate.crypto.Ballot;
import tollgate.crypto.Ballot.Kind;
import tollgate.crypto.Certificate;
import tollgate.crypto.Votes;

/** Agreement on cuts: takes in proposals, votes and certificates, and has us vote and lead. */
final class Agreement {
  private static final long REMIND_MICROS = 600_000;

  /** How far past our own view the cut may be that takes a block which we send now. */
  private static final int BLOCK_REACH_VIEWS = 12;

  private final Context context;
  private final Order order;
  private final Certificates certificates;
  private final Lanes lanes;
  private final VoteLog voteLog;
  private final Recovery recovery;
  private final Placement placement;
  private final SafetyWatch safetyWatch;
  private final Consumer<Certificate> onCertified;
  private final Relay relay;
  private final DeferredCheckpoint deferred;
  private final OwnVotes ownVotes;
  private final Voter voter;
  private final Pacemaker pacemaker;
  private final Attendance attendance;
  private final Proposer proposer;
  private final Brake brake;
  private List<Ballot> votesToResend = List.of();

  private boolean wasVoting;
  private long newsMicros;

  Agreement(
      Context context,
      Order order,
      Lanes lanes,
      VoteLog voteLog,
      Recovery recovery,
      Placement placement,
      SafetyWatch safetyWatch,
      Consumer<Certificate> onCertified,
      Consumer<Ballot> onHeardFinal,
      Application application) {
    this.context = context;
    this.order = order;
    this.certificates = order.certificates();
    this.lanes = lanes;
    this.voteLog = voteLog;
    this.recovery = recovery;
    this.safetyWatch = safetyWatch;
    this.onCertified = onCertified;
    Rider rider = new Rider(context, application::busyShare, onHeardFinal);
    safetyWatch.takeEvidenceFrom(rider);
    relay =
        new Relay(
            context,
            certificates,
            lanes.rosters(),
            rider,
            this::onCertificate,
            application::onShortSum);
    deferred = new DeferredCheckpoint(context, application::awaitsCheckpoint);
    ownVotes = new OwnVotes(context, certificates, relay, order.clocks());
    voter = new Voter(context, order, voteLog, ownVotes, safetyWatch.record(), lanes.unrun());
    this.placement = placement;
    pacemaker = new Pacemaker(context, order, this::isUnwilling);
    attendance = new Attendance(context, certificates);
    proposer = new Proposer(context, order, voter, lanes.picker(), attendance);
    brake = new Brake(context, order, application);
    pacemaker.onView(certificates.currentView());
  }

  /** Binds us to the votes of earlier runs. They are sent again if we come to vote from our log. */
  void restore(List<Ballot> votes) {
    votes.forEach(voter::remember);
    voter.onFinalization(certificates.finalView());
    votesToResend = votes;
  }

  void inherit(Legacy legacy) {
    attendance.onHeard(legacy.present());
    legacy.leader().ifPresent(pacemaker::giveFirstTermTo);
  }

  int leader() {
    return context.terms().leaderOf(certificates.currentView());
  }

  void hurry() {
    proposer.hurry();
  }

  void onPresence(int sender, Message.Presence presence) {
    attendance.onReport(sender, presence.heard());
  }

  void onDecline(int sender, Decline decline) {
    pacemaker.onDecline(sender, decline.term());
  }

  void onObjection(int sender, Message.Objection objection) {
    pacemaker.objections().onObjection(sender, objection);
  }

  void onExcuse(int sender) {
    attendance.excuse(sender);
  }

  Brake brake() {
    return brake;
  }

  RollCall rollCall() {
    return pacemaker.rollCall();
  }

  /** If the next term is ours and we are not fit, its stand-in can be elected beside the skip. */
  void onCalled(int sender) {
    rollCall().onCalled(sender);
    proposer.onCalled(sender);
    if (wantsExcusing() && context.peers().canAllFollowStandIns()) {
      pacemaker.declineNext();
    }
  }

  void onWantCuts(int sender, Message.WantCuts want) {
    proposer.onWantCuts(sender, want);
  }

  void onNomination(int sender, Message.Nomination nomination) {
    int leader = leader();
    pacemaker.election().onNomination(sender, nomination);
    if (leader() != leader) {
      act();
    }
  }

  void onProposal(int sender, Proposal proposal) {
    Cut cut = proposal.cut();
    int signer = context.terms().scheduledFor(context.terms().termOf(cut.view()));
    if (proposal.mandate() != null) {
      pacemaker.election().onNomination(sender, proposal.mandate());
      signer = proposal.mandate().member();
    }
    // An honest sender may not know yet that the signer has been replaced.
    if (!takeCertificates(sender, proposal.certificates())
        || signer != context.terms().leaderOf(cut.view())
        || !isWorthHolding(cut)) {
      return;
    }
    Cut known = order.chain().proposal(cut.view());
    boolean shouldForward = proposal.shouldForward() && !proposer.hasForwarded(cut.view());
    boolean isRival = known != null && !known.link().equals(cut.link());
    if (known != null && !shouldForward && !isRival) {
      // The first relay may have left blocks out.
      if (!lanes.takeUnshared(sender, proposal.blocks()).isEmpty()) {
        act();
      }
      return;
    }
    if (!isSignedBy(signer, proposal)) {
      context.peers().blame(sender, "a forged proposal");
      return;
    }
    if (isRival) {
      pacemaker.onRivalCuts(cut.view());
    }
    lanes.takeUnshared(sender, proposal.blocks());
    if (shouldForward) {
      proposer.forward(sender, verified(proposal), lanes.rosters().onCut(cut));
    }
    if (known == null) {
      hold(proposal);
      act();
    }
  }

  /** The mandate that came with it was not verified if we held one already. */
  private Proposal verified(Proposal proposal) {
    return proposal.under(context.terms().mandateAt(proposal.cut().view()));
  }

  void onVotes(int sender, Votes votes) {
    attendance.onVote(sender, votes);
    if (votes.ballot().kind() == Kind.SKIP && votes.count() == 1) {
      pacemaker.onSkipVote(sender, votes.ballot().number());
    }
    if (votes.count() >= context.committee().quorum()) {
      boolean isOnlyOurs =
          certificates.isNews(votes.ballot()) && relay.placeFor(votes.ballot()) < 0;
      if (!isOnlyOurs || !deferred.hold(sender, votes)) {
        takeCertificates(sender, List.of(votes));
      }
    } else if (certificates.isOpen(votes.ballot()) && isNear(votes.ballot())) {
      safetyWatch.sightings().onVote(sender, votes);
      relay.onVotes(sender, votes);
    } else if (ShortSums.isShort(votes, context.committee())) {
      safetyWatch.onClaim(sender, votes);
    }
  }

  void onWantShort(int sender, Ballot checkpoint) {
    if (certificates.isOpen(checkpoint) && isNear(checkpoint)) {
      relay.onWantShort(sender, checkpoint);
    }
  }

  void onAppeal(int sender, Appeal appeal) {
    if (takeCertificates(sender, appeal.certificates())) {
      appeal.votes().stream()
          .takeWhile(_ -> !context.peers().isBlamed(sender))
          .forEach(vote -> onVotes(sender, vote));
    }
  }

  /** Verifies and takes those that are news, and says whether all of those were sound. */
  boolean takeCertificates(int sender, List<Votes> claimed) {
    for (Votes votes : claimed) {
      safetyWatch.onClaim(sender, votes);
      if (context.peers().isBlamed(sender) || context.peers().isMuted()) {
        return false;
      }
      if (certificates.isNews(votes.ballot())) {
        var certificate = context.committee().certify(votes);
        if (certificate.isEmpty()) {
          context.peers().blameForSum(sender);
          relay.beCareful();
          return false;
        }
        onCertificate(certificate.get());
      }
    }
    return true;
  }

  /**
   * A checkpoint follows from final cuts alone, so its vote can never conflict and is not logged.
   */
  void signCheckpoint(long height, Hash digest) {
    Ballot ballot = Ballot.checkpoint(height, digest);
    if (recovery.maySignCheckpoints() && certificates.isOpen(ballot)) {
      ownVotes.send(ownVotes.sign(ballot));
    }
  }

  Optional<Votes> shortCertificate(Ballot checkpoint) {
    return relay.shortCertificate(checkpoint);
  }

  void onFinalCut(long height) {
    relay.onRoster(Kind.CHECKPOINT, height);
  }

  void onTick() {
    brake.onTick();
    if (context.terms().leadsSoon(context.self(), certificates.currentView())
        && (placement.shouldOthersLead() || lanes.fitness().hasTrailedLately())) {
      pacemaker.giveNotice(placement::isWellPlaced);
    }
    deferred.takeIfDue().ifPresent(due -> takeCertificates(due.sender(), List.of(due.votes())));
    relay.onTick();
    ownVotes.onTick();
    proposer.onTick();
    if (wantsExcusing()) {
      attendance.askToBeExcused();
    }
    if (context.microsSince(newsMicros) > REMIND_MICROS) {
      newsMicros = context.nowMicros() - REMIND_MICROS / 2;
      context.peers().send(context.peers().pickAny(), Ask.NEWS);
    }
    wasVoting &= recovery.mayVote();
    if (recovery.mayVote() && !wasVoting) {
      wasVoting = true;
      pacemaker.restart();
      votesToResend.stream()
          .filter(certificates::isOpen)
          .map(ownVotes::sign)
          .toList()
          .forEach(ownVotes::send);
      votesToResend = List.of();
    }
    if (recovery.mayVote() && recovery.standing() != Standing.READY) {
      proposer.hurry();
    }
    act();
  }

  /** It must change seldom, or voters who ask at different moments nominate different members. */
  private boolean isUnwilling() {
    Fitness fitness = lanes.fitness();
    return fitness.isInTouch()
        && (!recovery.mayVote()
            || fitness.wasBehindLately()
            || fitness.hasTrailedLately()
            || placement.seemsFar());
  }

  private boolean wantsExcusing() {
    Fitness fitness = lanes.fitness();
    return fitness.isInTouch()
        && !(recovery.mayVote() && fitness.isFit() && !fitness.hasTrailedLately());
  }

  /** Whether a block that arrives can let us vote or propose. Most come well before their cut. */
  boolean awaitsBlocks() {
    long view = voter.nextView();
    return order.chain().proposal(view) != null
        || (context.terms().leaderOf(view) == context.self() && proposer.microsToNext() <= 0);
  }

  /** Does whatever the rules now allow. */
  void act() {
    if (!wasVoting || !recovery.mayVote()) {
      if (recovery.shouldResign()) {
        pacemaker.resign();
      }
      return;
    }
    boolean isFit = lanes.fitness().isFit();
    if (isFit || pacemaker.isWaitingForVotes()) {
      voter.voteToFinalize(recovery.firstVotableView());
    }
    boolean isBraking = brake.isOn();
    pacemaker.onBrake(isBraking);
    boolean isNeglected = leader() != context.self() && pacemaker.isNeglected(lanes);
    if (pacemaker.takeTurnToSkip(isFit)) {
      voter.voteToSkip();
    }
    lanes.onLeaders(trustedLeaders());
    lanes.onSuccessor(isFit ? successor() : OptionalInt.empty());
    if (!isBraking && !pacemaker.isGivenUp(context.terms().termOf(voter.nextView()))) {
      proposer.next().ifPresent(this::lead);
    }
    if (!isBraking && !isNeglected) {
      voter.voteOnProposals();
    }
    pacemaker.onAwaited(voter.isOpenToCuts() ? voter.nextView() : 0);
    if (isFit && context.usesRelays() && pacemaker.isUselessNow()) {
      lanes.gaps().askForProposal(voter.nextView());
    }
  }

  /** The leader, and near the end of its term the next. None while terms are being skipped. */
  private int[] trustedLeaders() {
    long view = certificates.currentView();
    if (voter.hasSkipped(view) || certificates.hasFailedSinceFinal()) {
      return new int[0];
    }
    if (view == 1) {
      // The last epoch's leader may still be being elected.
      return new int[] {pacemaker.election().favouriteFor(0)};
    }
    int coming = context.terms().leaderOf(view + BLOCK_REACH_VIEWS);
    return coming == leader() ? new int[] {coming} : new int[] {leader(), coming};
  }

  /** While terms are being skipped, who is likely to make the next cut. */
  private OptionalInt successor() {
    long view = certificates.currentView();
    long term = context.terms().termOf(view);
    if (voter.hasSkipped(view)) {
      return OptionalInt.of(pacemaker.election().favouriteFor(term + 1));
    }
    return certificates.hasFailedSinceFinal()
        ? OptionalInt.of(pacemaker.election().favouriteFor(term))
        : OptionalInt.empty();
  }

  /**
   * The proposal leaves before our vote for it is synced. A crash in between can make us propose
   * twice in a view, which voters are built to survive.
   */
  private void lead(Proposal proposal) {
    proposer.send(proposal, lanes.rosters().onCut(proposal.cut()));
    lanes.escort(proposal.cut());
    hold(proposal);
    voter.voteOnProposals();
    context.loop().after(Math.max(0, proposer.microsToNext()), this::act);
  }

  private void hold(Proposal proposal) {
    Cut cut = proposal.cut();
    lanes
        .bypass()
        .passOn(
            () -> verified(proposal).carrying(List.of(), proposer.verifiedBlocks(proposal), false));
    order.chain().addProposal(cut);
    lanes.onProposal(cut);
    pacemaker.onProposal(cut);
    brake.onProposal(cut);
    relay.onRoster(Kind.NOTARIZE, cut.view());
    relay.onRoster(Kind.FINALIZE, cut.view());
  }

  private void onCertificate(Certificate certificate) {
    Ballot ballot = certificate.ballot();
    if (!certificates.isNews(ballot)) {
      return;
    }
    long viewBefore = certificates.currentView();
    certificates.add(certificate);
    if (ballot.kind() == Kind.SKIP) {
      // Those who voted to skip had voted no further than this, and no quorum can do without them.
      long firstDeadView = context.terms().reachOf(ballot.number()) + 1;
      order.chain().dropProposals(firstDeadView, context.terms().viewAfter(ballot));
    }
    if (certificates.currentView() > viewBefore) {
      attendance.onView(certificate.votes(), proposer.isStalled(viewBefore));
    }
    if (ballot.kind() == Kind.SKIP && certificates.currentView() > viewBefore) {
      lanes
          .rosters()
          .onBreak(certificates.currentView(), Cut.FULL_BYTES, certificate.votes().voters());
    }
    order.clocks().onVoted(certificate.votes().voters());
    relay.onCertificate(certificate);
    lanes.bypass().passOn(() -> new Message.Vote(certificate.votes()));
    ownVotes.onCertificate(ballot);
    if (ballot.kind() == Kind.CHECKPOINT) {
      deferred.onVerified(ballot.number());
    } else {
      newsMicros = context.nowMicros();
      lanes.fitness().onNews();
      voteLog.append(new VoteLog.Entry.Certified(certificate.votes()));
      safetyWatch.onCertificate(certificate);
      recovery.onCertificate(certificate.votes());
      pacemaker.onView(certificates.currentView());
    }
    if (ballot.kind() == Kind.FINALIZE) {
      voter.onFinalization(ballot.number());
      pacemaker.onFinalization(ballot.number());
    } else if (ballot.kind() == Kind.NOTARIZE) {
      pacemaker.onNotarization(ballot.number());
      Ballot next = new Ballot(Kind.FINALIZE, ballot.number(), ballot.digest());
      if (recovery.mayVote() && relay.placeFor(next) >= 0) {
        attendance.reportSoon();
      }
    }
    onCertified.accept(certificate);
    act();
  }

  /** Any other cut that turns out to matter is fetched, so a past leader cannot fill our memory. */
  private boolean isWorthHolding(Cut cut) {
    long view = cut.view();
    return view > order.chain().tip().cut().view()
        && cut.height() - context.committee().start().height() <= view
        && context.terms().isNear(view, certificates.currentView())
        && (certificates.isNotarized(cut.link())
            || (!certificates.isSkipped(view)
                && view >= certificates.currentView() - Terms.NEAR_VIEWS));
  }

  private boolean isNear(Ballot ballot) {
    return ballot.kind() == Kind.CHECKPOINT
        ? ballot.number() <= order.chain().tip().height() + Chain.LOOKAHEAD_CUTS
        : context.terms().isNear(ballot.number(), certificates.currentView());
  }

  private boolean isSignedBy(int member, Proposal proposal) {
    return context
        .committee()
        .scheme()
        .isSignedBy(
            member,
            Proposal.statement(proposal.cut(), context.committee().domain()),
            proposal.signature());
  }
}

package tollgate.consensus;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import tollgate.codec.Bytes;
import tollgate.consensus.Message.Proposal;
import tollgate.consensus.Roster.Duty;
import tollgate.crypto.Votes;

/** Leads: proposes cut after cut, without waiting for the one before to be notarized. */
final class Proposer {
  private static final long IDLE_MICROS = 400_000;

  /** Empty cuts keep coming for a while after a full one, for delayed and carried work. */
  private static final long BRISK_MICROS = 1_000_000;

  private static final long RESEND_MICROS = 400_000;

  /**
   * A cut between relays may overtake the leader's own, so it takes along this much of its blocks.
   */
  private static final long CROSSING_BYTES_MAX = 192 << 10;

  private record Sent(Proposal proposal, long atMicros) {}

  private final Context context;
  private final Order order;
  private final Voter voter;
  private final Picker picker;
  private final Attendance attendance;
  private final Hedge hedge;
  private final Deque<Sent> relayed = new ArrayDeque<>();
  private final NavigableSet<Long> forwardedViews = new TreeSet<>();
  private long proposedView;
  private long resentView;

  private long waryView;
  private long notarizedMicros = Peers.LONG_AGO;
  private long proposedMicros = Peers.LONG_AGO;
  private long dueMicros = Peers.LONG_AGO;
  private long hurriedMicros = Peers.LONG_AGO;

  Proposer(Context context, Order order, Voter voter, Picker picker, Attendance attendance) {
    this.context = context;
    this.order = order;
    this.voter = voter;
    this.picker = picker;
    this.attendance = attendance;
    hedge = new Hedge(context, RESEND_MICROS);
  }

  /** Keeps cuts coming even if they are empty. A validator that is joining waits for a dozen. */
  void hurry() {
    hurriedMicros = context.nowMicros();
  }

  /** How long until the pace allows another cut. */
  long microsToNext() {
    return dueMicros - context.nowMicros();
  }

  /** Our next proposal, if it is our turn and its time has come. */
  Optional<Proposal> next() {
    long view = voter.nextView();
    if (context.terms().leaderOf(view) != context.self()
        || view <= proposedView
        || !voter.isOpenToCuts()
        || microsToNext() > 0) {
      return Optional.empty();
    }
    return voter
        .choiceIn(view - 1)
        .filter(_ -> view > order.certificates().currentView())
        .or(() -> Optional.ofNullable(order.certificates().newestNotarized()))
        .or(() -> Optional.of(order.chain().tip().cut().link()))
        .filter(parent -> voter.mayBuildOn(parent, view))
        .map(order.chain()::get)
        .flatMap(parent -> build(view, parent));
  }

  /**
   * Sends a proposal through its relays. The first of an epoch, or after a skip, goes to everyone,
   * to be heard at once. It leaves any blocks to the relays, since many may have been waiting.
   */
  void send(Proposal proposal, Roster roster) {
    boolean isFirst = proposal.cut().height() == context.committee().start().height() + 1;
    if (!context.usesRelays() || (isFirst && proposal.blocks().isEmpty())) {
      sendToAll(proposal);
      return;
    }
    context
        .peers()
        .send(
            roster.onDuty(Duty.PROPOSAL),
            proposal.carrying(proposal.certificates(), proposal.blocks(), true));
    forward(context.self(), proposal, roster);
    if (isFirst || !proposal.certificates().isEmpty()) {
      context.peers().sendToAll(proposal.carrying(proposal.certificates(), List.of(), false));
    }
    relayed.add(new Sent(proposal, context.nowMicros()));
  }

  /** On thin links a voter lacks large blocks because they are still on their way. */
  private void sendToAll(Proposal full) {
    List<Block> small = full.blocks().stream().filter(it -> !Peers.isBulky(it.id())).toList();
    if (small.size() == full.blocks().size()) {
      context.peers().sendToAll(full);
    } else {
      Proposal lean = full.carrying(full.certificates(), small, false);
      context.peers().sendToAll(full, lean);
    }
  }

  /**
   * Passes on only what we have verified, once, since we take the blame for it. Only the cut's own
   * blocks go with it, as those are sure to fit in a frame. What came from the leader also goes to
   * the other relays, so a group gets it even if its own cannot hear the leader, or will not.
   */
  void forward(int sender, Proposal proposal, Roster roster) {
    int place = roster.placeOf(context.self(), context.ownGroup(), Duty.PROPOSAL);
    long view = proposal.cut().view();
    if (place >= 0 && forwardedViews.add(view)) {
      forwardedViews.headSet(order.chain().tip().cut().view()).clear();
      List<Block> held = verifiedBlocks(proposal);
      // After a skip, a leader of release 0.7.0 sends all of a cut's blocks.
      List<Block> lacking = held.stream().filter(order.blocks()::isUnshared).toList();
      Proposal own = proposal.carrying(List.of(), lacking, false);
      context.peers().sendToGroup(own, place);
      boolean isFirstHand = sender == context.terms().leaderOf(view) && sender != context.self();
      if (isFirstHand) {
        boolean isSmall = held.stream().mapToLong(Block::sizeBytes).sum() <= CROSSING_BYTES_MAX;
        context
            .peers()
            .send(
                roster.elsewhere(context.ownGroup(), Duty.PROPOSAL),
                proposal.carrying(List.of(), isSmall ? held : List.of(), true));
      }
    }
  }

  /** Those that came with a proposal, that its cut names, and that we have taken. */
  List<Block> verifiedBlocks(Proposal proposal) {
    Set<Block.Id> named = new HashSet<>(proposal.cut().blocks());
    return proposal.blocks().stream()
        .map(Block::id)
        .filter(named::remove)
        .map(order.blocks()::get)
        .filter(Objects::nonNull)
        .toList();
  }

  /** The caller may have lost our newest cut to silent relays, and so take us for late. */
  void onCalled(int caller) {
    if (!relayed.isEmpty()) {
      context
          .peers()
          .reply(caller, relayed.getLast().proposal.carrying(List.of(), List.of(), false));
    }
  }

  /** An open cut is of use to a voter only with our signature. */
  void onWantCuts(int voter, Message.WantCuts want) {
    relayed.stream()
        .map(Sent::proposal)
        .filter(
            it -> it.cut().height() > want.aboveHeight() && it.cut().view() <= want.newest().view())
        .forEach(it -> context.peers().reply(voter, it));
  }

  boolean hasForwarded(long view) {
    return forwardedViews.contains(view);
  }

  /** When notarizations stop, the relays may have failed, so proposals go to everyone. */
  void onTick() {
    while (!relayed.isEmpty()
        && relayed.getFirst().proposal.cut().view() < order.certificates().currentView()) {
      hedge.onRound(context.microsSince(relayed.removeFirst().atMicros));
      notarizedMicros = context.nowMicros();
    }

    if (!relayed.isEmpty()
        && context.microsSince(Math.max(relayed.getFirst().atMicros, notarizedMicros))
            > hedge.micros()) {
      resentView = relayed.getLast().proposal.cut().view();
      while (!relayed.isEmpty()) {
        context.counters().count("proposals_resent");
        context.peers().sendAgainToAll(relayed.removeFirst().proposal);
      }
    }
  }

  /** Whether the view has yet to get past the cuts that we had to send again. */
  boolean isStalled(long view) {
    return view <= resentView;
  }

  private Optional<Proposal> build(long view, Cut parent) {
    Optional<Sequences> before = order.chain().sequencesAt(parent);
    if (before.isEmpty()) {
      return Optional.empty();
    }
    List<Block> blocks =
        picker.pick(view, order.chain().pathTo(parent).orElseThrow(), before.get());
    boolean followsSkip = parent.view() + 1 < view;
    var mandate = context.terms().mandateAt(view);
    if (mandate != null && context.terms().opensTerm(view)) {
      // Relays may have learnt too late that we lead, and told us nothing.
      attendance.onHeard(mandate.voters());
    }
    if (!blocks.isEmpty() || context.terms().opensTerm(view)) {
      hurry();
    } else if (context.microsSince(proposedMicros) < emptyPaceMicros()) {
      return Optional.empty();
    }
    List<Block.Id> ids = blocks.stream().map(Block::id).toList();
    Cut cut =
        new Cut(
            new Cut.Content(
                view,
                parent.link(),
                parent.height() + 1,
                order.clocks().timeAfter(parent.timeMs(), isWary(view)),
                ids,
                before.get().after(ids).orElseThrow().digest(),
                attendance.present()));
    proposedView = view;
    proposedMicros = context.nowMicros();
    long paceMicros = context.pace().cutMicros();
    dueMicros = proposedMicros + (picker.isFull(cut) ? paceMicros / 4 : paceMicros);
    context.counters().time("cut_pace", paceMicros);
    Bytes signature = context.signer().sign(Proposal.statement(cut, context.committee().domain()));
    List<Block> unshared = blocks.stream().filter(order.blocks()::isUnshared).toList();
    List<Votes> justification = followsSkip ? order.certificates().frontier() : List.of();
    return Optional.of(new Proposal(cut, signature, justification, unshared, false, mandate));
  }

  /**
   * After a skip we wait for the slowest clock, until a fence can have been passed. A time that is
   * refused ends the term, so terms could otherwise stay too short for anyone to become ready.
   */
  private boolean isWary(long view) {
    if (order.certificates().hasFailedSinceFinal()) {
      waryView = context.terms().reachOf(context.terms().firstViewOf(context.terms().termOf(view)));
    }
    return order.certificates().finalView() < waryView;
  }

  private long emptyPaceMicros() {
    return context.microsSince(hurriedMicros) < BRISK_MICROS
        ? 2 * context.tuning().cutMicros()
        : IDLE_MICROS;
  }
}

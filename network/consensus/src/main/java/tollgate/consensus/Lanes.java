package tollgate.consensus;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import tollgate.consensus.Message.Blocks;
import tollgate.crypto.Scheme;
import tollgate.crypto.Signatures;

/** The traffic in blocks: ours going out, everyone's coming in, and those that must be fetched. */
final class Lanes {
  private static final long SWEEP_MICROS = 500_000;

  /** A block that is so long past its turn goes again, in time to spare an objection. */
  private static final long LOST_MICROS = 1_000_000;

  private final Context context;
  private final Application application;
  private final Order order;
  private final Rosters rosters;
  private final Bypass bypass;
  private final Gaps gaps;
  private final Routes routes;
  private final OwnLane ownLane;
  private final Unrun unrun;
  private final Picker picker;
  private final Fitness fitness;
  private final Inquiry inquiry;
  private final Runnable onTaken;
  private long sweptMicros = Peers.LONG_AGO;

  /** When what has yet to run last gave a leader cause to leave our blocks out. */
  private long excusedMicros = Peers.LONG_AGO;

  /** {@code onTaken} hears of blocks that are taken later than their frame came. */
  Lanes(
      Context context,
      Application application,
      Order order,
      Delivery delivery,
      Placement placement,
      Runnable onTaken) {
    this.onTaken = onTaken;
    this.context = context;
    this.application = application;
    this.order = order;
    rosters = new Rosters(context.groups(), order.chain().tip().cut());
    bypass = new Bypass(context);
    gaps = new Gaps(context, order.chain(), order.blocks(), delivery, bypass);
    routes =
        new Routes(
            context,
            this::roster,
            order.certificates()::currentView,
            bypass,
            order.blocks()::get,
            this::takeFromOwners);
    ownLane = new OwnLane(context, application, order, routes, new Beat(context, placement));
    unrun = new Unrun(context, application, order);
    picker = new Picker(context, application, order, delivery, unrun);
    fitness = new Fitness(context, order, application);
    inquiry = new Inquiry(context, order);
  }

  Optional<Legacy> legacyFor(Context next) {
    return Optional.ofNullable(rosters.ofFinal(next.committee().start().height()))
        .map(last -> Legacy.of(context, last, ownLane.paceMicros(), next));
  }

  /** The first crews carry all that has come since the last cut, so there are more of them. */
  void inherit(Legacy legacy) {
    long sinceMs = Math.max(0, order.clocks().ownMs() - context.committee().start().timeMs());
    long bytes = context.pace().bytesIn(1000 * sinceMs);
    rosters.onBreak(order.certificates().currentView(), bytes, legacy.present());
    ownLane.setPaceMicros(legacy.blockMicros());
  }

  Fitness fitness() {
    return fitness;
  }

  Rosters rosters() {
    return rosters;
  }

  Bypass bypass() {
    return bypass;
  }

  Gaps gaps() {
    return gaps;
  }

  Unrun unrun() {
    return unrun;
  }

  Picker picker() {
    return picker;
  }

  void offer() {
    ownLane.offer();
  }

  long microsUntilBlock() {
    return ownLane.microsUntilBlock();
  }

  void onSuccessor(OptionalInt likely) {
    ownLane.onSuccessor(likely);
  }

  void onLeaders(int[] trusted) {
    ownLane.onLeaders(trusted);
  }

  /** How long the leader has left a block of ours out without a reason that we can see. */
  long neglectedMicros() {
    if (isHeldBack()) {
      return 0;
    }
    return unexcused(picker.mayLackRoom() ? ownLane.payloadWaitedMicros() : ownLane.waitedMicros());
  }

  /**
   * While cuts lack room, a wait counts only up to those that had our lane's share to give, and
   * left it out.
   */
  long pastShareMicros(LeadersTime time) {
    return picker.mayLackRoom() ? ownLane.waitedForShareMicros(time) : Long.MAX_VALUE;
  }

  /**
   * The same for a payload, which a leader can also pass over in block after block. A leader can
   * fill its cuts itself, so a lack of room excuses it only while our lane gets its share.
   */
  long objectionableMicros() {
    if (!fitness.hasKeptUp() || isHeldBack()) {
      return 0;
    }
    return unexcused(
        picker.mayLackRoom() ? ownLane.payloadOverdueMicros() : ownLane.payloadWaitedMicros());
  }

  private long unexcused(long waitedMicros) {
    return Math.min(waitedMicros, context.microsSince(excusedMicros));
  }

  /** Whether that wait is shown to be the leader's doing, and not our own slowness. */
  boolean isLeadersFault() {
    return ownLane.isLeftOut(inquiry.chanceMicros(), picker.mayLackRoom());
  }

  private boolean isHeldBack() {
    return application.isHeldBack(context.self());
  }

  void onBlocks(int sender, Blocks message) {
    if (message.hop() == Message.Hop.TO_LEADER) {
      takeUnshared(sender, message.blocks());
    } else if (!putsOff(sender, message)) {
      List<Block> news = take(sender, message.blocks());
      news.addAll(order.blocks().markShared(message.blocks()));
      routes.passOn(sender, message, news);
      if (message.hop() == Message.Hop.LAST) {
        // Perhaps only we have fetched it, so it is still to be passed on if its cut fails.
        for (Block block : news) {
          if (gaps.wants(block.id())) {
            order.blocks().markUnshared(block);
          }
        }
      }
    }
  }

  private boolean putsOff(int sender, Blocks message) {
    List<Block> blocks = message.blocks();
    return blocks.size() == 1
        && !gaps.wants(blocks.getFirst().id())
        && isWelcome(blocks.getFirst())
        && routes.putsOff(sender, message);
  }

  /** Of blocks that their own lanes sent, our copies of those that we hold or can take now. */
  private List<Block> takeFromOwners(List<Block> blocks) {
    List<Block> copies = new ArrayList<>();
    for (Block block : blocks) {
      if (!context.peers().isBlamed(block.lane())) {
        var _ = take(block.lane(), List.of(block));
      }
      Optional.ofNullable(order.blocks().get(block.id())).ifPresent(copies::add);
    }
    context.loop().after(0, onTaken);
    return copies;
  }

  /** Takes blocks that others may lack: sent to a leader, or with a cut that may yet fail. */
  List<Block> takeUnshared(int sender, List<Block> blocks) {
    List<Block> taken = take(sender, blocks);
    taken.forEach(order.blocks()::markUnshared);
    return taken;
  }

  /** Keeps the new blocks that are wanted or have room, and returns them, verified. */
  private List<Block> take(int sender, List<Block> blocks) {
    List<Block> taken = new ArrayList<>();
    for (Iterator<Block> rest = blocks.iterator(); rest.hasNext(); ) {
      List<Block> group = nextGroup(rest);
      BitSet signed = signedByOwners(group);
      for (int i = 0; i < group.size(); i++) {
        if (!signed.get(i)) {
          context.peers().blame(sender, "a forged block");
          return taken;
        }
        // An earlier one of the group may have taken its place.
        if (isWelcome(group.get(i))) {
          order.blocks().add(group.get(i));
          taken.add(group.get(i));
        }
      }
    }
    return taken;
  }

  /**
   * Sends the blocks that voters may lack after a cut of ours, to forwarders. In the cut's own
   * frame they would outgrow an idle link's window, and reach groups that have them.
   */
  void escort(Cut cut) {
    List<Block> doubted = picker.toPublishAgain(cut);
    if (!doubted.isEmpty()) {
      context.counters().count("cuts_escorted");
      routes.escort(doubted);
    }
  }

  void onProposal(Cut cut) {
    rosters.onCut(cut);
    ownLane.onProposal(cut);
  }

  void onFinal(FinalCut cut) {
    rosters.onFinal(cut.cut());
    picker.onFinal(cut.cut());
    unrun.onFinal(cut);
    ownLane.onFinal(cut);
  }

  void onTick() {
    context.pace().onLoad(application.busyShare());
    Block oldest = ownLane.oldest();
    boolean awaitsQueue = oldest != null && unrun.mayHoldBack(oldest);
    excusedMicros = awaitsQueue ? context.nowMicros() : excusedMicros;
    boolean awaitsTurn = picker.mayLackRoom() && ownLane.payloadOverdueMicros() < LOST_MICROS;
    boolean mayResend = (fitness.isFit() || fitness.hasKeptUp()) && fitness.isInTouch();
    ownLane.onTick(isHeldBack() || awaitsTurn || awaitsQueue, mayResend);
    inquiry.onTick(ownLane.isPressing());
    gaps.onTick(order.certificates().currentView(), roster());
    if (context.microsSince(sweptMicros) > SWEEP_MICROS) {
      sweptMicros = context.nowMicros();
      order.blocks().sweep(order.chain().delivered(), order.chain().undelivered());
    }
  }

  private Roster roster() {
    return rosters.newest(context.terms().reachOf(order.certificates().currentView()));
  }

  /** Only a few, so that a frame full of forgeries or copies wastes little. */
  private List<Block> nextGroup(Iterator<Block> rest) {
    List<Block> group = new ArrayList<>();
    while (rest.hasNext() && group.size() < Signatures.GROUP) {
      Block block = rest.next();
      if (isWelcome(block)) {
        group.add(block);
      }
    }
    return group;
  }

  private BitSet signedByOwners(List<Block> blocks) {
    List<Scheme.Claim> claims = new ArrayList<>(blocks.size());
    for (Block block : blocks) {
      claims.add(block.claim(context.committee().domain()));
    }
    return context.committee().scheme().verify(claims);
  }

  private boolean isWelcome(Block block) {
    return order.blocks().get(block.id()) == null
        && block.lane() < context.committee().size()
        && (gaps.wants(block.id())
            || (block.id().sequence() > order.chain().delivered().sequences().of(block.lane())
                && order.blocks().hasRoomFor(block)));
  }
}

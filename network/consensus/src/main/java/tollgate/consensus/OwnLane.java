package tollgate.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes our blocks, and proposes each payload until a cut that holds it is final.
 *
 * <p>While cuts are small, a small block goes to the leader alone, and reaches the others with the
 * cut. That is the shortest way, and costs them no frame. Any other goes to everyone through the
 * {@link Routes}, and so does one that no leader has taken in time, or whose leader has failed.
 */
final class OwnLane {
  private static final long RESEND_MICROS = 600_000;

  /** Resending a large backlog at the usual pace would fill the links, and crowd out the votes. */
  private static final long RESEND_MICROS_PER_BYTE = 2;

  private static final long PACE_MICROS_MIN = 4_000;
  private static final long PACE_MICROS_MAX = 100_000;
  private static final long RATE_WINDOW_MICROS = 250_000;

  /** Everyone verifies every block, so lanes slow down as all together pass this many a second. */
  private static final double EASY_BLOCKS_PER_SECOND = 800;

  /** A larger block spreads its fixed cost thin, so the next may follow sooner. */
  private static final int AMPLE_BYTES = 32 << 10;

  /** About three deployments. With more waiting, a lane does not keep its pace. */
  private static final long WORTH_BYTES = 1 << 10;

  private static final double NEARLY_IDLE_SHARE = 0.1;

  /** From here on a lane with no crews makes one block for each cut, unless that one is large. */
  private static final double BUSY_SHARE = 0.2;

  /** How much sooner the door is then told, so that what it has gathered makes the block. */
  private static final long DOOR_LEAD_MICROS = 3_000;

  /** Every lane writes to a successor at once, so a fuller one leaves its blocks to the crews. */
  private static final int SUCCESSOR_BYTES_MAX = 32 << 10;

  /** We insist on only this part of an even share, since a leader counts from later than we do. */
  private static final int SHARE_PART = 2;

  private static final int NO_ONE = -1;
  private static final long NEVER = Long.MAX_VALUE;

  /** A payload's wait, which goes on from block to block if it is passed over. */
  private static final class Wait {
    final long startMicros;

    /** So much of the cuts holds our lane's share for it. */
    final long shareBytes;

    /** How much will be final when our lane's share has covered it. */
    final long dueBytes;

    long dueMicros = Long.MAX_VALUE;

    /** Who has passed it over in a block that went straight to it, ahead of all later ones. */
    int spurningLeader = NO_ONE;

    Wait(long startMicros, long shareBytes, long finalBytes) {
      this.startMicros = startMicros;
      this.shareBytes = shareBytes;
      this.dueBytes = finalBytes + shareBytes;
    }
  }

  private static final class Pending {
    final Block block;
    final long madeMicros;
    final Wait wait;
    long sentMicros;
    boolean isShared;

    /** The leader to whom it last went straight, for being late, and when it first did. */
    int pressedLeader = NO_ONE;

    long pressedMicros;

    /** The first view of the newest term in which a cut has named it, or 0. */
    long takenView;

    Pending(Block block, long madeMicros, Wait wait) {
      this.wait = wait;
      this.block = block;
      this.madeMicros = madeMicros;
      this.sentMicros = madeMicros;
    }

    void onPressed(int leader, long nowMicros) {
      pressedMicros = leader == pressedLeader ? pressedMicros : nowMicros;
      pressedLeader = leader;
    }
  }

  private final Context context;
  private final Application application;
  private final Chain chain;
  private final Certificates certificates;
  private final BlockStore blocks;
  private final Routes routes;
  private final Beat beat;

  /** By rising sequence number. */
  private final List<Pending> pending = new ArrayList<>();

  private final Deque<Pending> passedOver = new ArrayDeque<>();
  private int[] leaders = {};
  private OptionalInt successor = OptionalInt.empty();
  private long pendingBytes;
  private long finalBytes;
  private long finalHeight;
  private long lastSequence;
  private long madeMicros = Peers.LONG_AGO;
  private int madeBytes;
  private long dueMicros = NEVER;
  private long paceMicros = PACE_MICROS_MIN;
  private long windowStartMicros;
  private long windowStartArrivals;

  OwnLane(Context context, Application application, Order order, Routes routes, Beat beat) {
    this.context = context;
    this.application = application;
    this.chain = order.chain();
    this.certificates = order.certificates();
    this.blocks = order.blocks();
    this.beat = beat;
    this.routes = routes;
    windowStartMicros = context.nowMicros();
  }

  long paceMicros() {
    return paceMicros;
  }

  void setPaceMicros(long micros) {
    paceMicros = micros;
  }

  /** Makes a block as soon as the pace allows, if a payload waits then. */
  void offer() {
    long atMicros = onBeatMicros().orElse(madeMicros + gapMicros());
    // In a direct committee the gap moves with the core's load, which is no reason for a new timer.
    if (dueMicros == NEVER || (atMicros < dueMicros && !routes.isDirect())) {
      dueMicros = atMicros;
      context.loop().after(Math.max(0, atMicros - context.nowMicros()), () -> makeIfDue(atMicros));
    }
  }

  /** How soon there can be a block, however much waits. */
  long microsUntilBlock() {
    OptionalLong onBeat = onBeatMicros();
    long atMicros =
        onBeat.isPresent() ? onBeat.getAsLong() - DOOR_LEAD_MICROS : madeMicros + gapMicrosMin();
    return Math.max(0, atMicros - context.nowMicros());
  }

  /** Any earlier block would only wait at the leader, and cost everyone a wake and a signature. */
  private OptionalLong onBeatMicros() {
    boolean isWorthIt =
        routes.isDirect()
            && madeBytes <= 2 * AMPLE_BYTES
            && passedOver.isEmpty()
            && application.busyShare() >= BUSY_SHARE;
    return isWorthIt ? beat.nextAfter(madeMicros) : OptionalLong.empty();
  }

  /**
   * A block costs everyone the same however little it holds, and its delay costs each deployment in
   * it. So the gap shrinks with what waits, and a lane with four times the load makes twice the
   * blocks. That is the least mean wait for their number.
   */
  private long gapMicros() {
    long waitingBytes = Math.max(WORTH_BYTES, application.waitingBytes());
    return Math.max(gapMicrosMin(), paceMicros * WORTH_BYTES / waitingBytes);
  }

  /**
   * No lane need be quicker than the bundles. With no crews its blocks cost what bundles do, and
   * keep their pace, though a core that is nearly idle can afford more of them.
   */
  private long gapMicrosMin() {
    double share =
        Math.min(1, application.busyShare() / NEARLY_IDLE_SHARE)
            * AMPLE_BYTES
            / Math.max(AMPLE_BYTES, madeBytes);
    long bundleMicros = context.pace().stretch(context.tuning().bundleMicros());
    return routes.isDirect()
        ? Math.max(paceMicros, (long) (share * bundleMicros))
        : Math.min(paceMicros, bundleMicros);
  }

  /** How long our oldest block has waited for a cut. */
  long waitedMicros() {
    for (Pending ours : undecided()) {
      if (!isUnderWay(ours)) {
        return context.microsSince(ours.madeMicros);
      }
    }
    return 0;
  }

  /** A leader's word is taken once, and only for a cut that our votes can reach. */
  private boolean isUnderWay(Pending ours) {
    return ours.takenView > chain.tip().cut().view()
        && ours.takenView <= context.terms().reachOf(certificates.currentView());
  }

  /** If we run cuts late, the others are settled by cuts that have yet to be delivered. */
  private List<Pending> undecided() {
    return pending.subList(decidedCount(), pending.size());
  }

  private int decidedCount() {
    return countUpTo(chain.tip().sequences().of(context.self()));
  }

  private int countUpTo(long sequence) {
    int count = 0;
    while (count < pending.size() && pending.get(count).block.id().sequence() <= sequence) {
      count++;
    }
    return count;
  }

  /** Whether a late block has gone straight to the leader, and still waits. */
  boolean isPressing() {
    for (int i = decidedCount(); i < pending.size(); i++) {
      int pressed = pending.get(i).pressedLeader;
      if (pressed != NO_ONE && pressed == routes.leader()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether the leader has left out a block that it was sent by a moment, or passed over a payload
   * that it was sure to get in turn.
   *
   * @param mayLackRoom whether only those count that our share had covered by then
   */
  boolean isLeftOut(long chanceMicros, boolean mayLackRoom) {
    int leader = routes.leader();
    return Stream.concat(undecided().stream(), passedOver.stream())
            .anyMatch(ours -> ours.wait.spurningLeader == leader)
        || undecided().stream()
            .filter(ours -> ours.pressedLeader == leader && ours.pressedMicros <= chanceMicros)
            .anyMatch(ours -> !mayLackRoom || ours.wait.dueMicros <= chanceMicros);
  }

  @Nullable Block oldest() {
    return pending.isEmpty() ? null : pending.getFirst().block;
  }

  /** How long our oldest payload has, in whichever blocks. */
  long payloadWaitedMicros() {
    return microsSinceOldest(wait -> wait.startMicros);
  }

  /** How long a payload has waited since our lane's share of the final cuts covered it. */
  long payloadOverdueMicros() {
    return microsSinceOldest(wait -> wait.dueMicros);
  }

  /** How long a payload had waited before the newest cuts whose share would have covered it. */
  long waitedForShareMicros(LeadersTime time) {
    return microsSinceOldest(
        wait -> wait.startMicros + time.microsSinceItOrdered(wait.shareBytes).orElse(NEVER / 2));
  }

  private long microsSinceOldest(ToLongFunction<Wait> moment) {
    long now = context.nowMicros();
    long oldestMicros = now;
    for (int i = decidedCount(); i < pending.size(); i++) {
      if (!isUnderWay(pending.get(i))) {
        oldestMicros = Math.min(oldestMicros, moment.applyAsLong(pending.get(i).wait));
      }
    }
    for (Pending ours : passedOver) {
      oldestMicros = Math.min(oldestMicros, moment.applyAsLong(ours.wait));
    }
    return now - oldestMicros;
  }

  /** Says who may take a block that we send now. With none, everyone must get it. */
  void onLeaders(int[] trusted) {
    leaders = trusted;
    if (leaders.length == 0) {
      shareTheRest();
    }
  }

  /**
   * Says who is likely to follow a leader that is failing, if one is. It gets our blocks directly,
   * in time for its first cut, since crews may have failed too.
   */
  void onSuccessor(OptionalInt likely) {
    if (!likely.equals(successor)) {
      successor = likely;
      sendToSuccessor(pending.stream().map(it -> it.block).toList());
    }
  }

  private void sendToSuccessor(List<Block> ours) {
    if (successor.isPresent() && !ours.isEmpty() && pendingBytes < SUCCESSOR_BYTES_MAX) {
      context.peers().send(successor.getAsInt(), new Message.Blocks(Message.Hop.TO_LEADER, ours));
    }
  }

  /** A block that a leader has taken needs no resending, unless that cut fails. */
  void onProposal(Cut cut) {
    beat.onProposal(cut);
    for (Block.Id id : cut.blocks()) {
      int count = id.lane() == context.self() ? countUpTo(id.sequence()) : 0;
      if (count > 0 && pending.get(count - 1).block.id().sequence() == id.sequence()) {
        Pending ours = pending.get(count - 1);
        context.counters().time("block_to_cut", context.microsSince(ours.madeMicros));
        ours.sentMicros = context.nowMicros() + RESEND_MICROS;
        if (ours.takenView == 0
            || context.terms().termOf(ours.takenView) < context.terms().termOf(cut.view())) {
          ours.takenView = cut.view();
        }
      }
    }
  }

  void onFinal(FinalCut cut) {
    // After a jump, a cut that we never saw may have held what seems passed over.
    boolean hasSeenAll = cut.cut().height() == finalHeight + 1;
    finalHeight = cut.cut().height();
    List<Pending> settled =
        pending.subList(0, countUpTo(cut.anchor().sequences().of(context.self())));
    for (Pending ours : settled) {
      pendingBytes -= ours.block.sizeBytes();
      if (cut.cut().blocks().contains(ours.block.id())) {
        context.counters().time("block_to_final", context.microsSince(ours.madeMicros));
      } else {
        context.counters().count("blocks_passed_over");
        passedOver.add(ours);
        if (hasSeenAll
            && ours.pressedLeader == context.terms().leaderOf(cut.cut().view())
            && ours.pressedMicros == ours.madeMicros) {
          ours.wait.spurningLeader = ours.pressedLeader;
        }
      }
    }
    if (!settled.isEmpty()) {
      settled.clear();
      offer();
    }
    finalBytes += cut.cut().sizeBytes();
    pending.forEach(this::noteIfDue);
    passedOver.forEach(this::noteIfDue);
  }

  private void noteIfDue(Pending ours) {
    if (ours.wait.dueBytes <= finalBytes) {
      ours.wait.dueMicros = Math.min(ours.wait.dueMicros, context.nowMicros());
    }
  }

  /**
   * Blocks that reached only the leader would cost every voter a fetch: hence {@code mayResend}.
   */
  void onTick(boolean mayBeHeldBack, boolean mayResend) {
    adjustPace();
    long patienceMicros = mayBeHeldBack ? 5 * RESEND_MICROS : RESEND_MICROS;
    int first = decidedCount();
    if (first == pending.size()
        || context.microsSince(pending.get(first).sentMicros) < patienceMicros
        || !mayResend
        || !chain.isLinkedUp()) {
      return;
    }
    context.counters().count("blocks_resent");
    List<Block> shared = pendingBlocks(/* isShared= */ true);
    if (!shared.isEmpty()) {
      routes.publishAgain(shared);
    }
    if (shared.size() < undecided().size()) {
      routes.onLost();
    }
    shareTheRest();
    for (Pending ours : undecided()) {
      blocks.add(ours.block);
      ours.onPressed(routes.leader(), context.nowMicros());
      ours.sentMicros = context.nowMicros() + pendingBytes * RESEND_MICROS_PER_BYTE;
    }
  }

  private void shareTheRest() {
    List<Block> unshared = pendingBlocks(/* isShared= */ false);
    if (!unshared.isEmpty()) {
      routes.publish(unshared);
      pending.forEach(ours -> ours.isShared = true);
    }
  }

  private List<Block> pendingBlocks(boolean isShared) {
    return undecided().stream()
        .filter(ours -> ours.isShared == isShared)
        .map(ours -> ours.block)
        .toList();
  }

  private boolean mayGoWithCut(Block block) {
    return context.tuning().bundleMicros() > 0
        && context.pace().isLight()
        && Routes.isSmall(block)
        && Arrays.stream(leaders).anyMatch(context.peers()::isLinked);
  }

  /**
   * A new payload goes beside one that was passed over, and not behind them all. After a cut-off
   * those are a laneful, which takes seconds at our pace.
   */
  private void makeIfDue(long atMicros) {
    if (atMicros != dueMicros) {
      return;
    }
    dueMicros = NEVER;
    if (hasRoom() && !passedOver.isEmpty()) {
      Pending earlier = passedOver.remove();
      propose(earlier.block.payload(), earlier.wait);
    }
    if (hasRoom()) {
      application
          .nextPayload((int) Math.min(Block.PAYLOAD_BYTES_MAX, roomBytes()))
          .ifPresent(payload -> propose(payload, null));
    }
  }

  private boolean hasRoom() {
    return roomBytes() >= Block.SURE_PAYLOAD_BYTES
        && pending.size() < BlockStore.LANE_BLOCKS_MAX / 2;
  }

  /** We fill only half our lane's room, since peers learn of finality later than we may. */
  private long roomBytes() {
    return Math.min(Cut.BYTES_MAX, blocks.laneBytesMax() / 2) - pendingBytes;
  }

  private void propose(byte[] payload, @Nullable Wait earlier) {
    lastSequence = Math.max(lastSequence, chain.tip().sequences().of(context.self())) + 1;
    Block block =
        Block.sign(
            context.self(), lastSequence, payload, context.committee().domain(), context.signer());
    madeMicros = context.nowMicros();
    madeBytes = payload.length;
    pendingBytes += block.sizeBytes();
    long shareBytes = pendingBytes * context.committee().size() * SHARE_PART;
    Pending ours =
        new Pending(
            block,
            madeMicros,
            earlier == null ? new Wait(madeMicros, shareBytes, finalBytes) : earlier);
    pending.add(ours);
    blocks.add(block);
    if (mayGoWithCut(block)) {
      blocks.markUnshared(block);
      routes.sendToLeaders(leaders, block);
    } else {
      ours.isShared = true;
      sendToSuccessor(List.of(block));
      if (earlier != null) {
        routes.handToLeader(block);
      }
      routes.publish(List.of(block));
    }
    if (earlier != null) {
      ours.onPressed(routes.leader(), madeMicros);
    }
    offer();
  }

  private void adjustPace() {
    long elapsedMicros = context.microsSince(windowStartMicros);
    if (elapsedMicros >= RATE_WINDOW_MICROS) {
      double easyRate = EASY_BLOCKS_PER_SECOND / context.pace().slowdown();
      double load = (blocks.arrivals() - windowStartArrivals) * 1e6 / elapsedMicros / easyRate;
      long targetMicros =
          Math.clamp(
              (long) (PACE_MICROS_MIN * load * load * load),
              PACE_MICROS_MIN,
              context.pace().stretch(PACE_MICROS_MAX));
      paceMicros = (3 * paceMicros + targetMicros) / 4;
      windowStartMicros = context.nowMicros();
      windowStartArrivals = blocks.arrivals();
    }
  }
}

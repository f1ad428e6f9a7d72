package tollgate.consensus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tollgate.consensus.Message.Blocks;
import tollgate.consensus.Message.Hop;
import tollgate.consensus.Roster.Duty;

/**
 * Carries blocks to everyone in bundles, since a message costs far more than its bytes.
 *
 * <p>A block goes to its group's bundler, who sends what it has collected to the leader and to one
 * member of each group, who passes it on. Only the leader needs blocks early. So small bundles all
 * go to each group's own bundler, who passes them on as one when the next cut comes. Large ones
 * would be too much for one member, and are passed on at once by any.
 *
 * <p>What goes to a bundler also goes to a spare one, who steps in if the group does not soon get
 * it. So a bundler that has stopped costs one short wait.
 */
final class Bundler {
  private static final int BYTES_MAX = 1 << 20;
  private static final int SMALL_BYTES_MAX = 4 << 10;

  /** The longest that a small bundle waits for others to join it, if no cut comes first. */
  private static final long HOLD_MICROS = 25_000;

  /** How much longer than a bundler should take its spare waits. */
  private static final long SPARE_MICROS = 20_000;

  /**
   * Under a light load the forwarders join bundles up, so only the leader pays for more of them.
   */
  private static final int QUICKER = 4;

  /** With more groups than this, bundles go less often, so that their total rate stays the same. */
  private static final int GROUPS_AT_FULL_PACE = 4;

  private final Context context;
  private final Supplier<Roster> roster;
  private final IntSupplier leader;
  private final Batch outward = new Batch(this::sendOut);
  private final Batch inward = new Batch(this::sendIn);
  private final Set<Block.Id> awaited = new HashSet<>();

  Bundler(Context context, Supplier<Roster> roster, IntSupplier leader) {
    this.context = context;
    this.roster = roster;
    this.leader = leader;
  }

  /** Sends blocks of ours on their way. */
  void publish(List<Block> blocks) {
    if (isDirect()) {
      context.peers().sendToAll(new Blocks(Hop.LAST, blocks));
      return;
    }
    int bundler = bundlerOf(context.ownGroup());
    if (bundler == context.self()) {
      passOn(Hop.TO_BUNDLER, blocks);
    } else {
      context.peers().send(bundler, new Blocks(Hop.TO_BUNDLER, blocks));
      sendToSpares(IntStream.of(context.ownGroup()), Hop.TO_SPARE_BUNDLER, blocks);
    }
  }

  /**
   * Sends blocks of ours again, to the leader and to someone new in each group. No one passes on
   * what it already holds, so this reaches just the groups that missed them.
   */
  void publishAgain(List<Block> blocks) {
    if (isDirect()) {
      publish(blocks);
      return;
    }
    context.peers().send(leader.getAsInt(), new Blocks(Hop.LAST, blocks));
    int[] forwarders = IntStream.range(0, context.groups().count()).map(this::anyOf).toArray();
    context.peers().send(forwarders, new Blocks(Hop.TO_FORWARDER, blocks));
  }

  /** Passes on blocks that we have verified, as their sender asked. */
  void passOn(Hop hop, List<Block> blocks) {
    switch (hop) {
      case LAST -> {}
      case TO_BUNDLER ->
          outward.add(
              blocks, Math.max(0, outwardMicros() - context.microsSince(outward.sentMicros)));
      case TO_FORWARDER -> {
        inward.add(blocks, context.pace().stretch(HOLD_MICROS));
        if (!isSmall(blocks)) {
          inward.send();
        }
      }
      case TO_SPARE_BUNDLER -> standBy(Hop.TO_BUNDLER, blocks);
      case TO_SPARE_FORWARDER -> standBy(Hop.TO_FORWARDER, blocks);
    }
  }

  /** Notes that a member of our group has passed these on to it. */
  void onPassedOn(List<Block> blocks) {
    if (!awaited.isEmpty()) {
      blocks.forEach(block -> awaited.remove(block.id()));
    }
  }

  void onProposal() {
    inward.send();
  }

  private void standBy(Hop hop, List<Block> blocks) {
    blocks.forEach(block -> awaited.add(block.id()));
    long waitMicros = outwardMicros() + context.pace().stretch(HOLD_MICROS + SPARE_MICROS);
    context.loop().after(waitMicros, () -> stepIn(hop, blocks));
  }

  private void stepIn(Hop hop, List<Block> blocks) {
    List<Block> missed = blocks.stream().filter(block -> awaited.remove(block.id())).toList();
    if (!missed.isEmpty()) {
      context.counters().count("bundles_hedged");
      passOn(hop, missed);
    }
  }

  /** Only small ones, since twice the bytes would cost more than a rare fetch. */
  private void sendToSpares(IntStream groups, Hop hop, List<Block> blocks) {
    if (context.peers().areAllUpgraded() && isSmall(blocks)) {
      int[] spares = groups.flatMap(group -> linkedBundlersOf(group).skip(1)).toArray();
      context.peers().send(spares, new Blocks(hop, blocks));
      if (Arrays.stream(spares).anyMatch(spare -> spare == context.self())) {
        passOn(hop, blocks);
      }
    }
  }

  private long outwardMicros() {
    long paceMicros = context.tuning().bundleMicros();
    return (context.pace().isLight() ? paceMicros / QUICKER : context.pace().stretch(paceMicros))
        * Math.max(GROUPS_AT_FULL_PACE, context.groups().count())
        / GROUPS_AT_FULL_PACE;
  }

  private void sendOut(List<Block> blocks) {
    boolean isSmall = isSmall(blocks);
    int[] forwarders =
        otherGroups().map(group -> isSmall ? bundlerOf(group) : anyOf(group)).toArray();
    // First, in case the leader is a spare: no one stands by for what it already holds.
    sendToSpares(otherGroups(), Hop.TO_SPARE_FORWARDER, blocks);
    int leading = leader.getAsInt();
    if (Arrays.stream(forwarders).noneMatch(forwarder -> forwarder == leading)) {
      context.peers().send(leading, new Blocks(Hop.LAST, blocks));
    }
    context.peers().send(forwarders, new Blocks(Hop.TO_FORWARDER, blocks));
    passOn(Hop.TO_FORWARDER, blocks);
    context.counters().count("bundles_sent");
  }

  private void sendIn(List<Block> blocks) {
    context.peers().sendToGroup(new Blocks(Hop.LAST, blocks), 0);
    context.counters().count("bundles_passed_on");
  }

  private int bundlerOf(int group) {
    return linkedBundlersOf(group).findFirst().orElseGet(() -> anyOf(group));
  }

  private IntStream linkedBundlersOf(int group) {
    return Arrays.stream(roster.get().onDuty(group, Duty.BUNDLE)).filter(context.peers()::isLinked);
  }

  private IntStream otherGroups() {
    return IntStream.range(0, context.groups().count())
        .filter(group -> group != context.ownGroup());
  }

  private int anyOf(int group) {
    return context.peers().pick(roster.get().present(group));
  }

  private boolean isDirect() {
    return !context.usesRelays() || context.tuning().bundleMicros() == 0;
  }

  private static boolean isSmall(List<Block> blocks) {
    return blocks.stream().mapToInt(Block::sizeBytes).sum() <= SMALL_BYTES_MAX;
  }

  /** Blocks that leave together, when the first has waited long enough or there is no more room. */
  private final class Batch {
    private final Consumer<List<Block>> receiver;
    private List<Block> blocks = new ArrayList<>();
    private int sizeBytes;
    private long sentMicros = Peers.LONG_AGO;

    Batch(Consumer<List<Block>> receiver) {
      this.receiver = receiver;
    }

    void add(List<Block> added, long waitMicros) {
      for (Block block : added) {
        if (blocks.isEmpty()) {
          context.loop().after(waitMicros, () -> sendIfFirstIs(block));
        }
        blocks.add(block);
        sizeBytes += block.sizeBytes();
        if (sizeBytes >= BYTES_MAX || blocks.size() >= Cut.BLOCKS_MAX) {
          send();
        }
      }
    }

    void send() {
      List<Block> leaving = blocks;
      if (!leaving.isEmpty()) {
        blocks = new ArrayList<>();
        sizeBytes = 0;
        sentMicros = context.nowMicros();
        receiver.accept(leaving);
      }
    }

    private void sendIfFirstIs(Block block) {
      if (!blocks.isEmpty() && blocks.getFirst().id().equals(block.id())) {
        send();
      }
    }
  }
}

package tollgate.consensus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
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
 */
final class Bundler {
  /** A forwarder sends a bundle to 74 in turn, so more than this is shared among several. */
  private static final int BYTES_MAX = 32 << 10;

  private static final int SMALL_BYTES_MAX = 4 << 10;

  /** The longest that a small bundle waits for others to join it, if no cut comes first. */
  private static final long HOLD_MICROS = 25_000;

  /** With more groups than this, bundles go less often, so that their total rate stays the same. */
  private static final int GROUPS_AT_FULL_PACE = 4;

  private final Context context;
  private final Supplier<Roster> roster;
  private final LongSupplier view;
  private final Bypass bypass;
  private final Batch outward = new Batch(this::sendOut);
  private final Batch inward = new Batch(this::sendIn);
  private long lostTerm = -1;
  private long lostAgainTerm = -1;

  Bundler(Context context, Supplier<Roster> roster, LongSupplier view, Bypass bypass) {
    this.bypass = bypass;
    this.context = context;
    this.roster = roster;
    this.view = view;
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
    }
  }

  /**
   * Sends a small block of ours to go with a cut. If the leader keeps missing those, and our relays
   * have failed too, a sponsor bundles it.
   */
  void sendToLeaders(int[] leaders, Block block) {
    context.peers().send(leaders, new Blocks(Hop.TO_LEADER, List.of(block)));
    if (lostAgainTerm == term() && !bypass.sponsors().isEmpty()) {
      context
          .peers()
          .send(bypass.sponsors().getFirst(), new Blocks(Hop.TO_BUNDLER, List.of(block)));
    }
  }

  /** Says that no leader has taken such a block in time. Any change of leader can do that once. */
  void onLost() {
    lostAgainTerm = lostTerm;
    lostTerm = term();
  }

  private long term() {
    return context.terms().termOf(view.getAsLong());
  }

  int leader() {
    return context.terms().leaderOf(view.getAsLong());
  }

  /**
   * Sends blocks of ours again, to the leader and to someone new in each group. No one passes on
   * what it already holds, so this reaches just the groups that missed them.
   */
  void publishAgain(List<Block> blocks) {
    if (isDirect()) {
      context.peers().sendAgainToAll(new Blocks(Hop.LAST, blocks));
      return;
    }
    context.peers().sendAgain(new int[] {leader()}, new Blocks(Hop.LAST, blocks));
    int[] forwarders = IntStream.range(0, context.groups().count()).map(this::anyOf).toArray();
    context.peers().sendAgain(forwarders, new Blocks(Hop.TO_FORWARDER, blocks));
  }

  /** Sends a block that is being published to the leader too, so that no later one overtakes it. */
  void handToLeader(Block block) {
    if (!isDirect()) {
      context.peers().send(leader(), new Blocks(Hop.LAST, List.of(block)));
    }
  }

  /** Passes on blocks that we have verified, as their sender asked. */
  void passOn(Hop hop, List<Block> blocks) {
    switch (hop) {
      case LAST, TO_LEADER -> {}
      case TO_BUNDLER ->
          outward.add(
              blocks, Math.max(0, outwardMicros() - context.microsSince(outward.sentMicros)));
      case TO_FORWARDER -> {
        inward.add(blocks, context.pace().stretch(HOLD_MICROS));
        if (!isSmall(blocks)) {
          inward.send();
        }
      }
    }
  }

  void onProposal() {
    inward.send();
  }

  private long outwardMicros() {
    return context.pace().stretch(context.tuning().bundleMicros())
        * Math.max(GROUPS_AT_FULL_PACE, context.groups().count())
        / GROUPS_AT_FULL_PACE;
  }

  private void sendOut(List<Block> blocks) {
    boolean isSmall = isSmall(blocks);
    int nearby = isSmall || context.pace().isLight() ? context.self() : neighbourWithout(blocks);
    int[] forwarders =
        IntStream.concat(
                otherGroups().map(group -> isSmall ? bundlerOf(group) : anyOf(group)),
                IntStream.of(nearby))
            .toArray();
    int leading = leader();
    if (Arrays.stream(forwarders).noneMatch(forwarder -> forwarder == leading)) {
      context.peers().send(leading, new Blocks(Hop.LAST, blocks));
    }
    context.peers().send(forwarders, new Blocks(Hop.TO_FORWARDER, blocks));
    if (nearby == context.self()) {
      passOn(Hop.TO_FORWARDER, blocks);
    }
    context.counters().count("bundles_sent");
  }

  /**
   * Under load a bundler could not also send all its group's blocks to each of the group. An owner
   * cannot stand in, since no one passes on a block that it holds.
   */
  private int neighbourWithout(List<Block> blocks) {
    int member = anyOf(context.ownGroup());
    boolean isOwner = blocks.stream().anyMatch(block -> block.lane() == member);
    return isOwner || !context.peers().isLinked(member) ? context.self() : member;
  }

  private void sendIn(List<Block> blocks) {
    context.peers().sendToGroup(new Blocks(Hop.LAST, blocks), 0);
    context.counters().count("bundles_passed_on");
  }

  private int bundlerOf(int group) {
    return Arrays.stream(roster.get().onDuty(group, Duty.BUNDLE))
        .filter(context.peers()::isLinked)
        .findFirst()
        .orElseGet(() -> anyOf(group));
  }

  private IntStream otherGroups() {
    return IntStream.range(0, context.groups().count())
        .filter(group -> group != context.ownGroup());
  }

  private int anyOf(int group) {
    return context.peers().pick(roster.get().present(group));
  }

  /** Whether each block goes from its owner to everyone. */
  boolean isDirect() {
    return !context.usesRelays() || context.tuning().bundleMicros() == 0;
  }

  static boolean isSmall(List<Block> blocks) {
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

package tollgate.consensus;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.consensus.Message.Blocks;
import tollgate.consensus.Message.Hop;

/**
 * Chooses the way for blocks that we send or pass on. In a small committee they go straight to
 * everyone, and in any other through {@link Crews}, unless they go with a cut.
 */
final class Routes {
  private static final int SMALL_BYTES_MAX = 4 << 10;

  /** In each group. If all pass nothing on, the leader must answer each of its voters. */
  private static final int ESCORTS = 3;

  private final Context context;
  private final Supplier<Roster> roster;
  private final LongSupplier view;
  private final Bypass bypass;
  private final Function<Block.Id, @Nullable Block> held;
  private final Crews crews;
  private final Forwarder forwarder;
  private long lostTerm = -1;
  private long lostAgainTerm = -1;

  Routes(
      Context context,
      Supplier<Roster> roster,
      LongSupplier view,
      Bypass bypass,
      Function<Block.Id, @Nullable Block> held,
      UnaryOperator<List<Block>> verify) {
    this.held = held;
    this.bypass = bypass;
    this.context = context;
    this.roster = roster;
    this.view = view;
    crews = new Crews(context, roster, this::leader);
    forwarder = new Forwarder(context, this::leader, verify);
  }

  /** Sends blocks on their way to everyone. */
  void publish(List<Block> blocks) {
    if (isDirect()) {
      context.peers().sendToAll(new Blocks(Hop.LAST, blocks));
      return;
    }
    int place = crews.hand(blocks);
    if (place >= 0) {
      forwarder.take(place, blocks);
    }
  }

  /**
   * Sends a small block of ours to go with a cut. If the leader keeps missing those, and our relays
   * have failed too, a sponsor publishes it.
   */
  void sendToLeaders(int[] leaders, Block block) {
    context.peers().send(leaders, new Blocks(Hop.TO_LEADER, List.of(block)));
    if (lostAgainTerm == term() && !bypass.sponsors().isEmpty()) {
      context
          .peers()
          .send(bypass.sponsors().getFirst(), new Blocks(Hop.TO_SPONSOR, List.of(block)));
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
    if (!isDirect()) {
      context.peers().sendAgain(new int[] {leader()}, new Blocks(Hop.LAST, blocks));
    }
    sendAgain(blocks, 1);
  }

  /** Sends the same way, as the leader, the blocks of a cut that voters may lack. */
  void escort(List<Block> blocks) {
    sendAgain(blocks, ESCORTS);
  }

  private void sendAgain(List<Block> blocks, int forwardersEach) {
    if (isDirect()) {
      context.peers().sendAgainToAll(new Blocks(Hop.LAST, blocks));
      return;
    }
    int[] forwarders =
        IntStream.range(0, context.groups().count())
            .flatMap(group -> someOf(group, forwardersEach))
            .toArray();
    context.peers().sendAgain(forwarders, new Blocks(Hop.TO_FORWARDER, blocks));
  }

  /** Sends a block that is being published to the leader too, so that no later one overtakes it. */
  void handToLeader(Block block) {
    if (!isDirect()) {
      context.peers().send(leader(), new Blocks(Hop.LAST, List.of(block)));
    }
  }

  /** Whether a message of one new block can wait unverified for our turn in its crew. */
  boolean putsOff(int sender, Blocks message) {
    Block block = message.blocks().getFirst();
    return message.hop() == Hop.TO_CREW
        && block.lane() == sender
        && forwarder.takeUnverified(message.place(), block);
  }

  /** Does as the sender of some blocks asked, with those of them that are verified and news. */
  void passOn(int sender, Blocks message, List<Block> news) {
    switch (message.hop()) {
      case TO_LEADER -> {}
      case TO_CREW -> {
        forwarder.take(message.place(), news);
        if (message.place() == 0) {
          // A liar's copy may have overtaken the lane's own.
          forwarder.takeFirst(
              message.blocks().stream()
                  .filter(block -> block.lane() == sender)
                  .map(block -> held.apply(block.id()))
                  .filter(Objects::nonNull)
                  .toList());
        }
      }
      case TO_FORWARDER -> forwarder.takeLate(news);
      case TO_SPONSOR -> {
        if (!news.isEmpty()) {
          publish(news);
        }
      }
      case LAST -> {
        if (context.groups().of(sender) == context.ownGroup()) {
          forwarder.onPassedOn(message.blocks(), id -> held.apply(id) != null);
        }
      }
    }
  }

  /** From one at random, at even steps, since neighbours in the list may share a machine. */
  private IntStream someOf(int group, int count) {
    int[] among = roster.get().present(group);
    int first = Arrays.binarySearch(among, context.peers().pick(among));
    return IntStream.range(0, count)
        .map(i -> among[(first + i * among.length / count) % among.length])
        .distinct();
  }

  /** Whether each block goes from its owner to everyone. */
  boolean isDirect() {
    return !context.usesRelays() || context.tuning().bundleMicros() == 0;
  }

  static boolean isSmall(Block block) {
    return block.sizeBytes() <= SMALL_BYTES_MAX;
  }
}

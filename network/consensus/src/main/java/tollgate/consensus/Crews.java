package tollgate.consensus;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import tollgate.consensus.Message.Blocks;
import tollgate.consensus.Message.Hop;

/**
 * Sends our blocks on their way to everyone, through a <i>crew</i> in each group. Its members are
 * {@link Forwarder}s, of whom one is enough. So a cut waits for no single member, and only single
 * blocks cross regions, which as a rule fit the first window of an idle TCP link.
 *
 * <p>All lanes of a <i>stream</i> draw the same crew from the newest cut, so that it can bundle
 * their blocks, and the work moves on with each view. A stream is a region's lanes, or a part of
 * them once cuts are large. Lanes that draw differently cost only a frame more.
 */
final class Crews {
  static final int SIZE_MAX = 7;
  private static final int SIZE_MIN = 2;

  /** Each member costs the lane a copy, so a large block has a smaller crew. */
  private static final int COPIED_BYTES_MAX = 96 << 10;

  /** About the most that one forwarder should send in a view, to all its group together. */
  private static final int DUTY_BYTES = 4 << 20;

  private final Context context;
  private final Supplier<Roster> rosters;
  private final IntSupplier leader;

  Crews(Context context, Supplier<Roster> rosters, IntSupplier leader) {
    this.leader = leader;
    this.context = context;
    this.rosters = rosters;
  }

  /** Returns our own place in our group's crew, or -1. */
  int hand(List<Block> blocks) {
    Roster roster = rosters.get();
    int copies = COPIED_BYTES_MAX / blocks.stream().mapToInt(Block::sizeBytes).sum();
    if (copies < sizeIn(context.groups().of(leader.getAsInt()))) {
      // A short crew fails more often, and the leader cannot fetch what it has not heard of.
      context.peers().send(leader.getAsInt(), new Blocks(Hop.LAST, blocks));
    }
    int ownPlace = -1;
    for (int group = 0; group < context.groups().count(); group++) {
      int[] crew = draw(roster, group, Math.clamp(copies, SIZE_MIN, sizeIn(group)));
      for (int place = 0; place < crew.length; place++) {
        if (crew[place] == context.self()) {
          ownPlace = place;
        } else if (context.peers().reads(crew[place], Blocks.TO_CREW_TAG)) {
          context.peers().send(crew[place], new Blocks(Hop.TO_CREW, place, blocks));
        } else if (place == 0) {
          // One of release 0.7.0 can forward, but cannot wait to see whether it is needed.
          context.peers().send(crew[place], new Blocks(Hop.TO_FORWARDER, blocks));
        }
      }
    }
    return ownPlace;
  }

  /**
   * Five of 75, who all pass nothing on once in 240 times if a third do so. In a smaller group each
   * member is drawn more often, and it costs less to fetch instead. The leader cannot fetch what it
   * has not heard of, so its group has two more.
   */
  private int sizeIn(int group) {
    int doublings = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(membersOf(group));
    int size = doublings + (group == context.groups().of(leader.getAsInt()) ? 1 : -1);
    return Math.clamp(Math.min(size, membersOf(group) / 3), SIZE_MIN, SIZE_MAX);
  }

  /** The first place is most of the work, so it goes round in turn. The others go by lot. */
  private int[] draw(Roster roster, int group, int size) {
    Groups groups = context.groups();
    long stripes = 1 + roster.cutBytes() * membersOf(group) / groups.regions() / DUTY_BYTES;
    long stream =
        groups.regionOf(context.self()) * stripes + groups.rankOf(context.self()) % stripes;
    int[] among = roster.present(group).clone();
    long turn = roster.view() + stream * among.length / (groups.regions() * stripes);
    var random = new SplittableRandom((roster.view() << 20) + (stream << 8) + group);
    int drawn = 0;
    for (int i = 0; i < among.length && drawn < size; i++) {
      int swapped = i == 0 ? Math.floorMod(turn, among.length) : random.nextInt(i, among.length);
      int member = among[swapped];
      among[swapped] = among[i];
      if (context.peers().isLinked(member)) {
        among[drawn++] = member;
      }
    }
    return Arrays.copyOf(among, drawn);
  }

  private int membersOf(int group) {
    return context.groups().members(group).cardinality();
  }
}

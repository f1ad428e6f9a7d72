package tollgate.consensus;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import tollgate.crypto.Ballot;

/**
 * Who relays what for one cut. Everyone derives it from the cut, so all agree without asking, and
 * the work moves on with each view.
 */
final class Roster {
  enum Duty {
    NOTARIZE,
    FINALIZE,
    CHECKPOINT,
    PROPOSAL;

    static Duty toRelay(Ballot.Kind kind) {
      return switch (kind) {
        case NOTARIZE -> NOTARIZE;
        case FINALIZE -> FINALIZE;
        case CHECKPOINT -> CHECKPOINT;
        case SKIP -> throw new IllegalArgumentException("skip votes go to the aggregators");
      };
    }
  }

  private final long view;
  private final long cutBytes;
  private final int[][] candidates;

  Roster(long view, long cutBytes, BitSet allPresent, Groups groups) {
    this.cutBytes = cutBytes;
    this.view = view;
    candidates = new int[groups.count()][];
    for (int group = 0; group < groups.count(); group++) {
      BitSet present = groups.within(group, allPresent);
      candidates[group] = toArray(present.isEmpty() ? groups.members(group) : present);
    }
  }

  private static int[] toArray(BitSet members) {
    int[] array = new int[members.cardinality()];
    for (int i = 0; i < array.length; i++) {
      array[i] = members.nextSetBit(i == 0 ? 0 : array[i - 1] + 1);
    }
    return array;
  }

  long view() {
    return view;
  }

  /** The size of its cut, which shows the load. */
  long cutBytes() {
    return cutBytes;
  }

  boolean isOfSmallCut() {
    return cutBytes < Pace.LIGHT_CUT_BYTES;
  }

  /** The members of a group who are believed to be up. No one changes the array. */
  int[] present(int group) {
    return candidates[group];
  }

  /** The two members of a group who have a duty, or its only one. */
  int[] onDuty(int group, Duty duty) {
    int[] among = candidates[group];
    if (among.length <= 2) {
      return among;
    }
    long draw = new SplittableRandom(view * 8 + duty.ordinal()).nextLong() >>> 1;
    int first = (int) (draw % among.length);
    int step = 1 + (int) ((draw >>> 32) % (among.length - 1));
    return new int[] {among[first], among[(first + step) % among.length]};
  }

  /** Those who have a duty in any group. */
  int[] onDuty(Duty duty) {
    return elsewhere(-1, duty);
  }

  /** Those who have a duty in any group but one. */
  int[] elsewhere(int group, Duty duty) {
    int[] members = new int[2 * candidates.length];
    int count = 0;
    for (int other = 0; other < candidates.length; other++) {
      if (other != group) {
        for (int member : onDuty(other, duty)) {
          members[count++] = member;
        }
      }
    }
    return Arrays.copyOf(members, count);
  }

  /** A member's place among its group's two on duty, or -1. */
  int placeOf(int member, int group, Duty duty) {
    int[] relays = onDuty(group, duty);
    return relays[0] == member ? 0 : relays[relays.length - 1] == member ? 1 : -1;
  }
}

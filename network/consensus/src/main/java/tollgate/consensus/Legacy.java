package tollgate.consensus;

import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * What an epoch's last cut showed, in the seats of the next. A handover changes neither the load
 * nor the machines, and all that was sent since that cut comes at once. This bears on speed only.
 *
 * @param present those who stay, and whom that cut listed as up and fit
 * @param leader who made that cut, if it is to stand in for the first term. It is known to keep up
 *     and to be well placed, and the leader whose turn it is may be neither
 * @param blockMicros the pace that our lane had found
 */
record Legacy(BitSet present, OptionalInt leader, long blockMicros) {
  /** All who hold the cut agree on whether those who know its leader can elect it. */
  static Legacy of(Context before, Roster last, long blockMicros, Context next) {
    BitSet present = new BitSet();
    IntStream.range(0, before.groups().count())
        .flatMap(group -> Arrays.stream(last.present(group)))
        .forEach(member -> seatOf(member, before, next).ifPresent(present::set));
    boolean canElect = before.usesRelays() && present.cardinality() >= next.committee().quorum();
    OptionalInt leader =
        seatOf(before.terms().leaderOf(last.view()), before, next).stream()
            .filter(it -> canElect && next.terms().mayLead(it))
            .filter(it -> it != next.terms().scheduledFor(0))
            .findAny();
    return new Legacy(present, leader, blockMicros);
  }

  private static OptionalInt seatOf(int member, Context before, Context next) {
    return next.committee().indexOf(before.committee().members().get(member).identity());
  }
}

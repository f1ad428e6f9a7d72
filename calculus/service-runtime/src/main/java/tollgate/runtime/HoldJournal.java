package tollgate.runtime;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.machine.Outcome;
import tollgate.machine.state.RecordSource;
import tollgate.runtime.storage.Family;

/**
 * The changes in what services hold that have yet to reach each purse's own record. A busy cut
 * writes all of its changes as one record, and lets go of those of a 64th of the purses. By then
 * most have cancelled, as a bid and its refund do.
 */
final class HoldJournal {
  /** Purses are let go by groups, in turn. A record lasts for one round, so they make a ring. */
  private static final int GROUPS = Long.SIZE;

  /** The largest group goes out of turn past this, since a question reads a whole one. */
  private static final int GROUP_CHANGES_MAX = 2048;

  /** A cut with fewer changes also lets go of its groups that have fewer. */
  private static final int FEW = 64;

  /** The record of one cut: the groups that it let go, and its changes to the others. */
  private record Turnover(long number, long groupsLetGo, Holds kept) {
    static Turnover read(Decoder in) {
      return new Turnover(in.nat(), in.fixed64(), Holds.read(in));
    }

    byte[] toBytes() {
      return Encoder.bytesOf(out -> kept.write(out.nat(number).fixed64(groupsLetGo)));
    }
  }

  private final Holds[] groups =
      Stream.generate(() -> new Holds(0)).limit(GROUPS).toArray(Holds[]::new);

  /** The number of the next record. It starts again whenever the journal is empty. */
  private long next;

  HoldJournal(RecordSource source) {
    IntStream.range(0, GROUPS)
        .mapToObj(place -> source.get(keyOf(place)))
        .filter(Objects::nonNull)
        .map(record -> Decoder.whole(record, Turnover::read))
        .sorted(Comparator.comparingLong(Turnover::number))
        .forEachOrdered(this::apply);
  }

  void forEachOf(Hash purse, Consumer<Hold> action) {
    groups[groupOf(purse.w3())].forEachOf(purse, action);
  }

  /**
   * Takes a cut's changes, and returns the journal's own records to write.
   *
   * @param letGo is given each change that leaves the journal, or never enters it
   */
  List<Outcome.Change> turnOver(Holds fresh, Consumer<Hold> letGo) {
    long going = groupsToLetGo(fresh);
    for (int group = 0; group < GROUPS; group++) {
      if (has(going, group)) {
        groups[group].forEach(letGo);
      }
    }
    Holds kept = new Holds(fresh.size());
    for (int i = 0; i < fresh.size(); i++) {
      if (has(going, groupOf(fresh.purseWordAt(i)))) {
        letGo.accept(fresh.get(i));
      } else {
        kept.addFrom(fresh, i);
      }
    }
    Turnover turnover = new Turnover(next, going, kept);
    apply(turnover);
    if (!kept.isEmpty() || !Arrays.stream(groups).allMatch(Holds::isEmpty)) {
      return List.of(Outcome.Change.of(keyOf(turnover.number()), turnover.toBytes()));
    }
    next = 0;
    return IntStream.range(0, (int) Math.min(turnover.number(), GROUPS))
        .mapToObj(place -> Outcome.Change.of(keyOf(place), null))
        .toList();
  }

  private long groupsToLetGo(Holds fresh) {
    int largest = 0;
    for (int group = 1; group < GROUPS; group++) {
      largest = groups[group].size() > groups[largest].size() ? group : largest;
    }
    long going =
        1L << (next % GROUPS) | (groups[largest].size() > GROUP_CHANGES_MAX ? 1L << largest : 0);
    for (int i = 0; fresh.size() < FEW && i < fresh.size(); i++) {
      int group = groupOf(fresh.purseWordAt(i));
      going |= groups[group].size() < FEW ? 1L << group : 0;
    }
    return going;
  }

  private void apply(Turnover turnover) {
    for (int group = 0; group < GROUPS; group++) {
      if (has(turnover.groupsLetGo(), group)) {
        // Room for as many again, so that a burst's memory comes back.
        groups[group] = new Holds(Math.min(groups[group].size() * 5 / 4, GROUP_CHANGES_MAX));
      }
    }
    Holds kept = turnover.kept();
    for (int i = 0; i < kept.size(); i++) {
      groups[groupOf(kept.purseWordAt(i))].addFrom(kept, i);
    }
    next = turnover.number() + 1;
  }

  private static int groupOf(long lastWordOfPurse) {
    return (int) lastWordOfPurse & (GROUPS - 1);
  }

  private static boolean has(long bits, int bit) {
    return (bits >>> bit & 1) != 0;
  }

  private static Hash keyOf(long number) {
    return Family.HOLD_JOURNAL.key(number % GROUPS);
  }
}

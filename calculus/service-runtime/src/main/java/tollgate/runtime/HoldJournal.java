package tollgate.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.machine.Outcome;
import tollgate.machine.state.RecordSource;
import tollgate.runtime.Movement.Hold;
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

  /** A change is a purse, a service, and the tokens above a bit that marks a deposit. */
  private static final int WORDS = 9;

  /** The record of one cut: the groups that it let go, and its changes to the others. */
  private record Turnover(long number, long groupsLetGo, List<Hold> kept) {
    static Turnover read(Decoder in) {
      return new Turnover(
          in.nat(),
          in.fixed64(),
          in.list(in.remaining(), _ -> new Hold(in.hash(), in.signed(), in.hash(), in.bool())));
    }

    byte[] toBytes() {
      return Encoder.bytesOf(
          out ->
              out.nat(number)
                  .fixed64(groupsLetGo)
                  .list(
                      kept,
                      (it, _) ->
                          out.hash(it.purse())
                              .signed(it.tokens())
                              .hash(it.service())
                              .bool(it.isDeposit())));
    }
  }

  private final long[][] groups = new long[GROUPS][0];
  private final int[] sizes = new int[GROUPS];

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
    int group = groupOf(purse);
    for (int i = 0; i < sizes[group]; i++) {
      if (groups[group][WORDS * i] == purse.w0() && read(group, i).purse().equals(purse)) {
        action.accept(read(group, i));
      }
    }
  }

  /**
   * Takes a cut's changes, and returns the journal's own records to write.
   *
   * @param letGo is given each change that leaves the journal, or never enters it
   */
  List<Outcome.Change> turnOver(List<Hold> fresh, Consumer<Hold> letGo) {
    long going = groupsToLetGo(fresh);
    for (int group = 0; group < GROUPS; group++) {
      for (int i = 0; has(going, group) && i < sizes[group]; i++) {
        letGo.accept(read(group, i));
      }
    }
    List<Hold> kept = new ArrayList<>(fresh.size());
    for (Hold change : fresh) {
      if (has(going, groupOf(change.purse()))) {
        letGo.accept(change);
      } else {
        kept.add(change);
      }
    }
    Turnover turnover = new Turnover(next, going, kept);
    apply(turnover);
    if (Arrays.stream(sizes).anyMatch(size -> size > 0)) {
      return List.of(Outcome.Change.of(keyOf(turnover.number()), turnover.toBytes()));
    }
    next = 0;
    return IntStream.range(0, (int) Math.min(turnover.number(), GROUPS))
        .mapToObj(place -> Outcome.Change.of(keyOf(place), null))
        .toList();
  }

  private long groupsToLetGo(List<Hold> fresh) {
    int largest = 0;
    for (int group = 1; group < GROUPS; group++) {
      largest = sizes[group] > sizes[largest] ? group : largest;
    }
    long going = 1L << (next % GROUPS) | (sizes[largest] > GROUP_CHANGES_MAX ? 1L << largest : 0);
    for (int i = 0; fresh.size() < FEW && i < fresh.size(); i++) {
      int group = groupOf(fresh.get(i).purse());
      going |= sizes[group] < FEW ? 1L << group : 0;
    }
    return going;
  }

  private void apply(Turnover turnover) {
    for (int group = 0; group < GROUPS; group++) {
      if (has(turnover.groupsLetGo(), group)) {
        // Room for as many again, so that a burst's memory comes back.
        groups[group] = new long[WORDS * Math.min(sizes[group], GROUP_CHANGES_MAX)];
        sizes[group] = 0;
      }
    }
    turnover.kept().forEach(this::append);
    next = turnover.number() + 1;
  }

  private void append(Hold change) {
    int group = groupOf(change.purse());
    int at = WORDS * sizes[group]++;
    if (at == groups[group].length) {
      groups[group] = Arrays.copyOf(groups[group], WORDS * (sizes[group] * 3 / 2));
    }
    change.purse().write(groups[group], at);
    change.service().write(groups[group], at + 4);
    groups[group][at + 8] = change.tokens() << 1 | (change.isDeposit() ? 1 : 0);
  }

  private Hold read(int group, int index) {
    long[] words = groups[group];
    int at = WORDS * index;
    return new Hold(
        Hash.read(words, at), words[at + 8] >> 1, Hash.read(words, at + 4), has(words[at + 8], 0));
  }

  private static int groupOf(Hash purse) {
    return (int) purse.w3() & (GROUPS - 1);
  }

  private static boolean has(long bits, int bit) {
    return (bits >>> bit & 1) != 0;
  }

  private static Hash keyOf(long number) {
    return Family.HOLD_JOURNAL.key(number % GROUPS);
  }
}

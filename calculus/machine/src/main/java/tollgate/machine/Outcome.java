package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.state.Written;

/**
 * What one cut did.
 *
 * @param progress one entry for each deployment that moved, in the order in which they first did
 * @param changes the records that differ from the cut before, each key at most once
 * @param pairings a running hash of which messages met which continuations, since genesis
 * @param ticks the work that the meter counted
 */
public record Outcome(
    List<Progress> progress, List<Change> changes, Totals totals, Hash pairings, long ticks) {

  /** A record of the machine's state with its new bytes, or with none if it was removed. */
  public record Change(Hash key, @Nullable Written written) {
    public static List<Change> allOf(Map<Hash, @Nullable Written> records) {
      List<Change> changes = new ArrayList<>(records.size());
      records.forEach((key, written) -> changes.add(new Change(key, written)));
      return changes;
    }

    public static Change of(Hash key, byte @Nullable [] value) {
      return new Change(key, value == null ? null : new Written(value.length, () -> value));
    }

    public int length() {
      return written == null ? 0 : written.length();
    }

    public byte @Nullable [] value() {
      return written == null ? null : written.bytes().get();
    }
  }

  /**
   * Running totals since genesis, each counted on its own so that the supply check means something.
   *
   * @param held tokens in messages, continuations and queued activations
   * @param spent tokens burned
   * @param reductions steps performed
   */
  public record Totals(long held, long spent, long reductions) {}
}

package tollgate.validator.execution;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.protocol.Lineup;
import tollgate.validator.rules.SwitchCertificate;

/**
 * A block's valid entries. An honest lane never has any others.
 *
 * @param certificate a valid one, if the block holds that in place of entries
 * @param change the same, for a change of committee
 */
public record CheckedBlock(
    int lane,
    List<Entry> entries,
    int invalidEntries,
    @Nullable SwitchCertificate certificate,
    @Nullable Change change) {
  /** A lineup that a quorum has approved, and the first rules under which its block counts. */
  public record Change(Lineup next, int rulesMin) {}

  public CheckedBlock(int lane, List<Entry> entries, int invalidEntries) {
    this(lane, entries, invalidEntries, null, null);
  }

  /** The lineup that it brings in after a checkpoint of these rules. */
  Optional<Lineup> nextUnder(int rules) {
    return Optional.ofNullable(change).filter(it -> rules >= it.rulesMin).map(Change::next);
  }

  boolean switchesTo(int rules, long cutTimeMs) {
    return certificate != null && certificate.switchesTo(rules, cutTimeMs);
  }
}

package tollgate.validator.execution;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.protocol.CommitteeChange;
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
    @Nullable CommitteeChange change) {
  public CheckedBlock(int lane, List<Entry> entries, int invalidEntries) {
    this(lane, entries, invalidEntries, null, null);
  }

  boolean switchesTo(int rules, long cutTimeMs) {
    return certificate != null && certificate.switchesTo(rules, cutTimeMs);
  }
}

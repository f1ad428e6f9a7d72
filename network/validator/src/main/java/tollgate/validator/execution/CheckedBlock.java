package tollgate.validator.execution;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.validator.rules.SwitchCertificate;

/**
 * A block's valid entries. An honest lane never has any others.
 *
 * @param certificate a valid one, if the block holds that in place of entries
 */
public record CheckedBlock(
    int lane, List<Entry> entries, int invalidEntries, @Nullable SwitchCertificate certificate) {
  public CheckedBlock(int lane, List<Entry> entries, int invalidEntries) {
    this(lane, entries, invalidEntries, null);
  }

  boolean switchesTo(int rules, long cutTimeMs) {
    return certificate != null && certificate.switchesTo(rules, cutTimeMs);
  }
}

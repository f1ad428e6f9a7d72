package tollgate.validator.execution;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Lineup;
import tollgate.validator.rules.SwitchCertificate;

/**
 * A block's valid entries. An honest lane never has any others.
 *
 * @param contents what is still wanted of the entries once their cut has run
 * @param certificate a valid one, if the block holds that in place of entries
 * @param change the same, for a change of committee
 */
public record CheckedBlock(
    int lane,
    List<Entry> entries,
    Contents contents,
    int invalidEntries,
    @Nullable SwitchCertificate certificate,
    @Nullable Change change) {
  /** A lineup that a quorum has approved, and the first rules under which its block counts. */
  public record Change(Lineup next, int rulesMin) {}

  /** How many entries are valid, their size, the programs that they carry, and all as it came. */
  public record Contents(int count, long bytes, List<VerifiedProgram> programs, Bytes payload) {
    static final Contents NONE = new Contents(0, 0, List.of(), Bytes.EMPTY);

    static Contents of(List<Entry> entries, Bytes payload) {
      long bytes = 0;
      List<VerifiedProgram> programs = new ArrayList<>(0);
      for (Entry entry : entries) {
        bytes += entry.bytes();
        if (entry.attached() != null) {
          programs.add(entry.attached());
        }
      }
      return entries.isEmpty()
          ? NONE
          : new Contents(entries.size(), bytes, List.copyOf(programs), payload);
    }
  }

  public CheckedBlock(int lane, List<Entry> entries, int invalidEntries) {
    this(lane, entries, invalidEntries, Bytes.EMPTY);
  }

  CheckedBlock(int lane, List<Entry> entries, int invalidEntries, Bytes payload) {
    this(lane, entries, Contents.of(entries, payload), invalidEntries, null, null);
  }

  CheckedBlock withoutEntries() {
    return new CheckedBlock(lane, List.of(), contents, invalidEntries, certificate, change);
  }

  /** The lineup that it brings in after a checkpoint of these rules. */
  Optional<Lineup> nextUnder(int rules) {
    return Optional.ofNullable(change).filter(it -> rules >= it.rulesMin).map(Change::next);
  }

  boolean switchesTo(int rules, long cutTimeMs) {
    return certificate != null && certificate.switchesTo(rules, cutTimeMs);
  }
}

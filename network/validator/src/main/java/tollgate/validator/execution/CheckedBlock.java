package tollgate.validator.execution;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.protocol.Lineup;
import tollgate.validator.rules.SwitchCertificate;

/**
 * A block's valid entries, decoded. An honest lane never has any others. It lives only as the block
 * is checked and as its cut runs, and is a {@link PackedBlock} in between.
 *
 * @param contents what is still wanted of the entries once their cut has run
 * @param invalid the places of the other entries, which no one may change
 * @param certificate a valid one, if the block holds that in place of entries
 * @param change the same, for a change of committee
 */
public record CheckedBlock(
    int lane,
    List<Entry> entries,
    Contents contents,
    BitSet invalid,
    @Nullable SwitchCertificate certificate,
    @Nullable Change change) {
  /** A lineup that a quorum has approved, and the first rules under which its block counts. */
  public record Change(Lineup next, int rulesMin) {
    Optional<Lineup> nextUnder(int rules) {
      return rules >= rulesMin ? Optional.of(next) : Optional.empty();
    }
  }

  /**
   * How many entries are valid, their size, the bytes of the programs that they carry, and all as
   * it came.
   */
  public record Contents(int count, long bytes, Map<Hash, Bytes> programs, Bytes payload) {
    static final Contents NONE = new Contents(0, 0, Map.of(), Bytes.EMPTY);

    static Contents of(List<Entry> entries, Bytes payload) {
      long bytes = 0;
      Map<Hash, Bytes> programs = new LinkedHashMap<>(0);
      for (Entry entry : entries) {
        bytes += entry.bytes();
        if (entry.attached() != null) {
          programs.put(entry.attached().hash(), Bytes.wrap(entry.attached().bytes()));
        }
      }
      return entries.isEmpty() ? NONE : new Contents(entries.size(), bytes, programs, payload);
    }
  }

  public CheckedBlock(int lane, List<Entry> entries, int invalidEntries) {
    this(lane, entries, first(invalidEntries), Bytes.EMPTY);
  }

  CheckedBlock(int lane, List<Entry> entries, BitSet invalid, Bytes payload) {
    this(lane, entries, Contents.of(entries, payload), invalid, null, null);
  }

  static BitSet first(int count) {
    BitSet places = new BitSet(count);
    places.set(0, count);
    return places;
  }

  public int invalidEntries() {
    return invalid.cardinality();
  }

  CheckedBlock withoutEntries() {
    return new CheckedBlock(lane, List.of(), contents, invalid, certificate, change);
  }

  /** The lineup that it brings in after a checkpoint of these rules. */
  Optional<Lineup> nextUnder(int rules) {
    return Optional.ofNullable(change).flatMap(it -> it.nextUnder(rules));
  }

  boolean switchesTo(int rules, long cutTimeMs) {
    return certificate != null && certificate.switchesTo(rules, cutTimeMs);
  }
}

package tollgate.validator.execution;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.protocol.Lineup;
import tollgate.protocol.Packed;
import tollgate.validator.rules.SwitchCertificate;

/**
 * What a block's check found. Every limit on blocks counts bytes, and a lane chooses how much those
 * decode to. So nothing decoded is kept.
 */
public final class CheckedBlock {
  /** A lineup that a quorum has approved, and the first rules under which its block counts. */
  record Change(Lineup next, int rulesMin) {}

  private final int lane;
  private final Packed entries;
  private final int invalidEntries;

  // Sums over the valid entries, so that no one need fetch their rows.
  private final int count;
  private final int bytes;
  private final int programBytes;
  private final int signatureWeight;

  private final @Nullable SwitchCertificate certificate;
  private final @Nullable Change change;

  private CheckedBlock(
      int lane,
      Packed entries,
      int invalidEntries,
      @Nullable SwitchCertificate certificate,
      @Nullable Change change) {
    this.lane = lane;
    this.entries = entries;
    this.invalidEntries = invalidEntries;
    this.certificate = certificate;
    this.change = change;
    int all = 0;
    int ofPrograms = 0;
    int weight = 0;
    count = entries.count();
    for (int i = 0; i < count; i++) {
      all += entries.bytes(i);
      ofPrograms += entries.programBytes(i);
      weight += entries.signatureWeight(i);
    }
    bytes = all;
    programBytes = ofPrograms;
    signatureWeight = weight;
  }

  public CheckedBlock(int lane, Packed entries, int invalidEntries) {
    this(lane, entries, invalidEntries, null, null);
  }

  /** A block that holds a valid certificate in place of entries. */
  CheckedBlock(int lane, SwitchCertificate certificate) {
    this(lane, Packed.NONE, 0, certificate, null);
  }

  CheckedBlock(int lane, Change change) {
    this(lane, Packed.NONE, 0, null, change);
  }

  /**
   * Packs a payload's valid entries.
   *
   * @param entries from a place on, one for each of the payload's, or null if that is invalid
   */
  static CheckedBlock of(int lane, Payload payload, List<@Nullable Entry> entries, int from) {
    Packed.Builder valid = new Packed.Builder(payload.bytes(), payload.count());
    for (int i = 0; i < payload.count(); i++) {
      Entry entry = entries.get(from + i);
      if (entry != null) {
        valid.add(entry.authorized(), payload.offset(i), payload.length(i), entry.bound());
        valid.addWork(entry.work());
      }
    }
    Packed packed = valid.build();
    return new CheckedBlock(lane, packed, payload.count() - packed.count());
  }

  public int lane() {
    return lane;
  }

  /** The valid ones. An honest lane never has any others. */
  public Packed entries() {
    return entries;
  }

  /** How many entries are valid. */
  public int count() {
    return count;
  }

  /** Their size. */
  public int bytes() {
    return bytes;
  }

  public int invalidEntries() {
    return invalidEntries;
  }

  public int signatureWeight() {
    return signatureWeight;
  }

  int programBytes() {
    return programBytes;
  }

  /** The programs that the valid entries carry, in their order. */
  public Map<Hash, Bytes> programs() {
    if (programBytes == 0) {
      return Map.of();
    }
    Map<Hash, Bytes> programs = new LinkedHashMap<>();
    for (int i = 0; i < count; i++) {
      if (entries.programBytes(i) > 0) {
        programs.put(entries.program(i), Bytes.wrap(entries.attached(i)));
      }
    }
    return programs;
  }

  boolean isChange() {
    return change != null;
  }

  boolean isSwitch() {
    return certificate != null;
  }

  /** The lineup that it brings in after a checkpoint of these rules. */
  Optional<Lineup> nextUnder(int rules) {
    return change != null && rules >= change.rulesMin()
        ? Optional.of(change.next())
        : Optional.empty();
  }

  boolean switchesTo(int rules, long cutTimeMs) {
    return certificate != null && certificate.switchesTo(rules, cutTimeMs);
  }
}

package tollgate.validator.execution;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.Lineup;
import tollgate.validator.rules.SwitchCertificate;

/**
 * A checked block whose cut has yet to run: its bytes, and 40 more for each valid entry. Every
 * limit on blocks counts bytes, and a lane chooses how much those decode to. So nothing decoded is
 * kept.
 */
final class PackedBlock {
  private final int lane;
  private final Bytes payload;

  /** By place in the payload. */
  private final BitSet invalid;

  // For each valid entry, in order.
  private final Authorized.Ids ids;
  private final long[] bounds;

  private final int programBytes;
  private final @Nullable SwitchCertificate certificate;
  private final CheckedBlock.@Nullable Change change;

  PackedBlock(CheckedBlock block) {
    lane = block.lane();
    payload = block.contents().payload();
    invalid = block.invalid();
    certificate = block.certificate();
    change = block.change();
    programBytes = block.contents().programs().values().stream().mapToInt(Bytes::length).sum();
    List<Authorized> signed = new ArrayList<>(block.entries().size());
    bounds = new long[block.entries().size()];
    for (Entry entry : block.entries()) {
      bounds[signed.size()] = entry.bound();
      signed.add(entry.authorized());
    }
    ids = new Authorized.Ids(signed);
  }

  /** How many entries are valid. */
  int count() {
    return bounds.length;
  }

  int programBytes() {
    return programBytes;
  }

  boolean isChange() {
    return change != null;
  }

  boolean isSwitch() {
    return certificate != null;
  }

  Optional<Lineup> nextUnder(int rules) {
    return Optional.ofNullable(change).flatMap(it -> it.nextUnder(rules));
  }

  /** What the check found, with no signature verified again. Any thread may ask. */
  CheckedBlock unpack(Verdicts verdicts) {
    List<byte[]> encoded =
        count() == 0 ? List.of() : Decoder.whole(payload.array(), Payload::decode);
    List<Entry> entries = new ArrayList<>(count());
    for (int at = invalid.nextClearBit(0); at < encoded.size(); at = invalid.nextClearBit(at + 1)) {
      Deployment deployment = Deployment.read(encoded.get(at)).orThrow();
      entries.add(
          new Entry(
              ids.recall(entries.size(), deployment),
              deployment.programBytes().isEmpty() ? null : verdicts.programIn(deployment).orThrow(),
              encoded.get(at).length,
              bounds[entries.size()]));
    }
    return new CheckedBlock(
        lane, entries, CheckedBlock.Contents.of(entries, payload), invalid, certificate, change);
  }
}

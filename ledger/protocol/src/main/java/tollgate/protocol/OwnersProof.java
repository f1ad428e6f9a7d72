package tollgate.protocol;

import java.util.List;
import java.util.Optional;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.service.SignerRecord;

/**
 * The record of who signs for an address, or its absence, with its place as in {@link AssetProof}.
 *
 * @param record empty if the address still has its first key
 */
public record OwnersProof(
    Hash address, Bytes record, List<BalanceProof.Branch> branches, List<AssetProof.Entry> leaf) {
  public OwnersProof {
    Require.count(branches, 1, StateTree.DEPTH_MAX, "branches in a proof");
  }

  public static OwnersProof decode(Decoder in) {
    return new OwnersProof(
        in.hash(),
        Bytes.wrap(in.bytes(in.remaining())),
        in.list(StateTree.DEPTH_MAX, BalanceProof.Branch::decode),
        in.list(StateTree.LEAF_ENTRIES_MAX, _ -> new AssetProof.Entry(in.hash(), in.hash())));
  }

  public Encoder encode(Encoder out) {
    return out.hash(address)
        .bytes(record.array())
        .list(branches, BalanceProof.Branch::encode)
        .list(leaf, AssetProof.Entry::encode);
  }

  /** Absent unless they have been replaced. */
  public Optional<Owners> owners() {
    return record.length() == 0
        ? Optional.empty()
        : Optional.of(Owners.in(SignerRecord.of(record.array())));
  }

  public Optional<Recovery> recovery() {
    return record.length() == 0 ? Optional.empty() : Recovery.in(SignerRecord.of(record.array()));
  }

  public boolean isIn(Hash stateRoot) {
    byte[] bytes = record.length() == 0 ? null : record.array();
    return AssetProof.shows(SignerRecord.keyOf(address), bytes, branches, leaf, stateRoot);
  }
}

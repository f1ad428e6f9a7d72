package tollgate.validator.snapshot;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.consensus.Anchor;
import tollgate.crypto.Committee;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.state.Restorer;
import tollgate.state.store.SavedRoot;
import tollgate.state.store.Storage;

/** All of a snapshot but its chunks. */
record Head(Anchor anchor, CertifiedCheckpoint certified, Bytes manifest) {
  private static final int VERSION_OF_RULES_3 = 1;

  /**
   * Release 0.3.0 refuses this one by its version, and so never takes up a state of later rules.
   */
  private static final int VERSION = 2;

  static Head decode(Decoder in) {
    int version = in.u8();
    if (version != VERSION && version != VERSION_OF_RULES_3) {
      throw new MalformedException("a snapshot has the unknown version " + version);
    }
    return new Head(
        Anchor.decode(in), CertifiedCheckpoint.decode(in), Bytes.wrap(in.bytes(in.remaining())));
  }

  byte[] toBytes() {
    int version = certified.checkpoint().rules() == 3 ? VERSION_OF_RULES_3 : VERSION;
    Encoder out = certified.encode(anchor.encode(new Encoder().u8(version)));
    return out.bytes(manifest.array()).toArray();
  }

  long height() {
    return certified.checkpoint().height();
  }

  /**
   * Whether it looks false, but so would a true one from past a handover that we have yet to hear
   * of. An epoch's last checkpoint seals its cut, and later ones have other signers.
   */
  boolean mayBePastHandover(Committee committee) {
    return height() > committee.start().height()
        && !(isAnchored(anchor, certified, committee) && certified.isValid(committee));
  }

  /**
   * Throws {@link MalformedException} unless a quorum stands behind the checkpoint and the anchor.
   * The epoch before could since have signed anything, so only its handover says where it ended.
   */
  void checkCertified(Committee committee) {
    boolean isFalseStart =
        !committee.isFounding()
            && height() == committee.start().height()
            && !certified.checkpoint().hash().equals(committee.start().checkpoint());
    if (isFalseStart
        || !isAnchored(anchor, certified, committee)
        || !certified.isValid(committee)) {
      throw new MalformedException("the snapshot is not certified by this network");
    }
  }

  /** Throws {@link MalformedException} unless a quorum stands behind every part of this head. */
  Restorer beginRestoring(
      Committee committee,
      Storage storage,
      @Nullable SavedRoot base,
      @Nullable Restorer unfinished) {
    checkCertified(committee);
    return Restorer.begin(certified.checkpoint(), manifest.array(), storage, base, unfinished);
  }

  static boolean isAnchored(Anchor anchor, CertifiedCheckpoint certified, Committee committee) {
    // The anchor where an epoch starts comes from its committee. The one before cannot go on there.
    long height = certified.checkpoint().height();
    boolean startsEpoch = height > 0 && committee.at(height + 1).start().height() == height;
    return startsEpoch || anchor.cut().hash().equals(certified.checkpoint().cutHash());
  }
}

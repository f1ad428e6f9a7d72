package tollgate.protocol;

import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;

/** A change of committee as it travels, whole or as a difference. It is a block's whole payload. */
public sealed interface ApprovedChange permits CommitteeChange, CommitteeDifference {
  static boolean isPayload(byte[] payload) {
    return payload.length > 0
        && (payload[0] == CommitteeChange.PAYLOAD_KIND
            || payload[0] == CommitteeDifference.PAYLOAD_KIND);
  }

  static ApprovedChange fromPayload(byte[] payload) {
    return payload.length > 0 && payload[0] == CommitteeDifference.PAYLOAD_KIND
        ? Decoder.whole(payload, CommitteeDifference::decode)
        : Decoder.whole(payload, CommitteeChange::decode);
  }

  byte[] toPayload();

  /** The first rules under which it ends an epoch. */
  int rulesMin();

  /** What its approvers have signed, by its own claim. */
  Hash lineupHash();

  /**
   * The next lineup. Throws {@link tollgate.codec.MalformedException} unless this may end the
   * present epoch.
   *
   * @param handovers those that lead to the present epoch
   */
  Lineup verified(Committee present, List<Handover> handovers);
}

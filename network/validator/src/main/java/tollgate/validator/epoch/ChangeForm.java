package tollgate.validator.epoch;

import java.util.List;
import java.util.Optional;
import tollgate.codec.MalformedException;
import tollgate.consensus.Block;
import tollgate.crypto.Committee;
import tollgate.protocol.ApprovedChange;
import tollgate.protocol.CommitteeChange;
import tollgate.protocol.CommitteeDifference;
import tollgate.protocol.Handover;

/** Chooses how a change travels. */
public final class ChangeForm {
  private ChangeForm() {}

  /**
   * As a difference, if the rules in force take one or the whole is too large. Throws {@link
   * MalformedException} unless it may end the present epoch, and fits in a block.
   */
  public static ApprovedChange of(
      CommitteeChange change, Committee present, List<Handover> handovers, long rules) {
    change.check(present);
    Optional<ApprovedChange> whole = Optional.<ApprovedChange>of(change).filter(Succession::fits);
    return whole
        .filter(_ -> rules < CommitteeDifference.RULES_MIN)
        .or(() -> CommitteeDifference.of(change, present, handovers).filter(Succession::fits))
        .or(() -> whole)
        .orElseThrow(
            () ->
                new MalformedException(
                    "a change has at most %d bytes. Add fewer validators at once, and have all approve with a release after 0.5.0"
                        .formatted(Block.SURE_PAYLOAD_BYTES)));
  }
}

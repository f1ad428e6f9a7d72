package tollgate.protocol;

import java.util.Optional;
import tollgate.codec.Decoder;
import tollgate.kernel.service.SignerRecord;

/**
 * The owners whom an account's guardians have proposed, and the cut time from which they may take
 * over.
 */
public record Recovery(Owners next, long fromMs) {
  public static Optional<Recovery> in(SignerRecord record) {
    if (record.proposal().length() == 0) {
      return Optional.empty();
    }
    Owners next = Decoder.whole(record.proposal().array(), Owners::decode);
    return Optional.of(
        new Recovery(next, record.proposedMs() + next.guardians().orElseThrow().delayMs()));
  }
}

package tollgate.protocol;

import java.util.List;
import java.util.function.Predicate;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;

/**
 * A validator's claim, not yet verified, that a quorum stands behind a checkpoint.
 *
 * @param chain the checkpoint, then its descendants up to the one that the votes are for
 */
public record CertifiedCheckpoint(List<Checkpoint> chain, Votes votes) {
  public static final int CHAIN_MAX = 1 << 16;

  public CertifiedCheckpoint {
    chain = List.copyOf(chain);
    Require.count(chain, 1, CHAIN_MAX, "checkpoints in a chain");
  }

  public static CertifiedCheckpoint decode(Decoder in) {
    return new CertifiedCheckpoint(in.list(CHAIN_MAX, Checkpoint::decode), Votes.decode(in));
  }

  public Encoder encode(Encoder out) {
    return votes.encode(out.list(chain, Checkpoint::encode));
  }

  public Checkpoint checkpoint() {
    return chain.getFirst();
  }

  public boolean isValid(Committee committee) {
    return isValid(claimed -> committee.certify(claimed).isPresent());
  }

  /** For callers who remember certificates, since verifying one takes over a millisecond. */
  public boolean isValid(Predicate<Votes> isCertificate) {
    for (int i = 1; i < chain.size(); i++) {
      // The last one's height chooses the committee, so it must not be an old one's over a new one.
      if (!chain.get(i).parent().equals(chain.get(i - 1).hash())
          || chain.get(i).height() != chain.get(i - 1).height() + 1) {
        return false;
      }
    }
    return votes.ballot().equals(chain.getLast().ballot()) && isCertificate.test(votes);
  }
}

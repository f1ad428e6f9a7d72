package tollgate.protocol;

import java.util.function.Predicate;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;

/** A purse's balance at a height, with all that a client needs to check it. */
public record CertifiedBalance(BalanceProof proof, CertifiedCheckpoint certified) {
  public static final int VERSION = 1;

  public static CertifiedBalance decode(Decoder in) {
    in.version(VERSION, "the certified balance");
    return new CertifiedBalance(BalanceProof.decode(in), CertifiedCheckpoint.decode(in));
  }

  public Encoder encode(Encoder out) {
    return certified.encode(proof.encode(out.u8(VERSION)));
  }

  /** Whether the balance is true. The caller still checks the address, and how old the time is. */
  public boolean isValid(Committee committee) {
    return isIncluded() && certified.isValid(committee);
  }

  public boolean isValid(Predicate<Votes> isCertificate) {
    return isIncluded() && certified.isValid(isCertificate);
  }

  private boolean isIncluded() {
    return proof.stateRoot().equals(certified.checkpoint().stateRoot());
  }
}

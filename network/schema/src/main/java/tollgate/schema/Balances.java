package tollgate.schema;

import java.util.List;
import java.util.function.Predicate;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.CertifiedCheckpoint;

/** Several purses' balances, all at one height, in the order asked. */
public record Balances(List<BalanceProof> proofs, CertifiedCheckpoint certified) {
  /** The balances in one request. */
  public static final int PURSES_MAX = 1000;

  private static final int VERSION = 1;

  public static byte[] encodeRequest(List<Hash> addresses) {
    return new Encoder().u8(VERSION).list(addresses, (each, out) -> out.hash(each)).toArray();
  }

  public static List<Hash> decodeRequest(Decoder in) {
    in.version(VERSION, "the list of purses");
    return in.list(PURSES_MAX, Decoder::hash);
  }

  public static Balances decode(Decoder in) {
    in.version(VERSION, "the list of balances");
    return new Balances(in.list(PURSES_MAX, BalanceProof::decode), CertifiedCheckpoint.decode(in));
  }

  public Encoder encode(Encoder out) {
    return certified.encode(out.u8(VERSION).list(proofs, BalanceProof::encode));
  }

  public boolean isValid(Committee committee) {
    return areIncluded() && certified.isValid(committee);
  }

  public boolean isValid(Predicate<Votes> isCertificate) {
    return areIncluded() && certified.isValid(isCertificate);
  }

  private boolean areIncluded() {
    Hash root = certified.checkpoint().stateRoot();
    return proofs.stream().allMatch(proof -> proof.stateRoot().equals(root));
  }
}

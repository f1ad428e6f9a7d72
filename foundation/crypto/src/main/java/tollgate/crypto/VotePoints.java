package tollgate.crypto;

import supranational.blst.P1;
import supranational.blst.P1_Affine;
import tollgate.codec.Hash;
import tollgate.codec.Recent;

/** Hashes statements to the curve. One that we vote for is soon verified, and is hashed once. */
final class VotePoints {
  private static final String SUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
  private static final Recent<Hash, P1_Affine> RECENT = new Recent<>(256);

  private VotePoints() {}

  static P1_Affine of(Hash statement) {
    P1_Affine point = RECENT.get(statement);
    if (point == null) {
      point = new P1().hash_to(statement.toBytes(), SUITE).to_affine();
      RECENT.put(statement, point);
    }
    return point;
  }
}

package tollgate.protocol;

import java.util.function.Predicate;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;

/** A receipt with all that a client needs to check it without trusting the validator. */
public record CertifiedReceipt(Receipt receipt, ReceiptPath path, CertifiedCheckpoint certified) {
  public static final int VERSION = 1;

  public static CertifiedReceipt decode(Decoder in) {
    in.version(VERSION, "the certified receipt");
    return new CertifiedReceipt(
        Receipt.decode(in), ReceiptPath.decode(in), CertifiedCheckpoint.decode(in));
  }

  public Encoder encode(Encoder out) {
    return certified.encode(path.encode(receipt.encode(out.u8(VERSION))));
  }

  /** Whether the network issued this receipt. The caller still compares its id with its own. */
  public boolean isValid(Committee committee) {
    return isIncluded() && certified.isValid(committee);
  }

  public boolean isValid(Predicate<Votes> isCertificate) {
    return isIncluded() && certified.isValid(isCertificate);
  }

  private boolean isIncluded() {
    return path.rootAbove(ReceiptTree.leaf(receipt.toBytes()))
        .equals(certified.checkpoint().receiptsRoot());
  }
}

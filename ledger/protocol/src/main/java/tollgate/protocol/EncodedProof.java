package tollgate.protocol;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/**
 * A {@link CertifiedReceipt} on its way to a client. It is copied from the bytes that were hashed,
 * so the receipt's objects are neither kept for it nor walked again.
 *
 * @param bytes the receipt, and then its path
 */
public record EncodedProof(
    Bytes bytes, CertifiedCheckpoint certified, @Nullable Finality finality) {

  public static EncodedProof of(CertifiedReceipt proof) {
    byte[] bytes = Encoder.bytesOf(out -> proof.path().encode(proof.receipt().encode(out)));
    return new EncodedProof(Bytes.wrap(bytes), proof.certified(), proof.finality());
  }

  /** In the full form, of one of a cut's receipts. */
  public static EncodedProof of(
      EncodedReceipts receipts, int index, ReceiptTree tree, CertifiedCheckpoint certified) {
    byte[] bytes =
        Encoder.bytesOf(
            out -> {
              receipts.encode(index, out);
              tree.path(index).encode(out);
            });
    return new EncodedProof(Bytes.wrap(bytes), certified, null);
  }

  public CertifiedReceipt decode() {
    return Decoder.whole(
        bytes.array(),
        in ->
            new CertifiedReceipt(Receipt.decode(in), ReceiptPath.decode(in), certified, finality));
  }
}

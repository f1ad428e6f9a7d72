package tollgate.protocol;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;

/**
 * A receipt with all that a client needs to check it without trusting the validator.
 *
 * @param finality of the cut whose checkpoint the votes are for, if the proof is in the short form
 */
public record CertifiedReceipt(
    Receipt receipt, ReceiptPath path, CertifiedCheckpoint certified, @Nullable Finality finality) {
  public static final int VERSION = 1;
  private static final int SHORT_VERSION = 2;

  /** In the full form. */
  public CertifiedReceipt(Receipt receipt, ReceiptPath path, CertifiedCheckpoint certified) {
    this(receipt, path, certified, null);
  }

  public static CertifiedReceipt decode(Decoder in) {
    int version = in.u8();
    if (version != VERSION && version != SHORT_VERSION) {
      throw new MalformedException(
          "the certified receipt has version " + version + ", but this release reads 1 and 2");
    }
    return new CertifiedReceipt(
        Receipt.decode(in),
        ReceiptPath.decode(in),
        CertifiedCheckpoint.decode(in),
        version == VERSION ? null : Finality.decode(in));
  }

  /**
   * Whether a receipt may have the short form. One that says {@code expired} invites a second
   * payment, and one with earlier receipts sends its reader to history, so both wait for the full.
   */
  public static boolean mayBeShort(Receipt receipt) {
    return receipt.status().isFinal()
        && !receipt.hasEarlier()
        && !(receipt.refusal() instanceof Refusal.Expired);
  }

  public Encoder encode(Encoder out) {
    out.u8(finality == null ? VERSION : SHORT_VERSION);
    certified.encode(path.encode(receipt.encode(out)));
    return finality == null ? out : finality.encode(out);
  }

  public ReceiptForm form() {
    return finality == null ? ReceiptForm.FULL : ReceiptForm.SHORT;
  }

  /**
   * Whether the network issued this receipt, in either form. The caller still compares its id with
   * its own, and asks {@link #suits}.
   */
  public boolean isValid(Committee committee) {
    Committee voters = committee.at(certified.chain().getLast().height());
    return isValid(votes -> voters.certify(votes).isPresent(), voters::certifiesShort);
  }

  /** For callers who remember what they have verified, since that takes over a millisecond. */
  public boolean isValid(Predicate<Votes> isCertificate, Predicate<Votes> isShortCertificate) {
    if (finality == null) {
      return isIncluded() && certified.isValid(isCertificate);
    }
    return mayBeShort(receipt)
        && isIncluded()
        && finality.isOf(certified.chain().getLast())
        && certified.isValid(isShortCertificate)
        && isCertificate.test(finality.votes());
  }

  /** Whether one who asked for this form, for a deployment with this window, may take the proof. */
  public boolean suits(ReceiptForm asked, Window window) {
    return finality == null || (asked == ReceiptForm.SHORT && finality.timeMs() >= window.fromMs());
  }

  private boolean isIncluded() {
    return path.rootAbove(ReceiptTree.leaf(receipt.toBytes()))
        .equals(certified.checkpoint().receiptsRoot());
  }
}

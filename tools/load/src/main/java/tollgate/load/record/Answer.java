package tollgate.load.record;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptForm;

/**
 * A verified, certified receipt in brief.
 *
 * @param waitMs from the scheduled moment until the receipt was verified
 * @param validator who supplied the receipt
 * @param attempts how many requests it took
 * @param refused whether the merge refused the deployment; otherwise it ran
 * @param digest the first bits of the receipt's hash
 * @param form of its proof, which a record leaves out if it is the full one
 * @param trip absent from the records of release 0.5.0
 */
public record Answer(
    long waitMs,
    int validator,
    int attempts,
    boolean refused,
    long height,
    int digest,
    @Nullable ReceiptForm form,
    @Nullable Trip trip) {
  public static Answer of(Receipt receipt, long waitMs, int validator, int attempts) {
    int digest = (int) (Hash.of(receipt.toBytes()).w0() >>> Integer.SIZE);
    boolean refused = receipt.refusal() != null;
    return new Answer(waitMs, validator, attempts, refused, receipt.height(), digest, null, null);
  }

  public Answer with(ReceiptForm given, @Nullable Trip taken) {
    ReceiptForm noted = given == ReceiptForm.FULL ? null : given;
    return new Answer(waitMs, validator, attempts, refused, height, digest, noted, taken);
  }

  public boolean isShort() {
    return form == ReceiptForm.SHORT;
  }

  public boolean isOf(Receipt receipt) {
    return with(ReceiptForm.FULL, null).equals(of(receipt, waitMs, validator, attempts));
  }
}

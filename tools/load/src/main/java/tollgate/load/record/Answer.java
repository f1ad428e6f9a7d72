package tollgate.load.record;

import tollgate.codec.Hash;
import tollgate.protocol.Receipt;

/**
 * A verified, certified receipt in brief.
 *
 * @param waitMs from the scheduled moment until the receipt was verified
 * @param validator who supplied the receipt
 * @param attempts how many requests it took
 * @param refused whether the merge refused the deployment; otherwise it ran
 * @param digest the first bits of the receipt's hash
 */
public record Answer(
    long waitMs, int validator, int attempts, boolean refused, long height, int digest) {
  public static Answer of(Receipt receipt, long waitMs, int validator, int attempts) {
    int digest = (int) (Hash.of(receipt.toBytes()).w0() >>> Integer.SIZE);
    boolean refused = receipt.refusal() != null;
    return new Answer(waitMs, validator, attempts, refused, receipt.height(), digest);
  }

  public boolean isOf(Receipt receipt) {
    return equals(of(receipt, waitMs, validator, attempts));
  }
}

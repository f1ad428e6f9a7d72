package tollgate.protocol;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;
import tollgate.kernel.Tariff;
import tollgate.kernel.service.SignerRecord;

/** A key that signs for an account by itself, within limits that never change under its serial. */
public record LimitedKey(Owner holder, KeyLimits limits) {
  static LimitedKey decode(Decoder in) {
    return new LimitedKey(new Owner(PublicKey.decode(in), in.nat()), KeyLimits.decode(in));
  }

  void encode(Encoder out) {
    holder.key().encode(out);
    limits.encode(out.nat(holder.serial()));
  }

  /** Names one allowance, in the account's record and as a purse in the merge. */
  public static Hash meterOf(Hash account, Owner holder, Hash asset) {
    return Encoder.hashOf(
        out ->
            out.text("allowance")
                .hash(account)
                .raw(holder.key().bytes().array())
                .nat(holder.serial())
                .hash(asset));
  }

  /** What is left of an allowance at a time, by its account's record. */
  public long left(Hash asset, SignerRecord record, long timeMs) {
    return limits.allowanceOf(asset)
        - record
            .meter(meterOf(record.address(), holder, asset))
            .map(it -> it.usedAt(timeMs))
            .orElse(0L);
  }

  /** The room for it and its meters, where each unit may have a depositor of its own. */
  long units() {
    int bytes =
        Encoder.bytesOf(this::encode).length
            + SignerRecord.Meter.BYTES_MAX * limits.allowances().size();
    return Math.ceilDiv(bytes, Tariff.UNIT_BYTES - SignerRecord.Deposit.BYTES_MAX);
  }
}

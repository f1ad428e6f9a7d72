package tollgate.kernel.service;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * What one purse has of one asset other than the token. The state has this record while any of its
 * three facts is other than 0 or false.
 *
 * @param held in services, in stacks whose home is the purse
 * @param depositor whose deposit the record has
 */
public record AssetAccount(
    Hash asset, Hash purse, long balance, long held, boolean isFrozen, Hash depositor) {
  /** The first byte of the key of each such record, among those of services. */
  public static final int FAMILY = 13;

  /** Stands for a record that is not there. */
  public static AssetAccount absent(Hash asset, Hash purse) {
    return new AssetAccount(asset, purse, 0, 0, false, Hash.ZERO);
  }

  /** Its key in the state and in a demand. No purse has that address. */
  public static Hash recordKey(Hash asset, Hash purse) {
    Hash digest = new Encoder(80).text("balance").hash(asset).hash(purse).digest();
    long first = (long) FAMILY << (Long.SIZE - Byte.SIZE) | digest.w0() >>> Byte.SIZE;
    return new Hash(first, digest.w1(), digest.w2(), digest.w3());
  }

  public static AssetAccount decode(Decoder in) {
    return new AssetAccount(in.hash(), in.hash(), in.nat(), in.nat(), in.bool(), in.hash());
  }

  public byte[] toBytes() {
    Encoder out = new Encoder(128).hash(asset).hash(purse);
    return out.nat(balance).nat(held).bool(isFrozen).hash(depositor).toArray();
  }

  public boolean isEmpty() {
    return balance == 0 && held == 0 && !isFrozen;
  }
}

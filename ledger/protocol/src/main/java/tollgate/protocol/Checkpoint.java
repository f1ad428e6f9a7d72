package tollgate.protocol;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Ballot;

/**
 * The result of all cuts up to a height. Validators sign its hash. Height 0 is the genesis.
 *
 * @param parent the hash of the checkpoint below, so that one certificate covers all earlier ones
 * @param receiptsRoot covers every receipt so far: see {@link ReceiptTree}
 * @param receiptCount how many receipts that is
 * @param pairingHash covers which message met which continuation, so far
 */
public record Checkpoint(
    long height,
    Hash parent,
    Hash cutHash,
    long timeMs,
    Hash stateRoot,
    Hash receiptsRoot,
    long receiptCount,
    Hash pairingHash,
    Supply supply) {
  public static final int VERSION = 1;

  private static final int HASH_TAG = 'C';

  public static Checkpoint decode(Decoder in) {
    in.version(VERSION, "the checkpoint");
    return new Checkpoint(
        in.nat(),
        in.hash(),
        in.hash(),
        in.nat(),
        in.hash(),
        in.hash(),
        in.nat(),
        in.hash(),
        Supply.decode(in));
  }

  public Encoder encode(Encoder out) {
    out.u8(VERSION).nat(height).hash(parent).hash(cutHash).nat(timeMs).hash(stateRoot);
    return supply.encode(out.hash(receiptsRoot).nat(receiptCount).hash(pairingHash));
  }

  public Hash hash() {
    return encode(new Encoder(256).u8(HASH_TAG)).digest();
  }

  public Ballot ballot() {
    return Ballot.checkpoint(height, hash());
  }
}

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
 * @param pairingHash covers which message met which continuation, so far. Its first half also names
 *     the {@link #rules}, since released clients can read no further field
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

  /** The last rules whose checkpoints do not name them. */
  private static final int UNMARKED_RULES = 3;

  // The text "tollgate rules", and two bytes for the version. No one can grind a hash to match.
  private static final long MARK_HEAD = 0x746f6c6c67617465L;
  private static final long MARK_TAIL = 0x2072756c65730000L;
  private static final long MARK_VERSION = 0xFFFF;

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

  /** The version of the rules that made this checkpoint. Earlier ones than 3 show as 3. */
  public int rules() {
    boolean isMarked =
        pairingHash.w0() == MARK_HEAD && (pairingHash.w1() & ~MARK_VERSION) == MARK_TAIL;
    return isMarked ? (int) (pairingHash.w1() & MARK_VERSION) : UNMARKED_RULES;
  }

  /** This checkpoint, showing that these rules made it. */
  public Checkpoint under(int rules) {
    if (rules == UNMARKED_RULES) {
      return this;
    }
    Hash marked = new Hash(MARK_HEAD, MARK_TAIL | rules, pairingHash.w2(), pairingHash.w3());
    return new Checkpoint(
        height, parent, cutHash, timeMs, stateRoot, receiptsRoot, receiptCount, marked, supply);
  }

  public Hash hash() {
    return encode(new Encoder(256).u8(HASH_TAG)).digest();
  }

  public Ballot ballot() {
    return Ballot.checkpoint(height, hash());
  }
}

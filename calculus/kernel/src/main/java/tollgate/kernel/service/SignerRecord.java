package tollgate.kernel.service;

import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * Who signs for an address whose owners have been replaced, as the state holds it. It is never
 * removed, or the first key would return.
 *
 * @param depositor who paid for its first version, whose deposit stays for good
 * @param version how often the owners have been replaced
 * @param owners in the protocol's encoding, which the calculus does not read
 */
public record SignerRecord(Hash address, Hash depositor, long version, Bytes owners) {
  /** The room for the most owners, so that replacing them never needs more. */
  public static final long UNITS = 2;

  /** The first byte of its key, which no family of the services' records has. */
  private static final long FAMILY = 0x40L << (Long.SIZE - Byte.SIZE);

  /** The key of the number of such records. */
  public static final Hash COUNT_KEY = new Hash(FAMILY, 0, 0, 0);

  public static Hash keyOf(Hash address) {
    Hash digest = new Encoder(48).text("signer").hash(address).digest();
    return new Hash(FAMILY | digest.w0() >>> Byte.SIZE, digest.w1(), digest.w2(), digest.w3());
  }

  public static SignerRecord of(byte[] record) {
    return Decoder.whole(
        record,
        in ->
            new SignerRecord(in.hash(), in.hash(), in.nat(), Bytes.wrap(in.bytes(in.remaining()))));
  }

  /** The units that writing this version adds to the state. */
  public long addedUnits() {
    return version == 1 ? UNITS : 0;
  }

  public byte[] toBytes() {
    return new Encoder().hash(address).hash(depositor).nat(version).bytes(owners.array()).toArray();
  }
}

package tollgate.kernel.service;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * Who signs for an address whose owners have been replaced, as the state holds it. It is never
 * removed, or the first key would return.
 *
 * @param version how often its keys have changed
 * @param owners in the protocol's encoding, which the calculus does not read
 * @param meters one for each allowance of its limited keys
 * @param deposits what has been put up for its largest version. They stay for good
 * @param proposal the next owners, if guardians have proposed some since this version
 */
public record SignerRecord(
    Hash address,
    long version,
    Bytes owners,
    List<Meter> meters,
    List<Deposit> deposits,
    Bytes proposal,
    long proposedMs) {
  /** The room for the most owners, so that replacing them never needs more. */
  public static final long UNITS = 2;

  /** The first byte of its key, which no family of the services' records has. */
  private static final long FAMILY = 0x40L << (Long.SIZE - Byte.SIZE);

  /** The key of the number of such records. */
  public static final Hash COUNT_KEY = new Hash(FAMILY, 0, 0, 0);

  /** The marks in one record of the roll. */
  public static final int ROLL_MARKS = 64;

  public record Deposit(Hash depositor, long units) {
    public static final int BYTES_MAX = Hash.BYTES + 2;
  }

  /** What has been used of an allowance in the period of its last use. */
  public record Meter(Hash id, long periodMs, long period, long used) {
    public static final int BYTES_MAX = Hash.BYTES + 3 * 9;

    public long usedAt(long timeMs) {
      return timeMs / periodMs == period ? used : 0;
    }

    public Meter plus(long amount, long timeMs) {
      return new Meter(id, periodMs, timeMs / periodMs, usedAt(timeMs) + amount);
    }
  }

  public static Hash keyOf(Hash address) {
    Hash digest = new Encoder(48).text("signer").hash(address).digest();
    return new Hash(FAMILY | digest.w0() >>> Byte.SIZE, digest.w1(), digest.w2(), digest.w3());
  }

  /**
   * The roll has a mark for each of these records, in the order of their making. This is the key of
   * the part that holds the mark at a place.
   */
  public static Hash rollKey(long place) {
    return new Hash(FAMILY, 0, 0, 1 + place / ROLL_MARKS);
  }

  /** The first bytes of an address. */
  public static int markOf(Hash address) {
    return (int) (address.w0() >>> Integer.SIZE);
  }

  public static SignerRecord of(byte[] record) {
    return Decoder.whole(
        record,
        in ->
            new SignerRecord(
                in.hash(),
                in.nat(),
                Bytes.wrap(in.bytes(in.remaining())),
                in.list(in.remaining(), _ -> new Meter(in.hash(), in.nat(), in.nat(), in.nat())),
                in.list(in.remaining(), _ -> new Deposit(in.hash(), in.nat())),
                Bytes.wrap(in.bytes(in.remaining())),
                in.nat()));
  }

  public long units() {
    return deposits.stream().mapToLong(Deposit::units).sum();
  }

  public Optional<Meter> meter(Hash id) {
    return meters.stream().filter(it -> it.id().equals(id)).findFirst();
  }

  public SignerRecord withMeters(UnaryOperator<Meter> change) {
    return new SignerRecord(
        address,
        version,
        owners,
        meters.stream().map(change).toList(),
        deposits,
        proposal,
        proposedMs);
  }

  public SignerRecord proposing(Bytes next, long timeMs) {
    return new SignerRecord(address, version, owners, meters, deposits, next, timeMs);
  }

  /**
   * This version in the place of the last. It keeps what was used, pays only for its growth, and
   * ends a recovery.
   */
  public SignerRecord after(SignerRecord last) {
    List<Deposit> all = new ArrayList<>(last.deposits);
    if (units() > last.units()) {
      all.add(new Deposit(deposits.getFirst().depositor(), units() - last.units()));
    }
    return new SignerRecord(address, version, owners, meters, all, Bytes.EMPTY, 0)
        .withMeters(it -> last.meter(it.id()).orElse(it));
  }

  public byte[] toBytes() {
    return new Encoder()
        .hash(address)
        .nat(version)
        .bytes(owners.array())
        .list(
            meters,
            (it, out) -> out.hash(it.id()).nat(it.periodMs()).nat(it.period()).nat(it.used()))
        .list(deposits, (it, out) -> out.hash(it.depositor()).nat(it.units()))
        .bytes(proposal.array())
        .nat(proposedMs)
        .toArray();
  }
}

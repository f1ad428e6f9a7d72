package tollgate.protocol;

import java.util.Arrays;
import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;

/**
 * Authorized deployments as they lie in one array of bytes, with a row for each of what its check
 * found. A row is smaller than any deployment, whatever that decodes to.
 */
public final class Packed {
  public static final Packed NONE = new Builder(new byte[0], 0).build();

  private static final int ID = 0;
  private static final int PAYER = 4;
  private static final int CALLER = 8;

  /** The address of its second purse, or else the payer's again. */
  private static final int SECOND = 12;

  private static final int UNTIL_MS = 16;
  private static final int BOUND = 17;

  /** Its offset, above its length. */
  private static final int RANGE = 18;

  /** The bytes of its program, above its signatures' weight and the bit for owners. */
  private static final int SIZES = 19;

  private static final int WORDS = 20;

  private final byte[] source;
  private final long[] rows;
  private final long work;

  private Packed(byte[] source, long[] rows, long work) {
    this.work = work;
    this.source = source;
    this.rows = rows;
  }

  /** Collects the rows in order. */
  public static final class Builder {
    private final byte[] source;
    private final long[] rows;
    private int end;
    private long work;

    /** No one may change the bytes. */
    public Builder(byte[] source, int countMax) {
      this.source = source;
      this.rows = new long[WORDS * countMax];
    }

    /** Adds one whose encoding is that range of the bytes, with the fuel that it reserves. */
    public void add(Authorized entry, int offset, int length, long bound) {
      Deployment deployment = entry.deployment();
      entry.id().write(rows, end + ID);
      entry.payer().write(rows, end + PAYER);
      entry.parties().caller().write(rows, end + CALLER);
      List<Hash> purses = entry.parties().purses();
      purses.get(Math.min(1, purses.size() - 1)).write(rows, end + SECOND);
      rows[end + UNTIL_MS] = deployment.window().untilMs();
      rows[end + BOUND] = bound;
      rows[end + RANGE] = (long) offset << Integer.SIZE | length;
      rows[end + SIZES] =
          (long) deployment.programSize() << Integer.SIZE
              | (long) deployment.signatureWeight() << 1
              | (deployment.intent().concernsOwners() ? 1 : 0);
      end += WORDS;
    }

    /** Counts the {@link Call#work} of one that was added. */
    public void addWork(long ticks) {
      work += ticks;
    }

    public Packed build() {
      return new Packed(source, end == rows.length ? rows : Arrays.copyOf(rows, end), work);
    }
  }

  /** The bytes that they lie in, which no one may change. */
  public byte[] source() {
    return source;
  }

  public int count() {
    return rows.length / WORDS;
  }

  /** The ticks that all of them declare, as far as their programs were known. */
  public long work() {
    return work;
  }

  public Hash id(int index) {
    return Hash.read(rows, WORDS * index + ID);
  }

  public Hash payer(int index) {
    return Hash.read(rows, WORDS * index + PAYER);
  }

  /** The end of its window. */
  public long untilMs(int index) {
    return rows[WORDS * index + UNTIL_MS];
  }

  /** The fuel that it reserves, or 0 if its program was unknown or does not fit it. */
  public long bound(int index) {
    return rows[WORDS * index + BOUND];
  }

  /** The size of its encoding. */
  public int bytes(int index) {
    return (int) rows[WORDS * index + RANGE];
  }

  /** How much of that is a program. */
  public int programBytes(int index) {
    return (int) (rows[WORDS * index + SIZES] >>> Integer.SIZE);
  }

  /** As {@link Deployment#signatureWeight}. */
  public int signatureWeight(int index) {
    return (int) rows[WORDS * index + SIZES] >>> 1;
  }

  /** As {@link Intent#concernsOwners}. */
  public boolean concernsOwners(int index) {
    return (rows[WORDS * index + SIZES] & 1) != 0;
  }

  /** The hash of its program, whether or not it carries that. */
  public Hash program(int index) {
    return Intent.programIn(decoder(index));
  }

  /** A copy of the program that it carries, with which its encoding ends. */
  public byte[] attached(int index) {
    return last(programBytes(index), index);
  }

  /** A copy of its bytes. */
  public byte[] encoding(int index) {
    return last(bytes(index), index);
  }

  /** Decodes one again. Nothing is verified again, nor is anything in its row hashed. */
  public Authorized unpack(int index) {
    Deployment deployment = Deployment.decode(decoder(index), id(index));
    Hash caller = Hash.read(rows, WORDS * index + CALLER);
    List<Hash> purses =
        deployment.intent().purses().size() == 1
            ? List.of(hashAt(index, PAYER, caller))
            : List.of(hashAt(index, PAYER, caller), hashAt(index, SECOND, caller));
    return new Authorized(deployment, Parties.of(deployment.intent(), caller, purses));
  }

  private Hash hashAt(int index, int column, Hash likely) {
    int at = WORDS * index + column;
    return likely.isAt(rows, at) ? likely : Hash.read(rows, at);
  }

  private int offset(int index) {
    return (int) (rows[WORDS * index + RANGE] >>> Integer.SIZE);
  }

  private Decoder decoder(int index) {
    return new Decoder(source, offset(index), bytes(index));
  }

  private byte[] last(int length, int index) {
    int end = offset(index) + bytes(index);
    return Arrays.copyOfRange(source, end - length, end);
  }
}

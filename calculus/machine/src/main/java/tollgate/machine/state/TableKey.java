package tollgate.machine.state;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/** A place in a {@link Table}: a part, and up to four numbers. */
record TableKey(Part part, long a, long b, long c, long d) implements Comparable<TableKey> {
  /**
   * What a table may hold, with the numbers of each entry. An index entry's value is the table that
   * its term is in. Constants may only be appended, since their order is their encoding.
   */
  enum Part {
    /** Serial: a term that the owner's retirement drops, or the table that such a term is in. */
    OWNED,
    /** Serial: any other term that is found by its serial. */
    KEPT,
    /** Serial: a task of the run. */
    TASK,
    /** The one placeholder that its table has, or a serial: the one term that it points to. */
    SOLE,
    /** None: that the owner has retired. */
    RETIRED,
    /** None: a purse's held tokens. */
    HELD,
    /** A name's run; its index, the arity and the {@link Channel}'s side; a key; a serial. */
    CHANNEL,
    /** A name's run and index, and the serial of a term that has it. */
    MENTION,
    /** A name's run and index. */
    SUSPECT,
    /** Serial: a receive that may retire its author. */
    EXIT,
    /** Time, signer, author, serial. */
    ALARM,
    /** Time, serial, signer: an alarm that the owner's code set. */
    OWN_ALARM,
    /** A key of {@link Made}, and a serial. */
    MADE,
    /** A key of {@link Made}. */
    ESCAPED,
    /** Serial: a delivery in the owner's queue. */
    DELIVERY,
    // The tiers of the owner's queue: rank, run, call, serial.
    SHORT_UNDER_WAY,
    SHORT,
    LONG_UNDER_WAY,
    LONG;

    private static final Part[] ALL = values();

    TableKey first() {
      return at(0, 0, 0, 0);
    }

    TableKey at(long a) {
      return at(a, 0, 0, 0);
    }

    TableKey at(long a, long b) {
      return at(a, b, 0, 0);
    }

    TableKey at(long a, long b, long c, long d) {
      return new TableKey(this, a, b, c, d);
    }
  }

  static final TableKey FIRST = Part.OWNED.first();

  /** As a count of shared numbers: not even the part need be the same. */
  static final int ANY_PART = -1;

  private static final int NUMBERS = 4;

  /** Reads what {@link #write} wrote. */
  static TableKey read(Decoder in, TableKey before) {
    Part part = in.tag(Part.ALL);
    int differing = in.natUpTo((1 << NUMBERS) - 1);
    return part.at(
        before.a + ((differing & 1) == 0 ? 0 : in.signed()),
        before.b + ((differing & 2) == 0 ? 0 : in.signed()),
        before.c + ((differing & 4) == 0 ? 0 : in.signed()),
        before.d + ((differing & 8) == 0 ? 0 : in.signed()));
  }

  /** Writes it as its difference from the key before it, which is mostly a byte or two. */
  void write(Encoder out, TableKey before) {
    long[] steps = {a - before.a, b - before.b, c - before.c, d - before.d};
    int differing = 0;
    for (int i = 0; i < NUMBERS; i++) {
      differing |= steps[i] == 0 ? 0 : 1 << i;
    }
    out.tag(part).nat(differing);
    for (long step : steps) {
      if (step != 0) {
        out.signed(step);
      }
    }
  }

  /** Whether it has another's part and first so many numbers, at most three. */
  boolean shares(TableKey other, int numbers) {
    return (numbers == ANY_PART || part == other.part)
        && (numbers < 1 || a == other.a)
        && (numbers < 2 || b == other.b)
        && (numbers < 3 || c == other.c);
  }

  TableKey next() {
    return part.at(a, b, c, d + 1);
  }

  @Override
  public int compareTo(TableKey other) {
    if (part != other.part) {
      return part.ordinal() - other.part.ordinal();
    }
    if (a != other.a || b != other.b) {
      return a != other.a ? Long.compare(a, other.a) : Long.compare(b, other.b);
    }
    return c != other.c ? Long.compare(c, other.c) : Long.compare(d, other.d);
  }
}

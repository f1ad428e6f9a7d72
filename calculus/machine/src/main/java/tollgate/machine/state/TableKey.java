package tollgate.machine.state;

import java.util.Arrays;

/** A place in a {@link Table}: a part, and up to four numbers. */
record TableKey(Part part, long a, long b, long c, long d) {
  /**
   * What a table may hold, with the numbers of each entry. An index entry's value is the table that
   * its term is in. Constants may only be appended, since their order is their encoding.
   */
  enum Part {
    /** Serial: a term that the owner's retirement drops, or the table that such a term is in. */
    OWNED,
    /** Serial: any other term that is found by its serial. */
    KEPT,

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
    // The parts from here on are work, which seldom outlasts its cut.
    /** Serial: a task of the run. */
    TASK,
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
    LONG,
    /** Serial: a task outside the owner's queue that holds its code, or a message of its own. */
    ELSEWHERE,
    /** A name's run and index: a suspect that cannot be judged until the owner has no work. */
    DEFERRED,
    /** A {@link DepositMark}'s channel and number, and the serial of the task that holds it. */
    FREED,
    /** A name's run and index, and those of another that is a suspect once the first changes. */
    WATCHED,
    /** A name's run and index; the serial of a task with it in its {@link Cargo}, and its run. */
    CARRIED,
    /**
     * None: the next serial when a message last went back to its place on one of the owner's names.
     */
    REWOUND;

    private static final Part[] ALL = values();
    private static final TableKey[] FIRSTS =
        Arrays.stream(ALL).map(part -> part.at(0)).toArray(TableKey[]::new);

    /** Whether it is in its table's second tree, so that a passing call changes no stored page. */
    boolean isWork() {
      return ordinal() >= TASK.ordinal();
    }

    TableKey first() {
      return FIRSTS[ordinal()];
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

  /** As a count of shared numbers: not even the part need be the same. */
  static final int ANY_PART = -1;

  /** In a page, a key is its part's ordinal and its numbers. */
  static final int WORDS = 5;

  /** Reads what {@link #writeTo} wrote. */
  static TableKey of(long[] words, int at) {
    return Part.ALL[(int) words[at]].at(words[at + 1], words[at + 2], words[at + 3], words[at + 4]);
  }

  void writeTo(long[] words, int at) {
    words[at] = part.ordinal();
    words[at + 1] = a;
    words[at + 2] = b;
    words[at + 3] = c;
    words[at + 4] = d;
  }

  /** Whether it has another's part and first so many numbers, at most three. */
  boolean shares(long[] other, int at, int numbers) {
    return (numbers == ANY_PART || part.ordinal() == other[at])
        && (numbers < 1 || a == other[at + 1])
        && (numbers < 2 || b == other[at + 2])
        && (numbers < 3 || c == other[at + 3]);
  }

  TableKey next() {
    return part.at(a, b, c, d + 1);
  }

  /** With a key of the same part. */
  int compareNumbers(long[] other, int at) {
    if (a != other[at + 1]) {
      return Long.compare(a, other[at + 1]);
    }
    if (b != other[at + 2]) {
      return Long.compare(b, other[at + 2]);
    }
    return c != other[at + 3] ? Long.compare(c, other[at + 3]) : Long.compare(d, other[at + 4]);
  }
}

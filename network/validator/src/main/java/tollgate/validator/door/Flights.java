package tollgate.validator.door;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import tollgate.codec.Hash;
import tollgate.codec.RecentRows;

/**
 * Every lane's deployments, from their blocks to their certificates, and the ids of the last few
 * seconds. A validator follows them all, so each is one row, and no object.
 *
 * <p>A row's number holds only until another id is looked up.
 */
final class Flights {
  /** Where a deployment is. */
  enum Leg {
    /** Never heard of, or lost on its way. */
    NONE,
    /** In some lane, and in no cut that has run. */
    UNDER_WAY,
    /** In the ledger's queue. */
    QUEUED,
    /** A cut has held it. */
    LANDED
  }

  /** Is told of a deployment that no longer takes room. */
  interface Release {
    void accept(int rank, long cost, boolean isOurs, long sinceMicros);
  }

  private static final int IDS_MIN = 32_768;
  private static final long SECOND_MICROS = 1_000_000;
  private static final int SECONDS = 16;
  private static final Leg[] LEGS = Leg.values();

  // The fields of a row.
  private static final int PAYER = 0;

  /** Its cost, and under that a byte each for its rank, its being ours and its leg. */
  private static final int TICKET = 4;

  /** One more than the time at which it entered, until it lands or is lost. It pins the row. */
  private static final int SINCE = 5;

  private static final int SETTLED_HEIGHT = 6;
  private static final int FIELDS = 7;

  private static final int OURS_SHIFT = 8;
  private static final int RANK_SHIFT = 16;
  private static final int COST_SHIFT = 24;
  private static final int BYTE = 0xFF;

  /** What landed at one height, and awaits its certificate: a ticket and a time for each. */
  private static final class Landing {
    final long height;
    long[] words = new long[64];
    int length;

    Landing(long height) {
      this.height = height;
    }

    void add(long ticket, long since) {
      if (length == words.length) {
        words = Arrays.copyOf(words, 4 * length);
      }
      words[length++] = ticket;
      words[length++] = since;
    }
  }

  private final RecentRows rows = new RecentRows(IDS_MIN, FIELDS, SINCE);
  private final Deque<Landing> uncertified = new ArrayDeque<>();

  /** How many rows are pinned, and how many of those entered in each of the last seconds. */
  private int pinned;

  private final int[] pinnedBySecond = new int[SECONDS];
  private long second;

  <T> void prefetch(List<T> items, Function<T, Hash> idOf) {
    rows.prefetch(items, idOf);
  }

  int find(Hash id) {
    return rows.find(id);
  }

  int open(Hash id) {
    return rows.open(id);
  }

  Leg legOf(int row) {
    return row == RecentRows.ABSENT ? Leg.NONE : LEGS[(int) rows.get(row, TICKET) & BYTE];
  }

  int rankOf(int row) {
    return rankIn(rows.get(row, TICKET));
  }

  Claim claimOf(int row, Hash id) {
    return new Claim(id, rows.getHash(row, PAYER), rows.get(row, TICKET) >>> COST_SHIFT);
  }

  void settle(int row, long height) {
    rows.set(row, SETTLED_HEIGHT, height);
  }

  boolean isSettledAt(int row, long height) {
    return row != RecentRows.ABSENT && rows.get(row, SETTLED_HEIGHT) == height;
  }

  void begin(int row, Claim claim, int rank, boolean isOurs, long nowMicros) {
    long ticket = claim.cost() << COST_SHIFT | (long) rank << RANK_SHIFT;
    rows.setHash(row, PAYER, claim.payer());
    rows.set(row, TICKET, ticket | (isOurs ? 1L << OURS_SHIFT : 0) | Leg.UNDER_WAY.ordinal());
    rows.set(row, SINCE, nowMicros + 1);
    for (long next = nowMicros / SECOND_MICROS; second < next; ) {
      second = Math.max(second + 1, next - SECONDS);
      pinnedBySecond[(int) (second % SECONDS)] = 0;
    }
    pinnedBySecond[(int) (second % SECONDS)]++;
    pinned++;
  }

  void move(int row, Leg leg) {
    rows.set(row, TICKET, (rows.get(row, TICKET) & ~BYTE) | leg.ordinal());
  }

  /** One that takes room keeps it until this height is certified. */
  void land(int row, long height) {
    if (uncertified.isEmpty() || uncertified.getLast().height != height) {
      uncertified.add(new Landing(height));
    }
    uncertified.getLast().add(rows.get(row, TICKET), rows.get(row, SINCE));
    unpin(row);
    move(row, Leg.LANDED);
  }

  /** Gives up one that takes room and has not landed. */
  void lose(int row, Release release) {
    tell(release, rows.get(row, TICKET), rows.get(row, SINCE));
    unpin(row);
    move(row, legOf(row) == Leg.QUEUED ? Leg.LANDED : Leg.NONE);
  }

  /** The ids of all that entered before a time, and have not landed. */
  List<Hash> enteredBefore(long micros) {
    int later = 0;
    for (long at = second; at > Math.max(micros / SECOND_MICROS, second - SECONDS); at--) {
      later += pinnedBySecond[Math.floorMod(at, SECONDS)];
    }
    return later == pinned ? List.of() : rows.pinned(since -> since - 1 < micros);
  }

  void certifyUpTo(long height, Release release) {
    while (!uncertified.isEmpty() && uncertified.element().height <= height) {
      Landing landing = uncertified.remove();
      for (int at = 0; at < landing.length; at += 2) {
        tell(release, landing.words[at], landing.words[at + 1]);
      }
    }
  }

  private void unpin(int row) {
    long entered = (rows.get(row, SINCE) - 1) / SECOND_MICROS;
    pinnedBySecond[(int) (entered % SECONDS)] -= entered > second - SECONDS ? 1 : 0;
    pinned--;
    rows.set(row, SINCE, 0);
  }

  private static void tell(Release release, long ticket, long since) {
    boolean isOurs = (ticket >>> OURS_SHIFT & BYTE) != 0;
    release.accept(rankIn(ticket), ticket >>> COST_SHIFT, isOurs, since - 1);
  }

  private static int rankIn(long ticket) {
    return (int) (ticket >>> RANK_SHIFT) & BYTE;
  }
}

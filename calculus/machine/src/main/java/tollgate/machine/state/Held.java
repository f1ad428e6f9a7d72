package tollgate.machine.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.HashIndex;
import tollgate.machine.state.Records.Family;
import tollgate.machine.state.TableKey.Part;

/**
 * How many of each purse's tokens the terms hold, and where some of them are. It is the sum of the
 * purse's own record and of its change in the {@link HeldJournal}.
 */
public final class Held {
  /** An exact list of places would cost a write for each token that moves. */
  static final int TABLES_MAX = 64;

  /** Tables that are not a deployment's hold only deposits, and must not push the others out. */
  private static final int NAMED_TABLES_BELOW = 8;

  /** A purse's held tokens and the tables that they were seen in, or a change in those. */
  static final class Entry {
    private static final Hash[] NO_TABLES = {};
    private static final long[] NO_COUNTS = {};

    long tokens;

    // The oldest first.
    private Hash[] tables = NO_TABLES;
    private long[] counts = NO_COUNTS;
    private int size;

    static Entry read(Decoder in) {
      Entry entry = new Entry();
      entry.tokens = in.signed();
      for (int left = in.count(TABLES_MAX); left > 0; left--) {
        entry.append(in.bool() ? Family.TABLE.key(in.signed()) : in.hash(), in.signed());
      }
      return entry;
    }

    void write(Encoder out) {
      out.signed(tokens).nat(size);
      for (int at = 0; at < size; at++) {
        if (Family.TABLE.hasNumbered(tables[at])) {
          out.bool(true).signed(tables[at].w3());
        } else {
          out.bool(false).hash(tables[at]);
        }
        out.signed(counts[at]);
      }
    }

    /** Whether it is no change. Tokens that came to a long stack are not seen leaving it. */
    boolean isNothing() {
      boolean hasLeft = false;
      for (int at = 0; at < size; at++) {
        hasLeft |= counts[at] < 0;
      }
      return tokens == 0 && !hasLeft;
    }

    void see(Hash table, long count) {
      for (int at = size - 1; at >= 0; at--) {
        if (tables[at].equals(table)) {
          counts[at] += count;
          if (counts[at] == 0) {
            removeAt(at);
          }
          return;
        }
      }
      if (Family.TABLE.hasNumbered(table) || size < NAMED_TABLES_BELOW) {
        if (size == TABLES_MAX) {
          removeAt(0);
        }
        append(table, count);
      }
    }

    /** A record with a change made to it. */
    private Entry plus(@Nullable Entry change) {
      Entry sum = new Entry();
      for (Entry part : change == null ? List.of(this) : List.of(this, change)) {
        sum.tokens += part.tokens;
        for (int at = 0; at < part.size; at++) {
          if (part.counts[at] > 0
              || Arrays.asList(sum.tables).subList(0, sum.size).contains(part.tables[at])) {
            sum.see(part.tables[at], part.counts[at]);
          }
        }
      }
      for (int at = sum.size - 1; at >= 0; at--) {
        if (sum.counts[at] < 0) {
          sum.removeAt(at);
        }
      }
      return sum;
    }

    private void append(Hash table, long count) {
      if (size == tables.length) {
        tables = Arrays.copyOf(tables, 2 * size + 1);
        counts = Arrays.copyOf(counts, tables.length);
      }
      tables[size] = table;
      counts[size++] = count;
    }

    private void removeAt(int at) {
      size--;
      System.arraycopy(tables, at + 1, tables, at, size - at);
      System.arraycopy(counts, at + 1, counts, at, size - at);
    }
  }

  private final Pager pager;
  private final HeldJournal journal;

  Held(Pager pager, Records records, Tally tally) {
    this.pager = pager;
    this.journal = new HeldJournal(records, tally);
  }

  void restore() {
    journal.restore();
  }

  public long tokensOf(Hash purse) {
    return entryOf(purse).tokens;
  }

  public void prefetch(List<Hash> purses) {
    List<Hash> keys = new ArrayList<>(purses.size());
    purses.forEach(purse -> keys.add(Family.PURSE.key(purse)));
    pager.prefetch(keys);
  }

  /**
   * Adds to each purse's total. Call it once, when the cut's terms are committed.
   *
   * @param tokens by each purse's number
   */
  public void change(HashIndex purses, long[] tokens, long timeMs) {
    @Nullable Entry[] changed = new Entry[purses.size()];
    for (int number = 0; number < changed.length; number++) {
      if (tokens[number] != 0) {
        Entry change = journal.toChange(purses.get(number));
        change.tokens += tokens[number];
        changed[number] = change;
      }
    }
    for (Sightings.Sighting seen : pager.sightings().take()) {
      int number = purses.find(seen.purse());
      Entry change = number < 0 ? null : changed[number];
      if (change != null) {
        change.see(seen.table(), seen.tokens());
      }
    }
    settle(journal.commit(timeMs));
  }

  /** The tables to look in for a purse's tokens, the latest first. */
  List<Hash> tablesOf(Hash purse) {
    Entry entry = entryOf(purse);
    return Arrays.asList(entry.tables).subList(0, entry.size).reversed();
  }

  /** Makes the changes that the journal has let go in the purses' own records. */
  private void settle(List<HeldJournal.Change> changes) {
    List<Hash> keys = new ArrayList<>(changes.size());
    changes.forEach(change -> keys.add(Family.PURSE.key(change.purse)));
    pager.prefetch(keys);
    for (int i = 0; i < keys.size(); i++) {
      Table table = pager.table(keys.get(i));
      Entry after = entryIn(table).plus(changes.get(i).entry);
      if (after.tokens == 0) {
        table.remove(Part.HELD.first());
      } else {
        table.put(Part.HELD.first(), after);
      }
    }
  }

  private Entry entryOf(Hash purse) {
    return entryIn(pager.table(Family.PURSE.key(purse))).plus(journal.changeOf(purse));
  }

  private static Entry entryIn(Table table) {
    return table.get(Part.HELD.first()) instanceof Entry entry ? entry : new Entry();
  }
}

package tollgate.machine.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.machine.state.Records.Family;
import tollgate.machine.state.TableKey.Part;

/**
 * How many of each purse's tokens the terms hold, and where some of them are. It is the sum of the
 * purse's own record and of its recent change, which a {@link Journal} holds back. So a bid and its
 * refund cancel, and neither reads the record.
 */
public final class Held {
  /** An exact list of places would cost a write for each token that moves. */
  static final int TABLES_MAX = 64;

  /** Tables that are not a deployment's hold only deposits, and must not push the others out. */
  private static final int NAMED_TABLES_BELOW = 8;

  private static final int JOURNAL_BYTES_MAX = 16 << 20;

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

    Encoder write(Encoder out) {
      out.signed(tokens).nat(size);
      for (int at = 0; at < size; at++) {
        if (Family.TABLE.hasNumbered(tables[at])) {
          out.bool(true).signed(tables[at].w3());
        } else {
          out.bool(false).hash(tables[at]);
        }
        out.signed(counts[at]);
      }
      return out;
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
    private Entry plus(Entry change) {
      Entry sum = new Entry();
      for (Entry part : List.of(this, change)) {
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
  private final Records records;
  private final Tally tally;
  private final Journal journal = new Journal(JOURNAL_BYTES_MAX);

  Held(Pager pager, Records records, Tally tally) {
    this.pager = pager;
    this.records = records;
    this.tally = tally;
  }

  void restore() {
    List<Hash> keys = new ArrayList<>();
    for (long entry = 0; entry < tally.heldEntries; entry++) {
      keys.add(Journal.keyOf(tally.firstHeldEntry + entry));
    }
    records.prefetch(keys);
    keys.forEach(key -> journal.restore(records.require(key)));
  }

  public long tokensOf(Hash purse) {
    return entryOf(purse).tokens;
  }

  /** Adds to each purse's total. Call it once, when the cut's terms are committed. */
  public void change(Map<Hash, Long> changes, long timeMs) {
    Map<Hash, Entry> recent = LinkedHashMap.newLinkedHashMap(changes.size());
    changes.forEach(
        (purse, tokens) -> {
          Entry entry = entryIn(journal.find(purse));
          entry.tokens += tokens;
          recent.put(purse, entry);
        });
    for (Sightings.Sighting seen : pager.sightings().take()) {
      Entry entry = recent.get(seen.purse());
      if (entry != null) {
        entry.see(seen.table(), seen.tokens());
      }
    }
    List<Change> encoded = new ArrayList<>(recent.size());
    Encoder scratch = new Encoder();
    recent.forEach(
        (purse, entry) ->
            encoded.add(
                new Change(
                    purse,
                    entry.isNothing() ? null : entry.write(scratch.reset()).toArray(),
                    true)));
    Journal.Step step = journal.commit(encoded, timeMs);
    step.entries().forEach(records::apply);
    tally.firstHeldEntry = journal.first();
    tally.heldEntries = journal.size();
    settle(step.due());
  }

  /** The tables to look in for a purse's tokens, the latest first. */
  List<Hash> tablesOf(Hash purse) {
    Entry entry = entryOf(purse);
    return Arrays.asList(entry.tables).subList(0, entry.size).reversed();
  }

  /** Makes the changes that are due in the purses' own records. */
  private void settle(List<Change> changes) {
    List<Hash> keys = new ArrayList<>(changes.size());
    changes.forEach(change -> keys.add(Family.PURSE.key(change.key())));
    pager.prefetch(keys);
    for (int i = 0; i < keys.size(); i++) {
      Table table = pager.table(keys.get(i));
      Entry after = entryIn(table).plus(entryIn(changes.get(i)));
      if (after.tokens == 0) {
        table.remove(Part.HELD.first());
      } else {
        table.put(Part.HELD.first(), after);
      }
    }
  }

  private Entry entryOf(Hash purse) {
    return entryIn(pager.table(Family.PURSE.key(purse))).plus(entryIn(journal.find(purse)));
  }

  private static Entry entryIn(Table table) {
    return table.get(Part.HELD.first()) instanceof Entry entry ? entry : new Entry();
  }

  private static Entry entryIn(@Nullable Change change) {
    byte[] bytes = change == null ? null : change.value();
    return bytes == null ? new Entry() : Entry.read(new Decoder(bytes));
  }
}

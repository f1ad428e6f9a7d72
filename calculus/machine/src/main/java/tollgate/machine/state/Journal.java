package tollgate.machine.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * Holds recent changes back. Each cut's are one <em>entry</em>, which is stored as one record and
 * kept for some seconds. A change is <em>due</em> only if no later one has replaced it when its
 * entry is dropped. So what changes all the time, or comes and goes, never costs a record of its
 * own.
 *
 * <p>What is dropped when follows from the cuts alone, so entries are state like any other.
 */
public final class Journal {
  /** With its bytes, this bounds what a restart reads. */
  private static final int ENTRIES_MAX = 512;

  /** So that a quiet ledger is left with no journal. */
  public static final long AGE_MS_MAX = 60_000;

  /** After a halt every entry is old, and a cut drops them only until so many changes are due. */
  private static final int AGED_CHANGES_MAX = 8192;

  /** What a change takes in memory, beside its value. */
  private static final int CHANGE_BYTES = 160;

  /**
   * What a cut does to the stored state.
   *
   * @param entries the entry that it adds and those that it drops
   */
  public record Step(List<Change> entries, List<Change> due) {}

  /** A key's latest change. It is new if all that the journal has held of the key began so. */
  private static final class Latest {
    Change change;

    /** The number of the entry that has it. */
    long entry;

    Latest(Change change) {
      this.change = change;
    }
  }

  private record Entry(long number, long timeMs, long bytes, Latest[] changes) {}

  private final long bytesMax;
  private final Map<Hash, Latest> byKey = new HashMap<>();
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long bytes;

  public Journal(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** The key of the record that holds an entry. */
  static Hash keyOf(long number) {
    return Records.Family.JOURNAL.key(number);
  }

  /** Takes up a stored entry. They must come in the order of their keys. */
  public void restore(byte[] record) {
    Decoder in = Frame.of(record).body();
    long number = in.nat();
    long timeMs = in.nat();
    add(number, timeMs, in.list(in.remaining(), Journal::read));
  }

  /** The change that is held back for a key, if any. */
  public @Nullable Change find(Hash key) {
    Latest latest = byKey.get(key);
    return latest == null ? null : latest.change;
  }

  /** All that are held back, in no particular order. */
  public Collection<Change> all() {
    return byKey.values().stream().map(latest -> latest.change).toList();
  }

  /** The number of the oldest entry that is kept. */
  long first() {
    return entries.isEmpty() ? 0 : entries.getFirst().number;
  }

  int size() {
    return entries.size();
  }

  /** Takes a cut's changes, each to another key. */
  public Step commit(List<Change> changes, long timeMs) {
    Step step = new Step(new ArrayList<>(2), new ArrayList<>());
    if (!changes.isEmpty()) {
      Entry added = add(first() + size(), timeMs, changes);
      if (byKey.isEmpty()) {
        bytes -= entries.removeLast().bytes;
      } else {
        step.entries.add(new Change(keyOf(added.number), recordOf(added), true));
      }
    }
    while (!entries.isEmpty()
        && (byKey.isEmpty()
            || isOverfull()
            || (isOld(timeMs) && step.due.size() < AGED_CHANGES_MAX))) {
      drop(entries.remove(), step);
    }
    return step;
  }

  /** The latest entry stays however large it is, so that no cut both adds and drops one. */
  private boolean isOverfull() {
    return entries.size() > ENTRIES_MAX || (bytes > bytesMax && entries.size() > 1);
  }

  private boolean isOld(long timeMs) {
    return timeMs - entries.getFirst().timeMs > AGE_MS_MAX;
  }

  private Entry add(long number, long timeMs, List<Change> changes) {
    Latest[] added = new Latest[changes.size()];
    long addedBytes = 0;
    for (int i = 0; i < added.length; i++) {
      Change change = changes.get(i);
      Latest latest = new Latest(change);
      Latest known = byKey.putIfAbsent(change.key(), latest);
      if (known != null) {
        latest = known;
        latest.change = new Change(known.change.key(), change.value(), known.change.isNew());
      }
      latest.entry = number;
      if (change.value() == null && latest.change.isNew()) {
        byKey.remove(change.key());
        latest.entry = -1;
      }
      added[i] = latest;
      addedBytes += CHANGE_BYTES + (change.value() == null ? 0 : change.value().length);
    }
    entries.add(new Entry(number, timeMs, addedBytes, added));
    bytes += addedBytes;
    return entries.getLast();
  }

  private void drop(Entry entry, Step step) {
    step.entries.add(new Change(keyOf(entry.number), null, false));
    bytes -= entry.bytes;
    for (Latest latest : entry.changes) {
      if (latest.entry == entry.number) {
        byKey.remove(latest.change.key());
        step.due.add(latest.change);
      }
    }
  }

  private static byte[] recordOf(Entry entry) {
    int capacity = (int) entry.bytes - (CHANGE_BYTES - 2 * Hash.BYTES) * entry.changes.length;
    Encoder out = RecordType.JOURNAL.begin(new Encoder(capacity), List.of());
    out.nat(entry.number).nat(entry.timeMs).nat(entry.changes.length);
    for (Latest latest : entry.changes) {
      byte[] value = latest.change.value();
      out.hash(latest.change.key()).bool(latest.change.isNew()).bool(value != null);
      if (value != null) {
        out.bytes(value);
      }
    }
    return out.toArray();
  }

  private static Change read(Decoder in) {
    Hash key = in.hash();
    boolean isNew = in.bool();
    return new Change(key, in.bool() ? in.bytes(in.remaining()) : null, isNew);
  }
}

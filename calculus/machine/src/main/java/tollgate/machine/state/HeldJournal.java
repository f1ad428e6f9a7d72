package tollgate.machine.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.machine.state.Records.Family;

/**
 * The recent changes in what is held for purses. A cut writes one record, with the whole change so
 * far of each purse that it touched. Only a change that no later record has replaced by the time
 * that its own is dropped reaches the purse's record. So a bid and its refund never do, and nor
 * does a busy purse.
 */
final class HeldJournal {
  /** These bound its memory, and what a restart reads. */
  static final int RECORDS_MAX = 512;

  private static final int BYTES_MAX = 4 << 20;

  /** So that a quiet ledger is left with no journal. */
  static final long AGE_MS_MAX = 60_000;

  /** After a halt all records are old, and a cut lets go of only about so many changes for that. */
  private static final int AGED_CHANGES_MAX = 8192;

  /** One purse's change. */
  static final class Change {
    final Hash purse;
    final Held.Entry entry;

    /** The number of the last record that has it. */
    private long record = -1;

    private Change(Hash purse, Held.Entry entry) {
      this.purse = purse;
      this.entry = entry;
    }
  }

  private record Kept(long number, long timeMs, int bytes, List<Change> changes) {}

  private final Records records;
  private final Tally tally;
  private final Map<Hash, Change> byPurse = new HashMap<>();
  private final ArrayDeque<Kept> kept = new ArrayDeque<>();
  private List<Change> touched = new ArrayList<>();
  private long keptBytes;

  HeldJournal(Records records, Tally tally) {
    this.records = records;
    this.tally = tally;
  }

  /** Reads the records that are kept. */
  void restore() {
    if (tally.journalsKept == 0) {
      return;
    }
    List<Hash> keys =
        LongStream.range(tally.nextJournal - tally.journalsKept, tally.nextJournal)
            .mapToObj(Family.HELD_JOURNAL::key)
            .toList();
    records.prefetch(keys);
    for (Hash key : keys) {
      byte[] record = records.require(key);
      Decoder in = Frame.of(record).body();
      long timeMs = in.nat();
      List<Change> changes =
          in.list(in.remaining(), _ -> new Change(in.hash(), Held.Entry.read(in)));
      for (Change change : changes) {
        Change replaced = byPurse.put(change.purse, change);
        if (replaced != null) {
          replaced.record = -1;
        }
      }
      keep(new Kept(key.w3(), timeMs, record.length, changes));
    }
  }

  Held.@Nullable Entry changeOf(Hash purse) {
    Change change = byPurse.get(purse);
    return change == null ? null : change.entry;
  }

  /** A purse's change so far, for the caller to add to. Ask once for each in a cut. */
  Held.Entry toChange(Hash purse) {
    Change change = byPurse.computeIfAbsent(purse, _ -> new Change(purse, new Held.Entry()));
    touched.add(change);
    return change.entry;
  }

  /** Writes the cut's record, and returns the changes that have left the journal. */
  List<Change> commit(long timeMs) {
    if (!touched.isEmpty()) {
      Encoder out =
          RecordType.HELD_JOURNAL.begin(new Encoder(2 * Hash.BYTES * touched.size()), List.of());
      out.nat(timeMs).list(touched, (change, _) -> change.entry.write(out.hash(change.purse)));
      records.put(Family.HELD_JOURNAL.key(tally.nextJournal), out.toArray(), true);
      keep(new Kept(tally.nextJournal++, timeMs, out.size(), touched));
      touched = new ArrayList<>();
    }
    List<Change> left = new ArrayList<>();
    while (!kept.isEmpty()
        && (byPurse.isEmpty()
            || kept.size() > RECORDS_MAX
            || keptBytes > BYTES_MAX
            || (timeMs - kept.element().timeMs > AGE_MS_MAX && left.size() < AGED_CHANGES_MAX))) {
      drop(kept.remove(), left);
    }
    tally.journalsKept = kept.size();
    return left;
  }

  private void keep(Kept record) {
    for (Change change : record.changes) {
      change.record = change.entry.isNothing() ? -1 : record.number;
      if (change.record != record.number) {
        byPurse.remove(change.purse);
      }
    }
    kept.add(record);
    keptBytes += record.bytes;
  }

  private void drop(Kept record, List<Change> left) {
    records.remove(Family.HELD_JOURNAL.key(record.number));
    keptBytes -= record.bytes;
    for (Change change : record.changes) {
      if (change.record == record.number) {
        byPurse.remove(change.purse);
        left.add(change);
      }
    }
  }
}

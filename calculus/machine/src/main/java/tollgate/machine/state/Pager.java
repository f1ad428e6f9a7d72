package tollgate.machine.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tollgate.codec.Hash;
import tollgate.machine.state.Records.Family;
import tollgate.machine.value.Fault;

/**
 * Loads and stores the pages of tables. A page that a cut touches stays until the cut ends, and
 * then goes to the cache. Its first touch in a cut counts as a load, whether or not it was cached.
 */
final class Pager {
  /**
   * The table of the terms that have no owner. Each deployment and run has the one of its serial.
   */
  static final long LOOSE = 0;

  static final long RUNS = -1;
  static final long ALARMS = -2;
  static final long RETIREMENTS = -3;
  static final long SUSPECTS = -4;
  static final long RELEASED = -5;
  static final long KEPT_IDS = -6;

  static final String TOO_MUCH = "one activation may not read so much of the state";

  private static final int VISIT_TICKS = 4;

  /** Between cuts, pages are let go whenever so many have been read. */
  private static final int IDLE_PAGES_MAX = 256;

  private final Records records;
  private final Cache cache;
  private final Tally tally;
  private final SharedRecords shared;
  private final Sightings sightings = new Sightings();
  private Map<Hash, Page> touched = new LinkedHashMap<>();
  private SerialMap<Table> tables = new SerialMap<>();
  private List<Page> changedRoots = new ArrayList<>();
  private List<Page> deleted = new ArrayList<>();
  private long firstSerial = Long.MAX_VALUE;
  private long ticksMax = Long.MAX_VALUE;

  Pager(Records records, Cache cache, Tally tally) {
    this.records = records;
    this.cache = cache;
    this.tally = tally;
    this.shared = new SharedRecords(records, cache, tally);
  }

  SharedRecords shared() {
    return shared;
  }

  Sightings sightings() {
    return sightings;
  }

  /** Begins a cut. No table of a serial from this one on has been stored. */
  void begin(long nextSerial) {
    release();
    firstSerial = nextSerial;
  }

  /** Ends a cut, and forgets the changes that were not committed. */
  void end() {
    release();
    firstSerial = Long.MAX_VALUE;
  }

  /** Has a load fault once the ticks pass so many more. Nothing may change meanwhile. */
  void limitLoads(long moreTicks) {
    ticksMax = tally.ticks + moreTicks;
  }

  void unlimitLoads() {
    ticksMax = Long.MAX_VALUE;
  }

  Table table(long serial) {
    Table table = tables.get(serial);
    if (table == null) {
      Hash key = Family.TABLE.key(serial);
      table = new Table(this, serial >= firstSerial ? empty(key) : touch(key, true));
      tables.put(serial, table);
    }
    return table;
  }

  /** A table that goes by something other than a serial. */
  Table table(Hash rootKey) {
    return new Table(this, touch(rootKey, true));
  }

  Page page(Hash key) {
    tally.ticks += VISIT_TICKS;
    return touch(key, false);
  }

  /** Starts reading the records that are not at hand. It counts for nothing. */
  void prefetch(List<Hash> keys) {
    records.prefetch(
        keys.stream().filter(it -> !cache.has(it) && !touched.containsKey(it)).toList());
  }

  void countVisit() {
    tally.ticks += VISIT_TICKS;
  }

  Page newPage() {
    Page page = empty(Family.PAGE.key(tally.nextRecord++));
    page.isDirty = true;
    return page;
  }

  /** Notes that a page is about to change. */
  void change(Page page, Page root) {
    if (!page.isDirty) {
      page.isDirty = true;
      // Most new tables are empty again when their run ends. Otherwise their terms have paid.
      boolean isFleeting = page.record == null && Family.TABLE.hasNumbered(page.key);
      tally.ticks += isFleeting ? 0 : Cost.ofWriting(page.weight);
      tally.pagesUsed += isFleeting ? 0 : 1;
    }
    if (!root.hasChanges) {
      root.hasChanges = true;
      changedRoots.add(root);
    }
  }

  /** Stores every table that has changed. */
  void commit() {
    List<Page> roots = changedRoots;
    changedRoots = new ArrayList<>();
    roots.forEach(root -> new Table(this, root).commit());
    deleted.forEach(this::erase);
    deleted = new ArrayList<>();
    shared.commit();
  }

  void store(Page page, Page root) {
    page.isDirty = false;
    page.weight = page.weigh();
    if (page.size() == 0) {
      if (page.record != null) {
        sightings.noteWhole(root.key, List.of());
      }
      erase(page);
      return;
    }
    RecordWriter writer = new RecordWriter(shared);
    byte[] record = writer.write(page);
    if (!Arrays.equals(record, page.record)) {
      records.put(page.key, record, page.record == null);
      page.record = record;
      page.references = shared.replace(page.references, writer, sightings.in(root.key));
    }
    if (page.key.equals(root.key) && page.isLeaf && !page.holdsLongStack()) {
      sightings.noteWhole(root.key, writer.hashes());
    } else {
      sightings.noteGrown(root.key);
    }
    sightings.in(root.key).accept(writer.hashes());
  }

  void delete(Page page) {
    deleted.add(page);
    touched.remove(page.key);
  }

  /** Reads the terms of every record, and keeps nothing. */
  void forEachStored(Consumer<Stored> action) {
    for (byte[] record : records.all()) {
      if (Frame.of(record).type() == RecordType.PAGE) {
        for (Object value : read(Hash.ZERO, record).values) {
          if (value instanceof Stored stored) {
            action.accept(stored);
          }
        }
        release();
      }
    }
  }

  private void erase(Page page) {
    if (page.record != null) {
      records.remove(page.key);
      page.references.forEach(shared::release);
      page.record = null;
      page.references = List.of();
    }
  }

  private Page empty(Hash key) {
    Page page = new Page(key);
    touched.put(key, page);
    return page;
  }

  private Page touch(Hash key, boolean mayBeAbsent) {
    Page page = touched.get(key);
    if (page != null) {
      return page;
    }
    if (firstSerial == Long.MAX_VALUE && touched.size() > IDLE_PAGES_MAX) {
      release();
    }
    page = (Page) cache.take(key);
    if (page == null) {
      byte[] record = mayBeAbsent ? records.get(key) : records.require(key);
      page = record == null ? new Page(key) : read(key, record);
    }
    touched.put(key, page);
    page.references.forEach(shared::touch);
    tally.ticks += Cost.ofReading(page.weight);
    tally.pagesUsed++;
    if (tally.ticks > ticksMax) {
      throw new Fault(Fault.Reason.WORK_LIMIT, TOO_MUCH);
    }
    return page;
  }

  private Page read(Hash key, byte[] record) {
    Frame frame = Frame.of(record);
    Page page = new Page(key);
    new RecordReader(frame, shared::get).read(page);
    page.record = record;
    page.references = frame.references();
    page.weight = page.weigh();
    return page;
  }

  private void release() {
    for (Page page : touched.values()) {
      // That a table is absent is worth knowing, unless it is that of a run which left nothing.
      boolean isOfUse =
          page.record != null || !Family.TABLE.hasNumbered(page.key) || page.key.w3() < firstSerial;
      if (isOfUse && !page.isDirty && !page.holdsLongStack()) {
        page.hasChanges = false;
        page.takeChangedChildren();
        cache.put(page.key, page);
      }
    }
    touched = new LinkedHashMap<>();
    tables = new SerialMap<>();
    changedRoots = new ArrayList<>();
    deleted = new ArrayList<>();
    sightings.clear();
    shared.release();
    cache.trim();
  }
}

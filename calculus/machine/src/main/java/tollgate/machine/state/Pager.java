package tollgate.machine.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Records.Family;
import tollgate.machine.value.Fault;
import tollgate.machine.value.WorkingSet;
import tollgate.machine.value.WorkingSet.Unpacked;

/**
 * Loads and stores the pages of tables. A page stays decoded only for the cut that touches it: to
 * decode a record again is quicker than to find its objects in cold memory, and leaves the
 * collector nothing to copy.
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
  static final long SHELVED_RUNS = -7;
  static final long SHELVED_TURNS = -8;
  static final long SHELVED_IDS = -9;
  static final long SHELVED_PAYERS = -10;
  static final long IMPORTERS = -11;
  static final long MIDWAY = -12;
  static final long FREE_LABELS = -13;
  static final long WAYS_OUT = -14;
  static final long PAID_WAYS_OUT = -15;
  static final long USED_WAYS_OUT = -16;

  static final String TOO_MUCH = "one activation may not read so much of the state";

  private static final int VISIT_TICKS = 4;

  /** Decoding values and building the parts of quotes count as work, each time. */
  private static final Gate CHARGES_UNPACKING = Gate.since(5);

  /** Enough to decode any data that may be loaded. */
  private static final int UNPACKING_PER_LOAD = 4;

  /** A page's programs count as it is read, up to 192 KiB. That leaves a search room for more. */
  private static final long PAGE_PROGRAMS_TICKS_MAX = 1_600_000;

  /** Between cuts, pages are let go whenever so many have been read, or so much. */
  private static final int IDLE_PAGES_MAX = 256;

  private static final long IDLE_TICKS_MAX = 1 << 21;

  private final Records records;
  private final Tally tally;
  private final SharedRecords shared;
  private final Programs programs;
  private final boolean namesLoadOnUse;
  private final WorkingSet workingSet;
  private final boolean chargesUnpacking;
  private final Sightings sightings = new Sightings();
  private final Encoder scratch = new Encoder();

  /** The work of the tables that have no serial. It stays empty. */
  private final Page noWork = new Page(Hash.ZERO);

  private SerialMap<Table> tables = new SerialMap<>();
  private Map<Hash, Table> namedTables = new HashMap<>();
  private List<Table> changed = new ArrayList<>();
  private List<Page> deleted = new ArrayList<>();
  // The table that was asked for last, which most often is the next as well.
  private @Nullable Table last;
  private long lastSerial;

  private boolean readsIndexOnly;
  private int pagesRead;
  private long ticksRead;
  private long ticksMax = Long.MAX_VALUE;

  /** The part of the ticks that went into unpacking, which has a limit of its own. */
  private long unpacked;

  private long unpackedMax = Long.MAX_VALUE;

  Pager(Edition edition, Records records, Cache cache, Tally tally) {
    this.chargesUnpacking = edition.has(CHARGES_UNPACKING);
    this.workingSet = new WorkingSet(edition, this::checkUnpacking, this::countUnpacking);
    this.records = records;
    this.tally = tally;
    this.namesLoadOnUse = edition.has(ForeignCode.NAMES_LOAD_ON_USE);
    this.programs = new Programs(records, cache, this::countUse);
    this.shared = new SharedRecords(records, programs, tally);
  }

  SharedRecords shared() {
    return shared;
  }

  Programs programs() {
    return programs;
  }

  boolean namesLoadOnUse() {
    return namesLoadOnUse;
  }

  /**
   * Runs something that needs no term of the pages that it reads, and so none of their programs.
   */
  <T> T onIndexOnly(Supplier<T> work) {
    readsIndexOnly = true;
    try {
      return work.get();
    } finally {
      readsIndexOnly = false;
    }
  }

  WorkingSet workingSet() {
    return workingSet;
  }

  /** It comes before the work, so that the first term to be looked at can be of any weight. */
  void checkUnpacking() {
    if (unpacked > unpackedMax) {
      throw new Fault(Fault.Reason.WORK_LIMIT, TOO_MUCH);
    }
  }

  /** A read between cuts is no part of any rules, and always counts it. */
  void countUnpacking(long ticks) {
    if (chargesUnpacking || isIdle()) {
      tally.ticks += ticks;
      unpacked += ticks;
    }
  }

  Sightings sightings() {
    return sightings;
  }

  /** Begins a cut. No table of a serial from this one on has been stored. */
  void begin(long nextSerial) {
    release();
    tally.firstSerial = nextSerial;
  }

  /** Ends a cut, and forgets the changes that were not committed. */
  void end() {
    release();
    tally.firstSerial = Long.MAX_VALUE;
  }

  /** Has a load fault once the ticks pass so many more. Nothing may change meanwhile. */
  void limitLoads(long moreTicks) {
    ticksMax = tally.ticks - unpacked + moreTicks;
    unpackedMax = unpacked + UNPACKING_PER_LOAD * moreTicks;
  }

  void unlimitLoads() {
    ticksMax = Long.MAX_VALUE;
    unpackedMax = Long.MAX_VALUE;
  }

  Table table(long serial) {
    if (last == null || serial != lastSerial) {
      Table table = tables.get(serial);
      last = table != null ? table : open(serial);
      lastSerial = serial;
    }
    return last;
  }

  /** A table by the key of its root, which may be other than a serial's. */
  Table table(Hash rootKey) {
    if (Family.TABLE.hasNumbered(rootKey)) {
      return table(rootKey.w3());
    }
    Table table = namedTables.get(rootKey);
    if (table == null) {
      releaseIfIdle();
      table = new Table(this, read(rootKey, records.get(rootKey)), noWork);
      namedTables.put(rootKey, table);
      checkLoads();
    }
    return table;
  }

  /** Loads a page that is not a root. It is handed over even if that then faults. */
  void load(long number, Consumer<Page> owner) {
    Hash key = Family.PAGE.key(number);
    owner.accept(read(key, records.require(key)));
    checkLoads();
  }

  /** Starts reading some records. It counts for nothing. */
  void prefetch(List<Hash> keys) {
    records.prefetch(keys);
  }

  void countVisit() {
    tally.ticks += VISIT_TICKS;
  }

  Page newPage() {
    Page page = new Page(Family.PAGE.key(tally.nextRecord++));
    page.isDirty = true;
    return page;
  }

  /** Notes that a page is about to change. */
  void change(Page page) {
    if (!page.isDirty) {
      page.isDirty = true;
      // Most new tables are empty again when their run ends. Otherwise their terms have paid.
      boolean isFleeting =
          page.record == null
              && (Family.TABLE.hasNumbered(page.key) || Family.WORK.hasNumbered(page.key));
      tally.ticks += isFleeting ? 0 : Cost.ofWriting(page.weight);
      tally.pagesUsed += isFleeting ? 0 : 1;
    }
  }

  void noteChanged(Table table) {
    changed.add(table);
  }

  /** Stores every table that has changed. */
  void commit() {
    List<Table> committed = changed;
    changed = new ArrayList<>();
    committed.forEach(Table::commit);
    deleted.forEach(this::erase);
    deleted = new ArrayList<>();
    shared.commit();
  }

  /** Stores a page of the table with some root. */
  void store(Page page, Hash table) {
    page.isDirty = false;
    if (page.size() == 0) {
      erase(page);
      return;
    }
    for (int at = 0; at < page.size(); at++) {
      if (page.valueAt(at) instanceof Stored stored && stored.encoded() == null) {
        RecordWriter writer = new RecordWriter(shared, scratch);
        writer.encode(stored, records);
        sightings.note(table, writer.tokens(), 1);
        shared.storeReferents(writer, tokens -> sightings.note(table, tokens, 1));
      }
    }
    Map<Hash, Integer> references = PageRecord.referencesOf(page);
    byte[] record = PageRecord.write(page, references, scratch);
    if (page.record == null || !Arrays.equals(record, page.record.get())) {
      Supplier<byte[]> kept = records.put(page.key, record, page.record == null);
      replace(page, kept, List.copyOf(references.keySet()));
    }
  }

  void delete(Page page) {
    deleted.add(page);
  }

  /** Reads the terms of every record, and keeps nothing. */
  void forEachStored(Consumer<Stored> action) {
    for (byte[] record : records.all()) {
      if (Frame.of(record).type() == RecordType.PAGE) {
        Page page = PageRecord.read(Hash.ZERO, () -> record, this);
        for (int at = 0; at < page.size(); at++) {
          if (page.valueAt(at) instanceof Stored stored) {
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
      replace(page, null, List.of());
    }
  }

  private void replace(Page page, @Nullable Supplier<byte[]> record, List<Hash> references) {
    if (!references.equals(page.references)) {
      page.references.forEach(shared::release);
      references.forEach(shared::hold);
    }
    if (Family.WORK.hasNumbered(page.key)) {
      tally.tablesWithWork += (record == null ? 0 : 1) - (page.record == null ? 0 : 1);
    }
    page.record = record;
    page.references = references;
    page.weight = page.weigh();
  }

  private Table open(long serial) {
    Hash termsKey = Family.TABLE.key(serial);
    Hash workKey = Family.WORK.key(serial);
    boolean isOld = serial < tally.firstSerial;
    releaseIfIdle();
    Page terms = isOld ? read(termsKey, records.get(termsKey)) : new Page(termsKey);
    byte[] work = isOld && tally.tablesWithWork > 0 ? records.get(workKey) : null;
    Table table = new Table(this, terms, work == null ? new Page(workKey) : read(workKey, work));
    tables.put(serial, table);
    if (isOld) {
      checkLoads();
    }
    return table;
  }

  private Page read(Hash key, byte @Nullable [] record) {
    Page page = record == null ? new Page(key) : PageRecord.read(key, hold(key, record), this);
    long start = tally.ticks;
    long programTicks = readsIndexOnly ? 0 : PAGE_PROGRAMS_TICKS_MAX;
    shared.touch(page.references, namesLoadOnUse ? programTicks : Long.MAX_VALUE);
    tally.ticks += Cost.ofReading(page.weight);
    tally.pagesUsed++;
    pagesRead++;
    ticksRead += tally.ticks - start;
    return page;
  }

  /** A heavy page's bytes may be let go, and read again. */
  private Supplier<byte[]> hold(Hash key, byte[] record) {
    return record.length <= Records.LIGHT_BYTES || records.hasChanged(key)
        ? () -> record
        : workingSet.keep(fetched(record), () -> fetched(records.original(key)));
  }

  private static Unpacked<byte[]> fetched(byte[] record) {
    return new Unpacked<>(record, record.length, Cost.ofReading(record.length));
  }

  private boolean isIdle() {
    return tally.firstSerial == Long.MAX_VALUE;
  }

  private void countUse(Hash program) {
    long before = tally.ticks;
    if (namesLoadOnUse && shared.touchProgram(program, Long.MAX_VALUE) && tally.ticks > before) {
      ticksRead += tally.ticks - before;
      checkLoads();
    }
  }

  private void checkLoads() {
    if (tally.ticks - unpacked > ticksMax) {
      throw new Fault(Fault.Reason.WORK_LIMIT, TOO_MUCH);
    }
  }

  private void releaseIfIdle() {
    if (isIdle() && (pagesRead > IDLE_PAGES_MAX || ticksRead > IDLE_TICKS_MAX)) {
      release();
    }
  }

  private void release() {
    last = null;
    tables = new SerialMap<>();
    namedTables = new HashMap<>();
    changed = new ArrayList<>();
    deleted = new ArrayList<>();
    pagesRead = 0;
    ticksRead = 0;
    workingSet.clear();
    sightings.take();
    records.forgetFetched();
    shared.release();
  }
}

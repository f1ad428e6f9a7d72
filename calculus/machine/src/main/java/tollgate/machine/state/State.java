package tollgate.machine.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.edition.Edition;
import tollgate.machine.state.TableKey.Part;
import tollgate.machine.value.Author;
import tollgate.machine.value.Code;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Stack;

/**
 * The terms and their indexes. It may be read at any time, and changed between {@link #begin} and
 * either {@link #finish} or {@link #undo}.
 */
public final class State {
  private static final Hash COUNTERS_KEY = Records.Family.COUNTERS.key(0);

  private final Edition edition;
  private final Tally tally = new Tally();
  private final Records records;
  private final Pager pager;
  private final Terms terms;
  private final Space space;
  private final Agenda agenda;
  private final Directory directory;
  private final References references;
  private final Made made;
  private final Importers importers;
  private final Held held;
  private final Storage storage;
  private final Reserves reserves;

  /** The terms since the last commit. Those from an index on have yet to have their names filed. */
  private List<Stored> added = new ArrayList<>();

  private int indexed;
  private SerialMap<Run> touchedRuns = new SerialMap<>();
  private Counters counters = Counters.GENESIS;
  private byte @Nullable [] countersRecord;
  private long nextSerial;

  /** Reads the counters, the journal of held tokens and the open runs, and nothing else. */
  public State(Edition edition, RecordSource source, long cacheBytes) {
    this.edition = edition;
    records = new Records(source);
    pager = new Pager(edition, records, new Cache(cacheBytes), tally);
    terms = new Terms(pager);
    space = new Space(edition, pager, terms);
    agenda = new Agenda(edition, pager, terms, tally, this::touch);
    directory = new Directory(pager, terms);
    references = new References(edition, pager, terms, tally);
    made = new Made(pager, terms);
    importers = new Importers(pager);
    held = new Held(pager, records, tally);
    storage = new Storage(edition, terms, tally);
    reserves = new Reserves(edition, pager, tally);
    countersRecord = records.get(COUNTERS_KEY);
    readCounters();
    held.restore();
    for (var runs = pager.table(Pager.RUNS).from(Part.KEPT.first(), 0); runs.hasNext(); ) {
      Stored stored = (Stored) runs.next().value();
      Run run = (Run) stored.term();
      storage.noteStored(run, stored.depositOrNone());
      agenda.add(run);
    }
  }

  /** The rules in force. */
  public Edition edition() {
    return edition;
  }

  public Space space() {
    return space;
  }

  public Agenda agenda() {
    return agenda;
  }

  public Directory directory() {
    return directory;
  }

  public Storage storage() {
    return storage;
  }

  public Reserves reserves() {
    return reserves;
  }

  public References references() {
    return references;
  }

  public Made made() {
    return made;
  }

  public Importers importers() {
    return importers;
  }

  public Held held() {
    return held;
  }

  public Intents intents() {
    return pager.shared().intents();
  }

  public @Nullable Code storedCode(Hash programHash) {
    return pager.programs().find(programHash);
  }

  public Code codeOf(VerifiedProgram program) {
    return pager.programs().codeOf(program);
  }

  /** The counters as the last cut left them. */
  public Counters counters() {
    return counters;
  }

  /** The serial that {@link #takeSerial} gives next. */
  public long nextSerial() {
    return nextSerial;
  }

  public long takeSerial() {
    return nextSerial++;
  }

  /** The tokens in all terms and deposits. */
  public long heldTokens() {
    return tally.heldTokens;
  }

  /** This cut's work of loading and storing. A term that is used up again takes its part back. */
  public long ticks() {
    return tally.ticks;
  }

  /**
   * What the disk adds to {@link #ticks}: for large values, and for every page once most of the
   * state is not in memory.
   */
  public long diskTicks() {
    return tally.bulkBytes * Cost.BULK_BYTE_TICKS
        + (isCold() ? tally.pagesUsed * Cost.COLD_PAGE_TICKS : 0);
  }

  /** Whether it keeps so much that most of it is not in a validator's memory. */
  public boolean isCold() {
    return counters.usage().keptUnits() > Tariff.units(Cost.WARM_BYTES_MAX);
  }

  /** Runs something that changes nothing, and has it fault if its loads take more than so much. */
  public <T extends @Nullable Object> T withLoadsUpTo(long ticks, Supplier<T> reading) {
    pager.limitLoads(ticks);
    try {
      return reading.get();
    } finally {
      pager.unlimitLoads();
    }
  }

  /** Whether a fault is that of {@link #withLoadsUpTo}. */
  public static boolean isOfLoads(Fault fault) {
    return fault.detail().equals(Pager.TOO_MUCH);
  }

  /** The tasks that have come since the last commit, are still waiting, and have no deposit. */
  public List<Task> newTasks() {
    agenda.queues().fileAll();
    List<Task> tasks = new ArrayList<>();
    for (Stored stored : added) {
      if (!stored.isGone && stored.deposit() == null && stored.term() instanceof Task task) {
        tasks.add(task);
      }
    }
    return tasks;
  }

  /** What {@link #isStored} would say after a commit, which a dry run cannot undo. */
  public boolean wouldStore(Author author) {
    return added.stream().anyMatch(it -> !it.isGone && ForeignCode.refersTo(it.term(), author));
  }

  /** Whether a committed term refers to the code or names of one of this cut's deployments. */
  public boolean isStored(Author author) {
    return pager.shared().isStored(author);
  }

  /** The serials of the deployments that have ceased to be stored since this was last asked. */
  public List<Long> takeReleasedAuthors() {
    return pager.shared().takeReleasedAuthors();
  }

  /** Reads every term and its deposit from the records, in no particular order. */
  public void forEachTerm(BiConsumer<Term, Stack> action) {
    pager.forEachStored(stored -> action.accept(stored.term(), stored.depositOrNone()));
  }

  /** Offers the terms of the tables in which a purse's tokens were seen, while more are wanted. */
  public void searchNear(Hash purse, BiPredicate<Term, Stack> wantsMore) {
    for (Hash root : held.tablesOf(purse)) {
      for (Part part : List.of(Part.SOLE, Part.TASK, Part.KEPT, Part.OWNED)) {
        for (Iterator<Table.Entry> all = pager.table(root).from(part.first(), 0); all.hasNext(); ) {
          if (all.next().value() instanceof Stored stored
              && !wantsMore.test(stored.term(), stored.depositOrNone())) {
            return;
          }
        }
      }
    }
  }

  /** Begins a cut or a dry run. */
  public void begin() {
    pager.begin(nextSerial);
    reserves.begin(nextSerial);
    tally.ticks = 0;
    tally.pagesUsed = 0;
    tally.bulkBytes = 0;
  }

  /** Goes on with a cut that has changed nothing yet, after a dry run in its midst. */
  public void resume(long ticks) {
    begin();
    tally.ticks = ticks;
  }

  public long clockMs() {
    return tally.clockMs;
  }

  /** The first serial that was taken at that time. */
  public long clockSerial() {
    return tally.clockSerial;
  }

  public void setClock(long timeMs, long serial) {
    tally.clockMs = timeMs;
    tally.clockSerial = serial;
  }

  public void add(Term term) {
    countStoring(term, 1);
    if (term instanceof Run run) {
      agenda.add(run);
      touchedRuns.put(run.serial(), run);
      return;
    }
    Stored stored = new Stored(term, null, pager.namesLoadOnUse());
    stored.isNew = true;
    stored.isIndexed = false;
    added.add(stored);
    if (term instanceof Task task) {
      agenda.queues().add(task, stored);
    } else {
      terms.put(stored);
    }
    file(term, true);
    storage.noteAdded(term);
  }

  public void remove(Term term) {
    if (term instanceof Run run) {
      agenda.remove(run);
      if (touchedRuns.remove(run.serial()) != null) {
        countStoring(run, -1);
      }
      if (run.isStored) {
        terms.remove(run);
      }
      return;
    }
    Stored stored = term instanceof Task task ? agenda.queues().remove(task) : terms.remove(term);
    stored.isGone = true;
    if (stored.isNew) {
      countStoring(term, -1);
    }
    file(term, false);
    if (stored.isIndexed) {
      references.file(term, false);
    }
    storage.noteRemoved(stored);
  }

  /** Has an open run stored again, since it changed. This cannot be undone. */
  public void touch(Run run) {
    if (touchedRuns.get(run.serial()) == null) {
      touchedRuns.put(run.serial(), run);
      countStoring(run, 1);
    }
  }

  /** Leaves in memory only so many of the runs that wait for room: those whose turns come first. */
  public void shelveRunsPast(int countMax) {
    while (agenda.runsShortOfRoom() > countMax) {
      Run run = agenda.lastShortOfRoom();
      Stack deposit = storage.depositOf(run);
      remove(run);
      agenda.shelved().add(run, deposit);
    }
  }

  /** Files new tasks, and the names in new terms. It is put off, since most are used up at once. */
  public void indexNames() {
    agenda.queues().fileAll();
    int kept = indexed;
    for (int at = indexed; at < added.size(); at++) {
      Stored stored = added.get(at);
      if (!stored.isGone) {
        stored.isIndexed = true;
        references.file(stored.term(), true);
        added.set(kept++, stored);
      }
    }
    while (added.size() > kept) {
      added.removeLast();
    }
    indexed = kept;
  }

  /** Turns the changes so far into records. */
  public void commit() {
    indexNames();
    added.forEach(stored -> stored.isNew = false);
    for (Run run : touchedRuns.values()) {
      Stack deposit = storage.depositOf(run);
      terms.put(new Stored(run, deposit));
      storage.noteStored(run, deposit);
    }
    pager.commit();
    startAfresh();
  }

  /** Ends a cut, and returns the records that it writes or, as null, removes. */
  public Map<Hash, @Nullable Written> finish(Counters next) {
    commit();
    byte[] record = tally.write(next.write(RecordType.COUNTERS.begin())).toArray();
    boolean isAsAtGenesis =
        countersRecord == null && next.equals(Counters.GENESIS) && tally.clockMs == 0;
    if (!isAsAtGenesis && !Arrays.equals(record, countersRecord)) {
      records.put(COUNTERS_KEY, record, countersRecord == null);
      countersRecord = record;
    }
    counters = next;
    references.forgetChanges();
    pager.end();
    return records.takeChanges();
  }

  /** Ends a dry run, which has committed nothing and changed no older run. */
  public void undo() {
    touchedRuns.values().forEach(agenda::remove);
    readCounters();
    agenda.queues().undo();
    storage.undo();
    references.forgetChanges();
    startAfresh();
    pager.end();
  }

  /** Begins a migration. */
  void beginAt(long serial) {
    begin();
    nextSerial = serial;
  }

  /** Adds a term that is counted already. */
  void load(Term term, Stack deposit) {
    add(term);
    agenda.queues().fileAll();
    storage.takeArrivals();
    if (term.units() > 0 || deposit.tokens() > 0) {
      storage.put(term, deposit);
    }
  }

  private void countStoring(Term term, int sign) {
    long bytes = Cost.bytesOf(term);
    tally.ticks += sign * Cost.ofTerm(term, bytes);
    tally.bulkBytes += sign * Cost.bulkOf(bytes);
  }

  private void readCounters() {
    Decoder body =
        countersRecord == null
            ? new Decoder(new Tally().write(Counters.GENESIS.write(new Encoder())).toArray())
            : Frame.of(countersRecord).body();
    counters = Counters.read(body, false);
    tally.read(body);
    nextSerial = counters.nextSerial();
  }

  /** New ones, since clearing costs as much as the largest cut that they ever held. */
  private void startAfresh() {
    added = new ArrayList<>();
    indexed = 0;
    touchedRuns = new SerialMap<>();
  }

  private void file(Term term, boolean isAdded) {
    tally.heldTokens += isAdded ? term.tokens() : -term.tokens();
    switch (term) {
      case Message message -> space.file(message, isAdded);
      case Continuation continuation -> {
        space.file(continuation, isAdded);
        agenda.queues().midway().file(continuation, isAdded);
      }
      case Term.Timer timer -> space.timetable().file(timer, isAdded);
      case Term.Published published -> directory.file(published, isAdded);
      case Term.Retired retired -> directory.file(retired, isAdded);
      case Term.Registered registered -> directory.file(registered, isAdded);
      case Term.Suspect suspect -> references.fileSuspect(suspect, isAdded);
      case Task _, Run _, Term.Exposed _, Term.Placeholder _ -> {}
    }
    Run maker = term instanceof Task || term.run() == Term.NO_RUN ? null : agenda.run(term.run());
    // Until a run has made a name, nothing that it makes can be its garbage, or lead to any.
    if (maker != null && (maker.namesMade() > 0 || term instanceof Term.Exposed)) {
      made.file(maker, term, isAdded);
    }
  }
}

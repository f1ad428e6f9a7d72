package tollgate.machine.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.value.Author;
import tollgate.machine.value.Stack;

/** The terms and their indexes, and how they differ from the last commit. */
public final class State {
  private static final int FLEETING_MAX = 8;

  /** A cut commits twice, so this is some eight minutes under load. */
  public static final int HOLDERS_IDLE_COMMITS_MAX = 20_000;

  private final Space space = new Space();
  private final Agenda agenda = new Agenda();
  private final Directory directory = new Directory();
  private final References references = new References();
  private final Records records = new Records(references);
  private final Storage storage = new Storage();

  /** New tasks that only the agenda knows of. Most are done before anything else needs to. */
  private final List<Task> fleeting = new ArrayList<>();

  private Map<Long, Term> added = new LinkedHashMap<>();
  private Map<Long, Term> removed = new LinkedHashMap<>();
  private Counters committed = Counters.GENESIS;
  private long nextSerial;
  private long heldTokens;
  private long writeTicks;

  /** It changes no result and costs every cut, so it is kept only while someone asks. */
  private @Nullable Holders holders;

  private int holdersIdleCommits;

  public State() {
    this(Counters.GENESIS.nextSerial());
  }

  State(long nextSerial) {
    this.nextSerial = nextSerial;
  }

  /** Rebuilds a state from all its records, in any order. */
  public static State restore(Iterable<byte[]> recordBytes) {
    Restoration found = new Restoration(recordBytes, RecordType.VERSION);
    State state = new State(found.counters().nextSerial());
    found.terms().forEach(term -> state.load(term, found.depositOf(term)));
    found.checkAgainst(state.commit(found.counters()));
    state.references.takeChanged();
    return state;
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

  /** The tasks that have come since the last commit, and are still waiting. */
  public List<Task> newTasks() {
    enterFleeting();
    List<Task> tasks = new ArrayList<>();
    for (Term term : added.values()) {
      if (term instanceof Task task && !storage.isCounted(task)) {
        tasks.add(task);
      }
    }
    return tasks;
  }

  /** Whether nothing that came since the last commit could keep a program. */
  public boolean hasNoNewTerms() {
    enterFleeting();
    return added.values().stream()
        .allMatch(term -> term instanceof Term.Placeholder || term instanceof Term.Retired);
  }

  /** Whether a committed term refers to a deployment's code or names. */
  public boolean isStored(Author author) {
    return records.isStored(author);
  }

  /** The deployments that have ceased to be stored since this was last asked. */
  public List<Hash> takeReleasedAuthors() {
    return records.takeReleasedAuthors();
  }

  public References references() {
    return references;
  }

  /** Whether a committed term has been removed since. */
  public boolean isRemoved(Term term) {
    return removed.containsKey(term.serial());
  }

  /** The counters as last committed. */
  public Counters counters() {
    return committed;
  }

  /** The serial that {@link #takeSerial} gives next. */
  public long nextSerial() {
    return nextSerial;
  }

  public long takeSerial() {
    return nextSerial++;
  }

  /** The tokens in all terms. */
  public long heldTokens() {
    enterFleeting();
    return heldTokens + storage.tokens();
  }

  /** The work of storing the changes since the last commit. What is used up again costs none. */
  public long writeTicks() {
    return writeTicks;
  }

  /** The committed terms, in no particular order. */
  public Collection<Term> terms() {
    return records.terms();
  }

  /** Committed terms in no order, some twice, among which are all that hold a purse's tokens. */
  public Iterator<Term> mayHold(Hash purse) {
    if (holders == null) {
      holders = new Holders();
      for (Term term : terms()) {
        holders.add(term, storage.depositOf(term));
      }
    }
    holdersIdleCommits = 0;
    return holders.of(purse);
  }

  /** Adds a term that is counted already. */
  void load(Term term, Stack deposit) {
    add(term);
    enterFleeting();
    storage.takeArrivals();
    storage.put(term, deposit);
  }

  public void add(Term term) {
    writeTicks += Cost.ofRecord(term);
    if (term instanceof Task task) {
      if (fleeting.size() == FLEETING_MAX) {
        enterFleeting();
      }
      agenda.add(task);
      fleeting.add(task);
    } else {
      index(term);
      storage.noteAdded(term);
      added.put(term.serial(), term);
    }
  }

  public void remove(Term term) {
    for (int i = 0; i < fleeting.size(); i++) {
      if (fleeting.get(i).serial() == term.serial()) {
        agenda.remove(fleeting.remove(i));
        writeTicks -= Cost.ofRecord(term);
        return;
      }
    }
    unindex(term);
    storage.noteRemoved(term);
    if (added.remove(term.serial()) == null) {
      removed.put(term.serial(), term);
      writeTicks += Cost.RECORD_TICKS;
    } else {
      writeTicks -= Cost.ofRecord(term);
    }
  }

  /** Has an open run stored again, since it changed. This cannot be undone. */
  public void touch(Run run) {
    if (added.putIfAbsent(run.serial(), run) == null) {
      removed.put(run.serial(), run);
      writeTicks += Cost.ofRecord(run);
    }
  }

  /** Goes back to the last commit. */
  public void undo() {
    enterFleeting();
    // Newest first, since a run's tasks must leave before it does.
    List.copyOf(added.values()).reversed().forEach(this::unindex);
    removed.values().forEach(this::index);
    nextSerial = committed.nextSerial();
    storage.undo();
    startAfresh();
  }

  /** Makes the changes final, and returns the records that they write or, as null, remove. */
  public Map<Hash, byte @Nullable []> commit(Counters counters) {
    enterFleeting();
    if (holders != null && ++holdersIdleCommits > HOLDERS_IDLE_COMMITS_MAX) {
      holders = null;
    }
    if (holders != null) {
      for (Term term : removed.values()) {
        holders.remove(term, storage.committedDepositOf(term));
      }
      for (Term term : added.values()) {
        holders.add(term, storage.depositOf(term));
      }
    }
    Map<Hash, byte @Nullable []> changes = records.apply(added.values(), removed.keySet(), storage);
    if (!counters.equals(committed)) {
      changes.put(Counters.KEY, counters.toRecord());
    }
    committed = counters;
    startAfresh();
    return changes;
  }

  /** New maps, since clearing one costs as much as the largest cut that it ever held. */
  private void startAfresh() {
    storage.commit();
    space.closeEmptied();
    writeTicks = 0;
    added = new LinkedHashMap<>();
    removed = new LinkedHashMap<>();
  }

  private void enterFleeting() {
    for (int i = 0; i < fleeting.size(); i++) {
      count(fleeting.get(i), 1);
      added.put(fleeting.get(i).serial(), fleeting.get(i));
    }
    fleeting.clear();
  }

  private void count(Term term, int sign) {
    heldTokens += sign * term.tokens();
  }

  private void index(Term term) {
    count(term, 1);
    switch (term) {
      case Task task -> agenda.add(task);
      case Message message -> space.add(message);
      case Continuation continuation -> space.add(continuation);
      case Run run -> agenda.add(run);
      case Term.Timer timer -> space.add(timer);
      case Term.Published published -> directory.add(published);
      case Term.Retired retired -> directory.add(retired);
      case Term.Registered registered -> directory.add(registered);
      case Term.Placeholder it -> directory.add(it);
      case Term.Exposed _ -> {}
      case Term.Suspect suspect -> references.add(suspect);
    }
    Run maker = makerOf(term);
    if (maker != null) {
      maker.file(term, true);
    }
  }

  private void unindex(Term term) {
    count(term, -1);
    switch (term) {
      case Task task -> agenda.remove(task);
      case Message message -> space.remove(message);
      case Continuation continuation -> space.remove(continuation);
      case Run run -> agenda.remove(run);
      case Term.Timer timer -> space.remove(timer);
      case Term.Published published -> directory.remove(published);
      case Term.Retired retired -> directory.remove(retired);
      case Term.Registered registered -> directory.remove(registered);
      case Term.Placeholder it -> directory.remove(it);
      case Term.Exposed _ -> {}
      case Term.Suspect suspect -> references.remove(suspect);
    }
    Run maker = makerOf(term);
    if (maker != null) {
      maker.file(term, false);
    }
  }

  private @Nullable Run makerOf(Term term) {
    return term instanceof Task || term.run() == Term.NO_RUN ? null : agenda.run(term.run());
  }
}

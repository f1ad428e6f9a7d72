package tollgate.machine.state;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.machine.state.Records.Family;
import tollgate.machine.state.TableKey.Part;
import tollgate.machine.state.Term.Placeholder;

/**
 * Where each term lives. All that belongs to one deployment is in one table, its <em>home</em>,
 * with the indexes over it, so that a call to a small contract reads and writes one record.
 */
final class Terms {
  private static final List<Part> BY_SERIAL = List.of(Part.OWNED, Part.KEPT, Part.TASK);

  private final Pager pager;

  Terms(Pager pager) {
    this.pager = pager;
  }

  /** The table that an index entry names for a term. */
  static long homeOf(Term term) {
    return switch (term) {
      case Message message -> message.port().owner();
      case Term.Timer timer -> timer.message().port().owner();
      case Continuation parked -> parked.author().serial();
      case Task _, Term.Exposed _ -> term.run();
      case Term.Published published -> published.name().owner().serial();
      case Term.Retired retired -> retired.author();
      case Term.Suspect _ -> Pager.SUSPECTS;
      case Run _ -> Pager.RUNS;
      case Term.Registered _, Placeholder _ -> Pager.LOOSE;
    };
  }

  /** The term that an index entry points to. */
  Term find(long home, long serial) {
    return stored(home, serial).term();
  }

  /** The same, before it is decoded. */
  Stored stored(long home, long serial) {
    Table table = pager.table(home);
    for (Part part : BY_SERIAL) {
      if (table.get(part.at(serial)) instanceof Stored stored) {
        return stored;
      }
    }
    throw new IllegalStateException("an index outlived term " + serial);
  }

  Task task(long run, long serial) {
    Object stored = pager.table(run).get(Part.TASK.at(serial));
    return (Task) ((Stored) Objects.requireNonNull(stored, "a queue outlived its task")).term();
  }

  /** A term's entry, whose page will be stored again. */
  Stored toChange(Term term) {
    Stored stored = (Stored) Objects.requireNonNull(tableOf(term).get(keyOf(term)), "no such term");
    put(stored);
    return stored;
  }

  void put(Stored stored) {
    tableOf(stored.term()).put(keyOf(stored.term()), stored);
  }

  Stored remove(Term term) {
    Object removed = tableOf(term).remove(keyOf(term));
    Invariant.check(removed != null, "a term is removed only once");
    return (Stored) Objects.requireNonNull(removed);
  }

  @Nullable Placeholder placeholder(Placeholder.Subject subject) {
    return tableOf(subject).get(keyOf(subject)) instanceof Stored stored
        ? (Placeholder) stored.term()
        : null;
  }

  private Table tableOf(Term term) {
    return term instanceof Placeholder it ? tableOf(it.subject()) : pager.table(homeOf(term));
  }

  private Table tableOf(Placeholder.Subject subject) {
    return switch (subject.kind()) {
      case PROGRAM -> pager.table(subject.id().w3());
      case PURSE -> pager.table(Family.PURSE.key(subject.id()));
      case LABEL -> pager.table(Family.KEPT_LABEL.key(subject.id()));
      case OWED -> pager.table(Pager.SUSPECTS);
      case ID -> pager.table(Pager.KEPT_IDS);
    };
  }

  private static TableKey keyOf(Placeholder.Subject subject) {
    Hash id = subject.id();
    return subject.kind() == Placeholder.Kind.ID
        ? Part.SOLE.at(id.w0(), id.w1(), id.w2(), id.w3())
        : Part.SOLE.first();
  }

  private static TableKey keyOf(Term term) {
    return switch (term) {
      case Message _, Continuation _, Term.Timer _ -> Part.OWNED.at(term.serial());
      case Task _ -> Part.TASK.at(term.serial());
      case Term.Retired _ -> Part.RETIRED.first();
      case Placeholder it -> keyOf(it.subject());
      default -> Part.KEPT.at(term.serial());
    };
  }
}

package tollgate.machine.state;

import org.jspecify.annotations.Nullable;
import tollgate.machine.state.TableKey.Part;
import tollgate.machine.value.Name;

/**
 * The index of what each open run has made, which is the work list for finding its garbage. A term
 * that only one of the run's own names can wake is filed under that name, and any other as public.
 */
public final class Made {
  private static final long PUBLIC = 0;

  private final Pager pager;
  private final Terms terms;

  Made(Pager pager, Terms terms) {
    this.pager = pager;
    this.terms = terms;
  }

  public boolean isEmpty(Run run) {
    Table table = pager.table(run.serial());
    return table.first(Part.MADE.first(), 0) == null
        && table.first(Part.ESCAPED.first(), 0) == null;
  }

  /** Notes that others can reach a name of the run's, and so all that waits on it. */
  public void escape(Run run, Name name) {
    Table table = pager.table(run.serial());
    if (table.first(Part.MADE.at(keyOf(name)), 1) != null) {
      table.put(Part.ESCAPED.at(keyOf(name)), 0L);
    }
  }

  /** Takes a term off the list that others are known to reach, if there is one. */
  public @Nullable Term takeReachable(Run run) {
    Table table = pager.table(run.serial());
    Table.Entry name = table.first(Part.ESCAPED.first(), 0);
    Table.Entry next = name == null ? null : table.first(Part.MADE.at(name.key().a()), 1);
    while (name != null && next == null) {
      table.remove(name.key());
      name = table.first(Part.ESCAPED.first(), 0);
      next = name == null ? null : table.first(Part.MADE.at(name.key().a()), 1);
    }
    Term term = termOf(next != null ? next : table.first(Part.MADE.at(PUBLIC), 1));
    if (term != null) {
      file(run, term, false);
    }
    return term;
  }

  /** Any term that is still on the list. */
  public @Nullable Term first(Run run) {
    return termOf(pager.table(run.serial()).first(Part.MADE.first(), 0));
  }

  /** A term that comes back once the search has begun was taken by another run, so it is public. */
  void file(Run run, Term term, boolean isAdded) {
    if (isAdded && run.stage().compareTo(Run.Stage.MARKING) > 0) {
      return;
    }
    Table table = pager.table(run.serial());
    long home = Terms.homeOf(term);
    boolean isOpen = run.stage() == Run.Stage.OPEN;
    boolean isPrivate = isPrivate(term, run);
    if (!isPrivate || !isOpen) {
      table.file(Part.MADE.at(PUBLIC, term.serial()), home, isAdded);
    }
    for (int i = 0; isPrivate && (isOpen || !isAdded) && i < term.ports().size(); i++) {
      Name anchor = term.ports().get(i).anchor();
      if (anchor != null) {
        table.file(Part.MADE.at(keyOf(anchor), term.serial()), home, isAdded);
      }
    }
  }

  private @Nullable Term termOf(Table.@Nullable Entry entry) {
    return entry == null ? null : terms.find(entry.number(), entry.key().b());
  }

  private static long keyOf(Name name) {
    return name.index() + 1;
  }

  private static boolean isPrivate(Term term, Run run) {
    if (!(term instanceof Message) && !(term instanceof Continuation c && !c.hasDeadline())) {
      return false;
    }
    for (Port port : term.ports()) {
      if (port.anchor() == null || port.anchor().run() != run.serial()) {
        return false;
      }
    }
    return true;
  }
}

package tollgate.compiler;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Subterms;
import tollgate.kernel.service.Term;

/** The values in one routine that may tell how much a stack has. All that it writes to may. */
final class Counted {
  private final Set<Term> places = new HashSet<>();
  private final Set<Integer> tables = new HashSet<>();
  private final boolean calls;

  Counted(Term routine) {
    List<Term> terms = Subterms.of(routine);
    calls = terms.stream().anyMatch(Term.Call.class::isInstance);
    int known;
    do {
      known = places.size() + tables.size();
      terms.forEach(this::note);
    } while (places.size() + tables.size() > known);
  }

  boolean mayDecide(Term value) {
    return Subterms.of(value).stream().anyMatch(this::mayTell);
  }

  private void note(Term term) {
    switch (term) {
      case Term.Assign it -> places.add(it.place());
      case Term.Let it -> bind(it.binder(), it.value());
      case Term.Each it -> bind(it.binder(), it.list());
      case Term.Put it -> tables.add(it.table());
      case Term.Lookup it
          when it.mode() == Term.Lookup.Mode.TAKE || it.mode() == Term.Lookup.Mode.REMOVE ->
          tables.add(it.table());
      case Term.Scan it when it.mode() == Term.Scan.Mode.TAKE_FIRST -> tables.add(it.table());
      default -> {}
    }
  }

  private void bind(Binder binder, Term value) {
    if (mayDecide(value)) {
      FlowGraph.slotsOf(binder).map(Term.Local::new).forEach(places::add);
    }
  }

  private boolean mayTell(Term term) {
    return switch (term) {
      case Term.Apply it -> it.op().places() > 0 || it.op() == Primitive.ENDS_AT;
      case Term.Local _ -> places.contains(term);
      case Term.Cell _ -> calls || places.contains(term);
      case Term.Lookup it -> calls || tables.contains(it.table());
      case Term.Scan it -> calls || tables.contains(it.table());
      case Term.Call _, Term.Invoke _, Term.Schedule _ -> true;
      default -> false;
    };
  }
}

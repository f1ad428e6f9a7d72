package tollgate.compiler;

import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Subterms;
import tollgate.kernel.service.Term;

/**
 * The places in a routine that pay or rehome to {@code caller()}, or to a stack's home, which is as
 * a rule its giver's. It follows locals in the order of the text.
 */
final class Callers {
  private final Set<Term> places = Collections.newSetFromMap(new IdentityHashMap<>());
  private final BitSet slots = new BitSet();

  Callers(Term routine) {
    visit(routine);
  }

  /** Whether that is its last operand. */
  boolean isNamedBy(Term.Apply place) {
    return places.contains(place);
  }

  private void visit(Term term) {
    if (term instanceof Term.Each it) {
      FlowGraph.slotsOf(it.binder()).forEach(slots::clear);
    }
    Subterms.parts(term).forEach(this::visit);
    switch (term) {
      case Term.Let it -> {
        boolean isCaller = isCaller(it.value());
        FlowGraph.slotsOf(it.binder()).forEach(slot -> slots.set(slot, isCaller));
      }
      case Term.Assign(_, Term.Local(int slot), _) -> slots.clear(slot);
      case Term.Apply it when !it.operands().isEmpty() && isCaller(it.operands().getLast()) ->
          places.add(it);
      default -> {}
    }
  }

  private boolean isCaller(Term address) {
    return Terms.is(address, Primitive.CALLER)
        || Terms.is(address, Primitive.HOME)
        || (address instanceof Term.Local(int slot) && slots.get(slot));
  }
}

package tollgate.compiler;

import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Subterms;
import tollgate.kernel.service.Term;

/**
 * The places in a routine that pay or rehome to {@code caller()}, or to a stack's home, which is as
 * a rule its giver's. It follows locals in the order of the text.
 */
final class Callers {
  private final Set<Term> places = Collections.newSetFromMap(new IdentityHashMap<>());
  private final IdentityHashMap<Term, Set<Integer>> passed = new IdentityHashMap<>();
  private final BitSet slots = new BitSet();

  /** The given slots are the parameters that stand for the caller. */
  Callers(Term routine, Set<Integer> parameters) {
    parameters.forEach(slots::set);
    visit(routine);
  }

  /** Whether that is its last operand. */
  boolean isNamedBy(Term.Apply place) {
    return places.contains(place);
  }

  /** Which arguments of a call or a timer are the caller. */
  Set<Integer> passedBy(Term call) {
    return passed.getOrDefault(call, Set.of());
  }

  private Set<Integer> among(List<Term> arguments) {
    return IntStream.range(0, arguments.size())
        .filter(i -> isCaller(arguments.get(i)))
        .boxed()
        .collect(Collectors.toSet());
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
      case Term.Call it -> passed.put(it, among(it.arguments()));
      case Term.Schedule it -> passed.put(it, among(it.arguments()));
      default -> {}
    }
  }

  private boolean isCaller(Term address) {
    return Terms.is(address, Primitive.CALLER)
        || Terms.is(address, Primitive.HOME)
        || (address instanceof Term.Local(int slot) && slots.get(slot));
  }
}

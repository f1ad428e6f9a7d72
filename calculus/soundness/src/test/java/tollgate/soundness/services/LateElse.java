package tollgate.soundness.services;

import static tollgate.kernel.service.Primitive.END_AT;
import static tollgate.kernel.service.Primitive.MOVE;
import static tollgate.kernel.service.Primitive.NOW;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Subterms;
import tollgate.kernel.service.Term;

/**
 * What a timer remembers in case the end comes first. The model works out for itself what is then
 * owed, to check the machine.
 *
 * @param slots the setter's frame
 */
record LateElse(Direct code, Term.Schedule timer, List<Object> slots, Hash caller) {
  private static final Set<Primitive> MOVING_MONEY =
      EnumSet.range(Primitive.SPLIT, Primitive.ISSUED);

  boolean isOwed() {
    return timer.otherwise() != null
        && code.service().ending() != null
        && !Activation.isAbort(timer.otherwise())
        && !onlyStops(timer.otherwise());
  }

  boolean onlyTells() {
    for (Term part : parts()) {
      boolean changes =
          switch (part) {
            case Term.Apply it ->
                it.otherwise() != null
                    || MOVING_MONEY.contains(it.op())
                    || (it.op() == MOVE && !onlyStops(it));
            case Term.Fit it -> it.otherwise() != null;
            case Term.Assign _, Term.Put _, Term.Lookup _, Term.Scan _, Term.Schedule _ -> true;
            case Term.If _, Term.Each _, Term.Abort _, Term.Call _, Term.Invoke _ -> true;
            default -> part instanceof Term.AddressOf;
          };
      if (changes) {
        return false;
      }
    }
    return true;
  }

  long steps() {
    long steps = 0;
    for (Term part : parts()) {
      steps += part instanceof Term.Apply it ? Prices.steps(it.op()) : 0;
    }
    return steps;
  }

  boolean runs() {
    boolean steers =
        parts().stream()
            .anyMatch(
                it -> it instanceof Term.Return || it instanceof Term.Assign(_, Term.Local _, _));
    Routine method = code.service().methods().get(timer.method());
    boolean renews = timer.fuel() != null && reaches(method.body(), timer);
    return !usesAStackOfItsSetter() && (onlyTells() || (renews && !(steers && isFollowed(timer))));
  }

  private List<Term> parts() {
    return Subterms.of(timer.otherwise());
  }

  private boolean onlyStops(Term term) {
    if (term instanceof Term.Apply(_, Primitive op, List<Term> operands, _)) {
      boolean endReads =
          Subterms.of(code.service().ending().onEnd().body()).stream()
              .anyMatch(it -> it instanceof Term.Call || it instanceof Term.Cell);
      return op == END_AT
          ? operands.getFirst() instanceof Term.Apply time && time.op() == NOW
          : op == MOVE && !(endReads && operands.getFirst() instanceof Term.Cell);
    }
    return term instanceof Term.Block(List<Term> all)
        ? all.stream().allMatch(this::onlyStops)
        : term instanceof Term.Return(_, Term value) && value.equals(Term.UNIT);
  }

  private boolean reaches(Term from, Term to) {
    return from.equals(to)
        || Subterms.parts(from).stream().anyMatch(it -> reaches(it, to))
        || (from instanceof Term.Call it
            && reaches(code.service().methods().get(it.method()).body(), to));
  }

  /** Whether other code may run after a term, in its routine or in one that calls that. */
  private boolean isFollowed(Term term) {
    List<Routine> all =
        Stream.concat(code.service().methods().stream(), Stream.of(code.entry())).toList();
    Routine home =
        all.stream().filter(it -> Subterms.of(it.body()).contains(term)).findFirst().orElseThrow();
    return !endsWith(home.body(), term)
        || all.stream()
            .flatMap(it -> Subterms.of(it.body()).stream())
            .anyMatch(
                it ->
                    it instanceof Term.Call call
                        && all.get(call.method()).equals(home)
                        && isFollowed(call));
  }

  private static boolean endsWith(Term whole, Term last) {
    if (whole instanceof Term.Block(List<Term> all)) {
      List<Term> busy = all.stream().filter(it -> !it.equals(Term.UNIT)).toList();
      return !busy.isEmpty() && endsWith(busy.getLast(), last);
    }
    return whole instanceof Term.If it
        ? endsWith(it.then(), last) || endsWith(it.otherwise(), last)
        : whole.equals(last);
  }

  private boolean usesAStackOfItsSetter() {
    int firstOwn = parts().stream().mapToInt(LateElse::firstBoundBy).min().orElseThrow();
    return parts().stream()
        .map(it -> it instanceof Term.Assign assign ? assign.place() : it)
        .map(it -> it instanceof Term.Schedule inner ? inner.fuel() : it)
        .anyMatch(
            it ->
                it instanceof Term.Local(int slot)
                    && slot < firstOwn
                    && slots.get(slot) instanceof Values.Coins);
  }

  private static int firstBoundBy(Object node) {
    return switch (node) {
      case Term.Let it -> firstBoundBy(it.binder());
      case Term.Each it -> firstBoundBy(it.binder());
      case Binder.Bind it -> it.slot();
      case Binder.Fields it ->
          it.fields().stream().mapToInt(LateElse::firstBoundBy).min().orElse(Integer.MAX_VALUE);
      default -> Integer.MAX_VALUE;
    };
  }
}

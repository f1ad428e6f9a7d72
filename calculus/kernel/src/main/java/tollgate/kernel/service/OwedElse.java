package tollgate.kernel.service;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import tollgate.kernel.Program;

/**
 * A place that sets a timer, and whose {@code else} does more than the service's end would. Such a
 * timer cannot simply be dropped when the end comes before it.
 *
 * @param setter the routine that it stands in
 * @param onlyTells whether its {@code else} adds nothing but events to what the end does
 * @param renews whether it sets, from a stack, the timer that runs it
 * @param skipsCode whether its {@code else} may leave out other code, or change what that reads
 */
public record OwedElse(
    Term.Schedule timer, Routine setter, boolean onlyTells, boolean renews, boolean skipsCode) {
  /** Those of a checked service, but for {@code on end}, whose timers take their else at once. */
  public static List<OwedElse> in(Program program) {
    Service service = Objects.requireNonNull(program.service());
    if (service.ending() == null) {
      return List.of();
    }
    boolean endSeesCells = endSeesCells(service);
    List<Routine> routines = new ArrayList<>(service.methods());
    routines.add(Objects.requireNonNull(program.direct()).entry());
    List<BitSet> runs = new ArrayList<>();
    List<List<Term.Schedule>> timers = new ArrayList<>();
    for (Routine routine : routines) {
      BitSet itselfAndCallees = new BitSet();
      itselfAndCallees.set(runs.size());
      List<Term.Schedule> owing = new ArrayList<>(0);
      for (Term term : Subterms.of(routine.body())) {
        if (term instanceof Term.Call call) {
          itselfAndCallees.or(runs.get(call.method()));
        } else if (term instanceof Term.Schedule it
            && TimedMethods.goesOnIfUnset(it)
            && !isDoneByTheEnd(Objects.requireNonNull(it.otherwise()), endSeesCells)) {
          owing.add(it);
        }
      }
      runs.add(itselfAndCallees);
      timers.add(owing);
    }
    if (timers.stream().allMatch(List::isEmpty)) {
      return List.of();
    }
    Set<Term> followed = Returns.seen(program, true);
    List<OwedElse> all = new ArrayList<>();
    for (int i = 0; i < routines.size(); i++) {
      for (Term.Schedule it : timers.get(i)) {
        boolean renews = it.fuel() != null && runs.get(it.method()).get(i);
        List<Term> parts = Subterms.of(Objects.requireNonNull(it.otherwise()));
        boolean onlyTells = parts.stream().allMatch(x -> keepsNothing(x, endSeesCells));
        boolean skipsCode = followed.contains(it) && parts.stream().anyMatch(OwedElse::steers);
        all.add(new OwedElse(it, routines.get(i), onlyTells, renews, skipsCode));
      }
    }
    return all;
  }

  /** If so, what an {@code else} would have refunded could be paid to another. */
  public static boolean endSeesCells(Service service) {
    return Subterms.of(Objects.requireNonNull(service.ending()).onEnd().body()).stream()
        .anyMatch(it -> it instanceof Term.Cell || it instanceof Term.Call);
  }

  /** Whether a term only stops, refunds, or ends the service. */
  public static boolean isDoneByTheEnd(Term term, boolean endSeesCells) {
    return switch (term) {
      case Term.Block it -> it.terms().stream().allMatch(x -> isDoneByTheEnd(x, endSeesCells));
      case Term.Return it -> it.value().equals(Term.UNIT);
      case Term.Apply it when it.op() == Primitive.MOVE ->
          !endSeesCells || it.operands().getFirst() instanceof Term.Local;
      case Term.Apply it when it.op() == Primitive.END_AT ->
          it.operands().getFirst() instanceof Term.Apply time && time.op() == Primitive.NOW;
      default -> term.equals(Term.UNIT);
    };
  }

  public Term otherwise() {
    return Objects.requireNonNull(timer.otherwise());
  }

  /** The steps of one that only tells, but for those of long events. */
  public long stepsToTell() {
    return Subterms.of(otherwise()).stream()
        .mapToLong(it -> it instanceof Term.Apply apply ? Prices.steps(apply.op()) : 0)
        .sum();
  }

  /** The slots of the setter's locals that the {@code else} uses, in order. */
  public int[] locals() {
    BitSet used = new BitSet();
    BitSet bound = new BitSet();
    for (Term term : Subterms.of(otherwise())) {
      switch (term) {
        case Term.Local it -> used.set(it.slot());
        case Term.Assign(_, Term.Local it, _) -> used.set(it.slot());
        case Term.Schedule it when it.fuel() instanceof Term.Local fuel -> used.set(fuel.slot());
        case Term.Let it -> mark(it.binder(), bound);
        case Term.Each it -> mark(it.binder(), bound);
        default -> {}
      }
    }
    used.andNot(bound);
    return used.stream().toArray();
  }

  private static void mark(Binder binder, BitSet slots) {
    if (binder instanceof Binder.Bind(int slot)) {
      slots.set(slot);
    } else if (binder instanceof Binder.Fields(List<Binder> fields)) {
      fields.forEach(it -> mark(it, slots));
    }
  }

  private static boolean steers(Term term) {
    return term instanceof Term.Return
        || (term instanceof Term.Assign it && it.place() instanceof Term.Local);
  }

  /** The primitives up to {@link Primitive#ASSET} compute, read, emit or move the end. */
  private static boolean keepsNothing(Term term, boolean endSeesCells) {
    return switch (term) {
      case Term.Given _, Term.Place _, Term.WideLiteral _, Term.Blank _, Term.Block _ -> true;
      case Term.Let _, Term.Select _, Term.Return _ -> true;
      case Term.Fit it -> it.otherwise() == null;
      case Term.Apply it ->
          it.otherwise() == null
              && (it.op().compareTo(Primitive.ASSET) <= 0 || isDoneByTheEnd(it, endSeesCells));
      default -> false;
    };
  }
}

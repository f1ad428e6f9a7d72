package tollgate.kernel.service;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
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
 * @param stepsToTell the steps of one that only tells, but for those of long events
 * @param locals the slots of the setter's locals that the {@code else} uses, in order
 */
public record OwedElse(
    Term.Schedule timer,
    Routine setter,
    boolean onlyTells,
    boolean renews,
    boolean skipsCode,
    long stepsToTell,
    List<Integer> locals) {
  /** What holds of a term and all within it. */
  private static final class Summary {
    final BitSet used = new BitSet();
    final BitSet bound = new BitSet();
    boolean keepsNothing = true;
    boolean steers;
    long steps;

    void add(Summary part) {
      used.or(part.used);
      bound.or(part.bound);
      keepsNothing &= part.keepsNothing;
      steers |= part.steers;
      steps += part.steps;
    }

    List<Integer> locals() {
      return used.stream().filter(it -> !bound.get(it)).boxed().toList();
    }
  }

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
      IdentityHashMap<Term, Summary> byTimer = new IdentityHashMap<>();
      summarise(routines.get(i).body(), endSeesCells, new Summary(), byTimer);
      for (Term.Schedule it : timers.get(i)) {
        boolean renews = it.fuel() != null && runs.get(it.method()).get(i);
        Summary of = Objects.requireNonNull(byTimer.get(it));
        boolean skipsCode = followed.contains(it) && of.steers;
        all.add(
            new OwedElse(
                it, routines.get(i), of.keepsNothing, renews, skipsCode, of.steps, of.locals()));
      }
    }
    return all;
  }

  /** Adds a term to a summary, and notes that of each timer's {@code else}, in one walk. */
  private static void summarise(
      Term term, boolean endSeesCells, Summary all, IdentityHashMap<Term, Summary> byTimer) {
    List<Term> parts = Subterms.parts(term);
    if (term instanceof Term.Schedule timer && timer.otherwise() != null) {
      Summary own = new Summary();
      summarise(timer.otherwise(), endSeesCells, own, byTimer);
      byTimer.put(timer, own);
      all.add(own);
      parts = parts.subList(0, parts.size() - 1);
    }
    parts.forEach(it -> summarise(it, endSeesCells, all, byTimer));
    all.keepsNothing &= keepsNothing(term, endSeesCells);
    all.steers |= steers(term);
    switch (term) {
      case Term.Apply it -> all.steps += Prices.steps(it.op());
      case Term.Local it -> all.used.set(it.slot());
      case Term.Assign(_, Term.Local it, _) -> all.used.set(it.slot());
      case Term.Schedule it when it.fuel() instanceof Term.Local fuel -> all.used.set(fuel.slot());
      case Term.Let it -> mark(it.binder(), all.bound);
      case Term.Each it -> mark(it.binder(), all.bound);
      default -> {}
    }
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

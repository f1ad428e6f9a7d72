package tollgate.kernel.service;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import tollgate.kernel.Program;

/** Which methods a checked service sets timers for, and what in them would stop a timer. */
public final class TimedMethods {
  /** Those that abort for want of an {@code otherwise}, whatever the assets. */
  private static final Set<Primitive> FALLIBLE =
      Set.of(Primitive.SPLIT, Primitive.NTH, Primitive.HOME, Primitive.MINT, Primitive.ESTATE);

  private TimedMethods() {}

  /** Their names, in order. */
  public static Set<String> in(Program program) {
    List<Routine> methods = Objects.requireNonNull(program.service()).methods();
    Set<String> names = new TreeSet<>();
    places(program).forEach(it -> names.add(methods.get(it.method()).signature().name()));
    return names;
  }

  /** The terms that set their timers. */
  public static List<Term.Schedule> places(Program program) {
    Service service = Objects.requireNonNull(program.service());
    List<Routine> routines = new ArrayList<>(service.methods());
    routines.add(Objects.requireNonNull(program.direct()).entry());
    if (service.ending() != null) {
      routines.add(service.ending().onEnd());
    }
    List<Term.Schedule> places = new ArrayList<>();
    for (Routine routine : routines) {
      for (Term term : Subterms.of(routine.body())) {
        if (term instanceof Term.Schedule it) {
          places.add(it);
        }
      }
    }
    return places;
  }

  /** Their names, each with whether it may abort. */
  public static Map<String, Boolean> waiting(Program program) {
    Set<String> aborting = aborting(program);
    Map<String, Boolean> timed = new TreeMap<>();
    in(program).forEach(name -> timed.put(name, aborting.contains(name)));
    return timed;
  }

  /** The methods that may abort whatever their numbers' ranges, which only the compiler knows. */
  public static Set<String> aborting(Program program) {
    return reaching(program, TimedMethods::aborts);
  }

  /** Whether any of them may call {@code endAt}. */
  public static boolean mayMoveEnd(Program program) {
    return movingEnd(program).stream().anyMatch(in(program)::contains);
  }

  /** Whether nothing can move the end once the service has been deployed. */
  public static boolean fixesEndAtStart(Program program) {
    return Objects.requireNonNull(program.service()).upgrading() == null
        && movingEnd(program).isEmpty();
  }

  /** Whether it has an {@code else}, and one that does not simply abort. */
  public static boolean goesOnIfUnset(Term.Schedule timer) {
    return timer.otherwise() != null && !onlyAborts(timer.otherwise());
  }

  private static boolean onlyAborts(Term term) {
    return term instanceof Term.Block(List<Term> terms)
        ? terms.size() == 1 && onlyAborts(terms.getFirst())
        : term instanceof Term.Abort;
  }

  private static Set<String> movingEnd(Program program) {
    return reaching(program, term -> term instanceof Term.Apply it && it.op() == Primitive.END_AT);
  }

  static Set<String> needingCaller(Program program) {
    return reaching(
        program,
        term ->
            term instanceof Term.Apply it
                && (it.op() == Primitive.CALLER || it.op() == Primitive.UPGRADE));
  }

  private static boolean aborts(Term term) {
    return switch (term) {
      case Term.Abort _, Term.Invoke _ -> true;
      case Term.Send it -> it.otherwise() == null;
      case Term.Apply it when it.op() == Primitive.DIVIDE || it.op() == Primitive.REMAINDER ->
          it.otherwise() == null
              && !(it.operands().getLast() instanceof Term.Literal
                  || it.operands().getLast() instanceof Term.WideLiteral);
      case Term.Apply it -> it.otherwise() == null && FALLIBLE.contains(it.op());
      default -> false;
    };
  }

  /** One pass does it, since a method calls only those before it. */
  private static Set<String> reaching(Program program, Predicate<Term> isSought) {
    List<Routine> methods = Objects.requireNonNull(program.service()).methods();
    BitSet found = new BitSet();
    Set<String> names = new TreeSet<>();
    for (int i = 0; i < methods.size(); i++) {
      if (Subterms.of(methods.get(i).body()).stream()
          .anyMatch(isSought.or(term -> term instanceof Term.Call it && found.get(it.method())))) {
        found.set(i);
        names.add(methods.get(i).signature().name());
      }
    }
    return names;
  }
}

package tollgate.compiler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Position;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Subterms;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;

/**
 * Finds the splits that may have too few and go on all the same, so that a shortfall passes for a
 * payment. It reads compiled terms, so a built program is judged like a source.
 */
public final class Shortfalls {
  /**
   * What holds on every path to some point.
   *
   * @param values by {@link Amounts}. A stack's is its count
   */
  private record Known(Map<Term, Integer> values, Set<Amounts.AtMost> shown) {
    Known copy() {
      return new Known(new HashMap<>(values), new HashSet<>(shown));
    }
  }

  private static final Set<Primitive> LOOKS =
      Set.of(Primitive.COUNT, Primitive.HOME, Primitive.ASSET);

  private static final int TURNS_MAX = 16;

  private final Amounts amounts = new Amounts();
  private final SortedSet<Integer> found;
  private Known known = new Known(new HashMap<>(), new HashSet<>());

  /** Whether a {@code return} leads to code of the same service, which goes on. */
  private final boolean returnsWithin;

  private final Direct code;

  private Shortfalls(Direct code, SortedSet<Integer> found, boolean returnsWithin) {
    this.code = code;
    this.returnsWithin = returnsWithin;
    this.found = found;
  }

  /** In the order of the source. */
  public static List<Diagnostic> in(Direct code) {
    List<Routine> routines = new ArrayList<>(List.of(code.entry()));
    Service service = code.service();
    if (service != null) {
      routines.addAll(service.methods());
      Stream.ofNullable(service.ending()).forEach(it -> routines.add(it.onEnd()));
    }
    SortedSet<Integer> found = new TreeSet<>();
    Set<Integer> called = new HashSet<>();
    for (Routine routine : routines) {
      for (Term term : Subterms.of(routine.body())) {
        if (term instanceof Term.Call call) {
          called.add(call.method());
        }
      }
    }
    for (int i = 0; i < routines.size(); i++) {
      // The methods follow the entry.
      new Shortfalls(code, found, called.contains(i - 1)).follow(routines.get(i));
    }
    return found.stream().map(Shortfalls::refusal).toList();
  }

  private static Diagnostic refusal(int at) {
    return new Diagnostic(
        "stack-misuse",
        "the stack may have too few for this split, or the amount may be negative, and its `else` goes on as if it had enough",
        Position.line(at),
        Position.column(at),
        "Write `else abort \"why\"`, or `return` from a method that no other code of the service calls. To take as many as there are, write `stack.upTo(amount)`.");
  }

  private void follow(Routine routine) {
    List<Field> parameters = routine.signature().parameters();
    for (int i = 0; i < parameters.size(); i++) {
      known.values().put(new Term.Local(i), unknown(parameters.get(i).type()));
    }
    for (int i = 0; i < code.parameters().size(); i++) {
      amounts.declared(amounts.argument(i), code.parameters().get(i));
    }
    follow(routine.body());
  }

  private int unknown(Type type) {
    return amounts.declared(amounts.unknown(), type.counted());
  }

  private Service service() {
    return Objects.requireNonNull(code.service());
  }

  /** Goes past a term, and gives its value. */
  private int follow(Term term) {
    return switch (term) {
      case Term.Literal(Data.Int(long number)) -> amounts.constant(number);
      case Term.Input(int index) -> amounts.argument(index);
      case Term.Cell(int index) ->
          known.values().computeIfAbsent(term, _ -> unknown(service().cells().get(index).type()));
      case Term.Place _ -> known.values().computeIfAbsent(term, _ -> amounts.unknown());
      case Term.Block it when !it.terms().isEmpty() -> followAll(it.terms()).getLast();
      case Term.Select it ->
          amounts.result(Primitive.NTH, List.of(follow(it.tuple()), amounts.constant(it.index())));
      case Term.Let it -> bind(it.binder(), follow(it.value()));
      case Term.Assign it -> store(it.place(), it.value());
      case Term.If it -> conditional(it);
      case Term.Each it -> loop(it);
      default -> operation(term);
    };
  }

  private List<Integer> followAll(List<Term> terms) {
    List<Integer> values = new ArrayList<>();
    terms.forEach(it -> values.add(follow(it)));
    return values;
  }

  private int bind(Binder binder, int value) {
    if (binder instanceof Binder.Bind(int slot)) {
      known.values().put(new Term.Local(slot), value);
    } else if (binder instanceof Binder.Fields(List<Binder> fields)) {
      for (int i = 0; i < fields.size(); i++) {
        bind(fields.get(i), amounts.result(Primitive.NTH, List.of(value, amounts.constant(i))));
      }
    }
    return amounts.unknown();
  }

  private int store(Term place, Term term) {
    int value = follow(term);
    known.values().put(place, value);
    return amounts.unknown();
  }

  private int operation(Term term) {
    Term otherwise = otherwiseOf(term);
    List<Term> operands = new ArrayList<>(Subterms.parts(term));
    if (otherwise != null) {
      operands.remove(operands.lastIndexOf(otherwise));
    }
    List<Integer> values = followAll(operands);
    if (term instanceof Term.Apply it && it.op() == Primitive.SPLIT) {
      return split(it, values.getLast());
    }
    if (otherwise != null) {
      meet(known.copy(), after(otherwise, known));
    }
    forgetChangedBy(term);
    if (otherwise != null && FlowGraph.completes(otherwise)) {
      boolean isPlain = otherwise instanceof Term.Literal(Data.Int(long number)) && number >= 0;
      return isPlain && term instanceof Term.Lookup it ? row(it) : amounts.unknown();
    }
    return switch (term) {
      case Term.Fit it -> fitted(values.getFirst(), it.type());
      case Term.Lookup it -> row(it);
      case Term.Call it -> unknown(service().methods().get(it.method()).signature().result());
      case Term.Apply it when it.op() == Primitive.COUNT ->
          amounts.declared(values.getFirst(), Type.NAT);
      case Term.Apply it -> amounts.result(it.op(), values);
      default -> amounts.unknown();
    };
  }

  private int row(Term.Lookup lookup) {
    return lookup.mode() == Term.Lookup.Mode.GET || lookup.mode() == Term.Lookup.Mode.TAKE
        ? unknown(service().tables().get(lookup.table()).value())
        : amounts.unknown();
  }

  private int fitted(int value, Type type) {
    if (type.equals(Type.NAT)) {
      known.shown().add(new Amounts.AtMost(amounts.constant(0), value));
    }
    return value;
  }

  private int split(Term.Apply split, int amount) {
    // A split looks at its stack only once the amount is worked out.
    Term stack = split.operands().getFirst();
    int count = amounts.declared(follow(stack), Type.NAT);
    Term otherwise = split.otherwise();
    if (otherwise != null) {
      if (goesOn(otherwise) && !amounts.fits(amount, count, known.shown())) {
        found.add(split.at());
      }
      meet(known.copy(), after(otherwise, known));
    }
    int rest = unknown(Type.NAT);
    known.shown().addAll(amounts.shownOfRest(rest, count, amount, known.shown()));
    known.values().put(stack, rest);
    return amounts.unknown();
  }

  private boolean goesOn(Term otherwise) {
    return FlowGraph.completes(otherwise)
        || (returnsWithin
            && Subterms.of(otherwise).stream().anyMatch(Term.Return.class::isInstance));
  }

  /** What is known if a condition holds, and if it does not. Null is for a way that none takes. */
  private record Ways(@Nullable Known yes, @Nullable Known no) {}

  private Ways test(Term condition, @Nullable Known before) {
    if (before == null) {
      return new Ways(null, null);
    }
    if (condition instanceof Term.Literal(Data.Bool(boolean truth))) {
      return truth ? new Ways(before, null) : new Ways(null, before);
    }
    if (condition instanceof Term.If it) {
      Ways first = test(it.condition(), before);
      Ways then = test(it.then(), first.yes());
      Ways otherwise = test(it.otherwise(), first.no());
      return new Ways(common(then.yes(), otherwise.yes()), common(then.no(), otherwise.no()));
    }
    known = before;
    int value = follow(condition);
    Known yes = known.copy();
    yes.shown().addAll(amounts.shownBy(value, true));
    known.shown().addAll(amounts.shownBy(value, false));
    return new Ways(yes, known);
  }

  private int conditional(Term.If it) {
    Ways ways = test(it.condition(), known);
    meet(after(it.then(), ways.yes()), after(it.otherwise(), ways.no()));
    return amounts.unknown();
  }

  private @Nullable Known after(Term term, @Nullable Known before) {
    if (before == null) {
      return null;
    }
    known = before;
    follow(term);
    return FlowGraph.completes(term) ? known : null;
  }

  private void meet(@Nullable Known one, @Nullable Known other) {
    known = Objects.requireNonNullElse(common(one, other), known);
  }

  private static @Nullable Known common(@Nullable Known one, @Nullable Known other) {
    if (one == null || other == null) {
      return one == null ? other : one;
    }
    one.values().entrySet().retainAll(other.values().entrySet());
    one.shown().retainAll(other.shown());
    return one;
  }

  private int loop(Term.Each it) {
    follow(it.list());
    int turns = turnsOf(it);
    if (turns > 0) {
      for (int i = 0; i < turns; i++) {
        bind(it.binder(), amounts.unknown());
        follow(it.body());
      }
      return amounts.unknown();
    }
    Subterms.of(it).forEach(this::forgetChangedBy);
    Known always = known.copy();
    follow(it.body());
    known = always;
    return amounts.unknown();
  }

  /** Those of an innermost loop over a short list that is written out. Any other has 0. */
  private static int turnsOf(Term.Each loop) {
    int turns =
        switch (loop.list()) {
          case Term.Apply it when it.op() == Primitive.LIST -> it.operands().size();
          case Term.Literal(Data.ListOf it) -> (int) it.size();
          default -> 0;
        };
    boolean isInnermost = Subterms.of(loop.body()).stream().noneMatch(Term.Each.class::isInstance);
    return isInnermost && turns <= TURNS_MAX ? turns : 0;
  }

  /** By the term itself, and not by its parts. */
  private void forgetChangedBy(Term term) {
    Set<Term> places = known.values().keySet();
    Stream<? extends Term> changed =
        switch (term) {
          case Term.Let it -> FlowGraph.slotsOf(it.binder()).map(Term.Local::new);
          case Term.Each it -> FlowGraph.slotsOf(it.binder()).map(Term.Local::new);
          case Term.Assign it -> Stream.of(it.place());
          case Term.Apply it when !LOOKS.contains(it.op()) ->
              it.operands().stream().limit(it.op().places());
          case Term.Send it -> it.fields().stream();
          case Term.Schedule it -> Stream.ofNullable(it.fuel());
          case Term.Call _ -> places.stream().filter(Term.Cell.class::isInstance);
          default -> Stream.empty();
        };
    changed.toList().forEach(places::remove);
  }

  private static @Nullable Term otherwiseOf(Term term) {
    return switch (term) {
      case Term.Apply it -> it.otherwise();
      case Term.Fit it -> it.otherwise();
      case Term.Lookup it -> it.otherwise();
      case Term.Scan it -> it.otherwise();
      case Term.Send it -> it.otherwise();
      case Term.Schedule it -> it.otherwise();
      default -> null;
    };
  }
}

package tollgate.compiler;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.compiler.Moves.Origin;
import tollgate.compiler.Step.Cause;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Subterms;
import tollgate.kernel.service.Term;

/** A routine's paths, as {@link Step}s. It is built from the end, so each is given its next. */
final class FlowGraph {
  /** Each comes after those that follow it, unless that is by a loop's next turn. */
  final List<Step> steps = new ArrayList<>();

  final Step end;
  final Step start;

  private final Globals globals;
  private final Counted counted;
  final Callers callers;
  private int lastTemporary = Step.FIRST_TEMPORARY;
  private boolean isInRequirement;

  FlowGraph(Globals globals, Term routine, List<Callers.Whose> parameters) {
    this.globals = globals;
    counted = new Counted(routine);
    callers = new Callers(routine, parameters, it -> globals.payments.graphOf(it).callers);
    end = pass();
    start = flow(routine, Step.RESULT, end);
    steps.forEach(Step::findUsesInLastTurn);
    boolean hasGrown = true;
    while (hasGrown) {
      hasGrown = false;
      for (Step step : steps) {
        hasGrown |= step.findUses();
      }
    }
  }

  /** The steps of a term whose value goes to a place. */
  private Step flow(Term term, int to, Step next) {
    return switch (term) {
      case Term.Block it -> {
        Step first = next;
        int place = to;
        for (Term each : it.terms().reversed()) {
          first = flow(each, place, first);
          place = Step.REFUNDED; // No other statement gives a stack.
        }
        yield first;
      }
      case Term.Let it -> store(it.value(), slotsOf(it.binder()).toList(), next);
      case Term.Assign it ->
          it.place() instanceof Term.Local(int slot)
              ? store(it.value(), List.of(slot), next)
              : operands(it, all -> pay(all, next));
      case Term.Fit it ->
          flow(it.value(), to, fallible(it.at(), next, it.otherwise(), to, next, Cause.ANYTHING));
      case Term.If it -> conditional(it, to, pass(next));
      case Term.Each it -> {
        Step again = pass(next);
        Step turn = flow(it.body(), to, again);
        again.next.add(turn);
        yield operands(List.of(it.list()), _ -> pass(turn, next));
      }
      case Term.Return it -> flow(it.value(), Step.RESULT, step(new Step.Return(it.at()), end));
      case Term.Abort it -> operands(it, _ -> pass());
      case Term.Apply it -> apply(it, to, next);
      case Term.Put it -> operands(it, all -> pay(all, next));
      case Term.Lookup it -> {
        Step found =
            switch (it.mode()) {
              case TAKE -> take(Origin.ROW, to, next);
              case REMOVE -> change(next);
              case GET, HAS -> next;
            };
        yield operands(
            List.of(it.key()),
            _ -> fallible(it.at(), found, it.otherwise(), to, next, Cause.ANYTHING));
      }
      case Term.Scan it -> {
        Step found = it.mode() == Term.Scan.Mode.TAKE_FIRST ? take(Origin.ROW, to, next) : next;
        yield operands(
            Stream.concat(it.under().stream(), Stream.ofNullable(it.after())).toList(),
            _ -> fallible(it.at(), found, it.otherwise(), to, next, Cause.ANYTHING));
      }
      case Term.Call it -> {
        Step result = step(new Step.Take(Origin.CALL, to), next);
        Step.Callee callee = new Step.Callee(it.method(), callers.passedBy(it));
        yield operands(it, all -> step(new Step.Call(callee, all, to), result));
      }
      case Term.Invoke it -> operands(it, all -> globals.isView(it) ? next : pay(all, next));
      case Term.Send it -> {
        Step sent = move(it.fields(), Step.PAID, true, change(next));
        yield fallible(it.at(), sent, it.otherwise(), to, next, Cause.ANYTHING);
      }
      case Term.Schedule it -> operands(it.arguments(), all -> schedule(it, all, to, next));
      case Term.Select it -> operands(it, _ -> next);
      case Term.Given _, Term.Place _, Term.WideLiteral _, Term.Blank _, Term.AddressOf _ -> next;
    };
  }

  private Step apply(Term.Apply it, int to, Step next) {
    List<Term> places = it.operands().subList(0, it.op().places());
    return operands(
        it.operands().subList(places.size(), it.operands().size()),
        values -> {
          Step done =
              switch (it.op()) {
                case TUPLE -> gather(values, to, next);
                case COUNT ->
                    places.getFirst() instanceof Term.Local(int slot) && !isInRequirement
                        ? step(new Step.Count(slot, to), next)
                        : next;
                case MOVE -> move(places, to, true, next);
                case JOIN, REHOME -> rehome(places, it, move(places, to, true, next));
                case DEPOSIT -> deposit(places, it, next);
                case SPLIT -> move(places, to, false, next);
                case BURN -> move(places, Step.PAID, true, change(next));
                case MINT -> take(Origin.MINT, to, next);
                case COLLECT, END_AT, FREEZE, ESTATE, UPGRADE -> change(next);
                default -> next;
              };
          Cause cause = it.op() == Primitive.SPLIT ? Cause.SHORTFALL : Cause.ANYTHING;
          return fallible(it.at(), done, it.otherwise(), to, next, cause);
        });
  }

  private Step rehome(List<Term> places, Term.Apply of, Step next) {
    Step first = next;
    for (Term place : places) {
      if (place instanceof Term.Local(int slot) && !callers.namedBy(of).isCaller()) {
        first = step(new Step.Rehome(slot), first);
      }
    }
    return first;
  }

  private Step deposit(List<Term> places, Term.Apply of, Step next) {
    Callers.Whose payee = callers.namedBy(of);
    return payee.mayBeCaller() && places.getFirst() instanceof Term.Local(int slot)
        ? step(
            new Step.GiveBack(slot, globals.payments.nameOf(places.getFirst()), payee.isCaller()),
            next)
        : move(places, Step.PAID, true, change(next));
  }

  private Step schedule(Term.Schedule it, List<Integer> arguments, int to, Step next) {
    List<Term> fuel = Stream.<Term>ofNullable(it.fuel()).toList();
    Step.Timer timer =
        new Step.Timer(new Step.Callee(it.method(), callers.passedBy(it)), arguments);
    Step set = move(fuel, Step.PAID, false, step(timer, pay(arguments, next)));
    return operand(
        it.timeMs(), _ -> fallible(it.at(), set, it.otherwise(), to, next, Cause.SHORTFALL));
  }

  private Step fallible(
      int at, Step done, @Nullable Term otherwise, int to, Step next, Cause cause) {
    if (otherwise == null) {
      return done;
    }
    Step meeting = pass(next); // The next may be the end, which a return reaches too.
    Step.Branch failure =
        new Step.Branch(at, done, meeting, cause, !completes(otherwise), _ -> false);
    return pass(done, step(failure, flow(otherwise, to, meeting)));
  }

  private Step conditional(Term.If it, int to, Step meeting) {
    Step then = flow(it.then(), to, meeting);
    Step otherwise = flow(it.otherwise(), to, meeting);
    Step yes = step(branch(it, true, otherwise, meeting), then);
    Step no = step(branch(it, false, then, meeting), otherwise);
    boolean wasInRequirement = isInRequirement;
    isInRequirement = (aborts(it.then()) || aborts(it.otherwise())) && isPlain(it.condition());
    isInRequirement |= wasInRequirement;
    Step first =
        ZeroCheck.of(it.condition())
            .map(check -> test(check, yes, no))
            .orElseGet(() -> operand(it.condition(), _ -> pass(yes, no)));
    isInRequirement = wasInRequirement;
    return first;
  }

  /** The way for one value of the condition. */
  private Step.Branch branch(Term.If it, boolean value, Step other, Step meeting) {
    Term passed = value ? it.otherwise() : it.then();
    Optional<ZeroCheck> zero =
        ZeroCheck.of(it.condition()).filter(check -> check.valueAtZero() == value);
    return new Step.Branch(
        it.at(),
        other,
        completes(passed) ? meeting : null,
        counted.mayDecide(it.condition()) ? Cause.ANYTHING : Cause.CONDITION,
        !completes(value ? it.then() : it.otherwise()),
        place -> place >= 0 && zero.isPresent() && zero.get().scalesAllThatIsTaken(place, passed));
  }

  private Step test(ZeroCheck check, Step yes, Step no) {
    IntFunction<Step> fork =
        number ->
            check.valueAtZero()
                ? pass(step(new Step.Zero(number), yes), no)
                : pass(yes, step(new Step.Zero(number), no));
    Term number = check.number();
    return number instanceof Term.Local(int slot) ? fork.apply(slot) : operand(number, fork);
  }

  /** Whether it only works out a value, and keeps no part of that. */
  private static boolean isPlain(Term term) {
    return Subterms.of(term).stream()
        .noneMatch(it -> it instanceof Term.Block || it instanceof Term.Call);
  }

  static boolean completes(Term term) {
    return switch (term) {
      case Term.Return _, Term.Abort _ -> false;
      case Term.Block it -> it.terms().stream().allMatch(FlowGraph::completes);
      case Term.If it -> completes(it.then()) || completes(it.otherwise());
      default -> true;
    };
  }

  private static boolean aborts(Term term) {
    return !completes(term) && Subterms.of(term).stream().noneMatch(Term.Return.class::isInstance);
  }

  private Step store(Term value, List<Integer> slots, Step next) {
    return operand(
        value,
        from -> {
          List<Integer> to = slots.isEmpty() ? List.of(Step.REFUNDED) : slots;
          return step(new Step.Clear(slots), step(new Step.Move(from, "", to, true), next));
        });
  }

  static Stream<Integer> slotsOf(Binder binder) {
    return switch (binder) {
      case Binder.Skip _ -> Stream.empty();
      case Binder.Bind it -> Stream.of(it.slot());
      case Binder.Fields it -> it.fields().stream().flatMap(FlowGraph::slotsOf);
    };
  }

  private Step move(List<Term> places, int to, boolean isWhole, Step next) {
    Step first = next;
    for (Term place : places) {
      String name = globals.payments.nameOf(place);
      first =
          place instanceof Term.Local(int slot)
              ? step(new Step.Move(slot, name, List.of(to), isWhole), first)
              : take(Origin.CELL, to, first);
    }
    return first;
  }

  private Step pay(List<Integer> values, Step next) {
    return gather(values, Step.PAID, change(next));
  }

  private Step gather(List<Integer> values, int to, Step next) {
    Step first = next;
    for (int value : values) {
      first = step(new Step.Move(value, "", List.of(to), true), first);
    }
    return first;
  }

  private Step operand(Term term, IntFunction<Step> rest) {
    return operands(List.of(term), places -> rest.apply(places.getFirst()));
  }

  private Step operands(Term of, Function<List<Integer>, Step> rest) {
    return operands(Subterms.parts(of), rest);
  }

  /** Works some terms out in turn, each into a temporary. */
  private Step operands(List<Term> terms, Function<List<Integer>, Step> rest) {
    List<Integer> places = Stream.generate(() -> lastTemporary--).limit(terms.size()).toList();
    Step first = rest.apply(places);
    for (int i = terms.size() - 1; i >= 0; i--) {
      first = flow(terms.get(i), places.get(i), first);
    }
    return step(new Step.Clear(places), first);
  }

  private Step take(Origin origin, int to, Step next) {
    return change(step(new Step.Take(origin, to), next));
  }

  private Step change(Step next) {
    return step(new Step.Change(), next);
  }

  private Step pass(Step... next) {
    return step(new Step.Pass(), next);
  }

  private Step step(Step.Action action, Step... next) {
    steps.add(new Step(action, List.of(next)));
    return steps.getLast();
  }
}

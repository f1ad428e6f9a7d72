package tollgate.prover.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.kernel.check.Instance;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Kind;
import tollgate.prover.flow.Origins;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Value;

/**
 * Objects to arguments with which some of a program faults whenever it runs, or with which a caller
 * has tokens or time enough to make it.
 */
final class ArgumentFaults {
  private static final Set<Op> COUNTS = Set.of(Op.LENGTH, Op.STACK_COUNT);

  private final Flow flow;
  private final Routes routes;
  final Entries entries;

  ArgumentFaults(Subject subject) {
    flow = subject.flow;
    routes = subject.routes;
    entries = new Entries(flow, routes, subject.shapes, subject.imports);
  }

  static void check(Subject subject) {
    Subject.Given given = subject.given();
    if (given.deployment().program().sites().size() > 1) {
      ArgumentFaults faults = new ArgumentFaults(subject);
      faults.checkValues(given.deployment().inputs());
      faults.checkRanges(drawnBy(given.deployment()), given.supply(), given.nowMs());
    }
  }

  static long drawnBy(Instance deployment) {
    return deployment.demand().stream().mapToLong(Instance.Claim::amount).sum();
  }

  void checkRanges(long own, LongSupplier supply, long nowMs) {
    try {
      checkRanges(entries.exist() || entries.hasAnswers() ? Checks.SUPPLY_MAX : own, nowMs);
    } catch (Objection _) {
      checkRanges(own, nowMs);
      checkRanges(supply.getAsLong(), nowMs);
    }
  }

  private void checkRanges(long supply, long nowMs) {
    Ranges ranges = new Ranges(flow, routes, supply, nowMs);
    CallerFaults.checkArguments(flow, routes, Route::builtShape, entries, ranges);
  }

  void checkValues(List<Data> arguments) {
    Set<Value> given = arguments.stream().map(Value.Constant::new).collect(Collectors.toSet());
    Set<Proc> running = flow.running(false);
    Hazards hazards = new Hazards(flow, routes, Route::builtShape, entries);
    boolean handlesTokens = routes.handleTokens();
    for (Proc proc : flow.procs) {
      if (!running.contains(proc) || flow.isTried(proc) || !mentions(Terms.parts(proc), given)) {
        continue;
      }
      if (proc instanceof Proc.Send send && startsPastItsEnd(send) && !mayBeKeptFrom(proc, given)) {
        throw fault(send.at(), "a counter that must go down to a value starts below it");
      }
      // A fault in the first activation takes the whole deployment back.
      if (handlesTokens && !flow.nesting().takers(proc).isEmpty()) {
        for (Hazards.Certainty fault : hazards.certainIn(proc)) {
          if (!mayBeKeptFrom(proc, given)) {
            throw fault(fault.at(), fault.how());
          }
        }
      }
    }
    if (handlesTokens) {
      CallerFaults.checkSigns(
          flow, routes, entries, it -> running.contains(it) && !mayBeKeptFrom(it, given));
    }
  }

  /**
   * The parameters, by index, for which the ends of a range say nothing of the values between:
   * those in an index, a computed divisor or a difference, and those whose items or type matter. So
   * are those in a test that the arguments decide, and in what may fault behind it.
   */
  Set<Integer> unrangedParameters(List<Data> arguments) {
    Set<Value> given = arguments.stream().map(Value.Constant::new).collect(Collectors.toSet());
    Hazards hazards = new Hazards(flow, routes, Route::builtShape, entries);
    Origins origins = new Origins(flow, routes);
    Set<Integer> found = new TreeSet<>();
    for (Proc proc : flow.procs.stream().filter(it -> !flow.isTried(it)).toList()) {
      Function<List<Expr>, List<Integer>> behind = it -> parametersBehind(it, proc, origins);
      boolean isSure = mentions(Terms.parts(proc), given) && !isChosenBy(proc, given);
      if (!isSure && mentions(Terms.parts(proc), given)) {
        found.addAll(
            isChosenBy(proc, given, this::isDecided) ? Set.of() : gated(proc, hazards, behind));
      }
      List<List<Expr>> signed = new ArrayList<>();
      if (isSure && proc instanceof Proc.Send send) {
        signed.addAll(countersOf(send));
      }
      if (routes.handleTokens() && !flow.nesting().takers(proc).isEmpty()) {
        for (Expr part : Terms.parts(proc)) {
          if (part instanceof Expr.Apply apply && Doubts.ARITHMETIC.contains(apply.op())) {
            behind.apply(List.of(part)).stream()
                .filter(it -> !isOf(it, List.of(Kind.INT)))
                .forEach(found::add);
          }
          found.addAll(isSure ? behind.apply(pickersIn(part)) : List.of());
        }
        for (Hazards.Need need : isSure ? hazards.needsOf(proc) : List.<Hazards.Need>of()) {
          List<Expr> operand = List.of(need.operand());
          boolean isSigned = need.kinds().contains(Kind.NAT);
          if (isKnown(operand) && (need.operand() instanceof Expr.Var || isSigned)) {
            signed.addAll(isSigned ? List.of(operand) : List.of());
            behind.apply(operand).stream()
                .filter(it -> !isOf(it, isSigned ? List.of(Kind.INT) : need.kinds()))
                .filter(
                    _ ->
                        !need.kinds().contains(Kind.BOOL)
                            || !flow.isWithin(need.operand(), Kind.BOOL))
                .forEach(found::add);
          }
        }
      }
      signed.stream()
          .filter(this::isKnown)
          .map(behind)
          .filter(it -> it.size() > 1)
          .forEach(found::addAll);
    }
    return found;
  }

  /** The parameters that lead to a process and may make it fault, unless 0 and the ends show it. */
  private Set<Integer> gated(
      Proc proc, Hazards hazards, Function<List<Expr>, List<Integer>> behind) {
    List<Expr> picked = new ArrayList<>();
    List<Expr> bounded = new ArrayList<>();
    if (proc instanceof Proc.Send send) {
      countersOf(send).stream().filter(this::isKnown).forEach(bounded::addAll);
    }
    if (routes.handleTokens() && !flow.nesting().takers(proc).isEmpty()) {
      for (Expr part : Terms.parts(proc)) {
        picked.addAll(pickersIn(part));
        if (part instanceof Expr.Apply(_, Op op, List<Expr> operands)
            && (op == Op.DIVIDE || op == Op.REMAINDER)) {
          bounded.add(operands.getLast());
        }
      }
      hazards.needsOf(proc).stream()
          .filter(it -> it.kinds().contains(Kind.NAT))
          .map(Hazards.Need::operand)
          .filter(
              it ->
                  !(flow.nesting().resolve(it) instanceof Expr.Var(int slot)
                      && flow.draft().variables().declared(slot) == Sort.Basic.NAT))
          .forEach(bounded::add);
      bounded.removeIf(it -> !isKnown(List.of(it)));
    }
    Set<Integer> found = new TreeSet<>(behind.apply(picked));
    boolean picks = !found.isEmpty();
    found.addAll(behind.apply(bounded));
    if (!found.isEmpty()) {
      found.addAll(behind.apply(testsBefore(proc, it -> !isDecided(it))));
    }
    return picks || found.size() > 1 ? found : Set.of();
  }

  private static List<List<Expr>> countersOf(Proc.Send send) {
    return send.shape().toll().terms().stream()
        .map(Linear.Term::measure)
        .filter(Measure::natural)
        .map(
            it ->
                Stream.of(it.high(), it.low())
                    .filter(field -> field != Measure.NONE)
                    .map(send.arguments()::get)
                    .toList())
        .toList();
  }

  /** A fixed index and its sequence, or a divisor that is worked out from the arguments. */
  private List<Expr> pickersIn(Expr part) {
    if (!(part instanceof Expr.Apply(_, Op op, List<Expr> operands))
        || operands.isEmpty()
        || !isKnown(List.of(operands.getLast()))) {
      return List.of();
    }
    Expr last = flow.nesting().resolve(operands.getLast());
    return switch (op) {
      case NTH -> operands;
      case DIVIDE, REMAINDER -> last instanceof Expr.Var ? List.of() : List.of(last);
      default -> List.of();
    };
  }

  private boolean isKnown(List<Expr> values) {
    return values.stream()
        .allMatch(it -> flow.trust.isFixed(it) || flow.literals(List.of(it)).size() == 1);
  }

  private boolean isOf(int parameter, List<Kind> kinds) {
    Sort sort = flow.draft().variables().declared(flow.draft().parameters().get(parameter));
    return kinds.stream().anyMatch(Kind.of(sort)::isWithin);
  }

  /** A formula may be the sum of any list. */
  private List<Integer> parametersBehind(List<Expr> values, Proc proc, Origins origins) {
    List<Integer> all = flow.draft().parameters();
    List<Integer> inputs =
        origins
            .beneath(
                values.stream().map(it -> new Origins.Site(it, proc)).toList(),
                it -> !(it.expr() instanceof Expr.Apply apply && COUNTS.contains(apply.op())))
            .stream()
            .flatMap(
                it -> it.expr() instanceof Expr.Var(int slot) ? Stream.of(slot) : Stream.empty())
            .filter(flow.draft().inputs()::contains)
            .toList();
    return IntStream.range(0, all.size())
        .filter(
            i ->
                inputs.contains(all.get(i))
                    || (!all.containsAll(inputs) && isOf(i, List.of(Kind.LIST))))
        .boxed()
        .toList();
  }

  private boolean startsPastItsEnd(Proc.Send send) {
    for (Linear.Term term : send.shape().toll().terms()) {
      Measure measure = term.measure();
      Long high = sizeOf(send, measure.high());
      Long low = sizeOf(send, measure.low());
      if (measure.natural()
          && high != null
          && low != null
          && (double) high - low + measure.offset() < 0) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Long sizeOf(Proc.Send send, int field) {
    if (field == Measure.NONE) {
      return 0L;
    }
    List<Data> known = flow.literals(List.of(send.arguments().get(field)));
    return known.size() == 1 ? known.getFirst().size() : null;
  }

  /** Whether a test on the way may look at an argument, and so keep the process from running. */
  private boolean isChosenBy(Proc proc, Set<Value> given) {
    return isChosenBy(proc, given, _ -> false);
  }

  /** The same, apart from the tests that these very arguments pass. */
  private boolean mayBeKeptFrom(Proc proc, Set<Value> given) {
    return isChosenBy(proc, given, this::isTaken);
  }

  /** Whether the arguments alone decide a test, so that some others in their range may pass it. */
  private boolean isDecided(Nesting.Step step) {
    List<Expr> tested =
        switch (step.around()) {
          case Proc.If choice -> List.of(choice.condition());
          case Proc.Match match -> List.of(match.target());
          default -> List.of();
        };
    return step.quote() == null && flow.literals(tested).size() == 1;
  }

  private boolean isTaken(Nesting.Step step) {
    if (step.quote() != null) {
      return false;
    }
    if (step.around() instanceof Proc.If choice) {
      return flow.literals(List.of(choice.condition()))
          .equals(List.of(new Data.Bool(step.branch() == 0)));
    }
    if (!(step.around() instanceof Proc.Match match)) {
      return false;
    }
    List<Data> target = flow.literals(List.of(match.target()));
    return target.size() == 1
        && IntStream.rangeClosed(0, step.branch())
            .allMatch(
                i -> {
                  var pattern = match.cases().get(i).pattern();
                  return Terms.matched(pattern) instanceof Expr.Const(Data literal)
                      ? target.contains(literal) == (i == step.branch())
                      : i == step.branch() && Terms.matchesAll(pattern);
                });
  }

  private boolean isChosenBy(Proc proc, Set<Value> given, Predicate<Nesting.Step> isPassed) {
    return mentions(testsBefore(proc, isPassed), given);
  }

  private List<Expr> testsBefore(Proc proc, Predicate<Nesting.Step> isPassed) {
    List<Expr> tests = new ArrayList<>();
    Terms.parts(proc).stream()
        .filter(
            it -> it instanceof Expr.Apply apply && (apply.op() == Op.AND || apply.op() == Op.OR))
        .forEach(it -> Terms.forEachPart(((Expr.Apply) it).operands().getFirst(), tests::add));
    Set<Proc> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Deque<Proc> due = new ArrayDeque<>(List.of(proc)); !due.isEmpty(); ) {
      for (Nesting.Step step : flow.nesting().around(due.remove())) {
        Proc around = step.around();
        boolean isTest =
            around instanceof Proc.If
                || (around instanceof Proc.Match it
                    && !Terms.matchesAll(it.cases().getFirst().pattern()));
        if (isTest && !isPassed.test(step)) {
          tests.addAll(Terms.parts(around));
        }
        Proc.Receive taker = step.taker();
        if (taker != null && seen.add(taker)) {
          taker.binds().forEach(bind -> due.addAll(routes.of(bind).sends));
        }
      }
    }
    return tests;
  }

  /** Whether some parts of expressions, or what their variables were bound to, may be arguments. */
  private boolean mentions(List<Expr> parts, Set<Value> given) {
    List<Expr> all = new ArrayList<>(parts);
    Set<Expr> named = new HashSet<>();
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i) instanceof Expr.Var variable && named.add(variable)) {
        Terms.forEachPart(flow.nesting().resolve(variable), all::add);
      }
    }
    return named.stream().anyMatch(it -> !Collections.disjoint(flow.values(it), given));
  }

  private static Objection fault(int at, String how) {
    return new Objection(
        "always-faults",
        at,
        "with these arguments this always faults: " + how,
        "Correct the arguments. To send it all the same, add --allow-faults.");
  }
}

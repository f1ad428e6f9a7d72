package tollgate.prover.check;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Kind;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Store;
import tollgate.prover.flow.Value;

/**
 * The ways in which a caller's value can make one term fault. Sorts and type patterns count as
 * protection; a test with {@code if} does not.
 */
final class Hazards {
  /** {@code cause} is the operand, or the term, that decides whether it faults. */
  record Hazard(int at, Expr cause, String how) {}

  /** A fault that needs no caller's help, and whether a process in a value's place is why. */
  record Certainty(int at, String how, boolean isProcess) {}

  /** An operand that must be of one of some kinds. */
  record Need(int at, Expr operand, List<Kind> kinds) {}

  private static final Set<Kind> WRITTEN =
      EnumSet.of(Kind.TEXT, Kind.URI, Kind.NAT, Kind.INT, Kind.BOOL);

  private final Flow flow;
  private final Routes routes;
  private final Function<Route, Shape> shapes;
  private final List<Hazard> found = new ArrayList<>();
  private final List<Certainty> certain = new ArrayList<>();
  private final List<Need> needs = new ArrayList<>();
  private final Entries entries;
  private final Predicate<Value> isSuspect;
  private final OwnItems ownItems;

  /** Those that a caller's own values bring. */
  Hazards(Flow flow, Routes routes, Function<Route, Shape> shapes, Entries entries) {
    this(flow, routes, shapes, entries, entries::isCallers);
  }

  Hazards(
      Flow flow,
      Routes routes,
      Function<Route, Shape> shapes,
      Entries entries,
      Predicate<Value> isSuspect) {
    this.isSuspect = isSuspect;
    this.entries = entries;
    this.flow = flow;
    this.routes = routes;
    this.shapes = shapes;
    this.ownItems = new OwnItems(flow, routes);
  }

  /** What is wrong in what a process does itself, whatever values it gets. */
  List<Certainty> certainIn(Proc proc) {
    of(proc);
    return List.copyOf(certain);
  }

  List<Need> needsOf(Proc proc) {
    of(proc);
    return List.copyOf(needs);
  }

  boolean isCallers(Expr expr) {
    return flow.values(expr).stream().anyMatch(isSuspect);
  }

  /** The hazards in what a process does itself. */
  List<Hazard> of(Proc proc) {
    found.clear();
    certain.clear();
    needs.clear();
    Proc.operandsOf(proc).forEach(operand -> Terms.forEachPart(operand, this::primitive));
    switch (proc) {
      case Proc.Send send -> send(send);
      case Proc.Receive receive -> {
        for (Proc.Bind bind : receive.binds()) {
          check(
              receive.at(),
              bind.channel(),
              "may not be a name to listen on",
              it -> !entries.isCallers(it) || ownItems.isOne(bind.channel(), proc));
          needs.add(new Need(receive.at(), bind.channel(), List.of(Kind.values())));
        }
        if (receive.deadline() != null) {
          expect(receive.at(), receive.deadline().timeMs(), Kind.INT);
        }
      }
      case Proc.If branch -> expect(branch.at(), branch.condition(), Kind.BOOL);
      case Proc.Split split -> expect(split.at(), split.amount(), Kind.NAT);
      case Proc.Deposit deposit -> expect(deposit.at(), deposit.address(), Kind.ADDRESS);
      case Proc.Emit emit -> {
        expect(emit.at(), emit.audience(), Kind.ADDRESS, Kind.NIL);
        if (mayHideName(flow.values(emit.value()), new HashSet<>())) {
          found.add(
              new Hazard(
                  emit.at(),
                  emit.value(),
                  "the caller's value may hold a name, which no event can"));
        }
      }
      case Proc.Eval eval ->
          check(
              eval.at(),
              eval.code(),
              "may cost too much to run",
              it -> entries.kindOf(it) != Kind.ANY || isGuarded(it));
      default -> {}
    }
    return List.copyOf(found);
  }

  private void send(Proc.Send send) {
    check(
        send.at(),
        send.channel(),
        "may be a name of another type",
        it -> isGuarded(it) || ownItems.isOne(send.channel(), send));
    List<Sort> sorts = shapes.apply(routes.of(send)).fields();
    for (int i = 0; i < send.arguments().size(); i++) {
      expect(send.at(), send.arguments().get(i), Kind.of(sorts.get(i)));
    }
    // The proof keeps a loop's own turns from passing the end that it counts down to.
    boolean isTurn =
        flow.nesting().takers(send).stream()
            .flatMap(it -> it.binds().stream())
            .anyMatch(it -> routes.of(it).equals(routes.of(send)));
    for (Linear.Term term :
        isTurn ? List.<Linear.Term>of() : shapes.apply(routes.of(send)).toll().terms()) {
      Measure measure = term.measure();
      if (measure.natural()
          && measure.high() != Measure.NONE
          && flow.isInt(send.arguments().get(measure.high()))) {
        needs.add(new Need(send.at(), send.arguments().get(measure.high()), List.of(Kind.NAT)));
      }
    }
    if (send.timeMs() != null) {
      expect(send.at(), send.timeMs(), Kind.INT);
    }
  }

  /**
   * Whether a value was tested as a name or as code when its caller sent it. One that an import
   * hands back is priced by that import's program.
   */
  private boolean isGuarded(Value value) {
    return !(entries.sortOf(value) instanceof Sort.Basic) || !entries.isCallers(value);
  }

  /** Whether {@code %%} can write each value of a map. The author answers for an argument's. */
  boolean canBeWritten(Expr map) {
    return flow.values(map).stream()
        .flatMap(it -> Store.items(it).stream())
        .allMatch(
            it -> WRITTEN.contains(entries.kindOf(it)) || it.equals(new Value.Computed(Kind.ANY)));
  }

  private boolean mayHideName(Set<Value> values, Set<Value> seen) {
    for (Value value : values) {
      Kind kind = entries.kindOf(value);
      if (isSuspect.test(value) && (kind == Kind.ANY || kind.isCollection())) {
        return true;
      }
      if (value instanceof Value.Collection it
          && seen.add(it)
          && (mayHideName(it.keys, seen) || mayHideName(it.items, seen))) {
        return true;
      }
    }
    return false;
  }

  private void primitive(Expr expr) {
    if (!(expr instanceof Expr.Apply(int at, Op _, List<Expr> operands)) || operands.isEmpty()) {
      return;
    }
    Expr first = operands.getFirst();
    Op op = flow.op((Expr.Apply) expr);
    switch (op) {
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER, NEGATE -> arithmetic(at, op, operands);
      case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          alike(at, operands, Kind.INT, Kind.TEXT, Kind.BOOL);
      case CONCAT -> alike(at, operands, Kind.LIST, Kind.TEXT, Kind.BYTES, Kind.SET, Kind.MAP);
      case UNION, DIFF -> alike(at, operands, Kind.SET, Kind.MAP);
      case NOT, AND, OR -> operands.forEach(operand -> expect(at, operand, Kind.BOOL));
      case LENGTH ->
          expect(at, first, Kind.LIST, Kind.TEXT, Kind.BYTES, Kind.SET, Kind.MAP, Kind.TUPLE);
      case TAKE -> {
        expect(at, first, Kind.LIST);
        expect(at, operands.getLast(), Kind.INT);
      }
      case SLICE -> {
        expect(at, first, Kind.LIST, Kind.TEXT, Kind.BYTES);
        operands.subList(1, operands.size()).forEach(index -> expect(at, index, Kind.INT));
      }
      case CONTAINS, DELETE -> expect(at, first, Kind.SET, Kind.MAP);
      case GET, GET_OR_ELSE, PUT, KEYS -> expect(at, first, Kind.MAP);
      case INSERT -> expect(at, first, Kind.SET);
      case TO_LIST, TO_SET -> expect(at, first, Kind.LIST, Kind.SET, Kind.MAP, Kind.TUPLE);
      case TO_UTF8_BYTES -> expect(at, first, Kind.TEXT);
      case BYTES_TO_HEX, SHA_256, KECCAK_256, BLAKE2B_256, VERIFY_ED25519, VERIFY_SECP256K1 ->
          operands.forEach(operand -> expect(at, operand, Kind.BYTES));
      case STACK_REHOME -> expect(at, operands.get(1), Kind.ADDRESS);
      case NTH -> {
        operands.forEach(operand -> never(at, operand, "may put the index out of range"));
        expect(at, first, Kind.LIST, Kind.TUPLE, Kind.BYTES);
        expect(at, operands.getLast(), Kind.INT);
        if (isPastTheEnd(first, flow.literals(operands.subList(1, 2)))) {
          certain.add(new Certainty(at, "the index is out of range", false));
        }
      }
      case TO_MAP -> {
        never(at, first, "may be malformed");
        expect(at, first, Kind.LIST, Kind.SET, Kind.MAP, Kind.TUPLE);
      }
      case HEX_TO_BYTES -> {
        never(at, first, "may be malformed");
        expect(at, first, Kind.TEXT);
      }
      case INTERPOLATE -> {
        operands.forEach(operand -> never(at, operand, "may be malformed"));
        expect(at, first, Kind.TEXT);
        expect(at, operands.getLast(), Kind.MAP);
      }
      default -> {}
    }
  }

  private boolean isPastTheEnd(Expr sequence, List<Data> indexes) {
    Set<Value> sequences = flow.values(sequence);
    return indexes.size() == 1
        && indexes.getFirst() instanceof Data.Int(long index)
        && !sequences.isEmpty()
        && sequences.stream()
            .map(Store::length)
            .allMatch(length -> index < 0 || (length >= 0 && index >= length));
  }

  /** Taking a constant away is how loops count. It is left to the {@link Doubts}. */
  private void arithmetic(int at, Op op, List<Expr> operands) {
    operands.forEach(operand -> expect(at, operand, Kind.INT));
    if (op == Op.DIVIDE || op == Op.REMAINDER) {
      never(at, operands.get(1), "may be 0");
      if (flow.values(operands.get(1)).equals(Set.of(new Value.Constant(new Data.Int(0))))) {
        certain.add(new Certainty(at, "it divides by 0", false));
      }
    } else if (op == Op.ADD || op == Op.MULTIPLY) {
      operands.forEach(operand -> never(at, operand, "may make it overflow"));
    } else if (!(operands.getLast() instanceof Expr.Const)) {
      operands.forEach(
          it -> check(at, it, "may make it overflow", value -> entries.kindOf(value) == Kind.NAT));
    }
  }

  /** Two operands that must be of the same one of some kinds. */
  private void alike(int at, List<Expr> operands, Kind... kinds) {
    Set<Kind> seen = EnumSet.noneOf(Kind.class);
    for (Expr operand : operands) {
      expect(at, operand, kinds);
      flow.values(operand).forEach(value -> seen.add(entries.kindOf(value).widened()));
    }
    seen.retainAll(List.of(kinds));
    if (seen.size() > 1) {
      for (int i = 0; i < 2; i++) {
        Expr other = operands.get(1 - i);
        Kind kind =
            seen.stream()
                .filter(it -> flow.isWithin(other, it))
                .findFirst()
                .orElse(seen.iterator().next());
        needs.add(new Need(at, operands.get(i), List.of(kind)));
      }
      operands.forEach(operand -> never(at, operand, "may not be of the other operand's type"));
    }
  }

  private void expect(int at, Expr operand, Kind... kinds) {
    if (kinds[0] != Kind.ANY) {
      needs.add(new Need(at, operand, List.of(kinds)));
    }
    String wanted = kinds[0].name().toLowerCase(Locale.ROOT);
    if (Stream.of(kinds).noneMatch(kind -> flow.mayBe(operand, kind))) {
      boolean isProcess = flow.values(operand).stream().anyMatch(Value.Code.class::isInstance);
      String is = isProcess ? " is a process" : " is of the wrong type";
      certain.add(new Certainty(at, name(operand) + is + " (" + wanted + " expected)", isProcess));
    }
    check(
        at,
        operand,
        "may be of the wrong type (" + wanted + " expected)",
        value -> List.of(kinds).stream().anyMatch(entries.kindOf(value)::isWithin));
  }

  private void never(int at, Expr operand, String how) {
    check(at, operand, how, _ -> false);
  }

  private void check(int at, Expr operand, String how, Predicate<Value> isSafe) {
    if (flow.values(operand).stream().anyMatch(it -> isSuspect.test(it) && !isSafe.test(it))) {
      found.add(new Hazard(at, operand, name(operand) + " comes from the caller, and " + how));
    }
  }

  String name(Expr operand) {
    return operand instanceof Expr.Var variable
        ? "`" + flow.draft().variables().name(variable.slot()) + "`"
        : "a value";
  }
}

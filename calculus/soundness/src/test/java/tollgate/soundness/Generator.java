package tollgate.soundness;

import static tollgate.kernel.Measure.NONE;
import static tollgate.kernel.Terms.apply;
import static tollgate.kernel.Terms.binder;
import static tollgate.kernel.Terms.number;
import static tollgate.kernel.Terms.par;
import static tollgate.kernel.Terms.slot;
import static tollgate.kernel.Terms.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import tollgate.kernel.Body;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Formula;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.kernel.Sort.Basic;
import tollgate.soundness.Draft.Form;
import tollgate.soundness.Scope.Kind;

/**
 * Writes a few programs that talk over a few shared lines, with no regard for the rules. A seed
 * gives the same programs every time, but for the numbers and deletions of a {@link Draft}.
 */
final class Generator {
  static final String LABEL = "service";
  private static final int PROGRAMS_MAX = 3;
  private static final Formula HALF_OF_N =
      new Formula.Binary(Formula.Operator.DIVIDE, new Formula.Input(0), new Formula.Literal(2));

  /** A kind of message. Each has its own arity, so that one name can carry them all. */
  private record Line(List<Kind> kinds, List<Sort> sorts, Form toll) {}

  /** The start of a new frame, and the slots of the old one that it captures. */
  private record Captured(List<Integer> slots, Scope scope) {}

  private final Random random;
  private final Draft draft;

  /** A third of the seeds have a formula, and products of measures. */
  private final boolean isNonlinear;

  private final List<Line> lines = new ArrayList<>();
  private int holes;
  private int positions = PROGRAMS_MAX;

  Generator(long seed, Draft draft) {
    this.random = new Random(new Random(seed).nextLong());
    this.draft = draft;
    this.isNonlinear = seed % 3 == 2;
  }

  /** The position that stands for a program's root. */
  static int rootOf(int program) {
    return Position.of(program + 1, 1);
  }

  Scenario scenario() {
    Scope empty = new Scope(random, List.of());
    for (int arity = 1; arity <= 3; arity++) {
      if (arity == 2 || !empty.oneIn(3)) {
        lines.add(line(empty, arity));
      }
    }
    List<Program> programs = new ArrayList<>();
    for (int count = random.nextInt(2, PROGRAMS_MAX + 1); programs.size() < count; ) {
      programs.add(program(programs.size(), empty));
    }
    List<Data> rows = LongStream.range(0, random.nextInt(8)).<Data>mapToObj(Data.Int::new).toList();
    return new Scenario(
        programs, List.of(new Data.Int(random.nextInt(-1, 12)), new Data.ListOf(rows)));
  }

  private Line line(Scope scope, int arity) {
    List<Kind> kinds = new ArrayList<>();
    List<Sort> sorts = new ArrayList<>();
    while (kinds.size() < arity) {
      kinds.add(
          scope.oneOf(
              Kind.NUMBER, Kind.NUMBER, Kind.NUMBER, Kind.LIST, Kind.LIST, Kind.STACK, Kind.OTHER));
      sorts.add(
          switch (kinds.getLast()) {
            case NUMBER -> scope.oneOf(Basic.ANY, Basic.INT, Basic.NAT);
            case LIST -> scope.oneOf(Basic.ANY, Basic.ANY, Basic.LIST);
            case STACK -> Basic.STACK;
            default -> Basic.ANY;
          });
    }
    Scope fields = new Scope(random, kinds);
    Form toll = scope.oneIn(8) ? form(0, List.of()) : form(scope.oneOf(0, 3), measures(fields));
    return new Line(kinds, sorts, toll);
  }

  /** The first program publishes a name, and the others import it. */
  private Program program(int index, Scope empty) {
    Header header =
        new Header(
            List.of(new Header.Parameter("n", Basic.INT), new Header.Parameter("xs", Basic.LIST)),
            isNonlinear ? List.of(HALF_OF_N) : List.of(),
            List.of("payer"),
            index == 0 ? List.of() : List.of(new Header.Import(LABEL, type())),
            index > 0
                ? List.of()
                : List.of(new Header.Publication(LABEL, Header.Publication.NO_SUFFIX, type())),
            List.of(),
            List.of(new Header.Draw(0, new Header.Amount.Money(Linear.of(random.nextInt(1, 40))))));
    Form fuel =
        form(
            0,
            isNonlinear
                ? List.of(
                    Measure.of(0), Measure.of(1), Measure.of(2), Measure.of(2).times(Measure.of(1)))
                : List.of(Measure.of(0), Measure.of(1)));
    draft.hands.put(rootOf(index), new Draft.Hand(List.of(fuel), false));
    Scope arguments = empty.with(Kind.NUMBER, Kind.LIST);
    Scope scope =
        (isNonlinear ? arguments.with(Kind.NUMBER) : arguments)
            .with(Kind.ADDRESS, Kind.NAME, Kind.STACK);
    List<Proc> parts = new ArrayList<>();
    for (Line line : lines) {
      parts.add(
          placed(
              at ->
                  index == 0
                      ? receive(at, scope, line, 2, !scope.oneIn(4))
                      : send(at, scope, line)));
    }
    parts.add(proc(scope, 3));
    // Most parts stand in a try, so that one fault does not take the whole deployment with it.
    parts.replaceAll(
        part -> scope.oneIn(4) ? part : placed(at -> new Proc.Try(at, part, Proc.NIL)));
    Proc body = new Proc.Par(parts);
    return new Program(
        header,
        draft.fill(fuel),
        body,
        "",
        isNonlinear ? ProgramCodec.NONLINEAR_VERSION : ProgramCodec.LINEAR_VERSION);
  }

  private Proc proc(Scope scope, int depth) {
    return placed(at -> depth <= 0 ? leaf(at, scope) : branch(at, scope, depth - 1));
  }

  /** A process at the next position, unless the draft leaves it out. */
  private Proc placed(IntFunction<Proc> write) {
    int at = Position.of(++positions, 1);
    Proc proc = write.apply(at);
    return draft.deleted.contains(at) ? Proc.NIL : proc;
  }

  private Proc leaf(int at, Scope scope) {
    return switch (random.nextInt(12)) {
      case 0 -> Proc.NIL;
      case 1 -> new Proc.Send(at, apply(Op.STDOUT), Shape.plain(1), List.of(scope.counter()));
      case 2 -> new Proc.Deposit(at, scope.of(Kind.STACK), scope.of(Kind.ADDRESS));
      case 3 -> new Proc.Eval(at, scope.of(Kind.OTHER), random.nextInt(12));
      case 4 ->
          scope.oneIn(8)
              ? new Proc.Retire(at)
              : new Proc.Emit(at, scope.of(Kind.ADDRESS), scope.counter());
      default -> send(at, scope, line());
    };
  }

  private Proc branch(int at, Scope scope, int depth) {
    Scope oneStack = scope.with(Kind.STACK);
    return switch (random.nextInt(20)) {
      case 0, 1, 2, 3 -> par(proc(scope, depth), proc(scope, depth));
      case 4, 5, 6 ->
          new Proc.If(at, scope.condition(), proc(scope, depth - 1), proc(scope, depth - 1));
      case 7, 8 -> match(at, scope, depth);
      case 9, 10, 11 -> receive(at, scope, line(), depth, false);
      case 12 -> receive(at, scope, line(), depth, true);
      case 13 ->
          new Proc.New(scope.size(), List.of(type()), proc(scope.with(Kind.NAME), depth + 1));
      case 14 -> new Proc.Try(at, proc(scope, depth), proc(scope, depth));
      case 15 ->
          new Proc.Split(
              at,
              scope.of(Kind.STACK),
              scope.small(),
              scope.size(),
              proc(oneStack.with(Kind.STACK), depth),
              proc(oneStack, depth));
      case 16 -> fund(at, scope, depth);
      case 17 -> {
        Expr.Quote code = quote(scope, depth);
        Proc once = new Proc.Eval(at, slot(scope.size()), code.cost());
        Proc body = par(once, scope.oneIn(2) ? once : proc(scope.with(Kind.OTHER), depth));
        yield new Proc.Match(at, code, List.of(new Proc.Case(binder(scope.size()), body)));
      }
      default -> leaf(at, scope);
    };
  }

  private Proc send(int at, Scope scope, Line line) {
    List<Expr> fields = new ArrayList<>();
    for (Kind kind : line.kinds()) {
      fields.add(kind == Kind.OTHER ? parcel(scope) : scope.of(kind));
    }
    Expr timeMs = scope.oneIn(12) ? number(random.nextInt(5000)) : null;
    return new Proc.Send(
        at, channel(scope, line), shape(scope, line), fields, scope.oneIn(12), timeMs);
  }

  private Expr parcel(Scope scope) {
    return scope.oneIn(3)
        ? quote(scope, 0)
        : scope.of(scope.oneOf(Kind.NAME, Kind.NAME, Kind.OTHER, Kind.STACK));
  }

  private Proc receive(int at, Scope scope, Line first, int depth, boolean persistent) {
    Captured captured = capture(scope, persistent ? 8 : 2);
    boolean hasReserve = !persistent || scope.oneIn(20);
    Form reserve = form(persistent ? 2 : 0, persistent ? List.of() : measures(captured.scope()));
    List<Form> hand = new ArrayList<>(persistent ? List.of() : List.of(reserve));
    List<Proc.Bind> binds = new ArrayList<>();
    Scope inner = captured.scope();
    Line line = first;
    for (boolean isLast = false; !isLast; ) {
      isLast = !binds.isEmpty() || !scope.oneIn(6);
      line = binds.isEmpty() ? line : line();
      List<Pattern> patterns = new ArrayList<>();
      for (Kind kind : line.kinds()) {
        boolean takesApart = kind == Kind.LIST && scope.oneIn(5);
        patterns.add(takesApart ? cons(inner) : binder(inner.size()));
        inner = inner.with(kind);
      }
      boolean peek = scope.oneIn(8);
      binds.add(new Proc.Bind(channel(scope, line), shape(scope, line), patterns, peek));
      hand.addAll(peek ? List.of() : List.of(line.toll()));
    }
    hand.add(reserve);
    draft.hands.put(at, new Draft.Hand(hand, persistent));
    Proc body = persistent && !scope.oneIn(3) ? loop(inner, line) : proc(inner, depth);
    Proc.Deadline deadline =
        scope.oneIn(persistent ? 20 : 6)
            ? new Proc.Deadline(number(random.nextInt(5000)), proc(captured.scope(), depth))
            : null;
    Linear funds = hasReserve ? draft.fill(reserve) : Linear.ZERO;
    return new Proc.Receive(
        at, binds, persistent, funds, new Body(captured.slots(), body), deadline);
  }

  /** A contract's body that sends its own fields round again, one of them a little changed. */
  private Proc loop(Scope scope, Line line) {
    int first = scope.size() - line.kinds().size();
    List<Measure> measures = line.toll().measures();
    Measure measure = measures.isEmpty() ? Measure.of(0) : measures.getFirst();
    boolean isUp = measure.low() != NONE;
    int field = isUp ? measure.low() : measure.high();
    boolean isList = line.kinds().get(field) == Kind.LIST;
    List<Expr> fields = new ArrayList<>();
    for (int i = 0; i < line.kinds().size(); i++) {
      fields.add(slot(first + i));
    }
    Expr current = fields.get(field);
    fields.set(
        field,
        isList
            ? slot(scope.size())
            : apply(isUp ? Op.ADD : Op.SUBTRACT, current, number(scope.oneOf(1, 1, 2))));
    Scope inner = isList ? scope.with(Kind.LIST) : scope;
    Proc again =
        par(
            placed(at -> new Proc.Send(at, channel(scope, line), shape(line), fields)),
            proc(inner, 0));
    Proc done = proc(scope, 0);
    if (isList) {
      List<Proc.Case> cases =
          List.of(new Proc.Case(cons(scope), again), new Proc.Case(Pattern.WILDCARD, done));
      return placed(at -> new Proc.Match(at, current, cases));
    }
    Expr end =
        isUp && measure.high() != NONE
            ? slot(first + measure.high())
            : number(isUp ? measure.offset() : scope.oneOf(0, 0, 1));
    Expr goesOn =
        apply(
            scope.oneIn(3)
                ? scope.oneOf(Op.NOT_EQUAL, scope.comparison())
                : isUp ? Op.LESS : Op.GREATER,
            current,
            end);
    return placed(at -> new Proc.If(at, goesOn, again, done));
  }

  private Proc match(int at, Scope scope, int depth) {
    Kind kind = scope.oneOf(Kind.NUMBER, Kind.NUMBER, Kind.LIST, Kind.LIST, Kind.STACK, Kind.OTHER);
    Expr target = kind == Kind.OTHER ? scope.condition() : scope.of(kind);
    Pattern literal =
        new Pattern.Literal(
            kind == Kind.OTHER ? new Data.Bool(scope.oneIn(2)) : new Data.Int(random.nextInt(2)));
    Proc.Case first =
        switch (kind) {
          case LIST -> new Proc.Case(cons(scope), proc(scope.with(kind), depth - 1));
          case STACK ->
              new Proc.Case(
                  new Pattern.And(binder(scope.size()), binder(scope.size() + 1)),
                  proc(scope.with(kind, kind), depth));
          default ->
              new Proc.Case(
                  scope.oneIn(5) ? new Pattern.Not(literal) : literal, proc(scope, depth - 1));
        };
    Proc.Case rest = new Proc.Case(binder(scope.size()), proc(scope.with(kind), depth - 1));
    return new Proc.Match(
        at, target, scope.oneIn(4) ? List.of(scope.oneOf(first, rest)) : List.of(first, rest));
  }

  private Pattern cons(Scope scope) {
    return new Pattern.Compound(Pattern.Form.LIST, List.of(Pattern.WILDCARD), binder(scope.size()));
  }

  private Proc fund(int at, Scope scope, int depth) {
    Captured captured = capture(scope, 3);
    Form need = form(0, measures(captured.scope()));
    draft.hands.put(at, new Draft.Hand(List.of(need), false));
    Body body = new Body(captured.slots(), proc(captured.scope(), depth));
    int stack =
        scope.variable(Kind.STACK, slot(0)) instanceof Expr.Var variable ? variable.slot() : 0;
    return new Proc.Fund(at, stack, draft.fill(need), body, proc(scope, depth - 1));
  }

  private Expr.Quote quote(Scope scope, int depth) {
    int at = Position.of(++positions, 1);
    Captured captured = capture(scope, 8);
    Form cost = form(0, List.of());
    draft.hands.put(at, new Draft.Hand(List.of(cost), false));
    Body body = new Body(captured.slots(), proc(captured.scope(), depth));
    return new Expr.Quote(at, draft.fill(cost).constant(), body);
  }

  private Captured capture(Scope scope, int stackOneIn) {
    List<Integer> slots = new ArrayList<>();
    for (int slot = 0; slot < scope.size(); slot++) {
      if (scope.kinds().get(slot) == Kind.STACK ? scope.oneIn(stackOneIn) : !scope.oneIn(8)) {
        slots.add(slot);
      }
    }
    return new Captured(slots, new Scope(random, slots.stream().map(scope.kinds()::get).toList()));
  }

  private List<Measure> measures(Scope scope) {
    List<Measure> measures = new ArrayList<>();
    List<Integer> numbers = scope.slotsOf(Kind.NUMBER);
    List<Integer> lists = scope.slotsOf(Kind.LIST);
    if (!numbers.isEmpty() && !scope.oneIn(4)) {
      int last = numbers.getLast();
      boolean natural = scope.oneIn(6);
      if (scope.oneIn(4)) {
        measures.add(
            numbers.size() > 1
                ? new Measure(last, numbers.getFirst(), 0, natural)
                : new Measure(NONE, last, 4, natural));
      } else {
        measures.add(new Measure(last, NONE, scope.oneOf(0, 0, 0, -1, 1), natural));
      }
    }
    if (!lists.isEmpty() && !scope.oneIn(4)) {
      measures.add(Measure.of(lists.getLast()));
    }
    if (isNonlinear && !measures.isEmpty() && !measures.getLast().natural() && !scope.oneIn(3)) {
      measures.add(measures.getFirst().times(measures.getLast()));
    }
    return measures;
  }

  private Expr channel(Scope scope, Line line) {
    Expr open = text("line");
    if (scope.oneIn(12)) {
      return scope.variable(Kind.OTHER, open);
    }
    return line.kinds().contains(Kind.STACK) || (line.kinds().size() == 2) != scope.oneIn(10)
        ? scope.variable(Kind.NAME, open)
        : open;
  }

  /** A line's shape, now and then with a toll that is a little off. */
  private Shape shape(Scope scope, Line line) {
    Linear toll = shape(line).toll();
    long constant = Math.max(0, toll.constant() + (scope.oneIn(16) ? scope.oneOf(-2, 2) : 0));
    return new Shape(line.sorts(), new Linear(constant, toll.terms()));
  }

  private Shape shape(Line line) {
    return new Shape(line.sorts(), draft.fill(line.toll()));
  }

  private ChannelType type() {
    return new ChannelType(lines.stream().map(this::shape).toList());
  }

  private Line line() {
    return lines.get(random.nextInt(lines.size()));
  }

  private Form form(long leastConstant, List<Measure> measures) {
    Form form = new Form(holes, leastConstant, measures);
    holes += 1 + measures.size();
    return form;
  }
}

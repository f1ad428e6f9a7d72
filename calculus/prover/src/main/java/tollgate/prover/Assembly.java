package tollgate.prover;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import tollgate.kernel.Body;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Limits;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.toll.Tolls;

/** Makes a program of a draft: gives variables their slots, and writes the proof into the terms. */
final class Assembly {
  private final Draft draft;
  private final Flow flow;
  private final Routes routes;
  private final Tolls.Solution solution;

  /** The need of the funding slot on each stack. */
  private final Map<Integer, Linear> needs = new HashMap<>();

  Assembly(Draft draft, Flow flow, Routes routes, Tolls.Solution solution) {
    this.draft = draft;
    this.flow = flow;
    this.routes = routes;
    this.solution = solution;
  }

  Program program(Map<Integer, ChannelType> importTypes, Imports ledger) {
    List<Header.Open> opens = opens(ledger);
    List<Integer> slots = new ArrayList<>(draft.inputs());
    slots.addAll(draft.purses());
    slots.addAll(importTypes.keySet());
    draft.publications().forEach(each -> slots.add(each.variable()));
    slots.addAll(Collections.nCopies(opens.size(), Measure.NONE));
    draft.draws().forEach(each -> slots.add(each.variable()));
    Proc body = new Frame(slots).proc(draft.body());

    List<Header.Import> imports = new ArrayList<>();
    importTypes.forEach((variable, type) -> imports.add(new Header.Import(name(variable), type)));
    Header header =
        new Header(
            draft.parameters().stream().map(this::parameter).toList(),
            List.copyOf(draft.formulas().all()),
            draft.purses().stream().map(this::name).toList(),
            imports,
            draft.publications().stream().map(this::publication).toList(),
            opens,
            draft.draws().stream().map(this::draw).toList());
    return new Program(header, over(draft.inputs(), solution.fuel()), body, "");
  }

  private int position(int at) {
    return draft.places().position(at);
  }

  private String name(int variable) {
    return draft.variables().name(variable);
  }

  private Header.Parameter parameter(int variable) {
    return new Header.Parameter(name(variable), (Sort.Basic) draft.variables().declared(variable));
  }

  /** It lists the plain shapes too, so that an importer can tell what is listened for. */
  private Header.Publication publication(Draft.Publication each) {
    ChannelType type =
        new ChannelType(List.copyOf(shapes(routes.onName(each.variable())).values()));
    return new Header.Publication(each.label().text(), each.label().suffixParameter(), type);
  }

  private List<Header.Open> opens(Imports ledger) {
    List<Header.Open> opens = new ArrayList<>();
    for (Map.Entry<Data, List<Route>> each : routes.onLiterals().entrySet()) {
      if (opens.size() < Limits.HEADER_ENTRIES_MAX) {
        SortedMap<Integer, Shape> shapes = shapes(each.getValue());
        ledger
            .openName(each.getKey())
            .ifPresent(type -> type.shapes().forEach(it -> shapes.put(it.arity(), it)));
        opens.add(new Header.Open(each.getKey(), new ChannelType(List.copyOf(shapes.values()))));
      }
    }
    return opens;
  }

  private Header.Draw draw(Draft.Draw draw) {
    if (draw.amount() != null) {
      return new Header.Draw(draw.purse(), draw.amount());
    }
    Linear need = Objects.requireNonNull(needs.get(draw.variable()));
    return new Header.Draw(draw.purse(), new Header.Amount.Fuel(over(draft.inputs(), need)));
  }

  private SortedMap<Integer, Shape> shapes(List<Route> some) {
    SortedMap<Integer, Shape> shapes = new TreeMap<>();
    some.forEach(route -> shapes.put(route.arity() + route.padding(), solution.shape(route)));
    return shapes;
  }

  private ChannelType type(int variable) {
    List<Shape> shapes = new ArrayList<>(shapes(routes.onName(variable)).values());
    shapes.removeIf(shape -> shape.equals(Shape.plain(shape.arity())));
    return new ChannelType(shapes);
  }

  /** A form over variables, as one over their places in a list. */
  private static Linear over(List<Integer> variables, Linear form) {
    List<Linear.Term> terms =
        form.terms().stream()
            .map(it -> new Linear.Term(it.coefficient(), it.measure().renamed(variables::indexOf)))
            .toList();
    return new Linear(form.constant(), terms);
  }

  /** The variables in scope in one body, by slot. */
  private final class Frame {
    private final List<Integer> slots;

    Frame(List<Integer> first) {
      slots = new ArrayList<>(first);
    }

    private int bind(int variable) {
      if (slots.size() == Limits.SLOTS_MAX) {
        throw new Objection(
            "too-large",
            draft.variables().at(variable),
            "more than " + Limits.SLOTS_MAX + " variables are in use here",
            "Declare names nearer to where they are used.");
      }
      slots.add(variable);
      return slots.size() - 1;
    }

    /** A count is bound only where a stack can be, so it alone can be missing. */
    private int slot(int variable) {
      if (!slots.contains(variable)) {
        throw new Objection(
            "stack-misuse",
            draft.variables().at(variable),
            "`" + name(variable) + "` needs a stack",
            "A program cannot read a purse's balance. For a collection, use `length()`.");
      }
      return slots.indexOf(variable);
    }

    private <T> T scoped(int sizeBefore, T result) {
      slots.subList(sizeBefore, slots.size()).clear();
      return result;
    }

    Proc proc(Proc proc) {
      int size = slots.size();
      return switch (proc) {
        case Proc.Par par -> parallel(par);
        case Proc.New fresh -> scoped(size, fresh(fresh));
        case Proc.Send send -> send(send);
        case Proc.Receive receive -> receive(receive);
        case Proc.If it ->
            new Proc.If(
                position(it.at()), expr(it.condition()), proc(it.then()), proc(it.otherwise()));
        case Proc.Match it ->
            new Proc.Match(
                position(it.at()),
                expr(it.target()),
                it.cases().stream()
                    .map(
                        each ->
                            scoped(size, new Proc.Case(pattern(each.pattern()), proc(each.body()))))
                    .toList());
        case Proc.Eval it -> new Proc.Eval(position(it.at()), expr(it.code()), solution.cost(it));
        case Proc.Fund fund -> fund(fund);
        case Proc.Try it ->
            new Proc.Try(position(it.at()), proc(it.attempt()), proc(it.otherwise()));
        case Proc.Split split -> split(split);
        case Proc.Deposit it ->
            new Proc.Deposit(position(it.at()), expr(it.stack()), expr(it.address()));
        case Proc.Emit it ->
            new Proc.Emit(position(it.at()), expr(it.audience()), expr(it.value()));
        case Proc.Retire it -> new Proc.Retire(position(it.at()));
      };
    }

    private Proc parallel(Proc.Par par) {
      List<Proc> parts = new ArrayList<>();
      for (Proc part : par.parts()) {
        Proc done = proc(part);
        parts.addAll(done instanceof Proc.Par inner ? inner.parts() : List.of(done));
      }
      return parts.size() == 1 ? parts.getFirst() : new Proc.Par(parts);
    }

    private Proc fresh(Proc.New fresh) {
      int slot = bind(fresh.slot());
      List<ChannelType> types = new ArrayList<>(List.of(type(fresh.slot())));
      Proc body = proc(fresh.body());
      if (body instanceof Proc.New inner) {
        types.addAll(inner.types());
        body = inner.body();
      }
      return new Proc.New(slot, types, body);
    }

    private Proc send(Proc.Send send) {
      Route route = routes.of(send);
      List<Expr> arguments = new ArrayList<>(send.arguments().stream().map(this::expr).toList());
      arguments.addAll(Collections.nCopies(route.padding(), new Expr.Const(Data.NIL)));
      Expr timeMs = send.timeMs() == null ? null : expr(send.timeMs());
      return new Proc.Send(
          position(send.at()),
          expr(send.channel()),
          solution.shape(route),
          arguments,
          send.persistent(),
          timeMs);
    }

    private Proc receive(Proc.Receive receive) {
      List<Integer> captures = captures(Terms.children(receive), Terms.patterns(receive));
      Frame inner = new Frame(captures);
      List<Proc.Bind> binds = new ArrayList<>();
      for (Proc.Bind bind : receive.binds()) {
        Route route = routes.of(bind);
        List<Pattern> patterns =
            new ArrayList<>(bind.patterns().stream().map(inner::pattern).toList());
        patterns.addAll(Collections.nCopies(route.padding(), Pattern.WILDCARD));
        binds.add(
            new Proc.Bind(expr(bind.channel()), solution.shape(route), patterns, bind.peek()));
      }
      Proc.Deadline late = receive.deadline();
      return new Proc.Receive(
          position(receive.at()),
          binds,
          receive.persistent(),
          over(captures, solution.reserve(receive)),
          body(captures, inner.proc(receive.body().proc())),
          late == null
              ? null
              : new Proc.Deadline(expr(late.timeMs()), new Frame(captures).proc(late.otherwise())));
    }

    private Proc fund(Proc.Fund fund) {
      List<Integer> captures = captures(List.of(fund.body().proc()), List.of());
      needs.put(fund.stack(), solution.need(fund));
      return new Proc.Fund(
          position(fund.at()),
          slots.indexOf(fund.stack()),
          over(captures, solution.need(fund)),
          body(captures, new Frame(captures).proc(fund.body().proc())),
          proc(fund.otherwise()));
    }

    private Proc split(Proc.Split split) {
      Expr stack = expr(split.stack());
      Expr amount = expr(split.amount());
      int slot = bind(split.slot());
      Proc tooFew = proc(split.tooFew());
      bind(split.slot() + 1);
      return scoped(
          slot,
          new Proc.Split(position(split.at()), stack, amount, slot, proc(split.enough()), tooFew));
    }

    /** The variables of this frame that some inner code mentions. */
    private List<Integer> captures(List<Proc> procs, List<Pattern> patterns) {
      Set<Integer> used = new LinkedHashSet<>();
      patterns.forEach(pattern -> Terms.forEachUse(pattern, used::add));
      procs.forEach(proc -> Terms.forEachUse(proc, used::add));
      return slots.stream().filter(used::contains).toList();
    }

    private Body body(List<Integer> captures, Proc proc) {
      return new Body(captures.stream().map(slots::indexOf).toList(), proc);
    }

    private Expr expr(Expr expr) {
      return switch (expr) {
        case Expr.Var variable -> new Expr.Var(slot(variable.slot()));
        case Expr.Const constant -> constant;
        case Expr.Apply it ->
            new Expr.Apply(
                position(it.at()), flow.op(it), it.operands().stream().map(this::expr).toList());
        case Expr.Matches it ->
            new Expr.Matches(position(it.at()), expr(it.target()), pattern(it.pattern()));
        case Expr.Quote quote -> {
          List<Integer> captures = captures(List.of(quote.body().proc()), List.of());
          Body body = body(captures, new Frame(captures).proc(quote.body().proc()));
          yield new Expr.Quote(position(quote.at()), solution.cost(quote), body);
        }
      };
    }

    private Pattern pattern(Pattern pattern) {
      return switch (pattern) {
        case Pattern.Bind it -> new Pattern.Bind(bind(it.slot()));
        case Pattern.Same it -> new Pattern.Same(slot(it.slot()));
        case Pattern.Compound it ->
            new Pattern.Compound(
                it.form(),
                it.items().stream().map(this::pattern).toList(),
                it.rest() == null ? null : pattern(it.rest()));
        case Pattern.And it -> new Pattern.And(pattern(it.left()), pattern(it.right()));
        case Pattern.Or it -> new Pattern.Or(pattern(it.left()), pattern(it.right()));
        case Pattern.Not it -> new Pattern.Not(pattern(it.negated()));
        case Pattern.Wildcard _, Pattern.Literal _, Pattern.Type _ -> pattern;
      };
    }
  }
}

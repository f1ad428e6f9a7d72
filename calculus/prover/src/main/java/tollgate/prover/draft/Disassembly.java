package tollgate.prover.draft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tollgate.kernel.Body;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Pattern;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.kernel.check.VerifiedProgram;

/**
 * A finished program as a draft again, so that the passes can tell what another's program does from
 * its bytes alone. Its sends, binds and quotes keep their shapes and costs.
 */
public final class Disassembly {
  private final Variables variables = new Variables();
  private final Map<Integer, ChannelType> types = new HashMap<>();
  private final Draft draft;

  public Disassembly(VerifiedProgram verified) {
    Header header = verified.program().header();
    Frame root = new Frame(List.of());
    Formulas formulas = new Formulas(variables);
    header.parameters().forEach(it -> formulas.addParameter(root.bind(it.name(), it.sort())));
    List<Integer> parameters = List.copyOf(formulas.inputs());
    header.formulas().forEach(_ -> formulas.addParameter(root.bind("a formula", Sort.Basic.INT)));
    List<Integer> purses =
        header.purses().stream().map(it -> root.bind(it, Sort.Basic.ADDRESS)).toList();
    List<Draft.Import> imports =
        header.imports().stream()
            .map(
                it ->
                    new Draft.Import(
                        root.name(it.name(), it.type()),
                        new Draft.Label(it.name(), Header.Publication.NO_SUFFIX),
                        null))
            .toList();
    List<Draft.Publication> publications =
        header.publications().stream()
            .map(
                it ->
                    new Draft.Publication(
                        root.name(it.label(), it.type()),
                        new Draft.Label(it.label(), it.suffixParameter())))
            .toList();
    header.opens().forEach(it -> root.slots.add(new Expr.Const(it.name())));
    List<Draft.Draw> draws =
        header.draws().stream()
            .map(
                it ->
                    new Draft.Draw(
                        root.bind("the draw", Sort.Basic.STACK), it.purse(), it.amount()))
            .toList();
    Proc body = root.proc(verified.program().body());
    draft =
        new Draft(
            Places.NONE,
            variables,
            parameters,
            formulas,
            purses,
            imports,
            publications,
            draws,
            new IdentityHashMap<>(),
            body);
  }

  public Draft draft() {
    return draft;
  }

  /** The type of a new, imported or published name. */
  public ChannelType type(int variable) {
    return Objects.requireNonNull(types.get(variable));
  }

  /** What each slot of one body stands for. A binder's slot ends the scope of all above it. */
  private final class Frame {
    private final List<Expr> slots;

    Frame(List<Expr> captures) {
      slots = new ArrayList<>(captures);
    }

    int bind(String name, Sort sort) {
      int variable = variables.add(name, Position.NONE);
      variables.declare(variable, sort);
      slots.add(new Expr.Var(variable));
      return variable;
    }

    int name(String name, ChannelType type) {
      int variable = bind(name, Sort.Basic.ANY);
      types.put(variable, type);
      return variable;
    }

    private Frame from(int slot) {
      slots.subList(slot, slots.size()).clear();
      return this;
    }

    private Frame inside(Body body) {
      return new Frame(body.captures().stream().map(slots::get).toList());
    }

    private Body body(Proc proc) {
      return new Body(List.of(), proc(proc));
    }

    Proc proc(Proc proc) {
      return switch (proc) {
        case Proc.Par it -> new Proc.Par(it.parts().stream().map(this::proc).toList());
        case Proc.New it -> fresh(it, 0);
        case Proc.Send it ->
            new Proc.Send(
                it.at(),
                expr(it.channel()),
                it.shape(),
                exprs(it.arguments()),
                it.persistent(),
                it.timeMs() == null ? null : expr(it.timeMs()));
        case Proc.Receive it -> receive(it);
        case Proc.If it ->
            new Proc.If(it.at(), expr(it.condition()), proc(it.then()), proc(it.otherwise()));
        case Proc.Match it ->
            new Proc.Match(
                it.at(),
                expr(it.target()),
                it.cases().stream()
                    .map(
                        each ->
                            new Proc.Case(
                                pattern(each.pattern(), Sort.Basic.ANY), proc(each.body())))
                    .toList());
        case Proc.Eval it -> new Proc.Eval(it.at(), expr(it.code()), it.cost());
        case Proc.Fund it ->
            new Proc.Fund(
                it.at(),
                ((Expr.Var) slots.get(it.stack())).slot(),
                it.need(),
                inside(it.body()).body(it.body().proc()),
                proc(it.otherwise()));
        case Proc.Try it -> new Proc.Try(it.at(), proc(it.attempt()), proc(it.otherwise()));
        case Proc.Split it -> split(it);
        case Proc.Deposit it -> new Proc.Deposit(it.at(), expr(it.stack()), expr(it.address()));
        case Proc.Emit it -> new Proc.Emit(it.at(), expr(it.audience()), expr(it.value()));
        case Proc.Retire it -> it;
      };
    }

    private Proc fresh(Proc.New fresh, int index) {
      if (index == fresh.types().size()) {
        return proc(fresh.body());
      }
      ChannelType type = fresh.types().get(index);
      int variable = from(fresh.slot() + index).name("a name", type);
      return new Proc.New(variable, List.of(type), fresh(fresh, index + 1));
    }

    private Proc receive(Proc.Receive receive) {
      Frame inner = inside(receive.body());
      List<Proc.Bind> binds = new ArrayList<>();
      for (Proc.Bind bind : receive.binds()) {
        List<Pattern> patterns = new ArrayList<>();
        bind.patterns()
            .forEach(
                it -> patterns.add(inner.pattern(it, bind.shape().fields().get(patterns.size()))));
        binds.add(new Proc.Bind(expr(bind.channel()), bind.shape(), patterns, bind.peek()));
      }
      Proc.Deadline late = receive.deadline();
      return new Proc.Receive(
          receive.at(),
          binds,
          receive.persistent(),
          receive.reserve(),
          inner.body(receive.body().proc()),
          late == null
              ? null
              : new Proc.Deadline(
                  expr(late.timeMs()), inside(receive.body()).proc(late.otherwise())));
    }

    private Proc split(Proc.Split split) {
      Expr stack = expr(split.stack());
      Expr amount = expr(split.amount());
      int part = from(split.slot()).bind("a part", Sort.Basic.STACK);
      bind("the rest", Sort.Basic.STACK);
      Proc enough = proc(split.enough());
      return new Proc.Split(split.at(), stack, amount, part, enough, proc(split.tooFew()));
    }

    private List<Expr> exprs(List<Expr> exprs) {
      return exprs.stream().map(this::expr).toList();
    }

    private Expr expr(Expr expr) {
      return switch (expr) {
        case Expr.Var it -> slots.get(it.slot());
        case Expr.Const it -> it;
        case Expr.Apply it -> new Expr.Apply(it.at(), it.op(), exprs(it.operands()));
        case Expr.Matches it ->
            new Expr.Matches(it.at(), expr(it.target()), pattern(it.pattern(), Sort.Basic.ANY));
        case Expr.Quote it ->
            new Expr.Quote(it.at(), it.cost(), inside(it.body()).body(it.body().proc()));
      };
    }

    private Pattern pattern(Pattern pattern, Sort sort) {
      return switch (pattern) {
        case Pattern.Bind it -> new Pattern.Bind(from(it.slot()).bind("a value", sort));
        case Pattern.Same it ->
            slots.get(it.slot()) instanceof Expr.Var(int variable)
                ? new Pattern.Same(variable)
                : Pattern.WILDCARD;
        case Pattern.Compound it ->
            new Pattern.Compound(
                it.form(),
                it.items().stream().map(item -> pattern(item, Sort.Basic.ANY)).toList(),
                it.rest() == null ? null : pattern(it.rest(), Sort.Basic.ANY));
        case Pattern.And it -> new Pattern.And(pattern(it.left(), sort), pattern(it.right(), sort));
        case Pattern.Or it -> new Pattern.Or(pattern(it.left(), sort), pattern(it.right(), sort));
        case Pattern.Not it -> new Pattern.Not(pattern(it.negated(), sort));
        case Pattern.Wildcard _, Pattern.Literal _, Pattern.Type _ -> pattern;
      };
    }
  }
}

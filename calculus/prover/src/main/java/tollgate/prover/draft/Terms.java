package tollgate.prover.draft;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Body;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;

/** The shape of the kernel's trees, for passes that treat most kinds of term alike. */
public final class Terms {
  private Terms() {}

  /** The processes directly inside one, whether they run in its activation or later. */
  public static List<Proc> children(Proc proc) {
    return switch (proc) {
      case Proc.Par par -> par.parts();
      case Proc.New fresh -> List.of(fresh.body());
      case Proc.Receive receive ->
          receive.deadline() == null
              ? List.of(receive.body().proc())
              : List.of(receive.body().proc(), receive.deadline().otherwise());
      case Proc.If branch -> List.of(branch.then(), branch.otherwise());
      case Proc.Match match -> match.cases().stream().map(Proc.Case::body).toList();
      case Proc.Fund fund -> List.of(fund.body().proc(), fund.otherwise());
      case Proc.Try attempt -> List.of(attempt.attempt(), attempt.otherwise());
      case Proc.Split split -> List.of(split.enough(), split.tooFew());
      case Proc.Send _, Proc.Eval _, Proc.Deposit _, Proc.Emit _, Proc.Retire _ -> List.of();
    };
  }

  /** A process with others in place of its {@link #children}. */
  public static Proc withChildren(Proc proc, List<Proc> children) {
    return switch (proc) {
      case Proc.Par _ -> new Proc.Par(children);
      case Proc.New it -> new Proc.New(it.slot(), it.types(), children.get(0));
      case Proc.Receive it ->
          new Proc.Receive(
              it.at(),
              it.binds(),
              it.persistent(),
              it.reserve(),
              new Body(List.of(), children.get(0)),
              it.deadline() == null
                  ? null
                  : new Proc.Deadline(it.deadline().timeMs(), children.get(1)));
      case Proc.If it -> new Proc.If(it.at(), it.condition(), children.get(0), children.get(1));
      case Proc.Match it ->
          new Proc.Match(
              it.at(),
              it.target(),
              IntStream.range(0, children.size())
                  .mapToObj(i -> new Proc.Case(it.cases().get(i).pattern(), children.get(i)))
                  .toList());
      case Proc.Fund it ->
          new Proc.Fund(
              it.at(),
              it.stack(),
              it.need(),
              new Body(List.of(), children.get(0)),
              children.get(1));
      case Proc.Try it -> new Proc.Try(it.at(), children.get(0), children.get(1));
      case Proc.Split it ->
          new Proc.Split(
              it.at(), it.stack(), it.amount(), it.slot(), children.get(0), children.get(1));
      case Proc.Send _, Proc.Eval _, Proc.Deposit _, Proc.Emit _, Proc.Retire _ -> proc;
    };
  }

  /** A process with others in place of its {@link Proc#operandsOf}. */
  public static Proc withOperands(Proc proc, List<Expr> all) {
    return switch (proc) {
      case Proc.Send it ->
          new Proc.Send(
              it.at(),
              all.getFirst(),
              it.shape(),
              all.subList(1, 1 + it.arguments().size()),
              it.persistent(),
              it.timeMs() == null ? null : all.getLast());
      case Proc.Receive it -> {
        List<Proc.Bind> binds = new ArrayList<>();
        it.binds()
            .forEach(
                bind ->
                    binds.add(
                        new Proc.Bind(
                            all.get(binds.size()), bind.shape(), bind.patterns(), bind.peek())));
        Proc.Deadline late =
            it.deadline() == null
                ? null
                : new Proc.Deadline(all.getLast(), it.deadline().otherwise());
        yield new Proc.Receive(it.at(), binds, it.persistent(), it.reserve(), it.body(), late);
      }
      case Proc.If it -> new Proc.If(it.at(), all.getFirst(), it.then(), it.otherwise());
      case Proc.Match it -> new Proc.Match(it.at(), all.getFirst(), it.cases());
      case Proc.Eval it -> new Proc.Eval(it.at(), all.getFirst(), it.cost());
      case Proc.Split it ->
          new Proc.Split(it.at(), all.get(0), all.get(1), it.slot(), it.enough(), it.tooFew());
      case Proc.Deposit it -> new Proc.Deposit(it.at(), all.get(0), all.get(1));
      case Proc.Emit it -> new Proc.Emit(it.at(), all.get(0), all.get(1));
      case Proc.Fund _, Proc.Par _, Proc.New _, Proc.Try _, Proc.Retire _ -> proc;
    };
  }

  /** A receive with other binds and another body. */
  public static Proc.Receive withBinds(Proc.Receive it, List<Proc.Bind> binds, Proc body) {
    return new Proc.Receive(
        it.at(), binds, it.persistent(), it.reserve(), new Body(List.of(), body), it.deadline());
  }

  /**
   * Rewrites every process, those in quotes too, the innermost first.
   *
   * @param change is given each process as it was, and as it is with its insides rewritten
   */
  public static Proc rewrite(Proc proc, BinaryOperator<Proc> change) {
    List<Expr> operands = Proc.operandsOf(proc).stream().map(it -> rewrite(it, change)).toList();
    List<Proc> children = children(proc).stream().map(it -> rewrite(it, change)).toList();
    return change.apply(proc, withChildren(withOperands(proc, operands), children));
  }

  private static Expr rewrite(Expr expr, BinaryOperator<Proc> change) {
    return switch (expr) {
      case Expr.Apply it ->
          new Expr.Apply(
              it.at(), it.op(), it.operands().stream().map(each -> rewrite(each, change)).toList());
      case Expr.Matches it -> new Expr.Matches(it.at(), rewrite(it.target(), change), it.pattern());
      case Expr.Quote it ->
          new Expr.Quote(
              it.at(), it.cost(), new Body(List.of(), rewrite(it.body().proc(), change)));
      case Expr.Var _, Expr.Const _ -> expr;
    };
  }

  public static Proc.Match let(int at, Expr value, int variable, Proc body) {
    return new Proc.Match(at, value, List.of(new Proc.Case(new Pattern.Bind(variable), body)));
  }

  /** The parts of a process's own operands, in the order in which they are worked out. */
  public static List<Expr> parts(Proc proc) {
    List<Expr> parts = new ArrayList<>();
    Proc.operandsOf(proc).forEach(it -> forEachPart(it, parts::add));
    return parts;
  }

  /** The variables that a process reads itself, once for each mention. */
  public static List<Integer> uses(Proc proc) {
    List<Integer> used = new ArrayList<>();
    parts(proc).forEach(part -> uses(part, used::add));
    patterns(proc).forEach(pattern -> forEachUse(pattern, used::add));
    return used;
  }

  /** The one value that a pattern matches, if it is a literal or {@code =x}. */
  public static @Nullable Expr matched(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Same same -> new Expr.Var(same.slot());
      case Pattern.Literal literal -> new Expr.Const(literal.value());
      default -> null;
    };
  }

  /** The index of the field of a bind that a variable holds, or -1. */
  public static int fieldOf(Expr expr, Proc.Bind bind) {
    return IntStream.range(0, bind.patterns().size())
        .filter(
            i ->
                expr instanceof Expr.Var(int variable)
                    && wholeBinders(bind.patterns().get(i)).contains(variable))
        .findFirst()
        .orElse(-1);
  }

  /** {@code asDeployer(P)} runs {@code P}, and leaves the author's word for it in the bytes. */
  public static Proc asDeployer(int at, Proc body) {
    Expr deployer = new Expr.Apply(at, Op.DEPLOYER, List.of());
    return new Proc.Match(at, deployer, List.of(new Proc.Case(Pattern.WILDCARD, body)));
  }

  public static boolean isAsDeployer(Proc proc) {
    return proc instanceof Proc.Match match
        && match.target() instanceof Expr.Apply target
        && target.op() == Op.DEPLOYER
        && patterns(match).equals(List.of(Pattern.WILDCARD));
  }

  public static boolean isCaller(Expr expr) {
    return expr instanceof Expr.Apply apply && apply.op() == Op.CALLER;
  }

  /** For a branch that the prover has shown is never taken. Were it wrong, this would fault. */
  public static Proc unreachable(int at) {
    Expr notBoolean = new Expr.Apply(at, Op.NOT, List.of(new Expr.Const(Data.NIL)));
    return new Proc.Match(at, notBoolean, List.of(new Proc.Case(Pattern.WILDCARD, Proc.NIL)));
  }

  public static boolean isUnreachable(Proc proc) {
    return proc instanceof Proc.Match match
        && match.target() instanceof Expr.Apply test
        && test.op() == Op.NOT
        && test.operands().getFirst().equals(new Expr.Const(Data.NIL));
  }

  /** Visits a process and those inside it that run in the same activation. */
  public static void forEachInActivation(Proc proc, Consumer<Proc> visitor) {
    visitor.accept(proc);
    List<Proc> inside =
        proc instanceof Proc.Receive
            ? List.of()
            : proc instanceof Proc.Fund fund ? List.of(fund.otherwise()) : children(proc);
    inside.forEach(child -> forEachInActivation(child, visitor));
  }

  /** Visits an expression's parts, the innermost first. It does not enter quotes. */
  public static void forEachPart(Expr expr, Consumer<Expr> visitor) {
    if (expr instanceof Expr.Apply apply) {
      apply.operands().forEach(operand -> forEachPart(operand, visitor));
    } else if (expr instanceof Expr.Matches matches) {
      forEachPart(matches.target(), visitor);
    }
    visitor.accept(expr);
  }

  /** Visits a process and every process inside it, those in quotes too, the outermost first. */
  public static void forEachProc(Proc proc, Consumer<Proc> visitor) {
    visitor.accept(proc);
    for (Expr operand : Proc.operandsOf(proc)) {
      forEachPart(
          operand,
          part -> {
            if (part instanceof Expr.Quote quote) {
              forEachProc(quote.body().proc(), visitor);
            }
          });
    }
    children(proc).forEach(child -> forEachProc(child, visitor));
  }

  /** Visits each variable that a process or anything inside it reads, once for each mention. */
  public static void forEachUse(Proc root, IntConsumer visitor) {
    forEachProc(root, proc -> uses(proc).forEach(visitor::accept));
  }

  private static void uses(Expr expr, IntConsumer visitor) {
    if (expr instanceof Expr.Var variable) {
      visitor.accept(variable.slot());
    } else if (expr instanceof Expr.Matches matches) {
      forEachUse(matches.pattern(), visitor);
    }
  }

  public static void forEachUse(Pattern pattern, IntConsumer visitor) {
    if (pattern instanceof Pattern.Same same) {
      visitor.accept(same.slot());
    }
    children(pattern).forEach(child -> forEachUse(child, visitor));
  }

  public static List<Pattern> patterns(Proc proc) {
    List<Pattern> all = new ArrayList<>();
    if (proc instanceof Proc.Receive receive) {
      receive.binds().forEach(bind -> all.addAll(bind.patterns()));
    } else if (proc instanceof Proc.Match match) {
      match.cases().forEach(each -> all.add(each.pattern()));
    }
    return all;
  }

  public static List<Pattern> children(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Compound compound -> {
        List<Pattern> all = new ArrayList<>(compound.items());
        if (compound.rest() != null) {
          all.add(compound.rest());
        }
        yield all;
      }
      case Pattern.And both -> List.of(both.left(), both.right());
      case Pattern.Or either -> List.of(either.left(), either.right());
      case Pattern.Not not -> List.of(not.negated());
      default -> List.of();
    };
  }

  public static List<Integer> binders(Pattern pattern) {
    return pattern instanceof Pattern.Bind bind
        ? List.of(bind.slot())
        : children(pattern).stream().flatMap(it -> binders(it).stream()).toList();
  }

  /** The variables that a pattern binds to the whole value. */
  public static List<Integer> wholeBinders(Pattern pattern) {
    if (pattern instanceof Pattern.And both) {
      List<Integer> all = new ArrayList<>(wholeBinders(both.left()));
      all.addAll(wholeBinders(both.right()));
      return all;
    }
    return pattern instanceof Pattern.Bind bind ? List.of(bind.slot()) : List.of();
  }

  /** The variables that a process binds to whole values or stacks. */
  public static List<Integer> bound(Proc proc) {
    return proc instanceof Proc.Split split
        ? List.of(split.slot(), split.slot() + 1)
        : patterns(proc).stream().flatMap(it -> wholeBinders(it).stream()).toList();
  }

  /** Whether some expressions do more with a stack than count it. */
  public static boolean moves(List<Expr> exprs, int stack) {
    return exprs.stream()
        .anyMatch(
            it ->
                it instanceof Expr.Apply apply
                    ? apply.op() != Op.STACK_COUNT && moves(apply.operands(), stack)
                    : it.equals(new Expr.Var(stack)));
  }

  /** Whether a process, or one inside it, does more with a stack than count it. */
  public static boolean mayMove(Proc proc, int stack) {
    return moves(Proc.operandsOf(proc), stack)
        || children(proc).stream().anyMatch(it -> mayMove(it, stack));
  }

  /** The processes inside one that a stack may go on to. Nil stands for a match of no case. */
  public static List<Proc> pathsOf(Proc proc, int stack) {
    if (proc instanceof Proc.Par par) {
      return par.parts().stream().filter(it -> mayMove(it, stack)).toList();
    }
    return children(mayFindNoCase(proc) ? orElse(proc, () -> Proc.NIL) : proc);
  }

  /** Whether it is a {@code match} that has no case for all values, nor one for each Bool. */
  public static boolean mayFindNoCase(Proc proc) {
    List<Pattern> cases = patterns(proc);
    return proc instanceof Proc.Match
        && cases.stream().noneMatch(Terms::matchesAll)
        && !Stream.of(true, false)
            .allMatch(it -> cases.contains(new Pattern.Literal(new Data.Bool(it))));
  }

  /** Gives a {@code match} that may find no case a last one. Any other process stays as it is. */
  public static Proc orElse(Proc proc, Supplier<Proc> otherwise) {
    if (proc instanceof Proc.Match match
        && match.cases().stream().noneMatch(it -> matchesAll(it.pattern()))) {
      List<Proc.Case> cases = new ArrayList<>(match.cases());
      cases.add(new Proc.Case(Pattern.WILDCARD, otherwise.get()));
      return new Proc.Match(match.at(), match.target(), cases);
    }
    return proc;
  }

  public static boolean matchesAll(Pattern pattern) {
    return pattern instanceof Pattern.Wildcard || pattern instanceof Pattern.Bind;
  }
}

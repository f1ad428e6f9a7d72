package tollgate.prover.lower;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.UnaryOperator;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Formulas;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Places;
import tollgate.prover.draft.Terms;
import tollgate.prover.draft.Variables;
import tollgate.syntax.Source;

/** One lowering of one source: its parts, and what they share. */
public final class Lowering {
  final Rewrites rewrites;
  final Variables variables = new Variables();
  final Formulas formulas = new Formulas(variables);
  final Amounts amounts = new Amounts(this, formulas);
  final Inputs inputs = new Inputs(this);
  final Processes processes = new Processes(this);
  final Receives receives = new Receives(this);
  final Expressions expressions = new Expressions(this);
  final Quotes quotes = new Quotes(this);
  final Matches matches = new Matches(this);
  final Allowances allowances = new Allowances(this);
  final Counts counts = new Counts(this);
  final Builtins builtins = new Builtins(this);
  final IdentityHashMap<Proc.Bind, Draft.Variadic> variadic = new IdentityHashMap<>();

  /** Copies of private contracts that are yet to be lowered. */
  final Queue<Runnable> copies = new ArrayDeque<>();

  /** For a stack's or a receive's variable, the variable that holds its count or its caller. */
  private final Map<Integer, Proc.Match> hoisted = new HashMap<>();

  private final List<Runnable> finishers = new ArrayList<>();

  private Lowering(Rewrites rewrites) {
    this.rewrites = rewrites;
  }

  /** Lowers a source, and takes out of {@code rewrites} those that cannot be carried out. */
  public static Draft lower(Source source, Places places, Rewrites rewrites) {
    while (true) {
      try {
        return attempt(source, places, rewrites);
      } catch (PrivateContract.Unfit unfit) {
        rewrites.abandon(unfit);
      }
    }
  }

  private static Draft attempt(Source source, Places places, Rewrites rewrites) {
    Lowering lowering = new Lowering(rewrites);
    Scope scope = lowering.inputs.declare(source);
    Proc body = lowering.processes.lower(source.body(), scope);
    while (!lowering.copies.isEmpty()) {
      lowering.copies.remove().run();
    }
    lowering.finishers.forEach(Runnable::run);
    return lowering.inputs.draft(places, lowering.allowances.around(lowering.counts.place(body)));
  }

  /** Stands for {@code body} until the whole source is lowered, and then for its wrapping. */
  Proc later(Proc body, UnaryOperator<Proc> wrap) {
    List<Proc> holder = new ArrayList<>(List.of(body));
    finishers.add(() -> holder.set(0, wrap.apply(body)));
    return new Proc.Par(holder);
  }

  /**
   * A variable for an operation that must run where {@code anchor} is bound: a stack's count before
   * anything moves the stack, or the caller before another receive hides it.
   */
  Expr hoist(int anchor, String name, Expr.Apply operation) {
    Proc.Match let =
        hoisted.computeIfAbsent(
            anchor,
            _ ->
                Terms.let(
                    operation.at(), operation, variables.add(name, operation.at()), Proc.NIL));
    return new Expr.Var(boundBy(let));
  }

  /**
   * Puts before {@code body} what is hoisted to the variables from {@code first} up to {@code end}.
   */
  Proc withHoisted(int first, int end, Proc body) {
    return later(body, inner -> hoisted(first, end, inner));
  }

  /** As {@link #withHoisted}, once the whole source is lowered. */
  Proc hoisted(int first, int end, Proc body) {
    Proc result = body;
    for (int anchor = first; anchor < end; anchor++) {
      Proc.Match let = hoisted.get(anchor);
      if (let != null) {
        result = Terms.let(let.at(), let.target(), boundBy(let), result);
      }
    }
    return result;
  }

  private static int boundBy(Proc.Match let) {
    return ((Pattern.Bind) let.cases().getFirst().pattern()).slot();
  }

  static Proc fresh(int variable, Proc body) {
    return new Proc.New(variable, List.of(ChannelType.PLAIN), body);
  }

  static Expr.Apply apply(int at, Op op, Expr... operands) {
    return new Expr.Apply(at, op, List.of(operands));
  }

  static int at(tollgate.syntax.Position position) {
    return Places.at(position);
  }

  static int at(tollgate.syntax.Proc proc) {
    return at(proc.at());
  }

  static Objection invalid(int at, String message, String advice) {
    return new Objection("invalid-term", at, message, advice);
  }

  static Objection unsupported(int at, String message, String advice) {
    return new Objection("unsupported", at, message, advice);
  }
}

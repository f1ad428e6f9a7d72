package tollgate.prover.lower;

import static tollgate.prover.lower.Lowering.at;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import tollgate.kernel.Body;
import tollgate.kernel.Expr;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Terms;
import tollgate.syntax.Proc.Send;

/**
 * Lowers a process that is used as a value. The machine sees into a quoted send only if its
 * operands are variables or constants, so a quote that serves as data has them worked out first.
 */
final class Quotes {
  private record Operand(int at, int variable, Expr value) {}

  private final Lowering lowering;
  private final List<Operand> waiting = new ArrayList<>();

  Quotes(Lowering lowering) {
    this.lowering = lowering;
  }

  Expr lower(tollgate.syntax.Proc proc, Scope outer) {
    Scope scope = outer.quoted();
    List<tollgate.syntax.Proc> parts = new ArrayList<>();
    Patterns.flatten(proc, parts);
    boolean isData = lowering.rewrites.isData(at(proc));
    List<Proc> lowered = new ArrayList<>();
    parts.forEach(
        part -> lowered.add(isData ? visible(part, scope) : lowering.processes.lower(part, scope)));
    return new Expr.Quote(at(proc), 0, new Body(List.of(), new Proc.Par(lowered)));
  }

  private Proc visible(tollgate.syntax.Proc part, Scope scope) {
    if (part instanceof Send send && send.time() == null) {
      Expr channel = named(at(send), lowering.expressions.lower(send.channel(), scope));
      List<Expr> arguments = new ArrayList<>();
      send.data()
          .forEach(it -> arguments.add(named(at(it), lowering.expressions.lower(it, scope))));
      return Processes.send(at(send), channel, arguments, send.persistent(), null);
    }
    Proc lowered = lowering.processes.form(part, scope);
    return lowered instanceof Proc.Eval eval
        ? new Proc.Eval(eval.at(), named(eval.at(), eval.code()), 0)
        : lowered;
  }

  private Expr named(int at, Expr value) {
    if (value instanceof Expr.Var || value instanceof Expr.Const) {
      return value;
    }
    waiting.add(new Operand(at, lowering.variables.add("_", at), value));
    return new Expr.Var(waiting.getLast().variable());
  }

  /** Lowers a process, and puts before it the operands of the quotes that it makes. */
  Proc withOperands(Supplier<Proc> process) {
    int before = waiting.size();
    Proc result = process.get();
    while (waiting.size() > before) {
      Operand operand = waiting.removeLast();
      result = Terms.let(operand.at(), operand.value(), operand.variable(), result);
    }
    return result;
  }
}

package tollgate.prover;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.prover.draft.Terms;

/**
 * What a program's code could do with any value that it holds.
 *
 * @param pays whether it credits or rehomes tokens anywhere
 * @param decodesHex whether it makes bytes of a text as it runs
 * @param meetsStrangers whether it uses an open name, the registry or a service
 */
public record Outlets(
    boolean pays, boolean decodesHex, boolean meetsStrangers, List<Data> constants) {
  public static Outlets of(Program program) {
    List<Proc> all = new ArrayList<>();
    Set<Op> ops = EnumSet.noneOf(Op.class);
    List<Data> constants = new ArrayList<>();
    List<Expr> parts =
        DeepStack.call(
            () -> {
              Terms.forEachProc(program.body(), all::add);
              return all.stream().flatMap(proc -> Terms.parts(proc).stream()).toList();
            });
    for (Expr part : parts) {
      if (part instanceof Expr.Apply apply) {
        ops.add(apply.op());
      } else if (part instanceof Expr.Const(Data value)) {
        constants.add(value);
      }
    }
    return new Outlets(
        ops.contains(Op.STACK_REHOME) || all.stream().anyMatch(Proc.Deposit.class::isInstance),
        ops.contains(Op.HEX_TO_BYTES),
        ops.contains(Op.LOOKUP) || ops.contains(Op.VIEW) || !program.header().opens().isEmpty(),
        List.copyOf(constants));
  }
}

package tollgate.machine;

import java.util.List;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.value.Footprint;

/**
 * Tells the deployments that keep nothing of their own: short ones that pay, print, emit and make
 * at most one call. They need no room, so bids, claims and transfers go on when there is none.
 */
final class Plain {
  /** With no bulk primitive, so much code fits the least slice, and the root is never carried. */
  static final int TERMS_MAX = 64;

  /**
   * So few bytes are a small program, whatever they hold. Weighing it takes longer than the rest.
   */
  private static final int SURELY_SMALL_BYTES = 1024;

  /** A count of calls that stands for anything that is not plain. */
  private static final int TOO_MANY = 2;

  private final int firstImportSlot;
  private final int endImportSlot;
  private int terms;

  private Plain(Header header) {
    firstImportSlot = header.inputs() + header.purses().size();
    endImportSlot = firstImportSlot + header.imports().size();
  }

  static boolean is(VerifiedProgram verified) {
    Program program = verified.program();
    return program.header().publications().isEmpty()
        && (verified.bytes().length <= SURELY_SMALL_BYTES
            || Footprint.of(verified) <= Room.SMALL_PROGRAM_BYTES_MAX)
        && new Plain(program.header()).calls(program.body()) < TOO_MANY;
  }

  /** The most calls on any path. */
  private int calls(Proc proc) {
    if (++terms > TERMS_MAX) {
      return TOO_MANY;
    }
    return switch (proc) {
      case Proc.Par par -> {
        int calls = 0;
        for (int i = 0; i < par.parts().size() && calls < TOO_MANY; i++) {
          calls += calls(par.parts().get(i));
        }
        yield calls;
      }
      case Proc.Send send -> calls(send);
      case Proc.Deposit it -> isLight(it.stack()) && isLight(it.address()) ? 0 : TOO_MANY;
      case Proc.Emit it -> isLight(it.audience()) && isLight(it.value()) ? 0 : TOO_MANY;
      case Proc.If it -> isLight(it.condition()) ? dearer(it.then(), it.otherwise()) : TOO_MANY;
      case Proc.Split it ->
          isLight(it.stack()) && isLight(it.amount()) ? dearer(it.enough(), it.tooFew()) : TOO_MANY;
      case Proc.Match let when isLet(let) -> calls(let.cases().getFirst().body());
      case Proc.New fresh when fresh.types().isEmpty() -> calls(fresh.body());
      default -> TOO_MANY;
    };
  }

  private int dearer(Proc first, Proc second) {
    return Math.max(calls(first), calls(second));
  }

  private int calls(Proc.Send send) {
    if (send.persistent() || send.timeMs() != null || !areLight(send.arguments())) {
      return TOO_MANY;
    }
    return switch (send.channel()) {
      case Expr.Var(int slot) when slot >= firstImportSlot && slot < endImportSlot -> 1;
      case Expr.Apply apply when apply.op() == Op.STDOUT || apply.op() == Op.STDERR -> 0;
      default -> TOO_MANY;
    };
  }

  private boolean isLet(Proc.Match match) {
    return match.cases().size() == 1
        && match.cases().getFirst().pattern() instanceof Pattern.Bind
        && isLight(match.target());
  }

  private boolean areLight(List<Expr> exprs) {
    for (int i = 0; i < exprs.size(); i++) {
      if (!isLight(exprs.get(i))) {
        return false;
      }
    }
    return true;
  }

  /** Whether it takes little work, and gives data or a stack. */
  private boolean isLight(Expr expr) {
    if (++terms > TERMS_MAX) {
      return false;
    }
    return switch (expr) {
      case Expr.Var(int slot) -> slot < firstImportSlot || slot >= endImportSlot;
      case Expr.Const _ -> true;
      case Expr.Apply apply -> isLight(apply.op()) && areLight(apply.operands());
      default -> false;
    };
  }

  private static boolean isLight(Op op) {
    return switch (op) {
      case REGISTER, LOOKUP, DEPLOYER_ID, STDOUT, STDERR -> false;
      case BUNDLE, BUNDLE_SEND, BUNDLE_RECEIVE, BUNDLE_NONE -> false;
      default -> !op.isBulk();
    };
  }
}

package tollgate.prover.check;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;

/** A service may end, and a body that then always faults would hold its state for good. */
final class ViewReads {
  private ViewReads() {}

  /** Refuses a read that is neither in the first activation nor under {@code try}. */
  static void check(Proc root) {
    Set<Proc> safe = Collections.newSetFromMap(new IdentityHashMap<>());
    Terms.forEachInActivation(root, safe::add);
    Terms.forEachProc(
        root,
        proc -> {
          if (proc instanceof Proc.Try guarded) {
            Terms.forEachInActivation(guarded.attempt(), safe::add);
          } else if (!safe.contains(proc)) {
            Terms.parts(proc).forEach(ViewReads::refuseRead);
          }
        });
  }

  private static void refuseRead(Expr part) {
    if (part instanceof Expr.Apply read && read.op() == Op.VIEW) {
      throw new Objection(
          "unguarded-view",
          read.at(),
          "this faults if the service has ended, or if its view aborts",
          "Read it under `try { ... } else { ... }`, and say there what to do without it.");
    }
  }
}

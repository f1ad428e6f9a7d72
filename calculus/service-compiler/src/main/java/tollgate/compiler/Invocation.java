package tollgate.compiler;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Term;

/** A call of an import's method that a block may make for a purse, read from its checked code. */
public record Invocation(int purse, int service, String method) {
  /** Each once, in the order of the code. A view has no caller, so it is left out. */
  public static List<Invocation> in(Direct code) {
    Set<Invocation> found = new LinkedHashSet<>();
    for (Term term : Subterms.of(code.entry().body())) {
      if (term instanceof Term.Invoke call && call.purse() != Term.Invoke.NO_PURSE) {
        Signature method = code.imports().get(call.service()).get(call.method());
        if (!method.isView()) {
          found.add(new Invocation(call.purse(), call.service(), method.name()));
        }
      }
    }
    return List.copyOf(found);
  }
}

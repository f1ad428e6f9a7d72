package tollgate.compiler;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Subterms;
import tollgate.kernel.service.Term;

/**
 * A call of an import's method that a block may make for a purse, read from its checked code.
 *
 * @param heirOf if not null, the purse speaks as the heir of the service with this id
 */
public record Invocation(int purse, @Nullable Term heirOf, int service, String method) {
  /** The calls of any import's {@code upgrade}, in the order of the code. */
  public static List<Term.Invoke> upgradesIn(Direct code) {
    List<Term.Invoke> found = new ArrayList<>();
    for (Term term : Subterms.of(code.entry().body())) {
      if (term instanceof Term.Invoke call
          && code.imports().get(call.service()).get(call.method()).name().equals(Service.UPGRADE)) {
        found.add(call);
      }
    }
    return found;
  }

  /** Each once, in the order of the code. A view has no caller, so it is left out. */
  public static List<Invocation> in(Direct code) {
    Set<Invocation> found = new LinkedHashSet<>();
    for (Term term : Subterms.of(code.entry().body())) {
      if (term instanceof Term.Invoke call && call.purse() != Term.Invoke.NO_PURSE) {
        Signature method = code.imports().get(call.service()).get(call.method());
        if (!method.isView()) {
          Term heirOf = call.estate() instanceof Term.Apply it ? it.operands().get(1) : null;
          found.add(new Invocation(call.purse(), heirOf, call.service(), method.name()));
        }
      }
    }
    return List.copyOf(found);
  }
}

package tollgate.compiler;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Term;

/** A call of an import's method that a block may make for a purse, read from its checked code. */
public record Invocation(int purse, int service, String method) {
  /** Each once, in the order of the code. A view has no caller, so it is left out. */
  public static List<Invocation> in(Direct code) {
    Set<Invocation> found = new LinkedHashSet<>();
    collect(code.entry().body(), code, found);
    return List.copyOf(found);
  }

  private static void collect(Term term, Direct code, Set<Invocation> found) {
    parts(term).forEach(it -> collect(it, code, found));
    if (term instanceof Term.Invoke call && call.purse() != Term.Invoke.NO_PURSE) {
      Signature method = code.imports().get(call.service()).get(call.method());
      if (!method.isView()) {
        found.add(new Invocation(call.purse(), call.service(), method.name()));
      }
    }
  }

  private static List<Term> parts(Term term) {
    return switch (term) {
      case Term.Given _, Term.Place _, Term.WideLiteral _, Term.Blank _ -> List.of();
      case Term.Block it -> it.terms();
      case Term.Let it -> List.of(it.value());
      case Term.Assign it -> List.of(it.value());
      case Term.Fit it -> and(List.of(it.value()), it.otherwise());
      case Term.Select it -> List.of(it.tuple());
      case Term.If it -> List.of(it.condition(), it.then(), it.otherwise());
      case Term.Each it -> List.of(it.list(), it.body());
      case Term.Return it -> List.of(it.value());
      case Term.Abort it -> List.of(it.text());
      case Term.Apply it -> and(it.operands(), it.otherwise());
      case Term.Put it -> List.of(it.key(), it.value());
      case Term.Lookup it -> and(List.of(it.key()), it.otherwise());
      case Term.Scan it -> and(and(it.under(), it.after()), it.otherwise());
      case Term.Call it -> it.arguments();
      case Term.Invoke it -> it.arguments();
      case Term.Schedule it -> and(and(it.arguments(), it.timeMs()), it.otherwise());
    };
  }

  private static List<Term> and(List<Term> terms, @Nullable Term last) {
    return Stream.concat(terms.stream(), Stream.ofNullable(last)).toList();
  }
}

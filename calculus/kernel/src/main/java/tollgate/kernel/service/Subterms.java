package tollgate.kernel.service;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Walks checked code. */
public final class Subterms {
  private Subterms() {}

  /** A term and all within it, each after its parts. */
  public static List<Term> of(Term term) {
    List<Term> all = new ArrayList<>();
    collect(term, all);
    return all;
  }

  private static void collect(Term term, List<Term> all) {
    parts(term).forEach(it -> collect(it, all));
    all.add(term);
  }

  public static List<Term> parts(Term term) {
    return switch (term) {
      case Term.Given _, Term.Place _, Term.WideLiteral _, Term.Blank _, Term.AddressOf _ ->
          List.of();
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
      case Term.Invoke it -> and(it.arguments(), it.estate());
      case Term.Send it -> and(it.fields(), it.otherwise());
      case Term.Schedule it -> and(and(it.arguments(), it.timeMs()), it.otherwise());
    };
  }

  private static List<Term> and(List<Term> terms, @Nullable Term last) {
    if (last == null) {
      return terms;
    }
    List<Term> all = new ArrayList<>(terms);
    all.add(last);
    return all;
  }
}

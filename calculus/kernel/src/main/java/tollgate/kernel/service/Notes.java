package tollgate.kernel.service;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;

/** A fact about a service, kept as a literal in a private view that nothing calls. */
final class Notes {
  private Notes() {}

  static Routine view(int at, String name, Data note) {
    Signature signature = new Signature(name, false, true, List.of(), Type.UNIT, Cost.ZERO);
    return new Routine(
        at, signature, 0, new Term.Block(List.of(new Term.Literal(note), Term.UNIT)));
  }

  static @Nullable Data in(Service service, String name) {
    Routine view = service.method(name);
    return view != null
            && view.body() instanceof Term.Block(List<Term> terms)
            && !terms.isEmpty()
            && terms.getFirst() instanceof Term.Literal(Data note)
        ? note
        : null;
  }
}

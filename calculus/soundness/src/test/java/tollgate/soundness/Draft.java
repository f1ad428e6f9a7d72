package tollgate.soundness;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;

/** What a {@link Fitter} has decided so far about the programs of one seed. */
final class Draft {
  /** A linear form whose numbers are still open. Hole {@code first} is its constant. */
  record Form(int first, long leastConstant, List<Measure> measures) {}

  /** The forms that make up a body's hand. Its constant grows in the first. */
  record Hand(List<Form> forms, boolean isContract) {}

  /** The hand of the body at each position, as the last generation found it. */
  final Map<Integer, Hand> hands = new HashMap<>();

  /** The positions of processes that are left out. */
  final Set<Integer> deleted = new HashSet<>();

  /** How far each hole is above its least value. */
  final Map<Integer, Long> raised = new HashMap<>();

  Linear fill(Form form) {
    List<Linear.Term> terms = new ArrayList<>();
    for (Measure measure : form.measures()) {
      terms.add(
          new Linear.Term(1 + raised.getOrDefault(form.first() + 1 + terms.size(), 0L), measure));
    }
    return new Linear(form.leastConstant() + raised.getOrDefault(form.first(), 0L), terms);
  }
}

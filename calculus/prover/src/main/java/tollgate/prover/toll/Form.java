package tollgate.prover.toll;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;

/** A linear form whose numbers are not known yet. It has a coefficient for each measure. */
record Form(Cost constant, List<Measure> measures, List<Cost> coefficients) {
  static Form of(Cost constant, List<Measure> measures) {
    return new Form(constant, measures, Collections.nCopies(measures.size(), Cost.ZERO));
  }

  static Form of(Cost constant, List<Measure> measures, IntFunction<Cost> coefficient) {
    List<Cost> coefficients = new ArrayList<>();
    for (int i = 0; i < measures.size(); i++) {
      coefficients.add(coefficient.apply(i));
    }
    return new Form(constant, measures, coefficients);
  }

  Cost coefficient(int index) {
    return coefficients.get(index);
  }

  /** The sum with a form over the same measures. */
  Form plus(Form other) {
    return of(
        constant.plus(other.constant), measures, i -> coefficient(i).plus(other.coefficient(i)));
  }

  Form plus(Cost tokens) {
    return new Form(constant.plus(tokens), measures, coefficients);
  }

  Linear at(long[] solution) {
    List<Linear.Term> terms = new ArrayList<>();
    for (int i = 0; i < measures.size(); i++) {
      if (coefficient(i).at(solution) != 0) {
        terms.add(new Linear.Term(coefficient(i).at(solution), measures.get(i)));
      }
    }
    return new Linear(constant.at(solution), terms);
  }
}

package tollgate.prover.check;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tollgate.kernel.Data;
import tollgate.kernel.Formula;
import tollgate.kernel.Header;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Subterms;
import tollgate.kernel.service.Term;

/** The parameters that a service or a block takes for times: its end, timers and tests of now(). */
final class ServiceTimes {
  private static final Set<Primitive> COMPARISONS =
      Set.of(
          Primitive.LESS, Primitive.LESS_OR_EQUAL, Primitive.GREATER, Primitive.GREATER_OR_EQUAL);

  private final Header header;
  private final List<TimeArguments.Use> uses = new ArrayList<>();

  private ServiceTimes(Header header) {
    this.header = header;
  }

  static List<TimeArguments.Use> usesIn(Header header, Direct code) {
    ServiceTimes times = new ServiceTimes(header);
    List<Routine> routines = new ArrayList<>(List.of(code.entry()));
    Service service = code.service();
    if (service != null) {
      routines.addAll(service.methods());
      if (service.ending() != null) {
        times.note(service.ending().latestMs(), true, code.entry().at());
      }
    }
    routines.forEach(it -> Subterms.of(it.body()).forEach(times::visit));
    return List.copyOf(times.uses);
  }

  private void visit(Term term) {
    if (term instanceof Term.Schedule timer) {
      note(timer.timeMs(), true, timer.at());
    } else if (term instanceof Term.Apply end && end.op() == Primitive.END_AT) {
      note(end.operands().getFirst(), true, end.at());
    } else if (term instanceof Term.Apply test && COMPARISONS.contains(test.op())) {
      for (int i = 0; i < 2; i++) {
        if (test.operands().get(i) instanceof Term.Apply side && side.op() == Primitive.NOW) {
          note(test.operands().get(1 - i), false, test.at());
        }
      }
    }
  }

  private void note(Term time, boolean isDue, int at) {
    Set<Integer> inputs = new LinkedHashSet<>();
    if (isSum(time, inputs)) {
      List<Integer> parameters =
          inputs.stream().filter(it -> it < header.parameters().size()).toList();
      if (!parameters.isEmpty()) {
        uses.add(
            new TimeArguments.Use(
                parameters, isDue && time instanceof Term.Input && inputs.size() == 1, at));
      }
    }
  }

  /** Whether it only adds inputs, which are collected, and durations. */
  private boolean isSum(Term term, Set<Integer> inputs) {
    return switch (term) {
      case Term.Input it -> isSum(new Formula.Input(it.index()), inputs);
      case Term.Literal(Data.Int(long ms)) -> ms < TimeArguments.DURATION_MS_MAX;
      case Term.Apply it ->
          it.op() == Primitive.ADD && it.operands().stream().allMatch(each -> isSum(each, inputs));
      default -> false;
    };
  }

  private boolean isSum(Formula formula, Set<Integer> inputs) {
    int parameters = header.parameters().size();
    return switch (formula) {
      case Formula.Input(int index) ->
          !inputs.add(index)
              || index < parameters
              || isSum(header.formulas().get(index - parameters), inputs);
      case Formula.Literal(long ms) -> ms < TimeArguments.DURATION_MS_MAX;
      case Formula.Binary it ->
          it.operator() == Formula.Operator.ADD
              && isSum(it.left(), inputs)
              && isSum(it.right(), inputs);
      default -> false;
    };
  }
}

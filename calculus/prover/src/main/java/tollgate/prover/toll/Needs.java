package tollgate.prover.toll;

import static tollgate.prover.toll.LinearProgram.WEIGHT_OF_A_COEFFICIENT;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.prover.flow.Route;
import tollgate.prover.toll.Activation.Kind;

/**
 * Writes down that each activation's hand covers its bill. A toll that no cycle touches is simply
 * what its contracts need, so only the others become unknowns.
 */
final class Needs {
  /** The deployer's own bound counts for more than the tolls that others may pay. */
  private static final long WEIGHT_OF_THE_FUEL = 16;

  final LinearProgram program = new LinearProgram();
  final IdentityHashMap<Charge.Payment, Form> paid = new IdentityHashMap<>();
  final IdentityHashMap<Proc.Eval, Cost> runs = new IdentityHashMap<>();

  /** Payments that may be far above what is used, each with the rate that is to blame. */
  final List<Slack> slack = new ArrayList<>();

  record Slack(Charge.Payment payment, Cost rate) {}

  private final Billing billing;
  private final Cycles cycles;
  final Measures measures;
  private final Map<Route, Form> tolls = new HashMap<>();
  private final Map<Activation, Form> funds = new HashMap<>();

  /** The routes whose tolls are unknowns, or are given. */
  private final Set<Route> constrained = new HashSet<>();

  Needs(Billing billing, Cycles cycles, Measures measures) {
    this.billing = billing;
    this.cycles = cycles;
    this.measures = measures;
    for (Route route : billing.routes.all()) {
      if (needsUnknowns(route)) {
        constrained.add(route);
        tolls.put(route, unknownToll(route));
      }
    }
    for (Activation activation : billing.activations) {
      if (activation.kind == Kind.QUOTE && cycles.isCyclic(activation)) {
        funds.put(activation, Form.of(program.unknown(1), List.of()));
      }
    }
    billing.routes.all().forEach(this::toll);
    billing.activations.forEach(this::constrain);
    Form fuel = funds(billing.root);
    program.minimize(WEIGHT_OF_THE_FUEL, fuel.constant());
    for (int i = 0; i < fuel.measures().size(); i++) {
      program.minimize(WEIGHT_OF_THE_FUEL * weight(fuel.measures().get(i)), fuel.coefficient(i));
    }
  }

  private static long weight(Measure measure) {
    return WEIGHT_OF_A_COEFFICIENT * (measure.times() == null ? 1 : WEIGHT_OF_A_COEFFICIENT);
  }

  private boolean needsUnknowns(Route route) {
    return route.given() != null
        || cycles.isCyclic(route)
        || (!measures.of(route).isEmpty()
            && !route.receives().stream().allMatch(Proc.Receive::persistent))
        || route.receives().stream()
            .anyMatch(
                it -> it.persistent() ? it.binds().size() > 1 : cycles.repeats(billing.of(it)));
  }

  /** A given toll is an unknown only if something here listens, so that a conflict can name it. */
  private Form unknownToll(Route route) {
    Shape given = route.given();
    if (given != null && route.receives().isEmpty()) {
      return constant(given.toll());
    }
    Form toll =
        Form.of(
            program.unknown(1),
            measures.of(route),
            i -> program.unknown(weight(measures.of(route).get(i))));
    if (given != null) {
      requireCover(toll, constant(given.toll()), new Reason.Given(route));
      requireCover(constant(given.toll()), toll, new Reason.Given(route));
    }
    return toll;
  }

  private static Form constant(Linear form) {
    List<Measure> measures = form.terms().stream().map(Linear.Term::measure).toList();
    return Form.of(
        Cost.of(form.constant()), measures, i -> Cost.of(form.terms().get(i).coefficient()));
  }

  private void requireCover(Form hand, Form need, Reason reason) {
    program.require(hand.constant(), need.constant(), reason);
    for (int i = 0; i < need.measures().size(); i++) {
      program.require(hand.coefficient(i), need.coefficient(i), reason);
    }
  }

  Form toll(Route route) {
    Form toll = tolls.get(route);
    if (toll == null) {
      List<Measure> sizes = measures.of(route);
      List<Form> needs = new ArrayList<>(List.of(Form.of(Cost.of(route.allowance()), sizes)));
      for (Proc.Receive receive : route.receives()) {
        if (receive.persistent()) {
          needs.add(totals(billing.of(receive)).getFirst());
        }
      }
      toll = dearest(needs, sizes);
      tolls.put(route, toll);
    }
    return toll;
  }

  /** At least each of some forms over the same measures, term by term. */
  Form dearest(List<Form> forms, List<Measure> over) {
    return Form.of(
        program.max(forms.stream().map(Form::constant).toList()),
        over,
        i -> program.max(forms.stream().map(form -> form.coefficient(i)).toList()));
  }

  private void constrain(Activation activation) {
    Reason reason = new Reason.Body(activation);
    if (activation.kind == Kind.CONTRACT) {
      if (constrained.contains(activation.messages.getFirst().route())) {
        requireCover(brought(activation), totals(activation).getFirst(), reason);
      }
    } else if (activation.kind == Kind.QUOTE && cycles.isCyclic(activation)) {
      requireCover(funds(activation), totals(activation).getFirst(), reason);
    } else {
      funds(activation);
    }
    for (Charge.Payment payment : activation.payments) {
      if (payment instanceof Charge.Toll sent && sent.send().persistent()) {
        Form toll = toll(sent.route());
        requireCover(Form.of(Cost.ZERO, toll.measures()), toll, new Reason.Persistent(sent));
      }
    }
  }

  /** What the messages bring. A toll that was not solved for may be under way, and is left out. */
  private Form brought(Activation activation) {
    Cost constant = Cost.ZERO;
    List<Cost> coefficients = new ArrayList<>();
    activation.measures.forEach((_, _) -> coefficients.add(Cost.ZERO));
    for (Activation.Message message : activation.messages) {
      if (!message.isPeek() && constrained.contains(message.route())) {
        constant = constant.plus(toll(message.route()).constant());
        coefficients.addAll(toll(message.route()).coefficients());
      }
    }
    return new Form(constant, measures.inHand(activation), coefficients);
  }

  private List<Form> totals(Activation activation) {
    Hand hand = new Hand(this, activation, measures.inHand(activation));
    return activation.bills.stream().map(hand::total).toList();
  }

  /** What an activation needs besides its tolls: its reserve, fuel, need or cost. */
  Form funds(Activation activation) {
    Form known = funds.get(activation);
    if (known != null) {
      return known;
    }
    List<Form> totals = totals(activation);
    Form brought = brought(activation);
    for (int i = activation.measures.size(); i < brought.measures().size(); i++) {
      program.require(brought.coefficient(i), totals.getFirst().coefficient(i), null);
    }
    List<Cost> constants = new ArrayList<>(totals.stream().map(Form::constant).toList());
    constants.set(0, constants.getFirst().minus(brought.constant()));
    if (activation.kind == Kind.ONE_SHOT) {
      constants.add(Cost.of(Hand.ownSteps(activation.bills.getFirst())));
    }
    Form result =
        Form.of(
            program.max(constants),
            List.copyOf(activation.measures.values()),
            i -> program.max(totals.stream().map(total -> total.coefficient(i)).toList()));
    funds.put(activation, result);
    return result;
  }

  Form asked(Charge.Payment payment) {
    return switch (payment) {
      case Charge.Toll toll -> toll(toll.route());
      case Charge.Reserve reserve -> funds(reserve.continuation());
    };
  }

  Cost run(Charge.Run run) {
    List<Cost> costs = new ArrayList<>(List.of(Cost.of(run.declaredCost())));
    run.quotes().forEach(quote -> costs.add(funds(quote).constant()));
    Cost cost = program.max(costs);
    runs.put(run.eval(), cost);
    return cost;
  }
}

package tollgate.prover.toll;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import tollgate.kernel.Measure;
import tollgate.kernel.Notation;
import tollgate.kernel.Position;
import tollgate.prover.draft.Objection;
import tollgate.prover.flow.Route;

/** Turns a set of inequalities that cannot all hold into a refusal that says what to change. */
final class Diagnosis {
  private static final String FUNDING_SLOT =
      "or run it on a stack's tokens with a funding slot: `{% ... %}[stack] else ...`.";

  private final Billing billing;
  private final Cycles cycles;
  private final List<Reason> conflict;
  private final Set<Activation> bodies = new LinkedHashSet<>();

  Diagnosis(Billing billing, Cycles cycles, List<Reason> conflict) {
    this.billing = billing;
    this.cycles = cycles;
    this.conflict = conflict;
    for (Reason reason : conflict) {
      if (reason instanceof Reason.Body(Activation body)) {
        bodies.add(body);
      }
    }
  }

  /** The positions of the contracts on the cycles at fault. */
  Set<Integer> loops() {
    Set<Integer> loops = new TreeSet<>();
    for (Activation activation : billing.activations) {
      if (bodies.stream().anyMatch(body -> cycles.shareCycle(body, activation))) {
        loops.add(activation.at);
      }
    }
    return loops;
  }

  Objection objection() {
    return first(Reason.Given.class)
        .map(this::given)
        .or(() -> first(Reason.Persistent.class).map(this::persistent))
        .or(() -> first(Reason.Overshoot.class).map(this::overshoot))
        .or(() -> first(Reason.UnknownSize.class).map(this::unknownSize))
        .orElseGet(this::endless);
  }

  private <T extends Reason> Optional<T> first(Class<T> kind) {
    return conflict.stream().filter(kind::isInstance).map(kind::cast).findFirst();
  }

  private Objection given(Reason.Given reason) {
    Route route = reason.route();
    return new Objection(
        "toll-settled",
        route.receives().getFirst().at(),
        "another deployment has settled the messages on `%s` as %s, which is too little for this"
            .formatted(route.name(), route.given() == null ? "" : Notation.of(route.given())),
        "Listen with a `for`, which brings its own tokens, or deploy this contract before anything"
            + " is sent to it.");
  }

  private Objection persistent(Reason.Persistent reason) {
    return new Objection(
        "unbounded",
        reason.toll().at(),
        "this `!!` is there for ever, so it can set off what listens on `%s` without end%s"
            .formatted(reason.toll().route().name(), cycle()),
        "Send it with `!`, or take it with a single `for`.");
  }

  private Objection overshoot(Reason.Overshoot reason) {
    return new Objection(
        "unbounded",
        reason.payment().at(),
        "this starts a counter where it will miss the value that its loop stops at" + cycle(),
        "Stop the loop with `<=` or `>=`, not with an equality.");
  }

  private Objection unknownSize(Reason.UnknownSize reason) {
    Measure measure = reason.measure();
    boolean isHigh =
        measure.low() == Measure.NONE
            || (measure.high() != Measure.NONE
                && reason.payment().operand(measure.high()).size() == null);
    int variable = isHigh ? measure.high() : measure.low();
    String what =
        reason.payment() instanceof Charge.Toll toll
            ? "field %s of this message to `%s`".formatted(variable + 1, toll.route().name())
            : "`" + billing.draft.variables().name(variable) + "`";
    return new Objection(
        "unbounded",
        reason.payment().at(),
        "the cost depends on the size of " + what + ", which has no bound here" + cycle(),
        "Pass a literal, a parameter or a whole field of a message, changed only by `+`, `-` or"
            + " `[head ...rest]`; "
            + FUNDING_SLOT);
  }

  private Objection endless() {
    List<Cycles.Edge> cycle = shortestCycle();
    return new Objection(
        "unbounded",
        cycle.isEmpty() ? Position.NONE : cycle.getFirst().at(),
        "no linear bound: this may go round without end, or ever more often" + cycle(),
        "Make each turn use something up. Count a field of the message down: `contract tick(@left: Nat) = { if (left > 0) { ... | tick!(left - 1) at now() + period } }`; in a published contract, let the caller give that count. Or stop at a date that a parameter gives (`if (now() < end)`), take the rest of a list (`[head ...rest]`) or wait for a message; "
            + FUNDING_SLOT);
  }

  private List<Cycles.Edge> shortestCycle() {
    for (Activation body : bodies) {
      List<Cycles.Edge> cycle = cycles.shortest(body, bodies);
      if (!cycle.isEmpty()) {
        return cycle;
      }
    }
    return List.of();
  }

  /** Such as {@code ". The cycle: loop (line 2) -> loop!(...) (line 3) -> loop (line 2)"}. */
  private String cycle() {
    List<String> stops = new ArrayList<>();
    for (Cycles.Edge edge : shortestCycle()) {
      String line = " (line " + billing.draft.places().line(edge.at()) + ")";
      if (edge.to() instanceof Route route) {
        stops.add("send on " + route.name() + line);
      } else if (edge.to() instanceof Activation body) {
        boolean isQuote = body.messages.isEmpty();
        stops.add(
            (isQuote ? "run of a quote" : "contract " + body.messages.getFirst().route().name())
                + line);
      }
    }
    return stops.isEmpty()
        ? ""
        : ". The cycle: " + stops.getLast() + " -> " + String.join(" -> ", stops);
  }
}

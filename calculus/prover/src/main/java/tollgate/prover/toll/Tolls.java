package tollgate.prover.toll;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import tollgate.kernel.Expr;
import tollgate.kernel.Linear;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Objection;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;

/** The search for one draft's tolls. Forms here are over variables, and a toll's over fields. */
public final class Tolls {
  /** A contract on a name would like to count with a variable that it captures. */
  public record Capture(int name, int variable) {}

  /** A field of the send at a position. */
  public record Field(int send, int index) {}

  public sealed interface Result {}

  /**
   * There are none.
   *
   * @param loops the positions of the contracts on the cycles at fault
   */
  public record Unbounded(Objection objection, Set<Integer> loops) implements Result {}

  private final Billing billing;
  private final Cycles cycles;
  private final Measures measures;

  /**
   * Prepares the search.
   *
   * @param naturalLoops the positions of contracts that may assume that a counter never passes the
   *     value that they stop at. Their callers fault if it does, so this is a last resort
   */
  public Tolls(
      Draft draft, Flow flow, Routes routes, Set<Integer> naturalLoops, Set<Tactic> tactics) {
    billing = new Billing(draft, flow, routes);
    cycles = new Cycles(billing, tactics.contains(Tactic.ANSWERS));
    measures = new Measures(billing, cycles, naturalLoops, tactics);
  }

  public Set<Capture> captures() {
    return measures.captures;
  }

  /**
   * The fields in which a literal would tell more than what is written: those that start a loop,
   * and those whose size a toll wants and nothing gives.
   */
  public Set<Field> vagueFields() {
    Set<Field> fields = new LinkedHashSet<>();
    for (Activation activation : billing.activations) {
      for (Charge.Payment payment : activation.payments) {
        if (payment instanceof Charge.Toll toll && isLoop(toll.route())) {
          for (int i = 0; i < toll.arguments().size(); i++) {
            if (!cycles.repeats(activation, toll) || isWantedInVain(toll, i)) {
              fields.add(new Field(toll.at(), i));
            }
          }
        }
      }
    }
    return fields;
  }

  /** Whether a route's toll may depend on a field. */
  public boolean isMeasured(Route route, int field) {
    return measures.of(route).stream().anyMatch(it -> it.mentions(field));
  }

  /** Whether a timer can lead to the same timer being set again. */
  public boolean hasRecurringTimer() {
    return billing.activations.stream()
        .anyMatch(
            payer ->
                payer.payments.stream()
                    .anyMatch(
                        it ->
                            it instanceof Charge.Toll toll
                                && toll.send().timeMs() != null
                                && cycles.repeats(payer, toll)));
  }

  private boolean isLoop(Route route) {
    return cycles.isCyclic(route) || !measures.of(route).isEmpty();
  }

  private boolean isWantedInVain(Charge.Toll toll, int field) {
    return toll.operand(field).size() == null && isMeasured(toll.route(), field);
  }

  public Result solve() {
    Needs needs = new Needs(billing, cycles, measures);
    LinearProgram.Outcome outcome = needs.program.solve();
    if (outcome.conflicts().isEmpty()) {
      return new Solution(billing, needs, outcome.values());
    }
    Set<Integer> loops = new TreeSet<>();
    outcome.conflicts().forEach(it -> loops.addAll(new Diagnosis(billing, cycles, it).loops()));
    return new Unbounded(
        new Diagnosis(billing, cycles, outcome.conflicts().getFirst()).objection(), loops);
  }

  /** The numbers that make a proof. */
  public static final class Solution implements Result {
    private final Billing billing;
    private final Needs needs;
    private final long[] values;

    private Solution(Billing billing, Needs needs, long[] values) {
      this.billing = billing;
      this.needs = needs;
      this.values = values;
    }

    public Shape shape(Route route) {
      Shape given = route.given();
      if (given != null) {
        return given;
      }
      Linear toll = needs.toll(route).at(values);
      List<Sort> fields = new ArrayList<>();
      for (int i = 0; i < route.arity() + route.padding(); i++) {
        fields.add(i < route.arity() ? sort(route, i, toll) : Sort.Basic.ANY);
      }
      return new Shape(fields, toll);
    }

    private Sort sort(Route route, int field, Linear toll) {
      Route reply = route.reply(field);
      if (reply != null) {
        return new Sort.Chan(shape(reply));
      }
      for (Linear.Term term : toll.terms()) {
        if (route.mayCount(field) && term.measure().mentions(field)) {
          return Sort.Basic.INT;
        }
      }
      return route.sort(field);
    }

    /** The routes whose sends may pay far more than is used. */
    public List<Route> looseRoutes() {
      List<Route> loose = new ArrayList<>();
      for (Needs.Slack slack : needs.slack) {
        if (slack.payment() instanceof Charge.Toll toll && slack.rate().at(values) > 0) {
          loose.add(toll.route());
        }
      }
      return loose;
    }

    public Linear fuel() {
      return needs.funds(billing.root).at(values);
    }

    public Linear reserve(Proc.Receive receive) {
      return receive.persistent() ? Linear.ZERO : needs.funds(billing.of(receive)).at(values);
    }

    public Linear need(Proc.Fund fund) {
      return needs.funds(billing.of(fund)).at(values);
    }

    public long cost(Expr.Quote quote) {
      return needs.funds(billing.of(quote)).constant().at(values);
    }

    public long cost(Proc.Eval eval) {
      return Objects.requireNonNull(needs.runs.get(eval)).at(values);
    }

    /** Where the tokens go, in the order of the source. */
    public List<Explanation.Entry> explain() {
      return new Explanation(billing, needs, values).entries();
    }
  }
}

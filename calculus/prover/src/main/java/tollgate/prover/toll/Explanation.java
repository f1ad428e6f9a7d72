package tollgate.prover.toll;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import tollgate.kernel.Linear;
import tollgate.kernel.Notation;

/** Tells, line by line, what each activation has in hand and what it spends that on. */
public final class Explanation {
  /** Something that a line does, and the tokens for it as a form over sizes. */
  public record Entry(int line, String what, String tokens) {}

  private final Billing billing;
  private final Needs needs;
  private final long[] values;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Integer, Long> steps = new TreeMap<>();

  Explanation(Billing billing, Needs needs, long[] values) {
    this.billing = billing;
    this.needs = needs;
    this.values = values;
  }

  /** The copies of an unrolled contract say much the same, so repeats are left out. */
  List<Entry> entries() {
    billing.activations.forEach(this::explain);
    steps.forEach((line, count) -> entries.add(new Entry(line, "steps", String.valueOf(count))));
    entries.sort(Comparator.comparingInt(Entry::line));
    return List.copyOf(new LinkedHashSet<>(entries));
  }

  private void explain(Activation activation) {
    for (int i = 0; i < activation.messages.size(); i++) {
      var route = activation.messages.get(i).route();
      Linear toll = needs.toll(route).at(values);
      if (!toll.isZero() && !activation.messages.get(i).isPeek()) {
        String tokens = Notation.of(toll, field -> billing.fieldName(route, field));
        entries.add(
            new Entry(
                billing.draft.places().line(activation.at),
                "each message on " + route.name() + " brings",
                tokens));
      }
    }
    switch (activation.kind) {
      case FUNDED, SIGNED ->
          add(activation, activation.at, "the signed body needs", needs.funds(activation));
      case QUOTE ->
          add(activation, activation.at, "the quote, if run, needs", needs.funds(activation));
      default -> {}
    }

    activation.bills.forEach(bill -> explain(activation, bill));
  }

  private void explain(Activation payer, Charge charge) {
    switch (charge) {
      case Charge.Steps own ->
          steps.merge(billing.draft.places().line(own.at()), own.count(), Long::sum);
      case Charge.All all -> all.parts().forEach(part -> explain(payer, part));
      case Charge.OneOf one -> one.alternatives().forEach(each -> explain(payer, each));
      case Charge.Attempt attempt -> {
        explain(payer, attempt.attempt());
        explain(payer, attempt.otherwise());
      }
      case Charge.Run run -> {
        Cost cost = Objects.requireNonNull(needs.runs.get(run.eval()));
        add(payer, run.eval().at(), "runs code for", Form.of(cost, List.of()));
      }
      case Charge.Toll toll -> add(payer, toll.at(), "toll to " + toll.route().name(), paid(toll));
      case Charge.Reserve reserve -> add(payer, reserve.at(), "parks a reserve of", paid(reserve));
    }
  }

  private Form paid(Charge.Payment payment) {
    return Objects.requireNonNull(needs.paid.get(payment));
  }

  private void add(Activation payer, int at, String what, Form form) {
    Linear tokens = form.at(values);
    if (!tokens.isZero()) {
      String text = Notation.of(tokens, input -> billing.inputName(payer, input));
      entries.add(new Entry(billing.draft.places().line(at), what, text));
    }
  }
}

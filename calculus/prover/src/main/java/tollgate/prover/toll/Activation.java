package tollgate.prover.toll;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Limits;
import tollgate.kernel.Measure;
import tollgate.kernel.Sort;
import tollgate.prover.flow.Route;

/**
 * One body of a draft, with its bill. Its <b>inputs</b>, which sizes speak of, are the variables
 * that it captures and then, numbered from {@link #FIRST_FIELD}, the fields of its messages.
 */
final class Activation {
  static final int FIRST_FIELD = 1 << 24;

  enum Kind {
    ROOT,
    CONTRACT,
    ONE_SHOT,
    FUNDED,
    /** A funding slot on a purse, whose need may depend on parameters alone. */
    SIGNED,
    QUOTE
  }

  /** A message that it takes. One that it only peeks at brings no toll. */
  record Message(Route route, boolean isPeek) {}

  final Kind kind;
  final int at;
  final @Nullable Activation parent;
  final List<Message> messages = new ArrayList<>();

  /** The bill of its body, and of its deadline's branch if it has one. */
  final List<Charge> bills = new ArrayList<>();

  /** The charges in those bills that pass tokens on. */
  final List<Charge.Payment> payments = new ArrayList<>();

  final List<Charge.Run> runs = new ArrayList<>();

  /** The measures of its reserve, need or fuel, over what it captures. */
  final Map<Span, Measure> measures = new LinkedHashMap<>();

  private final Map<Integer, Estimate> estimates = new HashMap<>();

  Activation(Kind kind, int at, @Nullable Activation parent) {
    this.kind = kind;
    this.at = at;
    this.parent = parent;
  }

  static int input(int message, int field) {
    return field == Measure.NONE ? field : FIRST_FIELD + message * Limits.ARITY_MAX + field;
  }

  /** The message that an input is a field of, or -1 for a capture. */
  static int message(int input) {
    return input < FIRST_FIELD ? -1 : (input - FIRST_FIELD) / Limits.ARITY_MAX;
  }

  static int field(int input) {
    return input == Measure.NONE ? input : (input - FIRST_FIELD) % Limits.ARITY_MAX;
  }

  void bind(int variable, Estimate estimate) {
    estimates.put(variable, estimate);
  }

  /** Adds a message, and returns its number. */
  int take(Route route, boolean isPeek) {
    int message = messages.size();
    messages.add(new Message(route, isPeek));
    for (int i = 0; i < route.arity(); i++) {
      Sort.Basic sort = route.sort(i) instanceof Sort.Basic basic ? basic : Sort.Basic.ANY;
      int input = input(message, i);
      bind(input, new Estimate(route.mayCount(i) ? Sort.Basic.INT : sort, Size.ofInput(input)));
    }
    return message;
  }

  Estimate estimate(int variable) {
    Estimate own = estimates.get(variable);
    if (own != null) {
      return own;
    }
    return parent == null ? Estimate.UNKNOWN : parent.estimate(variable).captured(variable);
  }

  /** The least that a span of inputs is known to be before any guard, from its sort. */
  OptionalLong floor(Span span) {
    boolean isNatural = span.low() == Measure.NONE && estimate(span.high()).isNeverNegative();
    return isNatural ? OptionalLong.of(0) : OptionalLong.empty();
  }

  /** The activation whose hand pays for this one in the end. */
  Activation funder() {
    return kind == Kind.ONE_SHOT && parent != null ? parent.funder() : this;
  }
}

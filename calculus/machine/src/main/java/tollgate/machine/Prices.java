package tollgate.machine;

import org.jspecify.annotations.Nullable;
import tollgate.kernel.Linear;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.machine.edition.Gate;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.Name;
import tollgate.machine.value.Quoted;
import tollgate.machine.value.Value;

/**
 * Compares what a proof offered for another deployment's name or code with what that costs. Each
 * method says what falls short, or returns null. The term is then declined, and the activation goes
 * on without it: a price that only a run can learn aborts nothing.
 */
final class Prices {
  /** A toll may have no value for some fields. If the proof did not know it, that faulted. */
  private static final Gate DECLINES_NO_TOLL = Gate.since(5);

  private Prices() {}

  /** An offer need only cover the toll of this message, and not that of every one. */
  static @Nullable String ofSend(Shape assumed, Shape real, Value[] fields, CutContext cut) {
    if (!assumed.toll().covers(real.toll())) {
      long offered = Math.max(0, assumed.toll().at(field -> fields[field].size()));
      long toll = real.toll().at(field -> fields[field].size());
      if (toll == Linear.NOT_NATURAL && cut.has(DECLINES_NO_TOLL)) {
        return "a counter that this name's toll depends on is negative";
      }
      if (toll > offered) {
        return shortfall("this name takes a toll of", toll, offered);
      }
    }
    for (int i = 0; i < fields.length; i++) {
      String shortfall = ofField(real.fields().get(i), fields[i]);
      shortfall = shortfall != null ? shortfall : ofField(assumed.fields().get(i), fields[i]);
      if (shortfall != null) {
        return "field " + (i + 1) + ": " + shortfall;
      }
    }
    return null;
  }

  static @Nullable String ofReceive(Shape assumed, Shape real) {
    return real.toll().covers(assumed.toll())
        ? null
        : shortfall("this receive needs a toll of", assumed.toll(), real.toll());
  }

  static @Nullable String ofCode(Value code, long offered) {
    Quoted.Closure closure = code instanceof Quoted process ? process.closure() : null;
    return closure == null || closure.quote().cost() <= offered
        ? null
        : shortfall("this code costs", closure.quote().cost(), offered);
  }

  /** A field's sort says what the receiver offers for the code or the return channel in it. */
  private static @Nullable String ofField(Sort sort, Value value) {
    if (sort instanceof Sort.Chan(Shape offered) && Bundle.open(value) instanceof Name name) {
      Linear toll = name.type().shape(offered.arity()).toll();
      return offered.toll().covers(toll)
          ? null
          : shortfall("this name takes a toll of", toll, offered.toll());
    }
    return sort instanceof Sort.Code(long offered) ? ofCode(value, offered) : null;
  }

  private static String shortfall(String what, Object needed, Object offered) {
    return what + " " + written(needed) + ", and the offer is " + written(offered);
  }

  private static String written(Object tokens) {
    return tokens instanceof Linear form
        ? form.constant() + (form.terms().isEmpty() ? "" : " and more by size")
        : tokens.toString();
  }
}

package tollgate.prover.toll;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What the guards on a path through one activation show, in the order that they stand. */
record Facts(List<Fact> all) {
  static final Facts NONE = new Facts(List.of());

  /** That a span is at least a value, or else that it is not that value. */
  record Fact(Span span, long value, boolean isExclusion) {}

  static Facts notNegative(@Nullable Size size) {
    if (size == null || size.spans().size() != 1) {
      return NONE;
    }
    return new Facts(List.of(new Fact(size.spans().getFirst(), -size.constant(), false)));
  }

  static Facts notZero(@Nullable Size size) {
    if (size == null || size.spans().size() != 1 || !size.exact()) {
      return NONE;
    }
    Span span = size.spans().getFirst();
    return new Facts(
        List.of(
            new Fact(span, -size.constant(), true),
            new Fact(span.reversed(), size.constant(), true)));
  }

  /** Whether they are what one {@code !=} shows, which is a fact in each direction. */
  boolean isOneInequality() {
    return all.size() == 2 && all.stream().allMatch(Fact::isExclusion);
  }

  Facts and(Facts later) {
    List<Fact> both = new ArrayList<>(all);
    both.addAll(later.all);
    return new Facts(both);
  }

  /** The least that a span can be, given that it is at least {@code start}. */
  OptionalLong floor(Span span, OptionalLong start) {
    OptionalLong floor = start;
    for (Fact fact : all) {
      if (!fact.span().equals(span)) {
        continue;
      }
      if (fact.isExclusion()) {
        floor =
            floor.equals(OptionalLong.of(fact.value())) ? OptionalLong.of(fact.value() + 1) : floor;
      } else if (floor.isEmpty() || floor.getAsLong() < fact.value()) {
        floor = OptionalLong.of(fact.value());
      }
    }
    return floor;
  }
}

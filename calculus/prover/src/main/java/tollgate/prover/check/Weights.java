package tollgate.prover.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Op;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Kind;
import tollgate.prover.flow.Numbers;
import tollgate.prover.flow.Origins;
import tollgate.prover.flow.Origins.Site;
import tollgate.prover.flow.Value;

/**
 * Adds up what callers can put in a value, where tests keep each part of it small: a short text, or
 * a collection with few items. A part that nothing keeps small is left to the {@link Sizes}. An
 * argument has its weight once it is known.
 */
final class Weights {
  /** A text or byte array that a test keeps this short leaves room for the rest of a value. */
  private static final int SHORT_LENGTH_MAX = 1024;

  /** A length counts UTF-16 units. */
  private static final int CHARACTER_BYTES_MAX = 3;

  private static final int ADDRESS_BYTES = 32;

  /** A value prints to at most so many times its weight. */
  private static final int PRINTED_BYTES_PER_BYTE = 3;

  /** What a value may be: what some terms make, or a text that a test has kept short. */
  private record Sources(List<Site> terms, long characters) {}

  private final Flow flow;
  private final Entries entries;
  private final Origins origins;
  private final Numbers numbers;
  private final IdentityHashMap<Expr, Sources> sources = new IdentityHashMap<>();

  /** A term counts as nothing inside itself, so each that adds to a collection counts once. */
  private final IdentityHashMap<Expr, Double> known = new IdentityHashMap<>();

  Weights(Flow flow, Entries entries, Origins origins, Numbers numbers) {
    this.flow = flow;
    this.entries = entries;
    this.origins = origins;
    this.numbers = numbers;
  }

  boolean mayBeTooHeavy(Site term) {
    known.clear();
    return madeBy(term) > Limits.VALUE_BYTES_MAX;
  }

  /** The most that a test lets a text or a byte array have, if that is few. Otherwise -1. */
  long shortLength(Site site) {
    return flow.values(site.expr()).stream()
            .map(entries::kindOf)
            .allMatch(it -> it == Kind.TEXT || it.isWithin(Kind.BYTES))
        ? numbers.mostLength(site, SHORT_LENGTH_MAX)
        : -1;
  }

  private double of(Site site) {
    List<Kind> kinds = flow.values(site.expr()).stream().map(entries::kindOf).toList();
    if (Sizes.SMALL.containsAll(kinds)) {
      return Limits.NODE_BYTES + (kinds.contains(Kind.ADDRESS) ? ADDRESS_BYTES : 0);
    }
    Sources all = sources.computeIfAbsent(site.expr(), _ -> sourcesOf(site));
    return all.terms().stream()
        .mapToDouble(this::madeBy)
        .reduce(Limits.NODE_BYTES + CHARACTER_BYTES_MAX * (double) all.characters(), Math::max);
  }

  private Sources sourcesOf(Site site) {
    List<Long> lengths = new ArrayList<>(List.of(0L));
    List<Site> terms =
        origins.of(site, it -> lengths.add(shortLength(it)) && lengths.getLast() >= 0);
    return new Sources(terms, Collections.max(lengths));
  }

  private double madeBy(Site origin) {
    if (!(origin.expr() instanceof Expr.Apply apply && Sizes.mayGrow(flow, apply))
        && flow.valuesOrLiteral(origin.expr()).stream()
            .allMatch(Value.Constant.class::isInstance)) {
      return flow.valuesOrLiteral(origin.expr()).stream()
          .mapToLong(it -> ((Value.Constant) it).data().weightBytes())
          .max()
          .orElse(Limits.NODE_BYTES);
    }
    Double before = known.putIfAbsent(origin.expr(), 0.0);
    if (before != null) {
      return before;
    }
    List<Double> contents = origins.contentsOf(origin).stream().map(this::of).toList();
    double weight =
        origin.expr() instanceof Expr.Apply apply
                && Sizes.mayGrow(flow, apply)
                && !contents.isEmpty()
            ? sumOf(flow.op(apply), origin, contents)
            : contents.stream()
                .mapToDouble(it -> it)
                .max()
                .orElse(Limits.NODE_BYTES + ADDRESS_BYTES);
    known.put(origin.expr(), weight);
    return weight;
  }

  private double sumOf(Op op, Site site, List<Double> operands) {
    double first = operands.getFirst();
    double others = operands.stream().skip(1).mapToDouble(it -> it).sum();
    return switch (op) {
      case PUT, INSERT, CONCAT, UNION -> first + Math.max(1, numbers.mostAdditions(site)) * others;
      case TO_TEXT, TO_BYTE_ARRAY, BYTES_TO_HEX -> PRINTED_BYTES_PER_BYTE * first;
      case TO_LIST, TO_SET -> 1.5 * first; // A map's entries become pairs.
      default -> Limits.NODE_BYTES + first + others;
    };
  }
}

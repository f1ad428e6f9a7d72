package tollgate.prover.check;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Numbers;
import tollgate.prover.flow.Origins.Site;
import tollgate.prover.flow.Routes;

/**
 * Writes a number, a stack's count, or the sum of a collection's items as a {@link Tally}, so that
 * what a body adds to one can be cancelled against what it adds to another. One serves one send,
 * since it learns from the tests on the way there.
 */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
final class Tallies {
  /** A term that is not taken apart, or a map and a key for that entry, which is 0 if absent. */
  private record Unknown(List<Site> terms, Range range) {}

  private static final Range NATURAL = new Range(BigInteger.ZERO, Range.UNKNOWN.high());

  private final Flow flow;
  private final Routes routes;
  private final Numbers numbers;
  private final long supply;
  private final List<Unknown> unknowns = new ArrayList<>();
  private final Map<Integer, Tally> lets = new HashMap<>();

  /** What each fraction is at most, as {@code count(m) * 3 / 100} is at most {@code count(m)}. */
  private final Map<Tally, Tally> ceilings = new HashMap<>();

  Tallies(Flow flow, Routes routes, Numbers numbers, long supply) {
    this.flow = flow;
    this.routes = routes;
    this.numbers = numbers;
    this.supply = supply;
  }

  Range rangeOf(Tally tally) {
    return new Range(spanOf(withCeilings(tally, -1)).low(), spanOf(withCeilings(tally, 1)).high())
        .within(spanOf(tally));
  }

  /** With its ceiling in place of each fraction whose factor has a sign. */
  private Tally withCeilings(Tally tally, int sign) {
    Tally result = tally;
    for (Map.Entry<Integer, BigInteger> term : tally.factors().entrySet()) {
      Tally fraction = Tally.ofUnknown(term.getKey());
      if (term.getValue().signum() == sign) {
        result =
            result.plus(ceilings.getOrDefault(fraction, fraction).minus(fraction), term.getValue());
      }
    }
    return result;
  }

  private Range spanOf(Tally tally) {
    return tally.factors().entrySet().stream()
        .map(
            it ->
                new Range(it.getValue(), it.getValue())
                    .with(unknowns.get(it.getKey()).range(), BigInteger::multiply))
        .reduce(
            new Range(tally.constant(), tally.constant()),
            (sum, it) -> sum.with(it, BigInteger::add));
  }

  /** Of a number or a stack. */
  Tally of(Site site) {
    List<Data> values = flow.literals(List.of(site.expr()));
    if (values.size() == 1 && values.getFirst() instanceof Data.Int(long value)) {
      return Tally.of(value);
    }
    if (site.expr() instanceof Expr.Var(int variable)) {
      return ofVariable(variable, site);
    }
    if (!(site.expr() instanceof Expr.Apply apply)) {
      return unknown(site);
    }
    return switch (flow.op(apply)) {
      case ADD, STACK_JOIN, STACK_EMPTY -> sumOf(site.operands());
      case SUBTRACT -> of(site.operand(0)).minus(of(site.operand(1)));
      case MULTIPLY -> ofProduct(site);
      case DIVIDE -> ofFraction(site);
      case STACK_COUNT, STACK_REHOME -> of(site.operand(0));
      default -> isEntry(site) ? entry(site) : unknown(site);
    };
  }

  private Tally ofProduct(Site site) {
    Tally left = of(site.operand(0));
    Tally right = of(site.operand(1));
    if (left.isAnInt()) {
      return Tally.ZERO.plus(right, left.constant());
    }
    return right.isAnInt() ? Tally.ZERO.plus(left, right.constant()) : unknown(site);
  }

  private Tally ofFraction(Site site) {
    Tally fraction = unknown(site);
    Tally whole = of(site.operand(0));
    BigInteger divisor = spanOf(of(site.operand(1))).low();
    if (divisor.signum() > 0
        && spanOf(whole).isNatural()
        && whole.factors().keySet().stream().allMatch(it -> unknowns.get(it).range().isNatural())) {
      ceilings.put(fraction, whole.dividedUpwards(divisor));
    }
    return fraction;
  }

  Tally sumOf(List<Site> sites) {
    return sites.stream().map(this::of).reduce(Tally.ZERO, Tally::plus);
  }

  /** Whether it reads a map's entry, and gives no other number than 0 if there is none. */
  boolean isEntry(Site site) {
    return site.expr() instanceof Expr.Apply read
        && (read.op() == Op.GET
            || (read.op() == Op.GET_OR_ELSE && of(site.operand(2)).equals(Tally.ZERO)));
  }

  /**
   * Of the items of a list or a map, if it is made from an empty one or from {@code before}, by
   * steps that put in no negative number.
   */
  Optional<Tally> ofItems(Site collection, List<Site> before) {
    Site site = definitionOf(collection);
    if (before.stream().anyMatch(it -> it.expr().equals(site.expr()))) {
      return Optional.of(unknown(site));
    }
    if (!(site.expr() instanceof Expr.Apply apply)) {
      return Optional.of(Tally.ZERO)
          .filter(
              _ ->
                  site.expr() instanceof Expr.Const(Data value)
                      && !(value instanceof Data.Int)
                      && value.children().isEmpty());
    }
    return switch (flow.op(apply)) {
      case LIST -> ofNaturals(site.operands());
      case CONCAT ->
          ofItems(site.operand(1), List.of())
              .flatMap(more -> ofItems(site.operand(0), before).map(more::plus));
      case DELETE -> ofItems(site.operand(0), before).map(it -> it.minus(entry(site)));
      case PUT ->
          ofItems(site.operand(0), before)
              .map(it -> it.minus(entry(site)))
              .flatMap(rest -> ofNaturals(List.of(site.operand(2))).map(rest::plus));
      default -> Optional.empty();
    };
  }

  private Optional<Tally> ofNaturals(List<Site> items) {
    return items.stream().allMatch(numbers::isNatural)
        ? Optional.of(sumOf(items))
        : Optional.empty();
  }

  private Tally ofVariable(int variable, Site site) {
    for (Nesting.Step step : flow.nesting().around(site.proc())) {
      if (step.around() instanceof Proc.Split split && Terms.bound(split).contains(variable)) {
        Site whole = new Site(split.stack(), split);
        Site part = new Site(split.amount(), split);
        // In the `else`, the first variable has the whole stack.
        return variable == split.slot()
            ? of(step.branch() == 0 ? part : whole)
            : remembered(variable, () -> of(whole).minus(of(part)));
      }
    }
    Site definition = definitionOf(site);
    return definition == site ? unknown(site) : remembered(variable, () -> of(definition));
  }

  /** Without it, a chain of variables that each use the last twice takes exponential time. */
  private Tally remembered(int variable, Supplier<Tally> definition) {
    Tally tally = lets.get(variable);
    if (tally == null) {
      tally = definition.get();
      lets.put(variable, tally);
    }
    return tally;
  }

  /** What a {@code let} bound a variable to, and where. Anything else stays as it is. */
  Site definitionOf(Site site) {
    if (site.expr() instanceof Expr.Var(int variable)) {
      for (Nesting.Step step : flow.nesting().around(site.proc())) {
        if (step.around() instanceof Proc.Match let && Terms.bound(let).contains(variable)) {
          return definitionOf(new Site(let.target(), let));
        }
      }
    }
    return site;
  }

  private Tally entry(Site access) {
    // Only a map that is known to have no negative item is changed here, but any may be read.
    Op op = flow.op((Expr.Apply) access.expr());
    boolean isNatural = op == Op.PUT || op == Op.DELETE || numbers.isNatural(access);
    return unknown(access.operands().subList(0, 2), isNatural ? NATURAL : Range.UNKNOWN);
  }

  private Tally unknown(Site site) {
    if (site.expr() instanceof Expr.Var(int variable) && routes.isStack(variable)) {
      return unknown(List.of(site), Range.of(0, supply));
    }
    return unknown(
        List.of(site),
        flow.literals(List.of(site.expr())).stream()
            .map(it -> it instanceof Data.Int(long value) ? Range.of(value, value) : Range.UNKNOWN)
            .reduce(Range::or)
            .orElseGet(() -> numbers.isNatural(site) ? NATURAL : Range.UNKNOWN));
  }

  private Tally unknown(List<Site> terms, Range range) {
    for (int i = 0; i < unknowns.size(); i++) {
      List<Site> known = unknowns.get(i).terms();
      if (known.size() == terms.size()
          && IntStream.range(0, terms.size()).allMatch(j -> isSame(known.get(j), terms.get(j)))) {
        unknowns.set(i, new Unknown(known, range.within(unknowns.get(i).range())));
        return Tally.ofUnknown(i);
      }
    }
    unknowns.add(new Unknown(terms, range));
    return Tally.ofUnknown(unknowns.size() - 1);
  }

  private boolean isSame(Site one, Site other) {
    Site first = definitionOf(one);
    Site second = definitionOf(other);
    return flow.nesting().isSame(one.expr(), other.expr())
        || (Terms.isCaller(first.expr())
            && Terms.isCaller(second.expr())
            && bodiesAround(first) == bodiesAround(second));
  }

  /** All its terms are on the way to one send, so those of one depth are in one body. */
  private long bodiesAround(Site site) {
    return flow.nesting().around(site.proc()).stream()
        .filter(it -> it.leavesTheActivation() || Terms.isAsDeployer(it.around()))
        .count();
  }
}

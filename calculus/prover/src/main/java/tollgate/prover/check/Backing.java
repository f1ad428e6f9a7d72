package tollgate.prover.check;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import tollgate.kernel.Expr;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Keepers;
import tollgate.prover.flow.Numbers;
import tollgate.prover.flow.Origins;
import tollgate.prover.flow.Origins.Site;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;

/**
 * Bounds a stored total by the tokens in its own message.
 *
 * <p>A message's <b>gap</b> is its total less its tokens. Each send either starts with a gap of its
 * own, or moves that of a message which it took. If no send widens the gap, the total stays within
 * the supply of where it started, however often tokens go round. Nothing is assumed: a send that
 * cannot be followed may move the gap by any amount. A total may be the sum of a collection.
 */
final class Backing {
  private record Field(Route route, int index, boolean isCollection) {}

  /** The gap of the message that a send makes, and how far that is from the one before. */
  private record Step(Range gap, Range change) {}

  private final Flow flow;
  private final Routes routes;
  private final Origins origins;
  private final Numbers numbers;
  private final long supply;
  private final Map<Field, Range> ranges = new HashMap<>();

  Backing(Flow flow, Routes routes, Origins origins, Numbers numbers, long supply) {
    this.flow = flow;
    this.routes = routes;
    this.origins = origins;
    this.numbers = numbers;
    this.supply = supply;
  }

  /** Of a number that is a message's field, or an entry of a map that is one. */
  Range of(Site number) {
    Tallies tallies = new Tallies(flow, routes, numbers, supply);
    Site site = tallies.definitionOf(number);
    boolean isEntry = tallies.isEntry(site);
    Expr stored = (isEntry ? tallies.definitionOf(site.operand(0)) : site).expr();
    return bindsAround(site.proc()).stream()
        .filter(it -> Terms.fieldOf(stored, it) >= 0)
        .findFirst()
        .map(it -> of(new Field(routes.of(it), Terms.fieldOf(stored, it), isEntry)))
        .orElse(Range.UNKNOWN);
  }

  private Range of(Field field) {
    return ranges.computeIfAbsent(field, this::workOut);
  }

  /** The most that a term's stored results come to, if only backed collections store them. */
  Optional<BigInteger> sumOfStored(Site term) {
    List<Range> sums =
        routes.all().stream()
            .filter(it -> !it.receives().stream().allMatch(Keepers::isContract))
            .flatMap(it -> IntStream.range(0, it.arity()).mapToObj(i -> new Field(it, i, true)))
            .filter(it -> it.route().sort(it.index()) != Sort.Basic.STACK && stores(it, term))
            .map(this::of)
            .toList();
    return sums.stream().allMatch(Range::fits)
        ? sums.stream().map(Range::high).reduce(BigInteger::add)
        : Optional.empty();
  }

  private boolean stores(Field field, Site term) {
    List<Site> sent = field.route().sends.stream().map(it -> sent(it, field.index())).toList();
    return origins.beneath(sent, _ -> true).stream().anyMatch(term::isSameTerm);
  }

  /** Any one of the message's stacks may back it, or all of them together. */
  private Range workOut(Field field) {
    Route route = field.route();
    List<Integer> stacks =
        IntStream.range(0, route.arity())
            .filter(i -> route.sort(i) == Sort.Basic.STACK)
            .boxed()
            .toList();
    if (stacks.isEmpty() || !routes.isClosed(route)) {
      return Range.UNKNOWN;
    }
    return stacks.stream()
        .map(it -> backedBy(List.of(it), field))
        .reduce(backedBy(stacks, field), Range::within);
  }

  private Range backedBy(List<Integer> pots, Field field) {
    List<Step> steps =
        field.route().sends.stream()
            .filter(this::mayRun)
            .map(it -> stepOf(it, pots, field))
            .toList();
    return new Range(widest(steps, Range::negated).negate(), widest(steps, it -> it))
        .with(Range.of(0, supply), BigInteger::add);
  }

  private boolean mayRun(Proc.Send send) {
    return bindsAround(send).stream()
        .map(routes::of)
        .noneMatch(it -> routes.isClosed(it) && it.sends.isEmpty());
  }

  /** How far the gap gets to one side. Each send counts as a start or a move, whichever is less. */
  private static BigInteger widest(List<Step> steps, UnaryOperator<Range> side) {
    BigInteger start = BigInteger.ZERO;
    BigInteger drift = BigInteger.ZERO;
    for (Step step : steps) {
      BigInteger gap = side.apply(step.gap()).high();
      BigInteger moves = side.apply(step.change()).high().multiply(Increments.CALLS_MAX);
      if (gap.compareTo(moves) <= 0) {
        start = start.max(gap);
      } else {
        drift = drift.add(moves.max(BigInteger.ZERO));
      }
    }
    return start.add(drift);
  }

  private Step stepOf(Proc.Send send, List<Integer> pots, Field field) {
    Tallies tallies = new Tallies(flow, routes, numbers, supply);
    List<Site> totalBefore = taken(send, List.of(field.index()));
    List<Site> potsBefore = taken(send, pots);
    Site stored = sent(send, field.index());
    Optional<Tally> total =
        field.isCollection()
            ? tallies.ofItems(stored, totalBefore)
            : Optional.of(tallies.of(stored));
    if (total.isEmpty()) {
      return new Step(Range.UNKNOWN, Range.UNKNOWN);
    }
    Tally gap = total.get().minus(tallies.sumOf(pots.stream().map(it -> sent(send, it)).toList()));
    Tally before = tallies.sumOf(totalBefore).minus(tallies.sumOf(potsBefore));
    boolean tookAll = !totalBefore.isEmpty() && potsBefore.size() == pots.size();
    return new Step(
        tallies.rangeOf(gap), tookAll ? tallies.rangeOf(gap.minus(before)) : Range.UNKNOWN);
  }

  private static Site sent(Proc.Send send, int field) {
    return new Site(send.arguments().get(field), send);
  }

  /** The variables for some fields of the last message that was taken on a send's route. */
  private List<Site> taken(Proc.Send send, List<Integer> fields) {
    List<Site> variables = new ArrayList<>();
    for (int field : fields) {
      bindsAround(send).stream()
          .filter(it -> routes.of(it).equals(routes.of(send)))
          .findFirst()
          .flatMap(it -> Terms.wholeBinders(it.patterns().get(field)).stream().findFirst())
          .ifPresent(it -> variables.add(new Site(new Expr.Var(it), send)));
    }
    return variables;
  }

  private List<Proc.Bind> bindsAround(Proc proc) {
    return flow.nesting().takers(proc).stream().flatMap(it -> it.binds().stream()).toList();
  }
}

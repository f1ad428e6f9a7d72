package tollgate.prover.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.prover.flow.Origins.Site;

/** What a map can hold under a key, going by the terms that made the map. */
public final class Lookups {
  /**
   * What a look-up may find.
   *
   * @param isComplete whether the values are all that a caller can bring about
   * @param isAllSeen whether no argument or import adds any either
   */
  public record Found(
      List<Site> values, boolean mayBeMissing, boolean isComplete, boolean isAllSeen) {}

  private final Flow flow;

  private final Expr key;
  private final List<Site> values = new ArrayList<>();
  private final List<Site> unread = new ArrayList<>();
  private final Set<Expr> seen = Collections.newSetFromMap(new IdentityHashMap<>());
  private boolean mayBeMissing;
  private boolean isComplete = true;
  private boolean isAllSeen = true;

  private Lookups(Flow flow, Expr key) {
    this.flow = flow;

    this.key = flow.nesting().resolve(key);
  }

  /** For a {@code get} or a {@code getOrElse}, without its default. */
  public static Found of(Flow flow, Origins origins, Site lookUp) {
    Lookups lookups = new Lookups(flow, lookUp.operand(1).expr());
    lookups.follow(origins, lookUp.operand(0));
    return new Found(lookups.values, lookups.mayBeMissing, lookups.isComplete, lookups.isAllSeen);
  }

  /** The values that it may find, and the maps from elsewhere that it may find one in. */
  public static List<Site> sourcesOf(Flow flow, Origins origins, Site lookUp) {
    Lookups lookups = new Lookups(flow, lookUp.operand(1).expr());
    lookups.follow(origins, lookUp.operand(0));
    List<Site> maps = new ArrayList<>();
    while (!lookups.unread.isEmpty()) {
      Site map = lookups.unread.removeLast();
      if (map.expr() instanceof Expr.Apply it && it.op() == Op.UNION) {
        map.operands().forEach(part -> lookups.follow(origins, part));
      } else {
        maps.add(map);
      }
    }
    return Stream.concat(lookups.values.stream(), maps.stream()).toList();
  }

  private void follow(Origins origins, Site first) {
    for (Deque<Site> due = new ArrayDeque<>(List.of(first)); !due.isEmpty(); ) {
      origins.of(due.remove()).forEach(map -> read(map, due));
    }
  }

  private boolean isWrittenWithKey(Expr map) {
    return switch (flow.nesting().resolve(map)) {
      case Expr.Const(Data.MapOf literal) ->
          literal.entries().stream().anyMatch(it -> isKey(new Expr.Const(it.key())));
      case Expr.Apply it when it.op() == Op.MAP ->
          IntStream.range(0, it.operands().size() / 2)
              .anyMatch(i -> isKey(it.operands().get(2 * i)));
      default -> false;
    };
  }

  private void read(Site map, Deque<Site> bases) {
    if (!seen.add(map.expr())) {
      return;
    }
    switch (map.expr()) {
      case Expr.Const(Data.MapOf literal) ->
          read(
              literal.entries().stream()
                  .flatMap(
                      it -> Stream.<Expr>of(new Expr.Const(it.key()), new Expr.Const(it.value())))
                  .toList(),
              map);
      case Expr.Apply it when it.op() == Op.MAP -> read(it.operands(), map);
      case Expr.Apply it when it.op() == Op.PUT -> {
        values.addAll(mayBeKey(it.operands().get(1)) ? List.of(map.operand(2)) : List.of());
        bases.addAll(isKey(it.operands().get(1)) ? List.of() : List.of(map.operand(0)));
      }
      case Expr.Apply it when it.op() == Op.UNION && isWrittenWithKey(it.operands().get(1)) ->
          bases.add(map.operand(1));
      case Expr.Apply it when it.op() == Op.DELETE -> {
        mayBeMissing |= mayBeKey(it.operands().get(1));
        bases.add(map.operand(0));
      }
      default -> {
        // The author answers for an argument's entries, and for an import's answer's.
        boolean isGiven =
            flow.trust.isFixed(map.expr())
                || flow.values(map.expr()).stream()
                    .allMatch(it -> it instanceof Value.Foreign && !Flow.isFromCaller(it));
        mayBeMissing |= !isGiven || !flow.trust.isFixed(key);
        isComplete &= isGiven;
        isAllSeen = false;
        unread.add(map);
      }
    }
  }

  /** Keys and values alternate. */
  private void read(List<Expr> entries, Site map) {
    List<Expr> keys = new ArrayList<>();
    for (int i = 0; i < entries.size(); i += 2) {
      keys.add(entries.get(i));
      if (mayBeKey(entries.get(i))) {
        values.add(new Site(entries.get(i + 1), map.proc()));
      }
    }
    boolean hasBothBools =
        Stream.of(true, false).allMatch(it -> keys.contains(new Expr.Const(new Data.Bool(it))));
    mayBeMissing |=
        keys.stream().noneMatch(this::isKey) && !(hasBothBools && flow.isWithin(key, Kind.BOOL));
  }

  private boolean isKey(Expr other) {
    boolean isTheSameFact =
        key instanceof Expr.Apply one
            && flow.nesting().resolve(other) instanceof Expr.Apply two
            && one.operands().isEmpty()
            && one.op() == two.op();
    return flow.trust.isFixed(key) && (isTheSameFact || flow.nesting().isSame(key, other));
  }

  private boolean mayBeKey(Expr other) {
    Set<Value> others = flow.valuesOrLiteral(other);
    return flow.values(key).stream()
        .anyMatch(one -> others.stream().anyMatch(it -> Store.mayEqual(one, it)));
  }
}

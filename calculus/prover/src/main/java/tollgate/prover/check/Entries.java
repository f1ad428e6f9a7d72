package tollgate.prover.check;

import java.util.BitSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Kind;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Value;

/**
 * The receives by which callers' values come in: those on published names, and upgrades. In a
 * program that handles tokens it is also every receive on a name that just anyone may have.
 */
final class Entries {
  private final Flow flow;
  private final Routes routes;
  private final Function<Route, Shape> shapes;
  private final IntFunction<ChannelType> imports;

  /** By the numbers of their binds. */
  private final BitSet open = new BitSet();

  private final boolean othersChooseUris;

  Entries(
      Flow flow, Routes routes, Function<Route, Shape> shapes, IntFunction<ChannelType> imports) {
    this.flow = flow;
    this.routes = routes;
    this.shapes = shapes;
    this.imports = imports;
    this.othersChooseUris =
        flow.procs.stream()
            .flatMap(it -> Terms.parts(it).stream())
            .filter(it -> it instanceof Expr.Apply apply && apply.op() == Op.LOOKUP)
            .flatMap(it -> flow.values(((Expr.Apply) it).operands().getFirst()).stream())
            .anyMatch(Value.Foreign.class::isInstance);
    boolean handlesTokens = routes.handleTokens();
    for (Flow.Listener listener : flow.listeners) {
      boolean isAnyones =
          flow.values(listener.bind().channel()).stream()
              .anyMatch(
                  it ->
                      !Flow.hasIdentity(it)
                          || (it instanceof Value.Name && flow.trust.givenToAnyone().contains(it)));
      open.set(
          listener.site(),
          (handlesTokens && isAnyones) || flow.successions().callerOf(listener.receive()) != null);
    }
  }

  boolean exist() {
    return !flow.published.isEmpty() || !open.isEmpty();
  }

  /** Whether any receive gets values from another deployment. */
  boolean hasAnswers() {
    return flow.listeners.stream()
        .anyMatch(it -> !it.bind().patterns().isEmpty() && !routes.isClosed(routes.of(it.bind())));
  }

  /** Whether a value is another deployment's: also an answer, or state that an upgrade shares. */
  boolean isOthers(Value value) {
    return isChosenEntry(value)
        || (value instanceof Value.Foreign(_, Value.Origin origin, _)
            && !(origin.field() == 0 && isUpgrades(origin)));
  }

  /** The same, but for the state that its own versions share. */
  boolean isStrangers(Value value) {
    Flow.Listener taker = flow.listenerOf(value);
    boolean mayBeKept =
        taker == null
            ? routes.all().stream().anyMatch(flow.successions()::isKept)
            : flow.successions().isKept(routes.of(taker.bind()));
    return isOthers(value) && !mayBeKept;
  }

  boolean isCallers(Value value) {
    return isChosenEntry(value)
        || (value instanceof Value.Foreign(_, Value.Origin origin, _)
            && (origin.isCaller()
                || (origin.site() < 0 ? !open.isEmpty() : open.get(origin.site())))
            && isOthers(value));
  }

  /** Anyone can register anything, so whoever chooses the URI chooses the value. */
  private boolean isChosenEntry(Value value) {
    return othersChooseUris && value instanceof Value.Registered entry && entry.uri() == null;
  }

  /** The sort that a whole field was tested for when its caller sent it. */
  Sort sortOf(Value value) {
    if (!(value instanceof Value.Foreign(_, Value.Origin origin, boolean isWhole)) || !isWhole) {
      return Sort.Basic.ANY;
    }
    Flow.Listener listener = flow.listeners.get(origin.site());
    if (!isUpgrades(origin)) {
      return shapes.apply(routes.of(listener.bind())).fields().get(origin.field());
    }
    // The first version has tested it.
    ChannelType type = imports.apply(flow.successions().succeeded(listener.receive()));
    return origin.field() == 0
        ? Sort.Basic.ADDRESS
        : type.shape(listener.bind().patterns().size() - 1).fields().get(origin.field() - 1);
  }

  Kind kindOf(Value value) {
    return value.kind() == Kind.ANY ? Kind.of(sortOf(value)) : value.kind();
  }

  private boolean isUpgrades(Value.Origin origin) {
    return origin.site() >= 0
        && flow.successions().callerOf(flow.listeners.get(origin.site()).receive()) != null;
  }
}

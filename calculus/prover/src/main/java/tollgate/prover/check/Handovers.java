package tollgate.prover.check;

import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Limits;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Objection;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Successions;
import tollgate.prover.flow.Value;

/**
 * Objects to an upgrade whose messages are not those of its first version: the calls, the names
 * after {@code keeps}, the state on those, and the answers. They would wait for ever, unmatched.
 */
final class Handovers {
  private final Flow flow;
  private final Routes routes;
  private final IntFunction<ChannelType> imports;

  private Handovers(Flow flow, Routes routes, IntFunction<ChannelType> imports) {
    this.flow = flow;
    this.routes = routes;
    this.imports = imports;
  }

  static void check(
      Flow flow,
      Routes routes,
      Function<Route, Shape> shapes,
      IntFunction<ChannelType> imports,
      Publishers publishers) {
    if (!flow.successions().upgraded.isEmpty()) {
      Handovers handovers = new Handovers(flow, routes, imports);
      flow.successions().requests.forEach(handovers::checkRequest);
      flow.sends().forEach(handovers::checkAnswer);
      flow.listeners.forEach(it -> handovers.checkState(it, shapes, publishers));
    }
  }

  private void checkRequest(Successions.Request request) {
    List<Sort> offered = imports.apply(request.imported()).shape(Limits.ARITY_MAX).fields();
    List<String> parts = List.of("fields", "names after `keeps`");
    for (int i = 0; i < parts.size(); i++) {
      for (Flow.Listener listener : flow.listeners) {
        // A call is passed on with its caller first.
        int hidden = i == 0 ? 1 : 0;
        int own = listener.bind().patterns().size();
        if (listener.bind().channel().equals(request.send().arguments().get(i))
            && offered.get(i) instanceof Sort.Chan(Shape first)
            && first.arity() != own) {
          throw objection(
              listener.receive().at(),
              "the number of %s is %s here, and %s in the first version"
                  .formatted(parts.get(i), own - hidden, first.arity() - hidden),
              "An upgrade has the same fields, and lists the same names in the same order. For another call, publish another name.");
        }
      }
    }
  }

  private void checkAnswer(Proc.Send send) {
    for (Value channel : flow.values(send.channel())) {
      Flow.Listener call = flow.listenerOf(channel);
      if (channel instanceof Value.Foreign(_, Value.Origin origin, boolean isWhole)
          && isWhole
          && origin.field() > 0
          && call != null
          && flow.successions().callerOf(call.receive()) != null
          && imports
                  .apply(flow.successions().succeeded(call.receive()))
                  .shape(call.bind().patterns().size() - 1)
                  .fields()
                  .get(origin.field() - 1)
              instanceof Sort.Chan(Shape awaited)
          && awaited.arity() != send.arguments().size()) {
        throw objection(
            send.at(),
            "the number of fields in this answer is %s, and callers wait for %s"
                .formatted(send.arguments().size(), awaited.arity()),
            "Answer as the first version does. A field can hold a tuple.");
      }
    }
  }

  private void checkState(
      Flow.Listener taker, Function<Route, Shape> shapes, Publishers publishers) {
    Route route = routes.of(taker.bind());
    Shape taken = shapes.apply(route);
    boolean isNew = route.sends.stream().anyMatch(it -> !followsATaking(it, route));
    for (Value name : flow.values(taker.bind().channel())) {
      Integer keeper = flow.successions().keeperOf(name);
      if (keeper != null
          && name instanceof Value.Foreign kept
          && publishers.is(keeper, it -> !it.keeps(kept.origin().field(), taken, isNew))) {
        throw objection(
            taker.receive().at(),
            "the first version has no message with these fields on `%s`".formatted(route.name()),
            "List the names after `keeps` in the first version's order, and take each message with the fields that it has there, stating `Stack` and no other sort. To change its form, take the old message and send the new one.");
      }
    }
  }

  private boolean followsATaking(Proc.Send send, Route route) {
    return flow.nesting().takers(send).stream()
        .flatMap(it -> it.binds().stream())
        .anyMatch(it -> routes.of(it) == route);
  }

  private static Objection objection(int at, String message, String advice) {
    return new Objection("upgrade-mismatch", at, message, advice);
  }
}

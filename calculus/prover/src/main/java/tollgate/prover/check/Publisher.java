package tollgate.prover.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Linear;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.prover.draft.Disassembly;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Custody;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Handouts;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Triggers;
import tollgate.prover.flow.Value;

/** What the checks ask about a program that another imports from. */
public final class Publisher {
  /**
   * Whether a stack that it is sent may be divided, by itself or by one that it passes it on to.
   */
  final boolean divides;

  /** Whether it joins and splits, and so takes only a payment that has few homes. */
  private final boolean hasPools;

  final boolean handlesTokens;

  /** Whether it may answer with another deployment's value, or let another answer for it. */
  final boolean passesOn;

  private final Disassembly parts;
  private final Flow flow;
  private final Routes routes;

  /** A field of the messages on one of the names after {@code keeps}, by its place there. */
  record KeptField(int name, int arity, int field) {}

  /** Those that hold one party's tokens. All versions must agree, so the first settles it. */
  private final Supplier<Set<KeptField>> singleStacks;

  public Publisher(Handouts handouts) {
    parts = handouts.parts;
    flow = handouts.flow;
    routes = handouts.routes;
    passesOn = handouts.passesOn;
    hasPools =
        flow.uses(Op.STACK_JOIN) && flow.procs.stream().anyMatch(Proc.Split.class::isInstance);
    handlesTokens = routes.handleTokens();
    singleStacks = () -> singleStacks(flow, routes);
    divides =
        flow.procs.stream()
            .anyMatch(
                it ->
                    it instanceof Proc.Split
                        || it instanceof Proc.Fund
                        || (it instanceof Proc.Send send
                            && send.shape().hasStack()
                            && !routes.isClosed(routes.of(send))));
  }

  private static Set<KeptField> singleStacks(Flow flow, Routes routes) {
    Homes homes = new Homes(flow, routes, Publishers.JUDGED);
    Set<KeptField> found = new HashSet<>();
    for (Proc.Send send : flow.successions().handovers) {
      for (int i = 0; i < send.arguments().size(); i++) {
        int name = i;
        for (Value kept : flow.values(send.arguments().get(i))) {
          for (Route route : routes.on(kept)) {
            IntStream.range(0, route.arity())
                .filter(field -> !homes.isPooled(route, field))
                .forEach(field -> found.add(new KeptField(name, route.arity(), field)));
          }
        }
      }
    }
    return found;
  }

  public boolean hasPools() {
    return hasPools;
  }

  /** The variables that stand in one place after {@code keeps}, in any of its contracts. */
  private List<Integer> keptAt(int place) {
    return flow.successions().handovers.stream()
        .filter(it -> place < it.arguments().size())
        .flatMap(it -> flow.values(it.arguments().get(place)).stream())
        .flatMap(it -> it instanceof Value.Name(int name) ? Stream.of(name) : Stream.empty())
        .toList();
  }

  /** Whether a kept name can bring such a message, which the upgrade may be the first to send. */
  boolean keeps(int place, Shape taken, boolean isNew) {
    Shape fields = new Shape(taken.fields(), Linear.ZERO);
    return keptAt(place).isEmpty()
        || keptAt(place).stream()
            .filter(it -> parts.type(it).shape(taken.arity()).allowsReceive(fields))
            .anyMatch(
                name ->
                    isNew
                        || routes.onName(name).stream()
                            .anyMatch(it -> it.arity() == taken.arity()));
  }

  /** Whether the messages of one length on a kept name are entries, with which it never waits. */
  boolean allowsLookUps(int place, int arity) {
    return keptAt(place).stream()
        .flatMap(it -> routes.onName(it).stream())
        .filter(it -> it.arity() == arity)
        .allMatch(it -> Absences.allowsLookUps(flow, routes, it));
  }

  boolean keepsSingleStacks(KeptField field) {
    return singleStacks.get().contains(field);
  }

  /**
   * Whether a call on a published name of this type may come to {@code caller()}. A built program
   * does not hold its imports' labels, so the type must tell the name.
   */
  boolean asksWhoCalls(ChannelType type) {
    Sequels sequels =
        new Sequels(
            flow, routes, new Custody(flow, routes), new Triggers(flow, routes, _ -> false));
    List<Proc> reached = new ArrayList<>();
    receivesOn(type).forEach(it -> Terms.forEachProc(it, reached::add));
    return sequels.of(reached, _ -> false).stream()
        .flatMap(it -> Terms.parts(it).stream())
        .anyMatch(Terms::isCaller);
  }

  /** Those on the published names of a type, or on all if none has just that type. */
  private List<Proc.Receive> receivesOn(ChannelType type) {
    List<Integer> all =
        flow.draft().publications().stream().map(Draft.Publication::variable).toList();
    List<Integer> typed = all.stream().filter(it -> parts.type(it).equals(type)).toList();
    return (typed.isEmpty() ? all : typed)
        .stream()
            .flatMap(it -> routes.onName(it).stream())
            .flatMap(it -> it.receives().stream())
            .toList();
  }
}

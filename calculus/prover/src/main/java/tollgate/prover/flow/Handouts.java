package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Expr;
import tollgate.kernel.Linear;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.draft.Disassembly;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Terms;

/**
 * What passes between a finished program and others, besides the messages in its published types:
 * the names and code that it hands out, and what it offers on the names that it is handed.
 */
public final class Handouts {
  /** A send on a name that came in a field of a published name's message. */
  record Answer(Draft.Label label, int arity, int field, Shape offered) {}

  /** The messages that the names which it hands out are listening for. */
  final Set<Shape> shapes = new LinkedHashSet<>();

  final List<Answer> answers = new ArrayList<>();

  /** The cost of the dearest code that it hands out, or -1. */
  long codeCost = -1;

  /** Whether it may also hand on what it was given, which could be anyone's name or code. */
  boolean relays;

  /** Its sends, outside {@code try}, on names that others gave it when it asked. */
  private final List<Proc.Send> offers = new ArrayList<>();

  private boolean usesForeign;

  /**
   * Whether a stack that it is sent may be divided, by itself or by one that it passes it on to.
   */
  final boolean divides;

  /** Whether it joins and splits, and so takes only a payment that has few homes. */
  final boolean hasPools;

  final boolean handlesTokens;

  private final Disassembly parts;
  private final Flow flow;
  private final Routes routes;

  /** Whether it may answer with another deployment's value, or let another answer for it. */
  boolean passesOn;

  /** A field of the messages on one of the names after {@code keeps}, by its place there. */
  record KeptField(int name, int arity, int field) {}

  /** Those that hold one party's tokens. All versions must agree, so the first settles it. */
  private final Supplier<Set<KeptField>> singleStacks;

  public Handouts(VerifiedProgram program) {
    parts = new Disassembly(program);
    flow = Flow.of(parts.draft());
    routes = Routes.ofBuilt(flow);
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
    Set<Value> handed = new LinkedHashSet<>(flow.registered());
    Set<Value> returnChannels = new LinkedHashSet<>();
    for (Proc.Send send : flow.sends) {
      if (flow.draft.imports().stream()
          .anyMatch(it -> send.channel().equals(new Expr.Var(it.variable())))) {
        returnChannels.addAll(flow.within(send.arguments()));
      }
    }
    for (Proc.Send send : flow.sends) {
      if (!flow.isTried(send) && cameBack(flow, flow.values(send.channel()), returnChannels)) {
        offers.add(send);
      }
      for (Value channel : flow.values(send.channel())) {
        Set<Value> sent = flow.isShared(channel) ? flow.within(send.arguments()) : Set.of();
        handed.addAll(sent);
        boolean isOthers = sent.stream().anyMatch(Handouts::mayHoldForeignName);
        passesOn |= isOthers;
        relays |= Store.mayBeAnyName(channel) && isOthers;
        usesForeign |= Store.mayBeAnyName(channel);
        noteAnswer(flow, send, channel);
      }
    }
    for (Value value : Flow.closure(handed)) {
      if (value instanceof Value.Name(int variable)) {
        shapes.addAll(parts.type(variable).shapes());
        routes.onName(variable).stream()
            .filter(route -> !route.listeners.isEmpty())
            .forEach(route -> shapes.add(parts.type(variable).shape(route.arity())));
      } else if (value instanceof Value.Code code) {
        codeCost = Math.max(codeCost, code.quote.cost());
      }
    }
    usesForeign |=
        flow.procs.stream()
            .anyMatch(
                it ->
                    it instanceof Proc.Eval eval
                        && flow.values(eval.code()).stream().anyMatch(Store::mayBeAnyName));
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
        flow.draft.publications().stream().map(Draft.Publication::variable).toList();
    List<Integer> typed = all.stream().filter(it -> parts.type(it).equals(type)).toList();
    return (typed.isEmpty() ? all : typed)
        .stream()
            .flatMap(it -> routes.onName(it).stream())
            .flatMap(it -> it.receives().stream())
            .toList();
  }

  public boolean relays() {
    return relays;
  }

  /** Whether it, or a program that it hands something to, could meet a price that no type shows. */
  public boolean mayBeUnderpaid() {
    return usesForeign || codeCost > 0 || shapes.stream().anyMatch(it -> !it.toll().isZero());
  }

  /** The place of a send that offers too little for every such name that these programs make. */
  public OptionalInt shortOf(List<Handouts> publishers) {
    return offers.stream()
        .filter(send -> publishers.stream().noneMatch(Handouts::relays))
        .filter(
            send -> {
              List<Long> tolls =
                  publishers.stream()
                      .flatMap(it -> it.shapes.stream())
                      .filter(
                          it ->
                              it.arity() == send.shape().arity()
                                  && it.hasStack() == send.shape().hasStack())
                      .map(it -> it.toll().constant())
                      .toList();
              Linear offer = send.shape().toll();
              return !tolls.isEmpty()
                  && offer.terms().isEmpty()
                  && offer.constant() < Collections.min(tolls);
            })
        .mapToInt(Proc.Send::at)
        .findFirst();
  }

  private static boolean cameBack(Flow flow, Set<Value> names, Set<Value> returnChannels) {
    return !names.isEmpty()
        && Flow.present(names).stream()
            .map(flow::listenerOf)
            .allMatch(
                it -> it != null && returnChannels.containsAll(flow.values(it.bind().channel())));
  }

  private static boolean mayHoldForeignName(Value value) {
    return Store.mayBeAnyName(value)
        || (value instanceof Value.Foreign && value.kind().isCollection());
  }

  private void noteAnswer(Flow flow, Proc.Send send, Value channel) {
    if (channel instanceof Value.Foreign(Kind _, Value.Origin origin, boolean _)
        && origin.isCaller()
        && origin.site() >= 0
        && !flow.isTried(send)) {
      Proc.Bind bind = flow.listeners.get(origin.site()).bind();
      for (Draft.Publication each : flow.draft.publications()) {
        if (bind.channel().equals(new Expr.Var(each.variable()))) {
          answers.add(
              new Answer(each.label(), bind.patterns().size(), origin.field(), send.shape()));
        }
      }
    }
  }
}

package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import tollgate.kernel.Expr;
import tollgate.kernel.Linear;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.draft.Disassembly;
import tollgate.prover.draft.Draft;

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

  public final Disassembly parts;
  public final Flow flow;
  public final Routes routes;

  /** Whether it may answer with another deployment's value, or let another answer for it. */
  public boolean passesOn;

  public Handouts(VerifiedProgram program) {
    parts = new Disassembly(program);
    flow = Flow.of(parts.draft());
    routes = Routes.ofBuilt(flow);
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

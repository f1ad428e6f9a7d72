package tollgate.compiler;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tollgate.kernel.Limits;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.service.Node;

/** One send on an imported plain name. */
final class Sends {
  private final Body body;
  private final Node.Send send;
  private final Fallback fallback;

  /** Each field is worked out in turn, into a local, but for a stack that has a place already. */
  private final List<Term> temporaries = new ArrayList<>();

  private final List<Variable.Single> stacks = new ArrayList<>();

  private boolean hasOneHome = true;

  Sends(Body body, Node.Send send, Fallback fallback) {
    this.body = body;
    this.send = send;
    this.fallback = fallback;
  }

  Value compile() {
    String name = send.name().text();
    ImportedService target = body.globals.imports.get(name);
    if (target == null || target.plain() == null) {
      throw body.errors.unknown(
          send.at(),
          "plain name",
          name,
          "A service imports one with `import " + name + " from \"file.rho\"`.");
    }
    Globals.requireRoom(
        send.fields().size() - 1, Limits.ARITY_MAX, "fields in a message", send.at());
    Shape shape = target.plain().type().shape(send.fields().size());
    if (!target.plain().type().shapes().isEmpty()
        && !target.plain().type().shapes().contains(shape)) {
      throw Rejected.type(
          send.at(),
          "`" + name + "` takes no message of " + shape.arity() + " fields",
          "It takes " + target.plain().type().shapes().stream().map(Shape::arity).toList() + ".");
    }
    if (!shape.toll().terms().isEmpty()) {
      throw Rejected.of(
          "unbounded",
          send.at(),
          "the toll of `" + name + "` depends on the message",
          "A service sends only for a constant toll.");
    }
    boolean isAtStart = body.mayDraw;
    if (!fallback.isPresent() && !isAtStart) {
      body.globals.wayOut.mustSend(send);
    }
    target.sent().put(shape.arity(), shape);
    body.effects.change(send, "a send");
    boolean hasPools = target.plain().hasPools();
    return body.frame.scoped(() -> sent(target.index(), shape, hasPools));
  }

  private Value sent(int name, Shape shape, boolean hasPools) {
    List<Term> fields = new ArrayList<>();
    for (Node field : send.fields()) {
      fields.add(placeOf(field, shape.fields().get(fields.size())));
    }
    if (hasPools) {
      body.globals.pools.add(send, shape, hasOneHome);
    }
    stacks.forEach(it -> body.frame.moves.read(it, send.at()));
    if (!fallback.isPresent()) {
      body.effects.mayAbort(send, "a send with no `else`");
    }
    Value value =
        fallback.complete(
            SourceType.UNIT,
            otherwise -> new Term.Send(Terms.at(send), name, fields, otherwise),
            stacks);
    stacks.stream()
        .filter(it -> !it.name().isEmpty())
        .forEach(it -> body.frame.moves.spend(it, send.at()));
    return Value.statement(Terms.sequence(temporaries, value.term()));
  }

  private Term placeOf(Node field, Sort sort) {
    if (sort == Sort.Basic.STACK
        && body.variables.find(field) instanceof Variable.Single stack
        && stack.type().equals(SourceType.TOKENS)
        && !stacks.contains(stack)) {
      stacks.add(stack);
      hasOneHome &= body.frame.ownStacks.contains(stack);
      return stack.place();
    }
    int takings = body.frame.moves.takings();
    Set<Integer> collected = Set.copyOf(body.effects.collects);
    Term value = valueOf(field, sort).term();
    // Once the name has retired, what is collected only to be sent has no way out.
    body.effects.collects.retainAll(collected);
    Term.Local held = body.frame.newSlot(field.at());
    temporaries.add(new Term.Let(new Binder.Bind(held.slot()), value));
    if (sort == Sort.Basic.STACK) {
      hasOneHome &= Pools.isOwn(value);
      stacks.add(body.frame.unnamed(SourceType.TOKENS, field.at(), held, takings));
    }
    return held;
  }

  private Value valueOf(Node field, Sort sort) {
    Expressions values = body.expressions;
    return switch (sort) {
      case Sort.Basic.ANY -> values.data(field, null);
      case Sort.Basic.STACK -> values.matching(field, SourceType.TOKENS);
      case Sort.Basic.NAT, Sort.Basic.INT -> values.matching(field, SourceType.INT);
      case Sort.Basic.BOOL -> values.matching(field, SourceType.BOOL);
      case Sort.Basic.TEXT -> values.of(field, Kind.TEXT, "a text");
      case Sort.Basic.BYTES -> values.of(field, Kind.BYTES, "bytes");
      case Sort.Basic.ADDRESS -> values.matching(field, SourceType.ADDRESS);
      case Sort.Basic.LIST -> values.of(field, Kind.LIST, "a list");
      default ->
          throw Rejected.type(
              field.at(),
              "this field is a name, code, a set or a map, and a service has none of those",
              "A service gets no reply. Send on a name that takes only data and stacks.");
    };
  }
}

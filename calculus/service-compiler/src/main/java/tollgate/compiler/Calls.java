package tollgate.compiler;

import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.service.Declaration;
import tollgate.syntax.service.Node;
import tollgate.syntax.service.Node.Name;

/** Finds what a call means, and compiles calls of methods, of imports and by timers. */
final class Calls {
  private final Body body;

  Calls(Body body) {
    this.body = body;
  }

  Value call(Node.Call call, Fallback fallback) {
    String receiver = call.receiver() instanceof Name name ? name.text() : "";
    ImportedService service = body.globals.imports.get(receiver);
    Globals.Table table = body.globals.tables.get(receiver);
    if (call.speaker() != null && service == null) {
      throw Rejected.invalid(
          call.speaker().at(),
          "only a call of an imported service speaks for anyone",
          "Leave out the `as`.");
    }
    if (call.asset() != null && !List.of("draw", "collect", "estate").contains(call.name())) {
      throw Rejected.invalid(
          call.asset().at(), "`" + call.name() + "` takes no asset", "Leave out the `<...>`.");
    }
    if (service != null) {
      return invoke(service, call);
    }
    if (table != null) {
      return new Rows(body, table, call, fallback).compile();
    }
    Declaration.Method own = body.globals.methods.declared.get(call.name());
    Node.Call plain = withoutDot(call);
    return own != null && !meansBuiltin(plain, own)
        ? own(own, plain)
        : new Builtins(body, call, fallback).compile();
  }

  /** {@code a.f(b)} is {@code f(a, b)}. */
  static Node.Call withoutDot(Node.Call call) {
    List<Node> all =
        Stream.concat(Stream.ofNullable(call.receiver()), call.arguments().stream()).toList();
    return new Node.Call(call.at(), null, call.name(), call.asset(), all, call.speaker());
  }

  /** A method may be called {@code deposit} or {@code refund}, if its arguments tell it apart. */
  private boolean meansBuiltin(Node.Call call, Declaration.Method own) {
    int count = call.arguments().size();
    if (!Builtins.takes(call.name(), count)) {
      return false;
    }
    if (own.parameters().size() != count || body.globals.methods.isBeingCompiled(call.name())) {
      return true;
    }
    if (Builtins.startsWithStack(call.name())
        && !body.globals.types.resolve(own.parameters().getFirst().type()).is(Kind.STACK)) {
      Variable first = body.variables.find(call.arguments().getFirst());
      return first != null && first.type().is(Kind.STACK);
    }
    throw Rejected.invalid(
        call.at(),
        "`" + call.name() + "` may mean the method or the built-in function",
        "Rename the method.");
  }

  private Value own(Declaration.Method declared, Node.Call call) {
    Methods.Compiled method = body.globals.methods.get(declared, call.at());
    List<Term> arguments = arguments(call, method.type());
    body.effects.include(call, method.effects());
    method.effects().cells.forEach(cell -> body.variables.requireFilled(cell, call.at()));
    if (!method.type().signature().isView()) {
      body.effects.change(call, "the method `" + call.name() + "`");
      body.frame.moves.fillCells();
    }
    if (method.type().result().has(Kind.STACK)) {
      body.frame.moves.take(Moves.Origin.CALL);
    }
    return new Value(
        new Term.Call(Terms.at(call), method.index(), arguments), method.type().result());
  }

  private Value invoke(ImportedService service, Node.Call call) {
    if (service.plain() != null) {
      throw Rejected.invalid(
          call.at(),
          "`" + service.source().name() + "` is imported as a plain name, which has no methods",
          "Send on it with `name!(...)`. For a service, write `import service`.");
    }
    MethodType offered = service.offers().methods.get(call.name());
    if (offered == null) {
      throw Rejected.of(
          "unbound-variable",
          call.at(),
          "`%s` has no public method or view `%s`".formatted(service.source().name(), call.name()),
          "It has " + service.offers().methods.keySet() + ".");
    }
    MethodType method =
        offered.with(it -> SharedNames.inOwnTerms(it, service.source().name(), body.globals.types));
    Speaker speaker = call.speaker() == null ? body.speaker : Speaker.of(body, call.speaker());
    if (!method.signature().isView()) {
      if (speaker.purse() == Term.Invoke.NO_PURSE && !body.globals.isService) {
        throw Rejected.of(
            "no-caller",
            call.at(),
            "a block that speaks for no one may call only views",
            "Declare `purse wallet`, and write `atomic as wallet { ... }`.");
      }
      body.effects.change(call, "the method `" + call.name() + "`");
      body.globals.deadlines.dealWith(service.source().name());
    }
    body.effects.mayAbort(call, "a call of another service");
    List<Value> given = values(call, method, body.expressions::argument);
    given.forEach(it -> body.globals.wayOut.paySelf(call.at(), it.type()));
    body.globals.wayOut.paySelf(call.at(), method.result());
    List<Term> arguments = given.stream().map(Value::term).toList();
    return new Value(
        new Term.Invoke(
            Terms.at(call),
            service.index(),
            service.assume(method.signature()),
            speaker.purse(),
            arguments,
            speaker.estate()),
        method.result());
  }

  List<Term> arguments(Node.Call call, MethodType method) {
    return values(call, method, body.expressions::expect).stream().map(Value::term).toList();
  }

  private List<Value> values(
      Node.Call call, MethodType method, BiFunction<Node, SourceType, Value> compile) {
    int count = method.parameters().size();
    if (call.arguments().size() != count) {
      throw wrongCount(call, method.toString());
    }
    return IntStream.range(0, count)
        .mapToObj(i -> compile.apply(call.arguments().get(i), method.parameters().get(i)))
        .toList();
  }

  static Rejected wrongCount(Node.Call call, String usage) {
    return Rejected.type(
        call.at(),
        "`" + call.name() + "` has the wrong number of arguments",
        "Write `" + usage + "`.");
  }
}

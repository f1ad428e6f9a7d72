package tollgate.prover.lower;

import static tollgate.prover.lower.Lowering.at;
import static tollgate.prover.lower.Lowering.invalid;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Body;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Linear;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.prover.draft.Objection;
import tollgate.syntax.Name;
import tollgate.syntax.Operator;
import tollgate.syntax.Proc.Binary;
import tollgate.syntax.Proc.Bundle;
import tollgate.syntax.Proc.Call;
import tollgate.syntax.Proc.EmptyStack;
import tollgate.syntax.Proc.Fresh;
import tollgate.syntax.Proc.If;
import tollgate.syntax.Proc.Let;
import tollgate.syntax.Proc.Match;
import tollgate.syntax.Proc.New;
import tollgate.syntax.Proc.Nil;
import tollgate.syntax.Proc.Par;
import tollgate.syntax.Proc.Publish;
import tollgate.syntax.Proc.Receive;
import tollgate.syntax.Proc.Select;
import tollgate.syntax.Proc.Send;
import tollgate.syntax.Proc.Signed;
import tollgate.syntax.Proc.Split;
import tollgate.syntax.Proc.SyncSend;
import tollgate.syntax.Proc.Try;
import tollgate.syntax.Proc.Upgradable;
import tollgate.syntax.Proc.Upgrade;
import tollgate.syntax.Proc.Var;

/** Lowers a term that stands where a process is wanted. A value there is run. */
final class Processes {
  private final Lowering lowering;
  private final BitSet newNames = new BitSet();

  Processes(Lowering lowering) {
    this.lowering = lowering;
  }

  static Shape plain(int arity, int at) {
    if (arity > Limits.ARITY_MAX) {
      throw new Objection(
          "too-large",
          at,
          "a message has at most " + Limits.ARITY_MAX + " fields",
          "Put some in a tuple.");
    }
    return Shape.plain(arity);
  }

  static Proc send(
      int at, Expr channel, List<Expr> arguments, boolean persistent, @Nullable Expr timeMs) {
    return new Proc.Send(at, channel, plain(arguments.size(), at), arguments, persistent, timeMs);
  }

  boolean isNewName(int variable) {
    return newNames.get(variable);
  }

  Proc lower(tollgate.syntax.Proc proc, Scope scope) {
    return lowering.quotes.withOperands(() -> form(proc, scope));
  }

  Proc form(tollgate.syntax.Proc proc, Scope scope) {
    int at = at(proc);
    return switch (proc) {
      case Nil _, EmptyStack _ -> Proc.NIL;
      case Par par -> {
        List<Proc> parts = new ArrayList<>();
        par.parts().forEach(part -> parts.add(lower(part, scope)));
        yield new Proc.Par(parts);
      }
      case New fresh -> fresh(fresh, scope);
      case Send send -> {
        Expr timeMs = send.time() == null ? null : value(send.time(), scope);
        List<Expr> arguments = lowering.expressions.lowerAll(send.data(), scope);
        boolean isPlain = timeMs == null && scope.place() != Scope.Place.QUOTED;
        yield Spelling.of(
            at,
            arguments,
            isPlain ? lowering.rewrites.spelt(at) : Map.of(),
            fields -> send(at, send.channel(), fields, send.persistent(), timeMs, scope));
      }
      case SyncSend send -> synchronous(send, scope);
      case Receive receive -> lowering.receives.lower(receive, scope);
      case If branch -> lowering.matches.conditional(branch, scope);
      case Match match -> lowering.matches.match(match, scope);
      case Let let -> lowering.matches.let(let, scope);
      case Bundle bundle -> lower(bundle.body(), scope);
      case Try attempt ->
          new Proc.Try(at, lower(attempt.body(), scope), lower(attempt.otherwise(), scope));
      case Split split -> lowering.builtins.split(split, scope);
      case Signed signed -> lowering.builtins.signed(signed, scope);
      case Call call when Builtins.isEffect(call) -> lowering.builtins.effect(call, scope);
      case Publish publish -> published(publish);
      case Upgradable declared -> upgradable(declared, scope);
      case Upgrade upgrade -> lower(Upgrades.of(upgrade), scope);
      case Select _ ->
          throw Lowering.unsupported(
              at, "`select` is not implemented, here or in RChain", "Race the sends to one name.");
      case Binary stack when stack.operator() == Operator.CONS ->
          new Proc.Match(
              at, value(stack, scope), List.of(new Proc.Case(Pattern.WILDCARD, Proc.NIL)));
      default -> new Proc.Eval(at, value(proc, scope), 0);
    };
  }

  private Expr value(tollgate.syntax.Proc proc, Scope scope) {
    return lowering.expressions.lower(proc, scope);
  }

  private Proc upgradable(Upgradable declared, Scope scope) {
    Name channel = declared.contract().binds().getFirst().channel();
    if (scope.place() != Scope.Place.ONCE
        || !lowering.inputs.isPublished(lowering.expressions.lower(channel, scope))) {
      throw invalid(
          at(declared),
          "only a contract on a published name, outside any other, can be upgradable",
          "");
    }
    return lower(Upgrades.of(declared), scope);
  }

  private Proc published(Publish publish) {
    if (!lowering.inputs.hasTaken(publish)) {
      throw invalid(
          at(publish),
          "`publish` takes a name of the program's outermost `new`, and stands directly in its body",
          "Move it out of any `for`, `contract`, `if` or `match`.");
    }
    return Proc.NIL;
  }

  private Proc fresh(New fresh, Scope outer) {
    Scope scope = outer;
    List<UnaryOperator<Proc>> declarations = new ArrayList<>();
    for (Fresh name : fresh.names()) {
      scope = scope.with(name.name(), declare(name, outer, declarations), at(name.at()));
    }
    Proc body = lower(fresh.body(), scope);
    return lowering.later(
        body,
        inner -> {
          Proc result = inner;
          for (UnaryOperator<Proc> declaration : declarations.reversed()) {
            result = declaration.apply(result);
          }
          return result;
        });
  }

  private Binding declare(Fresh name, Scope outer, List<UnaryOperator<Proc>> declarations) {
    int at = at(name.at());
    if (name.uri() != null) {
      Binding binding = SystemName.of(name.name(), name.uri(), at, lowering.variables);
      if (binding instanceof SystemName system) {
        declarations.add(system::around);
      }
      return binding;
    }
    boolean isRewritten =
        lowering.rewrites.isUnrolled(at) || !lowering.rewrites.lifted(at).isEmpty();
    if (isRewritten && !lowering.inputs.publishes(name)) {
      PrivateContract contract = new PrivateContract(lowering, name.name(), at, outer);
      declarations.add(contract::around);
      return contract;
    }
    int variable = lowering.variables.add(name.name(), at);
    newNames.set(variable);
    if (lowering.inputs.publishes(name)) {
      lowering.inputs.publish(name, variable, outer);
    } else {
      declarations.add(body -> Lowering.fresh(variable, body));
    }
    return Binding.of(variable);
  }

  private Proc send(
      int at,
      Name channel,
      List<Expr> arguments,
      boolean persistent,
      @Nullable Expr timeMs,
      Scope scope) {
    Binding binding = channel.proc() instanceof Var name ? scope.find(name.name()) : null;
    if (binding instanceof PrivateContract contract) {
      Expr copy = contract.route(arguments, scope);
      return send(at, copy, arguments, persistent, timeMs);
    }
    Proc call =
        binding instanceof SystemName system && !persistent && timeMs == null
            ? system.call(at, arguments)
            : null;
    return call != null
        ? call
        : send(at, lowering.expressions.lower(channel, scope), arguments, persistent, timeMs);
  }

  /** The send of {@code channel!?(data)}, whose first field is the name to reply on. */
  Proc request(int at, Name channel, int reply, List<tollgate.syntax.Proc> data, Scope scope) {
    List<Expr> arguments = lowering.expressions.lowerAll(data, scope);
    arguments.addFirst(new Expr.Var(reply));
    return send(at, channel, arguments, false, null, scope);
  }

  private Proc synchronous(SyncSend send, Scope scope) {
    int at = at(send);
    int reply = lowering.variables.add("the reply", at);
    Proc request = request(at, send.channel(), reply, send.data(), scope);
    Proc.Bind bind = Receives.bind(at, new Expr.Var(reply), List.of(Pattern.WILDCARD), false);
    Body then = new Body(List.of(), lower(send.then(), scope));
    Proc wait = new Proc.Receive(at, List.of(bind), false, Linear.ZERO, then, null);
    return Lowering.fresh(reply, new Proc.Par(List.of(request, wait)));
  }
}

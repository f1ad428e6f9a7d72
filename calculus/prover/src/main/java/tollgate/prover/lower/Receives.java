package tollgate.prover.lower;

import static tollgate.prover.lower.Lowering.at;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Body;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Linear;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Draft;
import tollgate.prover.lower.Scope.Caller;
import tollgate.syntax.Bind;
import tollgate.syntax.Bind.Arrow;
import tollgate.syntax.Name;
import tollgate.syntax.Proc.Receive;
import tollgate.syntax.Proc.Var;

/** Lowers {@code for} and {@code contract}. */
final class Receives {
  /**
   * One copy of a private contract.
   *
   * @param constants what every message to this copy has in some of its fields
   * @param lifted the variables that come as further fields
   */
  record Copy(int channel, Map<Integer, Data> constants, List<Integer> lifted) {}

  private final Lowering lowering;

  Receives(Lowering lowering) {
    this.lowering = lowering;
  }

  static Proc.Bind bind(int at, Expr channel, List<Pattern> patterns, boolean peek) {
    return new Proc.Bind(channel, Processes.plain(patterns.size(), at), patterns, peek);
  }

  Proc lower(Receive receive, Scope scope) {
    Bind first = receive.binds().getFirst();
    if (first.channel().proc() instanceof Var name
        && scope.find(name.name()) instanceof PrivateContract contract) {
      return contract.define(receive, scope);
    }
    SortedSet<Integer> arities = lowering.rewrites.arities(at(first.channel().at()));
    if (arities.size() <= 1 || first.arrow() != Arrow.REPEAT) {
      return new Join(receive, scope).lower(null, null);
    }
    List<Proc> contracts = new ArrayList<>();
    arities.forEach(arity -> contracts.add(new Join(receive, scope).lower(arity, null)));
    return new Proc.Par(contracts);
  }

  Proc copy(Receive receive, Copy copy, Scope scope) {
    return new Join(receive, scope).lower(null, copy);
  }

  /** One receive, while its binds are lowered. */
  private final class Join {
    private final Receive receive;
    private final Scope scope;
    private final Patterns patterns;

    /** What the binds' sugar puts around the body, and around the whole receive. */
    private final List<UnaryOperator<Proc>> aroundBody = new ArrayList<>();

    private final List<UnaryOperator<Proc>> aroundReceive = new ArrayList<>();

    Join(Receive receive, Scope scope) {
      this.receive = receive;
      this.scope = scope;
      this.patterns = new Patterns(lowering, scope);
    }

    Proc lower(@Nullable Integer firstArity, @Nullable Copy copy) {
      int at = at(receive);
      boolean persistent = receive.binds().getFirst().arrow() == Arrow.REPEAT;
      int anchor = lowering.variables.add("the caller", at);
      List<Proc.Bind> binds = new ArrayList<>();
      for (Bind bind : receive.binds()) {
        Expr channel = copy == null ? channel(bind) : new Expr.Var(copy.channel());
        binds.add(lower(bind, channel, binds.isEmpty() ? firstArity : null));
      }
      Scope inner = (persistent ? scope.repeated() : scope).calledBy(caller(binds, anchor));
      Map<Integer, Data> known = new HashMap<>();
      if (copy != null) {
        inner = specialize(copy, binds, inner, known);
      }
      int end = lowering.variables.count();
      Proc body = lowering.processes.lower(receive.body(), patterns.extend(inner, known));
      body = lowering.withHoisted(anchor, end, wrap(body, aroundBody));
      return wrap(
          new Proc.Receive(
              at, binds, persistent, Linear.ZERO, new Body(List.of(), body), deadline(persistent)),
          aroundReceive);
    }

    private Caller caller(List<Proc.Bind> binds, int anchor) {
      Integer forwarded = patterns.variable(Upgrades.CALLER);
      if (forwarded != null) {
        return new Caller(Caller.Rank.PUBLISHED, anchor, new Expr.Var(forwarded), at(receive));
      }
      if (binds.stream().map(Proc.Bind::channel).anyMatch(lowering.inputs::isPublished)) {
        return new Caller(Caller.Rank.PUBLISHED, anchor, null, at(receive));
      }
      boolean persistent = receive.binds().getFirst().arrow() == Arrow.REPEAT;
      return new Caller(
          persistent ? Caller.Rank.CONTRACT : Caller.Rank.ONE_SHOT, anchor, null, at(receive));
    }

    private Scope specialize(
        Copy copy, List<Proc.Bind> binds, Scope outer, Map<Integer, Data> known) {
      Proc.Bind bind = binds.getFirst();
      List<Pattern> fields = new ArrayList<>(bind.patterns());
      copy.constants()
          .forEach(
              (field, value) -> {
                if (field < fields.size()) {
                  Constants.match(fields.get(field), value, known);
                }
              });
      Scope inner = copy.constants().isEmpty() ? outer : outer.unrolling();
      for (int original : copy.lifted()) {
        int field =
            lowering.variables.add(
                lowering.variables.name(original), lowering.variables.at(original));
        fields.add(new Pattern.Bind(field));
        inner = inner.withCopy(field, lowering.variables);
      }
      binds.set(0, bind(at(receive), bind.channel(), fields, false));
      return inner;
    }

    private Proc.@Nullable Deadline deadline(boolean persistent) {
      if (receive.deadline() == null) {
        return null;
      }
      if (persistent) {
        throw Lowering.invalid(
            at(receive),
            "a contract has no deadline",
            "Send a timer, and `retire()` when it comes.");
      }
      return new Proc.Deadline(
          lowering.expressions.lower(receive.deadline().time(), scope),
          lowering.processes.lower(receive.deadline().otherwise(), scope));
    }

    /** {@code x <- c!?(v)} sends {@code c} a new name and {@code v}, and listens on that name. */
    private Expr channel(Bind bind) {
      if (bind.arrow() != Arrow.REQUEST) {
        return lowering.expressions.lower(bind.channel(), scope);
      }
      int at = at(bind.channel().at());
      int reply = lowering.variables.add("the reply", at);
      Proc request = lowering.processes.request(at, bind.channel(), reply, bind.request(), scope);
      aroundReceive.add(inner -> Lowering.fresh(reply, new Proc.Par(List.of(request, inner))));
      return new Expr.Var(reply);
    }

    private Proc.Bind lower(Bind bind, Expr channel, @Nullable Integer arity) {
      int at = at(bind.channel().at());
      List<Pattern> fields = new ArrayList<>();
      if (bind.arrow() == Arrow.ACKNOWLEDGE) {
        int reply = lowering.variables.add("the reply", at);
        fields.add(new Pattern.Bind(reply));
        Proc answer = Processes.send(at, new Expr.Var(reply), List.of(), false, null);
        aroundBody.add(body -> new Proc.Par(List.of(answer, body)));
      }
      for (Name formal : bind.formals().patterns()) {
        fields.add(patterns.lower(formal.proc()));
      }
      int arityMin = fields.size();
      if (bind.formals().rest() != null) {
        addRest(at, patterns.lower(bind.formals().rest()), fields, arity);
      }
      Proc.Bind lowered = bind(at, channel, fields, bind.arrow() == Arrow.PEEK);
      if (bind.formals().rest() != null) {
        lowering.variadic.put(lowered, new Draft.Variadic(at, arityMin));
      }
      return lowered;
    }

    /** A shape has one arity, so {@code ...@rest} is as many fields as its messages have. */
    private void addRest(int at, Pattern rest, List<Pattern> fields, @Nullable Integer chosen) {
      SortedSet<Integer> arities = lowering.rewrites.arities(at);
      if (chosen == null && arities.size() > 1) {
        throw Lowering.unsupported(
            at,
            "messages of " + arities + " fields reach this `...`, but one `for` takes one length",
            "Send the fields as one list.");
      }
      int arity = chosen != null ? chosen : arities.isEmpty() ? fields.size() : arities.first();
      List<Expr> items = new ArrayList<>();
      while (fields.size() < arity) {
        int field = lowering.variables.add("_", at);
        fields.add(new Pattern.Bind(field));
        items.add(new Expr.Var(field));
      }
      Expr list = new Expr.Apply(at, Op.LIST, items);
      aroundBody.add(body -> new Proc.Match(at, list, List.of(new Proc.Case(rest, body))));
    }

    private static Proc wrap(Proc proc, List<UnaryOperator<Proc>> wrappers) {
      Proc result = proc;
      for (UnaryOperator<Proc> wrapper : wrappers) {
        result = wrapper.apply(result);
      }
      return result;
    }
  }
}

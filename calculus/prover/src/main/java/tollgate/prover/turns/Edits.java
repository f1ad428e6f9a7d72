package tollgate.prover.turns;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Formula;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Terms;
import tollgate.prover.turns.Survey.Guard;
import tollgate.prover.turns.Survey.Sending;
import tollgate.prover.turns.Survey.Taking;

/** Collects the changes that countdowns make to a draft, and then makes them. */
final class Edits {
  /** In one branch, {@code left} is tested and {@code next} is one less. */
  private record Turn(Guard guard, int left, int next) {}

  private final Draft draft;
  private final IdentityHashMap<Proc.Bind, Integer> countdowns = new IdentityHashMap<>();
  private final IdentityHashMap<Proc.Send, List<Expr>> fields = new IdentityHashMap<>();
  private final IdentityHashMap<Proc, List<Turn>> turns = new IdentityHashMap<>();

  Edits(Draft draft) {
    this.draft = draft;
  }

  /** Gives each of a route's binds a variable for the countdown. */
  void count(List<Taking> takings) {
    takings.forEach(it -> countdowns.put(it.bind, draft.variables().addCountdown(it.receive.at())));
  }

  void takeTurn(Guard guard, Taking taking, List<Sending> sendings) {
    int next = draft.variables().addCountdown(guard.at);
    turns
        .computeIfAbsent(guard.choice, _ -> new ArrayList<>())
        .add(new Turn(guard, countdown(taking), next));
    sendings.forEach(it -> fieldsOf(it.send()).add(new Expr.Var(next)));
  }

  void keep(Sending sending) {
    Taking source = Objects.requireNonNull(sending.place().nearest(sending.route()));
    fieldsOf(sending.send()).add(new Expr.Var(countdown(source)));
  }

  void start(Sending sending, Formula turnsMax) {
    fieldsOf(sending.send()).add(draft.formulas().value(turnsMax, sending.send().at()));
  }

  void replace(Proc.Send send, int field, Formula value) {
    fieldsOf(send).set(field, draft.formulas().value(value, send.at()));
  }

  Draft apply() {
    return draft.withBody(edit(draft.body()));
  }

  private int countdown(Taking taking) {
    return Objects.requireNonNull(countdowns.get(taking.bind));
  }

  private List<Expr> fieldsOf(Proc.Send send) {
    return fields.computeIfAbsent(send, _ -> new ArrayList<>(send.arguments()));
  }

  private Proc edit(Proc proc) {
    if (proc instanceof Proc.Send it) {
      List<Expr> all = fields.getOrDefault(it, it.arguments());
      return new Proc.Send(
          it.at(), it.channel(), Shape.plain(all.size()), all, it.persistent(), it.timeMs());
    }
    List<Proc> children = new ArrayList<>(Terms.children(proc).stream().map(this::edit).toList());
    for (Turn turn : turns.getOrDefault(proc, List.of())) {
      children.set(turn.guard().branch, guarded(turn, children.get(turn.guard().branch)));
    }
    Proc edited = Terms.withChildren(proc, children);
    return edited instanceof Proc.Receive it
        ? new Proc.Receive(
            it.at(),
            it.binds().stream().map(this::edit).toList(),
            it.persistent(),
            it.reserve(),
            it.body(),
            it.deadline())
        : edited;
  }

  private Proc.Bind edit(Proc.Bind bind) {
    if (!countdowns.containsKey(bind)) {
      return bind;
    }
    List<Pattern> patterns = new ArrayList<>(bind.patterns());
    patterns.add(new Pattern.Bind(countdowns.get(bind)));
    return new Proc.Bind(bind.channel(), Shape.plain(patterns.size()), patterns, bind.peek());
  }

  private static Proc guarded(Turn turn, Proc branch) {
    int at = turn.guard().at;
    Proc.Case next = new Proc.Case(new Pattern.Bind(turn.next()), branch);
    return new Proc.If(
        at,
        apply(Op.GREATER, turn, 0),
        new Proc.Match(at, apply(Op.SUBTRACT, turn, 1), List.of(next)),
        Terms.unreachable(at));
  }

  private static Expr apply(Op op, Turn turn, long number) {
    return new Expr.Apply(
        turn.guard().at,
        op,
        List.of(new Expr.Var(turn.left()), new Expr.Const(new Data.Int(number))));
  }
}

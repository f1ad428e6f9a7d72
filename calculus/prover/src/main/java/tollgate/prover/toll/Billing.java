package tollgate.prover.toll;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort.Basic;
import tollgate.kernel.Steps;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.toll.Activation.Kind;

/** Splits a draft into activations, and writes the bill of each. */
final class Billing {
  private static final Pattern EMPTY_LIST =
      new Pattern.Compound(Pattern.Form.LIST, List.of(), null);

  final Draft draft;
  final Flow flow;
  final Routes routes;
  final Activation root = new Activation(Kind.ROOT, 0, null);

  /** Each comes before those inside it. */
  final List<Activation> activations = new ArrayList<>(List.of(root));

  private final IdentityHashMap<Object, Activation> bySite = new IdentityHashMap<>();

  Billing(Draft draft, Flow flow, Routes routes) {
    this.draft = draft;
    this.flow = flow;
    this.routes = routes;
    for (int parameter : draft.inputs()) {
      Basic sort = (Basic) draft.variables().declared(parameter);
      root.bind(parameter, new Estimate(sort, Size.ofInput(parameter)));
    }
    root.bills.add(new Path(root, Facts.NONE).bill(draft.body()));
    // A quote that nothing runs is only data, and need not pay for the quotes inside it.
    Set<Proc> running = flow.running(true);
    for (Activation activation : activations) {
      for (Charge.Run run : activation.runs) {
        if (running.contains(run.eval())) {
          flow.quotes(run.eval().code()).forEach(quote -> run.quotes().add(of(quote)));
        }
      }
    }
  }

  /** The activation of a receive, a funding slot or a quote. */
  Activation of(Object site) {
    return Objects.requireNonNull(bySite.get(site));
  }

  String fieldName(Route route, int field) {
    for (Proc.Bind bind : route.binds()) {
      for (int variable : Terms.wholeBinders(bind.patterns().get(field))) {
        return draft.variables().name(variable);
      }
    }
    return "#" + (field + 1);
  }

  String inputName(Activation activation, int input) {
    int message = Activation.message(input);
    return message < 0
        ? draft.variables().name(input)
        : fieldName(activation.messages.get(message).route(), Activation.field(input));
  }

  /** One path through an activation, with what its guards have shown so far. */
  private final class Path {
    private final Activation activation;
    private final List<Charge> charges = new ArrayList<>();
    private Facts facts;

    Path(Activation activation, Facts facts) {
      this.activation = activation;
      this.facts = facts;
    }

    Charge bill(Proc proc) {
      add(proc);
      return new Charge.All(charges);
    }

    private Path branch(Facts shown) {
      return new Path(activation, facts.and(shown));
    }

    private Path enter(Object site, Kind kind, int at) {
      Activation inner = new Activation(kind, at, activation);
      activations.add(inner);
      bySite.put(site, inner);
      return new Path(inner, Facts.NONE);
    }

    private void add(Proc proc) {
      List<Estimate> operands = Proc.operandsOf(proc).stream().map(this::evaluate).toList();
      switch (proc) {
        case Proc.Par par -> par.parts().forEach(this::add);
        case Proc.New fresh -> {
          step(draft.variables().at(fresh.slot()), Steps.NEW_NAME);
          add(fresh.body());
        }
        case Proc.Send send -> {
          step(send.at(), Steps.SEND);
          List<Estimate> fields = operands.subList(1, 1 + send.arguments().size());
          pay(new Charge.Toll(send, routes.of(send), fields, facts));
        }
        case Proc.Receive receive -> receive(receive);
        case Proc.If branch -> conditional(branch, operands.getFirst());
        case Proc.Match match -> match(match, operands.getFirst());
        case Proc.Split split ->
            choose(split.at(), List.of(alone(split.enough()), alone(split.tooFew())));
        case Proc.Try attempt -> {
          step(attempt.at(), Steps.BRANCH);
          charges.add(new Charge.Attempt(alone(attempt.attempt()), alone(attempt.otherwise())));
        }
        case Proc.Fund fund -> fund(fund);
        case Proc.Eval eval -> {
          step(eval.at(), Steps.EVAL);
          Charge.Run run = new Charge.Run(eval, new ArrayList<>(), routes.strangers().price(eval));
          activation.runs.add(run);
          charges.add(run);
        }
        case Proc.Deposit deposit -> step(deposit.at(), Steps.EFFECT);
        case Proc.Emit emit -> step(emit.at(), Steps.EFFECT);
        case Proc.Retire retire -> step(retire.at(), Steps.EFFECT);
      }
    }

    /** A countdown replaces the guards above it, which would only suggest a looser bound. */
    private void conditional(Proc.If branch, Estimate test) {
      boolean isCountdown =
          branch.condition() instanceof Expr.Apply apply
              && apply.op() == Op.GREATER
              && apply.operands().getFirst() instanceof Expr.Var left
              && draft.variables().isCountdown(left.slot());
      Path then = isCountdown ? new Path(activation, test.ifTrue()) : branch(test.ifTrue());
      choose(
          branch.at(),
          List.of(then.bill(branch.then()), branch(test.ifFalse()).bill(branch.otherwise())));
    }

    private Charge alone(Proc proc) {
      return branch(Facts.NONE).bill(proc);
    }

    private void step(int at, long count) {
      charges.add(new Charge.Steps(at, count));
    }

    private void choose(int at, List<Charge> alternatives) {
      step(at, Steps.BRANCH);
      charges.add(new Charge.OneOf(alternatives));
    }

    private void pay(Charge.Payment payment) {
      activation.payments.add(payment);
      charges.add(payment);
    }

    private void receive(Proc.Receive receive) {
      step(receive.at(), Steps.PARK);
      Path body =
          enter(receive, receive.persistent() ? Kind.CONTRACT : Kind.ONE_SHOT, receive.at());
      Activation inner = body.activation;
      for (Proc.Bind bind : receive.binds()) {
        int message = inner.take(routes.of(bind), bind.peek());
        for (int i = 0; i < bind.patterns().size(); i++) {
          body.bind(bind.patterns().get(i), inner.estimate(Activation.input(message, i)));
        }
      }
      body.step(receive.at(), Steps.COMMUNICATE);
      inner.bills.add(body.bill(receive.body().proc()));
      if (receive.deadline() != null) {
        Path late = new Path(inner, Facts.NONE);
        late.step(receive.at(), Steps.COMMUNICATE);
        inner.bills.add(late.bill(receive.deadline().otherwise()));
      }
      if (!receive.persistent()) {
        pay(new Charge.Reserve(activation, inner, facts));
      }
    }

    private void fund(Proc.Fund fund) {
      boolean isSigned =
          draft.draws().stream()
              .anyMatch(it -> it.variable() == fund.stack() && it.amount() == null);
      Path body = enter(fund, isSigned ? Kind.SIGNED : Kind.FUNDED, fund.at());
      body.activation.bills.add(body.bill(fund.body().proc()));
      choose(fund.at(), List.of(alone(fund.otherwise())));
    }

    private void match(Proc.Match match, Estimate target) {
      List<Charge> alternatives = new ArrayList<>();
      Facts ofTheRest = Facts.NONE;
      for (Proc.Case each : match.cases()) {
        Path path = branch(ofTheRest);
        path.bind(each.pattern(), target);
        alternatives.add(path.bill(each.body()));
        if (each.pattern() instanceof Pattern.Literal(Data.Bool(boolean value))) {
          ofTheRest = ofTheRest.and(value ? target.ifFalse() : target.ifTrue());
        } else if (each.pattern() instanceof Pattern.Literal(Data literal)) {
          ofTheRest = ofTheRest.and(target.differsFrom(Estimate.of(literal)));
        } else if (each.pattern().equals(EMPTY_LIST)) {
          ofTheRest = ofTheRest.and(target.differsFrom(Estimate.of(new Data.ListOf(List.of()))));
        }
      }
      choose(match.at(), alternatives);
    }

    private void bind(Pattern pattern, Estimate value) {
      switch (pattern) {
        case Pattern.Bind bind -> activation.bind(bind.slot(), value);
        case Pattern.And both -> {
          bind(both.left(), value);
          bind(both.right(), value);
        }
        case Pattern.Literal(Data.Bool(boolean truth)) ->
            facts = facts.and(truth ? value.ifTrue() : value.ifFalse());
        case Pattern.Compound compound -> {
          compound.items().forEach(item -> bind(item, Estimate.UNKNOWN));
          Estimate rest = rest(compound, value);
          facts = facts.and(Facts.notNegative(rest.size()));
          if (compound.rest() != null) {
            bind(compound.rest(), rest);
          }
        }
        default -> {}
      }
    }

    private static Estimate rest(Pattern.Compound pattern, Estimate whole) {
      int items = pattern.items().size();
      return switch (pattern.form()) {
        case LIST -> new Estimate(Basic.LIST, Size.plus(whole.size(), -items));
        case SET -> new Estimate(Basic.SET, Size.plus(whole.size(), -items));
        case MAP -> new Estimate(Basic.MAP, Size.plus(whole.size(), -items / 2));
        default -> Estimate.UNKNOWN;
      };
    }

    private Estimate evaluate(Expr expr) {
      return switch (expr) {
        case Expr.Var variable -> activation.estimate(variable.slot());
        case Expr.Const constant -> Estimate.of(constant.value());
        case Expr.Apply apply -> {
          Op op = flow.op(apply);
          step(apply.at(), Steps.primitiveMax(op));
          yield Estimate.of(op, apply.operands().stream().map(this::evaluate).toList(), facts);
        }
        case Expr.Matches matches -> {
          step(matches.at(), Steps.BRANCH);
          evaluate(matches.target());
          yield Estimate.UNKNOWN;
        }
        case Expr.Quote quote -> {
          step(quote.at(), Steps.QUOTE);
          Path body = enter(quote, Kind.QUOTE, quote.at());
          body.activation.bills.add(body.bill(quote.body().proc()));
          yield Estimate.UNKNOWN;
        }
      };
    }
  }
}

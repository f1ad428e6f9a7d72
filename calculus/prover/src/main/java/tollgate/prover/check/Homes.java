package tollgate.prover.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Balances;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Value;

/** Whose the tokens in each stack are, found by going over the program until nothing changes. */
final class Homes {
  sealed interface Home {}

  /** No tokens. */
  private record Empty() implements Home {}

  /** One party's: the one with this address, or the one who paid this stack. */
  private record One(Expr party) implements Home {}

  /** Of a message's field: the party's whose address is in another field. */
  private record Keyed(int field) implements Home {}

  /** Of a message's field: one party's in each message. */
  private record Each() implements Home {}

  /** Several parties', each with the tokens that it has not taken out. */
  private record Pool() implements Home {}

  /** A piece of a pool, with no telling whose tokens it got. */
  record Piece(int splitAt) implements Home {}

  /** A variable that holds a {@link Piece}, and the code that must move it. */
  record Holder(int variable, Proc scope, Piece piece) {}

  /** A send of a {@link Piece}. */
  record Carrier(Proc.Send send, Piece piece) {}

  /** A send of a whole pool. */
  record Passing(Proc.Send send, int field) {}

  private record Field(Route route, int index) {}

  private static final Home EMPTY = new Empty();
  private static final Expr NAMELESS = new Expr.Var(-1);
  private static final Expr DEPLOYER = new Expr.Apply(Position.NONE, Op.DEPLOYER, List.of());

  final List<Holder> holders = new ArrayList<>();

  final List<Carrier> carriers = new ArrayList<>();

  final List<Passing> passings = new ArrayList<>();

  /** The sends of a stack that may be another party's each time. */
  final List<Proc.Send> forwardings = new ArrayList<>();

  /** A piece that goes home where it stands: under a wildcard, or as a funding slot's change. */
  @Nullable Piece dropped;

  private final Flow flow;
  private final Routes routes;
  private final Balances balances;
  private final Publishers publishers;
  private final Map<Integer, Home> variables = new HashMap<>();
  private final Map<Field, Home> fields = new HashMap<>();
  private boolean hasChanged = true;

  Homes(Flow flow, Routes routes, Publishers publishers) {
    this.publishers = publishers;
    this.flow = flow;
    this.routes = routes;
    this.balances = new Balances(flow, routes);
    // Those who sign a deployment have agreed to the order in which it joins their tokens.
    flow.draft().draws().forEach(draw -> variables.put(draw.variable(), new One(DEPLOYER)));
    while (hasChanged) {
      hasChanged = false;
      holders.clear();
      carriers.clear();
      passings.clear();
      forwardings.clear();
      walk(flow.draft().body());
    }
  }

  /** Whether the program may send several parties' tokens in a field. */
  boolean isPooled(Route route, int field) {
    Home home = fields.get(new Field(route, field));
    return home instanceof Pool || home instanceof Piece;
  }

  /** Whether a stack may be joined from any number of payments, with different homes. */
  boolean mayHaveManyHomes(Expr stack) {
    boolean isRehomed =
        flow.nesting().resolve(stack) instanceof Expr.Apply made && made.op() == Op.STACK_REHOME;
    Home home = of(stack);
    return !(isRehomed || home instanceof Empty || (home instanceof One it && isFixed(it.party())));
  }

  private void walk(Proc proc) {
    for (Expr operand : Proc.operandsOf(proc)) {
      Terms.forEachPart(
          operand,
          part -> {
            if (part instanceof Expr.Quote quote) {
              walk(quote.body().proc());
            }
          });
    }
    switch (proc) {
      case Proc.Send send -> send(send);
      case Proc.Receive receive -> receive.binds().forEach(bind -> take(bind, receive));
      case Proc.Match match -> {
        Home home = of(match.target());
        match.cases().forEach(each -> bind(each.pattern(), home, each.body()));
      }
      case Proc.Fund fund when of(new Expr.Var(fund.stack())) instanceof Piece piece ->
          dropped = piece;
      case Proc.Fund fund when of(new Expr.Var(fund.stack())) instanceof Pool ->
          dropped = new Piece(fund.at());
      case Proc.Split split -> {
        split(split);
        return;
      }
      default -> {}
    }
    Terms.children(proc).forEach(this::walk);
  }

  private void split(Proc.Split split) {
    Home whole = of(split.stack());
    Home piece =
        whole instanceof Pool && !balances.tellWhose(split) ? new Piece(split.at()) : whole;
    hold(split.slot(), piece, split.enough());
    hold(split.slot() + 1, piece, split.enough());
    walk(split.enough());
    if (balances.mayRunShort(split) && !isTheOnlySplitEver(split)) {
      hold(split.slot(), whole, split.tooFew());
    } else {
      variables.put(split.slot(), whole instanceof Piece ? EMPTY : whole);
    }
    walk(split.tooFew());
  }

  /** Then nothing has been split before it. */
  private boolean isTheOnlySplitEver(Proc.Split split) {
    return flow.procs.stream().filter(Proc.Split.class::isInstance).count() == 1
        && flow.nesting().around(split).stream().allMatch(it -> it.quote() == null)
        && flow.nesting().takers(split).stream().noneMatch(Proc.Receive::persistent);
  }

  private void send(Proc.Send send) {
    Route route = routes.of(send);
    for (int i = 0; i < send.arguments().size(); i++) {
      Home home = of(send.arguments().get(i));
      if (home instanceof One(Expr party) && !isFixed(party)) {
        int key = party instanceof Expr.Var ? send.arguments().indexOf(party) : -1;
        home = key < 0 || key == i ? new Each() : new Keyed(key);
      }
      if (home instanceof Each || home instanceof Keyed) {
        forwardings.add(send);
      }
      if (home instanceof Piece piece) {
        carriers.add(new Carrier(send, piece));
      } else if (home instanceof Pool) {
        passings.add(new Passing(send, i));
      }
      Home before = fields.getOrDefault(new Field(route, i), EMPTY);
      Home after = either(before, home, new Each());
      fields.put(new Field(route, i), after);
      hasChanged |= !after.equals(before);
    }
  }

  private void take(Proc.Bind bind, Proc.Receive receive) {
    Route route = routes.of(bind);
    for (int i = 0; i < route.arity(); i++) {
      if (route.sort(i) != Sort.Basic.STACK) {
        continue;
      }
      Pattern pattern = bind.patterns().get(i);
      Home home = fields.getOrDefault(new Field(route, i), EMPTY);
      if (mayKeep(flow, true, route, i, publishers)) {
        home = new Pool();
      } else if (!routes.isClosed(route) && !(home instanceof Pool || home instanceof Piece)) {
        Expr caller = balances.callerOf(receive);
        home = new One(caller == null ? valueOf(pattern) : caller);
      } else if (home instanceof Keyed(int key)
          && !valueOf(bind.patterns().get(key)).equals(NAMELESS)) {
        home = new One(valueOf(bind.patterns().get(key)));
      } else if (home instanceof Keyed || home instanceof Each) {
        home = new One(valueOf(pattern));
      }
      bind(pattern, home, receive.body().proc());
    }
  }

  private void bind(Pattern pattern, Home home, Proc scope) {
    if (Terms.wholeBinders(pattern).isEmpty() && home instanceof Piece piece) {
      dropped = piece;
    }
    Terms.wholeBinders(pattern).forEach(variable -> hold(variable, home, scope));
  }

  private void hold(int variable, Home home, Proc scope) {
    variables.put(variable, home);
    if (home instanceof Piece piece) {
      holders.add(new Holder(variable, scope, piece));
    }
  }

  private Home of(Expr expr) {
    return switch (expr) {
      case Expr.Var variable -> variables.getOrDefault(variable.slot(), EMPTY);
      case Expr.Apply(_, Op op, List<Expr> operands) when op == Op.STACK_JOIN ->
          either(of(operands.get(0)), of(operands.get(1)), new Pool());
      case Expr.Apply(_, Op op, List<Expr> operands) when op == Op.STACK_REHOME ->
          new One(
              operands.get(1) instanceof Expr.Apply home && home.op() == Op.DEPLOYER
                  ? DEPLOYER
                  : operands.get(1));
      default -> EMPTY;
    };
  }

  private static Home either(Home one, Home other, Home ifTwoParties) {
    if (one instanceof Piece || other instanceof Empty || one.equals(other)) {
      return one;
    }
    if (other instanceof Piece || one instanceof Empty) {
      return other;
    }
    return one instanceof Pool || other instanceof Pool ? new Pool() : ifTwoParties;
  }

  /** Whether an address is the same wherever and whenever it is worked out. */
  private boolean isFixed(Expr party) {
    return party.equals(DEPLOYER)
        || party instanceof Expr.Const
        || (party instanceof Expr.Var(int slot)
            && (flow.draft().inputs().contains(slot) || flow.draft().purses().contains(slot)));
  }

  /** What a pattern matched. */
  private static Expr valueOf(Pattern pattern) {
    return switch (pattern) {
      case Pattern.Same same -> new Expr.Var(same.slot());
      case Pattern.Literal literal -> new Expr.Const(literal.value());
      default ->
          Terms.wholeBinders(pattern).stream()
              .<Expr>map(Expr.Var::new)
              .findFirst()
              .orElse(NAMELESS);
    };
  }

  /**
   * Whether the first version may use a kept route's field for pools, or else for single stacks.
   */
  static boolean mayKeep(Flow flow, boolean pools, Route route, int field, Publishers publishers) {
    for (Value name : route.channels) {
      Integer keeper = flow.successions().keeperOf(name);
      if (keeper != null && name instanceof Value.Foreign handed) {
        var place = new Publisher.KeptField(handed.origin().field(), route.arity(), field);
        if (publishers.mayBe(keeper, it -> it.keepsSingleStacks(place) != pools)) {
          return true;
        }
      }
    }
    return false;
  }
}

package tollgate.prover.flow;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Origins.Site;

/**
 * Finds the splits for which the machine knows whose tokens to take. Their pool lies in one message
 * with a map of balances, whose entries change only as their own party pays in or is paid out.
 *
 * <p>The machine takes for the books the first map in which the activation found a balance that
 * covers the amount, and gives away that party's tokens. So it must be shown that this is the map
 * beside the pool. Where the amount may be more than the balance, the prover adds a look-up that
 * does cover it. The {@link Books} say whether that is safe for the other parties.
 */
@SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
public final class Balances {
  /** How many look-ups of an activation the machine keeps. */
  private static final int LOOK_UPS_MAX = 16;

  /** A variable that holds a field of a message. */
  private record Taken(Proc.Receive receive, Proc.Bind bind, int field) {}

  private final Flow flow;
  private final Routes routes;
  private final Books entries;
  private final Map<Expr, Taken> taken = new HashMap<>();

  private final Map<Expr, Proc.Split> rests = new HashMap<>();

  /** The look-ups that each split's activation may have made by then, in order. */
  private final IdentityHashMap<Proc.Split, List<Expr.Apply>> lookUps = new IdentityHashMap<>();

  public Balances(Flow flow, Routes routes) {
    this.flow = flow;
    this.routes = routes;
    this.entries = new Books(flow, routes);
    note(flow.draft.body(), new ArrayList<>());
  }

  /** The flow of a program whose every split of a kept pool names its books. */
  public static Flow stated(Flow flow) {
    if (flow.procs.stream().noneMatch(Proc.Split.class::isInstance)) {
      return flow;
    }
    Balances balances = new Balances(flow, Routes.of(flow, false));
    return flow.procs.stream().noneMatch(balances::needsStating)
        ? flow
        : Flow.of(flow.draft.withBody(Terms.rewrite(flow.draft.body(), balances::state)));
  }

  private boolean needsStating(Proc proc) {
    return proc instanceof Proc.Split split
        && isKeptInStep(split)
        && !findsTheBooks(split)
        && looksUpOnlyTheBooks(split, 0);
  }

  /** {@code let n <- amount in match books.set(who, n).get(who) { _ => split pool at n ... }}. */
  private Proc state(Proc was, Proc is) {
    if (!needsStating(was) || !(is instanceof Proc.Split split)) {
      return is;
    }
    int at = split.at();
    List<Expr> lookUp = Objects.requireNonNull(onlyParty((Proc.Split) was)).operands();
    int amount = flow.draft.variables().add("the amount", at);
    Expr books =
        new Expr.Apply(at, Op.PUT, List.of(lookUp.get(0), lookUp.get(1), new Expr.Var(amount)));
    Proc rest = Terms.withOperands(split, List.of(split.stack(), new Expr.Var(amount)));
    Expr found = new Expr.Apply(at, Op.GET, List.of(books, lookUp.get(1)));
    return Terms.let(
        at,
        split.amount(),
        amount,
        new Proc.Match(at, found, List.of(new Proc.Case(Pattern.WILDCARD, rest))));
  }

  /** The variable that holds a receive's caller, if it asks for that and has no other payer. */
  public @Nullable Expr callerOf(Proc.Receive receive) {
    List<Expr> found = new ArrayList<>();
    Terms.forEachInActivation(
        receive.body().proc(),
        proc -> {
          if (proc instanceof Proc.Match match && flow.trust.isCaller(match.target())) {
            Terms.bound(match).forEach(variable -> found.add(new Expr.Var(variable)));
          }
        });
    boolean hasOneSender =
        receive.binds().stream().filter(it -> !routes.isClosed(routes.of(it))).count() <= 1;
    return found.isEmpty() || !hasOneSender ? null : found.getFirst();
  }

  public boolean mayRunShort(Proc.Split split) {
    return entries.mayRunShort(split);
  }

  public boolean tellWhose(Proc.Split split) {
    return isKeptInStep(split) && findsTheBooks(split);
  }

  private boolean findsTheBooks(Proc.Split split) {
    List<Expr.Apply> made = Objects.requireNonNull(lookUps.get(split));
    boolean isStated =
        made.getLast().operands().getFirst() instanceof Expr.Apply(_, Op op, List<Expr> entry)
            && op == Op.PUT
            && entry.equals(
                List.of(
                    made.getFirst().operands().get(0),
                    made.getFirst().operands().get(1),
                    split.amount()));
    if (isStated) {
      return made.size() <= LOOK_UPS_MAX && looksUpOnlyTheBooks(split, 1);
    }
    // Those before the one that covers it may be in branches that were not taken.
    for (Expr.Apply lookUp : made.subList(0, Math.min(made.size(), LOOK_UPS_MAX))) {
      if (!lookUp.operands().getFirst().equals(made.getFirst().operands().getFirst())) {
        return false;
      }
      if (ownTokensIn(split).stream()
          .anyMatch(it -> it.lookUp() == lookUp && it.column() == Books.WHOLE)) {
        return true;
      }
    }
    return false;
  }

  private boolean looksUpOnlyTheBooks(Proc.Split split, int butTheLast) {
    List<Expr.Apply> made = Objects.requireNonNull(lookUps.get(split));
    return made.subList(0, made.size() - butTheLast).stream()
            .map(it -> it.operands().getFirst())
            .distinct()
            .count()
        == 1;
  }

  /** The balances which show that a split takes no more than its party's own tokens. */
  private List<Books.Balance> ownTokensIn(Proc.Split split) {
    List<Books.Write> writes = Objects.requireNonNull(writesBeside(split));
    List<Expr> asked = Objects.requireNonNull(onlyParty(split)).operands().subList(0, 2);
    return entries.covering(split).stream()
        .filter(it -> it.lookUp().operands().subList(0, 2).equals(asked))
        .filter(
            it -> writes.stream().allMatch(write -> entries.neverOverstates(write, it.column())))
        .toList();
  }

  /** The machine gives away the rest, and not the part, if it sees only the part kept. */
  private boolean mayGiveRest(Proc.Split split) {
    Expr part = new Expr.Var(split.slot());
    Expr rest = new Expr.Var(split.slot() + 1);
    List<Proc> inside = new ArrayList<>();
    Terms.forEachProc(split.enough(), inside::add);
    List<Expr> paid = new ArrayList<>();
    List<Expr> passedOn = new ArrayList<>();
    for (Proc proc : inside) {
      if (proc instanceof Proc.Deposit deposit) {
        paid.add(resolve(deposit.stack()));
      } else if (proc instanceof Proc.Send send) {
        send.arguments().forEach(it -> passedOn.add(resolve(it)));
      }
      for (Expr each : Terms.parts(proc)) {
        if (each instanceof Expr.Apply apply && apply.op() != Op.STACK_COUNT) {
          apply.operands().forEach(it -> passedOn.add(resolve(it)));
        }
      }
    }
    boolean isPartUsed = inside.stream().anyMatch(it -> Terms.uses(it).contains(split.slot()));
    return paid.contains(rest) || !(passedOn.contains(rest) || paid.contains(part) || !isPartUsed);
  }

  private boolean isKeptInStep(Proc.Split split) {
    List<Books.Write> writes = writesBeside(split);
    if (writes == null || mayGiveRest(split)) {
      return false;
    }
    // The machine fills the part with the party's tokens, so the part must be that party's share.
    boolean isItsShare =
        entries.growsFromBalance(split.amount())
            || writes.stream().anyMatch(it -> it.paidOut() == split);
    return !ownTokensIn(split).isEmpty()
        || (isItsShare && writes.stream().allMatch(entries::countsTokens));
  }

  /** All that change an entry, or null if one may change but as its party pays or is paid. */
  private @Nullable List<Books.Write> writesBeside(Proc.Split split) {
    Taken pool = taken.get(variableOf(split.stack()));
    Expr.Apply lookUp = onlyParty(split);
    Taken books = lookUp == null ? null : taken.get(lookUp.operands().getFirst());
    if (pool == null || books == null || !routes.of(books.bind()).equals(routes.of(pool.bind()))) {
      return null;
    }
    Route route = routes.of(pool.bind());
    List<Books.Write> writes = new ArrayList<>();
    // An upgrade gets each payment from its first version, so the machine cannot tell who paid.
    return routes.isClosed(route)
            && flow.successions().upgraded.isEmpty()
            && route.sends.stream().allMatch(send -> keepsThemInStep(send, books, pool, writes))
        ? writes
        : null;
  }

  private boolean keepsThemInStep(
      Proc.Send send, Taken booksField, Taken poolField, List<Books.Write> writes) {
    Expr books = resolve(send.arguments().get(booksField.field()));
    Expr pool = resolve(send.arguments().get(poolField.field()));
    if (!(books instanceof Expr.Apply write && (write.op() == Op.PUT || write.op() == Op.DELETE))) {
      boolean isNew = books instanceof Expr.Const(Data.MapOf map) && map.entries().isEmpty();
      // Tokens may come in that are owed to no one, such as a reserve for interest.
      return isNew
          || (isFrom(booksField, books) && (isFrom(poolField, pool) || isWholeOrJoin(pool, send)));
    }
    Expr party = write.operands().get(1);
    Proc.Split split = rests.get(pool);
    Expr.Apply lookUp = split == null ? null : onlyParty(split);
    Proc.Split paidOut = lookUp != null && lookUp.operands().get(1).equals(party) ? split : null;
    Expr paidIn = paymentIn(pool, party);
    writes.add(new Books.Write(new Site(write, send), paidIn, paidOut));
    return isFrom(booksField, resolve(write.operands().getFirst()))
        && (paidIn != null || paidOut != null);
  }

  /** The stack that a party is paying into a pool. */
  private @Nullable Expr paymentIn(Expr pool, Expr party) {
    if (pool instanceof Expr.Apply join && join.op() == Op.STACK_JOIN) {
      for (Expr operand : join.operands()) {
        Taken payment = taken.get(variableOf(operand));
        if (payment != null && party.equals(callerOf(payment.receive()))) {
          return resolve(operand);
        }
      }
    }
    return null;
  }

  private boolean isFrom(Taken field, Expr variable) {
    Taken other = taken.get(variable);
    return other != null
        && other.field() == field.field()
        && routes.of(other.bind()).equals(routes.of(field.bind()));
  }

  private boolean isWholeOrJoin(Expr pool, Proc.Send send) {
    return pool instanceof Expr.Var(int slot)
        ? flow.nesting().around(send).stream()
            .anyMatch(
                it ->
                    it.branch() == 1
                        && it.around() instanceof Proc.Split tooFew
                        && tooFew.slot() == slot)
        : pool instanceof Expr.Apply join && join.op() == Op.STACK_JOIN;
  }

  /** The first look-up before a split, if all of them are for one party. */
  private Expr.@Nullable Apply onlyParty(Proc.Split split) {
    List<Expr.Apply> made = lookUps.getOrDefault(split, List.of());
    Set<Expr> keys = new HashSet<>();
    made.forEach(lookUp -> keys.add(lookUp.operands().get(1)));
    return keys.size() == 1 && keys.iterator().next() instanceof Expr.Var ? made.getFirst() : null;
  }

  private Expr resolve(Expr expr) {
    return flow.nesting().resolve(expr);
  }

  private @Nullable Expr variableOf(Expr expr) {
    return resolve(expr) instanceof Expr.Var variable ? variable : null;
  }

  /** Adds the look-ups that a process may make in its own activation. */
  private void note(Proc proc, List<Expr.Apply> made) {
    for (Expr part : Terms.parts(proc)) {
      if (part instanceof Expr.Apply get
          && (get.op() == Op.GET || get.op() == Op.GET_OR_ELSE)
          && flow.mayBe(get.operands().get(1), Kind.ADDRESS)) {
        made.add(get);
      }
    }
    if (proc instanceof Proc.Split split) {
      lookUps.put(split, List.copyOf(made));
      rests.put(new Expr.Var(split.slot() + 1), split);
    } else if (proc instanceof Proc.Receive receive) {
      receive.binds().forEach(bind -> noteFields(receive, bind));
    }
    List<Proc> children = Terms.children(proc);
    List<Expr.Apply> before = List.copyOf(made);
    for (int i = 0; i < children.size(); i++) {
      if (proc instanceof Proc.Receive || (proc instanceof Proc.Fund && i == 0)) {
        note(children.get(i), new ArrayList<>());
      } else if (proc instanceof Proc.Par || proc instanceof Proc.Try) {
        note(children.get(i), made);
      } else {
        List<Expr.Apply> branch = new ArrayList<>(before);
        note(children.get(i), branch);
        made.addAll(branch.subList(before.size(), branch.size()));
      }
    }
  }

  private void noteFields(Proc.Receive receive, Proc.Bind bind) {
    List<Pattern> patterns = bind.patterns();
    for (int field = 0; field < patterns.size(); field++) {
      for (int variable : Terms.wholeBinders(patterns.get(field))) {
        taken.put(new Expr.Var(variable), new Taken(receive, bind, field));
      }
    }
  }
}

package tollgate.prover.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.prover.check.Hazards.Hazard;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Kind;
import tollgate.prover.flow.Lookups;
import tollgate.prover.flow.Numbers;
import tollgate.prover.flow.Origins;
import tollgate.prover.flow.Origins.Site;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Store;
import tollgate.prover.flow.Value;

/**
 * The faults that depend on what a value is, and not only on its type. Any value that the
 * deployment alone does not give is taken to be a caller's choice: a count, a length, a key, or
 * what is in the state. Each such operation is in doubt until it is shown to succeed.
 */
final class Doubts {
  static final Set<Op> ARITHMETIC = Set.of(Op.ADD, Op.SUBTRACT, Op.MULTIPLY, Op.DIVIDE, Op.NEGATE);
  private static final String OVERFLOWS = "may make it overflow";
  private static final Expr NIL = new Expr.Const(Data.NIL);

  private final Flow flow;
  private final Nesting nesting;
  private final Hazards hazards;
  private final Routes routes;
  private final Origins origins;
  private final Numbers numbers;

  Doubts(Flow flow, Routes routes, Hazards hazards, Origins origins) {
    this(flow, routes, hazards, origins, new Numbers(flow, origins));
  }

  Doubts(Flow flow, Routes routes, Hazards hazards, Origins origins, Numbers numbers) {
    this.routes = routes;
    this.flow = flow;
    this.nesting = flow.nesting();
    this.hazards = hazards;
    this.origins = origins;
    this.numbers = numbers;
  }

  /** The doubts about what a process does itself. */
  Stream<Hazard> of(Proc proc) {
    if (proc instanceof Proc.Emit emit
        && flow.within(List.of(emit.value())).stream()
            .anyMatch(
                it ->
                    it.kind() == Kind.NAME
                        || (it instanceof Value.Code code && code.isProcess()))) {
      return doubt(
          emit.at(),
          new Site(emit.value(), proc),
          "may hold a stack, a name or a process, which no event can")
          .stream();
    }
    return Stream.concat(
        hazards.needsOf(proc).stream().flatMap(it -> of(it, proc).stream()),
        Terms.parts(proc).stream()
            .flatMap(
                it ->
                    it instanceof Expr.Apply apply
                        ? of(apply, new Site(it, proc)).stream()
                            .map(
                                doubt ->
                                    divides(apply)
                                        ? doubt
                                        : new Hazard(doubt.at(), apply, doubt.how()))
                        : Stream.empty()));
  }

  static boolean isOverflow(Hazard doubt) {
    return doubt.how().endsWith(OVERFLOWS);
  }

  /** Only then does one operand alone decide whether it faults. */
  private static boolean divides(Expr.Apply apply) {
    return apply.op() == Op.DIVIDE || apply.op() == Op.REMAINDER;
  }

  private Optional<Hazard> of(Hazards.Need need, Proc proc) {
    Site operand = new Site(need.operand(), proc);
    if (!need.kinds().contains(Kind.NIL) && mayBeMissing(operand)) {
      return doubt(need.at(), operand, "may be Nil, for a key that is not in its map");
    }
    if (mayBeOtherThan(need.kinds(), operand, false)
        || mayBeOtherThan(need.kinds(), operand, true)) {
      return doubt(need.at(), operand, "may be of the wrong type");
    }
    return ofItsSign(need, proc);
  }

  private Optional<Hazard> ofItsSign(Hazards.Need need, Proc proc) {
    Site operand = new Site(need.operand(), proc);
    boolean isShown = !need.kinds().equals(List.of(Kind.NAT)) || numbers.isNatural(operand);
    return unless(isShown, need.at(), operand, "may be negative");
  }

  /** No default, so that a new primitive must be placed here. */
  private Optional<Hazard> of(Expr.Apply apply, Site site) {
    int at = apply.at();
    if (apply.operands().isEmpty() || flow.trust.isFixed(apply)) {
      return Optional.empty();
    }
    Site first = site.operand(0);
    Site last = site.operand(apply.operands().size() - 1);
    return switch (flow.op(apply)) {
      case DIVIDE, REMAINDER -> unless(numbers.isNotZero(last), at, last, "may be 0");
      case ADD -> unless(!comesFrom(first, site) || !comesFrom(last, site), at, first, OVERFLOWS);
      case MULTIPLY ->
          unless(
              (origins.isOneOfFixed(first) || origins.isOneOfFixed(last))
                  && !comesFrom(first, site)
                  && !comesFrom(last, site),
              at,
              first,
              OVERFLOWS);
      case SUBTRACT, NEGATE ->
          unless(
              (!(hazards.isCallers(first.expr()) || hazards.isCallers(last.expr()))
                      || numbers.isNatural(first))
                  && (apply.op() == Op.NEGATE
                      || !comesFrom(first, site)
                      || !comesFrom(last, site)
                      || numbers.isNatural(site)),
              at,
              first,
              OVERFLOWS);
      case NTH -> unless(isInRange(first, last), at, last, "may put the index out of range");
      case SLICE ->
          unless(
              !flow.mayBe(first.expr(), Kind.TEXT)
                  || IntStream.range(0, 3).allMatch(i -> origins.isFixed(site.operand(i))),
              at,
              first,
              "may be cut in the middle of a character");
      case TAKE -> unless(numbers.isNatural(last), at, last, "may be negative");
      case INTERPOLATE ->
          unless(origins.isFixed(first), at, first, "may be malformed")
              .or(
                  () ->
                      unless(
                          hazards.canBeWritten(last.expr()),
                          at,
                          last,
                          "may hold what is no String, Int, Bool or Uri"));
      case HEX_TO_BYTES -> unless(origins.isFixed(first), at, first, "may be malformed");
      case TO_MAP ->
          unless(origins.isFixed(first) && mayBePairs(first), at, first, "may be malformed");
      case VIEW -> doubt(at, first, "may have ended, or its view may abort");
      case LOOKUP ->
          unless(
              flow.isWithin(first.expr(), Kind.URI)
                  || (origins.isFixed(first) && flow.mayBe(first.expr(), Kind.URI)),
              at,
              first,
              "may not be a URI");
      // These fault only on a type or a size: see Hazards and Sizes.
      case LESS,
          LESS_OR_EQUAL,
          GREATER,
          GREATER_OR_EQUAL,
          EQUAL,
          NOT_EQUAL,
          NOT,
          AND,
          OR,
          LIST,
          TUPLE,
          SET,
          MAP,
          CONCAT,
          LENGTH,
          CONTAINS,
          GET,
          GET_OR_ELSE,
          PUT,
          INSERT,
          DELETE,
          UNION,
          DIFF,
          KEYS,
          TO_LIST,
          TO_SET,
          TO_BYTE_ARRAY,
          BYTES_TO_HEX,
          TO_UTF8_BYTES,
          TO_TEXT,
          BUNDLE,
          BUNDLE_SEND,
          BUNDLE_RECEIVE,
          BUNDLE_NONE,
          STACK_EMPTY,
          STACK_COUNT,
          STACK_JOIN,
          STACK_REHOME,
          SHA_256,
          KECCAK_256,
          BLAKE2B_256,
          VERIFY_ED25519,
          VERIFY_SECP256K1,
          STDOUT,
          STDERR,
          NOW,
          HEIGHT,
          DEPLOYER,
          DEPLOYER_ID,
          DEPLOYMENT_ID,
          SIGNERS,
          CALLER,
          REGISTER ->
          Optional.empty();
    };
  }

  private boolean mayBePairs(Site collection) {
    return flow.values(collection.expr()).stream()
        .filter(it -> it.kind() != Kind.MAP)
        .flatMap(it -> Store.items(it).stream())
        .allMatch(it -> it.mayBe(Kind.TUPLE));
  }

  /** Whether a value may be what {@code get} gave for a caller's key, with no test for that. */
  private boolean mayBeMissing(Site site) {
    return origins
        .of(site, it -> numbers.isTestedAgainst(it, Op.NOT_EQUAL, NIL) || isNarrowed(it))
        .stream()
        .anyMatch(
            it ->
                it.expr() instanceof Expr.Apply get
                    && get.op() == Op.GET
                    && Lookups.of(flow, origins, it).mayBeMissing()
                    && !isThere(it.operand(0), get.operands().get(1), site.proc()));
  }

  /** Looks for Nil, which a test can rule out, or else for any other value of the wrong kind. */
  private boolean mayBeOtherThan(List<Kind> kinds, Site site, boolean seeksNil) {
    Predicate<Value> fits =
        value ->
            value.kind() == Kind.ANY
                || seeksNil != (value.kind() == Kind.NIL)
                || kinds.stream()
                    .anyMatch(it -> value.kind().isWithin(it == Kind.NAT ? Kind.INT : it));
    Predicate<Site> isSettled =
        it ->
            flow.valuesOrLiteral(it.expr()).stream().allMatch(fits)
                || (seeksNil && numbers.isTestedAgainst(it, Op.NOT_EQUAL, NIL));
    Set<Expr> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Deque<Site> due = new ArrayDeque<>(origins.of(site, isSettled)); !due.isEmpty(); ) {
      Site origin = due.remove();
      if (origin.expr() instanceof Expr.Apply it
          && (it.op() == Op.GET || it.op() == Op.GET_OR_ELSE)) {
        Lookups.Found found = Lookups.of(flow, origins, origin);
        if (!found.isComplete() && !Flow.present(flow.values(it)).stream().allMatch(fits)) {
          return true;
        }
        List<Site> values = new ArrayList<>(found.values());
        values.addAll(
            found.mayBeMissing() && it.op() == Op.GET_OR_ELSE
                ? List.of(origin.operand(2))
                : List.of());
        if (seen.add(it)) {
          values.forEach(value -> due.addAll(origins.of(value, isSettled)));
        }
      } else if (origin.expr() instanceof Expr.Const
          ? !(seeksNil && isThereWithTokens(site))
          : !origins.isGiven(origin)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a field is Nil only beside an empty stack, and a test has found tokens in that one. */
  private boolean isThereWithTokens(Site site) {
    for (Proc.Receive taker : nesting.takers(site.proc())) {
      for (Proc.Bind bind : taker.binds()) {
        int field = Terms.fieldOf(nesting.resolve(site.expr()), bind);
        for (Nesting.Fact fact : field < 0 ? List.<Nesting.Fact>of() : nesting.facts(site.proc())) {
          for (Expr tested : List.of(fact.left(), fact.right())) {
            if (nesting.resolve(tested) instanceof Expr.Apply count
                && count.op() == Op.STACK_COUNT
                && numbers.isNotZero(new Site(tested, site.proc()))
                && isNilOnlyIfEmpty(
                    routes.of(bind), field, Terms.fieldOf(count.operands().getFirst(), bind))) {
              return true;
            }
          }
        }
      }
    }
    return false;
  }

  private boolean isNilOnlyIfEmpty(Route route, int field, int stack) {
    return stack >= 0
        && route.sends.stream()
            .map(Proc.Send::arguments)
            .allMatch(
                sent ->
                    !flow.mayBe(sent.get(field), Kind.NIL)
                        || (sent.get(stack) instanceof Expr.Apply empty
                            && empty.op() == Op.STACK_EMPTY)
                        || route.binds().stream()
                            .anyMatch(
                                it ->
                                    Terms.fieldOf(sent.get(field), it) == field
                                        && Terms.fieldOf(sent.get(stack), it) == stack));
  }

  /** Whether a pattern or a sort has already kept Nil out. */
  private boolean isNarrowed(Site site) {
    return site.expr() instanceof Expr.Var(int variable)
        && !flow.draft().variables().isBox(variable)
        && !flow.mayBe(site.expr(), Kind.NIL);
  }

  private boolean isThere(Site map, Expr key, Proc use) {
    return Stream.of(map.proc(), use)
        .anyMatch(it -> numbers.isTestedAgainst(new Site(map.expr(), it), Op.CONTAINS, key));
  }

  /** Whether a number may be worked out from what a term gave the last time. */
  private boolean comesFrom(Site site, Site term) {
    Predicate<Site> isArithmetic =
        it -> it.expr() instanceof Expr.Apply apply && ARITHMETIC.contains(apply.op());
    return origins.beneath(List.of(site), isArithmetic).stream()
        .anyMatch(it -> it.isSameTerm(term));
  }

  private boolean isInRange(Site sequence, Site index) {
    if (origins.isFixed(index) && origins.isFixed(sequence)) {
      return true;
    }
    if (nesting.resolve(index.expr()) instanceof Expr.Const(Data.Int(long literal))
        && literal >= 0
        && Flow.present(flow.values(sequence.expr())).stream()
            .allMatch(it -> Store.length(it) > literal)) {
      return !mayBeMissing(sequence);
    }
    Expr length = lengthOf(sequence.expr());
    return numbers.isNaturalForAllArguments(index)
        && (isMadeBelow(index.expr(), length)
            || (isBelowAKnownLength(sequence, index) && !mayBeMissing(sequence))
            || isPastAFirstItem(sequence.expr(), index.expr())
            || numbers.isBelow(index, it -> nesting.isSame(it, length), false));
  }

  /** By a test against a literal, or as a remainder by one. */
  private boolean isBelowAKnownLength(Site sequence, Site index) {
    int least =
        Flow.present(flow.values(sequence.expr())).stream()
            .mapToInt(Store::length)
            .min()
            .orElse(-1);
    return numbers.isBelow(index, least)
        || (nesting.resolve(index.expr()) instanceof Expr.Apply(_, Op op, List<Expr> operands)
            && op == Op.REMAINDER
            && nesting.resolve(operands.getLast()) instanceof Expr.Const(Data.Int(long divisor))
            && 0 < divisor
            && divisor <= least);
  }

  private static Expr lengthOf(Expr sequence) {
    return new Expr.Apply(Position.NONE, Op.LENGTH, List.of(sequence));
  }

  /** As {@code n % length} and {@code length - 1} are. */
  private boolean isMadeBelow(Expr index, Expr length) {
    return nesting.resolve(index) instanceof Expr.Apply(_, Op op, List<Expr> operands)
        && ((op == Op.REMAINDER && nesting.isSame(operands.getLast(), length))
            || (op == Op.SUBTRACT
                && nesting.isSame(operands.getFirst(), length)
                && nesting.resolve(operands.getLast()) instanceof Expr.Const(Data.Int(long back))
                && back > 0));
  }

  /** Whether it is the last of {@code [first] ++ rest}, by the length of the rest. */
  private boolean isPastAFirstItem(Expr sequence, Expr index) {
    if (!(nesting.resolve(sequence) instanceof Expr.Apply(_, Op op, List<Expr> halves))
        || op != Op.CONCAT
        || flow.values(halves.getFirst()).stream().anyMatch(it -> Store.length(it) < 1)) {
      return false;
    }
    Expr rest = halves.getLast();
    return nesting.isSame(index, lengthOf(rest))
        || (nesting.resolve(rest) instanceof Expr.Apply list
            && list.op() == Op.TO_LIST
            && nesting.isSame(index, lengthOf(list.operands().getFirst())));
  }

  private Optional<Hazard> unless(boolean isShown, int at, Site operand, String how) {
    return isShown ? Optional.empty() : doubt(at, operand, how);
  }

  private Optional<Hazard> doubt(int at, Site operand, String how) {
    return Optional.of(
        new Hazard(
            at,
            operand.expr(),
            hazards.name(operand.expr()) + " depends on the calls, and " + how));
  }
}

package tollgate.prover.flow;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Hazards.Hazard;
import tollgate.prover.flow.Origins.Site;

/**
 * The faults that depend on what a value is, and not only on its type. Any value that the
 * deployment alone does not give is taken to be a caller's choice: a count, a length, a key, or
 * what is in the state. Each such operation is in doubt until it is shown to succeed.
 */
final class Doubts {
  private static final Expr NIL = new Expr.Const(Data.NIL);

  private final Flow flow;
  private final Nesting nesting;
  private final Hazards hazards;
  private final Origins origins;
  private final Numbers numbers;

  Doubts(Flow flow, Routes routes, Hazards hazards) {
    this.flow = flow;
    this.nesting = flow.nesting();
    this.hazards = hazards;
    this.origins = new Origins(flow, routes);
    this.numbers = new Numbers(flow, origins);
  }

  /** The first doubt about what a process does itself. */
  Optional<Hazard> of(Proc proc) {
    for (Hazards.Need need : hazards.needsOf(proc)) {
      Site operand = new Site(need.operand(), proc);
      if (mayBeMissing(operand)) {
        return doubt(need.at(), operand, "may be Nil, for a key that is not in its map");
      }
      if (need.kind() == Kind.NAT && !numbers.isNatural(operand)) {
        return doubt(need.at(), operand, "may be negative");
      }
    }
    return Terms.parts(proc).stream()
        .flatMap(
            it ->
                it instanceof Expr.Apply apply
                    ? of(apply, new Site(it, proc)).stream()
                    : Stream.empty())
        .findFirst();
  }

  /** No default, so that a new primitive must be placed here. */
  private Optional<Hazard> of(Expr.Apply apply, Site site) {
    int at = apply.at();
    if (apply.operands().isEmpty() || flow.isFixed(apply)) {
      return Optional.empty();
    }
    Site first = site.operand(0);
    Site last = site.operand(apply.operands().size() - 1);
    return switch (flow.op(apply)) {
      case DIVIDE, REMAINDER -> unless(numbers.isNotZero(last), at, last, "may be 0");
      case MULTIPLY ->
          unless(
              (origins.isFixed(first) && !comesFrom(last, apply))
                  || (origins.isFixed(last) && !comesFrom(first, apply)),
              at,
              first,
              "may make it overflow");
      case SUBTRACT, NEGATE ->
          unless(
              !hazards.isCallers(first.expr()) || numbers.isNatural(first),
              at,
              first,
              "may make it overflow");
      case NTH -> unless(isInRange(first, last), at, last, "may put the index out of range");
      case SLICE ->
          unless(
              !flow.mayBe(first.expr(), Kind.TEXT) || origins.isFixed(first),
              at,
              first,
              "may be cut in the middle of a character");
      case TAKE -> unless(numbers.isNatural(last), at, last, "may be negative");
      case HEX_TO_BYTES, TO_MAP, INTERPOLATE ->
          unless(origins.isFixed(first), at, first, "may be malformed");
      case LOOKUP ->
          unless(
              flow.isWithin(first.expr(), Kind.URI) || origins.isFixed(first),
              at,
              first,
              "may not be a URI");
      // These fault only on a type or a size, or on a sum of callers' own numbers: see Hazards.
      case ADD,
          LESS,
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

  /** Whether a value may be what {@code get} gave for a caller's key, with no test for that. */
  private boolean mayBeMissing(Site site) {
    return origins
        .of(site, it -> numbers.isTestedAgainst(it, Op.NOT_EQUAL, NIL) || isNarrowed(it))
        .stream()
        .anyMatch(
            it ->
                it.expr() instanceof Expr.Apply get
                    && get.op() == Op.GET
                    && !origins.isFixed(it.operand(1))
                    && !isThere(it.operand(0), get.operands().get(1), site.proc()));
  }

  /** Whether a pattern or a sort has already kept Nil out. */
  private boolean isNarrowed(Site site) {
    return site.expr() instanceof Expr.Var(int variable)
        && !flow.draft.variables().isBox(variable)
        && !flow.mayBe(site.expr(), Kind.NIL);
  }

  private boolean isThere(Site map, Expr key, Proc use) {
    boolean isBool = flow.isWithin(key, Kind.BOOL) && hasBothBools(nesting.resolve(map.expr()));
    return isBool
        || Stream.of(map.proc(), use)
            .anyMatch(it -> numbers.isTestedAgainst(new Site(map.expr(), it), Op.CONTAINS, key));
  }

  private static boolean hasBothBools(Expr map) {
    List<Expr> keys =
        switch (map) {
          case Expr.Const(Data.MapOf literal) ->
              literal.entries().stream().<Expr>map(it -> new Expr.Const(it.key())).toList();
          case Expr.Apply it when it.op() == Op.MAP ->
              IntStream.range(0, it.operands().size() / 2)
                  .mapToObj(i -> it.operands().get(2 * i))
                  .toList();
          default -> List.of();
        };
    return Stream.of(true, false).allMatch(it -> keys.contains(new Expr.Const(new Data.Bool(it))));
  }

  @SuppressWarnings("ReferenceEquality") // Equal terms in two places are different code.
  private boolean comesFrom(Site site, Expr term) {
    return origins.of(site).stream().anyMatch(it -> it.expr() == term);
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
    Expr length = new Expr.Apply(Position.NONE, Op.LENGTH, List.of(sequence.expr()));
    return numbers.isNatural(index)
        && numbers.isBelow(index, it -> nesting.isSame(it, length), false);
  }

  private Optional<Hazard> unless(boolean isShown, int at, Site operand, String how) {
    return isShown ? Optional.empty() : doubt(at, operand, how);
  }

  private Optional<Hazard> doubt(int at, Site operand, String how) {
    return Optional.of(
        new Hazard(at, hazards.name(operand.expr()) + " depends on the calls, and " + how));
  }
}

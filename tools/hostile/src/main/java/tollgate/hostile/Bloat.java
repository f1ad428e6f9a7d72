package tollgate.hostile;

import static java.util.Collections.nCopies;
import static tollgate.kernel.Position.NONE;
import static tollgate.kernel.Terms.apply;
import static tollgate.kernel.Terms.bind;
import static tollgate.kernel.Terms.binder;
import static tollgate.kernel.Terms.contract;
import static tollgate.kernel.Terms.fresh;
import static tollgate.kernel.Terms.let;
import static tollgate.kernel.Terms.number;
import static tollgate.kernel.Terms.par;
import static tollgate.kernel.Terms.quote;
import static tollgate.kernel.Terms.slot;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import tollgate.kernel.Body;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.kernel.Terms;

/**
 * The bodies of the hostile families. Each repeats its cheapest encoding of some work {@code n}
 * times, in groups as large as the limits allow. {@code free} is the first slot after the payer's.
 */
final class Bloat {
  static final Expr NIL = new Expr.Const(Data.NIL);

  private static final int DEPTH = Limits.NESTING_MAX - 8;
  private static final Proc.Case ANY_CASE = new Proc.Case(Pattern.WILDCARD, Proc.NIL);

  private Bloat() {}

  static Proc widePar(int n) {
    return new Proc.Par(nCopies(n, Proc.NIL));
  }

  static Proc deepPar(int n) {
    return groups(n, DEPTH, depth -> nest(depth, Proc.NIL, inner -> par(inner)));
  }

  static Proc deepBranches(int n) {
    return groups(n, DEPTH, depth -> nest(depth, Proc.NIL, p -> new Proc.Try(NONE, p, Proc.NIL)));
  }

  /** Each branch has a need of its own, with a number for each measure. */
  static Proc measuredBranches(int n) {
    return withFullHand(List.of(), deepBranches(n));
  }

  static Proc deepExpressions(int n) {
    return groups(n, DEPTH, depth -> drop(nest(depth, NIL, inner -> apply(Op.TO_LIST, inner))));
  }

  static Proc wideExpressions(int n) {
    return groups(
        n, Limits.OPERANDS_MAX, width -> drop(new Expr.Apply(NONE, Op.LIST, nCopies(width, NIL))));
  }

  static Proc deepPatterns(int n) {
    return groups(
        n, DEPTH, depth -> let(NIL, nest(depth, Pattern.WILDCARD, Pattern.Not::new), Proc.NIL));
  }

  static Proc widePatterns(int n) {
    Pattern item = new Pattern.And(Pattern.WILDCARD, Pattern.WILDCARD);
    return groups(
        n,
        Limits.OPERANDS_MAX,
        width ->
            let(NIL, new Pattern.Compound(Pattern.Form.SET, nCopies(width, item), null), Proc.NIL));
  }

  static Proc deepData(int n) {
    return groups(
        n,
        Limits.VALUE_DEPTH_MAX - 1,
        depth -> drop(nest(depth, Data.NIL, inner -> new Data.SetOf(List.of(inner)))));
  }

  static Proc wideData(int n) {
    return lists(n, new Data.MapOf(List.of()));
  }

  static Proc smallTexts(int n) {
    return lists(n, new Data.Text(""));
  }

  /** Texts that are not ASCII cannot just be copied. */
  static Proc accentedTexts(int n) {
    return lists(n, new Data.Text("é"));
  }

  /** Sets of sets that differ only in their last leaf, so that ordering them reads everything. */
  static Proc similarSets(int n) {
    return groups(n, 1024, leaves -> drop(similar(leaves, 0)));
  }

  static Proc deepQuotes(int n) {
    return groups(
        n,
        DEPTH / 2,
        depth ->
            nest(depth, Proc.NIL, inner -> new Proc.Eval(NONE, quote(2, List.of(), inner), 0)));
  }

  static Proc manyNames(int n, int free) {
    return groups(
        n,
        Limits.SLOTS_MAX - free,
        count -> new Proc.New(free, nCopies(count, ChannelType.PLAIN), Proc.NIL));
  }

  /** A receive with a deadline has two bodies, and what it captures is itself captured. */
  static Proc manyCaptures(int n) {
    return withFullHand(List.of(0, 0), captures(n, () -> 1));
  }

  /** A captured constant keeps its size, unless the hand measures it. */
  static Proc capturedConstants(int n, int free) {
    return withConstant(free, captures(n, () -> 0));
  }

  static Proc stacksUnderBranches(int n, int free) {
    Proc body = new Proc.Match(NONE, NIL, nCopies(n, ANY_CASE));
    for (int slot = free + Limits.STACKS_MAX - 1; slot >= free; slot--) {
      body = let(apply(Op.STACK_EMPTY), binder(slot), body);
    }
    return body;
  }

  /** A full hand of measures, and cases that each teach the checker something of the last. */
  static Proc sizesUnderBranches(int n) {
    Pattern hasItem = new Pattern.Compound(Pattern.Form.LIST, List.of(Pattern.WILDCARD), null);
    return cases(n, slot(Limits.MEASURES_MAX - 1), hasItem);
  }

  /** Cases that each ask what it means for a measured number to differ from a literal. */
  static Proc literalCases(int n) {
    Expr length = apply(Op.LENGTH, slot(Limits.MEASURES_MAX - 1));
    return cases(n, length, new Pattern.Literal(new Data.Int(0)));
  }

  static Proc wideJoins(int n) {
    int arity = Limits.ARITY_MAX;
    Proc.Bind bind =
        new Proc.Bind(NIL, Shape.plain(arity), nCopies(arity, Pattern.WILDCARD), false);
    Body body = new Body(List.of(), Proc.NIL);
    return groups(
        n,
        Limits.JOIN_MAX,
        width -> new Proc.Receive(NONE, nCopies(width, bind), false, Linear.of(1), body, null));
  }

  /** A sort whose fields all repeat one subterm, compared with its channel's at every use. */
  static Proc sharedSorts(int n, int free) {
    Shape shape = new Shape(nCopies(4, new Sort.Chan(Shape.plain(Limits.ARITY_MAX))), Linear.of(1));
    Pattern any = Pattern.WILDCARD;
    Proc use = contract(bind(slot(free), shape, any, any, any, any), List.of(), Proc.NIL);
    return fresh(free, shape, new Proc.Par(nCopies(n, use)));
  }

  static Proc longTolls(int n, int free) {
    Shape shape = measured(1);
    Proc use = new Proc.Send(NONE, slot(free), shape, nCopies(shape.arity(), NIL));
    return fresh(free, shape, new Proc.Par(nCopies(n, use)));
  }

  /**
   * Sends whose every term is a product, from a hand with as many measures as it may have. They
   * answer the caller, since the merge refuses so much work ahead of a send to a stranger.
   */
  static Proc productTolls(int n) {
    Shape use = products(1);
    Proc send =
        new Proc.Send(
            NONE, slot(0), use, IntStream.range(0, use.arity()).mapToObj(Terms::slot).toList());
    List<Pattern> fields = IntStream.range(0, use.arity()).mapToObj(Terms::binder).toList();
    return Terms.contract(
        new Proc.Bind(NIL, products(n + 2L), fields, false),
        List.of(),
        new Proc.Par(nCopies(n, send)));
  }

  private static Shape products(long coefficient) {
    List<Linear.Term> terms =
        IntStream.range(0, Limits.TERMS_MAX)
            .mapToObj(i -> new Linear.Term(coefficient, Measure.of(i).times(Measure.of(i))))
            .toList();
    return new Shape(
        nCopies(Limits.TERMS_MAX, Sort.Basic.NAT),
        new Linear(coefficient == 1 ? 0 : coefficient, terms));
  }

  static Proc underfunded(int n) {
    return par(deepBranches(n), new Proc.Eval(NONE, NIL, Integer.MAX_VALUE));
  }

  static Proc copiedStack(int n) {
    Proc deposit = new Proc.Deposit(NONE, slot(1), slot(0));
    return par(
        stacksUnderBranches(n, 1), let(apply(Op.STACK_EMPTY), binder(1), par(deposit, deposit)));
  }

  static Proc overflow(int n) {
    return par(deepExpressions(n), new Proc.Eval(NONE, NIL, Long.MAX_VALUE));
  }

  static Proc tooDeep(int n) {
    Pattern deep = nest(Limits.NESTING_MAX, Pattern.WILDCARD, Pattern.Not::new);
    return par(deepPar(n), let(NIL, deep, Proc.NIL));
  }

  /** A contract with all the measures that a hand can have, over the slots after its captures. */
  static Proc withFullHand(List<Integer> captures, Proc body) {
    Shape shape = measured(1 << 16);
    List<Proc.Bind> binds = new ArrayList<>();
    for (int field = 0; field < Limits.MEASURES_MAX; field += shape.arity()) {
      int first = captures.size() + field;
      List<Pattern> fields =
          IntStream.range(first, first + shape.arity()).mapToObj(i -> binder(i)).toList();
      binds.add(new Proc.Bind(NIL, shape, fields, false));
    }
    return new Proc.Receive(NONE, binds, true, Linear.ZERO, new Body(captures, body), null);
  }

  /** A full hand, after captures of a number, an address and the number again. */
  static Proc withConstant(int free, Proc body) {
    return let(number(1), binder(free), withFullHand(List.of(free, free - 1, free), body));
  }

  private static Proc cases(int n, Expr target, Pattern pattern) {
    Proc.Case each = new Proc.Case(pattern, Proc.NIL);
    return withFullHand(List.of(), new Proc.Match(NONE, target, nCopies(n, each)));
  }

  static Proc captures(int n, IntSupplier slots) {
    List<Proc.Bind> binds = List.of(bind(NIL, Shape.plain(0)));
    Proc.Deadline deadline = new Proc.Deadline(NIL, Proc.NIL);
    return groups(
        n,
        Limits.SLOTS_MAX,
        count -> {
          Body body = new Body(IntStream.generate(slots).limit(count).boxed().toList(), Proc.NIL);
          return new Proc.Receive(NONE, binds, false, Linear.of(1), body, deadline);
        });
  }

  private static Shape measured(long constant) {
    List<Linear.Term> terms =
        IntStream.range(0, Limits.TERMS_MAX)
            .mapToObj(i -> new Linear.Term(1, Measure.of(i)))
            .toList();
    return new Shape(nCopies(terms.size(), Sort.Basic.ANY), new Linear(constant, terms));
  }

  private static Data similar(int leaves, int last) {
    if (leaves == 1) {
      return new Data.ListOf(List.of(Data.NIL, Data.NIL, new Data.Int(last)));
    }
    return new Data.SetOf(List.of(similar(leaves / 2, 0), similar(leaves - leaves / 2, last + 1)));
  }

  private static Proc lists(int n, Data item) {
    return groups(n, Limits.ITEMS_MAX / 2, width -> drop(new Data.ListOf(nCopies(width, item))));
  }

  private static Proc drop(Data value) {
    return drop(new Expr.Const(value));
  }

  static Proc drop(Expr value) {
    return new Proc.Match(NONE, value, List.of());
  }

  static Proc groups(int n, int groupMax, IntFunction<Proc> group) {
    List<Proc> parts = new ArrayList<>();
    for (int left = n; left > 0; left -= groupMax) {
      parts.add(group.apply(Math.min(left, groupMax)));
    }
    return new Proc.Par(parts);
  }

  private static <T> T nest(int depth, T leaf, UnaryOperator<T> wrap) {
    T term = leaf;
    for (int i = 0; i < depth; i++) {
      term = wrap.apply(term);
    }
    return term;
  }
}

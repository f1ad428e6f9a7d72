package tollgate.hostile;

import static tollgate.hostile.ServiceBloat.FIRST;
import static tollgate.hostile.ServiceBloat.all;
import static tollgate.hostile.ServiceBloat.apply;
import static tollgate.hostile.ServiceBloat.block;
import static tollgate.hostile.ServiceBloat.groups;
import static tollgate.hostile.ServiceBloat.let;
import static tollgate.kernel.Position.NONE;

import java.util.List;
import java.util.SplittableRandom;
import tollgate.kernel.Data;
import tollgate.kernel.Program;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;

/** Hostile blocks of about {@code n} short nodes in a random order, as in {@link Jumble}. */
final class ServiceJumble {
  private static final int TREE_NODES_MAX = 64;
  private static final Term PAIR = new Term.Local(1);
  private static final List<Type> SCALARS =
      List.of(Type.INT, Type.BOOL, Type.ADDRESS, Type.UNIT, Type.TOKENS, Type.text(1));
  private static final List<Term> NUMBERS =
      List.of(
          FIRST,
          new Term.Blank(Type.INT),
          new Term.Literal(new Data.Int(1)),
          new Term.Select(PAIR, 0));

  private ServiceJumble() {}

  static Program types(int n, SplittableRandom random) {
    return block(groups(n, ServiceLimits.TYPE_NODES_MAX, it -> new Term.Blank(type(it, random))));
  }

  static Program terms(int n, SplittableRandom random) {
    return withLocals(groups(n, TREE_NODES_MAX, nodes -> term(nodes, random)));
  }

  static Program numbers(int n, SplittableRandom random) {
    return withLocals(groups(n, TREE_NODES_MAX, nodes -> number(nodes, random)));
  }

  static Program powers(int n, SplittableRandom random) {
    Term asset = apply(Primitive.ISSUED, new Term.Literal(new Data.Int(0)));
    Term stack = new Term.Local(1);
    List<Term> terms =
        List.of(
            asset,
            new Term.Blank(Type.stack(Type.FIRST_NAMED_ASSET)),
            apply(Primitive.MINT, asset, new Term.Local(2)),
            apply(Primitive.FREEZE, asset, FIRST, new Term.Local(3)),
            apply(Primitive.BURN, stack),
            apply(Primitive.ASSET, stack),
            apply(Primitive.COLLECT, FIRST),
            apply(Primitive.PUBLISHER),
            apply(Primitive.UPGRADE, FIRST));
    return ServiceBloat.powers(n, () -> terms.get(random.nextInt(terms.size())));
  }

  private static Program withLocals(Term body) {
    return block(let(0, Type.INT), let(1, Type.tuple(Type.INT, Type.INT)), body);
  }

  private static Type type(int nodes, SplittableRandom random) {
    if (nodes == 1) {
      return SCALARS.get(random.nextInt(SCALARS.size()));
    }
    int left = random.nextBoolean() ? 0 : random.nextInt(nodes - 1);
    Type right = type(nodes - 1 - left, random);
    if (left > 0) {
      return Type.tuple(type(left, random), right);
    }
    return right.hasStack() || random.nextBoolean() ? Type.tuple(right) : Type.list(right, 1);
  }

  private static Term term(int nodes, SplittableRandom random) {
    if (nodes == 1) {
      return random.nextInt(3) == 0 ? Term.UNIT : NUMBERS.get(random.nextInt(3));
    }
    int left = random.nextInt(nodes - 1);
    Term right = term(nodes - 1 - left, random);
    Term last = random.nextBoolean() ? right : new Term.Let(Binder.SKIP, right);
    return left == 0 ? all(last) : all(term(left, random), last);
  }

  private static Term number(int nodes, SplittableRandom random) {
    if (nodes == 1) {
      return NUMBERS.get(random.nextInt(NUMBERS.size()));
    }
    int left = random.nextInt(nodes - 1);
    Term right = number(nodes - 1 - left, random);
    if (left == 0) {
      return random.nextBoolean() ? all(right) : apply(Primitive.NEGATE, right);
    }
    Term other = number(left, random);
    return switch (random.nextInt(4)) {
      case 0 -> new Term.If(NONE, new Term.Blank(Type.BOOL), other, right);
      case 1 -> new Term.Fit(NONE, Type.NAT, other, right);
      case 2 -> all(other, right);
      default -> apply(random.nextBoolean() ? Primitive.ADD : Primitive.DIVIDE, other, right);
    };
  }
}

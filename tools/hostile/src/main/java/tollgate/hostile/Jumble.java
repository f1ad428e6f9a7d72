package tollgate.hostile;

import static tollgate.hostile.Bloat.NIL;
import static tollgate.hostile.Bloat.drop;
import static tollgate.kernel.Position.NONE;
import static tollgate.kernel.Terms.apply;
import static tollgate.kernel.Terms.let;
import static tollgate.kernel.Terms.number;
import static tollgate.kernel.Terms.par;
import static tollgate.kernel.Terms.slot;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;

/**
 * Hostile bodies of about {@code n} of the shortest nodes, in a random order. A processor learns
 * the repeats of {@link Bloat}; here it guesses wrong at nearly every node.
 */
final class Jumble {
  private static final int TREE_NODES_MAX = 400;
  private static final List<Op> UNARY = List.of(Op.LENGTH, Op.NOT, Op.TO_LIST, Op.NEGATE);
  private static final List<Op> BINARY =
      List.of(Op.ADD, Op.SUBTRACT, Op.LESS, Op.NOT_EQUAL, Op.CONCAT, Op.AND);

  private final SplittableRandom random;

  private Jumble(long seed) {
    random = new SplittableRandom(seed);
  }

  static Proc patterns(int n, long seed) {
    Jumble jumble = new Jumble(seed);
    return trees(n, nodes -> let(NIL, jumble.pattern(nodes), Proc.NIL));
  }

  static Proc data(int n, long seed) {
    Jumble jumble = new Jumble(seed);
    return trees(n, nodes -> drop(new Expr.Const(jumble.value(nodes))));
  }

  static Proc expressions(int n, long seed) {
    Jumble jumble = new Jumble(seed);
    return Bloat.withFullHand(List.of(), trees(n, nodes -> drop(jumble.expression(nodes))));
  }

  static Proc processes(int n, long seed) {
    return Bloat.withFullHand(List.of(), trees(n, new Jumble(seed)::process));
  }

  static Proc captures(int n, long seed, int free) {
    SplittableRandom random = new SplittableRandom(seed);
    return Bloat.withConstant(free, Bloat.captures(n, () -> random.nextInt(4)));
  }

  private static Proc trees(int n, IntFunction<Proc> tree) {
    return Bloat.groups(n, TREE_NODES_MAX, tree);
  }

  private Pattern pattern(int nodes) {
    if (nodes <= 1) {
      return Pattern.WILDCARD;
    }
    int left = random.nextInt(nodes);
    return switch (nodes == 2 ? 0 : random.nextInt(3)) {
      case 0 -> new Pattern.Not(pattern(nodes - 1));
      case 1 -> new Pattern.And(pattern(left), pattern(nodes - 1 - left));
      default -> new Pattern.Or(pattern(left), pattern(nodes - 1 - left));
    };
  }

  private Data value(int nodes) {
    if (nodes <= 1) {
      return switch (random.nextInt(8)) {
        case 0 -> new Data.Bool(true);
        case 1 -> new Data.Int(0);
        case 2 -> new Data.Text("");
        case 3 -> new Data.MapOf(List.of());
        default -> Data.NIL;
      };
    }
    List<Data> items = parts(nodes, this::value);
    return switch (random.nextInt(3)) {
      case 0 -> new Data.ListOf(items);
      case 1 -> new Data.Tuple(items);
      default -> new Data.SetOf(items);
    };
  }

  private Expr expression(int nodes) {
    if (nodes <= 1) {
      return switch (random.nextInt(4)) {
        case 0 -> NIL;
        case 1 -> number(1);
        default -> slot(random.nextInt(8));
      };
    }
    int left = random.nextInt(nodes);
    return switch (random.nextInt(3)) {
      case 0 -> apply(pick(UNARY), expression(nodes - 1));
      case 1 -> apply(pick(BINARY), expression(left), expression(nodes - 1 - left));
      default -> new Expr.Apply(NONE, Op.LIST, parts(nodes, this::expression));
    };
  }

  private Proc process(int nodes) {
    if (nodes <= 1) {
      return Proc.NIL;
    }
    int left = random.nextInt(nodes);
    return switch (random.nextInt(6)) {
      case 0 -> new Proc.Try(NONE, process(left), process(nodes - 1 - left));
      case 1 -> new Proc.Match(NONE, expression(1), parts(nodes, this::branch));
      case 2 -> par(process(nodes - 1));
      default -> new Proc.Par(parts(nodes, this::process));
    };
  }

  private Proc.Case branch(int nodes) {
    return new Proc.Case(pattern(1 + random.nextInt(3)), process(nodes));
  }

  /** One to four children, which share out their parent's nodes. */
  private <T> List<T> parts(int nodes, IntFunction<T> part) {
    List<T> parts = new ArrayList<>();
    int left = nodes - 1;
    for (int count = Math.min(left, 1 + random.nextInt(4)); count > 0; count--) {
      int share = count == 1 ? left : Math.max(1, random.nextInt(2 * left / count));
      parts.add(part.apply(share));
      left = Math.max(1, left - share);
    }
    return parts;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

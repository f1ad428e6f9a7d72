package tollgate.kernel.check;

import org.jspecify.annotations.Nullable;
import tollgate.kernel.Op;
import tollgate.kernel.Sort.Basic;

/** What is known of a primitive's result, given that it did not fault. */
final class Primitives {
  private final TokenCount account;

  Primitives(TokenCount account) {
    this.account = account;
  }

  Known apply(Op op, Known[] operands) {
    int stacks = op == Op.STACK_JOIN ? 2 : op == Op.STACK_REHOME ? 1 : 0;
    for (int i = 0; i < operands.length; i++) {
      operands[i].expect(i < stacks);
    }
    Known a = operands.length < 1 ? Known.ANY : operands[0];
    Known b = operands.length < 2 ? Known.ANY : operands[1];
    return switch (op) {
      case ADD -> Known.of(Basic.INT, Size.sum(a.size(), b.size()));
      case SUBTRACT -> Known.of(Basic.INT, Size.difference(a.size(), b.size()));
      case MULTIPLY -> Known.of(Basic.INT, product(a.size(), b.size()));
      case REMAINDER -> Known.of(Basic.INT, remainder(b.size()));
      case DIVIDE, NEGATE, NOW, HEIGHT -> Known.of(Basic.INT, null);
      case LENGTH -> Known.of(Basic.NAT, a.size());
      case LESS -> less(a, b);
      case GREATER -> less(b, a);
      case LESS_OR_EQUAL -> not(less(b, a));
      case GREATER_OR_EQUAL -> not(less(a, b));
      case NOT_EQUAL -> Known.test(differ(a, b), null);
      case EQUAL -> Known.test(null, differ(a, b));
      case NOT -> not(a);
      case AND -> Known.test(either(a.ifTrue(), b.ifTrue()), null);
      case OR -> Known.test(null, either(a.ifFalse(), b.ifFalse()));
      case LIST -> Known.of(Basic.LIST, Size.shift(Size.ZERO, operands.length));
      case TUPLE -> Known.of(Basic.ANY, Size.shift(Size.ZERO, operands.length));
      case SET -> atMost(Basic.SET, Size.shift(Size.ZERO, operands.length));
      case MAP -> atMost(Basic.MAP, Size.shift(Size.ZERO, operands.length / 2));
      case CONCAT, UNION -> atMost(like(a.isCollection() ? a : b), Size.sum(a.size(), b.size()));
      case PUT -> atMost(Basic.MAP, Size.shift(a.size(), 1));
      case INSERT -> atMost(Basic.SET, Size.shift(a.size(), 1));
      case SLICE -> atMost(like(a), from(a.size(), b.size()));
      case DELETE, DIFF -> atMost(like(a), a.size());
      case TO_LIST, TAKE -> atMost(Basic.LIST, a.size());
      case TO_SET, KEYS -> atMost(Basic.SET, a.size());
      case TO_MAP -> atMost(Basic.MAP, a.size());
      case STACK_EMPTY, STACK_JOIN, STACK_REHOME -> Known.STACK;
      default -> Known.ANY;
    };
  }

  /** That two values differ. Their sizes do too if they are Ints, or a list and the empty list. */
  @Nullable Fact differ(Known a, Known b) {
    boolean bySize = (a.isInt() && b.isInt()) || (a.sort() == Basic.LIST && b.isEmptyList());
    return bySize ? account.fact(Size.difference(a.size(), b.size()), true) : null;
  }

  /** What is left of a sequence from an index on. It is shorter only if it reaches that index. */
  private @Nullable Size from(@Nullable Size whole, @Nullable Size index) {
    boolean skips = index != null && isSmallLiteral(index) && index.offset() > 0;
    Size rest = skips ? Size.difference(whole, index) : null;
    return rest != null && account.isNotNegative(rest) ? rest : whole;
  }

  /** Texts are ordered too, but not by size; and an Int compares only with an Int. */
  private Known less(Known a, Known b) {
    if (!a.isInt() && !b.isInt()) {
      return Known.ANY;
    }
    return Known.test(
        account.fact(Size.shift(Size.difference(b.size(), a.size()), -1), false),
        account.fact(Size.difference(a.size(), b.size()), false));
  }

  private static Known not(Known test) {
    return Known.test(/* ifTrue= */ test.ifFalse(), /* ifFalse= */ test.ifTrue());
  }

  private static @Nullable Fact either(@Nullable Fact first, @Nullable Fact second) {
    return first != null ? first : second;
  }

  private static Known atMost(Basic sort, @Nullable Size size) {
    return Known.of(sort, Size.atMost(size));
  }

  private static Basic like(Known value) {
    return value.isCollection() ? value.sort() : Basic.ANY;
  }

  private static @Nullable Size product(@Nullable Size a, @Nullable Size b) {
    return a != null && b != null && isSmallLiteral(a) && isSmallLiteral(b)
        ? Size.shift(Size.ZERO, a.offset() * b.offset())
        : null;
  }

  private static @Nullable Size remainder(@Nullable Size divisor) {
    return divisor != null && isSmallLiteral(divisor)
        ? Size.atMost(Size.shift(Size.ZERO, Math.abs(divisor.offset()) - 1))
        : null;
  }

  private static boolean isSmallLiteral(Size size) {
    return size.exact() && size.isConstant() && size.offset() == (int) size.offset();
  }
}

package tollgate.prover.toll;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Data;
import tollgate.kernel.Measure;
import tollgate.kernel.Op;
import tollgate.kernel.Sort;
import tollgate.kernel.Sort.Basic;

/** What the checker will know of a value: its sort and size, and what its truth would show. */
record Estimate(Basic sort, @Nullable Size size, Facts ifTrue, Facts ifFalse) {
  static final Estimate UNKNOWN = new Estimate(Basic.ANY, null);

  Estimate(Basic sort, @Nullable Size size) {
    this(sort, size, Facts.NONE, Facts.NONE);
  }

  static Estimate of(Data literal) {
    Basic sort =
        literal instanceof Data.Int
            ? Basic.INT
            : literal instanceof Data.ListOf ? Basic.LIST : Basic.ANY;
    return new Estimate(sort, Size.of(literal.size()));
  }

  static Estimate of(Op op, List<Estimate> operands, Facts facts) {
    Estimate a = operands.isEmpty() ? UNKNOWN : operands.get(0);
    Estimate b = operands.size() < 2 ? UNKNOWN : operands.get(1);
    return switch (op) {
      case ADD -> new Estimate(Basic.INT, Size.plus(a.size, b.size));
      case SUBTRACT -> new Estimate(Basic.INT, Size.minus(a.size, b.size));
      case MULTIPLY ->
          new Estimate(
              Basic.INT, a.isSmall() && b.isSmall() ? Size.of(a.constant() * b.constant()) : null);
      case REMAINDER -> atMost(Basic.INT, b.isSmall() ? Size.of(Math.abs(b.constant()) - 1) : null);
      case DIVIDE, NEGATE, NOW, HEIGHT -> new Estimate(Basic.INT, null);
      case LENGTH -> new Estimate(Basic.NAT, a.size);
      case STACK_COUNT -> new Estimate(Basic.NAT, null);
      case LESS -> a.lessThan(b);
      case GREATER -> b.lessThan(a);
      case LESS_OR_EQUAL -> b.lessThan(a).negated();
      case GREATER_OR_EQUAL -> a.lessThan(b).negated();
      case NOT_EQUAL -> truth(a.differsFrom(b), Facts.NONE);
      case EQUAL -> truth(Facts.NONE, a.differsFrom(b));
      case NOT -> a.negated();
      case AND -> truth(a.ifTrue.and(b.ifTrue), Facts.NONE);
      case OR -> truth(Facts.NONE, a.ifFalse.and(b.ifFalse));
      case LIST -> new Estimate(Basic.LIST, Size.of(operands.size()));
      case TUPLE -> new Estimate(Basic.ANY, Size.of(operands.size()));
      case SET -> atMost(Basic.SET, Size.of(operands.size()));
      case MAP -> atMost(Basic.MAP, Size.of(operands.size() / 2));
      case CONCAT, UNION ->
          atMost((a.isCollection() ? a : b).collectionSort(), Size.plus(a.size, b.size));
      case PUT -> atMost(Basic.MAP, Size.plus(a.size, 1));
      case INSERT -> atMost(Basic.SET, Size.plus(a.size, 1));
      case SLICE -> atMost(a.collectionSort(), a.sizeFrom(b, facts));
      case DELETE, DIFF -> atMost(a.collectionSort(), a.size);
      case TO_LIST, TAKE -> atMost(Basic.LIST, a.size);
      case TO_SET, KEYS -> atMost(Basic.SET, a.size);
      case TO_MAP -> atMost(Basic.MAP, a.size);
      default -> UNKNOWN;
    };
  }

  /** As an input of an inner activation, a value keeps a constant size, and is otherwise itself. */
  Estimate captured(int variable) {
    return new Estimate(sort, size != null && size.isConstant() ? size : Size.ofInput(variable));
  }

  Facts differsFrom(Estimate other) {
    boolean isEmptyList = other.sort == Basic.LIST && other.isSmall() && other.constant() == 0;
    boolean bySize = (isInt() && other.isInt()) || (sort == Basic.LIST && isEmptyList);
    return bySize ? Facts.notZero(Size.minus(size, other.size)) : Facts.NONE;
  }

  /** Once it has passed the test for a field's sort. */
  Estimate tested(Sort field) {
    return field instanceof Basic basic && basic != Basic.ANY ? new Estimate(basic, size) : this;
  }

  /** What is left of a sequence from an index on. It is shorter only if it reaches that index. */
  private @Nullable Size sizeFrom(Estimate index, Facts facts) {
    Size rest = index.isSmall() && index.constant() > 0 ? Size.minus(size, index.size) : null;
    if (rest == null || rest.spans().size() != 1 || rest.taken() != Measure.NONE) {
      return size;
    }
    long floor = facts.floor(rest.spans().getFirst(), OptionalLong.of(0)).orElseThrow();
    return floor > 0 && floor >= -rest.constant() ? rest : size;
  }

  boolean isCollection() {
    return sort == Basic.LIST || sort == Basic.SET || sort == Basic.MAP;
  }

  boolean isNeverNegative() {
    return sort == Basic.NAT || isCollection();
  }

  private Estimate lessThan(Estimate other) {
    return isInt() || other.isInt()
        ? truth(
            Facts.notNegative(Size.plus(Size.minus(other.size, size), -1)),
            Facts.notNegative(Size.minus(size, other.size)))
        : UNKNOWN;
  }

  private Estimate negated() {
    return truth(/* ifTrue= */ ifFalse, /* ifFalse= */ ifTrue);
  }

  private static Estimate truth(Facts ifTrue, Facts ifFalse) {
    return new Estimate(Basic.BOOL, null, ifTrue, ifFalse);
  }

  private static Estimate atMost(Basic sort, @Nullable Size size) {
    return new Estimate(sort, Size.loosened(size));
  }

  private boolean isInt() {
    return sort == Basic.INT || sort == Basic.NAT;
  }

  private Basic collectionSort() {
    return isCollection() ? sort : Basic.ANY;
  }

  private boolean isSmall() {
    return size != null && size.exact() && size.isConstant() && constant() == (int) constant();
  }

  private long constant() {
    return size == null ? 0 : size.constant();
  }
}

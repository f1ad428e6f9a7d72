package tollgate.kernel.check;

import org.jspecify.annotations.Nullable;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Sort;
import tollgate.kernel.Sort.Basic;

/**
 * What the checker knows of a value, should evaluating it not fault.
 *
 * @param type its type, if it is a name that the program declared
 * @param ifTrue what follows if it is a Bool that is true
 */
record Known(
    Basic sort,
    @Nullable Size size,
    @Nullable ChannelType type,
    @Nullable Fact ifTrue,
    @Nullable Fact ifFalse) {
  static final Known ANY = of(Basic.ANY, null);
  static final Known ZERO = of(Basic.NAT, Size.ZERO);
  static final Known STACK = of(Basic.STACK, null);

  static Known of(Basic sort, @Nullable Size size) {
    return new Known(sort, size, null, null, null);
  }

  static Known literal(Data data) {
    Basic sort =
        switch (data) {
          case Data.Int _ -> Basic.INT;
          case Data.ListOf _ -> Basic.LIST;
          default -> Basic.ANY;
        };
    return of(sort, Size.shift(Size.ZERO, data.size()));
  }

  static Known name(ChannelType type) {
    return new Known(Basic.ANY, null, type, null, null);
  }

  static Known test(@Nullable Fact ifTrue, @Nullable Fact ifFalse) {
    return new Known(Basic.BOOL, null, null, ifTrue, ifFalse);
  }

  /** An argument or a message's field, whose sort was tested on its way in. */
  static Known input(Sort sort, int input) {
    return of(sort instanceof Basic basic ? basic : Basic.ANY, Size.ofInput(input));
  }

  /**
   * This value as the input of another body, where sizes and facts over this body's inputs mean
   * nothing. A constant bound is kept.
   */
  Known captured(int input) {
    return withSize(size != null && size.isConstant() ? size : Size.ofInput(input));
  }

  Known withSize(@Nullable Size other) {
    return new Known(sort, other, type, null, null);
  }

  /** This value once it has passed the test for a field's sort. */
  Known tested(Sort field) {
    return field instanceof Basic basic && basic != Basic.ANY ? of(basic, size) : this;
  }

  /** Refuses a stack where it could hide in a value, and anything else where a stack must be. */
  Known expect(boolean stack) {
    if (isStack() != stack) {
      throw new Refused(
          Refusal.Cause.LINEARITY,
          stack ? "a stack is needed here" : "a stack is used as a plain value");
    }
    return this;
  }

  boolean isStack() {
    return sort == Basic.STACK;
  }

  boolean isInt() {
    return sort == Basic.INT || sort == Basic.NAT;
  }

  boolean isEmptyList() {
    return sort == Basic.LIST && Size.ZERO.equals(size);
  }

  boolean isNeverNegative() {
    return sort == Basic.NAT || isCollection();
  }

  boolean isCollection() {
    return sort == Basic.LIST || sort == Basic.SET || sort == Basic.MAP;
  }
}

package tollgate.kernel;

import tollgate.codec.Hash;

/**
 * What a field of a message, or a parameter, may hold. The machine tests each field when it is
 * sent, so a bad value faults in its sender and never reaches a contract. The tests look at the top
 * of a value only.
 */
public sealed interface Sort {
  /** The sorts with no parameter. {@code ANY} is any value but a stack. */
  enum Basic implements Sort {
    ANY,
    STACK,
    /** An Int that is not negative. */
    NAT,
    INT,
    BOOL,
    TEXT,
    BYTES,
    /** 32 bytes. */
    ADDRESS,
    LIST,
    SET,
    MAP;

    public boolean admits(Data data) {
      return switch (this) {
        case ANY -> true;
        case STACK -> false;
        case NAT -> data instanceof Data.Int number && number.value() >= 0;
        case INT -> data instanceof Data.Int;
        case BOOL -> data instanceof Data.Bool;
        case TEXT -> data instanceof Data.Text;
        case BYTES -> data instanceof Data.Blob;
        case ADDRESS -> data instanceof Data.Blob && data.size() == Hash.BYTES;
        case LIST -> data instanceof Data.ListOf;
        case SET -> data instanceof Data.SetOf;
        case MAP -> data instanceof Data.MapOf;
      };
    }
  }

  /** A value that {@link Proc.Eval} may run for this cost. */
  record Code(long cost) implements Sort {}

  /**
   * An unforgeable name, with the right to send, whose own shape {@link Shape#allowsSend} this one:
   * a return channel that cannot make its user fault. This shape has no {@code Chan} field itself;
   * deeper names travel as {@code ANY}, so no sort is recursive.
   */
  record Chan(Shape shape) implements Sort {}
}

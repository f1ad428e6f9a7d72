package tollgate.prover.flow;

import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Sort;

/**
 * What sort of thing a value is. {@code NAT} is within {@code INT}, and {@code ADDRESS} within
 * {@code BYTES}.
 */
public enum Kind {
  ANY,
  NIL,
  BOOL,
  NAT,
  INT,
  TEXT,
  URI,
  ADDRESS,
  BYTES,
  LIST,
  TUPLE,
  SET,
  MAP,
  NAME,
  CODE;

  public static Kind of(Data data) {
    return switch (data) {
      case Data.Nil _ -> NIL;
      case Data.Bool _ -> BOOL;
      case Data.Int number -> number.value() >= 0 ? NAT : INT;
      case Data.Text _ -> TEXT;
      case Data.Uri _ -> URI;
      case Data.Blob _ -> data.size() == Hash.BYTES ? ADDRESS : BYTES;
      case Data.ListOf _ -> LIST;
      case Data.Tuple _ -> TUPLE;
      case Data.SetOf _ -> SET;
      case Data.MapOf _ -> MAP;
    };
  }

  public static Kind of(Sort sort) {
    return sort instanceof Sort.Basic basic && basic != Sort.Basic.STACK
        ? valueOf(basic.name())
        : ANY;
  }

  public boolean isWithin(Kind wider) {
    return wider == ANY || wider == this || wider == widened();
  }

  boolean overlaps(Kind other) {
    return isWithin(other) || other.isWithin(this);
  }

  public Kind widened() {
    return this == NAT ? INT : this == ADDRESS ? BYTES : this;
  }

  public boolean isCollection() {
    return this == LIST || this == TUPLE || this == SET || this == MAP;
  }
}

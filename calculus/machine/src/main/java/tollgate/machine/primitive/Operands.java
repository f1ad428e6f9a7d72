package tollgate.machine.primitive;

import tollgate.codec.Hash;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Kind;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Value;

/** Takes a value as the type that an operation needs, or faults. */
public final class Operands {
  private Operands() {}

  public static long integer(Value value) {
    return ((Value.Int) require(Kind.INT, value)).value();
  }

  public static boolean bool(Value value) {
    return ((Value.Bool) require(Kind.BOOL, value)).value();
  }

  public static Hash address(Value value) {
    if (!isAddress(value)) {
      throw Fault.expected("an address of 32 bytes", value);
    }
    return Hash.read(blob(value), 0);
  }

  public static boolean isAddress(Value value) {
    return value.kind() == Kind.BLOB && value.size() == Hash.BYTES;
  }

  static String text(Value value) {
    return ((Value.Text) require(Kind.TEXT, value)).value();
  }

  static byte[] blob(Value value) {
    return ((Value.Blob) require(Kind.BLOB, value)).array();
  }

  static Rope items(Kind kind, Value value) {
    return ((Value.Items) require(kind, value)).items();
  }

  static Value.MapOf map(Value value) {
    return (Value.MapOf) require(Kind.MAP, value);
  }

  static Value require(Kind kind, Value value) {
    if (value.kind() != kind) {
      throw Fault.expected(kind.noun(), value);
    }
    return value;
  }
}

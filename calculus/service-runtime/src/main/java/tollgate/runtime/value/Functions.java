package tollgate.runtime.value;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.kernel.Op;
import tollgate.kernel.service.Primitive;
import tollgate.machine.primitive.Cryptography;
import tollgate.machine.value.Fault;

/** The primitives whose result follows from their operands, which have the shapes they expect. */
public final class Functions {
  private static final Value ZERO = new Value.Int(0);

  private Functions() {}

  /** Null if it fails. That throws nothing, since a program may fail as often as it has ticks. */
  public static @Nullable Value apply(Primitive op, Value[] x) {
    return switch (op) {
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER -> Arithmetic.apply(op, x[0], x[1]);
      case NEGATE -> Arithmetic.apply(Primitive.SUBTRACT, ZERO, x[0]);
      case MIN -> compare(x[0], x[1]) <= 0 ? x[0] : x[1];
      case MAX -> compare(x[0], x[1]) >= 0 ? x[0] : x[1];
      case LESS -> Value.of(compare(x[0], x[1]) < 0);
      case LESS_OR_EQUAL -> Value.of(compare(x[0], x[1]) <= 0);
      case GREATER -> Value.of(compare(x[0], x[1]) > 0);
      case GREATER_OR_EQUAL -> Value.of(compare(x[0], x[1]) >= 0);
      case EQUAL -> Value.of(compare(x[0], x[1]) == 0);
      case NOT_EQUAL -> Value.of(compare(x[0], x[1]) != 0);
      case NOT -> Value.of(x[0] == Value.Bool.FALSE);
      case TUPLE, LIST -> Value.Items.of(op == Primitive.LIST, x);
      case CONCAT -> concat(x[0], x[1]);
      case LENGTH -> new Value.Int(length(x[0]));
      case NTH -> nth(x[0], clamp(x[1], -1, Integer.MAX_VALUE));
      case SLICE -> slice(x[0], x[1], x[2]);
      case CONTAINS -> Value.of(contains(items(x[0]), x[1]));
      case TO_BYTE_ARRAY -> encoded(x[0]);
      case TO_UTF8_BYTES -> blob(bytes(x[0]));
      case TO_TEXT -> text(x[0]);
      case SHA_256 -> blob(Cryptography.digest(Op.SHA_256, bytes(x[0])));
      case KECCAK_256 -> blob(Cryptography.digest(Op.KECCAK_256, bytes(x[0])));
      case BLAKE2B_256 -> blob(Cryptography.digest(Op.BLAKE2B_256, bytes(x[0])));
      case VERIFY_ED25519 -> verify(Op.VERIFY_ED25519, x);
      case VERIFY_SECP256K1 -> verify(Op.VERIFY_SECP256K1, x);
      default -> throw new IllegalArgumentException(op + " needs more than its operands");
    };
  }

  /** Why {@link #apply} failed. */
  public static Fault failure(Primitive op, Value[] x) {
    if (op == Primitive.NTH) {
      return new Fault(
          Fault.Reason.OUT_OF_RANGE,
          "there is no index " + Arithmetic.widen(x[1]) + " in a length of " + length(x[0]));
    }
    return (op == Primitive.DIVIDE || op == Primitive.REMAINDER) && x[1].equals(ZERO)
        ? new Fault(Fault.Reason.DIVISION_BY_ZERO, "division by zero")
        : new Fault(Fault.Reason.OVERFLOW, "a number needs over 256 bits");
  }

  /** The nearest to a number between two bounds. */
  public static long clamp(Value number, long least, long most) {
    if (number instanceof Value.Int(long value)) {
      return Math.clamp(value, least, most);
    }
    return Arithmetic.widen(number).signum() < 0 ? least : most;
  }

  /** Orders two values of one shape as a table does its keys. */
  public static int compare(Value left, Value right) {
    if (left instanceof Value.Int(long a) && right instanceof Value.Int(long b)) {
      return Long.compare(a, b);
    }
    return switch (left) {
      case Value.Octets octets -> Arrays.compareUnsigned(octets.bytes(), bytes(right));
      case Value.Items all -> Arrays.compare(all.items(), items(right), Functions::compare);
      case Value.Bool bool -> bool.compareTo((Value.Bool) right);
      default -> Arithmetic.widen(left).compareTo(Arithmetic.widen(right));
    };
  }

  private static boolean contains(Value[] items, Value wanted) {
    for (Value item : items) {
      if (compare(item, wanted) == 0) {
        return true;
      }
    }
    return false;
  }

  private static Value concat(Value left, Value right) {
    int length = length(left) + length(right);
    if (left instanceof Value.Octets(boolean isText, byte[] first)) {
      byte[] both = Arrays.copyOf(first, length);
      System.arraycopy(bytes(right), 0, both, first.length, length(right));
      return new Value.Octets(isText, both);
    }
    Value[] both = Arrays.copyOf(items(left), length);
    System.arraycopy(items(right), 0, both, length(left), length(right));
    return Value.Items.of(true, both);
  }

  private static @Nullable Value nth(Value sequence, long index) {
    if (index < 0 || index >= length(sequence)) {
      return null;
    }
    return sequence instanceof Value.Octets octets
        ? new Value.Int(octets.bytes()[(int) index] & 0xFF)
        : items(sequence)[(int) index];
  }

  private static Value slice(Value sequence, Value start, Value end) {
    int from = (int) clamp(start, 0, length(sequence));
    int to = (int) clamp(end, from, length(sequence));
    return sequence instanceof Value.Octets octets
        ? blob(Arrays.copyOfRange(octets.bytes(), from, to))
        : Value.Items.of(true, Arrays.copyOfRange(items(sequence), from, to));
  }

  private static Value text(Value value) {
    return switch (value) {
      case Value.Octets it -> it.isText() ? it : Value.of(HexFormat.of().formatHex(it.bytes()));
      case Value.Bool bool -> Value.of(String.valueOf(bool == Value.Bool.TRUE));
      case Value.Int(long number) -> Value.of(Long.toString(number));
      default -> Value.of(Arithmetic.widen(value).toString());
    };
  }

  private static Value encoded(Value value) {
    Encoder out = new Encoder();
    value.toData().write(out);
    return blob(out.toArray());
  }

  private static Value verify(Op scheme, Value[] x) {
    return Value.of(Cryptography.verifies(scheme, bytes(x[0]), bytes(x[1]), bytes(x[2])));
  }

  private static int length(Value sequence) {
    return sequence instanceof Value.Octets it ? it.bytes().length : items(sequence).length;
  }

  private static Value blob(byte[] bytes) {
    return new Value.Octets(false, bytes);
  }

  private static byte[] bytes(Value value) {
    return ((Value.Octets) value).bytes();
  }

  private static Value[] items(Value value) {
    return ((Value.Items) value).items();
  }
}

package tollgate.machine.primitive;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import tollgate.kernel.Op;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.Canonical;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Kind;
import tollgate.machine.value.Order;
import tollgate.machine.value.Printer;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Value;

/** The primitives that depend on their operands alone. {@link Op} says what each means. */
public final class Primitives {
  /** Printing a node takes several times as long as visiting it. */
  private static final int PRINT_TICKS_PER_VISIT = 4;

  private final Meter meter;
  private final Sequences sequences;
  private final Tables tables;

  public Primitives(Meter meter) {
    this.meter = meter;
    this.sequences = new Sequences(meter);
    this.tables = new Tables(meter);
  }

  /** Applies a primitive, and takes over the array. The result may be past the limits. */
  public Value apply(Op op, Value[] x) {
    return switch (op) {
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER ->
          arithmetic(op, Operands.integer(x[0]), Operands.integer(x[1]));
      case NEGATE -> arithmetic(Op.SUBTRACT, 0, Operands.integer(x[0]));
      case LESS -> Value.of(compareScalars(x[0], x[1]) < 0);
      case LESS_OR_EQUAL -> Value.of(compareScalars(x[0], x[1]) <= 0);
      case GREATER -> Value.of(compareScalars(x[0], x[1]) > 0);
      case GREATER_OR_EQUAL -> Value.of(compareScalars(x[0], x[1]) >= 0);
      case EQUAL -> Value.of(compare(x[0], x[1]) == 0);
      case NOT_EQUAL -> Value.of(compare(x[0], x[1]) != 0);
      case NOT -> Value.of(!Operands.bool(x[0]));
      case LIST -> new Value.Items(Kind.LIST, Rope.of(x));
      case TUPLE -> new Value.Items(Kind.TUPLE, Rope.of(x));
      case SET -> tables.setOf(Rope.of(x));
      case MAP -> tables.mapOf(x);
      case CONCAT -> Tables.isTable(x[0]) ? tables.union(x[0], x[1]) : sequences.concat(x[0], x[1]);
      case INTERPOLATE -> sequences.interpolate(Operands.text(x[0]), Operands.map(x[1]));
      case LENGTH -> Sequences.length(x[0]);
      case NTH -> Sequences.nth(x[0], Operands.integer(x[1]));
      case SLICE -> sequences.slice(x[0], Operands.integer(x[1]), Operands.integer(x[2]));
      case TAKE -> sequences.slice(Operands.require(Kind.LIST, x[0]), 0, Operands.integer(x[1]));
      case CONTAINS -> Value.of(tables.find(x[0], x[1]) >= 0);
      case GET -> tables.get(Operands.map(x[0]), x[1], Value.Nil.VALUE);
      case GET_OR_ELSE -> tables.get(Operands.map(x[0]), x[1], x[2]);
      case PUT -> tables.put(Operands.map(x[0]), x[1], x[2]);
      case INSERT -> tables.put(Operands.require(Kind.SET, x[0]), x[1], Value.Nil.VALUE);
      case DELETE -> tables.delete(x[0], x[1]);
      case UNION -> tables.union(x[0], x[1]);
      case DIFF -> tables.diff(x[0], x[1]);
      case KEYS -> new Value.Items(Kind.SET, Operands.map(x[0]).keys());
      case TO_LIST -> new Value.Items(Kind.LIST, tables.members(x[0]));
      case TO_SET -> tables.toSet(x[0]);
      case TO_MAP -> tables.toMap(x[0]);
      case TO_BYTE_ARRAY, HEX_TO_BYTES, BYTES_TO_HEX, TO_UTF8_BYTES -> recode(op, x[0]);
      case TO_TEXT -> x[0] instanceof Value.Text text ? text : new Value.Text(print(x[0]));
      case BUNDLE -> Bundle.of(x[0], true, true);
      case BUNDLE_SEND -> Bundle.of(x[0], true, false);
      case BUNDLE_RECEIVE -> Bundle.of(x[0], false, true);
      case BUNDLE_NONE -> Bundle.of(x[0], false, false);
      case SHA_256, KECCAK_256, BLAKE2B_256 -> Cryptography.hash(op, Operands.blob(x[0]), meter);
      case VERIFY_ED25519, VERIFY_SECP256K1 -> Value.of(Cryptography.verify(op, x, meter));
      default -> throw new IllegalArgumentException(op + " needs an activation");
    };
  }

  /** A value as Rholang prints it. */
  public String print(Value value) {
    meter.chargeWalk(PRINT_TICKS_PER_VISIT * value.bytes());
    return Printer.print(value);
  }

  /** A value as a receipt shows it. */
  public String escaped(Value value) {
    meter.chargeWalk(PRINT_TICKS_PER_VISIT * value.bytes());
    return Printer.escaped(value);
  }

  private static Value arithmetic(Op op, long a, long b) {
    if (b == 0 && (op == Op.DIVIDE || op == Op.REMAINDER)) {
      throw new Fault(Fault.Reason.DIVISION_BY_ZERO, "division by zero");
    }
    try {
      return new Value.Int(
          switch (op) {
            case ADD -> Math.addExact(a, b);
            case SUBTRACT -> Math.subtractExact(a, b);
            case MULTIPLY -> Math.multiplyExact(a, b);
            case DIVIDE -> Math.divideExact(a, b);
            default -> a % b;
          });
    } catch (ArithmeticException e) {
      throw new Fault(Fault.Reason.OVERFLOW, "the result does not fit in 64 bits");
    }
  }

  private int compareScalars(Value a, Value b) {
    if (a.kind() != Kind.INT && a.kind() != Kind.TEXT && a.kind() != Kind.BOOL) {
      throw Fault.expected("an Int, a String or a Bool", a);
    }
    return compare(a, Operands.require(a.kind(), b));
  }

  private int compare(Value a, Value b) {
    meter.chargeWalk(Math.min(a.bytes(), b.bytes()));
    return Order.compare(a, b);
  }

  private Value recode(Op op, Value value) {
    meter.chargeWalk(2 * value.bytes());
    return switch (op) {
      case TO_BYTE_ARRAY -> new Value.Blob(Canonical.of(value).toArray());
      case TO_UTF8_BYTES -> new Value.Blob(Operands.text(value).getBytes(StandardCharsets.UTF_8));
      case BYTES_TO_HEX -> new Value.Text(HexFormat.of().formatHex(Operands.blob(value)));
      default -> new Value.Blob(hexToBytes(Operands.text(value)));
    };
  }

  /**
   * As in Rholang, what is not a digit is skipped, and an odd number of digits gets a 0 in front.
   */
  private static byte[] hexToBytes(String text) {
    StringBuilder digits = new StringBuilder(text.length() + 1);
    text.chars().filter(HexFormat::isHexDigit).forEach(digits::appendCodePoint);
    return HexFormat.of().parseHex(digits.length() % 2 == 0 ? digits : digits.insert(0, '0'));
  }
}

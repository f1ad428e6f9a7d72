package tollgate.machine.primitive;

import java.util.Arrays;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Kind;
import tollgate.machine.value.Order;
import tollgate.machine.value.Printer;
import tollgate.machine.value.Value;

/** The methods of strings, byte arrays, lists and tuples. */
final class Sequences {
  private static final String SEQUENCE = "a String, a ByteArray or a List";

  private final Meter meter;

  Sequences(Meter meter) {
    this.meter = meter;
  }

  static Value length(Value value) {
    return switch (value.kind()) {
      case TEXT, BLOB, LIST, TUPLE, SET, MAP -> new Value.Int(value.size());
      default -> throw Fault.expected("a String, a ByteArray or a collection", value);
    };
  }

  static Value nth(Value value, long index) {
    if (value.kind() != Kind.LIST && value.kind() != Kind.TUPLE && value.kind() != Kind.BLOB) {
      throw Fault.expected("a List, a Tuple or a ByteArray", value);
    }
    if (index < 0 || index >= value.size()) {
      String detail = "index " + index + " is outside a length of " + value.size();
      throw new Fault(Fault.Reason.OUT_OF_RANGE, detail);
    }
    return value instanceof Value.Blob blob
        ? new Value.Int(Byte.toUnsignedInt(blob.array()[(int) index]))
        : ((Value.Items) value).items().get((int) index);
  }

  Value concat(Value a, Value b) {
    meter.chargeWalk(a.kind() == Kind.LIST ? 0 : a.bytes() + b.bytes());
    return switch (a) {
      case Value.Text text -> new Value.Text(text.value() + Operands.text(b));
      case Value.Blob blob -> {
        byte[] after = Operands.blob(b);
        byte[] both = Arrays.copyOf(blob.array(), blob.array().length + after.length);
        System.arraycopy(after, 0, both, blob.array().length, after.length);
        yield new Value.Blob(both);
      }
      case Value.Items list when list.kind() == Kind.LIST ->
          new Value.Items(Kind.LIST, list.items().concat(Operands.items(Kind.LIST, b)));
      default -> throw Fault.expected("a String, a ByteArray, a List, a Set or a Map", a);
    };
  }

  Value slice(Value value, long from, long to) {
    if (value.kind() != Kind.TEXT && value.kind() != Kind.BLOB && value.kind() != Kind.LIST) {
      throw Fault.expected(SEQUENCE, value);
    }
    int start = Math.clamp(from, 0, (int) value.size());
    int end = Math.clamp(to, start, (int) value.size());
    if (value instanceof Value.Items list) {
      return new Value.Items(Kind.LIST, list.items().slice(start, end));
    }
    meter.chargeWalk(end - start);
    if (value instanceof Value.Blob blob) {
      return new Value.Blob(Arrays.copyOfRange(blob.array(), start, end));
    }
    String part = Operands.text(value).substring(start, end);
    if (!part.isEmpty()
        && (Character.isLowSurrogate(part.charAt(0))
            || Character.isHighSurrogate(part.charAt(part.length() - 1)))) {
      throw new Fault(Fault.Reason.OUT_OF_RANGE, "the slice would cut a character in two");
    }
    return new Value.Text(part);
  }

  /** Replaces each <code>${key}</code> that the map has, and leaves the others as they are. */
  Value interpolate(String template, Value.MapOf values) {
    meter.chargeOrdering(template.length(), values.size() + 1);
    StringBuilder out = new StringBuilder();
    int done = 0;
    for (int close = template.indexOf('}'); close >= 0; close = template.indexOf('}', done)) {
      String piece = template.substring(done, close + 1);
      done = close + 1;
      int open = piece.lastIndexOf("${");
      int index = open < 0 ? -1 : indexOf(piece.substring(open + 2, piece.length() - 1), values);
      if (index < 0) {
        out.append(piece);
      } else {
        out.append(piece, 0, open).append(asText(values.values().get(index)));
        Value.checkWeight(out.length());
      }
    }
    return new Value.Text(out.append(template, done, template.length()).toString());
  }

  private int indexOf(String key, Value.MapOf values) {
    meter.charge(Meter.STEP_TICKS);
    return Order.find(values.keys(), new Value.Text(key));
  }

  private String asText(Value value) {
    meter.chargeWalk(value.bytes());
    return switch (value) {
      case Value.Text text -> text.value();
      case Value.Uri uri -> uri.text().value();
      case Value.Int _, Value.Bool _ -> Printer.print(value);
      default -> throw Fault.expected("a String, an Int, a Bool or a Uri to interpolate", value);
    };
  }
}

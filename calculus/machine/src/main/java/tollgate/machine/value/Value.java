package tollgate.machine.value;

import java.nio.charset.StandardCharsets;
import java.util.List;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Limits;

/** A value at run time. The ground kinds are here; the others have files of their own. */
public sealed interface Value
    permits Value.Nil,
        Value.Bool,
        Value.Int,
        Value.Text,
        Value.Uri,
        Value.Blob,
        Value.Items,
        Value.MapOf,
        Name,
        SystemName,
        Bundle,
        Quoted,
        Quoted.Opaque,
        Stack,
        Stack.Tokens {
  Kind kind();

  /** Its logical weight, with shared parts counted each time: {@link Data#weightBytes}. */
  default long bytes() {
    return Limits.NODE_BYTES;
  }

  /** Its {@link Footprint}, with shared parts counted each time. */
  default long footprint() {
    return Footprint.NUMBER;
  }

  default int depth() {
    return 1;
  }

  /** What a toll measures: {@link Data#size}. */
  default long size() {
    return 0;
  }

  default long tokens() {
    return 0;
  }

  /** The serial of the latest run that made a name in it, or 0 if it holds no fresh name. */
  default long newestRun() {
    return 0;
  }

  /** Whether a fresh name or a quote is in it, either of which keeps its program stored. */
  default boolean holdsCode() {
    return false;
  }

  /** This value, or a fault if it is too heavy or too deep. */
  default Value withinLimits() {
    checkWeight(bytes());
    if (depth() > Limits.VALUE_DEPTH_MAX) {
      throw new Fault(
          Fault.Reason.SIZE_LIMIT, "a value is nested over " + Limits.VALUE_DEPTH_MAX + " deep");
    }
    return this;
  }

  static void checkWeight(long bytes) {
    if (bytes > Limits.VALUE_BYTES_MAX) {
      throw new Fault(
          Fault.Reason.SIZE_LIMIT, "a value weighs over " + Limits.VALUE_BYTES_MAX + " bytes");
    }
  }

  static Value of(boolean truth) {
    return truth ? Bool.TRUE : Bool.FALSE;
  }

  static Value of(Hash address) {
    return new Blob(address.toBytes());
  }

  static Value of(Data data) {
    return switch (data) {
      case Data.Nil _ -> Nil.VALUE;
      case Data.Bool bool -> of(bool.value());
      case Data.Int number -> new Int(number.value());
      case Data.Text text -> new Text(text.value());
      case Data.Uri uri -> new Uri(new Text(uri.value()));
      case Data.Blob blob -> new Blob(blob.value().array());
      case Data.ListOf list -> new Items(Kind.LIST, ropeOf(list.items()));
      case Data.Tuple tuple -> new Items(Kind.TUPLE, ropeOf(tuple.items()));
      case Data.SetOf set -> new Items(Kind.SET, ropeOf(set.items()));
      case Data.MapOf map ->
          new MapOf(
              ropeOf(map.entries().stream().map(Data.Entry::key).toList()),
              ropeOf(map.entries().stream().map(Data.Entry::value).toList()));
    };
  }

  private static Rope ropeOf(List<Data> items) {
    Value[] values = new Value[items.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = of(items.get(i));
    }
    return Rope.of(values);
  }

  enum Nil implements Value {
    VALUE;

    @Override
    public Kind kind() {
      return Kind.NIL;
    }
  }

  record Bool(boolean value) implements Value {
    private static final Bool TRUE = new Bool(true);
    private static final Bool FALSE = new Bool(false);

    @Override
    public Kind kind() {
      return Kind.BOOL;
    }
  }

  record Int(long value) implements Value {
    @Override
    public Kind kind() {
      return Kind.INT;
    }

    @Override
    public long size() {
      return value;
    }
  }

  /** Well-formed text: half a surrogate pair would not survive being stored as UTF-8. */
  final class Text extends Keyed implements Value {
    private final String value;
    private final int utf8Bytes;

    public Text(String value) {
      this.value = value;
      this.utf8Bytes = value.getBytes(StandardCharsets.UTF_8).length;
    }

    public String value() {
      return value;
    }

    @Override
    public long footprint() {
      return Footprint.ofShared(bytes()) + 3 * bytes();
    }

    @Override
    public Kind kind() {
      return Kind.TEXT;
    }

    @Override
    public long bytes() {
      return (long) Limits.NODE_BYTES + utf8Bytes;
    }

    @Override
    public long size() {
      return value.length();
    }
  }

  record Uri(Text text) implements Value {
    @Override
    public long footprint() {
      return Footprint.NUMBER + text.footprint();
    }

    @Override
    public Kind kind() {
      return Kind.URI;
    }

    @Override
    public long bytes() {
      return text.bytes();
    }
  }

  /** Bytes. It shares its array, which no one may change. */
  final class Blob extends Keyed implements Value {
    private final byte[] array;

    public Blob(byte[] array) {
      this.array = array;
    }

    public byte[] array() {
      return array;
    }

    @Override
    public long footprint() {
      return Footprint.ofShared(bytes()) + 2 * bytes();
    }

    @Override
    public Kind kind() {
      return Kind.BLOB;
    }

    @Override
    public long bytes() {
      return (long) Limits.NODE_BYTES + array.length;
    }

    @Override
    public long size() {
      return array.length;
    }
  }

  /**
   * A list, a tuple, a set with its members in order, or a send that is part of a {@link Quoted}
   * process: its channel, then its arguments.
   */
  record Items(Kind kind, Rope items) implements Value {
    @Override
    public long footprint() {
      return Footprint.NUMBER + items.footprint();
    }

    @Override
    public long bytes() {
      return Limits.NODE_BYTES + items.bytes();
    }

    @Override
    public int depth() {
      return 1 + items.depth();
    }

    @Override
    public long size() {
      return kind == Kind.SEND || kind == Kind.PERSISTENT_SEND ? 0 : items.size();
    }

    @Override
    public long newestRun() {
      return items.newestRun();
    }

    @Override
    public boolean holdsCode() {
      return items.holdsCode();
    }
  }

  /** A map: its keys in order, and the value of each at the same index. */
  record MapOf(Rope keys, Rope values) implements Value {
    @Override
    public long footprint() {
      return Footprint.NUMBER + keys.footprint() + values.footprint();
    }

    @Override
    public Kind kind() {
      return Kind.MAP;
    }

    @Override
    public long bytes() {
      return Limits.NODE_BYTES + keys.bytes() + values.bytes();
    }

    @Override
    public int depth() {
      return 1 + Math.max(keys.depth(), values.depth());
    }

    @Override
    public long size() {
      return keys.size();
    }

    @Override
    public long newestRun() {
      return Math.max(keys.newestRun(), values.newestRun());
    }

    @Override
    public boolean holdsCode() {
      return keys.holdsCode() || values.holdsCode();
    }
  }
}

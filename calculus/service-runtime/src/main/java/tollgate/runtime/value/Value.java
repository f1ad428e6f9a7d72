package tollgate.runtime.value;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Limits;
import tollgate.kernel.service.Type;
import tollgate.machine.value.Printer;

/** A value of a service. Each but a {@link Stack} is immutable, and knows its size at once. */
public sealed interface Value
    permits Value.Int, Value.Wide, Value.Bool, Value.Octets, Value.Items, Stack {

  /** What it is metered as. See {@link tollgate.kernel.service.Type}. */
  default long size() {
    return Limits.NODE_BYTES;
  }

  record Int(long value) implements Value {}

  /** Only a number that is no {@link Int}. */
  record Wide(BigInteger value) implements Value {
    @Override
    public long size() {
      return Limits.NODE_BYTES + Type.WIDE_BYTES;
    }

    /** In big-endian two's complement. */
    byte[] toBytes() {
      byte[] least = value.toByteArray();
      byte[] bytes = new byte[Type.WIDE_BYTES];
      Arrays.fill(bytes, (byte) (value.signum() >> 1));
      System.arraycopy(least, 0, bytes, bytes.length - least.length, least.length);
      return bytes;
    }
  }

  enum Bool implements Value {
    FALSE,
    TRUE
  }

  /** A byte string, or a text in UTF-8. */
  @SuppressWarnings("ArrayRecordComponent") // Compared only by Functions.compare.
  record Octets(boolean isText, byte[] bytes) implements Value {
    @Override
    public long size() {
      return (long) Limits.NODE_BYTES + bytes.length;
    }

    public String text() {
      return new String(bytes, StandardCharsets.UTF_8);
    }
  }

  /** A tuple or a list. */
  @SuppressWarnings("ArrayRecordComponent") // Compared only by Functions.compare.
  record Items(boolean isList, Value[] items, long size) implements Value {
    public static final Items UNIT = tuple();

    public static Items tuple(Value... fields) {
      return of(false, fields);
    }

    public static Items of(boolean isList, Value[] items) {
      long size = Limits.NODE_BYTES;
      for (Value item : items) {
        // Naming the commonest class saves a call through the interface.
        size += item instanceof Int number ? number.size() : item.size();
      }
      return new Items(isList, items, size);
    }
  }

  static Value of(boolean truth) {
    return truth ? Bool.TRUE : Bool.FALSE;
  }

  static Value of(BigInteger number) {
    return number.bitLength() < Long.SIZE ? new Int(number.longValue()) : new Wide(number);
  }

  static Value of(Hash address) {
    return new Octets(false, address.toBytes());
  }

  static Value of(String text) {
    return new Octets(true, text.getBytes(StandardCharsets.UTF_8));
  }

  /** Of data that a type {@linkplain Type#admits admits}. */
  static Value of(Data data, Type type) {
    if (type.kind() == Type.Kind.WIDE && data instanceof Data.Blob(Bytes bytes)) {
      return of(new BigInteger(bytes.array()));
    }
    boolean isList = type.kind() == Type.Kind.LIST;
    if (!isList && type.kind() != Type.Kind.TUPLE) {
      return ofScalar(data);
    }
    List<Data> children = data.children();
    Value[] items = new Value[children.size()];
    for (int i = 0; i < items.length; i++) {
      items[i] = of(children.get(i), type.parts().get(isList ? 0 : i));
    }
    return Items.of(isList, items);
  }

  static Value ofScalar(Data data) {
    return switch (data) {
      case Data.Int(long number) -> new Int(number);
      case Data.Bool(boolean truth) -> of(truth);
      case Data.Text(String text) -> of(text);
      case Data.Blob(Bytes bytes) -> new Octets(false, bytes.array());
      default -> throw new IllegalArgumentException("no scalar of a service: " + data);
    };
  }

  /** With its count for each stack. */
  default Data toData() {
    return switch (this) {
      case Int(long number) -> new Data.Int(number);
      case Wide wide -> new Data.Blob(Bytes.wrap(wide.toBytes()));
      case Bool bool -> new Data.Bool(bool == Bool.TRUE);
      case Octets it -> it.isText ? new Data.Text(it.text()) : new Data.Blob(Bytes.wrap(it.bytes));
      case Stack stack -> new Data.Int(stack.count());
      case Items it -> {
        Data[] items = new Data[it.items.length];
        for (int i = 0; i < items.length; i++) {
          items[i] = it.items[i].toData();
        }
        yield it.isList ? new Data.ListOf(List.of(items)) : new Data.Tuple(List.of(items));
      }
    };
  }

  /** As a receipt shows it. */
  default String toReceiptText() {
    return Printer.escaped(tollgate.machine.value.Value.of(toData()));
  }

  /** The same with its count for each stack. */
  default Value counted() {
    if (this instanceof Items tuple && !tuple.isList) {
      Value[] fields = new Value[tuple.items.length];
      for (int i = 0; i < fields.length; i++) {
        fields[i] = tuple.items[i].counted();
      }
      return Items.tuple(fields);
    }
    return this instanceof Stack stack ? new Int(stack.count()) : this;
  }

  default boolean hasRehomedStack() {
    if (this instanceof Items tuple && !tuple.isList) {
      for (Value field : tuple.items) {
        if (field.hasRehomedStack()) {
          return true;
        }
      }
    }
    return this instanceof Stack stack && stack.isRehomed();
  }

  default void forEachStack(Consumer<Stack> action) {
    if (this instanceof Stack stack) {
      action.accept(stack);
    } else if (this instanceof Items tuple && !tuple.isList) {
      for (Value field : tuple.items) {
        field.forEachStack(action);
      }
    }
  }
}

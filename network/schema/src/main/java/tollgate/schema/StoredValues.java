package tollgate.schema;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.service.Type;

/**
 * A service's values and keys as its tables store them, for readers of proofs. The runtime's {@code
 * ValueCodec} writes them.
 */
final class StoredValues {
  private static final int FALSE = 0;
  private static final int TRUE = 1;
  private static final int BYTES = 2;
  private static final int TEXT = 3;
  private static final int KEY_BYTES = 4;
  private static final int KEY_TEXT = 5;
  private static final int TUPLE = 6;
  private static final int LIST = 7;
  private static final int TOKENS = 8;
  private static final int OTHER_ASSET = 9;
  private static final int NEGATIVE_WIDE = 22;
  private static final int ZERO = 32;
  private static final int POSITIVE_WIDE = 41;

  private StoredValues() {}

  /** A stack is its count. */
  static Data read(Decoder in) {
    int tag = in.u8();
    return switch (tag) {
      case FALSE, TRUE -> new Data.Bool(tag == TRUE);
      case BYTES -> blob(in.bytes(in.remaining()));
      case TEXT -> text(in.bytes(in.remaining()));
      case KEY_BYTES -> blob(unescaped(in));
      case KEY_TEXT -> text(unescaped(in));
      case TUPLE -> new Data.Tuple(in.list(in.remaining(), StoredValues::read));
      case LIST -> new Data.ListOf(in.list(in.remaining(), StoredValues::read));
      case TOKENS, OTHER_ASSET -> {
        in.raw(tag == TOKENS ? 0 : Hash.BYTES);
        long count = in.nat();
        in.raw(count == 0 ? 0 : Hash.BYTES);
        yield new Data.Int(count);
      }
      case NEGATIVE_WIDE, POSITIVE_WIDE -> blob(in.raw(Type.WIDE_BYTES));
      default -> {
        byte[] low = in.raw(tag < ZERO ? ZERO - 1 - tag : tag - ZERO);
        long number = tag < ZERO ? -1 : 0;
        for (byte next : low) {
          number = number << Byte.SIZE | Byte.toUnsignedInt(next);
        }
        yield new Data.Int(number);
      }
    };
  }

  /** What each key of a type begins with, if these are its first fields or all of it. */
  static Encoder writePrefix(List<Data> fields, Type key, Encoder out) {
    boolean isTuple = key.kind() == Type.Kind.TUPLE;
    List<Type> types = isTuple ? key.parts() : List.of(key);
    if (fields.size() > types.size()) {
      throw new MalformedException("a key is " + key + ", so it cannot start with those fields");
    }
    if (isTuple && !fields.isEmpty()) {
      out.u8(TUPLE).nat(types.size());
    }
    for (int i = 0; i < fields.size(); i++) {
      writeKey(fields.get(i), types.get(i), out);
    }
    return out;
  }

  static Encoder writeKey(Data key, Type type, Encoder out) {
    if (!type.admits(key)) {
      throw new MalformedException("a key must fit " + type);
    }
    return switch (key) {
      case Data.Bool(boolean truth) -> out.u8(truth ? TRUE : FALSE);
      case Data.Int(long number) -> writeInt(number, out);
      case Data.Text(String text) ->
          escaped(text.getBytes(StandardCharsets.UTF_8), out.u8(KEY_TEXT));
      case Data.Blob(Bytes bytes) when type.kind() == Type.Kind.WIDE ->
          out.u8(bytes.array()[0] < 0 ? NEGATIVE_WIDE : POSITIVE_WIDE).raw(bytes.array());
      case Data.Blob(Bytes bytes) -> escaped(bytes.array(), out.u8(KEY_BYTES));
      default -> key.size() == 0 ? out.u8(TUPLE).nat(0) : writePrefix(key.children(), type, out);
    };
  }

  /** A row that was written before an upgrade added columns reads as blank in those. */
  static Data padded(Data row, Type type) {
    if (type.kind() != Type.Kind.TUPLE) {
      return row;
    }
    List<Data> columns = new ArrayList<>(row.children());
    type.parts().stream().skip(columns.size()).map(StoredValues::blank).forEach(columns::add);
    return new Data.Tuple(columns);
  }

  private static Data blank(Type type) {
    return switch (type.kind()) {
      case INT, NAT, WIDE, STACK -> new Data.Int(0);
      case BOOL -> new Data.Bool(false);
      case ADDRESS, ASSET, BYTES -> blob(new byte[type.kind() == Type.Kind.BYTES ? 0 : Hash.BYTES]);
      case TEXT -> new Data.Text("");
      case LIST -> new Data.ListOf(List.of());
      case TUPLE -> padded(new Data.Tuple(List.of()), type);
    };
  }

  private static Encoder writeInt(long number, Encoder out) {
    int length = Math.ceilDiv(BigInteger.valueOf(number).bitLength(), Byte.SIZE);
    byte[] all = ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    return out.u8(number < 0 ? ZERO - 1 - length : ZERO + length)
        .raw(all, Long.BYTES - length, length);
  }

  /** Each 0 is followed by 1, and two end it. */
  private static Encoder escaped(byte[] bytes, Encoder out) {
    for (byte next : bytes) {
      out.u8(next);
      if (next == 0) {
        out.u8(1);
      }
    }
    return out.u8(0).u8(0);
  }

  private static byte[] unescaped(Decoder in) {
    Encoder bytes = new Encoder();
    for (int next = in.u8(); next != 0 || in.u8() != 0; next = in.u8()) {
      bytes.u8(next);
    }
    return bytes.toArray();
  }

  private static Data blob(byte[] bytes) {
    return new Data.Blob(Bytes.wrap(bytes));
  }

  private static Data text(byte[] bytes) {
    return new Data.Text(new String(bytes, StandardCharsets.UTF_8));
  }
}

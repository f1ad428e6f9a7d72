package tollgate.schema;

import static tollgate.kernel.service.StoredForm.BYTES;
import static tollgate.kernel.service.StoredForm.FALSE;
import static tollgate.kernel.service.StoredForm.KEY_BYTES;
import static tollgate.kernel.service.StoredForm.KEY_TEXT;
import static tollgate.kernel.service.StoredForm.LIST;
import static tollgate.kernel.service.StoredForm.NEGATIVE_WIDE;
import static tollgate.kernel.service.StoredForm.OTHER_ASSET;
import static tollgate.kernel.service.StoredForm.POSITIVE_WIDE;
import static tollgate.kernel.service.StoredForm.TEXT;
import static tollgate.kernel.service.StoredForm.TOKENS;
import static tollgate.kernel.service.StoredForm.TRUE;
import static tollgate.kernel.service.StoredForm.TUPLE;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.service.StoredForm;
import tollgate.kernel.service.Type;

/** A service's values and keys in their {@link StoredForm}, as data for readers of proofs. */
final class StoredValues {
  private StoredValues() {}

  /** A stack is its count. */
  static Data read(Decoder in) {
    int tag = in.u8();
    return switch (tag) {
      case FALSE, TRUE -> new Data.Bool(tag == TRUE);
      case BYTES -> blob(in.bytes(in.remaining()));
      case TEXT -> text(in.bytes(in.remaining()));
      case KEY_BYTES -> blob(StoredForm.readEscaped(in));
      case KEY_TEXT -> text(StoredForm.readEscaped(in));
      case TUPLE -> new Data.Tuple(in.list(in.remaining(), StoredValues::read));
      case LIST -> new Data.ListOf(in.list(in.remaining(), StoredValues::read));
      case TOKENS, OTHER_ASSET -> {
        in.raw(tag == TOKENS ? 0 : Hash.BYTES);
        long count = in.nat();
        in.raw(count == 0 ? 0 : Hash.BYTES);
        yield new Data.Int(count);
      }
      case NEGATIVE_WIDE, POSITIVE_WIDE -> blob(in.raw(Type.WIDE_BYTES));
      default -> new Data.Int(StoredForm.readInt(tag, in));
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
      case Data.Int(long number) -> StoredForm.writeInt(number, out);
      case Data.Text(String text) ->
          StoredForm.writeEscaped(text.getBytes(StandardCharsets.UTF_8), out.u8(KEY_TEXT));
      case Data.Blob(Bytes bytes) when type.kind() == Type.Kind.WIDE ->
          out.u8(bytes.array()[0] < 0 ? NEGATIVE_WIDE : POSITIVE_WIDE).raw(bytes.array());
      case Data.Blob(Bytes bytes) -> StoredForm.writeEscaped(bytes.array(), out.u8(KEY_BYTES));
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

  private static Data blob(byte[] bytes) {
    return new Data.Blob(Bytes.wrap(bytes));
  }

  private static Data text(byte[] bytes) {
    return new Data.Text(new String(bytes, StandardCharsets.UTF_8));
  }
}

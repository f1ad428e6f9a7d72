package tollgate.runtime.value;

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

import java.math.BigInteger;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.service.StoredForm;
import tollgate.kernel.service.Type;

/** Writes and reads values in their {@link StoredForm}. */
public final class ValueCodec {
  private ValueCodec() {}

  public static Encoder write(Value value, Encoder out) {
    return encode(value, false, out);
  }

  public static Encoder writeKey(Value key, Encoder out) {
    return encode(key, true, out);
  }

  /** What every key starts with that is a tuple of so many fields, with these first. */
  public static Encoder writePrefix(int fields, Value[] first, Encoder out) {
    return first.length == 0 ? out : encodeAll(first, true, out.u8(TUPLE).nat(fields));
  }

  public static Value read(Decoder in) {
    int tag = in.u8();
    return switch (tag) {
      case FALSE, TRUE -> Value.of(tag == TRUE);
      case BYTES, TEXT -> new Value.Octets(tag == TEXT, in.bytes(in.remaining()));
      case KEY_BYTES, KEY_TEXT -> new Value.Octets(tag == KEY_TEXT, StoredForm.readEscaped(in));
      case TUPLE, LIST -> {
        Value[] items = new Value[in.count(in.remaining())];
        for (int i = 0; i < items.length; i++) {
          items[i] = read(in);
        }
        yield Value.Items.of(tag == LIST, items);
      }
      case TOKENS, OTHER_ASSET -> {
        Hash asset = tag == TOKENS ? Stack.TOKEN : in.hash();
        long count = in.nat();
        yield count == 0 ? Stack.empty(asset) : new Stack(asset, count, in.hash());
      }
      case NEGATIVE_WIDE, POSITIVE_WIDE -> new Value.Wide(new BigInteger(in.raw(Type.WIDE_BYTES)));
      default -> new Value.Int(StoredForm.readInt(tag, in));
    };
  }

  private static Encoder encode(Value value, boolean isKey, Encoder out) {
    return switch (value) {
      case Value.Int(long number) -> StoredForm.writeInt(number, out);
      case Value.Octets(boolean isText, byte[] bytes) ->
          isKey
              ? StoredForm.writeEscaped(bytes, out.u8(isText ? KEY_TEXT : KEY_BYTES))
              : out.u8(isText ? TEXT : BYTES).bytes(bytes);
      case Value.Items(boolean isList, Value[] items, long _) ->
          encodeAll(items, isKey, out.u8(isList ? LIST : TUPLE).nat(items.length));
      case Stack stack -> writeStack(stack, out);
      case Value.Bool bool -> out.u8(bool == Value.Bool.TRUE ? TRUE : FALSE);
      case Value.Wide wide ->
          out.u8(wide.value().signum() < 0 ? NEGATIVE_WIDE : POSITIVE_WIDE).raw(wide.toBytes());
    };
  }

  private static Encoder encodeAll(Value[] items, boolean isKey, Encoder out) {
    for (Value item : items) {
      encode(item, isKey, out);
    }
    return out;
  }

  private static Encoder writeStack(Stack stack, Encoder out) {
    if (stack.asset().equals(Stack.TOKEN)) {
      out.u8(TOKENS);
    } else {
      out.u8(OTHER_ASSET).hash(stack.asset());
    }
    out.nat(stack.count());
    return stack.count() == 0 ? out : out.hash(stack.home());
  }
}

package tollgate.runtime.value;

import java.math.BigInteger;
import java.util.Arrays;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.service.Type;

/**
 * The stored form of values: a tag, and what it calls for. The bytes of keys of one shape are in
 * the order of the keys, and a tuple's first fields are a prefix of it.
 */
public final class ValueCodec {
  private static final int FALSE = 0;
  private static final int TRUE = 1;
  private static final int BYTES = 2;
  private static final int TEXT = 3;

  // In a key a length would spoil the order. There each 0 is followed by 1, and 0, 0 is the end.
  private static final int KEY_BYTES = 4;
  private static final int KEY_TEXT = 5;

  private static final int TUPLE = 6;
  private static final int LIST = 7;
  private static final int TOKENS = 8;
  private static final int OTHER_ASSET = 9;

  // An Int's tag is as far above ZERO, or below ZERO - 1, as it has bytes.
  private static final int ZERO = 32;
  private static final int NEGATIVE_WIDE = ZERO - 2 - Long.BYTES;
  private static final int POSITIVE_WIDE = ZERO + 1 + Long.BYTES;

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
      case KEY_BYTES, KEY_TEXT -> new Value.Octets(tag == KEY_TEXT, readEscaped(in));
      case TUPLE, LIST -> {
        Value[] items = new Value[in.count(in.remaining())];
        Arrays.setAll(items, _ -> read(in));
        yield Value.Items.of(tag == LIST, items);
      }
      case TOKENS, OTHER_ASSET -> {
        Hash asset = tag == TOKENS ? Stack.TOKEN : in.hash();
        long count = in.nat();
        yield count == 0 ? Stack.empty(asset) : new Stack(asset, count, in.hash());
      }
      case NEGATIVE_WIDE, POSITIVE_WIDE -> new Value.Wide(new BigInteger(in.raw(Type.WIDE_BYTES)));
      default -> readInt(tag, in);
    };
  }

  private static Encoder encode(Value value, boolean isKey, Encoder out) {
    return switch (value) {
      case Value.Int(long number) -> writeInt(number, out);
      case Value.Octets(boolean isText, byte[] bytes) ->
          isKey
              ? writeEscaped(bytes, out.u8(isText ? KEY_TEXT : KEY_BYTES))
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

  private static Encoder writeInt(long number, Encoder out) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(number < 0 ? ~number : number);
    int length = Math.ceilDiv(bits, Byte.SIZE);
    out.u8(number < 0 ? ZERO - 1 - length : ZERO + length);
    for (int i = length - 1; i >= 0; i--) {
      out.u8((int) (number >> (Byte.SIZE * i)));
    }
    return out;
  }

  private static Value readInt(int tag, Decoder in) {
    long number = tag < ZERO ? -1 : 0;
    for (int left = tag < ZERO ? ZERO - 1 - tag : tag - ZERO; left > 0; left--) {
      number = number << Byte.SIZE | in.u8();
    }
    return new Value.Int(number);
  }

  private static Encoder writeEscaped(byte[] bytes, Encoder out) {
    int from = 0;
    for (int at = 0; at < bytes.length; at++) {
      if (bytes[at] == 0) {
        out.raw(bytes, from, at + 1 - from).u8(1);
        from = at + 1;
      }
    }
    return out.raw(bytes, from, bytes.length - from).u8(0).u8(0);
  }

  private static byte[] readEscaped(Decoder in) {
    Encoder bytes = new Encoder(Hash.BYTES);
    for (int next = in.u8(); next != 0 || in.u8() != 0; next = in.u8()) {
      bytes.u8(next);
    }
    return bytes.toArray();
  }
}

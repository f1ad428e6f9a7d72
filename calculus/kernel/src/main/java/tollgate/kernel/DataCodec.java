package tollgate.kernel;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;

/** The encoding of ground data: a kind, then a scalar's value or a count and the children. */
final class DataCodec {
  enum Kind {
    NIL,
    BOOL,
    INT,
    TEXT,
    URI,
    BLOB,
    LIST,
    TUPLE,
    SET,
    MAP
  }

  private static final Kind[] KINDS = Kind.values();

  /** A collection whose children are still being read, onto the stack from {@code first} on. */
  private record Open(
      Kind kind, int first, int count, int position, int depth, @Nullable Open outer) {}

  private DataCodec() {}

  static Kind kindOf(Data data) {
    return switch (data) {
      case Data.Nil _ -> Kind.NIL;
      case Data.Bool _ -> Kind.BOOL;
      case Data.Int _ -> Kind.INT;
      case Data.Text _ -> Kind.TEXT;
      case Data.Uri _ -> Kind.URI;
      case Data.Blob _ -> Kind.BLOB;
      case Data.ListOf _ -> Kind.LIST;
      case Data.Tuple _ -> Kind.TUPLE;
      case Data.SetOf _ -> Kind.SET;
      case Data.MapOf _ -> Kind.MAP;
    };
  }

  static void write(Data data, Encoder out) {
    out.tag(kindOf(data));
    switch (data) {
      case Data.Nil _ -> {}
      case Data.Bool bool -> out.bool(bool.value());
      case Data.Int number -> out.signed(number.value());
      case Data.Text text -> out.text(text.value());
      case Data.Uri uri -> out.text(uri.value());
      case Data.Blob blob -> out.bytes(blob.value().array());
      default -> out.list(data.children(), DataCodec::write);
    }
  }

  static Data read(Decoder in) {
    Kind kind = in.tag(KINDS);
    if (kind.compareTo(Kind.LIST) >= 0) {
      return readCollection(kind, in);
    }
    int start = in.position();
    Data value = scalar(kind, in);
    weighed(0, kind, in.position() - start);
    return value;
  }

  /** Adds one node to the weight of a value that is being read. */
  private static long weighed(long soFar, Kind kind, int encodedBytes) {
    long weightBytes = soFar + Limits.NODE_BYTES + payloadBytes(kind, encodedBytes);
    if (weightBytes > Limits.VALUE_BYTES_MAX) {
      throw new MalformedException("a value weighs over " + Limits.VALUE_BYTES_MAX + " bytes");
    }
    return weightBytes;
  }

  private static Data readCollection(Kind outermost, Decoder in) {
    Kind kind = outermost;
    Data[] stack = new Data[4];
    int size = 0;
    long weightBytes = 0;
    for (Open open = null; ; kind = in.tag(KINDS)) {
      int start = in.position();
      stack = size < stack.length ? stack : Arrays.copyOf(stack, 2 * size);
      if (kind.compareTo(Kind.LIST) < 0) {
        stack[size++] = scalar(kind, in);
      } else {
        open = begin(kind, size, in, open);
      }
      weightBytes = weighed(weightBytes, kind, in.position() - start);
      for (; open != null && size - open.first() == open.count(); open = open.outer()) {
        Data[] items = new Data[open.count()];
        System.arraycopy(stack, open.first(), items, 0, items.length);
        size = open.first();
        stack[size++] = collection(open, items, in);
      }
      if (open == null) {
        return stack[0];
      }
    }
  }

  private static Open begin(Kind kind, int first, Decoder in, @Nullable Open outer) {
    int count = in.count(Limits.VALUE_BYTES_MAX);
    int depth = outer == null ? 1 : outer.depth() + 1;
    if (count > 0 && depth >= Limits.VALUE_DEPTH_MAX) {
      throw new MalformedException("a value is nested over " + Limits.VALUE_DEPTH_MAX + " deep");
    }
    return new Open(kind, first, count, in.position(), depth, outer);
  }

  /** The bytes of a text or blob, given those of its encoding, which start with the length. */
  private static int payloadBytes(Kind kind, int encodedBytes) {
    if (kind != Kind.TEXT && kind != Kind.URI && kind != Kind.BLOB) {
      return 0;
    }
    return encodedBytes - (encodedBytes <= 1 << 7 ? 1 : encodedBytes <= (1 << 14) + 1 ? 2 : 3);
  }

  private static Data scalar(Kind kind, Decoder in) {
    return switch (kind) {
      case BOOL -> new Data.Bool(in.bool());
      case INT -> new Data.Int(in.signed());
      case TEXT -> new Data.Text(in.text(Limits.VALUE_BYTES_MAX));
      case URI -> new Data.Uri(in.text(Limits.VALUE_BYTES_MAX));
      case BLOB -> new Data.Blob(Bytes.wrap(in.bytes(Limits.VALUE_BYTES_MAX)));
      default -> Data.NIL;
    };
  }

  private static Data collection(Open open, Data[] items, Decoder in) {
    int from = open.position();
    int to = in.position();
    return switch (open.kind()) {
      case LIST -> new Data.ListOf(Frozen.decoded(items, false, from, to));
      case TUPLE -> new Data.Tuple(Frozen.decoded(items, false, from, to));
      case SET -> new Data.SetOf(Frozen.decoded(ascending(items, 1, in), true, from, to));
      default -> new Data.MapOf(Frozen.decoded(entries(ascending(items, 2, in)), true, from, to));
    };
  }

  /** Refuses items unless every one of them, or every second one, is above the last. */
  private static Data[] ascending(Data[] items, int stride, Decoder in) {
    for (int i = stride; i < items.length; i += stride) {
      if (DataOrder.compare(items[i - stride], items[i], in) >= 0) {
        throw new MalformedException("a set's items or a map's keys are not in ascending order");
      }
    }
    return items;
  }

  private static Data.Entry[] entries(Data[] items) {
    if (items.length % 2 != 0) {
      throw new MalformedException("a map has a key without a value");
    }
    Data.Entry[] entries = new Data.Entry[items.length / 2];
    for (int i = 0; i < entries.length; i++) {
      entries[i] = new Data.Entry(items[2 * i], items[2 * i + 1]);
    }
    return entries;
  }
}

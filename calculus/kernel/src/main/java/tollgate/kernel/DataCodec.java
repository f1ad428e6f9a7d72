package tollgate.kernel;

import java.util.ArrayList;
import java.util.List;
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

  /** A collection whose children are still being read. */
  private record Open(Kind kind, int count, List<Data> items, int depth, @Nullable Open outer) {}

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
    Open open = null;
    long weightBytes = 0;
    while (true) {
      Kind kind = in.tag(KINDS);
      int start = in.position();
      Data done = null;
      if (kind.compareTo(Kind.LIST) < 0) {
        done = scalar(kind, in);
      } else {
        open = begin(kind, in.count(Limits.VALUE_BYTES_MAX), open);
      }
      weightBytes += Limits.NODE_BYTES + payloadBytes(kind, in.position() - start);
      if (weightBytes > Limits.VALUE_BYTES_MAX) {
        throw new MalformedException("a value weighs over " + Limits.VALUE_BYTES_MAX + " bytes");
      }
      while (open != null) {
        if (done != null) {
          open.items().add(done);
        }
        if (open.items().size() < open.count()) {
          break;
        }
        done = collection(open.kind(), open.items());
        open = open.outer();
      }
      if (open == null && done != null) {
        return done;
      }
    }
  }

  private static Open begin(Kind kind, int count, @Nullable Open outer) {
    int depth = outer == null ? 1 : outer.depth() + 1;
    if (count > 0 && depth >= Limits.VALUE_DEPTH_MAX) {
      throw new MalformedException("a value is nested over " + Limits.VALUE_DEPTH_MAX + " deep");
    }
    // The count is not yet backed by bytes at every level, so it does not size the list.
    return new Open(kind, count, new ArrayList<>(Math.min(count, 8)), depth, outer);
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

  private static Data collection(Kind kind, List<Data> items) {
    return switch (kind) {
      case LIST -> new Data.ListOf(List.copyOf(items));
      case TUPLE -> new Data.Tuple(List.copyOf(items));
      case SET -> new Data.SetOf(DataOrder.ascending(items, DataOrder.ITEMS));
      default -> new Data.MapOf(DataOrder.ascending(entries(items), DataOrder.KEYS));
    };
  }

  private static List<Data.Entry> entries(List<Data> items) {
    if (items.size() % 2 != 0) {
      throw new MalformedException("a map has a key without a value");
    }
    List<Data.Entry> entries = new ArrayList<>(items.size() / 2);
    for (int i = 0; i < items.size(); i += 2) {
      entries.add(new Data.Entry(items.get(i), items.get(i + 1)));
    }
    return entries;
  }
}

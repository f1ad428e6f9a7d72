package tollgate.kernel;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/**
 * Ground data: literals, arguments and results. It holds no name, process or stack. A purse's or
 * signer's address is a {@link Blob} of 32 bytes.
 */
public sealed interface Data extends Comparable<Data> {
  Data NIL = new Nil();

  /** Its only value is {@link #NIL}. */
  final class Nil implements Data {
    private Nil() {}

    @Override
    public String toString() {
      return "Nil";
    }

    @Override
    public int hashCode() {
      return 0;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Nil;
    }
  }

  record Bool(boolean value) implements Data {}

  // Every call asks these three for their sizes and weights, several times.
  record Int(long value) implements Data {
    @Override
    public long size() {
      return value;
    }

    @Override
    public long weightBytes() {
      return Limits.NODE_BYTES;
    }
  }

  record Text(String value) implements Data {
    @Override
    public long size() {
      return value.length();
    }

    @Override
    public long weightBytes() {
      return (long) Limits.NODE_BYTES + Encoder.sizeOfText(value);
    }
  }

  record Uri(String value) implements Data {
    @Override
    public long weightBytes() {
      return (long) Limits.NODE_BYTES + Encoder.sizeOfText(value);
    }
  }

  record Blob(Bytes value) implements Data {
    @Override
    public long size() {
      return value.length();
    }

    @Override
    public long weightBytes() {
      return (long) Limits.NODE_BYTES + value.length();
    }
  }

  record ListOf(List<Data> items) implements Data {}

  record Tuple(List<Data> items) implements Data {}

  /** A set. The constructor sorts its items and drops repeats. */
  record SetOf(List<Data> items) implements Data {
    public SetOf {
      items = DataOrder.distinct(items, DataOrder.ITEMS, Data[]::new);
    }
  }

  /** A map. The constructor sorts its entries by key, and the last entry for a key wins. */
  record MapOf(List<Entry> entries) implements Data {
    public MapOf {
      entries = DataOrder.distinct(entries, DataOrder.KEYS, Entry[]::new);
    }
  }

  record Entry(Data key, Data value) {}

  /** The values directly inside this one. A map's keys and values alternate. */
  default List<Data> children() {
    return switch (this) {
      case ListOf list -> list.items();
      case Tuple tuple -> tuple.items();
      case SetOf set -> set.items();
      case MapOf map -> {
        List<Data> both = new ArrayList<>(2 * map.entries().size());
        for (Entry entry : map.entries()) {
          both.add(entry.key());
          both.add(entry.value());
        }
        yield both;
      }
      default -> List.of();
    };
  }

  /**
   * The number that a {@link Measure} reads: an Int's value, the length of a text (in UTF-16
   * units), blob or collection, and 0 for anything else, names and processes included.
   */
  default long size() {
    return this instanceof MapOf map ? map.entries().size() : children().size();
  }

  /** {@link Limits#NODE_BYTES} for each node, plus the bytes of blobs and of UTF-8 text. */
  default long weightBytes() {
    long weight = Limits.NODE_BYTES;
    List<Data> children = children();
    for (int i = 0; i < children.size(); i++) {
      weight += children.get(i).weightBytes();
    }
    return weight;
  }

  /** Orders by kind as declared here, then by value; collections item by item. */
  @Override
  default int compareTo(Data other) {
    return DataOrder.compare(this, other, null);
  }

  default void write(Encoder out) {
    DataCodec.write(this, out);
  }

  /** Reads one value, and refuses one that is too deep, too heavy or out of order. */
  static Data read(Decoder in) {
    return DataCodec.read(in);
  }
}

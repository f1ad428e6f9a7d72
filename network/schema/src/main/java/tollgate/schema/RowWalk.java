package tollgate.schema;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.service.Service;
import tollgate.protocol.Name;

/**
 * Reads a page of a table from the ledger's records: the label, the charter, the running program,
 * and the nodes of the service's B+ tree. A node makes this walk to learn which records a proof
 * needs, and a client repeats it over that proof. So a page has one possible content, and its end
 * is proved by the next key. {@code vectors/rows.txt} pins the formats, which are the runtime's.
 */
final class RowWalk {
  /** A page takes no more rows once it has so many bytes of them. */
  static final int ROW_BYTES_MAX = 256 << 10;

  /** Nor once it has read so many records. */
  static final int RECORDS_MAX = 256;

  // The families of records.
  private static final long NODE = 2;
  private static final long LABEL = 6;
  private static final long CHARTER = 7;
  private static final long PROGRAM = 8;
  private static final long STATE = 10;

  private static final int LABEL_TAG = 9;
  private static final int FIRST_TABLE = 5;
  private static final byte[] END_KEY = {0};
  private static final int APART = 1 << 15;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Entry(byte[] key, byte[] value, boolean isApart) {}

  private record Charter(Hash program, long latestMs) {}

  private final Function<Hash, Bytes> source;
  private final Map<Hash, Bytes> records = new HashMap<>();
  private final List<Data> rows = new ArrayList<>();
  private long rowBytes;

  /** {@code source} gives a record, which is empty if there is none. It is asked once for each. */
  RowWalk(Function<Hash, Bytes> source) {
    this.source = source;
  }

  /** Throws {@link MalformedException} if there is no such table, or the query does not fit it. */
  RowProof.Page page(Name name, ServiceQuery.Rows query, long timeMs) {
    Hash label = new Encoder().u8(LABEL_TAG).hash(name.publisher()).text(name.label()).digest();
    Hash id = new Decoder(read(keyOf(LABEL, label))).hash();
    Charter charter = charterIn(new Decoder(read(keyOf(CHARTER, id))));
    Hash root = keyOf(STATE, id);
    if (timeMs >= endMs(root, charter)) {
      throw new MalformedException("the service has ended");
    }
    List<Service.Table> tables =
        Objects.requireNonNull(
                ProgramCodec.decode(read(keyOf(PROGRAM, charter.program()))).service())
            .tables();
    int index = tables.stream().map(Service.Table::name).toList().indexOf(query.table());
    if (index < 0) {
      throw new MalformedException("the service has no such table");
    }
    Service.Table table = tables.get(index);
    Supplier<Encoder> start = () -> new Encoder().u8(FIRST_TABLE + index);
    byte[] prefix = StoredValues.writePrefix(query.under(), table.key(), start.get()).toArray();
    byte[] from =
        query
            .after()
            .map(it -> StoredValues.writeKey(it, table.key(), start.get()).u8(0).toArray())
            .filter(it -> Arrays.compareUnsigned(it, prefix) > 0)
            .orElse(prefix);
    Predicate<Entry> isIn = it -> startsWith(it.key, prefix);
    Optional<Entry> stop = scan(root, from, it -> isIn.test(it) && take(it, table, query.limit()));
    return new RowProof.Page(id, charter.program(), table, rows, stop.filter(isIn).isPresent());
  }

  private long endMs(Hash root, Charter charter) {
    return scan(root, END_KEY, _ -> false)
        .filter(it -> Arrays.equals(it.key, END_KEY))
        .map(it -> new Decoder(it.value).nat())
        .orElse(charter.latestMs());
  }

  private boolean take(Entry entry, Service.Table table, int limit) {
    if (rows.size() == limit || rowBytes >= ROW_BYTES_MAX || records.size() >= RECORDS_MAX) {
      return false;
    }
    byte[] stored = entry.isApart ? read(childOf(entry)) : entry.value;
    rowBytes += entry.key.length + stored.length;
    // A key begins with its table, and a row with its depositor.
    Data key = StoredValues.read(new Decoder(entry.key, 1, entry.key.length - 1));
    Data row = StoredValues.read(new Decoder(stored, Hash.BYTES, stored.length - Hash.BYTES));
    rows.add(new Data.Tuple(List.of(key, StoredValues.padded(row, table.value()))));
    return true;
  }

  /** Offers the entries from a key on, and returns the first that is not taken. */
  private Optional<Entry> scan(Hash place, byte[] from, Predicate<Entry> take) {
    byte[] node = read(place);
    List<Entry> entries = entriesOf(node);
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      if (node[0] == 0) {
        if (Arrays.compareUnsigned(entry.key, from) >= 0 && !take.test(entry)) {
          return Optional.of(entry);
        }
      } else if (i + 1 == entries.size()
          || Arrays.compareUnsigned(entries.get(i + 1).key, from) > 0) {
        Optional<Entry> stop = scan(childOf(entry), from, take);
        if (stop.isPresent()) {
          return stop;
        }
      }
    }
    return Optional.empty();
  }

  /** A node is its level, a count, where each entry starts, and the entries. */
  private static List<Entry> entriesOf(byte[] node) {
    ByteBuffer numbers = ByteBuffer.wrap(node);
    int count = node.length == 0 ? 0 : numbers.getChar(1);
    int body = 3 + 2 * count;
    List<Entry> entries = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      int start = body + numbers.getChar(3 + 2 * i);
      int end = i + 1 == count ? node.length : body + numbers.getChar(5 + 2 * i);
      int marked = numbers.getChar(start);
      int keyEnd = start + 2 + marked % APART;
      entries.add(
          new Entry(
              Arrays.copyOfRange(node, start + 2, keyEnd),
              Arrays.copyOfRange(node, keyEnd, end),
              marked >= APART));
    }
    return entries;
  }

  private static Charter charterIn(Decoder in) {
    in.raw(2 * Hash.BYTES); // Its id and its signer.
    in.list(1, next -> next.bytes(next.remaining())); // Its label.
    in.list(in.remaining(), StoredValues::read); // Its arguments.
    skipLists(2, in); // Purses and imports.
    Hash first = in.hash();
    in.raw(2 * Hash.BYTES); // Its address and its heir.
    long latestMs = in.nat();
    in.nat(); // Its deposit.
    skipLists(3, in); // Its imports' addresses, its footprint and its assets.
    in.bytes(in.remaining()); // Its intent.
    in.nat(); // The height of its birth.
    if (!in.bool()) {
      return new Charter(first, latestMs);
    }
    in.hash(); // The deployment that posted its upgrade.
    return new Charter(in.hash(), latestMs);
  }

  private static void skipLists(int count, Decoder in) {
    for (int i = 0; i < count; i++) {
      in.list(in.remaining(), Decoder::hash);
    }
  }

  private byte[] read(Hash key) {
    return records.computeIfAbsent(key, source).array();
  }

  private static Hash childOf(Entry entry) {
    return new Hash(NODE << 56, 0, 0, new Decoder(entry.value).nat());
  }

  private static Hash keyOf(long family, Hash digest) {
    return new Hash(
        family << 56 | digest.w0() >>> Byte.SIZE, digest.w1(), digest.w2(), digest.w3());
  }

  private static boolean startsWith(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }
}

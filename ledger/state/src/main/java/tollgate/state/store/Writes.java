package tollgate.state.store;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.HashIndex;
import tollgate.codec.Invariant;
import tollgate.codec.Workers;

/**
 * What one cut has written, and the tree does not have yet. One thread fills it and looks things
 * up. Once it is full, another may copy it into the tree meanwhile.
 */
final class Writes {
  /** What {@link #balanceAt} says of a purse that has not moved. */
  static final long UNMOVED = -1;

  /** A record's last value, or none if it was removed. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Put(Part first, byte @Nullable [] value) {
    /** Its own copy, since another thread is to hash it. */
    Put {
      value = value == null ? null : value.clone();
    }

    byte @Nullable [] copy() {
      return value == null ? null : value.clone();
    }
  }

  /** Distinct purses by their keys, with each one's balance before and after. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Moves(Hash[] keys, long[] before, long[] after) {
    static final Moves NONE = new Moves(new Hash[0], new long[0], new long[0]);
  }

  private record OfKind(HashIndex keys, List<Put> puts) {}

  final long height;
  private final Map<RecordKind, OfKind> records = new EnumMap<>(RecordKind.class);
  private Moves moves = Moves.NONE;

  /** Most cuts are in the tree before anyone asks. */
  private @Nullable HashIndex moved;

  Writes(long height) {
    this.height = height;
  }

  /** Makes room for so many more records of a kind. */
  void expect(RecordKind kind, int count) {
    HashIndex keys = ofKind(kind).keys;
    keys.reserve(keys.size() + count);
  }

  void add(Put put) {
    OfKind known = ofKind(put.first.kind());
    int number = known.keys.number(put.first.key());
    if (number < known.puts.size()) {
      known.puts.set(number, put);
    } else {
      known.puts.add(put);
    }
  }

  void add(Moves all) {
    Invariant.check(moves.keys.length == 0, "a cut moves its purses once");
    moves = all;
    moved = null;
  }

  @Nullable Put find(RecordKind kind, Hash key) {
    OfKind known = records.get(kind);
    int number = known == null ? -1 : known.keys.find(key);
    return known == null || number < 0 ? null : known.puts.get(number);
  }

  long balanceAt(Hash key) {
    if (moved == null) {
      moved = new HashIndex(moves.keys.length);
      moved.numberAll(moves.keys);
    }
    int number = moved.find(key);
    return number < 0 ? UNMOVED : moves.after[number];
  }

  Moves moves() {
    return moves;
  }

  /** Each record's first piece, hashed. */
  Write[] hashed(Workers workers) {
    List<Put> all = new ArrayList<>();
    records.values().forEach(known -> all.addAll(known.puts));
    Write[] writes = new Write[all.size()];
    workers.forEachSmall(
        writes.length, i -> writes[i] = Write.of(all.get(i).first, all.get(i).value));
    return writes;
  }

  private OfKind ofKind(RecordKind kind) {
    return records.computeIfAbsent(kind, _ -> new OfKind(new HashIndex(0), new ArrayList<>()));
  }
}

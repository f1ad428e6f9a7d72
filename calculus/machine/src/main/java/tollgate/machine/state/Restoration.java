package tollgate.machine.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.machine.value.Shared;
import tollgate.machine.value.Stack;

/** The terms and counters in a full set of records, which the caller has authenticated. */
final class Restoration {
  /** A record that has been read up to its body. */
  private record Opened(RecordType type, List<Hash> references, Decoder body) {
    static Opened of(byte[] bytes, int layout) {
      Decoder in = new Decoder(bytes);
      in.version(layout, "a record of the machine's");
      return new Opened(in.tag(RecordType.values()), in.list(in.remaining(), Decoder::hash), in);
    }
  }

  private final int layout;
  private final Map<Hash, byte[]> given = new HashMap<>();
  private final Map<Hash, Opened> unread = new HashMap<>();
  private final Map<Hash, Shared> shared = new HashMap<>();
  private final List<Term> terms = new ArrayList<>();
  private final Map<Long, Stack> deposits = new HashMap<>();
  private final SortedMap<Long, Stack> reserved = new TreeMap<>();
  private Counters counters = Counters.GENESIS;

  Restoration(Iterable<byte[]> records, int layout) {
    this.layout = layout;
    List<byte[]> termRecords = new ArrayList<>();
    for (byte[] bytes : records) {
      Opened record = Opened.of(bytes, layout);
      if (record.type().isShared()) {
        Hash hash = Hash.of(bytes);
        unread.put(hash, record);
        given.put(hash, bytes);
      } else if (record.type() == RecordType.COUNTERS) {
        counters = Counters.read(record.body(), layout == Migration.RULES_3_LAYOUT);
        given.put(Counters.KEY, bytes);
      } else if (record.type() == RecordType.LODGING || record.type() == RecordType.TURN) {
        given.put(Records.keyOf(record.body().nat()), bytes);
      } else if (record.type() == RecordType.RESERVATION) {
        long serial = record.body().nat();
        given.put(Records.keyOf(serial), bytes);
        reserved.put(serial, readerOf(record).reservedDeposit());
      } else {
        termRecords.add(bytes);
      }
    }
    for (byte[] bytes : termRecords) {
      Opened record = Opened.of(bytes, layout);
      record.references().forEach(this::readShared);
      RecordReader reader = readerOf(record);
      Stack deposit = reader.deposit();
      terms.add(reader.term(record.type()));
      deposits.put(terms.getLast().serial(), deposit);
      given.put(Records.keyOf(terms.getLast().serial()), bytes);
    }
    terms.sort(Comparator.comparingLong(Term::serial));
  }

  /** Oldest first, so each run comes before what it made. */
  List<Term> terms() {
    return terms;
  }

  Set<Hash> keys() {
    return given.keySet();
  }

  Stack depositOf(Term term) {
    return deposits.getOrDefault(term.serial(), Stack.EMPTY);
  }

  /** The deposits that rules 3 held for room, oldest first. */
  Stack reserved() {
    return reserved.values().stream().reduce(Stack.EMPTY, Stack::join);
  }

  Counters counters() {
    return counters;
  }

  /** Refuses the records unless storing what was read from them gives exactly the same ones. */
  void checkAgainst(Map<Hash, byte @Nullable []> written) {
    if (written.size() != given.size()
        || !given.keySet().stream().allMatch(k -> Arrays.equals(given.get(k), written.get(k)))) {
      throw new MalformedException("the records are not those of one state");
    }
  }

  /** Reads a shared record after all that it refers to, off the JVM's stack. */
  private void readShared(Hash root) {
    ArrayDeque<Hash> path = new ArrayDeque<>(List.of(root));
    while (!path.isEmpty()) {
      Hash hash = path.peek();
      if (shared.containsKey(hash)) {
        path.pop();
        continue;
      }
      Opened record = unread.get(hash);
      if (record == null) {
        throw new MalformedException("record " + hash + " is missing");
      }
      if (shared.keySet().containsAll(record.references())) {
        shared.put(hash, readerOf(record).shared(record.type()));
      } else {
        record.references().forEach(path::push);
      }
    }
  }

  private RecordReader readerOf(Opened record) {
    return new RecordReader(
        record.body(), record.references().stream().map(shared::get).toList(), layout);
  }
}

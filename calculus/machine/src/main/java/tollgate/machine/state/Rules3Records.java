package tollgate.machine.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.machine.value.Author;
import tollgate.machine.value.Shared;
import tollgate.machine.value.Stack;

/** The terms and counters in the full set of records that rules 3 left. */
final class Rules3Records {
  private static final int TERM_KEY_TAG = 0xFF;

  private final Set<Hash> keys = new HashSet<>();
  private final Map<Hash, Frame> unread = new HashMap<>();
  private final Map<Hash, Shared> shared = new HashMap<>();
  private final Map<Hash, Long> authors = new HashMap<>();
  private final List<Term> terms = new ArrayList<>();
  private final SortedMap<Long, Stack> reserved = new TreeMap<>();
  private Counters counters = Counters.GENESIS;

  Rules3Records(Iterable<byte[]> records) {
    List<Frame> termRecords = new ArrayList<>();
    for (byte[] bytes : records) {
      Frame record = Frame.of(bytes, Migration.RULES_3_LAYOUT);
      if (record.type().isShared()) {
        unread.put(Hash.of(bytes), record);
      } else {
        termRecords.add(record);
      }
    }
    keys.addAll(unread.keySet());
    termRecords.forEach(record -> keys.add(keyOf(read(record))));
    terms.replaceAll(term -> term instanceof Term.Retired it ? withAuthor(it) : term);
    terms.sort(Comparator.comparingLong(Term::serial));
  }

  /** Oldest first, so each run comes before what it made. */
  List<Term> terms() {
    return terms;
  }

  Set<Hash> keys() {
    return keys;
  }

  /** The deposits that rules 3 held for room, oldest first. */
  Stack reserved() {
    return reserved.values().stream().reduce(Stack.EMPTY, Stack::join);
  }

  Counters counters() {
    return counters;
  }

  /** Takes in a record that is keyed by a serial, and returns that. */
  private long read(Frame record) {
    record.references().forEach(this::readShared);
    return switch (record.type()) {
      case COUNTERS -> {
        counters = Counters.read(record.body(), true);
        yield 0;
      }
      case LODGING, TURN -> record.body().nat();
      case RESERVATION -> {
        long serial = record.body().nat();
        reserved.put(serial, readerOf(record).reservedDeposit());
        yield serial;
      }
      default -> {
        terms.add(readerOf(record).term(record.type()));
        yield terms.getLast().serial();
      }
    };
  }

  /** If nothing of a retired deployment is stored, no one can ask by its serial. */
  private Term.Retired withAuthor(Term.Retired it) {
    long author = authors.getOrDefault(it.deployment(), it.serial());
    return new Term.Retired(it.serial(), it.deployment(), author, it.byRun(), it.untilMs());
  }

  private static Hash keyOf(long serial) {
    return new Encoder().u8(TERM_KEY_TAG).nat(serial).digest();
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
      Frame record = unread.get(hash);
      if (record == null) {
        throw new MalformedException("record " + hash + " is missing");
      }
      if (shared.keySet().containsAll(record.references())) {
        Shared value = readerOf(record).shared(record.type());
        shared.put(hash, value);
        if (value instanceof Author author) {
          authors.put(author.id(), author.serial());
        }
      } else {
        record.references().forEach(path::push);
      }
    }
  }

  private RecordReader readerOf(Frame record) {
    return new RecordReader(
        record, key -> Objects.requireNonNull(shared.get(key)), Migration.RULES_3_LAYOUT);
  }
}

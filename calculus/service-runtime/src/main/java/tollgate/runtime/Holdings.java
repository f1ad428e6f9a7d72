package tollgate.runtime;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.machine.Holding;
import tollgate.machine.Outcome;
import tollgate.machine.state.RecordSource;
import tollgate.runtime.storage.Family;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.storage.Records;

/**
 * What services hold for each purse: its total, and then its stacks and its deposits in each
 * service. That is the sum of the purse's own map, the {@link HoldJournal} and this cut's changes.
 */
final class Holdings {
  private static final byte[] TOTAL_KEY = {};

  private record Place(Hash purse, Hash service, boolean isDeposit) implements Comparable<Place> {
    private static final Comparator<Place> ORDER =
        Comparator.comparing(Place::purse)
            .thenComparing(Place::service)
            .thenComparing(Place::isDeposit);

    static Place of(Hold change) {
      return new Place(change.purse(), change.service(), change.isDeposit());
    }

    byte[] key() {
      return new Encoder(Hash.BYTES + 1).hash(service).bool(isDeposit).toArray();
    }

    // A record's own two go through method handles.
    @Override
    public boolean equals(Object other) {
      return other instanceof Place it
          && isDeposit == it.isDeposit
          && purse.equals(it.purse)
          && service.equals(it.service);
    }

    @Override
    public int hashCode() {
      return 31 * purse.hashCode() + service.hashCode() + (isDeposit ? 1 : 0);
    }

    /** It has an order so that chosen collisions cannot slow a hash map. */
    @Override
    public int compareTo(Place other) {
      return ORDER.compare(this, other);
    }
  }

  private final Records records;
  private final HoldJournal journal;
  private Holds fresh = new Holds(0);

  Holdings(Records records, RecordSource source) {
    this.records = records;
    this.journal = new HoldJournal(source);
  }

  long total(Hash purse) {
    long[] total = {numberIn(mapAt(rootOf(purse)).get(TOTAL_KEY))};
    forEachChange(purse, change -> total[0] += change.tokens());
    return total[0];
  }

  void add(Hold change) {
    fresh.add(change);
  }

  List<Holding> list(Hash purse, int countMax) {
    SortedMap<Bytes, Long> sums = new TreeMap<>();
    forEachChange(purse, it -> sums.merge(Bytes.wrap(Place.of(it).key()), it.tokens(), Long::sum));
    OrderedMap map = mapAt(rootOf(purse));
    // Each change may empty one place.
    long wanted = (long) countMax + sums.size();
    for (OrderedMap.Entry entry = map.ceiling(OrderedMap.successor(TOTAL_KEY));
        entry != null && wanted-- > 0;
        entry = map.after(entry)) {
      sums.merge(Bytes.wrap(entry.key()), numberIn(entry.value()), Long::sum);
    }
    return sums.entrySet().stream()
        .filter(sum -> sum.getValue() != 0)
        .limit(countMax)
        .map(sum -> holding(new Decoder(sum.getKey().array()), sum.getValue()))
        .toList();
  }

  /** Ends a cut. It writes purses' maps, and returns the journal's records. */
  List<Outcome.Change> finish() {
    if (fresh.isEmpty()) {
      return List.of();
    }
    Map<Place, long[]> sums = LinkedHashMap.newLinkedHashMap(fresh.size());
    List<Outcome.Change> changes =
        journal.turnOver(
            fresh,
            change ->
                sums.computeIfAbsent(Place.of(change), _ -> new long[1])[0] += change.tokens());
    fresh = new Holds(fresh.size() * 5 / 4);
    List<Map.Entry<Place, long[]>> left = new ArrayList<>();
    List<Hash> roots = new ArrayList<>();
    for (Map.Entry<Place, long[]> sum : sums.entrySet()) {
      if (sum.getValue()[0] != 0) {
        left.add(sum);
        roots.add(rootOf(sum.getKey().purse()));
      }
    }
    records.prefetch(roots);
    for (int at = 0; at < left.size(); at++) {
      OrderedMap map = mapAt(roots.get(at));
      long more = left.get(at).getValue()[0];
      add(map, TOTAL_KEY, more);
      add(map, left.get(at).getKey().key(), more);
    }
    return changes;
  }

  void discard() {
    fresh = fresh.isEmpty() ? fresh : new Holds(0);
  }

  private void forEachChange(Hash purse, Consumer<Hold> action) {
    journal.forEachOf(purse, action);
    fresh.forEachOf(purse, action);
  }

  private static Holding holding(Decoder key, long tokens) {
    Hash service = key.hash();
    Holding.Kind kind = key.bool() ? Holding.Kind.DEPOSIT : Holding.Kind.SERVICE;
    return new Holding(tokens, kind, service, Hash.ZERO, 0, 0);
  }

  static Hash rootOf(Hash purse) {
    return Family.HOLDINGS.key(purse.hashed());
  }

  private OrderedMap mapAt(Hash root) {
    return new OrderedMap(records, root);
  }

  private static void add(OrderedMap map, byte[] key, long more) {
    long sum = numberIn(map.get(key)) + more;
    Invariant.check(sum >= 0, "a service gives back only what it holds");
    if (sum == 0) {
      map.remove(key);
    } else {
      map.put(key, new Encoder(10).nat(sum).toArray());
    }
  }

  private static long numberIn(byte @Nullable [] value) {
    return value == null ? 0 : new Decoder(value).nat();
  }
}

package tollgate.runtime;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.machine.Holding;
import tollgate.runtime.storage.Family;
import tollgate.runtime.storage.OrderedMap;
import tollgate.runtime.storage.Records;

/**
 * What services hold for each purse: its total, and then its stacks and its deposits in each
 * service.
 */
final class Holdings {
  private static final byte[] TOTAL_KEY = {};

  private final Records records;

  Holdings(Records records) {
    this.records = records;
  }

  long total(Hash purse) {
    return numberIn(mapOf(purse).get(TOTAL_KEY));
  }

  void add(Hash purse, Hash service, boolean isDeposit, long tokens) {
    OrderedMap map = mapOf(purse);
    add(map, TOTAL_KEY, tokens);
    add(map, new Encoder(Hash.BYTES + 1).hash(service).bool(isDeposit).toArray(), tokens);
  }

  List<Holding> list(Hash purse, int countMax) {
    OrderedMap map = mapOf(purse);
    List<Holding> found = new ArrayList<>();
    for (OrderedMap.Entry entry = map.ceiling(OrderedMap.successor(TOTAL_KEY));
        entry != null && found.size() < countMax;
        entry = map.after(entry)) {
      Decoder key = new Decoder(entry.key());
      Hash service = key.hash();
      Holding.Kind kind = key.bool() ? Holding.Kind.DEPOSIT : Holding.Kind.SERVICE;
      found.add(new Holding(numberIn(entry.value()), kind, service, Hash.ZERO, 0, 0));
    }
    return found;
  }

  private OrderedMap mapOf(Hash purse) {
    return new OrderedMap(records, Family.HOLDINGS.key(purse.hashed()));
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

package tollgate.machine.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import tollgate.codec.Hash;

/** The hashes in the records that a cut has written, by table. Among them are its tokens' homes. */
final class Sightings {
  private Map<Hash, List<Collection<Hash>>> byTable = new LinkedHashMap<>();

  /** The tables that were written whole, so that what was not seen in them is not there. */
  private Map<Hash, Collection<Hash>> whole = new HashMap<>();

  Consumer<Collection<Hash>> in(Hash table) {
    return hashes -> byTable.computeIfAbsent(table, _ -> new ArrayList<>(1)).add(hashes);
  }

  void noteWhole(Hash table, Collection<Hash> hashes) {
    byTable.remove(table);
    whole.put(table, hashes);
  }

  void noteGrown(Hash table) {
    whole.remove(table);
  }

  boolean isKnownToLack(Hash table, Hash purse) {
    Collection<Hash> hashes = whole.get(table);
    return hashes != null && !hashes.contains(purse);
  }

  /** The tables in which each of some purses was seen, in the order in which they were written. */
  Map<Hash, Set<Hash>> tablesOf(Set<Hash> purses) {
    Map<Hash, Set<Hash>> tables = new HashMap<>();
    byTable.forEach(
        (table, records) -> {
          for (Collection<Hash> hashes : records) {
            for (Hash hash : hashes) {
              if (purses.contains(hash)) {
                tables.computeIfAbsent(hash, _ -> new LinkedHashSet<>(2)).add(table);
              }
            }
          }
        });
    return tables;
  }

  void clear() {
    byTable = new LinkedHashMap<>();
    whole = new HashMap<>();
  }
}

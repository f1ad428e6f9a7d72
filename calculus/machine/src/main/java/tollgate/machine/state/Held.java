package tollgate.machine.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.machine.state.Records.Family;
import tollgate.machine.state.TableKey.Part;

/** How many of each purse's tokens the terms hold, and where some of them are. */
public final class Held {
  /** An exact list of places would cost a write for each token that moves. */
  static final int TABLES_MAX = 64;

  /** Tables that are not a deployment's hold only deposits, and must not push the others out. */
  private static final int NAMED_TABLES_BELOW = 8;

  /**
   * A purse's record.
   *
   * @param tables the root keys of those in which its tokens were last seen, the oldest first
   */
  record Entry(long tokens, List<Hash> tables) {
    private static final Entry NONE = new Entry(0, List.of());

    static Entry read(Decoder in) {
      return new Entry(
          in.nat(),
          in.list(TABLES_MAX, _ -> in.bool() ? Family.TABLE.key(in.signed()) : in.hash()));
    }

    void write(Encoder out) {
      out.nat(tokens).nat(tables.size());
      for (Hash table : tables) {
        if (Family.TABLE.hasNumbered(table)) {
          out.bool(true).signed(table.w3());
        } else {
          out.bool(false).hash(table);
        }
      }
    }
  }

  private final Pager pager;

  Held(Pager pager) {
    this.pager = pager;
  }

  public long tokensOf(Hash purse) {
    return entryIn(tableOf(purse)).tokens();
  }

  /** Adds to each purse's total. Call it once the cut's terms are committed. */
  public void change(Map<Hash, Long> changes) {
    Sightings sightings = pager.sightings();
    Map<Hash, Set<Hash>> seenIn = sightings.tablesOf(changes.keySet());
    changes.forEach(
        (purse, change) -> {
          Table table = tableOf(purse);
          Entry before = entryIn(table);
          if (before.tokens() + change == 0) {
            table.remove(Part.HELD.first());
            return;
          }
          List<Hash> tables = new ArrayList<>(before.tables());
          tables.removeIf(known -> sightings.isKnownToLack(known, purse));
          seenIn.getOrDefault(purse, Set.of()).forEach(seen -> add(seen, tables));
          table.put(Part.HELD.first(), new Entry(before.tokens() + change, tables));
        });
  }

  /** The tables to look in for a purse's tokens, the latest first. */
  List<Hash> tablesOf(Hash purse) {
    return entryIn(tableOf(purse)).tables().reversed();
  }

  private static void add(Hash table, List<Hash> tables) {
    if (!tables.contains(table)
        && (Family.TABLE.hasNumbered(table) || tables.size() < NAMED_TABLES_BELOW)) {
      if (tables.size() == TABLES_MAX) {
        tables.removeFirst();
      }
      tables.add(table);
    }
  }

  private Table tableOf(Hash purse) {
    return pager.table(Family.PURSE.key(purse));
  }

  private static Entry entryIn(Table table) {
    return table.get(Part.HELD.first()) instanceof Entry entry ? entry : Entry.NONE;
  }
}

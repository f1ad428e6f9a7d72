package tollgate.crypto;

import static tollgate.crypto.FieldVector.LANES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import tollgate.codec.Invariant;

/**
 * Sorts signatures into full groups of lanes, makes the tables that they lack, and gives the
 * library those that are too few for a group. It serves one thread.
 */
final class LaneScheduler {
  private final KeyTables kept;
  private final VectorVerifier vectors = new VectorVerifier();
  private final TableMaker maker = new TableMaker(Comb.OF_KEYS);

  /** A lane that is not needed keeps an earlier key. */
  private final byte[][] keys = new byte[LANES][];

  /**
   * Keys that earned a table while the library verified them, once for each such use. They wait
   * until they fill the lanes, so that no signature pays for more than one lane's table.
   */
  private final List<PublicKey> owed = new ArrayList<>(LANES);

  // The places in the list of those that wait for a table, and of those that have one.
  private final int[] lacking = new int[LANES];
  private final int[] ready = new int[LANES];
  private final double[][] readyTables = new double[LANES][];

  LaneScheduler(KeyTables kept) {
    this.kept = kept;
    Arrays.fill(keys, Edwards.base());
  }

  /** The places of the valid ones. */
  BitSet verify(List<Signed> all, Timings timings) {
    return new Batch(all, timings).verify();
  }

  private final class Batch {
    private final List<Signed> all;
    private final Timings timings;
    private final BitSet valid;
    private int readyCount;

    Batch(List<Signed> all, Timings timings) {
      this.all = all;
      this.timings = timings;
      this.valid = new BitSet(all.size());
    }

    BitSet verify() {
      BitSet withoutTables = new BitSet(all.size());
      for (int place = 0; place < all.size(); place++) {
        Signed signed = all.get(place);
        // A key that has a table has signed validly, so it has passed the checks on keys.
        double[] table = kept.get(signed.key());
        if (table == null) {
          withoutTables.set(place, signed.key().mayVerify(signed.signature().array()));
        } else if (signed.signature().length() == PublicKey.SIGNATURE_BYTES) {
          addReady(place, table);
        }
      }
      int place = withoutTables.nextSetBit(0);
      // The group that is not full goes first, to share the lanes that are part taken.
      for (int left = withoutTables.cardinality(); left > 0; ) {
        int count = (left - 1) % LANES + 1;
        for (int i = 0; i < count; i++, place = withoutTables.nextSetBit(place + 1)) {
          lacking[i] = place;
        }
        if (timings.areTablesWorthMaking(count, readyCount)) {
          verifyWithNewTables(count);
        } else {
          verifyWithoutTables(count);
        }
        left -= count;
      }
      verifyReady();
      return valid;
    }

    private void addReady(int place, double[] table) {
      ready[readyCount] = place;
      readyTables[readyCount] = table;
      if (++readyCount == LANES) {
        verifyReady();
      }
    }

    private void verifyReady() {
      if (timings.isGroupWorthRunning(readyCount)) {
        for (int lane = 0; lane < readyCount; lane++) {
          vectors.set(lane, all.get(ready[lane]), readyTables[lane]);
        }
        int verdicts = vectors.verify(readyCount);
        for (int lane = 0; lane < readyCount; lane++) {
          valid.set(ready[lane], (verdicts >> lane & 1) == 1);
        }
      } else {
        for (int i = 0; i < readyCount; i++) {
          valid.set(ready[i], all.get(ready[i]).isValid());
        }
      }
      readyCount = 0;
    }

    private void verifyWithNewTables(int count) {
      for (int lane = 0; lane < count; lane++) {
        keys[lane] = all.get(lacking[lane]).key().bytes().array();
      }
      maker.make(keys);
      for (int lane = 0; lane < count; lane++) {
        if (maker.isOnCurve(lane)) {
          addReady(lacking[lane], maker.table(lane));
        }
      }
      // None may be left waiting, since the maker will overwrite its tables.
      verifyReady();
      for (int lane = 0; lane < count; lane++) {
        PublicKey key = all.get(lacking[lane]).key();
        if (valid.get(lacking[lane]) && kept.countUse(key)) {
          kept.put(key, maker.table(lane));
        }
      }
    }

    private void verifyWithoutTables(int count) {
      for (int i = 0; i < count; i++) {
        Signed signed = all.get(lacking[i]);
        if (signed.isValid()) {
          valid.set(lacking[i]);
          if (kept.countUse(signed.key())) {
            owe(signed.key());
          }
        }
      }
    }
  }

  private void owe(PublicKey key) {
    owed.add(key);
    if (owed.size() < LANES) {
      return;
    }
    Arrays.setAll(keys, lane -> owed.get(lane).bytes().array());
    maker.make(keys);
    for (int lane = 0; lane < LANES; lane++) {
      Invariant.check(maker.isOnCurve(lane), "a key that has signed is on the curve");
      kept.put(owed.get(lane), maker.table(lane));
    }
    owed.clear();
  }
}

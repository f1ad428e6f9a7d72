package tollgate.crypto;

import static tollgate.crypto.FieldVector.LANES;
import static tollgate.crypto.VectorVerifier.PLACES;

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

  // For a round: the tables that were made for it, and the places in the list that have a table
  // and that lack one.
  private final double[][] made = new double[PLACES][Comb.OF_KEYS.tableDoubles()];
  private final int[] ready = new int[PLACES];
  private final double[][] readyTables = new double[PLACES][];
  private final int[] lacking = new int[PLACES];
  private int readyCount;

  LaneScheduler(KeyTables kept) {
    this.kept = kept;
    Arrays.fill(keys, Edwards.base());
  }

  /** The places of the valid ones. */
  BitSet verify(List<Signed> all, Timings timings) {
    BitSet valid = new BitSet(all.size());
    for (int from = 0; from < all.size(); from += PLACES) {
      verifyRound(all, from, Math.min(all.size(), from + PLACES), timings, valid);
    }
    return valid;
  }

  private void verifyRound(List<Signed> all, int from, int to, Timings timings, BitSet valid) {
    readyCount = 0;
    int lackingCount = 0;
    for (int place = from; place < to; place++) {
      Signed signed = all.get(place);
      if (Credential.isEnvelope(signed.signature())) {
        valid.set(place, signed.isValid());
        continue;
      }
      // A key that has a table has signed validly, so it has passed the checks on keys.
      double[] table = kept.get(signed.key());
      if (table == null && signed.key().mayVerify(signed.signature().array())) {
        lacking[lackingCount++] = place;
      } else if (table != null && signed.signature().length() == PublicKey.SIGNATURE_BYTES) {
        addReady(place, table);
      }
    }
    int keptCount = readyCount;
    for (int at = 0; at < lackingCount; at += LANES) {
      int count = Math.min(LANES, lackingCount - at);
      if (timings.areTablesWorthMaking(count, readyCount % LANES)) {
        makeTables(all, at, count);
      } else {
        verifyWithoutTables(all, at, count, valid);
      }
    }
    verifyReady(all, timings, valid);
    for (int i = keptCount; i < readyCount; i++) {
      PublicKey key = all.get(ready[i]).key();
      if (valid.get(ready[i]) && kept.earnsOne(key)) {
        kept.put(key, readyTables[i]);
      }
    }
  }

  private void addReady(int place, double[] table) {
    ready[readyCount] = place;
    readyTables[readyCount++] = table;
  }

  private void verifyReady(List<Signed> all, Timings timings, BitSet valid) {
    int odd = readyCount % LANES;
    int count = timings.isGroupWorthRunning(odd) ? readyCount : readyCount - odd;
    for (int i = 0; i < count; i++) {
      vectors.set(i, all.get(ready[i]), readyTables[i]);
    }
    long verdicts = count == 0 ? 0 : vectors.verify(count);
    for (int i = 0; i < readyCount; i++) {
      valid.set(ready[i], i < count ? (verdicts >> i & 1) == 1 : all.get(ready[i]).isValid());
    }
  }

  private void makeTables(List<Signed> all, int first, int count) {
    for (int lane = 0; lane < count; lane++) {
      keys[lane] = all.get(lacking[first + lane]).key().bytes().array();
    }
    maker.make(keys);
    for (int lane = 0; lane < count; lane++) {
      if (maker.isOnCurve(lane)) {
        double[] table = made[first + lane];
        System.arraycopy(maker.table(lane), 0, table, 0, table.length);
        addReady(lacking[first + lane], table);
      }
    }
  }

  private void verifyWithoutTables(List<Signed> all, int first, int count, BitSet valid) {
    for (int i = first; i < first + count; i++) {
      Signed signed = all.get(lacking[i]);
      if (signed.isValid()) {
        valid.set(lacking[i]);
        if (kept.earnsOne(signed.key())) {
          owe(signed.key());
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

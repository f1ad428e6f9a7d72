package tollgate.crypto;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.RecentRows;

/**
 * Verifies signatures, but not those whose verdicts it has lately given. A verdict is kept under
 * the whole hash of key, signature and message, so it serves no other. Any thread may use it.
 */
public final class SignatureMemo {
  private static final int IS_VALID = 0;

  private final RecentRows verdicts;
  private long verified;

  public SignatureMemo(int verdictsMin) {
    this.verdicts = new RecentRows(verdictsMin, 1);
  }

  /** The places of the valid ones. */
  public BitSet verify(List<Signed> all) {
    Hash[] names = new Hash[all.size()];
    for (int place = 0; place < names.length; place++) {
      names[place] = nameOf(all.get(place));
    }
    BitSet valid = new BitSet(names.length);
    BitSet unknown = recall(names, valid);
    List<Signed> distinct = new ArrayList<>(unknown.cardinality());
    Map<Hash, Integer> turns = HashMap.newHashMap(unknown.cardinality());
    int[] turnOf = new int[names.length];
    for (int place = unknown.nextSetBit(0); place >= 0; place = unknown.nextSetBit(place + 1)) {
      Integer earlier = turns.putIfAbsent(names[place], distinct.size());
      turnOf[place] = earlier == null ? distinct.size() : earlier;
      if (earlier == null) {
        distinct.add(all.get(place));
      }
    }
    BitSet fresh = Signatures.verify(distinct);
    synchronized (this) {
      verified += distinct.size();
      for (int place = unknown.nextSetBit(0); place >= 0; place = unknown.nextSetBit(place + 1)) {
        valid.set(place, fresh.get(turnOf[place]));
        verdicts.set(verdicts.open(names[place]), IS_VALID, valid.get(place) ? 1 : 0);
      }
    }
    return valid;
  }

  /** How many it has had to verify. */
  public synchronized long verified() {
    return verified;
  }

  /** Marks those that are known to be valid, and returns the places of those that are not known. */
  private synchronized BitSet recall(Hash[] names, BitSet valid) {
    BitSet unknown = new BitSet(names.length);
    verdicts.prefetch(Arrays.asList(names), name -> name);
    for (int place = 0; place < names.length; place++) {
      int row = verdicts.find(names[place]);
      if (row == RecentRows.ABSENT) {
        unknown.set(place);
      } else if (verdicts.get(row, IS_VALID) == 1) {
        valid.set(place);
      }
    }
    return unknown;
  }

  private static Hash nameOf(Signed signed) {
    return Encoder.hashOf(
        out ->
            out.raw(signed.key().bytes().array())
                .bytes(signed.signature().array())
                .raw(signed.message().array()));
  }
}

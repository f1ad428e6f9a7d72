package tollgate.runtime.asset;

import tollgate.codec.Hash;

/**
 * Names an account without hashing. It has an order so that chosen collisions cannot slow a map.
 */
record Holder(Hash asset, Hash purse) implements Comparable<Holder> {
  @Override
  public int compareTo(Holder other) {
    int order = purse.compareTo(other.purse);
    return order != 0 ? order : asset.compareTo(other.asset);
  }
}

package tollgate.runtime.asset;

import tollgate.codec.Hash;

/**
 * Names an account without hashing. It has an order so that chosen collisions cannot slow a map.
 */
record Holder(Hash asset, Hash purse) implements Comparable<Holder> {
  // A record's own two go through method handles.
  @Override
  public boolean equals(Object other) {
    return other instanceof Holder it && purse.equals(it.purse) && asset.equals(it.asset);
  }

  @Override
  public int hashCode() {
    return 31 * purse.hashCode() + asset.hashCode();
  }

  @Override
  public int compareTo(Holder other) {
    int order = purse.compareTo(other.purse);
    return order != 0 ? order : asset.compareTo(other.asset);
  }
}

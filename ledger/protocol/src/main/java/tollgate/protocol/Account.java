package tollgate.protocol;

import tollgate.codec.Hash;

/** One purse's money in one asset, as a key. */
record Account(Hash asset, Hash purse) implements Comparable<Account> {
  /** Programs choose the homes, so a map needs an order to fall back on. */
  @Override
  public int compareTo(Account other) {
    int order = asset.compareTo(other.asset);
    return order != 0 ? order : purse.compareTo(other.purse);
  }
}

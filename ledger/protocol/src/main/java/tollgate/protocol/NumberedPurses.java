package tollgate.protocol;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.HashIndex;

/**
 * Numbers a receipt's purses 0, 1, 2 and so on as they are first seen. Most receipts have two or
 * three, and searching those is cheaper than making an index.
 */
final class NumberedPurses {
  private static final int FEW = 8;

  private final Hash[] purses;
  private final @Nullable HashIndex index;
  private int size;

  NumberedPurses(int countMax) {
    purses = new Hash[countMax];
    index = countMax > FEW ? new HashIndex(countMax) : null;
  }

  int number(Hash purse) {
    int number = index == null ? find(purse) : index.number(purse);
    if (number >= 0 && number < size) {
      return number;
    }
    purses[size] = purse;
    return size++;
  }

  /** Its number, or -1 if it has none. */
  int find(Hash purse) {
    if (index != null) {
      return index.find(purse);
    }
    for (int number = 0; number < size; number++) {
      if (purses[number].equals(purse)) {
        return number;
      }
    }
    return -1;
  }

  boolean has(Hash purse) {
    return find(purse) >= 0;
  }

  Hash get(int number) {
    return purses[number];
  }

  int size() {
    return size;
  }
}

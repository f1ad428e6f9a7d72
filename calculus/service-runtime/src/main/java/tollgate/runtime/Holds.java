package tollgate.runtime;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.RandomAccess;
import java.util.function.Consumer;
import tollgate.codec.Hash;
import tollgate.codec.HashIndex;
import tollgate.runtime.Movement.Hold;

/** Changes in what is held, as flat words that refer to nothing. */
final class Holds extends AbstractList<Hold> implements RandomAccess {
  /** A change is a purse, a service, and the tokens above a bit that marks a deposit. */
  private static final int WORDS = 9;

  private long[] words;
  private int size;

  // The first so many changes, chained by purse, each as its index plus 1. This is brought up to
  // date when someone asks.
  private final HashIndex purses = new HashIndex(0);
  private int[] lastOfPurse = {};
  private int[] previous = {};
  private int indexed;

  Holds(int expectedSize) {
    words = new long[WORDS * expectedSize];
  }

  @Override
  public boolean add(Hold change) {
    int at = WORDS * size++;
    if (at == words.length) {
      words = Arrays.copyOf(words, WORDS * (size * 3 / 2));
    }
    change.purse().write(words, at);
    change.service().write(words, at + 4);
    words[at + 8] = change.tokens() << 1 | (change.isDeposit() ? 1 : 0);
    return true;
  }

  @Override
  public Hold get(int index) {
    int at = WORDS * index;
    long last = words[at + 8];
    return new Hold(Hash.read(words, at), last >> 1, Hash.read(words, at + 4), (last & 1) != 0);
  }

  @Override
  public int size() {
    return size;
  }

  void forEachOf(Hash purse, Consumer<Hold> action) {
    if (previous.length < size) {
      previous = Arrays.copyOf(previous, words.length / WORDS);
      lastOfPurse = Arrays.copyOf(lastOfPurse, previous.length);
      purses.reserve(previous.length);
    }
    for (; indexed < size; indexed++) {
      int number = purses.number(Hash.read(words, WORDS * indexed));
      previous[indexed] = lastOfPurse[number];
      lastOfPurse[number] = indexed + 1;
    }
    int number = purses.find(purse);
    for (int at = number < 0 ? 0 : lastOfPurse[number]; at > 0; at = previous[at - 1]) {
      action.accept(get(at - 1));
    }
  }
}

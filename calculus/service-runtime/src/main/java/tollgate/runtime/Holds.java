package tollgate.runtime;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.RandomAccess;
import java.util.function.Consumer;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.HashIndex;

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
    int at = takePlace();
    change.purse().write(words, at);
    change.service().write(words, at + 4);
    words[at + 8] = change.tokens() << 1 | (change.isDeposit() ? 1 : 0);
    return true;
  }

  /** Copies one of another's. */
  void addFrom(Holds other, int index) {
    int at = takePlace();
    System.arraycopy(other.words, WORDS * index, words, at, WORDS);
  }

  /** The last word of a change's purse. */
  long purseWordAt(int index) {
    return words[WORDS * index + 3];
  }

  /** As a list of each one's purse, tokens, service and whether it is a deposit. */
  void write(Encoder out) {
    out.nat(size);
    for (int at = 0; at < WORDS * size; at += WORDS) {
      long last = words[at + 8];
      out.hash(Hash.read(words, at))
          .signed(last >> 1)
          .hash(Hash.read(words, at + 4))
          .bool((last & 1) != 0);
    }
  }

  static Holds read(Decoder in) {
    int count = in.count(in.remaining());
    Holds holds = new Holds(0);
    for (int i = 0; i < count; i++) {
      holds.add(new Hold(in.hash(), in.signed(), in.hash(), in.bool()));
    }
    return holds;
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

  private int takePlace() {
    int at = WORDS * size++;
    if (at == words.length) {
      words = Arrays.copyOf(words, WORDS * (size * 3 / 2));
    }
    return at;
  }
}

package tollgate.runtime;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.function.Consumer;
import tollgate.codec.Hash;
import tollgate.runtime.Movement.Hold;

/** Changes in what is held, as flat words that refer to nothing. */
final class Holds extends AbstractList<Hold> implements RandomAccess {
  /** A change is a purse, a service, and the tokens above a bit that marks a deposit. */
  private static final int WORDS = 9;

  private long[] words;
  private int size;

  /** Where the first so many changes are. It is brought up to date when someone asks. */
  private final Map<Hash, List<Integer>> byPurse = new HashMap<>();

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
    for (; indexed < size; indexed++) {
      byPurse
          .computeIfAbsent(Hash.read(words, WORDS * indexed), _ -> new ArrayList<>(2))
          .add(indexed);
    }
    byPurse.getOrDefault(purse, List.of()).forEach(index -> action.accept(get(index)));
  }
}

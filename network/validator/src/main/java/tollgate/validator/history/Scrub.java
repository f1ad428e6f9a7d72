package tollgate.validator.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One reading of all the volumes on a shelf, which finds damage while peers still have what it
 * took. The order is random, so that frequent restarts leave none unread for ever. Only the bulk
 * worker may step it.
 */
final class Scrub {
  private static final int STEP_BYTES = 1 << 20;

  private final Shelf shelf;
  private final List<Volume> unread;
  private long offset;

  Scrub(Shelf shelf, RandomGenerator random) {
    this.shelf = shelf;
    this.unread = new ArrayList<>(shelf.volumes());
    Collections.shuffle(unread, random);
  }

  /** Reads a little, and says whether all was read before. Damage is salvaged, and then thrown. */
  boolean step() {
    if (unread.isEmpty()) {
      return true;
    }
    Volume volume = unread.removeLast();
    long from = offset;
    offset = 0;
    if (shelf.has(volume)) {
      shelf
          .read(volume, it -> it.verify(from, STEP_BYTES))
          .ifPresent(
              next -> {
                unread.add(volume);
                offset = next;
              });
    }
    return false;
  }
}

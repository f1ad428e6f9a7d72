package tollgate.state.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/**
 * Leads from a key's first bits straight to its page in the writer's tree, past a cache miss or two
 * at each branch. A page is listed by whoever next comes down to it, and must be dropped when it
 * leaves the tree or memory. Threads may list and drop different pages at once, while others look.
 */
@SuppressWarnings("ReferenceEquality")
final class Shortcuts {
  /** A table has a place for about this much of its section, so few pages lie too deep for it. */
  private static final int PLACE_WEIGHT = Page.WEIGHT_MAX / 2;

  /** A table takes at most a 32nd of what the cache does. */
  private static final int CACHE_BYTES_FOR_A_PLACE = 32 * Integer.BYTES;

  private static final int PLACES_MAX = 1 << 24;
  private static final VarHandle PLACE = MethodHandles.arrayElementVarHandle(Page[].class);

  // Their lengths are powers of four.
  private volatile @Nullable Page[] ofPurses = new Page[1];
  private volatile @Nullable Page[] ofRecords = new Page[1];

  /** The page where a key belongs, if that is listed. */
  @Nullable Page find(Section section, Hash key) {
    @Nullable Page[] table = tableOf(section);
    return (Page) PLACE.getAcquire(table, placeOf(prefixOf(key), table));
  }

  /** Lists the page where a key belongs, unless it lies too deep, or is about to leave memory. */
  void add(Hash key, Page page) {
    @Nullable Page[] table = tableOf(page.section);
    if (table[placeOf(prefixOf(key), table)] != page && !page.isVisitor) {
      page.prefix = prefixOf(key);
      fill(table, page, page);
    }
  }

  void drop(Node node) {
    if (node instanceof Page page) {
      @Nullable Page[] table = tableOf(page.section);
      if (table[placeOf(page.prefix, table)] == page) {
        fill(table, page, null);
      }
    }
  }

  void dropAll() {
    ofPurses = new Page[ofPurses.length];
    ofRecords = new Page[ofRecords.length];
  }

  /** Starts anew where a section of a committed tree has outgrown its table, or shrunk far. */
  void fit(Branch root, long cacheBytes) {
    ofPurses = fitted(ofPurses, root.summaryOf(Section.PURSES.ordinal()), cacheBytes);
    ofRecords = fitted(ofRecords, root.summaryOf(Section.RECORDS.ordinal()), cacheBytes);
  }

  private static @Nullable Page[] fitted(@Nullable Page[] table, long summary, long cacheBytes) {
    long placesMax = Math.min(PLACES_MAX, cacheBytes / CACHE_BYTES_FOR_A_PLACE);
    int places = 1;
    while (places < Summary.weight(summary) / PLACE_WEIGHT && 4L * places <= placesMax) {
      places *= 4;
    }
    return places > table.length || 4 * places < table.length ? new Page[places] : table;
  }

  private @Nullable Page[] tableOf(Section section) {
    return section == Section.PURSES ? ofPurses : ofRecords;
  }

  /** Sets all the places of a page's keys. */
  private static void fill(@Nullable Page[] table, Page page, @Nullable Page value) {
    int count = page.depth < Integer.SIZE / 2 ? table.length >>> (2 * page.depth) : 0;
    int first = placeOf(page.prefix, table) & -count;
    for (int place = first; place < first + count; place++) {
      PLACE.setRelease(table, place, value);
    }
  }

  private static int prefixOf(Hash key) {
    return (int) (key.w0() >>> Integer.SIZE);
  }

  private static int placeOf(int prefix, @Nullable Page[] table) {
    return (int) ((Integer.toUnsignedLong(prefix) * table.length) >>> Integer.SIZE);
  }
}

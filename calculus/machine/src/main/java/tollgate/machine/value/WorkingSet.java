package tollgate.machine.value;

import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;

/**
 * The large things that have been unpacked from records, and that can be unpacked again. Past a
 * budget the oldest are let go, so no load fills the heap, however little it was charged.
 *
 * <p>No value depends on what it holds. But rules that charge for unpacking charge each time, so
 * the budget, the order and every estimate of bytes are part of those rules.
 */
public final class WorkingSet {
  /** The heaviest firing fits, or it would be decoded again to be run, and again to be stored. */
  private static final Gate HOLDS_ONE_FIRING = Gate.since(5);

  private static final long BYTES_MAX = 96 << 20;
  private static final long BYTES_MAX_BEFORE = 48 << 20;

  /** What one value or one node of a rope takes of the heap, on average and at most. */
  public static final int NODE_BYTES = 56;

  /** Making one. */
  public static final int NODE_TICKS = 4;

  /** Something as it was just unpacked, with the heap that it takes and the work that it took. */
  public record Unpacked<T>(T value, long heapBytes, long ticks) {}

  private final class Place<T> implements Supplier<T> {
    private final Supplier<Unpacked<T>> recipe;
    private @Nullable Unpacked<T> unpacked;

    Place(Supplier<Unpacked<T>> recipe) {
      this.recipe = recipe;
    }

    @Override
    public T get() {
      Unpacked<T> found = unpacked;
      if (found == null) {
        beforeWork.run();
        found = recipe.get();
        afterWork.accept(found.ticks());
        fill(found);
      }
      return found.value();
    }

    void fill(Unpacked<T> fresh) {
      while (bytes + fresh.heapBytes() > bytesMax && !filled.isEmpty()) {
        filled.remove().empty();
      }
      unpacked = fresh;
      bytes += fresh.heapBytes();
      filled.add(this);
    }

    void empty() {
      bytes -= unpacked == null ? 0 : unpacked.heapBytes();
      unpacked = null;
    }
  }

  private final long bytesMax;
  private final Runnable beforeWork;
  private final LongConsumer afterWork;
  private final ArrayDeque<Place<?>> filled = new ArrayDeque<>(0);
  private long bytes;

  /**
   * An empty one.
   *
   * @param beforeWork may fault, and then nothing is unpacked
   * @param afterWork told of the ticks that unpacking took
   */
  public WorkingSet(Edition edition, Runnable beforeWork, LongConsumer afterWork) {
    this.bytesMax = edition.has(HOLDS_ONE_FIRING) ? BYTES_MAX : BYTES_MAX_BEFORE;
    this.beforeWork = beforeWork;
    this.afterWork = afterWork;
  }

  /** Unpacks something when it is asked for, and again if it has been let go. */
  public <T> Supplier<T> onDemand(Supplier<Unpacked<T>> recipe) {
    return new Place<>(recipe);
  }

  /** The same for something that has just been unpacked, and whose work the caller counts. */
  public <T> Supplier<T> keep(Unpacked<T> fresh, Supplier<Unpacked<T>> recipe) {
    Place<T> place = new Place<>(recipe);
    place.fill(fresh);
    return place;
  }

  public void clear() {
    while (!filled.isEmpty()) {
      filled.remove().empty();
    }
  }
}

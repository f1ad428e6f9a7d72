package tollgate.state.store;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.LongAdder;

/** The generations of a tree that have an open view, and the memory that those views cost. */
final class Frozen {
  static final long NONE = -1;

  /** The oldest and the newest view that saw a node when it was replaced. */
  private record Viewers(long oldest, long newest) {}

  /** Views are closed on any thread. */
  private final ConcurrentSkipListSet<Long> generations = new ConcurrentSkipListSet<>();

  private final Map<Viewers, LongAdder> replacedBytes = new ConcurrentHashMap<>();

  /** Returns what closes the view. */
  Runnable add(long generation) {
    generations.add(generation);
    return () -> generations.remove(generation);
  }

  long newestUpTo(long generation) {
    return Objects.requireNonNullElse(generations.floor(generation), NONE);
  }

  /** Notes that only views now have this node. Any threads may call this. */
  void keep(Node replaced, long newestViewer) {
    Long oldest = generations.ceiling(replaced.generation);
    boolean isOfPurses = replaced instanceof Page page && page.section == Section.PURSES;
    if (oldest != null && !isOfPurses && !replaced.isSaved()) {
      replacedBytes
          .computeIfAbsent(new Viewers(oldest, newestViewer), _ -> new LongAdder())
          .add(replaced.heapBytes());
    }
  }

  /** Forgets the nodes that no view has any longer. */
  void sweep() {
    replacedBytes.keySet().removeIf(it -> newestUpTo(it.newest) < it.oldest);
  }

  /** The memory of the replaced records that open views have, each counted once. */
  long recordBytes() {
    sweep();
    return replacedBytes.values().stream().mapToLong(LongAdder::sum).sum();
  }
}

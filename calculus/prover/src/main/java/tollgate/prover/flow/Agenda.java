package tollgate.prover.flow;

import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task again when something that it has read grows, so that a value crosses a long chain of
 * contracts in one round. It only saves time: a read that goes unwatched waits for the next round.
 */
final class Agenda {
  private final SequencedSet<Runnable> due = new LinkedHashSet<>();
  private final IdentityHashMap<Object, Set<Runnable>> watchers = new IdentityHashMap<>();
  private @Nullable Runnable current;

  void add(Runnable task) {
    due.add(task);
  }

  /** Notes that the running task, if there is one, reads this. */
  <T> T watch(T read) {
    if (current != null) {
      watchers.computeIfAbsent(read, _ -> new LinkedHashSet<>()).add(current);
    }
    return read;
  }

  void wake(Object grown) {
    Set<Runnable> woken = watchers.remove(grown);
    if (woken != null) {
      due.addAll(woken);
    }
  }

  /** Runs tasks until none is due. */
  void finish() {
    while (!due.isEmpty()) {
      current = due.removeFirst();
      current.run();
    }
    current = null;
    watchers.clear();
  }
}

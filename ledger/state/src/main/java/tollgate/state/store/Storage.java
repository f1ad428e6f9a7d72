package tollgate.state.store;

import org.jspecify.annotations.Nullable;

/**
 * Where a store lives. No result depends on it.
 *
 * @param cacheBytes what the store keeps in memory between commits
 * @param slackBytes how much longer than twice the state the needed part of the log may get
 * @param isWarmed whether opening a store fills its cache
 * @param scratch absent if all else must stay in the heap
 */
public record Storage(
    NodeLog log, long cacheBytes, long slackBytes, boolean isWarmed, @Nullable Scratch scratch) {
  public static final Storage MEMORY = new Storage(NodeLog.NONE, Long.MAX_VALUE, 0);

  public Storage(NodeLog log, long cacheBytes, long slackBytes) {
    this(log, cacheBytes, slackBytes, false);
  }

  public Storage(NodeLog log, long cacheBytes, long slackBytes, boolean isWarmed) {
    this(log, cacheBytes, slackBytes, isWarmed, null);
  }

  boolean hasDisk() {
    return !log.equals(NodeLog.NONE);
  }
}

package tollgate.state.store;

/**
 * Where a store lives. No result depends on it.
 *
 * @param cacheBytes what the store keeps in memory between commits
 * @param slackBytes how much longer than twice the state the needed part of the log may get
 * @param isWarmed whether opening a store fills its cache
 */
public record Storage(NodeLog log, long cacheBytes, long slackBytes, boolean isWarmed) {
  public static final Storage MEMORY = new Storage(NodeLog.NONE, Long.MAX_VALUE, 0);

  public Storage(NodeLog log, long cacheBytes, long slackBytes) {
    this(log, cacheBytes, slackBytes, false);
  }

  boolean hasDisk() {
    return !log.equals(NodeLog.NONE);
  }
}

package tollgate.state.store;

/**
 * Where a store lives. No result depends on it.
 *
 * @param cacheBytes what the store keeps in memory between commits
 * @param slackBytes how much longer than twice the state the needed part of the log may get
 */
public record Storage(NodeLog log, long cacheBytes, long slackBytes) {
  public static final Storage MEMORY = new Storage(NodeLog.NONE, Long.MAX_VALUE, 0);

  boolean hasDisk() {
    return !log.equals(NodeLog.NONE);
  }
}

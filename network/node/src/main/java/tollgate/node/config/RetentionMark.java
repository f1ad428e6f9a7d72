package tollgate.node.config;

import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import tollgate.node.host.DataFolder;
import tollgate.node.host.FileDisk;
import tollgate.node.host.SetupException;
import tollgate.validator.history.Retention;

/**
 * The empty file in a data folder whose name says whether it is an archive's. A config can be lost,
 * and pruning cannot be undone, so only {@code pruneArchive} ends an archive.
 */
public final class RetentionMark {
  private static final System.Logger LOG = System.getLogger(RetentionMark.class.getName());
  private static final String ARCHIVE = "history-is-archived";
  private static final String PRUNED = "history-is-pruned";

  /** More than the default budget takes with its indexes, but for the hour after a flood. */
  private static final long PRUNED_BYTES_MAX = Retention.STANDARD.budgetBytes() * 3 / 2;

  private RetentionMark() {}

  /** Whether a validator that started with this config would keep all history. */
  public static boolean keepsAll(NodeConfig config) {
    return config.retention().isArchive()
        || (!config.prunesArchive() && Files.exists(config.data().resolve(ARCHIVE)));
  }

  /** Whether no validator has started on the folder, or only those of releases before 0.5.0. */
  public static boolean isAbsent(Path data) {
    return !Files.exists(data.resolve(ARCHIVE)) && !Files.exists(data.resolve(PRUNED));
  }

  /** Marks the folder, which the caller has locked, and returns how much history to keep. */
  public static Retention settle(NodeConfig config) {
    boolean keepsAll = keepsAll(config);
    if (keepsAll && !config.retention().isArchive()) {
      LOG.log(
          Level.WARNING,
          "%s is an archive's, so all history is kept. Set `archive` in the config, or else `pruneArchive`"
              .formatted(config.data()));
    }
    if (isAbsent(config.data())
        && config.retention().equals(Retention.STANDARD)
        && !config.prunesArchive()
        && DataFolder.historyBytes(config.data()) > PRUNED_BYTES_MAX) {
      throw new SetupException(
          "maybe-an-archive",
          "%s has far more history than its config keeps, and may be an archive's. Set `archive` to keep it, or `pruneArchive` to delete the oldest"
              .formatted(config.data()));
    }
    FileDisk folder = new FileDisk(config.data());
    folder.open(keepsAll ? ARCHIVE : PRUNED).close();
    folder.delete(keepsAll ? PRUNED : ARCHIVE);
    folder.syncNames();
    return keepsAll ? Retention.ARCHIVE : config.retention();
  }
}

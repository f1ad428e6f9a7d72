package tollgate.node.config;

import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import tollgate.node.host.DataFolder;
import tollgate.node.host.FileDisk;
import tollgate.node.host.SetupException;
import tollgate.validator.history.Retention;

/**
 * The empty file in a data folder whose name says whether it is an archive's. A config can be lost,
 * and pruning cannot be undone, so only {@code pruneArchive} ends an archive. Releases before 0.5.0
 * left no mark, so any of their folders may be one, and is not pruned until its config says which.
 */
public final class RetentionMark {
  private static final System.Logger LOG = System.getLogger(RetentionMark.class.getName());
  private static final String ARCHIVE = "history-is-archived";
  private static final String PRUNED = "history-is-pruned";
  private static final String UNDECIDED = "history-is-undecided";

  /** More than the default budget takes with its indexes, but for the hour after a flood. */
  private static final long PRUNED_BYTES_MAX = Retention.STANDARD.budgetBytes() * 3 / 2;

  private RetentionMark() {}

  /** Whether a validator that started with this config would keep all history. */
  public static boolean keepsAll(NodeConfig config) {
    return config.retention().isArchive()
        || (!config.prunesArchive() && Files.exists(config.data().resolve(ARCHIVE)));
  }

  /** Whether a validator with this config would prune nothing, for want of its operator's word. */
  public static boolean isUndecided(NodeConfig config) {
    return isAbsent(config.data())
        && !config.retention().isArchive()
        && !config.prunesArchive()
        && DataFolder.historyBytes(config.data()) > 0;
  }

  /** Whether the folder does not say if it is an archive's. */
  public static boolean isAbsent(Path data) {
    return !Files.exists(data.resolve(ARCHIVE)) && !Files.exists(data.resolve(PRUNED));
  }

  /** Marks the folder, which the caller has locked, once nothing can refuse the start. */
  public static void write(NodeConfig config) {
    String decided = keepsAll(config) ? ARCHIVE : PRUNED;
    mark(config.data(), isUndecided(config) ? UNDECIDED : decided);
  }

  /** How much history to keep. It changes nothing, and may refuse. */
  public static Retention retentionOf(NodeConfig config) {
    boolean keepsAll = keepsAll(config);
    if (keepsAll && !config.retention().isArchive()) {
      LOG.log(
          Level.WARNING,
          "%s is an archive's, so all history is kept. Set `archive` in the config, or else `pruneArchive`"
              .formatted(config.data()));
    }
    if (isUndecided(config)) {
      return keepUndecided(config);
    }

    return keepsAll ? Retention.ARCHIVE : config.retention();
  }

  private static Retention keepUndecided(NodeConfig config) {
    // Only at the upgrade, when an operator is there. It may have grown so large since.
    if (!Files.exists(config.data().resolve(UNDECIDED))
        && config.retention().equals(Retention.STANDARD)
        && DataFolder.historyBytes(config.data()) > PRUNED_BYTES_MAX) {
      throw new SetupException(
          "maybe-an-archive",
          "%s has far more history than its config keeps, and may be an archive's. Set `archive` to keep it, or `pruneArchive` to delete the oldest"
              .formatted(config.data()));
    }
    LOG.log(
        Level.WARNING,
        "%s is from before 0.5.0 and may be an archive's, so nothing is pruned, and it will grow. Set `archive` in the config, or else `pruneArchive`"
            .formatted(config.data()));

    // One that has pruned must not fetch it all back, as an archive would.
    return DataFolder.hasFirstVolume(config.data())
        ? Retention.ARCHIVE
        : config.retention().withoutPruning();
  }

  private static void mark(Path data, String name) {
    FileDisk folder = new FileDisk(data);
    folder.open(name).close();
    Stream.of(ARCHIVE, PRUNED, UNDECIDED).filter(it -> !it.equals(name)).forEach(folder::delete);
    folder.syncNames();
  }
}

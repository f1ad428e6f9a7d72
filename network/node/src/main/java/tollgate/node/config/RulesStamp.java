package tollgate.node.config;

import java.time.Instant;
import java.util.List;
import tollgate.host.Disk;
import tollgate.node.host.SetupException;
import tollgate.schema.NetworkFile;

/**
 * An empty file in the data folder, whose name says when its validator was told to change rules.
 * Were that time moved once it had passed, the stored cuts would replay to other hashes.
 *
 * @param version the rules that it changes to
 */
record RulesStamp(int version) {
  /** Covers a clock that is behind the cuts' time. */
  static final long NOTICE_MS = 30_000;

  /**
   * Records the time in the network file, unless it is too late to change it.
   *
   * @param hasCuts whether the folder may hold cuts that ran by its present stamp
   */
  void update(Disk folder, boolean hasCuts, long fromMs, long nowMs) {
    List<String> stamps = folder.names().stream().filter(it -> it.startsWith(prefix())).toList();
    String wanted = prefix() + fromMs;
    long stampedMs = stamps.stream().mapToLong(this::timeOf).min().orElse(NetworkFile.NEVER);
    if (stampedMs == fromMs && stamps.size() <= 1) {
      return;
    }
    if (hasCuts && !stamps.contains(wanted) && Math.min(stampedMs, fromMs) <= nowMs + NOTICE_MS) {
      throw new SetupException(
          "rules-changed",
          ("this validator's data has %s for rules%dFromMs, and the network file has %s. It can be "
                  + "changed only while both are over 30 s ahead. Put it back, or, if the other "
                  + "validators have the file's, start with no data folder and do not format.")
              .formatted(describe(stampedMs), version, describe(fromMs)));
    }
    folder.open(wanted).close();
    folder.syncNames();
    stamps.stream().filter(it -> !it.equals(wanted)).forEach(folder::delete);
    folder.syncNames();
  }

  private String prefix() {
    return "rules-" + version + "-from-";
  }

  private long timeOf(String stamp) {
    return Long.parseLong(stamp.substring(prefix().length()));
  }

  private static String describe(long timeMs) {
    return timeMs == NetworkFile.NEVER
        ? "no time"
        : timeMs + " (" + Instant.ofEpochMilli(timeMs) + ")";
  }
}

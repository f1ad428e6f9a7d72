package tollgate.cli.load;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tollgate.cli.Failure;
import tollgate.load.plan.Longevity;
import tollgate.load.record.Line;
import tollgate.load.record.Run;
import tollgate.schema.NetworkFile;

/** The options that make auctions last, fill a ledger with them, and bid on old ones. */
final class LongevityOptions {
  private static final int FILL_LASTS_SECONDS = 86_400;
  private static final int OLD_PERCENT = 50;

  @Option(
      names = "--fill",
      paramLabel = "N",
      description = "Only opens N auctions and escrows, half of each, in place of --seconds.")
  @Nullable Long fill;

  @Option(
      names = "--lasts",
      paramLabel = "SECONDS",
      description = "How long each auction stays open. Default: 20 at most, or with --fill a day.")
  @Nullable Integer lastsSeconds;

  @Option(
      names = "--old",
      paramLabel = "F",
      description = "A record of a --fill. Spreads some of the bids evenly over its auctions.")
  @Nullable Path old;

  @Option(names = "--old-share", paramLabel = "PERCENT", description = "Of the bids. Default: 50.")
  @Nullable Integer oldPercent;

  /** Absent if none of the options was given. */
  @Nullable Longevity longevity(NetworkFile network, long endMs) throws IOException {
    if (oldPercent != null && old == null) {
      throw Failure.usage("--old-share needs --old");
    }
    if (lastsSeconds != null) {
      Failure.checkRange("--lasts", lastsSeconds, Longevity.LASTS_SECONDS_MIN, Integer.MAX_VALUE);
    } else if (fill == null && old == null) {
      return null;
    }
    int usualSeconds = fill == null ? 0 : FILL_LASTS_SECONDS;
    return new Longevity(
        fill != null,
        lastsSeconds == null ? usualSeconds : lastsSeconds,
        old == null ? null : read(old, network, endMs));
  }

  private Longevity.Old read(Path record, NetworkFile network, long endMs) throws IOException {
    Line.Header header = Run.readHeader(record);
    if (!header.networkId().equals(network.networkId())) {
      throw Failure.usage(record + " is the record of a run on another network");
    }
    var filled =
        new Longevity.Old(
            header.plan(), header.startMs(), oldPercent == null ? OLD_PERCENT : oldPercent);
    if (filled.firstCloseMs() <= endMs) {
      throw Failure.usage(
          "the auctions of " + record + " begin to close before this run would end");
    }
    return filled;
  }
}

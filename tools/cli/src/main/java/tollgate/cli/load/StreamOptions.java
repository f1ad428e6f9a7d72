package tollgate.cli.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tollgate.cli.Failure;
import tollgate.load.plan.Population;
import tollgate.load.streams.Followers;
import tollgate.load.streams.StreamReport;
import tollgate.schema.BaseUrl;
import tollgate.schema.NetworkFile;

/** The event streams that are held open beside a run. */
final class StreamOptions {
  private static final int STREAMS_MAX = 100_000;
  private static final int PER_CONNECTION_MAX = 1024;

  @Option(
      names = "--streams",
      paramLabel = "N",
      description = "Also follow this many users' purses, and report how late their events come.")
  int count;

  @Option(
      names = "--streams-at",
      paramLabel = "I",
      description = "The validator that carries them. Default: 0.")
  int validator;

  @Option(
      names = "--streams-url",
      paramLabel = "URL",
      description = "A follower that carries them instead. Several share them.")
  List<String> carriers = new ArrayList<>();

  @Option(
      names = "--streams-per-connection",
      paramLabel = "N",
      description =
          "Above 1, they share connections of plain HTTP/2, as a follower's proxy would. Default: 1.")
  int perConnection = 1;

  @Nullable Followers open(NetworkFile network, Population population) throws InterruptedException {
    Failure.checkRange("--streams", count, 0, STREAMS_MAX);
    Failure.checkRange("--streams-at", validator, 0, network.validators().size() - 1);
    Failure.checkRange("--streams-per-connection", perConnection, 1, PER_CONNECTION_MAX);
    return count == 0
        ? null
        : new Followers(
            network,
            population,
            validator,
            carriers.stream().map(BaseUrl::parse).toList(),
            count,
            perConnection);
  }

  static String text(StreamReport report) {
    return String.format(
        Locale.ROOT,
        "%n%d streams, of which %d were lost, heard %d events. Their lag was %.0f ms at p50, %.0f at p99 and %.0f at most."
            + " /v1/ready took at most %.0f ms.%n",
        report.streams(),
        report.lost(),
        report.events(),
        report.lagP50Ms(),
        report.lagP99Ms(),
        report.lagMaxMs(),
        report.readyMaxMs());
  }
}

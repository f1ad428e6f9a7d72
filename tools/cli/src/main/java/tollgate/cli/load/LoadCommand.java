package tollgate.cli.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.OutputFile;
import tollgate.client.Client;
import tollgate.client.Options;
import tollgate.load.drive.LoadRun;
import tollgate.load.flood.Flood;
import tollgate.load.flood.FloodPlan;
import tollgate.load.flood.FloodReport;
import tollgate.load.plan.Plan;
import tollgate.load.record.Run;
import tollgate.load.record.Share;
import tollgate.load.report.Report;
import tollgate.load.streams.Followers;
import tollgate.load.streams.StreamReport;
import tollgate.load.workload.Workload;
import tollgate.protocol.ReceiptForm;
import tollgate.schema.NetworkFile;

@Command(
    name = "load",
    sortOptions = false,
    description = "Sends the freight workload on a schedule, and records what came back.")
final class LoadCommand implements Action {
  /** Time to sign the first deployments. */
  private static final long LEAD_MS = 1_000;

  @Mixin NetworkOption networkOption;

  @Option(
      names = "--history",
      required = true,
      paramLabel = "F",
      description = "The record to write.")
  Path history;

  @Mixin PlanOptions planOptions;

  @Option(
      names = "--start-at",
      paramLabel = "SECONDS",
      description = "When to start, in seconds since 1970. All processes of a run need the same.")
  @Nullable Long startAtSeconds;

  @Option(
      names = "--receipts",
      paramLabel = "FORM",
      description = "The form of proof to ask for: full (the default) or short.")
  ReceiptForm form = Options.DEFAULT.form();

  @Mixin FloodOptions floodOptions;

  @Mixin StreamOptions streamOptions;

  private record Request(Plan plan, Share share, Optional<FloodPlan> flood) {}

  private record Outcome(Report.Lateness clientLag, Optional<FloodReport> flooded) {}

  @Override
  public int run(Console console) throws IOException, InterruptedException {
    OutputFile.requireReplaceable(history, "{\"line\":", "the record of a load");
    NetworkFile network = networkOption.read();
    Request request = request(network);
    Outcome outcome;
    Optional<StreamReport> followed;
    try (Client client =
            Client.open(
                network, Options.DEFAULT.withPatienceMs(Workload.LIFETIME_MS).withForm(form));
        Followers followers = streamOptions.open(network, request.plan().population())) {
      outcome = send(request, client, console);
      followed = Optional.ofNullable(followers).map(Followers::report);
    } catch (ExecutionException e) {
      throw new CompletionException(e.getCause());
    }
    Report report = Report.of(Run.read(List.of(history)));
    Map<String, @Nullable Object> json = ReportView.json(report);
    boolean wasLate = report.generatorLateness().matters() || outcome.clientLag().matters();
    json.put("clientLag", outcome.clientLag());
    json.put("generatorWasLate", wasLate);
    json.put("hostile", outcome.flooded());
    json.put("streams", followed);
    console.result(
        json,
        ReportView.text(report)
            + (wasLate ? ReportView.lateWarning(outcome.clientLag()) : "")
            + outcome.flooded().map(ReportView::text).orElse("")
            + followed.map(StreamOptions::text).orElse(""));
    return OK;
  }

  private Request request(NetworkFile network) throws IOException {
    try {
      Plan plan =
          planOptions.plan(
              network, startAtSeconds == null ? System.currentTimeMillis() : startAtSeconds * 1000);
      Share share = planOptions.share(network);
      if (startAtSeconds == null && !share.equals(Share.ALL)) {
        throw Failure.usage("a share calls auctions that others open, so all need one --start-at");
      }
      long nowSeconds = System.currentTimeMillis() / 1000;
      if (startAtSeconds != null
          && (startAtSeconds <= nowSeconds || startAtSeconds > nowSeconds + 86_400)) {
        throw Failure.usage("--start-at must lie within the next day. It is now " + nowSeconds);
      }
      int validators = network.validators().size();
      return new Request(plan, share, floodOptions.plan(plan.schedule().seconds(), validators));
    } catch (IllegalArgumentException e) {
      throw Failure.usage(String.valueOf(e.getMessage()));
    }
  }

  private Outcome send(Request request, Client client, Console console)
      throws IOException, ExecutionException, InterruptedException {
    LoadRun run = new LoadRun(client, request.plan(), request.share(), console::progress);
    Optional<Flood> flood =
        request.flood().map(plan -> new Flood(plan, client.network(), request.plan().population()));
    long startMs =
        startAtSeconds == null ? System.currentTimeMillis() + LEAD_MS : startAtSeconds * 1000;
    flood.ifPresent(it -> it.start(startMs));
    Report.Lateness clientLag =
        run.send(startMs, planOptions.rampSeconds + planOptions.warmUpSeconds, history);
    return new Outcome(
        clientLag, flood.isEmpty() ? Optional.empty() : Optional.of(flood.get().finish(client)));
  }
}

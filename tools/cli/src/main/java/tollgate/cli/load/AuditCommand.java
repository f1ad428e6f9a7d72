package tollgate.cli.load;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.client.Client;
import tollgate.kernel.Tariff;
import tollgate.load.audit.ApiWitness;
import tollgate.load.audit.Audit;
import tollgate.load.audit.AuditResult;
import tollgate.load.record.Run;
import tollgate.load.record.Share;
import tollgate.load.report.Report;
import tollgate.schema.Json;
import tollgate.schema.NetworkFile;

@Command(
    name = "audit",
    sortOptions = false,
    description = "Checks a run's record, and the validators, against every promise.")
final class AuditCommand implements Action {
  @Mixin NetworkOption networkOption;

  @Option(
      names = "--history",
      required = true,
      arity = "1..*",
      paramLabel = "F",
      description = "The records of some or all of one run's processes.")
  List<Path> histories;

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description = "How long to wait for a validator that is behind. Default: ${DEFAULT-VALUE}.")
  int patienceSeconds = 15;

  @Override
  public int run(Console console) throws IOException {
    NetworkFile network = networkOption.read();
    Run run = Run.read(histories);
    if (!run.header().networkId().equals(network.networkId())) {
      throw Failure.of("wrong-network", "the record is of a run on another network");
    }
    Optional<NetworkFile> latest = latestOf(network);
    AuditResult result;
    try (Client client = Client.open(latest.orElse(network))) {
      Duration patience = Duration.ofSeconds(patienceSeconds);
      result =
          new Audit(run, ApiWitness.allOf(client), patience, console::progress)
              .under(network.tariff().orElse(Tariff.DEVELOPMENT))
              .run();
    }
    if (latest.isEmpty()) {
      result = result.leavingOut("who is in the committee, since no validator shows its handovers");
    }
    List<Share> shares = new ArrayList<>();
    for (Path history : histories) {
      shares.add(Run.readHeader(history).share());
    }
    if (!run.followsThePlan(shares)) {
      result =
          result.leavingOut("the plan's deployments, since the record's lines differ from them");
    }
    Report report = Report.of(run);
    console.result(
        Json.object(
            "clean", result.isClean(),
            "violations", result.violations(),
            "violationCount", result.violationCount(),
            "unreachable", result.unreachable(),
            "unchecked", result.unchecked(),
            "checked", result.checked(),
            "load", ReportView.json(report)),
        ReportView.text(report) + "\n" + text(result));
    return result.isClean() ? OK : BAD_RESULT;
  }

  private static Optional<NetworkFile> latestOf(NetworkFile network) {
    try (Client client = Client.open(network)) {
      return client.followCommittee().handle((latest, _) -> Optional.ofNullable(latest)).join();
    }
  }

  private static String text(AuditResult result) {
    StringBuilder text =
        new StringBuilder("checked: " + ReportView.counts(result.checked()) + "\n");
    result.unchecked().forEach(what -> text.append("could not check " + what + "\n"));
    for (AuditResult.Unreachable one : result.unreachable()) {
      text.append("validator " + one.validator() + " is unreachable: " + one.reason() + "\n");
    }
    for (AuditResult.Violation violation : result.violations()) {
      text.append(
          "VIOLATION " + Json.word(violation.promise()) + ": " + violation.message() + "\n");
    }
    return text
        + (result.violations().isEmpty() ? "no" : "" + result.violationCount())
        + " violations"
        + (result.unchecked().isEmpty() ? "" : ", but the audit is INCOMPLETE");
  }
}

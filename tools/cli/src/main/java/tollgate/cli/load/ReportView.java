package tollgate.cli.load;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.load.flood.FloodReport;
import tollgate.load.report.Report;
import tollgate.load.report.Slowest;
import tollgate.load.report.Waits;
import tollgate.schema.Json;

/** A run's figures, for a script and for a reader. */
final class ReportView {
  private static final String ROW = "%-14s %9s %9s %8s %9s %8s %8s %8s %8s%n";
  private static final String SLOW_ROW = "%-14s %7s %9s %8s %9s %6s %7s %8s %7s%n";
  private static final int SLOW_ROWS_MAX = 4;

  private ReportView() {}

  static Map<String, @Nullable Object> json(Report report) {
    Waits all = report.measured();
    return Json.object(
        "sent", all.sent(),
        "executed", all.executed(),
        "refused", all.refused(),
        "unserved", all.unserved(),
        "p50Ms", all.p50Ms(),
        "p90Ms", all.p90Ms(),
        "p99Ms", all.p99Ms(),
        "maxMs", all.maxMs(),
        "unservedBecause", report.unservedBecause(),
        "failedOver", report.failedOver(),
        "shortReceipts", report.shortReceipts(),
        "longestSilence", report.longestSilence(),
        "worstSecond", report.worstSecond(),
        "worstSecondByRegion", report.worstSecondByRegion(),
        "slowest", report.slowest(),
        "generatorLateness", report.generatorLateness(),
        "warmUp", report.warmUp(),
        "byRegion", report.byRegion(),
        "byKind", report.byKind(),
        "perSecond", report.perSecond());
  }

  static String text(Report report) {
    StringBuilder text = new StringBuilder();
    text.append(
        ROW.formatted(
            "", "sent", "executed", "refused", "unserved", "p50 ms", "p90 ms", "p99 ms", "max ms"));
    report.byKind().forEach((kind, waits) -> text.append(row(kind, waits)));
    report.byRegion().forEach((region, waits) -> text.append(row("from " + region, waits)));
    report.warmUp().ifPresent(waits -> text.append(row("(warm-up)", waits)));
    text.append(row("all", report.measured()));
    if (!report.unservedBecause().isEmpty()) {
      text.append("unserved: " + counts(report.unservedBecause()) + "\n");
    }
    if (report.shortReceipts() > 0) {
      text.append(report.shortReceipts() + " receipts came in the short form.\n");
    }
    report.slowest().ifPresent(slowest -> text.append(text(slowest)));
    text.append("The worst second's p99: " + text(report.worstSecond()));
    report
        .worstSecondByRegion()
        .forEach((region, worst) -> text.append("; from " + region + " " + text(worst)));
    text.append(".\n");
    Report.Silence silence = report.longestSilence();
    return text
        + String.format(
            Locale.ROOT,
            "%d were sent more than once. The longest time with no receipt was %d ms, from %.1f s.%n"
                + "The generator was late by %s ms at p99, and %s ms at most.%n",
            report.failedOver(),
            silence.lengthMs(),
            silence.fromMs() / 1000.0,
            ms(report.generatorLateness().p99Ms()),
            ms(report.generatorLateness().maxMs()));
  }

  private static String text(Report.Worst worst) {
    return ms(worst.p99Ms()) + " ms at " + worst.second() + " s";
  }

  private static String text(Slowest slowest) {
    return "%nThe slowest 2%% of the answers took over %s ms. Beyond the usual, in ms:%n"
            .formatted(ms(slowest.overMs()))
        + SLOW_ROW.formatted(
            "", "slow", "among", "height", "generator", "door", "to cut", "certify", "answer")
        + row("(usual)", "", "", "", slowest.usual())
        + rows("", List.of(slowest.all()))
        + rows("from ", slowest.byRegion())
        + rows("door ", slowest.byDoor())
        + rows("leader ", slowest.byLeader())
        + rows("second ", slowest.bySecond())
        + "\n";
  }

  private static String rows(String kind, List<Slowest.Group> groups) {
    return groups.stream()
        .limit(SLOW_ROWS_MAX)
        .map(it -> row(kind + it.name(), it.slow(), it.among(), it.fromHeight(), it.excess()))
        .collect(joining());
  }

  private static String row(
      String name, Object slow, Object among, Object height, Slowest.Stages ms) {
    return SLOW_ROW.formatted(
        name,
        slow,
        among,
        height,
        ms.generator(),
        ms.door(),
        ms.toCut(),
        ms.certifying(),
        ms.answering());
  }

  static String lateWarning(Report.Lateness clientLag) {
    return ("Its client was behind by %s ms at p99. These waits are partly the generator's own:"
            + " give it more cores, or a --ramp.%n")
        .formatted(ms(clientLag.p99Ms()));
  }

  static String text(FloodReport flood) {
    StringBuilder text = new StringBuilder();
    text.append(
        "%nhostile: %d offered, %d sent (%d MB), %d held back by the validators, %d skipped here%n"
            .formatted(
                flood.offered(),
                flood.sent(),
                flood.sentBytes() / 1_000_000,
                flood.heldBack(),
                flood.skipped()));
    flood.atTheDoor().forEach((kind, got) -> text.append("  " + kind + ": " + counts(got) + "\n"));
    text.append("a sample of those admitted:\n");
    flood
        .sampleOfAdmitted()
        .forEach((kind, got) -> text.append("  " + kind + ": " + counts(got) + "\n"));
    return text.toString();
  }

  static String counts(Map<String, Long> counts) {
    return counts.entrySet().stream()
        .map(entry -> entry.getValue() + " " + entry.getKey())
        .collect(joining(", "));
  }

  private static String row(String name, Waits waits) {
    return ROW.formatted(
        name,
        waits.sent(),
        waits.executed(),
        waits.refused(),
        waits.unserved(),
        ms(waits.p50Ms()),
        ms(waits.p90Ms()),
        ms(waits.p99Ms()),
        ms(waits.maxMs()));
  }

  private static String ms(double value) {
    return Double.isInfinite(value) ? "never" : Long.toString(Math.round(value));
  }
}

package tollgate.api;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Optional;
import java.util.TreeMap;
import tollgate.api.http.Crowd;
import tollgate.api.http.Router;
import tollgate.consensus.Standing;
import tollgate.consensus.Status;
import tollgate.consensus.Warnings;
import tollgate.kernel.Tariff;
import tollgate.schema.Json;
import tollgate.state.StorageUse;
import tollgate.validator.Phase;
import tollgate.validator.ValidatorStatus;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Histogram;
import tollgate.validator.metrics.Stage;

/** A validator's figures in Prometheus's text format. */
final class MetricsRoute {
  private static final long COST_MICROS = 1_000;
  private static final String MEDIA_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final ValidatorProxy validator;
  private final Router router;
  private final Crowd crowd;

  MetricsRoute(ValidatorProxy validator, Router router, Crowd crowd) {
    this.validator = validator;
    this.router = router;
    this.crowd = crowd;
  }

  void add() {
    router.get(
        "/metrics",
        (_, out) ->
            out.asProbe().afterPaying(COST_MICROS, () -> out.replyOk(MEDIA_TYPE, render())));
  }

  private byte[] render() {
    Text text = new Text();
    addStatus(text, validator.status(), validator.phase());
    for (Count count : Count.values()) {
      text.counter(nameOf(count), count.meaning(), validator.metrics().of(count));
    }
    for (Stage stage : Stage.values()) {
      text.histogram(nameOf(stage) + "_seconds", stage.meaning(), validator.metrics().of(stage));
    }
    addHttp(text);
    addRuntime(text);
    return text.lines.toString().getBytes(StandardCharsets.UTF_8);
  }

  private void addStatus(Text text, ValidatorStatus status, Phase phase) {
    text.gauge(
        "ready", "1 if this validator serves", status.forOperators(phase) == Phase.READY ? 1 : 0);
    text.gauge("executed_height", "the last cut executed", status.executedHeight());
    text.gauge("certified_height", "the last cut certified", status.height());
    text.gauge("age_seconds", "since the last certified cut", seconds(status.ageMs() * 1000));
    text.gauge("pending", "admitted deployments with no receipt yet", status.mempool());
    text.gauge(
        "queued_bytes",
        "of deployments that are final, and wait for their turn",
        status.queue().bytes());
    text.gauge(
        "queued_ticks",
        "the work that those declare; a full cut has about 8 million",
        status.queue().ticks());
    text.gauge("history_bytes", "receipts and checkpoints on disk", status.history().bytes());
    text.gauge("history_from_height", "the lowest height that is kept", status.history().low());
    text.gauge(
        "history_gaps", "runs of heights above that which are not", status.history().gaps().size());
    text.gauge("snapshot_height", "of the newest snapshot", status.snapshotHeight());
    text.gauge("rules", "the version of the rules in force", status.rules().inForce());
    text.gauge("rules_supported", "the newest that this release has", status.rules().supported());
    text.gauge(
        "switch_awaits",
        "validators that do not announce the next rules",
        status.rules().awaited().size());
    text.gauge("held_back_lanes", "lanes left out for misconduct", status.heldBackLanes().size());
    text.gauge("forked", "1 if it has stopped at a fork", status.phase() == Phase.FORKED ? 1 : 0);
    text.gauge(
        "false_short_receipt",
        "1 if it has seen a short certificate that a full one contradicts",
        status.falseShortCertificate().isPresent() ? 1 : 0);
    status
        .spares()
        .ifPresent(
            it -> text.gauge("validators_spare", "how many more can fail at the present load", it));
    status.storage().ifPresent(use -> addStorage(text, use));
    Optional.ofNullable(status.consensus()).ifPresent(it -> addConsensus(text, it, status.index()));
  }

  private static void addStorage(Text text, StorageUse use) {
    Tariff tariff = use.tariff();
    text.gauge("storage_used_bytes", "what terms, programs and purses count as", use.usedBytes());
    text.gauge("storage_unpaid_bytes", "of terms with no deposit behind them", use.unpaidBytes());
    text.gauge("storage_capacity_bytes", "the most that the ledger keeps", tariff.capacityBytes());
    text.gauge(
        "storage_price_tokens",
        "the deposit for " + Tariff.UNIT_BYTES + " bytes",
        tariff.tokensPerUnit());
  }

  private void addConsensus(Text text, Status consensus, int self) {
    text.gauge("view", "the current view of consensus", consensus.view());
    text.gauge("leader", "the validator that leads that view", consensus.leader());
    text.gauge("final_height", "the last final cut", consensus.finalHeight());
    Warnings warnings = consensus.warnings();
    text.gauge("leading", "1 if this validator is that leader", consensus.leader() == self ? 1 : 0);
    text.gauge(
        "validators_out",
        "members that are unlinked, silent or catching up, this one included",
        warnings.out().size() + (consensus.standing() == Standing.READY ? 0 : 1));
    text.gauge(
        "validators_out_max",
        "how many may be out before the network stalls",
        validator.post().committee().size() - validator.post().committee().quorum());
    text.gauge("twins", "validators whose keys run in two places", warnings.twins().size());
    text.gauge(
        "awaited_peers",
        "silent or lost peers that a restart waits for",
        warnings.awaited().size());
    text.gauge(
        "differing_clocks",
        "peers whose clocks are seconds off",
        warnings.differingClocks().size());
    text.gauge(
        "clock_lead_seconds",
        "over the time of new cuts, or 0 if near",
        seconds(warnings.clockLeadMs() * 1000));
    new TreeMap<>(consensus.counters())
        .forEach((name, value) -> text.counter("consensus_" + name, name.replace('_', ' '), value));
  }

  private void addHttp(Text text) {
    text.declare("http_requests_total", "counter", "requests, by route");
    router
        .requestCounts()
        .forEach((name, n) -> text.sample("http_requests_total", "route", name, n));
    text.declare("http_connections", "gauge", "open connections, by what they are doing");
    for (Crowd.Phase phase : Crowd.Phase.values()) {
      text.sample("http_connections", "phase", Json.word(phase), crowd.connections(phase));
    }
    text.counter("http_dropped", "connections closed as slow, or to make room", crowd.dropped());
    text.gauge("http_buffered_bytes", "of bodies and unsent answers", crowd.bufferedBytes());
    text.gauge("http_held_bytes", "of what answers are yet to be made from", crowd.heldBytes());
  }

  private static void addRuntime(Text text) {
    Runtime runtime = Runtime.getRuntime();
    text.gauge(
        "heap_bytes", "of the Java heap in use", runtime.totalMemory() - runtime.freeMemory());
    long collectingMs =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    text.counter("gc_seconds", "spent collecting garbage", seconds(collectingMs * 1000));
  }

  private static String nameOf(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static String seconds(long micros) {
    return BigDecimal.valueOf(micros, 6).stripTrailingZeros().toPlainString();
  }

  /** Names, help and labels all come from the code, so none needs escaping. */
  private static final class Text {
    private static final String PREFIX = "tollgate_";

    final StringBuilder lines = new StringBuilder();

    void gauge(String name, String help, Object value) {
      declare(name, "gauge", help);
      sample(name, value);
    }

    void counter(String name, String help, Object value) {
      declare(name + "_total", "counter", help);
      sample(name + "_total", value);
    }

    void histogram(String name, String help, Histogram histogram) {
      declare(name, "histogram", help);
      for (int i = 0; i < Histogram.BOUNDS_MICROS.size(); i++) {
        String bound = seconds(Histogram.BOUNDS_MICROS.get(i));
        sample(name + "_bucket", "le", bound, histogram.countUpTo(i));
      }
      sample(name + "_bucket", "le", "+Inf", histogram.count());
      sample(name + "_sum", seconds(histogram.sumMicros()));
      sample(name + "_count", histogram.count());
    }

    void declare(String name, String type, String help) {
      lines.append("# HELP " + PREFIX).append(name).append(' ').append(help).append('\n');
      lines.append("# TYPE " + PREFIX).append(name).append(' ').append(type).append('\n');
    }

    void sample(String name, String label, String labelValue, Object value) {
      sample(name + "{" + label + "=\"" + labelValue + "\"}", value);
    }

    private void sample(String name, Object value) {
      lines.append(PREFIX).append(name).append(' ').append(value).append('\n');
    }
  }
}

package tollgate.load.report;

/** What became of some deployments. A percentile among the unserved is infinite. */
public record Waits(
    long sent,
    long executed,
    long refused,
    long unserved,
    double p50Ms,
    double p90Ms,
    double p99Ms,
    double maxMs) {}

package tollgate.sim;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.validator.metrics.Count;

/**
 * How one seed ended.
 *
 * @param failure the first broken promise, if any
 * @param story the faults and acts, each with its time
 * @param counts what honest validators counted, which shows what the run exercised
 * @param trace a digest of every frame, the same whenever the seed is run
 */
public record Outcome(
    Scenario scenario,
    @Nullable String failure,
    List<String> story,
    int receipts,
    Map<Count, Long> counts,
    long trace) {}

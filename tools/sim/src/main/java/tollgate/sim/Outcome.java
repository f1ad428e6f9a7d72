package tollgate.sim;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one seed ended.
 *
 * @param failure the first broken promise, if any
 * @param story the faults and acts, each with its time
 * @param trace a digest of every frame, the same whenever the seed is run
 */
public record Outcome(
    Scenario scenario, @Nullable String failure, List<String> story, int receipts, long trace) {}

package tollgate.consensus;

import java.util.List;
import java.util.Map;

/**
 * Where consensus stands.
 *
 * @param finalHeight the last height handed to the application
 * @param votedView the highest view in which the disk holds a vote of this run's, or 0
 * @param ignored the peers that have lately sent what no honest validator would
 * @param counters running totals since the start, by a name fit for metrics. A stage's total time
 *     ends in {@code _micros}, beside its {@code _count}.
 */
public record Status(
    Standing standing,
    long view,
    int leader,
    long finalHeight,
    long certifiedHeight,
    long votedView,
    Warnings warnings,
    List<Integer> ignored,
    Map<String, Long> counters) {}

package tollgate.consensus;

import java.util.Map;

/**
 * Where consensus stands.
 *
 * @param finalHeight the last height handed to the application
 * @param counters running totals since the start, by a name fit for metrics. A stage's total time
 *     ends in {@code _micros}, beside its {@code _count}.
 */
public record Status(
    Standing standing,
    long view,
    int leader,
    long finalHeight,
    long certifiedHeight,
    Map<String, Long> counters) {}

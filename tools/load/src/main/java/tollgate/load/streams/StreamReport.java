package tollgate.load.streams;

/**
 * What some streams heard. An event's lag runs from the first news of its cut, from this validator
 * or another in its region, so it includes all that the validator's API adds.
 *
 * @param lost the streams that were refused or cut off
 * @param readyMaxMs the longest that {@code /v1/ready} took meanwhile
 */
public record StreamReport(
    int streams,
    int connections,
    int lost,
    int events,
    double lagP50Ms,
    double lagP99Ms,
    double lagMaxMs,
    double readyMaxMs) {}

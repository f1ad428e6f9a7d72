package tollgate.load.record;

/**
 * A verified, certified receipt in brief.
 *
 * @param waitMs from the scheduled moment until the receipt was verified
 * @param validator who supplied the receipt
 * @param attempts how many requests it took
 * @param refused whether the merge refused the deployment; otherwise it ran
 * @param digest the first bits of the receipt's hash
 */
public record Answer(
    long waitMs, int validator, int attempts, boolean refused, long height, int digest) {}

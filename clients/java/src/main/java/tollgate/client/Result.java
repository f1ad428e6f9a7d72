package tollgate.client;

/**
 * How a submission ended.
 *
 * @param validator the index of the validator that answered last
 * @param attempts how many times the deployment was sent
 * @param door the index of the validator that it was sent to first
 * @param admissionMs how long it took until a validator said that it had admitted it, or 0
 */
public record Result(Fate fate, int validator, int attempts, int door, long admissionMs) {}

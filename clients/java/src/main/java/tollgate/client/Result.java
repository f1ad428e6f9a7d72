package tollgate.client;

/**
 * How a submission ended.
 *
 * @param validator the index of the validator that answered last
 * @param attempts how many times the deployment was sent
 */
public record Result(Fate fate, int validator, int attempts) {}

package tollgate.validator.history;

/** Consecutive heights that a validator lacks, both ends included. */
public record Gap(long fromHeight, long toHeight) {}

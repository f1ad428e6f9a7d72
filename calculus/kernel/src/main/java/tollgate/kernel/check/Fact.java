package tollgate.kernel.check;

/**
 * What a branch may assume: a bound is at least 0, or, if {@code isNonZero}, an exact size is not
 * 0.
 */
record Fact(Size size, boolean isNonZero) {}

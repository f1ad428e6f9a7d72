package tollgate.validator.door;

import tollgate.codec.Hash;

/**
 * A deployment's claim on our lane.
 *
 * @param costOfBytes what it costs to carry and check
 * @param isCovered false if the payer has more in flight here than it holds
 */
record Claim(
    long source, Hash payer, Hash program, long costOfBytes, long steps, boolean isCovered) {
  long cost() {
    return costOfBytes + Cost.ofSteps(steps);
  }

  boolean isLight() {
    return cost() <= Cost.LIGHT_MAX;
  }

  boolean isLongRun() {
    return Cost.ofSteps(steps) > Cost.LIGHT_MAX;
  }
}

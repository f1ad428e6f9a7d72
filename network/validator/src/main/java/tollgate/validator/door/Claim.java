package tollgate.validator.door;

import tollgate.codec.Hash;

/** What a deployment asks of the network, in {@link Cost}'s units, and on whose account. */
record Claim(Hash id, Hash payer, long cost) {
  boolean isDear() {
    return cost > Cost.ORDINARY;
  }

  /** The part of the cost that running and paying does not make up for. */
  long excess() {
    return Math.max(0, cost - Cost.ORDINARY);
  }
}

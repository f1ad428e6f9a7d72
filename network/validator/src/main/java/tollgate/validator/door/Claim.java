package tollgate.validator.door;

import tollgate.codec.Hash;

/**
 * What a deployment asks of the network, in {@link Cost}'s units, and on whose account.
 *
 * @param publishes whether it makes a name that others may call. Only its own door needs to know
 */
record Claim(Hash id, Hash payer, long cost, boolean publishes) {
  Claim(Hash id, Hash payer, long cost) {
    this(id, payer, cost, false);
  }

  /** The same on no one's account: it counts as a stranger's. */
  Claim unconfirmed() {
    return new Claim(id, id, cost);
  }

  boolean isUnconfirmed() {
    return payer.equals(id);
  }

  boolean isDear() {
    return cost > Cost.ORDINARY;
  }

  /** The part of the cost that running and paying does not make up for. */
  long excess() {
    return Math.max(0, cost - Cost.ORDINARY);
  }
}

package tollgate.load.audit;

/** What the audit holds a network to. */
public enum Promise {
  /** A deployment that got a certified receipt is on every validator, with that receipt. */
  SAVED,
  /** No deployment is accepted twice, or gets two verdicts. */
  JUDGED_ONCE,
  /** An accepted deployment never faults for room. */
  NEVER_ABORTS,
  /** A cut accepts no more than a purse held before it. */
  NO_OVERDRAFT,
  /** Tokens neither appear nor vanish, nor does an asset but by its issuer. */
  SUPPLY_CONSERVED,
  /** Tokens spent equal reductions performed. */
  SPENT_EQUALS_REDUCTIONS,
  /** A refusal's reason was true, and it cost nothing. */
  REFUSAL_JUSTIFIED,
  /** Payments moved what was signed for, and balances are the sum of their receipts. */
  BALANCES_MATCH,
  /** Items show both sides of each payment, and all that was minted or burnt. */
  ITEMS_ADD_UP,
  /** An auction ends on time, the best bid pays the seller, and all other escrow goes home. */
  RIGHT_WINNER,
  /** Each call and timer of a service did just what its state and its arguments ask for. */
  RIGHT_OUTCOME,
  /** Only an account's present keys sign for it, and a limited one within its allowances. */
  AUTHORIZED,
  /** All validators hold one certified chain of checkpoints, state hashes included. */
  STATE_AGREES
}

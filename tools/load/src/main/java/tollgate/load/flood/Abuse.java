package tollgate.load.flood;

import java.util.EnumSet;
import java.util.List;

/** The kinds of hostile deployment. */
public enum Abuse {
  /** Random bytes. */
  JUNK,
  /** Well formed, in an honest user's name, with a signature that takes a full check to refuse. */
  BAD_SIGNATURE,
  /** Signed and funded, with a large proof that fails, mostly at its very end. */
  BAD_PROOF,
  /** Valid and paid for, with a large program that no validator has seen. */
  BLOATED,
  /** The same, from a purse that is empty. */
  UNFUNDED,
  /** A valid one that was sent before. */
  DUPLICATE,
  /** In turn, one that parks a long prepaid loop, and one of a few tokens that wakes it. */
  LONG_RUN,
  /** A small payment that runs and pays. */
  PAID,
  /** A small payment from a rich payer, of more than it has, which the merge refuses for free. */
  REFUSED,
  /** The same, from purses that one large balance passes through. */
  PASSED_BALANCE,
  /** A small payment, sent as many times as there are validators to send it to. */
  COPIES,
  /** A call to an auction that was never opened, which the ledger keeps waiting for free. */
  ORPHAN;

  /** What a flood sends unless it is told otherwise. */
  public static final List<Abuse> USUAL = List.copyOf(EnumSet.range(JUNK, LONG_RUN));
}

package tollgate.protocol;

/** What a client will take as a receipt's proof. */
public enum ReceiptForm {
  /** A quorum's votes for the checkpoint. */
  FULL,
  /** That, or fewer votes and the cut's {@link Finality}, whichever comes first. */
  SHORT
}

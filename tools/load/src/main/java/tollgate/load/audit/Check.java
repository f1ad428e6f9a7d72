package tollgate.load.audit;

/** A part of the audit that follows the history, one cut at a time in order. */
interface Check {
  void onCut(Witness.Cut cut);

  /** Called after the last cut. */
  default void finish() {}
}

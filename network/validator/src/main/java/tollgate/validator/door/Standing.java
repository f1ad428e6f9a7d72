package tollgate.validator.door;

/** What a door thinks of a sender, from best to worst. */
enum Standing {
  /** Its source has had several deployments admitted here. */
  PROVEN,
  /** Nothing much is known, for it or against it. */
  NEW,
  /** Its source or its payer has lately been more trouble than use. */
  DOUBTED
}

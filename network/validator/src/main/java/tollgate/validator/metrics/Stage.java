package tollgate.validator.metrics;

/** The stages whose times are kept. The first five follow each other, and add up to the sixth. */
public enum Stage {
  DOOR("from a submission until it is admitted"),
  MEMPOOL("from admission until it is in a block of this validator's lane"),
  ORDER("from that block until the cut that judges it is final"),
  RUN("from that cut's finality until it is executed here"),
  CERTIFY("from execution until a quorum has signed the result"),
  RECEIPT("from a submission until its certified receipt"),
  PAUSE("the part of the mempool stage in which a deployment waits to hear from other doors"),
  BLOCK_CHECK("from a block's arrival until its signatures and proofs are checked"),
  CUT_EXECUTION("merging, running and hashing one cut, without queueing"),
  CUT_AGE("from a cut's time until it is certified, by this machine's clock");

  private final String meaning;

  Stage(String meaning) {
    this.meaning = meaning;
  }

  public String meaning() {
    return meaning;
  }
}

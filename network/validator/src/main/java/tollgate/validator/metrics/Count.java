package tollgate.validator.metrics;

/** The events that are counted since the validator started. */
public enum Count {
  SUBMITTED("deployments submitted here"),
  ADMITTED("deployments admitted to this validator's lane"),
  INVALID("submissions that no validator can accept"),
  NOT_ADMITTED("submissions turned away for now"),
  DENIED_BACKLOG("submissions turned away because the network has a backlog"),
  DENIED_LAGGING("submissions turned away because a quorum is well ahead of this validator"),
  DENIED_CROWDED("calls turned away because too many wait for a name to be published"),
  DENIED_WORK("calls turned away because too much is queued in the ledger ahead of them"),
  DENIED_DISK("submissions turned away because the files grow too fast for the disk"),
  DENIED_QUEUE_FULL("submissions turned away because a queue here was full"),
  DENIED_SHARE("submissions, dear or past their payer's share, turned away for want of spare room"),
  DENIED_FAILING(
      "submissions turned away because their connection is failing, or is new in a flood"),
  DENIED_UNFUNDED("submissions turned away because their payer lacks the fuel"),
  COST("the cost of what has entered any lane, in microseconds of a slow core"),
  SPARE_COST("the spare room that all lanes have taken, in the same units"),
  PROPOSED_AGAIN("admitted deployments proposed once more"),
  CUTS("cuts executed"),
  RECEIPTS("receipts certified"),
  ENTRIES("entries in final cuts"),
  ENTRY_BYTES("bytes of entries in final cuts"),
  INVALID_ENTRIES("entries in final cuts with a bad signature or proof"),
  DUPLICATE_ENTRIES("entries in final cuts that were already judged"),
  LANES_HELD_BACK("times that a lane was held back"),
  SNAPSHOTS_WRITTEN("snapshots written"),
  DAMAGED_STATES("times that the state on disk did not read back"),
  SNAPSHOTS_FETCHED("snapshots fetched from peers"),
  SNAPSHOT_BYTES_FETCHED("the bytes of their chunks"),
  RESULTS_HELD_MILLIS(
      "the time for which results waited to be signed, so that slower validators could follow an overload"),
  LEAPS("times that this validator was behind, and applied certified changes in place of cuts"),
  LEAP_BYTES("the bytes of those changes"),
  LEAP_FETCH_MILLIS("the time that those changes took to come"),
  LEAPS_LOST("requests for such changes that were refused, or not answered in time"),
  BAD_SERVERS("peers dropped for serving bad snapshot chunks, changes or history"),
  LISTED_REQUESTS("requests of listed followers"),
  FEED_BYTES("bytes of cuts sent to followers"),
  HEIGHTS_BACKFILLED("heights of history fetched from peers"),
  DRIFTS("times that this validator's result differed from the certified one");

  private final String meaning;

  Count(String meaning) {
    this.meaning = meaning;
  }

  public String meaning() {
    return meaning;
  }
}

package tollgate.validator.metrics;

/** The events that are counted since the validator started. */
public enum Count {
  SUBMITTED("deployments submitted here"),
  ADMITTED("deployments admitted to this validator's lane"),
  INVALID("submissions that no validator can accept"),
  NOT_ADMITTED("submissions turned away for now"),
  ADMITTED_ON_PROBATION("light deployments admitted although they were in doubt or untried"),
  ADMITTED_DEAR("large deployments, long runs and new programs admitted"),
  TURNED_OUT("of those, the ones dropped because their turn never came"),
  DEAR_COST_SEEN("the price of the dear entries in all lanes' blocks, in modelled microseconds"),
  DENIED_BACKLOG("submissions turned away because the network has a backlog"),
  DENIED_LAGGING("submissions turned away because a quorum is well ahead of this validator"),
  DENIED_QUEUE_FULL("submissions turned away because a queue here was full"),
  DENIED_PAYER_SHARE("submissions turned away because their payer has had its share"),
  DENIED_DOUBTED("light submissions turned away because their source or payer is in doubt"),
  DENIED_UNTRIED(
      "light submissions turned away in a flood, for a program and source with no record"),
  DENIED_DEAR("dear submissions turned away for want of room"),
  DENIED_UNFUNDED("submissions turned away because their payer lacks the fuel"),
  PROPOSED_AGAIN("admitted deployments proposed once more"),
  CUTS("cuts executed"),
  RECEIPTS("receipts certified"),
  ENTRIES("entries in final cuts"),
  ENTRY_BYTES("bytes of entries in final cuts"),
  INVALID_ENTRIES("entries in final cuts with a bad signature or proof"),
  DUPLICATE_ENTRIES("entries in final cuts that were already judged"),
  ENDORSED_ENTRIES("entries whose signatures were taken on other validators' word"),
  ENDORSEMENTS_OVERDUE("final blocks that were checked here because endorsements were late"),
  LANES_HELD_BACK("times that a lane was held back"),
  SNAPSHOTS_WRITTEN("snapshots written"),
  DAMAGED_STATES("times that the state on disk did not read back"),
  SNAPSHOTS_FETCHED("snapshots fetched from peers"),
  SNAPSHOT_BYTES_FETCHED("the bytes of their chunks"),
  BAD_SERVERS("peers dropped for serving bad snapshot chunks or history"),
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

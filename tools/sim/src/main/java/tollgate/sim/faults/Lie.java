package tollgate.sim.faults;

/** The ways in which a validator lies. Each runs the real code, behind a false mouth. */
public enum Lie {
  /** Says nothing, though its links stay up. */
  SILENCE,
  WITHHOLD_VOTES,
  /** Sends blocks to a third of its peers only, and leads cuts that name them. */
  WITHHOLD_BLOCKS,
  /** As a leader, shows half its peers a rival chain of cuts. All liars vote for both. */
  EQUIVOCATE,
  /** Two whole validators with one key, each heard by half the peers. */
  TWINS,
  /** Votes to skip, to finalize and for a cut that no one proposed, in every view. */
  VOTE_TWICE,
  /** Gives half its peers other blocks under the same numbers. */
  FORK_LANE,
  /** Fills its blocks with bad signatures, unsound proofs and junk. */
  INVALID_ENTRIES,
  /** Sends votes and sums whose signatures are false, or that name voters who did not vote. */
  INVALID_VOTES,
  /** Passes on no one else's votes, blocks or cuts. */
  BAD_RELAY,
  /** Leads cuts that hold no blocks. */
  CENSOR,
  /** Sends old frames again, to other peers. */
  REPLAY,
  /** Its clock is minutes off. */
  SKEW_TIME,
  /** Claims to be ready, to know no certificates, and to have pruned everything. */
  FALSE_ANSWERS,
  /** Offers snapshots that do not exist, and garbles those that do, and changes and history too. */
  BAD_SNAPSHOTS,
  /** Flips a bit in some frames. */
  GARBLE,
  /** Votes, so that the network goes on, but never answers a validator that is coming back. */
  WITHHOLD_ANSWERS,
  /** Adds well-formed, truly signed messages of every kind, whose fields hold edge values. */
  EDGE_VALUES,
  /** Leads cuts that are an hour ahead, whatever its peers' clocks say. All liars vote for them. */
  FUTURE_TIME,
  /** Says nothing to the next region, which is too small to have it replaced as a leader. */
  SHUN_A_REGION
}

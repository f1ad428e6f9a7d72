package tollgate.validator.peers;

import tollgate.crypto.Committee;

/**
 * How far the word of a node's peers goes. It decides only whom to ask and when to stop asking.
 *
 * @param size the peers and the node itself
 * @param faultsMax how many of them are assumed to lie at most
 * @param quorum how many, the node included, speak for all
 */
public record Census(int size, int faultsMax, int quorum) {
  public static Census of(Committee committee) {
    return new Census(committee.size(), committee.faultsMax(), committee.quorum());
  }

  /** A follower may have a single source, so each one's offer is worth a try. */
  static Census ofSources(int sources) {
    return new Census(sources + 1, 0, 2);
  }
}

package tollgate.consensus;

import java.util.List;
import tollgate.crypto.Votes;

/**
 * Evidence that quorums have vouched for two histories, which takes more faults than the limit.
 *
 * @param certificates of both branches. A peer on either finds one that contradicts its own
 */
public record Fork(String summary, List<Votes> certificates) {}

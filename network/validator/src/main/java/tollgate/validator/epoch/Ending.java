package tollgate.validator.epoch;

import tollgate.codec.Hash;
import tollgate.protocol.Lineup;

/** What an epoch's last checkpoint seals: the next committee, and the hash of the cut. */
public record Ending(Lineup next, Hash cutHash) {
  public Hash seal() {
    return next.seal(cutHash);
  }
}

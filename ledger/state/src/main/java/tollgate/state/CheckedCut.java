package tollgate.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;
import tollgate.protocol.Verdict;

/**
 * A final cut, less the entries that failed their checks.
 *
 * @param lanes in ascending order; those with no entries may be left out, and count for nothing
 */
public record CheckedCut(long height, Hash hash, long timeMs, List<Lane> lanes) {
  public record Lane(int index, List<Entry> entries) {}

  /**
   * One checked deployment.
   *
   * @param attached the program that came with it, if one did. One that goes by hash alone is
   *     looked up in the ledger and among this cut's attachments, since what a validator happens to
   *     know must not change a result
   */
  public record Entry(Authorized authorized, @Nullable VerifiedProgram attached) {
    public Entry {
      Invariant.check(
          authorized.deployment().programBytes().isPresent() == (attached != null),
          "an entry has a program exactly when its deployment came with one");
    }

    /** Given the program that the deployment names. */
    Verdict<Admitted> admittedWith(VerifiedProgram program) {
      return Admitted.check(authorized, program);
    }
  }

  public int entryCount() {
    int count = 0;
    for (Lane lane : lanes) {
      count += lane.entries().size();
    }
    return count;
  }
}

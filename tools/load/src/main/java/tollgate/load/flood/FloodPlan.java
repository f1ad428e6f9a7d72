package tollgate.load.flood;

import java.util.List;
import tollgate.hostile.Family;
import tollgate.load.plan.Schedule;
import tollgate.protocol.Deployment;

/**
 * What a flood sends, and to whom.
 *
 * @param abuses sent in equal shares
 * @param bytesMax sizes double from {@code bytesMin} up to this, each as likely as the others
 * @param keys how many keys sign it
 * @param connections how many wait for answers, in all. The rest of the flood is {@link Overflow}
 * @param targets the validators, by their place in the network's file
 * @param patienceMs how long it waits for an answer before it hangs up and connects again
 */
public record FloodPlan(
    Schedule.Step pace,
    List<Abuse> abuses,
    int bytesMin,
    int bytesMax,
    int keys,
    int connections,
    List<Integer> targets,
    long patienceMs) {
  /** Room for all of a deployment but its program. */
  static final int ENVELOPE_BYTES = 256;

  public static final int BYTES_MIN = Family.BYTES_MIN + ENVELOPE_BYTES;

  public FloodPlan {
    if (bytesMin < BYTES_MIN || bytesMin > bytesMax || bytesMax > Deployment.BYTES_MAX) {
      throw new IllegalArgumentException(
          "hostile sizes must lie from " + BYTES_MIN + " to " + Deployment.BYTES_MAX + " bytes");
    }
    if (patienceMs < 1) {
      throw new IllegalArgumentException("a flood must wait 1 ms for an answer at least");
    }
    if (keys < 1 || connections < 1 || abuses.isEmpty() || targets.isEmpty()) {
      throw new IllegalArgumentException("a flood needs a key, a connection, a kind and a target");
    }
  }
}

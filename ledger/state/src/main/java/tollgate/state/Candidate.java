package tollgate.state;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.merge.Claim;
import tollgate.merge.Demand;
import tollgate.protocol.Authorized;
import tollgate.protocol.Call;

/**
 * A deployment before the merge.
 *
 * @param sinceMs the time of the cut that brought it
 * @param origin absent if that was an earlier cut
 */
record Candidate(Call call, Demand demand, long cutsWaited, long sinceMs, @Nullable Origin origin)
    implements Claim {
  private static final int OVERHEAD_BYTES = 512;

  record Origin(int lane, Authorized entry) {}

  Candidate(Call call, long sinceMs, @Nullable Origin origin) {
    this(call, Demand.of(call.demand()), 0, sinceMs, origin);
  }

  Candidate delayedFor(long cuts) {
    return new Candidate(call, demand, cuts, sinceMs, null);
  }

  @Override
  public Hash id() {
    return call.id();
  }

  @Override
  public long untilMs() {
    return call.intent().window().untilMs();
  }

  @Override
  public int sizeBytes() {
    return OVERHEAD_BYTES + call.intent().arguments().length() + call.program().bytes().length;
  }
}

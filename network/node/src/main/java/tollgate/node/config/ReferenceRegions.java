package tollgate.node.config;

import java.util.List;
import tollgate.codec.MalformedException;

/** The four regions of the reference network, whose delays a development network can imitate. */
public final class ReferenceRegions {
  public static final List<String> NAMES = List.of("us-east", "us-west", "europe", "asia");

  /** A leader there adds about 90 ms to the wait of everyone elsewhere. */
  public static final String REMOTE = "asia";

  private static final int[][] ROUND_TRIP_MILLIS = {
    {2, 78, 86, 237},
    {78, 2, 147, 166},
    {86, 147, 2, 171},
    {237, 166, 171, 2},
  };

  private ReferenceRegions() {}

  public static long oneWayMicros(String from, String to) {
    return ROUND_TRIP_MILLIS[indexOf(from)][indexOf(to)] * 500L;
  }

  private static int indexOf(String region) {
    int index = NAMES.indexOf(region);
    if (index < 0) {
      throw new MalformedException("delays are known for " + NAMES + ", but not for " + region);
    }
    return index;
  }
}

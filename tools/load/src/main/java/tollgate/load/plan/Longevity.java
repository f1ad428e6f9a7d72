package tollgate.load.plan;

import org.jspecify.annotations.Nullable;

/**
 * How a plan departs from the freight workload's brief auctions.
 *
 * @param fills whether it only opens auctions and escrows, as {@link Fill} does
 * @param lastsSeconds how long those that it opens last, or 0 for the workload's own times
 * @param old the fill whose auctions it bids on, if any
 */
public record Longevity(boolean fills, int lastsSeconds, @Nullable Old old) {
  public static final Longevity NONE = new Longevity(false, 0, null);

  public static final int LASTS_SECONDS_MIN = 3;

  /**
   * An earlier run that filled the network.
   *
   * @param startMs when it started, in milliseconds since 1970
   * @param percent how many of a hundred bids go to its auctions
   */
  public record Old(Plan plan, long startMs, int percent) {
    public Old {
      if (!plan.longevityOrNone().fills()) {
        throw new IllegalArgumentException("old auctions come from the record of a --fill");
      }
      if (percent < 1 || percent > 100) {
        throw new IllegalArgumentException("the share of old auctions must be from 1 to 100");
      }
    }

    /** When the first of its auctions closes, in milliseconds since 1970. */
    public long firstCloseMs() {
      return startMs + 1000L * plan.longevityOrNone().lastsSeconds();
    }
  }

  public Longevity {
    if (lastsSeconds < LASTS_SECONDS_MIN && (fills || lastsSeconds != 0)) {
      throw new IllegalArgumentException(
          "an auction must last " + LASTS_SECONDS_MIN + " s or more");
    }
    if (fills && old != null) {
      throw new IllegalArgumentException("a fill sends no bids, so it has no use for old auctions");
    }
  }
}

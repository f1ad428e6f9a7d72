package tollgate.validator.snapshot;

/**
 * The gap, in heights, from which a fetch is quicker than a replay. The network moves on meanwhile
 * either way, so it is simply what a replay would cover in the time of a fetch.
 */
final class BreakEven {
  /** A validator that keeps up can be this far behind, after a pause or a slow sync. */
  static final long HEIGHTS_MIN = 64;

  /** Half a minute at the peak. It stands until a replay has shown its pace. */
  static final long UNTRIED_HEIGHTS = 600;

  static final long TRIAL_MICROS = 2_000_000;

  /** More than most take, since a fetch also costs its servers, and leaves receipts to fetch. */
  static final long USUAL_FETCH_MICROS = 10_000_000;

  /** What it takes to find a view, to go over its chunks and to open the ledger again. */
  static final long REFETCH_MICROS_MIN = 5_000_000;

  private static final long NO_TRIAL = Long.MIN_VALUE;

  private long fetchMicros = USUAL_FETCH_MICROS;
  private long heightsMin = HEIGHTS_MIN;
  private long heightsPerUsualFetch = UNTRIED_HEIGHTS;
  private long trialMicros = NO_TRIAL;
  private long trialHeight;
  private long lastGapAfter = Long.MAX_VALUE;

  long heights() {
    return Math.max(heightsMin, heightsPerUsualFetch * fetchMicros / USUAL_FETCH_MICROS);
  }

  /** Times the replay, for as long as there is a gap worth judging. */
  void onProgress(long nowMicros, long executedHeight, long networkHeight) {
    if (networkHeight - executedHeight <= HEIGHTS_MIN) {
      forgetPace();
      return;
    }
    if (trialMicros != NO_TRIAL) {
      if (nowMicros - trialMicros < TRIAL_MICROS) {
        return;
      }
      heightsPerUsualFetch =
          (executedHeight - trialHeight) * USUAL_FETCH_MICROS / (nowMicros - trialMicros);
    }
    trialMicros = nowMicros;
    trialHeight = executedHeight;
  }

  /**
   * The network moves on during a fetch. If that has at least halved the gap, the next has less to
   * bring. If not, another is of use only once the gap has grown, or they would never end.
   *
   * <p>A new ledger is cold, and loses ground before it gains. So a fetch that only wins back what
   * the last one's ledger lost is no progress, and the next ledger is given far longer.
   */
  void onFetched(long tookMicros, long gapBefore, long gapAfter) {
    boolean isNoProgress = 2 * gapAfter >= lastGapAfter;
    // One that starts empty fetches before it knows the network's height, and ends up beyond that.
    if (gapBefore > 0 && 2 * gapAfter < gapBefore && !isNoProgress) {
      fetchMicros = Math.max(REFETCH_MICROS_MIN, tookMicros * gapAfter / gapBefore);
      heightsMin = 2 * HEIGHTS_MIN;
    } else {
      fetchMicros = Math.max(USUAL_FETCH_MICROS, tookMicros);
      heightsMin = 2 * Math.max(HEIGHTS_MIN, gapAfter) + (isNoProgress ? UNTRIED_HEIGHTS : 0);
    }
    lastGapAfter = gapAfter;
  }

  /** Another ledger has a pace of its own. */
  void forgetPace() {
    trialMicros = NO_TRIAL;
    heightsPerUsualFetch = UNTRIED_HEIGHTS;
  }

  /** One absence says little about the next. */
  void onPresentReached() {
    fetchMicros = USUAL_FETCH_MICROS;
    heightsMin = HEIGHTS_MIN;
    lastGapAfter = Long.MAX_VALUE;
  }
}

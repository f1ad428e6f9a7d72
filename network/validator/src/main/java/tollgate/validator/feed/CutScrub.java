package tollgate.validator.feed;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Reads all of a node's cuts, at most once an hour, to find damage while a source still has what it
 * took. The order is random, so that frequent restarts leave no file unread for ever. Only the bulk
 * worker may step it.
 */
final class CutScrub {
  private static final long ROUND_MICROS = 3_600_000_000L;
  private static final int STEP_CHUNKS = 4;

  private final CutLog log;

  /** A height for each file, from which on it is unread. */
  private final List<Long> unread = new ArrayList<>();

  private long nextRoundMicros = Long.MIN_VALUE;

  CutScrub(CutLog log) {
    this.log = log;
  }

  void step(long nowMicros) {
    if (unread.isEmpty() && nowMicros >= nextRoundMicros) {
      nextRoundMicros = nowMicros + ROUND_MICROS;
      unread.addAll(log.firstHeights());
      Collections.shuffle(unread, new SplittableRandom(nowMicros));
    }
    for (int i = 0; i < STEP_CHUNKS && !unread.isEmpty(); i++) {
      log.verify(unread.removeLast()).ifPresent(unread::add);
    }
  }
}

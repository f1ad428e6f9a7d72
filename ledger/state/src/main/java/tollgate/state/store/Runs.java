package tollgate.state.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link Run}s that a version has, oldest first. The first few may be <i>past</i>: its base has
 * all their changes, and they are kept only for peers who have been away.
 */
final class Runs {
  private static final int PAST_MAX = 256;

  /** No change in it is later than the height. */
  record Listed(long place, long fromOffset, long height) {}

  private final List<Listed> all = new ArrayList<>();
  private int pastCount;

  /** Every change after this height is in one of them. */
  private long sinceHeight;

  static Runs read(ByteBuffer in) {
    Runs runs = new Runs();
    runs.sinceHeight = in.getLong();
    runs.pastCount = in.getChar();
    for (int left = in.getChar(); left > 0; left--) {
      runs.all.add(new Listed(in.getLong(), in.getLong(), in.getLong()));
    }
    return runs;
  }

  void write(ByteBuffer out) {
    out.putLong(sinceHeight).putChar((char) pastCount).putChar((char) all.size());
    all.forEach(run -> out.putLong(run.place).putLong(run.fromOffset).putLong(run.height));
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  /** Those that the base needs. */
  List<Listed> needed() {
    return all.subList(pastCount, all.size());
  }

  boolean reachBackTo(long height) {
    return !all.isEmpty() && sinceHeight <= height;
  }

  List<Listed> after(long height) {
    return all.stream().filter(run -> run.height > height).toList();
  }

  /** The first run must be told of the height before its first change. */
  void add(Listed run, long heightBefore) {
    sinceHeight = all.isEmpty() ? Math.max(sinceHeight, heightBefore) : sinceHeight;
    all.add(run);
  }

  /** Says that a new base no longer needs so many. */
  void pass(int count) {
    pastCount += count;
  }

  /** Drops the past ones that begin below an offset. */
  void dropBelow(long offset) {
    while (pastCount > PAST_MAX || (pastCount > 0 && all.getFirst().fromOffset < offset)) {
      sinceHeight = all.removeFirst().height;
      pastCount--;
    }
  }

  /** Where in the log they begin. */
  long fromOffset() {
    return all.isEmpty() ? Long.MAX_VALUE : all.getFirst().fromOffset;
  }
}

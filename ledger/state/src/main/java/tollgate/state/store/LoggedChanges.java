package tollgate.state.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import tollgate.codec.Encoder;

/**
 * Where the log has the {@link Run}s of the last heights. They reach further back than memory does,
 * but lead only to a height with which one ends. It keeps no part of the log from being freed. Any
 * thread may use it.
 */
final class LoggedChanges {
  /**
   * No change in it is later than the height, and if {@code endsHeight}, none of that is missing.
   */
  record Logged(long place, long bytes, long height, boolean endsHeight) {}

  private final NodeLog log;
  private final Deque<Logged> runs = new ArrayDeque<>();

  /** Each change after this height is in one of them, or has yet to be logged. */
  private long sinceHeight = Long.MAX_VALUE;

  LoggedChanges(NodeLog log) {
    this.log = log;
  }

  synchronized void add(Logged run) {
    if (run.height > sinceHeight) {
      runs.add(run);
    }
  }

  synchronized void endHeight(long height) {
    sinceHeight = Math.max(Math.min(sinceHeight, height), height - RecentChanges.HEIGHTS_MAX);
    while (!runs.isEmpty() && runs.getFirst().height <= sinceHeight) {
      runs.removeFirst();
    }
  }

  synchronized void forget() {
    runs.clear();
    sinceHeight = Long.MAX_VALUE;
  }

  synchronized boolean endsAt(long height) {
    for (Logged run : runs.reversed()) {
      if (run.height <= height) {
        return run.height == height && run.endsHeight;
      }
    }
    return false;
  }

  /** The runs that lead from one height to another, or none. */
  synchronized List<Logged> between(long afterHeight, long toHeight) {
    return afterHeight >= sinceHeight && endsAt(toHeight)
        ? runs.stream().filter(it -> afterHeight < it.height && it.height <= toHeight).toList()
        : List.of();
  }

  /** Merged as {@link Strips}, unless those are too large, or the log no longer has them. */
  Optional<byte[]> merged(List<Logged> some, int bytesMax) {
    Encoder strip = new Encoder();
    try {
      Replay all = new Replay(log, some.stream().map(this::load).toList());
      // Keys are hashes, so one subtree soon tells whether the rest is worth merging.
      long likelyBytes = 0;
      for (Section section : Section.ALL) {
        List<Position> subtrees = all.subtreesOf(section);
        likelyBytes += (long) subtrees.size() * mergedIn(subtrees.getFirst(), all, strip).length;
      }
      if (likelyBytes > bytesMax && sizeOf(some) > bytesMax) {
        return Optional.empty();
      }
      Encoder out = new Encoder((int) Math.min(bytesMax, likelyBytes * 9 / 8));
      for (Section section : Section.ALL) {
        for (Position within : all.subtreesOf(section)) {
          byte[] part = mergedIn(within, all, strip);
          if (part.length > bytesMax - out.size()) {
            return Optional.empty();
          }
          out.raw(part);
        }
      }
      return Optional.of(out.toArray());
    } catch (DamagedStateException freed) {
      return Optional.empty();
    }
  }

  private byte[] mergedIn(Position within, Replay all, Encoder strip) {
    strip.reset();
    for (Run run : all.runs()) {
      run.forEach(log, within, (bytes, at) -> strip.raw(bytes, at, Strips.sizeAt(bytes, at)));
    }
    return Strips.merged(within.section(), strip.toArray());
  }

  static long sizeOf(List<Logged> some) {
    return some.stream().mapToLong(Logged::bytes).sum();
  }

  private Run load(Logged logged) {
    return Run.load(log, new Runs.Listed(logged.place, 0, logged.height));
  }
}

package tollgate.state.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import tollgate.codec.Encoder;

/**
 * Where the log has the {@link Run}s of the last heights. They reach further back than memory does,
 * and are merged already, but lead only to a height with which one ends. It keeps no part of the
 * log from being freed. Any thread may use it.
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

  /** As {@link Strips}, unless the log no longer has them. */
  Optional<byte[]> read(List<Logged> some) {
    Encoder out = new Encoder((int) some.stream().mapToLong(Logged::bytes).sum());
    Encoder strip = new Encoder();
    try {
      for (Logged logged : some) {
        Run run = Run.load(log, new Runs.Listed(logged.place, 0, logged.height));
        for (Section section : Section.ALL) {
          strip.reset();
          run.forEach(
              log,
              Position.ROOT.below(section.ordinal()),
              (bytes, at) -> strip.raw(bytes, at, Strips.sizeAt(bytes, at)));
          out.raw(Strips.header(section, strip.size()));
          strip.writeTo((bytes, length) -> out.raw(bytes, 0, length));
        }
      }
      return Optional.of(out.toArray());
    } catch (DamagedStateException freed) {
      return Optional.empty();
    }
  }
}

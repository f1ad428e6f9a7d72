package tollgate.state.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/**
 * Keeps the log able to give the writer's tree back: it appends each change, and now and then a new
 * base, which frees the changes before it. See journal/logging-changes.md.
 */
final class Journal {
  /** Each costs a read for each chunk that is served. */
  private static final int RUNS_MAX = 256;

  /** At this many a turn is finished at once, so that their list fits a frame. */
  private static final int RUNS_LIMIT = 4096;

  /** A turn writes this at each commit, and {@link #PACE} bytes for each of that commit's. */
  private static final int TURN_BYTES_MIN = 128 << 10;

  private static final int PACE = 3;

  private final Storage storage;
  private final NodeLog log;
  private final List<Changes> changes = List.of(new Changes(), new Changes());
  private final List<Long> runs = new ArrayList<>();

  /** Nowhere until the first save, and until then no change needs logging. */
  private long basePlace = Node.NOWHERE;

  private long keepFromOffset;
  private long height;

  /** What changes and evictions have added to the log since the last turn began. */
  private long spentBytes;

  private long countedOffset;
  private long uncountedBytes;
  private @Nullable Turn turn;

  private record Turn(Rotation rotation, long beganOffset, int earlierRuns) {}

  Journal(Storage storage) {
    this.storage = storage;
    this.log = storage.log();
  }

  void goOnFrom(Version version, long keptOffset) {
    basePlace = version.basePlace;
    runs.addAll(version.runPlaces);
    spentBytes = version.spentBytes;
    keepFromOffset = keptOffset;
    countedOffset = log.end();
  }

  /** Stops logging. The next save writes all that is unsaved. */
  void forget() {
    basePlace = Node.NOWHERE;
    turn = null;
  }

  void beginHeight(long next) {
    height = next;
  }

  void noteBalance(Hash key, long balance) {
    if (basePlace != Node.NOWHERE) {
      roomIn(Section.PURSES, Long.BYTES).addBalance(key, balance);
    }
  }

  void notePiece(Hash key, byte[] blob, int offset, int length) {
    if (basePlace != Node.NOWHERE) {
      roomIn(Section.RECORDS, length).add(key, blob, offset, length);
    }
  }

  /** Does the share of the work that falls to a commit. */
  void onCommit(Branch root) {
    if (basePlace == Node.NOWHERE) {
      return;
    }
    long evictedBytes = log.end() - countedOffset;
    spentBytes += evictedBytes;
    if (turn == null && (spentBytes >= spentBytesMax(root) || runs.size() >= RUNS_MAX)) {
      beginTurn();
    }
    long bytes = TURN_BYTES_MIN + PACE * uncountedBytes + evictedBytes;
    advance(root, runs.size() < RUNS_LIMIT ? bytes : Long.MAX_VALUE);
  }

  /** The tree must be committed. */
  SavedRoot save(Branch root) {
    if (basePlace == Node.NOWHERE) {
      beginTurn();
      advance(root, Long.MAX_VALUE);
    }
    endRun();
    if (runs.isEmpty()) {
      return new SavedRoot(basePlace, keepFromOffset);
    }
    return new SavedRoot(Version.write(log, root, basePlace, runs, spentBytes), keepFromOffset);
  }

  /**
   * A turn writes at most the whole state, so this keeps its bytes near those of the changes. But a
   * start replays them, and that is slow for pages that do not fit in memory.
   */
  private long spentBytesMax(Branch root) {
    long weight = Summary.weight(root.summary());
    return Math.max(storage.slackBytes() / 4, Math.min(weight, storage.cacheBytes() / 4));
  }

  private void beginTurn() {
    turn = new Turn(new Rotation(log), log.end(), runs.size());
    spentBytes = 0;
  }

  private void advance(Branch root, long bytesMax) {
    Turn now = turn;
    Branch base = now == null ? null : now.rotation.advance(root, bytesMax);
    if (now != null && base != null) {
      turn = null;
      basePlace = base.place;
      keepFromOffset = Math.min(now.beganOffset, Frames.offset(base.oldestPlace));
      runs.subList(0, root.isSaved() ? runs.size() : now.earlierRuns).clear();
      if (root.isSaved()) {
        changes.forEach(Changes::clear);
      }
    }
    countedOffset = log.end();
    uncountedBytes = 0;
  }

  private Changes roomIn(Section section, int valueBytes) {
    Changes those = changes.get(section.ordinal());
    if (those.sizeBytes() >= Math.min(Changes.BYTES_MAX, storage.slackBytes() / 16)) {
      endRun();
    }
    uncountedBytes += Changes.VALUE_AT + valueBytes;
    return those;
  }

  private void endRun() {
    if (changes.stream().anyMatch(it -> it.sizeBytes() > 0)) {
      long before = log.end();
      runs.add(Run.write(log, height, changes));
      changes.forEach(Changes::clear);
      spentBytes += log.end() - before;
      countedOffset += log.end() - before;
    }
  }
}

package tollgate.state.store;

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
  private static final int RUNS_LIMIT = 2048;

  /** A turn writes this at each commit, and {@link #PACE} bytes for each of that commit's. */
  private static final int TURN_BYTES_MIN = 128 << 10;

  private static final int PACE = 3;

  private static final long RECENT_BYTES_MAX = 64 << 20;

  final RecentChanges recent;

  private final Storage storage;
  private final NodeLog log;
  private final List<Changes> changes = List.of(new Changes(), new Changes());
  private Runs runs = new Runs();

  /** Nowhere until the first save, and until then no change needs logging. */
  private long basePlace = Node.NOWHERE;

  private long baseFromOffset;
  private long height;

  /** The height before the first change that is in no run yet. */
  private long heightBefore;

  /** What changes and evictions have added to the log since the last turn began. */
  private long spentBytes;

  private long countedOffset;
  private long uncountedBytes;
  private @Nullable Turn turn;

  private record Turn(Rotation rotation, long beganOffset, int earlierRuns) {}

  Journal(Storage storage) {
    this.storage = storage;
    this.log = storage.log();
    this.recent = new RecentChanges(log, Math.min(RECENT_BYTES_MAX, storage.cacheBytes() / 4));
  }

  void goOnFrom(Version version, long keptOffset) {
    basePlace = version.basePlace;
    runs = version.runs;
    spentBytes = version.spentBytes;
    baseFromOffset = keptOffset;
    countedOffset = log.end();
  }

  /** Stops logging. The next save writes all that is unsaved. */
  void forget() {
    basePlace = Node.NOWHERE;
    turn = null;
    runs = new Runs();
    changes.forEach(Changes::clear);
    recent.forget();
  }

  void beginHeight(long next) {
    height = next;
  }

  void endHeight() {
    if (basePlace != Node.NOWHERE) {
      share();
      recent.endHeight(height);
      // A run that ends with a height can take a peer there.
      if (changes.stream().anyMatch(it -> it.sizeBytes() >= runBytesMax() * 3 / 4)) {
        endRun(/* endsHeight= */ true);
      }
    }
  }

  void note(Section section, Change change) {
    byte[] blob = change.blob() == null ? new byte[0] : change.blob();
    if (section == Section.PURSES) {
      noteBalance(change.key(), change.balance());
    } else {
      notePiece(change.key(), blob, 0, blob.length);
    }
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

  /** Does a commit's share of the work. No node of the tree lies below {@code cleanOffset}. */
  void onCommit(Branch root, long cleanOffset) {
    if (basePlace == Node.NOWHERE) {
      return;
    }
    long evictedBytes = log.end() - countedOffset;
    spentBytes += evictedBytes;
    // A state that shrinks logs few changes, and leaves much that only a new base frees.
    boolean freesMuch =
        cleanOffset - baseFromOffset > 2 * Summary.weight(root.summary()) + spentBytesMax(root);
    if (turn == null
        && (freesMuch || spentBytes >= spentBytesMax(root) || runs.needed().size() >= RUNS_MAX)) {
      beginTurn();
    }
    long bytes = log.isCramped() ? 0 : TURN_BYTES_MIN + PACE * uncountedBytes + evictedBytes;
    advance(root, runs.needed().size() < RUNS_LIMIT ? bytes : Long.MAX_VALUE);
  }

  /** The tree must be committed. */
  SavedRoot save(Branch root) {
    if (basePlace == Node.NOWHERE) {
      beginTurn();
      advance(root, Long.MAX_VALUE);
    }
    endRun(/* endsHeight= */ true);
    runs.dropBelow(log.end() - Cleaner.lengthMax(storage, root));
    // A turn that a restart cuts short is begun again at once.
    long spent = turn == null ? spentBytes : spentBytesMax(root);
    long place = runs.isEmpty() ? basePlace : Version.write(log, root, basePlace, runs, spent);
    return new SavedRoot(place, Math.min(baseFromOffset, runs.fromOffset()));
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
    turn = new Turn(new Rotation(log), log.end(), runs.needed().size());
    spentBytes = 0;
  }

  private void advance(Branch root, long bytesMax) {
    Turn now = turn;
    Branch base = now == null ? null : now.rotation.advance(root, bytesMax);
    if (now != null && base != null) {
      turn = null;
      basePlace = base.place;
      baseFromOffset = Math.min(now.beganOffset, Frames.offset(base.oldestPlace));
      runs.pass(now.earlierRuns);
      runs.dropBelow(0);
    }
    countedOffset = log.end();
    uncountedBytes = 0;
  }

  private Changes roomIn(Section section, int valueBytes) {
    Changes those = changes.get(section.ordinal());
    if (those.sizeBytes() >= runBytesMax()) {
      endRun(/* endsHeight= */ false);
    }
    heightBefore = hasChanges() ? heightBefore : height - 1;
    uncountedBytes += Changes.VALUE_AT + valueBytes;
    return those;
  }

  private long runBytesMax() {
    return Math.min(Changes.BYTES_MAX, storage.slackBytes() / 16);
  }

  private boolean hasChanges() {
    return changes.getFirst().sizeBytes() + changes.getLast().sizeBytes() > 0;
  }

  private void share() {
    Section.ALL.forEach(section -> changes.get(section.ordinal()).shareWith(recent, section));
  }

  private void endRun(boolean endsHeight) {
    if (hasChanges()) {
      share();
      long before = log.end();
      long place = Run.write(log, changes);
      runs.add(new Runs.Listed(place, before, height), heightBefore);
      recent.addRun(new LoggedChanges.Logged(place, log.end() - before, height, endsHeight));
      changes.forEach(Changes::clear);
      spentBytes += log.end() - before;
      countedOffset += log.end() - before;
    }
  }
}

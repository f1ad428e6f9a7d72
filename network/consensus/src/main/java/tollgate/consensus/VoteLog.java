package tollgate.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.crypto.Ballot;
import tollgate.crypto.Votes;
import tollgate.host.Disk;
import tollgate.host.Log;
import tollgate.host.Loop.Worker;

/**
 * What a validator must not forget about views that are not yet final on its disk: its votes, the
 * cuts and blocks that it voted for, and the certificates that justified them.
 *
 * <p>A file marks the log as intact. So an empty disk is lost without anyone having to say so, and
 * stays lost through any number of restarts.
 */
final class VoteLog {
  sealed interface Entry {
    record Formatted() implements Entry {}

    record Cast(Ballot ballot) implements Entry {}

    record Certified(Votes votes) implements Entry {}

    record Held(Cut cut, List<Block> blocks) implements Entry {}

    /** We stopped at a fork, so what comes before may be partly the other branch's. */
    record Forked() implements Entry {}
  }

  private static final String NAME = "votes";
  private static final String INTACT_MARK = "votes-intact";
  private static final String COVERED_MARK = "votes-covered";
  private static final long SEGMENT_BYTES = 4 << 20;
  private static final int RESERVE_BYTES = 256 << 10;
  private static final int VERSION = 1;
  private static final long RETIMING_MICROS = 1_000_000;

  /** No entry before the position concerns a view above this one. */
  private record Mark(long view, long position) {}

  private final Context context;
  private final Disk disk;
  private final Log log;
  private final Deque<Mark> marks = new ArrayDeque<>();
  private final boolean wasEmpty;
  private List<Runnable> waiting = new ArrayList<>();
  private boolean isSyncing;
  private long syncedMicros;
  private long highestView;
  private long reservedPosition;

  /** Opens the log, and adds what it holds to {@code entries}. */
  VoteLog(Context context, Disk disk, List<Entry> entries) {
    this.context = context;
    this.disk = disk;
    log =
        Log.open(
            disk,
            NAME,
            SEGMENT_BYTES,
            (position, record) -> {
              entries.add(Decoder.whole(record, VoteLog::decode));
              mark(entries.getLast(), position);
            },
            this::markLost);
    wasEmpty = entries.isEmpty();
  }

  static void format(Disk disk) {
    Log log = Log.open(disk, NAME, SEGMENT_BYTES, (_, _) -> {}, () -> {});
    if (log.end() > 0) {
      throw new IllegalStateException("this disk already holds votes, and must not be formatted");
    }
    log.append(encode(new Entry.Formatted()));
    log.close();
    writeMark(disk, INTACT_MARK);
  }

  /** See {@link Consensus#remembersVotes}. */
  static boolean reaches(Disk disk, long view) {
    if (!isIntact(disk)) {
      return false;
    }
    LongSummaryStatistics views = new LongSummaryStatistics();
    scan(disk, entry -> views.accept(viewOf(entry)));
    return isIntact(disk) && views.getMax() >= view;
  }

  static boolean isIntact(Disk disk) {
    return disk.names().contains(INTACT_MARK);
  }

  private static void scan(Disk disk, Consumer<Entry> reader) {
    Log.open(
            disk,
            NAME,
            SEGMENT_BYTES,
            (_, record) -> reader.accept(Decoder.whole(record, VoteLog::decode)),
            () -> markLost(disk))
        .close();
  }

  /** Whether it was found intact, and has not been marked as lost since. */
  boolean wasIntact() {
    return !wasEmpty && isIntact(disk);
  }

  void markLost() {
    markLost(disk);
  }

  static void markLost(Disk disk) {
    if (isIntact(disk)) {
      disk.delete(INTACT_MARK);
      disk.syncNames();
    }
  }

  void markIntact() {
    writeMark(disk, INTACT_MARK);
  }

  /** Notes that all survivors answered this disk, so that no later epoch had begun by then. */
  void markCovered() {
    writeMark(disk, COVERED_MARK);
  }

  boolean wasCovered() {
    return disk.names().contains(COVERED_MARK);
  }

  void append(Entry entry) {
    byte[] head = encode(entry);
    mark(
        entry,
        entry instanceof Entry.Held held
            ? Block.appendTo(log, head, held.blocks)
            : log.append(head));
  }

  void close() {
    log.close();
  }

  /** It waits for the disk, since the loop has nothing else left to do. */
  void markForked() {
    append(new Entry.Forked());
    log.sync();
  }

  /** Runs a task once all that has been appended is durable. One sync serves all who wait. */
  void whenSynced(Runnable task) {
    waiting.add(task);
    if (!isSyncing) {
      isSyncing = true;
      // Not at once: whatever else this turn of the loop appends can share the sync.
      context.loop().after(0, this::sync);
    }
  }

  /**
   * Slow syncs stretch timeouts, and in a stall no vote would show that they are quick again. The
   * entry means nothing, but a sync with nothing to write is quick on any disk.
   */
  void retimeIfSlow() {
    if (context.pace().syncMicros() > RoundTrips.USUAL_MICROS / 2
        && !isSyncing
        && context.microsSince(syncedMicros) > RETIMING_MICROS) {
      append(new Entry.Formatted());
      whenSynced(() -> {});
    }
  }

  /** Forgets views below one whose finalization and cut are both durable. */
  void dropBelow(long view) {
    long position = 0;
    while (!marks.isEmpty() && marks.getFirst().view < view) {
      position = marks.removeFirst().position;
    }
    long end = position;
    context.loop().work(Worker.BULK, () -> log.dropBefore(end), () -> {});
  }

  private void sync() {
    List<Runnable> served = waiting;
    waiting = new ArrayList<>();
    long startMicros = context.nowMicros();
    context
        .loop()
        .work(
            Worker.SYNC,
            log::sync,
            () -> {
              context.counters().time("sync", context.microsSince(startMicros));
              context.pace().onSync(context.microsSince(startMicros));
              syncedMicros = context.nowMicros();
              served.forEach(Runnable::run);
              isSyncing = !waiting.isEmpty();
              if (isSyncing) {
                sync();
              } else {
                reserveIfDue();
              }
            });
  }

  /** Just after a sync, when the next is furthest off. It writes all twice, so not under load. */
  private void reserveIfDue() {
    if (log.end() - reservedPosition > RESERVE_BYTES * 3 / 4 && context.pace().isLight()) {
      reservedPosition = log.end();
      context.loop().work(Worker.SYNC, () -> log.reserve(RESERVE_BYTES), () -> {});
    }
  }

  private static long viewOf(Entry entry) {
    return switch (entry) {
      case Entry.Formatted _, Entry.Forked _ -> 0;
      case Entry.Cast cast -> cast.ballot.number();
      case Entry.Certified certified -> certified.votes.ballot().number();
      case Entry.Held held -> held.cut.view();
    };
  }

  private void mark(Entry entry, long position) {
    long view = viewOf(entry);
    if (view > highestView) {
      marks.add(new Mark(highestView, position));
      highestView = view;
    }
  }

  private static void writeMark(Disk disk, String name) {
    try (Disk.File mark = disk.open(name)) {
      mark.sync();
    }
    disk.syncNames();
  }

  /** All of it but its blocks. */
  private static byte[] encode(Entry entry) {
    return Encoder.bytesOf(out -> encode(entry, out.u8(VERSION)));
  }

  private static Encoder encode(Entry entry, Encoder out) {
    return switch (entry) {
      case Entry.Formatted _ -> out.u8(0);
      case Entry.Cast cast -> cast.ballot.encode(out.u8(1));
      case Entry.Certified certified -> certified.votes.encode(out.u8(2));
      case Entry.Held held -> held.cut.encode(out.u8(3));
      case Entry.Forked _ -> out.u8(4);
    };
  }

  private static Entry decode(Decoder in) {
    in.version(VERSION, "the vote log");
    return switch (in.u8()) {
      case 0 -> new Entry.Formatted();
      case 1 -> new Entry.Cast(Ballot.decode(in));
      case 2 -> new Entry.Certified(Votes.decode(in));
      case 3 -> new Entry.Held(Cut.decode(in), in.list(Cut.BLOCKS_MAX, Block::decode));
      case 4 -> new Entry.Forked();
      default -> throw new MalformedException("the vote log holds an unknown entry");
    };
  }
}

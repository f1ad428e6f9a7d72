package tollgate.consensus;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tollgate.host.Loop.Worker;

/** Hands decided cuts on, in order and no faster than they are run, and archives them. */
final class Delivery {
  private static final int AHEAD_CUTS_MAX = 64;
  private static final long AHEAD_BYTES_MAX = 8 << 20;
  private static final long SYNC_MICROS = 1_000_000;

  /** Or sooner, since a large backlog of dirty pages would delay the syncs that votes wait for. */
  private static final long UNSYNCED_BYTES_MAX = 1 << 20;

  private record Load(long height, long bytes) {}

  private final Context context;
  private final Application application;
  private final Chain chain;
  private final BlockStore blocks;
  private final Archive archive;
  private final VoteLog voteLog;
  private final Deque<Load> recent = new ArrayDeque<>();
  private long syncedView;
  private long syncStartMicros = Peers.LONG_AGO;
  private long unsyncedBytes;
  private boolean isSyncing;

  Delivery(
      Context context, Application application, Chain chain, BlockStore blocks, Stores stores) {
    this.context = context;
    this.application = application;
    this.chain = chain;
    this.blocks = blocks;
    this.archive = stores.archive();
    this.voteLog = stores.voteLog();
  }

  /** Decides the cuts that our archive holds beyond the tip. */
  void replayArchive() {
    for (Optional<Archive.Place> next = archive.atHeight(chain.tip().height() + 1);
        next.isPresent();
        next = archive.atHeight(chain.tip().height() + 1)) {
      chain.append(archive.readCut(next.get()));
    }
    recent.clear();
  }

  /** Gives the chain some of the cuts that it seeks, if our archive has them above a hole. */
  void recall() {
    for (Cut.Link sought : chain.missingCuts()) {
      Optional<Archive.Place> next =
          archive.atView(sought.view()).filter(it -> it.link().equals(sought));
      for (int i = 0; i < AHEAD_CUTS_MAX && next.isPresent(); i++) {
        chain.add(archive.readCut(next.get()));
        next = archive.atHeight(next.get().height() - 1);
      }
    }
  }

  void deliver(Consumer<FinalCut> receiver) {
    for (Cut cut = chain.nextToDeliver(); cut != null && hasRoom(); cut = chain.nextToDeliver()) {
      Optional<Archive.Place> archived = archive.atHeight(cut.height());
      archived.ifPresent(place -> archive.readBlocks(place).forEach(blocks::add));
      Optional<List<Block>> held = blocks.getAll(cut.blocks());
      if (held.isEmpty()) {
        return;
      }
      FinalCut next = new FinalCut(chain.markDelivered(), held.get());
      next.blocks().forEach(blocks::release);
      if (archived.isEmpty()) {
        archive.append(next);
        unsyncedBytes += cut.sizeBytes();
      }
      recent.add(new Load(cut.height(), cut.sizeBytes()));
      if (recent.size() > 4 * AHEAD_CUTS_MAX) {
        recent.removeFirst();
      }
      receiver.accept(next);
    }
  }

  /** See {@link Ordering#keep}. */
  void keep(Cut cut) {
    if (!isArchived(cut.height())) {
      blocks.getAll(cut.blocks()).ifPresent(held -> archive.append(cut, held));
    }
  }

  /** The bytes of the recently delivered cuts above a height. */
  long bytesAbove(long height) {
    long bytes = 0;
    for (Load load : recent.reversed()) {
      if (load.height <= height) {
        break;
      }
      bytes += load.bytes;
    }
    return bytes;
  }

  boolean isArchived(long height) {
    return archive.atHeight(height).isPresent();
  }

  /** The view up to which history is durable here. A {@link Rider} may have yet to vouch for it. */
  long syncedView() {
    return syncedView;
  }

  /**
   * Syncs the archive now and then, so that the vote log can forget. No answer waits for this: a
   * final cut is already in a quorum's vote logs.
   */
  void syncIfDue(boolean isUrgent) {
    long view = chain.delivered().cut().view();
    boolean isDue =
        isUrgent
            || unsyncedBytes > UNSYNCED_BYTES_MAX
            || context.microsSince(syncStartMicros) >= SYNC_MICROS;
    if (isSyncing || view <= syncedView || !isDue) {
      return;
    }
    unsyncedBytes = 0;
    isSyncing = true;
    syncStartMicros = context.nowMicros();
    long archivedView = Math.min(view, archive.newestView());
    long vouchedView = Math.min(archivedView, chain.finalizedView());
    Runnable done =
        () -> {
          isSyncing = false;
          syncedView = archivedView;
          voteLog.dropBelow(vouchedView);
        };
    sync(done);
  }

  /**
   * Makes the delivered cuts durable, after the finalizations that we hold. The last may have none
   * yet: see {@link Rider}.
   */
  void sync(Runnable done) {
    voteLog.whenSynced(() -> context.loop().work(Worker.BULK, archive::sync, done));
  }

  private boolean hasRoom() {
    long executed = application.executedHeight();
    return chain.delivered().height() - executed < AHEAD_CUTS_MAX
        && bytesAbove(executed) < AHEAD_BYTES_MAX;
  }
}

package tollgate.validator.snapshot;

import static java.lang.System.Logger.Level.WARNING;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.host.Disk;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Genesis;
import tollgate.state.Ledger;
import tollgate.state.Restorer;
import tollgate.state.Rulebook;
import tollgate.state.store.DamagedStateException;
import tollgate.state.store.Storage;
import tollgate.validator.files.FramedFile;

/** The state on our disk: its log, and the snapshots that name roots in it. */
public final class SavedSnapshots {
  private static final System.Logger LOG = System.getLogger(SavedSnapshots.class.getName());

  private final Loop loop;
  private final Disk disk;
  private final Rulebook rulebook;
  private final StateSizes sizes;
  private final StateLog log;
  private final ScratchFiles scratch;
  private final Storage storage;
  private final NavigableMap<Long, Snapshot> byHeight = new TreeMap<>();
  private @Nullable Restorer unfinished;
  private boolean isSyncing;
  private long lentFromOffset = Long.MAX_VALUE;

  public SavedSnapshots(Host host, Rulebook rulebook, StateSizes sizes) {
    this.loop = host.loop();
    this.disk = host.disk();
    this.rulebook = rulebook;
    this.sizes = sizes;
    this.log = new StateLog(disk, sizes);
    this.scratch = new ScratchFiles(disk);
    this.storage =
        new Storage(log, sizes.cacheBytes(), sizes.slackBytes(), /* isWarmed= */ true, scratch);
  }

  public static boolean existOn(Disk disk) {
    return Stream.of(false, true).anyMatch(kind -> !Snapshot.names(kind).sealed(disk).isEmpty());
  }

  /** The rules of the newest one that can be read, or 0. It changes nothing. */
  public static int newestRulesOn(Disk disk) {
    NavigableMap<Long, Boolean> kinds = new TreeMap<>();
    for (boolean isOffered : List.of(false, true)) {
      Snapshot.names(isOffered).sealed(disk).forEach(height -> kinds.put(height, isOffered));
    }
    for (var each : kinds.reversed().entrySet()) {
      try {
        return Snapshot.read(disk, each.getKey(), each.getValue()).certified().checkpoint().rules();
      } catch (MalformedException _) {
        // A start would pass over it too.
      }
    }
    return 0;
  }

  /** Finds what the disk has, and clears away what a crash left half written. */
  void open(Committee committee, Runnable done) {
    log.open();
    scratch.deleteLeftovers();
    loop.work(
        Loop.Worker.EXECUTE,
        () -> readAll(committee),
        found -> {
          found.forEach(snapshot -> byHeight.put(snapshot.height(), snapshot));
          discardUnnamed();
          done.run();
        });
  }

  StateSizes sizes() {
    return sizes;
  }

  Storage storage() {
    return storage;
  }

  Optional<Snapshot> at(long height) {
    return Optional.ofNullable(byHeight.get(height));
  }

  Optional<Snapshot> newest() {
    return newestBelow(Long.MAX_VALUE);
  }

  /** Not this epoch's last: it is kept for the next, and ours gets there by running its cut. */
  Optional<Snapshot> newestToOpen(Committee committee) {
    return byHeight.descendingMap().values().stream()
        .filter(it -> canOpen(it.certified()))
        .filter(it -> Head.isAnchored(it.anchor(), it.certified(), committee))
        .findFirst();
  }

  boolean canOpen(CertifiedCheckpoint state) {
    return !rulebook.hasRetired(state.checkpoint().rules());
  }

  boolean canBuildGenesis() {
    return rulebook.hasGenesis();
  }

  Optional<Snapshot> newestBelow(long height) {
    return byHeight.headMap(height).values().stream().reduce((_, later) -> later);
  }

  /** Their heights, rising. */
  List<Long> offered() {
    return byHeight.values().stream().filter(Snapshot::isOffered).map(Snapshot::height).toList();
  }

  /** For the execute worker, like {@link #ledgerOf}. */
  Ledger ledgerAt(Genesis genesis) {
    return Ledger.create(genesis, rulebook, storage);
  }

  Ledger ledgerOf(Snapshot snapshot) {
    return Ledger.open(storage, snapshot.root(), snapshot.certified().checkpoint(), rulebook);
  }

  /** Makes a snapshot durable. It replaces those above it, and those that were only ours. */
  void add(Snapshot snapshot, Runnable done) {
    long height = snapshot.height();
    remove(other -> other.height() >= height, snapshot.root().keepFromOffset());
    loop.work(
        Loop.Worker.BULK,
        () -> write(snapshot),
        () -> {
          byHeight.put(height, snapshot);
          remove(other -> other.height() < height && !other.isOffered());
          done.run();
        });
  }

  /** What the last fetch had got when it failed, for as long as the log has it. */
  @Nullable Restorer unfinished() {
    return unfinished;
  }

  void setUnfinished(@Nullable Restorer restorer) {
    unfinished = restorer;
  }

  /** Keeps the log from an offset on, for views that no snapshot names. */
  void keepLogFrom(long offset) {
    lentFromOffset = offset;
  }

  /** Deletes snapshots, and then the part of the log that only they needed. */
  void remove(Predicate<Snapshot> isUnwanted) {
    remove(isUnwanted, Long.MAX_VALUE);
  }

  private void remove(Predicate<Snapshot> isUnwanted, long neededOffset) {
    List<Snapshot> removed = byHeight.values().stream().filter(isUnwanted).toList();
    if (removed.isEmpty()) {
      return;
    }
    byHeight.values().removeAll(removed);
    long keepFrom =
        byHeight.values().stream().mapToLong(it -> it.root().keepFromOffset()).min().orElse(0);
    long freedOffset = Math.min(keepFrom, Math.min(lentFromOffset, neededOffset));
    if (unfinished != null && unfinished.keepFromOffset() < freedOffset) {
      unfinished = null;
    }
    onBulk(
        () -> {
          removed.forEach(snapshot -> disk.delete(snapshot.fileName()));
          log.deleteWithin(0, freedOffset);
        });
  }

  /** Whether a failed read met damage, and not a part that was freed. Any thread may ask. */
  boolean isReal(DamagedStateException damage) {
    return log.holds(damage.offset());
  }

  void onDamage(DamagedStateException damage) {
    LOG.log(WARNING, damage.getMessage() + ". Dropping the snapshots that may need that part");
    log.endSegment();
    unfinished = null;
    remove(snapshot -> snapshot.root().endOffset() > damage.offset());
  }

  /** Frees the end of the log that no snapshot or fetch needs. No ledger may need it either. */
  void discardUnnamed() {
    if (unfinished != null) {
      return;
    }
    long from = byHeight.values().stream().mapToLong(it -> it.root().endOffset()).max().orElse(0);
    long to = log.end();
    onBulk(() -> log.deleteWithin(from, to));
  }

  void tick(boolean isCramped) {
    log.setCramped(isCramped);
    if (!isSyncing && log.needsSync()) {
      isSyncing = true;
      loop.work(Loop.Worker.BULK, log::sync, () -> isSyncing = false);
    }
  }

  private void write(Snapshot snapshot) {
    log.sync();
    snapshot.write(disk);
  }

  private void onBulk(Runnable job) {
    loop.work(Loop.Worker.BULK, job, () -> {});
  }

  private List<Snapshot> readAll(Committee committee) {
    List<Snapshot> found = new ArrayList<>();
    for (boolean isOffered : List.of(false, true)) {
      var names = Snapshot.names(isOffered);
      names.unsealed(disk).forEach(height -> disk.delete(names.of(height) + FramedFile.UNSEALED));
      for (long height : names.sealed(disk)) {
        try {
          found.add(checked(Snapshot.read(disk, height, isOffered), committee));
        } catch (MalformedException damage) {
          LOG.log(WARNING, "dropping " + names.of(height) + ": " + damage.getMessage());
          disk.delete(names.of(height));
          // Its offsets may be used again, so it must not come back after a power cut.
          disk.syncNames();
        }
      }
    }
    if (found.isEmpty()) {
      WholeCopies.convertNewest(disk, committee, storage).ifPresent(found::add);
      found.forEach(this::write);
    }
    WholeCopies.names(disk).forEach(disk::delete);
    return found;
  }

  private Snapshot checked(Snapshot snapshot, Committee committee) {
    if (!snapshot.certified().isValid(committee)) {
      throw new MalformedException("it is not certified by this network");
    }
    if (snapshot.root().endOffset() > log.end()) {
      throw new MalformedException("the state's log ends before its root");
    }
    return snapshot;
  }
}

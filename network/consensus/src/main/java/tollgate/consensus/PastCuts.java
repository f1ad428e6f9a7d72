package tollgate.consensus;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import tollgate.crypto.Committee;
import tollgate.host.Disk;

/** The cuts that ended epochs have left on the disk. Only the bulk worker may use it. */
public final class PastCuts {
  private final Disk disk;
  private final NavigableMap<Long, Archive> openByEpoch = new TreeMap<>();
  private long firstKeptEpoch;

  public PastCuts(Disk disk) {
    this.disk = disk;
  }

  /** As {@link Ordering#readCuts}, once that committee's ordering is closed. */
  public List<byte[]> read(Committee ended, long fromHeight, long toHeight) {
    return of(ended).map(it -> it.readWhole(fromHeight, toHeight).get()).orElse(List.of());
  }

  /** The same for {@link Ordering#keptAbove}. */
  public Optional<Long> keptAbove(Committee ended, long height) {
    return of(ended).flatMap(it -> it.keptAbove(height));
  }

  private Optional<Archive> of(Committee ended) {
    long epoch = ended.domain().epoch();
    return epoch < firstKeptEpoch
        ? Optional.empty()
        : Optional.of(
            openByEpoch.computeIfAbsent(
                epoch, _ -> new Archive(EpochDisk.of(disk, ended), () -> {})));
  }

  public void deleteBefore(Committee firstKept) {
    firstKeptEpoch = Math.max(firstKeptEpoch, firstKept.domain().epoch());
    Map<Long, Archive> older = openByEpoch.headMap(firstKeptEpoch);
    older.values().forEach(Archive::close);
    older.clear();
    EpochDisk.clearBefore(disk, firstKept, "cuts");
  }
}

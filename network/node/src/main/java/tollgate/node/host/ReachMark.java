package tollgate.node.host;

import java.util.List;
import tollgate.host.Disk;

/**
 * An empty file beside an epoch's vote log, whose name says how far that log reaches. A backup that
 * is laid over the folder overwrites the log, but has no file of this name, and so shows itself to
 * be old. It may lag, or be missing: then it only proves less.
 */
public final class ReachMark {
  private static final String PREFIX = "votes-reach-";

  private final Disk disk;
  private long writtenView;

  /** {@code disk} is the store as the epoch's consensus sees it. */
  public ReachMark(Disk disk) {
    this.disk = disk;
  }

  /** The view, or 0 if there is no mark. */
  public long read() {
    return names().stream()
        .mapToLong(name -> Long.parseLong(name.substring(PREFIX.length())))
        .max()
        .orElse(0);
  }

  /** Takes a view whose vote is synced in the log. One thread at a time may call this. */
  public void write(long view) {
    if (view <= writtenView) {
      return;
    }
    List<String> earlier = writtenView == 0 ? names() : List.of(PREFIX + writtenView);
    disk.open(PREFIX + view).close();
    earlier.stream().filter(name -> !name.equals(PREFIX + view)).forEach(disk::delete);
    writtenView = view;
  }

  private List<String> names() {
    return disk.names().stream().filter(name -> name.matches(PREFIX + "[0-9]{1,18}")).toList();
  }
}

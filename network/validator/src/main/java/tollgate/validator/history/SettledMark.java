package tollgate.validator.history;

import tollgate.host.Disk;
import tollgate.validator.files.FileNames;

/**
 * The greatest height that was pruned or given up here, as the name of an empty file. After a
 * restart of all, everyone would otherwise be seeking it again, and wait for any who are gone. The
 * next sync of names makes a change durable.
 */
final class SettledMark {
  private static final FileNames NAMES = new FileNames("lacks", 1);
  private static final long NONE = -1;

  private final Disk disk;
  private volatile long height = NONE;

  SettledMark(Disk disk) {
    this.disk = disk;
  }

  void open() {
    NAMES.sealed(disk).forEach(this::raiseTo);
  }

  /** Any thread may ask. */
  boolean covers(long lacked) {
    return lacked <= height;
  }

  void raiseTo(long top) {
    if (top > height) {
      disk.open(NAMES.of(top)).close();
      replaceBy(top);
    }
  }

  void clear() {
    replaceBy(NONE);
  }

  private void replaceBy(long next) {
    if (height != NONE) {
      disk.delete(NAMES.of(height));
    }
    height = next;
  }
}

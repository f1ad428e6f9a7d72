package tollgate.validator.feed;

import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import tollgate.consensus.Cut;
import tollgate.host.Disk;
import tollgate.validator.feed.CutFile.Chunk;
import tollgate.validator.files.FileNames;

/**
 * The files of cuts that were set aside. No one else may have what is still whole in them, and a
 * read error may pass. So they are read once, and for as long as there is a gap, ever less often.
 */
final class DamagedFiles {
  private static final FileNames NAMES = new FileNames("damaged-feed", 1);

  /** About an hour. */
  private static final int REST_STEPS_MAX = 1 << 14;

  private final Disk disk;
  private final Predicate<Cut> isCertified;
  private final NavigableSet<Long> numbers = new TreeSet<>();
  private long lastRead;
  private boolean hasUnread;
  private int restSteps = 1;
  private int restStepsLeft;

  DamagedFiles(Disk disk, Predicate<Cut> isCertified) {
    this.isCertified = isCertified;
    this.disk = disk;
  }

  void open() {
    numbers.addAll(NAMES.sealed(disk));
    hasUnread = !numbers.isEmpty();
  }

  /** Whether this run may have yet to read one. */
  boolean hasUnread() {
    return hasUnread;
  }

  /** Returns its new name. */
  String add(String name) {
    long number = numbers.isEmpty() ? 1 : numbers.last() + 1;
    disk.rename(name, NAMES.of(number));
    disk.syncNames();
    numbers.add(number);
    lastRead = Math.min(lastRead, number - 1);
    hasUnread = true;
    return NAMES.of(number);
  }

  void deleteAll() {
    numbers.forEach(number -> disk.delete(NAMES.of(number)));
    numbers.clear();
  }

  void onNewGap() {
    restSteps = 1;
    restStepsLeft = 0;
  }

  /**
   * Reads at most one file, and deletes it if all of it was taken.
   *
   * @param take says whether it took all of a chunk
   * @param save makes what was taken durable
   */
  void step(Predicate<Chunk> take, Runnable save) {
    Long next = numbers.higher(lastRead);
    if (restStepsLeft > 0) {
      restStepsLeft--;
    } else if (next == null) {
      lastRead = 0;
      hasUnread = false;
      restStepsLeft = restSteps;
      restSteps = Math.min(2 * restSteps, REST_STEPS_MAX);
    } else {
      lastRead = next;
      boolean isAllTaken = CutFile.rescue(disk, NAMES.of(next), isCertified, take);
      save.run();
      if (isAllTaken) {
        numbers.remove(next);
        disk.delete(NAMES.of(next));
      }
    }
  }
}

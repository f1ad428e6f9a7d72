package tollgate.validator.history;

import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import tollgate.codec.MalformedException;
import tollgate.host.Disk;
import tollgate.validator.files.FramedFile;

/**
 * The file of a volume that cannot stay on the shelf. Each height has checksums of its own, and may
 * be the network's last copy, so those that are whole are taken out first.
 *
 * @param offsets where its index, as far as that can be read, says that heights begin
 */
record Wreck(Disk disk, String name, NavigableSet<Long> offsets) {
  private static final String SET_ASIDE = "damaged-";

  Wreck(Disk disk, String name) {
    this(disk, name, new TreeSet<>());
  }

  /** Shows the whole records, rising. Returns false if the disk failed a read, which may pass. */
  boolean forEachRecord(Consumer<CutRecord> saver) {
    try (FramedFile file = FramedFile.replaceable(disk, name)) {
      NavigableMap<Long, Long> offsetsByHeight = new TreeMap<>();
      for (long next = 0; next < file.size(); next = after(file, next)) {
        long offset = next;
        recordAt(file, offset).ifPresent(record -> offsetsByHeight.put(record.height(), offset));
      }
      offsetsByHeight.values().forEach(offset -> recordAt(file, offset).ifPresent(saver));
      return !file.hasFailedRead();
    }
  }

  /** Keeps it under another name, for whoever would mend a height by hand. */
  void setAside() {
    disk.rename(name, SET_ASIDE + name);
  }

  void delete() {
    disk.delete(name);
  }

  /** It never searches the bytes for a frame, since users choose what is in receipts. */
  private long after(FramedFile file, long offset) {
    Long indexed = offsets.higher(offset);
    return indexed == null ? file.endOf(offset) : Math.min(indexed, file.endOf(offset));
  }

  private static Optional<CutRecord> recordAt(FramedFile file, long offset) {
    try {
      return Optional.of(Volume.recordAt(file, offset));
    } catch (MalformedException damagedOrNoHead) {
      return Optional.empty();
    }
  }
}

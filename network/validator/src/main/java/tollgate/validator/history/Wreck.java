package tollgate.validator.history;

import java.util.List;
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
  private static final String DAMAGED = "damaged-";
  private static final String UNREAD = "unread-";

  Wreck(Disk disk, String name) {
    this(disk, name, new TreeSet<>());
  }

  /** Those in which the disk has failed a read. */
  static List<Wreck> unreadOn(Disk disk) {
    return disk.names().stream()
        .filter(name -> name.startsWith(UNREAD))
        .map(name -> new Wreck(disk, name))
        .toList();
  }

  enum Condition {
    WHOLE,
    DAMAGED,
    /** The disk failed a read, which may pass. */
    UNREAD
  }

  /** Shows the whole records, rising. */
  Condition forEachRecord(Consumer<CutRecord> saver) {
    try (FramedFile file = FramedFile.replaceable(disk, name)) {
      NavigableMap<Long, Long> offsetsByHeight = new TreeMap<>();
      for (long next = 0; next < file.size() - FramedFile.HEADER_BYTES; next = after(file, next)) {
        long offset = next;
        recordAt(file, offset).ifPresent(record -> offsetsByHeight.put(record.height(), offset));
      }
      offsetsByHeight.values().forEach(offset -> recordAt(file, offset).ifPresent(saver));
      if (file.hasFailedRead()) {
        return Condition.UNREAD;
      }
      return file.hasShownDamage() ? Condition.DAMAGED : Condition.WHOLE;
    }
  }

  /** Keeps it under another name, for whoever would mend a height by hand. */
  void setAside() {
    renameTo(DAMAGED + name.replace(UNREAD, ""));
  }

  /** Keeps it to be read again. */
  Wreck putOff() {
    return name.startsWith(UNREAD) ? this : new Wreck(disk, renameTo(UNREAD + name), offsets);
  }

  void delete() {
    disk.delete(name);
  }

  /** A volume's serial may be used again after a restart. */
  private String renameTo(String wanted) {
    if (disk.names().contains(wanted)) {
      return renameTo(wanted + "-2");
    }
    disk.rename(name, wanted);
    return wanted;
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

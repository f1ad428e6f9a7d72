package tollgate.validator.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Votes;
import tollgate.host.Disk;
import tollgate.validator.files.FramedFile;
import tollgate.validator.files.Salvage;

/**
 * The file of a volume that cannot stay on the shelf. Each height has checksums of its own, and may
 * be the network's last copy, so those that are whole are taken out first.
 *
 * @param offsets where its index, as far as that can be read, says that heights begin
 */
record Wreck(Disk disk, String name, NavigableSet<Long> offsets) {
  private static final String DAMAGED = "damaged-";
  private static final String UNREAD = "unread-";

  /** More than two checkpoints and a certificate take. */
  static final int HEAD_BYTES_MAX = 4096;

  /** Past so many, only some that are not sure are checked and kept, as in a backfill. */
  private static final int CERTIFICATES_ALL_KEPT = 512;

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

  /**
   * Shows the whole records, rising.
   *
   * @param certified the checkpoints' hashes that are known already
   */
  Condition forEachRecord(
      List<Hash> certified, Predicate<Votes> isCertificate, Consumer<CutRecord> saver) {
    try (FramedFile file = FramedFile.replaceable(disk, name)) {
      for (Found found : proved(foundIn(file), certified, isCertificate)) {
        recordAt(file, found.frame().offset())
            .map(record -> record.withVotes(found.head().votes()))
            .ifPresent(saver);
      }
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

  /** A record without its receipts, and where it lies. */
  private record Found(Salvage.Frame frame, CutRecord head) {}

  /** Falling. */
  private List<Found> foundIn(FramedFile file) {
    List<Found> found = new ArrayList<>();
    for (Salvage.Frame frame : Salvage.framesOf(file, 0, offsets, HEAD_BYTES_MAX)) {
      recordAt(file, frame.offset())
          .filter(record -> frame.isSure() || isConsistent(record))
          .ifPresent(record -> found.add(new Found(frame, record.withReceipts(List.of()))));
    }
    found.sort(Comparator.comparingLong(it -> -it.head().height()));
    return found;
  }

  /** Those that are sure, or that a chain of hashes ties to one or to a certificate, rising. */
  private static List<Found> proved(
      List<Found> falling, List<Hash> certified, Predicate<Votes> isCertificate) {
    Set<Hash> wanted = new HashSet<>(certified);
    List<Found> proved = new ArrayList<>();
    long lastCertified = Long.MAX_VALUE;
    int checked = 0;
    for (Found found : falling) {
      CutRecord head = found.head();
      if (!found.frame().isSure()) {
        boolean isWanted = wanted.contains(head.checkpoint().hash());
        boolean isDue =
            !isWanted
                || checked < CERTIFICATES_ALL_KEPT
                || lastCertified - head.height() >= Backfill.HEIGHTS_PER_CERTIFICATE;
        Votes votes = head.votes();
        if (isDue
            && votes != null
            && votes.ballot().equals(head.checkpoint().ballot())
            && isCertificate.test(votes)) {
          lastCertified = head.height();
          checked++;
        } else if (isWanted) {
          head = head.withVotes(null);
        } else {
          continue;
        }
      }
      wanted.add(head.checkpoint().parent());
      proved.add(new Found(found.frame(), head));
    }
    return proved.reversed();
  }

  private static boolean isConsistent(CutRecord record) {
    return History.attempt(() -> record.matches(record.checkpoint().hash())).orElse(false);
  }

  static Optional<CutRecord> recordAt(FramedFile file, long offset) {
    try {
      return Optional.of(Volume.recordAt(file, offset));
    } catch (MalformedException damagedOrNoHead) {
      return Optional.empty();
    }
  }
}

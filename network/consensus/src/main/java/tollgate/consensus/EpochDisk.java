package tollgate.consensus;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tollgate.crypto.Committee;
import tollgate.host.Disk;

/** Consensus starts afresh in each epoch, so each after the first has its files under a prefix. */
public final class EpochDisk implements Disk {
  private static final Pattern ANY_EPOCHS = Pattern.compile("(?:epoch([0-9]+)-)?(votes|cuts).*");

  private final Disk disk;
  private final String prefix;

  private EpochDisk(Disk disk, long epoch) {
    this.disk = disk;
    this.prefix = "epoch" + epoch + "-";
  }

  /** The disk as this committee's consensus sees it. */
  public static Disk of(Disk disk, Committee committee) {
    return committee.isFounding() ? disk : new EpochDisk(disk, committee.domain().epoch());
  }

  /** The same for the committee that follows this one. */
  public static Disk after(Disk disk, Committee committee) {
    return new EpochDisk(disk, committee.domain().epoch() + 1);
  }

  /** Deletes the votes of earlier epochs. This one's state must be durable here. */
  public static void clearVotesBefore(Disk disk, Committee committee) {
    clearBefore(disk, committee, "votes");
  }

  static void clearBefore(Disk disk, Committee committee, String kind) {
    for (String name : committee.isFounding() ? List.<String>of() : disk.names()) {
      Matcher file = ANY_EPOCHS.matcher(name);
      if (file.matches()
          && kind.equals(file.group(2))
          && (file.group(1) == null
              || Long.parseLong(file.group(1)) < committee.domain().epoch())) {
        disk.delete(name);
      }
    }
  }

  @Override
  public List<String> names() {
    return disk.names().stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .toList();
  }

  @Override
  public File open(String name) {
    return disk.open(prefix + name);
  }

  @Override
  public void rename(String from, String to) {
    disk.rename(prefix + from, prefix + to);
  }

  @Override
  public void delete(String name) {
    disk.delete(prefix + name);
  }

  @Override
  public void syncNames() {
    disk.syncNames();
  }

  @Override
  public long freeBytes() {
    return disk.freeBytes();
  }

  @Override
  public long sizeBytes() {
    return disk.sizeBytes();
  }
}

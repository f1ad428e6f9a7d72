package tollgate.consensus;

import java.util.List;
import java.util.regex.Pattern;
import tollgate.crypto.Committee;
import tollgate.host.Disk;

/** Consensus starts afresh in each epoch, so each after the first has its files under a prefix. */
public final class EpochDisk implements Disk {
  private static final Pattern ANY_EPOCHS = Pattern.compile("(epoch[0-9]+-)?(votes|cuts).*");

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

  /** Deletes the votes and cuts of the epochs before one that has been entered for good. */
  public static void clearBefore(Disk disk, Committee committee) {
    if (of(disk, committee) instanceof EpochDisk ours) {
      disk.names().stream()
          .filter(name -> ANY_EPOCHS.matcher(name).matches() && !name.startsWith(ours.prefix))
          .forEach(disk::delete);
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
}

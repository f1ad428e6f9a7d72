package tollgate.validator.epoch;

import java.util.stream.Stream;
import tollgate.crypto.Committee;
import tollgate.host.Disk;

/** When a follower's disk first showed the network's present, kept as an empty file's name. */
public final class FollowedSince {
  private static final String PREFIX = "followed-since-";

  private FollowedSince() {}

  /** Whether the disk has followed since before an epoch began. */
  static boolean isBefore(Disk disk, Committee later) {
    return names(disk)
        .anyMatch(name -> Long.parseLong(name.substring(PREFIX.length())) < later.start().timeMs());
  }

  static void keep(Disk disk, long nowMs) {
    if (names(disk).findAny().isEmpty()) {
      disk.open(PREFIX + nowMs).close();
      disk.syncNames();
    }
  }

  /** A member calls this before it can vote, since its disk then says no more than its vote log. */
  public static void forget(Disk disk) {
    for (String name : names(disk).toList()) {
      disk.delete(name);
      disk.syncNames();
    }
  }

  private static Stream<String> names(Disk disk) {
    return disk.names().stream().filter(name -> name.matches(PREFIX + "\\d{1,18}"));
  }
}

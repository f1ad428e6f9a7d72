package tollgate.validator.rules;

import tollgate.host.Disk;

/** When this validator first announced a version of the rules, kept as an empty file's name. */
final class FirstAnnouncement {
  private FirstAnnouncement() {}

  /** The time on the disk, so that a restart does not begin the wait again. Otherwise it is now. */
  static long recallOrKeep(Disk disk, int rules, long nowMs) {
    String prefix = "announced-rules-" + rules + "-at-";
    for (String name : disk.names()) {
      if (name.matches(prefix + "\\d{1,18}")) {
        return Long.parseLong(name.substring(prefix.length()));
      }
    }
    disk.open(prefix + nowMs).close();
    disk.syncNames();
    return nowMs;
  }
}

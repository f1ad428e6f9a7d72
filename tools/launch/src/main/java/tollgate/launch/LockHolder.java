package tollgate.launch;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tollgate.node.host.DataFolder;
import tollgate.schema.Tenure;

/**
 * Finds a validator by the lock on its data folder, however it was started. It reads the kernel's
 * list, since to try the lock would turn away a validator that is just taking it.
 */
final class LockHolder {
  private static final Pattern LOCK =
      Pattern.compile("\\d+: POSIX +\\w+ +WRITE +(\\d+) (\\w+):(\\w+):(\\d+) ");

  /** As a fleet starts one, as the command {@code node} does, or of a process that is dying. */
  private static final Pattern VALIDATORS_COMMAND =
      Pattern.compile("(?s).*Main\0([^\0]+\0|(--json\0)?(node|follow)\0.*)|");

  private LockHolder() {}

  static Optional<ProcessHandle> of(Path data, Tenure tenure) {
    return DataFolder.lockFileOf(data, tenure.seat().member().identity())
        .flatMap(LockHolder::validatorThatLocks);
  }

  private static Optional<ProcessHandle> validatorThatLocks(Path file) {
    try {
      String inode = Long.toUnsignedString((Long) Files.getAttribute(file, "unix:ino"));
      for (String line : Files.readAllLines(Path.of("/proc/locks"))) {
        Matcher lock = LOCK.matcher(line);
        if (lock.lookingAt() && lock.group(4).equals(inode)) {
          Path process = Path.of("/proc", lock.group(1));
          if ((isOnDevice(file, lock) || hasOpen(process, file)) && isValidator(process)) {
            return ProcessHandle.of(Long.parseLong(lock.group(1)));
          }
        }
      }
      return Optional.empty();
    } catch (IOException gone) {
      return Optional.empty();
    }
  }

  private static boolean isOnDevice(Path file, Matcher lock) throws IOException {
    long major = Long.parseLong(lock.group(2), 16);
    long minor = Long.parseLong(lock.group(3), 16);
    long device = (minor & 0xff) | (major << 8) | ((minor & ~0xffL) << 12);
    return Files.getAttribute(file, "unix:dev").equals(device);
  }

  /** Some file systems, such as Btrfs, list a lock under another device than its file's. */
  private static boolean hasOpen(Path process, Path file) {
    try {
      return Folders.entries(process.resolve("fd")).stream().anyMatch(it -> leadsTo(it, file));
    } catch (IOException | UncheckedIOException goneOrAnothers) {
      return false;
    }
  }

  private static boolean leadsTo(Path descriptor, Path file) {
    try {
      return Files.isSameFile(descriptor, file);
    } catch (IOException closed) {
      return false;
    }
  }

  private static boolean isValidator(Path process) throws IOException {
    byte[] command = Files.readAllBytes(process.resolve("cmdline"));
    return VALIDATORS_COMMAND.matcher(new String(command, StandardCharsets.UTF_8)).matches();
  }
}

package tollgate.validator.files;

import java.util.List;
import java.util.Locale;
import tollgate.codec.MalformedException;
import tollgate.host.Disk;

/** The names {@code <kind>-v<version>-<number>} of one kind of file. */
public record FileNames(String kind, int version) {
  /** Of any kind. All data lies in such files, and the others are marks that a start may make. */
  public static boolean areAnyOn(Disk disk) {
    return disk.names().stream().anyMatch(name -> name.matches(".*-v\\d+-.*"));
  }

  public String of(long number) {
    return String.format(Locale.ROOT, "%s%016d", prefix(), number);
  }

  /** The numbers of the sealed files, rising. Refuses a disk that a later format has written. */
  public List<Long> sealed(Disk disk) {
    return numbers(disk, "");
  }

  public List<Long> unsealed(Disk disk) {
    return numbers(disk, FramedFile.UNSEALED);
  }

  private List<Long> numbers(Disk disk, String suffix) {
    List<String> names = disk.names();
    for (String name : names) {
      if (name.matches(kind + "-v\\d{1,9}-.*") && versionOf(name) > version) {
        throw new MalformedException(name + " was written by a later release");
      }
    }
    return names.stream()
        .filter(name -> name.matches(prefix() + "\\d{16}" + suffix))
        .map(name -> Long.parseLong(name, prefix().length(), name.length() - suffix.length(), 10))
        .toList();
  }

  private int versionOf(String name) {
    int start = kind.length() + "-v".length();
    return Integer.parseInt(name, start, name.indexOf('-', start), 10);
  }

  private String prefix() {
    return kind + "-v" + version + "-";
  }
}

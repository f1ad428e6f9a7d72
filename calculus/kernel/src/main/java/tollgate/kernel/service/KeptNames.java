package tollgate.kernel.service;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Data;

/**
 * The names of an upgradable service's columns, which its types do not hold. They are the lines of
 * a text in one private view, so that such a program runs under any rules.
 */
public final class KeptNames {
  /** No source can declare or call it. */
  public static final String VIEW = "column names";

  private static final int DIGEST_DIGITS = 12;

  private KeptNames() {}

  /** Where a tuple is, and a short digest of its names, since one type may be used many times. */
  public static String line(String path, List<String> names) {
    return path + " " + Hash.ofText(String.join(",", names)).toString().substring(0, DIGEST_DIGITS);
  }

  public static Routine view(int at, List<String> lines) {
    return Notes.view(at, VIEW, new Data.Text(String.join("\n", lines)));
  }

  /** The first tuple whose names the next code does not keep, or null. */
  static @Nullable String lost(Service last, Service next) {
    Set<String> kept = new TreeSet<>(in(next));
    return in(last).stream()
        .filter(it -> !kept.contains(it))
        .findFirst()
        .map(it -> it.split(" ", 2)[0])
        .orElse(null);
  }

  public static List<String> in(Service service) {
    return Notes.in(service, VIEW) instanceof Data.Text(String text)
        ? text.lines().toList()
        : List.of();
  }
}

package tollgate.compiler;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import tollgate.syntax.Position;
import tollgate.syntax.service.ServiceSource;

/** The errors of one source. */
final class Diagnostics {
  private static final int SHOWN_MAX = 100;

  private final Set<Diagnostic> all = new LinkedHashSet<>();
  private final Set<Diagnostic> faults = new LinkedHashSet<>();

  /** Names whose declarations have errors, so that their uses need none. */
  private final Set<String> excused;

  private final Set<Integer> unparsedLines = new HashSet<>();
  private int rejections;

  Diagnostics(ServiceSource source) {
    excused = new HashSet<>(source.skippedNames());
    for (var error : source.errors()) {
      report(Rejected.of("syntax", error.position(), String.valueOf(error.getMessage()), ""));
      unparsedLines.add(error.position().line());
    }
  }

  void report(Rejected rejected) {
    rejections++;
    if (rejected.diagnostic != null && !unparsedLines.contains(rejected.diagnostic.line())) {
      all.add(rejected.diagnostic);
    }
  }

  /** For code that compiles, and that may be running, but that no one should deploy. */
  void reportFault(Rejected rejected) {
    faults.add(Objects.requireNonNull(rejected.diagnostic));
  }

  List<Diagnostic> faults() {
    return List.copyOf(faults);
  }

  <T> Optional<T> attempt(Supplier<T> work) {
    if (all.size() >= SHOWN_MAX) {
      rejections++;
      return Optional.empty();
    }
    try {
      return Optional.of(work.get());
    } catch (Rejected rejected) {
      report(rejected);
      return Optional.empty();
    }
  }

  boolean passes(Runnable work) {
    return attempt(
            () -> {
              work.run();
              return true;
            })
        .isPresent();
  }

  void excuse(String name) {
    excused.add(name);
  }

  Rejected unknown(Position at, String what, String name, String advice) {
    return excused.contains(name)
        ? Rejected.silently()
        : Rejected.of("unbound-variable", at, "there is no " + what + " `" + name + "`", advice);
  }

  /** It counts those that were silent too. */
  int rejections() {
    return rejections;
  }

  List<Diagnostic> inOrder() {
    return all.stream()
        .sorted(Comparator.comparingInt(Diagnostic::line).thenComparingInt(Diagnostic::column))
        .limit(SHOWN_MAX)
        .toList();
  }
}

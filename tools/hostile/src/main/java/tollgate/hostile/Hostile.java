package tollgate.hostile;

import java.util.List;
import java.util.stream.Stream;

/** A family of programs that are dear to check in one way. */
public sealed interface Hostile permits Family, ServiceFamily {
  static List<Hostile> all() {
    return Stream.<Hostile>concat(Stream.of(Family.values()), Stream.of(ServiceFamily.values()))
        .toList();
  }

  String name();

  /** Whether the checker accepts this family's programs. */
  boolean isValid();

  /**
   * The family's largest program within a size. The seed orders a jumbled one. Building it takes
   * milliseconds, so a flood builds one and calls {@link Family#reseed}.
   */
  byte[] program(int sizeBytes, long seed);
}

package tollgate.client;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Import;
import tollgate.protocol.Name;

/** By index, those of a program's imports whose pinned deployments publish them now. */
public record PinnedImports(Map<Integer, Published> found) {
  public static final PinnedImports NONE = new PinnedImports(Map.of());

  /** Asks only about names that are not already known. */
  public static PinnedImports of(
      List<Import> imports, Map<Name, Published> known, Lookups network) {
    Map<Integer, Published> found = new TreeMap<>();
    for (int i = 0; i < imports.size(); i++) {
      int index = i;
      Import wanted = imports.get(i);
      Optional.ofNullable(known.get(wanted.name()))
          .or(() -> network.ifPublished(wanted.name()))
          .filter(it -> it.deployment().equals(wanted.pin()))
          .ifPresent(it -> found.put(index, it));
    }
    return new PinnedImports(found);
  }

  /** A service's upgrade replaces its code, where a plain one leaves the first version running. */
  public Map<Integer, VerifiedProgram> programs() {
    Map<Integer, VerifiedProgram> programs = new TreeMap<>();
    found.forEach(
        (index, it) ->
            (it.upgradable().isPresent() ? it.running() : it.program())
                .ifPresent(code -> programs.put(index, code)));
    return programs;
  }
}

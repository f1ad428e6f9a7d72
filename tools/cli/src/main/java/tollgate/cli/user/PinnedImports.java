package tollgate.cli.user;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tollgate.cli.Failure;
import tollgate.client.Published;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Direct;
import tollgate.protocol.Call;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.prover.Inspection;

/** By index, those of a program's imports whose pinned deployments publish them now. */
record PinnedImports(Map<Integer, Published> found) {
  static final PinnedImports NONE = new PinnedImports(Map.of());

  /** Asks only about names that are not already known. */
  static PinnedImports of(List<Import> imports, Map<Name, Published> known, Session session) {
    Map<Integer, Published> found = new TreeMap<>();
    for (int i = 0; i < imports.size(); i++) {
      int index = i;
      Import wanted = imports.get(i);
      Optional.ofNullable(known.get(wanted.name()))
          .or(() -> TollProbe.published(wanted.name(), session))
          .filter(it -> it.deployment().equals(wanted.pin()))
          .ifPresent(it -> found.put(index, it));
    }
    return new PinnedImports(found);
  }

  /** A service's upgrade replaces its code, where a plain one leaves the first version running. */
  Map<Integer, VerifiedProgram> programs() {
    Map<Integer, VerifiedProgram> programs = new TreeMap<>();
    found.forEach(
        (index, it) ->
            (it.upgradable().isPresent() ? it.running() : it.program())
                .ifPresent(code -> programs.put(index, code)));
    return programs;
  }

  /** Refuses a program that calls an import's parameters by other names than the import has. */
  void requireNames(Call call) {
    Direct code = call.program().program().direct();
    if (code == null) {
      return;
    }
    found.forEach(
        (index, name) -> {
          Optional<String> how =
              name.running()
                  .flatMap(it -> Inspection.contradiction(code.imports().get(index), it.program()));
          if (how.isPresent()) {
            String label = Shown.quoted(call.intent().imports().get(index).name().label());
            throw Failure.of(
                "unknown-import", "this was built for another %s: %s".formatted(label, how.get()));
          }
        });
  }
}

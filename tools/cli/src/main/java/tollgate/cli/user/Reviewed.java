package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tollgate.cli.Failure;
import tollgate.client.Callees;
import tollgate.client.Lookups;
import tollgate.client.Published;
import tollgate.client.Review;
import tollgate.client.RunningContract;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.prover.Imports;
import tollgate.prover.Inspection;
import tollgate.prover.Options;
import tollgate.prover.SourceCheck;
import tollgate.prover.check.Checks;
import tollgate.schema.Json;

/**
 * The contracts that pass the review, written down for TypeScript, which cannot make one. It pays
 * no others. Whatever fails is left out.
 */
final class Reviewed {
  /** Programs that pass wherever they run, with such arguments and imports. */
  private final Map<Hash, Object> code = new LinkedHashMap<>();

  /** Each is a running contract, and then all that it reaches, as they stood. */
  private final List<Object> running = new ArrayList<>();

  private final Map<Path, Optional<VerifiedProgram>> files = new HashMap<>();

  /** The code that each import must run, if the built program's own safety depends on that. */
  private @Nullable List<String> against;

  Map<String, @Nullable Object> toJson() {
    return Json.object("code", List.copyOf(code.values()), "running", running);
  }

  /** For the file from which that program is deployed. */
  Map<String, @Nullable Object> toBuiltJson() {
    Map<String, @Nullable Object> json = toJson();
    json.put("against", against);
    return json;
  }

  /** Adds a program, and the imports that were found for it in files and on the network. */
  Reviewed withBuilt(
      BuiltProgram built, Path file, BuiltConditions conditions, Linking linking, Target target)
      throws IOException {
    Map<Integer, VerifiedProgram> imported =
        add(built, file, conditions, linking.imported(built, target));
    VerifiedProgram program = built.program();
    String text = program.program().source();
    if (!built.imports().isEmpty()
        && Inspection.doubtAboutBuilt(program, Map.of(), text).isPresent()) {
      boolean isSound =
          imported.size() == built.imports().size()
              && Inspection.objectionToBuilt(program, imported).isEmpty();
      against =
          isSound
              ? new TreeMap<>(imported).values().stream().map(it -> it.hash().toString()).toList()
              : List.of();
    }
    for (var name : linking.lookedUp().entrySet()) {
      withRunning(name.getKey(), name.getValue(), target.session().lookups());
    }
    return this;
  }

  /** Adds a name as it runs now, and as it will after each upgrade that is posted within reach. */
  Reviewed withRunning(Name name, Published found, Lookups network) {
    List<Import> first = List.of(new Import(name, found.deployment()));
    Lookups then = network.assuming(name, found);
    Set<Name> upgraded = new HashSet<>();
    while (true) {
      Callees callees = Callees.of(first, Map.of(), then);
      if (callees.findings().isEmpty()) {
        running.add(
            callees.reached().entrySet().stream()
                .map(it -> standing(it.getKey(), it.getValue()))
                .toList());
      }
      var next =
          callees.reached().entrySet().stream()
              .filter(it -> dueMs(it.getValue()).isPresent() && !upgraded.contains(it.getKey()))
              .min(Comparator.comparing(it -> dueMs(it.getValue()).orElseThrow()))
              .orElse(null);
      if (next == null) {
        return this;
      }
      upgraded.add(next.getKey());
      Published now = next.getValue();
      then =
          then.assuming(
              next.getKey(), RunningContract.postedFor(now, network).map(now::after).orElse(now));
    }
  }

  private static Optional<Long> dueMs(Published name) {
    return name.upgradable().flatMap(Published.Upgradable::posted).map(Published.Posted::dueMs);
  }

  private static Object standing(Name name, Published found) {
    return Json.object(
        "publisher", name.publisher().toString(),
        "label", name.label(),
        "pin", found.deployment().toString(),
        "upgrade", found.upgrade().map(Hash::toString).orElse(null),
        "needsNoNotice", found.upgradable().isEmpty() && found.type().isUpgradable());
  }

  /** Returns the code of those imports that are known, by index. */
  private Map<Integer, VerifiedProgram> add(
      BuiltProgram built,
      Path file,
      BuiltConditions conditions,
      Map<Integer, VerifiedProgram> onNetwork) {
    VerifiedProgram program = built.program();
    Map<Integer, VerifiedProgram> imported = new HashMap<>(onNetwork);
    List<Object> imports = new ArrayList<>();
    for (BuiltProgram.Label label : built.imports()) {
      int index = imports.size();
      Optional.ofNullable(built.files().get(label.name()))
          .flatMap(it -> addSource(file.resolveSibling(it).normalize()))
          .ifPresent(it -> imported.putIfAbsent(index, it));
      VerifiedProgram against = imported.get(index);
      imports.add(
          Json.object(
              "name", label.name(),
              "label", label.label(),
              "suffix", label.suffix(),
              "program", against == null ? null : against.hash().toString()));
    }
    var names = built.header().publications();
    boolean needsNoNotice =
        program.program().direct() == null
            && names.stream().anyMatch(it -> it.type().isUpgradable());
    // An upgrade of one name could reach the money behind another.
    boolean isSeenWhole = !needsNoNotice || names.size() == 1;
    if (!names.isEmpty()
        && isSeenWhole
        && imported.size() == imports.size()
        && conditions.clearance().objection().isEmpty()
        && passes(built, imported)) {
      code.put(
          program.hash(),
          Json.object(
              "program", program.hash().toString(),
              "imports", imports,
              "times", built.timesInJson(),
              "conditions", conditions.toJson(),
              "needsNoNotice", needsNoNotice));
    }
    return imported;
  }

  private Optional<VerifiedProgram> addSource(Path file) {
    if (files.putIfAbsent(file, Optional.empty()) == null) {
      try {
        // It is judged below, as the running code that it stands for would be.
        BuiltProgram built = BuiltProgram.load(file, Options.DEFAULT.allowingFaults());
        add(built, file, anywhere(built), Map.of());
        files.put(file, Optional.of(built.program()));
      } catch (Failure | IOException _) {
        // Its importer needed only its interface. It has not passed, so it is left out.
      }
    }
    return files.getOrDefault(file, Optional.empty());
  }

  /** The conditions that hold on any network. */
  static BuiltConditions anywhere(BuiltProgram built) {
    return new BuiltConditions(
        Inspection.clearance(built.program(), Map.of(), Checks.SUPPLY_MAX, todayMs()), null);
  }

  /** To the day, so that building twice gives one file. */
  static long todayMs() {
    return Instant.now().truncatedTo(ChronoUnit.DAYS).toEpochMilli();
  }

  private static boolean passes(BuiltProgram built, Map<Integer, VerifiedProgram> imported) {
    List<String> names = built.imports().stream().map(BuiltProgram.Label::name).toList();
    Imports ledger =
        Imports.NONE.withPublishers(
            spec -> Optional.ofNullable(imported.get(names.indexOf(spec.name()))));
    return Review.ofCode(built.program(), imported, it -> sourceOf(it, built, ledger))
        .objections()
        .isEmpty();
  }

  private static SourceCheck sourceOf(VerifiedProgram code, BuiltProgram built, Imports ledger) {
    List<String> parameters = built.header().parameters().stream().map(it -> it.name()).toList();
    return SourceCheck.of(
        code, ledger, spec -> built.imports().contains(BuiltProgram.Label.of(spec, parameters)));
  }
}

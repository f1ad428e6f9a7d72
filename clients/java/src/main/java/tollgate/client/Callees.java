package tollgate.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import tollgate.kernel.Program;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.prover.Unproved;

/**
 * The review of every running contract that a deployment can reach through its imports.
 *
 * @param reached the names that were reviewed, as they stood
 * @param missing those of the deployment's own imports that are not published
 */
public record Callees(Map<Name, Published> reached, List<Import> missing, List<Finding> findings) {
  /** Why nothing should be sent that can reach a name. */
  public record Finding(Name name, Unproved why) {}

  /** Asks only about names that are not already known. */
  public static Callees of(List<Import> imports, Map<Name, Published> known, Lookups network) {
    Callees all = new Callees(new LinkedHashMap<>(), new ArrayList<>(), new ArrayList<>());
    Set<Import> seen = new HashSet<>();
    Queue<Import> open = new ArrayDeque<>(imports);
    while (!open.isEmpty()) {
      Import wanted = open.remove();
      if (!seen.add(wanted)) {
        continue;
      }
      Published found =
          Optional.ofNullable(known.get(wanted.name()))
              .or(() -> network.ifPublished(wanted.name()))
              .filter(it -> it.deployment().equals(wanted.pin()))
              .orElse(null);
      if (found != null) {
        all.reached.put(wanted.name(), found);
        Map<Name, Published> beside = RunningContract.upgradableBeside(found, network);
        beside.forEach(all.reached::putIfAbsent);
        for (var version : RunningContract.answering(found, beside.values(), network)) {
          Review.of(version, network)
              .objections()
              .forEach(why -> all.findings.add(new Finding(wanted.name(), why)));
          version.ifPresent(it -> open.addAll(it.imports()));
        }
      } else if (imports.contains(wanted)) {
        // What a running contract pins was once published, so if that is missing it has gone.
        all.missing.add(wanted);
      }
    }
    return all;
  }

  /**
   * Whether a program only calls one service, and draws nothing. Whatever it can move, that service
   * holds already, so to withhold it would only lock the caller's money in.
   */
  public static boolean bringsNoMoney(Program program) {
    return program.direct() != null
        && program.service() == null
        && program.header().imports().size() == 1
        && program.header().draws().isEmpty();
  }

  /** For a program that {@link #bringsNoMoney}, without some of the findings on its one import. */
  private Callees without(Name called, Predicate<Unproved> isWaived) {
    List<Finding> rest =
        findings.stream()
            .filter(it -> !(it.name().equals(called) && isWaived.test(it.why())))
            .toList();
    return new Callees(reached, missing, rest);
  }

  /** What a library holds against such a program: only what the service can pay in its turn. */
  Callees beyond(Name called) {
    return without(called, _ -> true);
  }

  /** What the command does: all but a source that was outlived by the code which it needs. */
  public Callees despiteEndedImports(Name called) {
    return without(called, Review.ORPHAN::equals);
  }

  /**
   * Why nothing should be sent to them.
   *
   * @param mayBeUnpublished true for a file that is only being written
   * @param quoted how to show a label, which is a stranger's text
   */
  public List<Unproved> objections(boolean mayBeUnpublished, UnaryOperator<String> quoted) {
    List<Finding> all = new ArrayList<>(findings);
    if (!mayBeUnpublished) {
      Unproved why =
          Unproved.unchecked(
              "the deployment that it pins is not published, so it cannot be checked");
      missing.forEach(it -> all.add(new Finding(it.name(), why)));
    }
    return all.stream()
        .map(
            it ->
                new Unproved(
                    it.why().code(),
                    quoted.apply(it.name().label()) + ": " + it.why().message(),
                    0,
                    0,
                    it.why().advice()))
        .distinct()
        .toList();
  }
}

package tollgate.cli.user;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import tollgate.client.Published;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.prover.Unproved;

/** Reviews every running contract that a deployment can reach through its imports. */
final class Callees {
  private Callees() {}

  /**
   * Why nothing should be sent to them.
   *
   * @param known names that need not be looked up again
   * @param mayBeUnpublished true for a file that is only being written
   */
  static List<Unproved> objections(
      List<Import> imports, Map<Name, Published> known, boolean mayBeUnpublished, Session session) {
    List<Unproved> objections = new ArrayList<>();
    Set<Import> seen = new HashSet<>();
    Queue<Import> open = new ArrayDeque<>(imports);
    while (!open.isEmpty()) {
      Import wanted = open.remove();
      if (!seen.add(wanted)) {
        continue;
      }
      String subject = Shown.quoted(wanted.name().label()) + ": ";
      Published found =
          Optional.ofNullable(known.get(wanted.name()))
              .or(() -> session.ifPublished(wanted.name(), 0))
              .filter(it -> it.deployment().equals(wanted.pin()))
              .orElse(null);
      if (found != null) {
        Review.ofWhatRuns(found, session).stream()
            .flatMap(review -> review.objections().stream())
            .map(why -> new Unproved(why.code(), subject + why.message(), 0, 0, why.advice()))
            .forEach(objections::add);
        open.addAll(RunningContract.importsBehind(found, session));
      } else if (imports.contains(wanted) && !mayBeUnpublished) {
        // What a running contract pins was once published, so if that is missing it has gone.
        objections.add(
            Unproved.unchecked(
                subject + "the deployment that it pins is not published, so it cannot be checked"));
      }
    }
    return objections.stream().distinct().toList();
  }
}

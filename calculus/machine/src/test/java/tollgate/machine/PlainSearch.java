package tollgate.machine;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Names;
import tollgate.machine.state.Port;
import tollgate.machine.state.References;
import tollgate.machine.state.References.Rights;
import tollgate.machine.state.Term;

/** Finds every term that could yet be woken, forwards from those that are awake, with no index. */
final class PlainSearch {
  private final Set<References.Key> sendable = new HashSet<>();
  private final Set<References.Key> receivable = new HashSet<>();
  private final Set<Port.Id> withMessages = new HashSet<>();

  static Set<Long> reachable(Collection<Term> terms) {
    PlainSearch search = new PlainSearch();
    for (Term term : terms) {
      if (term instanceof Message message) {
        search.withMessages.add(message.port().id());
      }
    }
    Set<Long> found = new TreeSet<>();
    List<Term> left = new ArrayList<>(terms);
    for (boolean grew = true; grew; ) {
      List<Term> woken = left.stream().filter(search::canWake).toList();
      woken.forEach(search::wake);
      woken.forEach(term -> found.add(term.serial()));
      grew = left.removeIf(term -> found.contains(term.serial()));
    }
    return found;
  }

  private boolean canWake(Term term) {
    return switch (term) {
      case Message message -> isUsable(message.port(), receivable);
      case Continuation parked when !parked.hasDeadline() ->
          parked.ports().stream().anyMatch(port -> isUsable(port, sendable))
              && parked.ports().stream()
                  .allMatch(port -> isUsable(port, sendable) || withMessages.contains(port.id()));
      default -> true;
    };
  }

  private static boolean isUsable(Port port, Set<References.Key> names) {
    return port.anchor() == null || names.contains(References.Key.of(port.anchor()));
  }

  private void wake(Term term) {
    Names.forEach(
        term,
        1,
        (name, rights) -> {
          if (rights.include(Rights.SEND)) {
            sendable.add(References.Key.of(name));
          }
          if (rights.include(Rights.RECEIVE)) {
            receivable.add(References.Key.of(name));
          }
        });
  }
}

package tollgate.machine.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The uses of a name that the root makes, to tell whether it is a lock: after the root, only code
 * that has just taken a message from it can send one, by itself or through private contracts. So if
 * its message is missing while the program has no work queued, it is missing for good.
 */
final class Lock {
  private final Variable name;
  private final List<Site> senders = new ArrayList<>();
  private final Set<Integer> arities = new HashSet<>();
  private boolean hasTimer;
  private @Nullable Boolean holds;

  Lock(Variable name) {
    this.name = name;
  }

  void noteSend(Site sender, int arity, boolean isTimer) {
    senders.add(sender);
    arities.add(arity);
    hasTimer |= isTimer;
  }

  boolean holds() {
    if (holds == null) {
      holds = arities.size() == 1 && isOnlySentByItsHolders();
    }
    return holds;
  }

  private boolean isOnlySentByItsHolders() {
    Set<Variable> seen = new HashSet<>(List.of(name));
    ArrayDeque<Variable> passing = new ArrayDeque<>(List.of(name));
    while (!passing.isEmpty()) {
      Variable next = passing.poll();
      Lock uses = next.lock;
      if (uses == null || uses.hasTimer || next.isPassedOn()) {
        return false;
      }
      for (Site sender : uses.senders) {
        if (sender.isRoot() || sender.channels.contains(name)) {
          continue;
        }
        if (!sender.isRootsContract() || sender.channels.size() != 1) {
          return false;
        }
        if (seen.add(sender.channels.getFirst())) {
          passing.add(sender.channels.getFirst());
        }
      }
    }
    return true;
  }
}

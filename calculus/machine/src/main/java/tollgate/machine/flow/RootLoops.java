package tollgate.machine.flow;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Node;

/**
 * Finds the private contracts that only the root starts, and the {@code for}s in them that use that
 * contract's caller while they take others' messages. That caller is always the deployer, so what
 * release 0.3.0 built there must have meant the sender. The prover now refuses it.
 */
final class RootLoops {
  /** A loop is not followed through more senders. */
  private static final int SENDERS_MAX = 32;

  private RootLoops() {}

  /** Both the contracts and their {@code for}s, by the identity of their terms. */
  static Set<Node> in(Flow flow) {
    Map<Site, Boolean> loops = new HashMap<>();
    Set<Site> found = new HashSet<>();
    for (Site wait : flow.sites.values()) {
      Site loop = loopWhoseCallerIsUsedIn(wait);
      if (loop != null && loops.computeIfAbsent(loop, RootLoops::isOnlyStartedByRoot)) {
        found.addAll(List.of(loop, wait));
      }
    }
    Set<Node> terms = Collections.newSetFromMap(new IdentityHashMap<>(0));
    flow.sites.keySet().stream()
        .filter(it -> found.contains(flow.sites.get(it)))
        .forEach(terms::add);
    return terms;
  }

  private static @Nullable Site loopWhoseCallerIsUsedIn(Site wait) {
    for (Variable captured :
        wait.isContract || wait.isInPublished() ? List.<Variable>of() : wait.captures) {
      Site loop = captured.callerOf;
      if (loop != null
          && loop.isContract
          && !IntStream.range(0, wait.channels.size()).allMatch(wait::takesState)) {
        return loop;
      }
    }
    return null;
  }

  private static boolean isOnlyStartedByRoot(Site loop) {
    Set<Site> seen = new HashSet<>(List.of(loop));
    int senders = 0;
    for (Deque<Site> due = new ArrayDeque<>(seen); !due.isEmpty(); ) {
      List<Variable> channels = due.remove().channels;
      Lock lock = channels.getFirst().lock;
      if (channels.size() > 1 || lock == null || channels.getFirst().isPassedOn()) {
        return false;
      }
      for (Site sender : lock.callers()) {
        Site entry = sender.entry();
        if (++senders > SENDERS_MAX || (entry == null && !sender.isRoot())) {
          return false;
        }
        if (entry != null && seen.add(entry)) {
          due.add(entry);
        }
      }
    }
    return true;
  }
}

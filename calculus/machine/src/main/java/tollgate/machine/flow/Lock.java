package tollgate.machine.flow;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The sends on a new name that is used only as a channel, as a program's state is. Most code sends
 * on it only after taking a message from it, by itself or through private contracts, and so cannot
 * bring back one that is missing. This tells which receives could.
 */
public final class Lock {
  /** A message is not followed through private contracts where more bodies are involved. */
  private static final int SITES_MAX = 32;

  private final Variable name;
  private final Site maker;

  /** In the order of the code, since that decides where a search meets its limit. */
  private final Set<Site> senders = new LinkedHashSet<>();

  private final Set<Integer> arities = new HashSet<>();
  private boolean hasTimer;
  private boolean hasContract;
  private boolean hasRootLoop;

  /** Worked out when first asked for, on any thread that runs the program. */
  private volatile @Nullable Set<Site> refillers;

  Lock(Variable name, Site maker) {
    this.name = name;
    this.maker = maker;
  }

  /** The bodies that could send a message without first taking one, at once or later. */
  public Set<Site> refillers() {
    if (refillers == null) {
      refillers = findRefillers();
    }
    return refillers;
  }

  void noteSend(Site sender, int arity, boolean isTimer) {
    senders.add(sender);
    arities.add(arity);
    hasTimer |= isTimer;
  }

  /** The bodies that call on it. */
  Set<Site> callers() {
    return holdsState() ? Set.of() : senders;
  }

  /** Notes a contract that listens on it alone. */
  void noteContract(boolean isRootLoop) {
    hasContract = true;
    hasRootLoop = isRootLoop;
  }

  /** Whether its messages are no one's calls: only the root and those who took one send on it. */
  boolean holdsState() {
    return hasRootLoop || (maker.isRoot() && !hasContract && refillers().isEmpty());
  }

  /** Whether all that is sent on it is known, is of one kind, and arrives at once. */
  boolean isInSight() {
    return arities.size() <= 1 && !hasTimer && !name.isPassedOn();
  }

  /**
   * Whether all that is sent on it is known, and each of its names goes with one name of another
   * lock's, since it is made in the same body or further in.
   */
  boolean isPrivateWithin(Lock other, LongConsumer work) {
    Site site = maker;
    for (; site != other.maker && !site.isRoot(); site = site.outer()) {
      work.accept(1);
    }
    return site == other.maker && !name.isPassedOn();
  }

  /** The bodies that could send on it without first taking another lock's message. */
  Set<Site> sendersWithout(Lock other, LongConsumer work) {
    Set<Site> found = new HashSet<>();
    for (Site sender : senders) {
      Site site = sender;
      while (site != maker && !site.channels.contains(other.name) && found.add(site)) {
        site = site.outer();
      }
    }
    work.accept(2L * (senders.size() + found.size()));
    return found;
  }

  private Set<Site> findRefillers() {
    Set<Site> found = sendersWithout(this, _ -> {});
    if (found.size() <= SITES_MAX) {
      found.removeIf(this::isOnlyCalledByTakers);
    }
    return found;
  }

  /** Whether it is a private contract that only code which has just taken the message calls. */
  private boolean isOnlyCalledByTakers(Site contract) {
    Set<Site> seen = new HashSet<>(List.of(contract));
    ArrayDeque<Site> called = new ArrayDeque<>(seen);
    while (!called.isEmpty()) {
      Site next = called.poll();
      Lock calls = next.channels.size() == 1 ? next.channels.getFirst().lock : null;
      if (!next.isContract
          || next.outer() != maker
          || calls == null
          || calls.maker != maker
          || !calls.isInSight()
          || seen.size() + calls.senders.size() > SITES_MAX) {
        return false;
      }
      for (Site caller : calls.senders) {
        if (caller != maker && !caller.channels.contains(name) && seen.add(caller)) {
          called.add(caller);
        }
      }
    }
    return true;
  }
}

package tollgate.machine;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.machine.edition.Gate;
import tollgate.machine.flow.Lock;
import tollgate.machine.flow.Site;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Port;
import tollgate.machine.state.References;
import tollgate.machine.state.References.Mention;
import tollgate.machine.state.State;
import tollgate.machine.state.Term;
import tollgate.machine.value.Code;

/**
 * Finds the receives that wait for a {@link Lock}'s message in vain. A live contract may hold the
 * name of a program's state, and yet be unable to send it again.
 *
 * <p>The state is lost if the program has no work, and each parked receive that could send it waits
 * on a private name of which the same holds.
 */
final class LostState {
  /** Receives that wait while their program has work are examined again once it has none. */
  private static final Gate DEFERS = Gate.since(5);

  /** Rules 4 stopped at any receive that could send the state, and at a name's newest holder. */
  private static final Gate FOLLOWS_PRIVATE_NAMES = Gate.since(5);

  /** The holders of a name, and those bodies among them that could send on it. */
  private record Search(Iterator<Mention> holders, Set<Site> senders) {}

  private final CutContext cut;
  private final State state;
  private final References references;
  private final Predicate<References.Key> hasSender;
  private final Set<References.Key> lost = new HashSet<>();

  /**
   * For one cut.
   *
   * @param hasSender whether any term that could be woken has the right to send on a name
   */
  LostState(CutContext cut, Predicate<References.Key> hasSender) {
    this.cut = cut;
    this.state = cut.state();
    this.references = state.references();
    this.hasSender = hasSender;
  }

  /** A receive that has a name, and that waits for state which is lost. */
  @Nullable Continuation nextWith(References.Key name) {
    if (!(references.newestWith(name) instanceof Continuation newest)) {
      return null;
    }
    boolean onlyHolds =
        cut.has(FOLLOWS_PRIVATE_NAMES)
            && newest.ports().stream()
                .noneMatch(port -> port.anchor() != null && keyOf(port).equals(name));
    Continuation parked = onlyHolds ? state.space().anyUnserved(name) : newest;
    return parked != null && waitsInVain(parked) ? parked : null;
  }

  private boolean waitsInVain(Continuation parked) {
    if (parked.hasDeadline()) {
      return false;
    }
    boolean hasWork = state.agenda().hasWork(parked.author().serial());
    if (hasWork && !cut.has(DEFERS)) {
      return false;
    }
    Code code = parked.author().code();
    for (int bind = 0; bind < parked.ports().size(); bind++) {
      Lock lock = parked.siteIn(code).lockOf(bind);
      Port port = parked.ports().get(bind);
      if (lock == null || !state.space().lacksMessage(port)) {
        continue;
      }
      if (hasWork) {
        references.defer(keyOf(port));
      } else if (isLost(lock, code, keyOf(port))) {
        return true;
      }
    }
    return false;
  }

  /** Whether nothing that is parked could send a lock's missing message. */
  private boolean isLost(Lock lock, Code code, References.Key name) {
    if (lock.refillers().isEmpty() || lost.contains(name)) {
      return true;
    }
    Set<References.Key> relays = new TreeSet<>();
    if (canBeSent(lock, code, name, relays)) {
      // What stands in the way need not hold the state's name, so its end would go unseen.
      relays.forEach(relay -> references.watch(relay, name));
      return false;
    }
    // With no sender at all it is plain litter, which no receipt names.
    if (!relays.isEmpty() && !hasSender.test(name)) {
      return false;
    }
    lost.add(name);
    return true;
  }

  /** Searches depth first, and gathers the other names that it comes to. */
  private boolean canBeSent(Lock lock, Code code, References.Key name, Set<References.Key> relays) {
    long giveUpAt = cut.slice().ticks() + Collector.SEARCH_TICKS_MAX;
    ArrayDeque<Search> searches = new ArrayDeque<>();
    searches.push(new Search(references.termsWith(name), lock.refillers()));
    while (!searches.isEmpty()) {
      Search search = searches.getFirst();
      if (!search.holders().hasNext()) {
        searches.pop();
        continue;
      }
      cut.meter().count(Collector.VISIT_TICKS);
      Term holder = search.holders().next().term();
      boolean isPassedOver = holder instanceof Message && searches.size() > 1;
      if (!isPassedOver && !(holder instanceof Continuation it && !it.hasDeadline())) {
        return true;
      }
      if (holder instanceof Continuation parked
          && parked.author().codeSource().programHash().equals(code.programHash())
          && search.senders().contains(parked.siteIn(code))) {
        int bind = cut.has(FOLLOWS_PRIVATE_NAMES) ? awaitedBind(parked, code, lock) : -1;
        if (bind < 0) {
          return true;
        }
        References.Key relay = keyOf(parked.ports().get(bind));
        if (relays.add(relay)) {
          Set<Site> senders = parked.siteIn(code).sendersWithout(bind, lock, cut.meter()::count);
          searches.push(new Search(references.termsWith(relay), senders));
        }
      }
      if (cut.slice().ticks() > giveUpAt) {
        return true;
      }
    }
    return false;
  }

  /** A bind on a private name, without a new message on which a receive cannot fire; or else -1. */
  private int awaitedBind(Continuation parked, Code code, Lock lock) {
    int binds = parked.ports().size();
    for (int bind = 0; bind < binds; bind++) {
      if (parked.siteIn(code).isPrivateWithin(bind, lock, cut.meter()::count)
          && (binds == 1 || state.space().lacksMessage(parked.ports().get(bind)))) {
        return bind;
      }
    }
    return -1;
  }

  private static References.Key keyOf(Port port) {
    return References.Key.of(Objects.requireNonNull(port.anchor()));
  }
}

package tollgate.machine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.state.Channel;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Port;
import tollgate.machine.state.References;
import tollgate.machine.state.References.Key;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;
import tollgate.machine.state.Term;
import tollgate.machine.value.Author;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Name;

/**
 * Drops what waits on names that nothing can reach any more, however old they are.
 *
 * <p>A name is suspected when a record that mentions it comes or goes. The search goes backwards,
 * from the name to the terms that have it, to the names that those wait on, and stops at the first
 * term that could be woken from outside. That is nearly always the first that it sees. If it finds
 * none, the name's terms are dropped, which makes suspects of the names in them.
 */
final class Collector {
  /** The terms that a cut looks at. Suspects that are left over are stored for the next. */
  static final int VISITS_MAX = 20_000;

  /** A name counts as reachable if showing otherwise takes more. */
  static final int SEARCH_VISITS_MAX = 1 << 15;

  /** What dropping a term counts as. */
  private static final int DROP_VISITS = 16;

  private static final int RUN_TICKS = 1024;

  private static final Fault UNREACHABLE =
      new Fault(Fault.Reason.NO_CONTRACT, "nothing can receive on this name any more");

  private final Cut cut;
  private final State state;
  private final References references;
  private final Books books;
  private final Leftovers leftovers;
  private int visitsLeft = VISITS_MAX;
  private int dropsLeft = VISITS_MAX / DROP_VISITS;
  private boolean hasDropped;

  Collector(Cut cut, Leftovers leftovers) {
    this.cut = cut;
    this.state = cut.state();
    this.references = state.references();
    this.books = cut.books();
    this.leftovers = leftovers;
  }

  /**
   * Examines the suspects of a state that was just committed, the oldest first.
   *
   * @return whether it dropped anything, in which case the next commit brings more suspects
   */
  boolean collect() {
    hasDropped = false;
    List<Key> changed = references.takeChanged();
    for (Term.Suspect oldest = references.oldestSuspect();
        oldest != null && settle(oldest.name());
        oldest = references.oldestSuspect()) {
      state.remove(oldest);
    }
    for (Key name : changed) {
      if (!references.isSuspect(name) && !settle(name)) {
        state.add(new Term.Suspect(state.takeSerial(), name));
      }
    }
    for (Exits.Faulted stranded : leftovers.takeStranded()) {
      Author author = stranded.author();
      Run run = startRun(stranded.cause(), author.deployer());
      leftovers.retire(author, run);
      leftovers.noteRan(author, run);
      leftovers.end(run);
    }
    return hasDropped;
  }

  /** Drops a name's terms if it is out of reach. It returns false if the cut's share ran out. */
  private boolean settle(Key name) {
    if (visitsLeft <= 0 || dropsLeft <= 0) {
      return false;
    }
    if (isReachable(name)) {
      return true;
    }
    for (Term term : references.termsWith(name)) {
      if (!state.isRemoved(term) && !dropWithItsCalls(term)) {
        return false;
      }
    }
    return true;
  }

  private boolean isReachable(Key suspect) {
    Set<Key> seen = new HashSet<>(List.of(suspect));
    ArrayDeque<Key> unsearched = new ArrayDeque<>(List.of(suspect));
    int giveUpAt = visitsLeft - SEARCH_VISITS_MAX;
    while (!unsearched.isEmpty()) {
      Key name = unsearched.poll();
      if (references.isInSharedRecord(name)) {
        return true;
      }
      for (Term term : references.termsWith(name)) {
        List<Key> wakers = state.isRemoved(term) ? List.of() : wakersOf(term, name);
        if (--visitsLeft < giveUpAt || wakers == null) {
          return true;
        }
        wakers.stream().filter(seen::add).forEach(unsearched::add);
      }
    }
    return false;
  }

  /**
   * The names of which one must be within reach for a term to be woken, or null if none need be.
   *
   * @param sought the name that led to the term
   */
  private @Nullable List<Key> wakersOf(Term term, Key sought) {
    if (!(term instanceof Message) && !(term instanceof Continuation c && !c.hasDeadline())) {
      return null;
    }
    List<Key> names = new ArrayList<>(term.ports().size());
    Key starved = null;
    for (Port port : term.ports()) {
      Name anchor = port.anchor();
      if (anchor == null || anchor.published()) {
        continue;
      }
      names.add(Key.of(anchor));
      Channel channel = state.space().channel(port.id());
      boolean lacksMessage = channel == null || !channel.hasMessages();
      if (lacksMessage && (starved == null || names.getLast().equals(sought))) {
        starved = names.getLast();
      }
    }
    // A join cannot fire without a message that it lacks, whatever else it waits on.
    if (starved != null) {
      return List.of(starved);
    }
    return names.size() == term.ports().size() ? names : null;
  }

  /** Calls that were waiting for the rest of a dead join go first, if nothing else wants them. */
  private boolean dropWithItsCalls(Term term) {
    for (Port port : term instanceof Continuation ? term.ports() : List.<Port>of()) {
      Channel channel = port.published() == null ? null : state.space().channel(port.id());
      while (channel != null && channel.hasMessages() && channel.hasOneWaiting()) {
        Message call = channel.firstMessage(Channel.NO_KEY, 0, _ -> true);
        if (call == null || !drop(call)) {
          return false;
        }
      }
    }
    return drop(term);
  }

  /** The deployment that left a term there gets the receipt. Only a lost payment is a bounce. */
  private boolean drop(Term term) {
    if (dropsLeft <= 0) {
      return false;
    }
    dropsLeft--;
    Run run =
        term instanceof Continuation parked
            ? startRun(parked.cause(), parked.author().deployer())
            : startRun(((Message) term).cause(), ((Message) term).sender().deployer());
    if (term instanceof Message message
        && message.values().tokens() > 0
        && message.port().anchor() instanceof Name name
        && name.owner().serial() != message.sender().author()) {
      books.bounced(message, UNREACHABLE, message.sender().program(), message.sender().at());
    }
    leftovers.dropUnreachable(term);
    leftovers.end(run);
    return true;
  }

  /**
   * Tokens go home in a run, as a timer's do, which carries what its short slice has no room for.
   */
  private Run startRun(Hash cause, Hash signer) {
    Run run =
        Run.ofTimer(state.takeSerial(), cause, cut.height(), cut.timeMs(), signer, cut.timeMs());
    state.add(run);
    books.turnTo(run);
    cut.slice().begin(RUN_TICKS, false);
    hasDropped = true;
    return run;
  }
}

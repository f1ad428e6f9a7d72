package tollgate.machine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Port;
import tollgate.machine.state.References;
import tollgate.machine.state.References.Mention;
import tollgate.machine.state.References.Rights;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;
import tollgate.machine.state.Term;
import tollgate.machine.value.Author;
import tollgate.machine.value.Name;

/**
 * Drops the messages that nothing can receive any more, and the receives that nothing can send to,
 * however old they are.
 *
 * <p>A name is suspected when a term that mentions it comes or goes. The search goes backwards,
 * from the name to the terms that have it, to the names that those wait on, and stops at the first
 * term that could be woken from outside. That is nearly always the first that it sees. If it finds
 * none, the name's terms are dropped, which makes suspects of the names in them.
 */
final class Collector {
  /** A name that is examined loses a term however dear that was, and then lets others go first. */
  private static final Gate ALWAYS_ADVANCES = Gate.since(5);

  /** A name counts as reachable if showing otherwise takes more. */
  static final long SEARCH_TICKS_MAX = 1 << 20;

  static final int VISIT_TICKS = 16;
  private static final int RUN_TICKS = 1024;

  /** To send on a name, or to receive on it. */
  private record Ability(References.Key name, Rights right) {
    // A record's own two go through method handles.
    @Override
    public boolean equals(Object other) {
      return other instanceof Ability it && right == it.right && name.compareTo(it.name) == 0;
    }

    @Override
    public int hashCode() {
      return Long.hashCode(31 * (31 * name.run() + name.index()) + right.ordinal());
    }
  }

  private record Search(Ability sought, Iterator<Mention> mentions) {}

  private final CutContext cut;
  private final State state;
  private final References references;
  private final Books books;
  private final Leftovers leftovers;
  private final LostState lostState;
  private long endTicks;
  private boolean hasDropped;
  private boolean mayOverrun;

  Collector(CutContext cut, Leftovers leftovers) {
    this.cut = cut;
    this.state = cut.state();
    this.references = state.references();
    this.books = cut.books();
    this.leftovers = leftovers;
    this.lostState = new LostState(cut, name -> isUsable(new Ability(name, Rights.SEND)));
  }

  /** Examines the suspects, the oldest first. Those that it has no time for are stored. */
  void collect(long ticks) {
    endTicks = cut.slice().ticks() + ticks;
    for (long author : state.agenda().takeRelieved()) {
      References.Key all = References.Key.deferredOf(author);
      if (references.hasDeferred(author) && !references.isSuspect(all)) {
        state.add(new Term.Suspect(state.takeSerial(), all));
      }
    }
    do {
      state.indexNames();
      collectRound();
    } while (hasDropped);
  }

  /** What it drops makes more suspects. */
  private void collectRound() {
    hasDropped = false;
    List<References.Key> changed = references.takeChanged();
    settleStoredSuspects();
    for (References.Key name : changed) {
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
  }

  private void settleStoredSuspects() {
    for (Term.Suspect oldest = references.oldestSuspect();
        oldest != null && hasTime();
        oldest = references.oldestSuspect()) {
      References.Key name = oldest.name();
      if (name.run() == Term.NO_RUN ? settleDeferred(name.owner()) : settle(name)) {
        state.remove(oldest);
        continue;
      }
      if (cut.has(ALWAYS_ADVANCES)) {
        state.remove(oldest);
        state.add(new Term.Suspect(state.takeSerial(), name));
      }
      return;
    }
  }

  /** If the owner has work again, its names come up again when that ends. */
  private boolean settleDeferred(long owner) {
    for (References.Key name = references.firstDeferred(owner);
        name != null && !state.agenda().hasWork(owner);
        name = references.firstDeferred(owner)) {
      if (!settle(name)) {
        return false;
      }
      references.undefer(name);
    }
    return true;
  }

  /** Drops a name's terms if it is out of reach. It returns false if the cut's share ran out. */
  private boolean settle(References.Key name) {
    if (!hasTime()) {
      return false;
    }
    mayOverrun = cut.has(ALWAYS_ADVANCES);
    for (Term parked = lostState.nextWith(name);
        parked != null;
        parked = lostState.nextWith(name)) {
      if (!drop(parked, true)) {
        return false;
      }
    }
    for (Rights right : List.of(Rights.SEND, Rights.RECEIVE)) {
      long start = cut.slice().ticks();
      if (isUsable(new Ability(name, right))) {
        continue;
      }
      // Otherwise a long search could leave no time to drop anything, in cut after cut.
      endTicks += hasDropped ? 0 : Math.min(SEARCH_TICKS_MAX, 2 * (cut.slice().ticks() - start));
      for (Iterator<Mention> all = references.termsWith(name); all.hasNext(); ) {
        Mention mention = all.next();
        if (mention.rights().include(right) && !drop(mention.term(), false)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean hasTime() {
    return cut.slice().ticks() < endTicks;
  }

  /** Whether a term that could be woken has an ability. If none has, all that have it are dead. */
  private boolean isUsable(Ability suspect) {
    Set<Ability> seen = HashSet.newHashSet(2);
    ArrayDeque<Ability> unsearched = new ArrayDeque<>(2);
    unsearched.add(suspect);
    ArrayDeque<Search> searches = new ArrayDeque<>(2);
    long giveUpAt = cut.slice().ticks() + SEARCH_TICKS_MAX;
    // Depth first, since a name's newest or oldest holder most often leads straight to a published
    // contract.
    while (!unsearched.isEmpty() || !searches.isEmpty()) {
      Ability next = unsearched.poll();
      if (next != null) {
        if (seen.add(next)) {
          searches.push(new Search(next, references.termsWithNewestFirst(next.name())));
        }
      } else if (!searches.getFirst().mentions().hasNext()) {
        searches.pop();
      } else {
        List<Ability> wakers = wakersOfNext(searches.getFirst());
        cut.meter().count(VISIT_TICKS);
        if (cut.slice().ticks() > giveUpAt || wakers == null) {
          return true;
        }
        unsearched.addAll(wakers);
      }
    }
    return false;
  }

  /** The abilities of which one is needed to wake a search's next term, or null if none is. */
  private @Nullable List<Ability> wakersOfNext(Search search) {
    Mention mention = search.mentions().next();
    if (!mention.rights().include(search.sought().right())) {
      return List.of();
    }
    return switch (mention.term()) {
      case Message message ->
          message.port().anchor() == null ? null : abilitiesFor(message.port(), Rights.RECEIVE);
      case Continuation parked when !parked.hasDeadline() -> wakersOf(parked, search.sought());
      default -> null;
    };
  }

  /** A join cannot fire without a message that it lacks, whatever else it waits on. */
  private @Nullable List<Ability> wakersOf(Continuation parked, Ability sought) {
    List<Ability> all = new ArrayList<>();
    List<Ability> lacking = null;
    boolean isPublic = false;
    for (Port port : parked.ports()) {
      Name anchor = port.anchor();
      if (anchor == null || anchor.published()) {
        isPublic = true;
        continue;
      }
      List<Ability> senders = abilitiesFor(port, Rights.SEND);
      all.addAll(senders);
      if (state.space().lacksMessage(port) && (lacking == null || senders.contains(sought))) {
        lacking = senders;
      }
    }
    return lacking != null ? lacking : isPublic ? null : all;
  }

  /** Any right to the name inside a computed name is enough to build that. */
  private static List<Ability> abilitiesFor(Port port, Rights right) {
    References.Key name = References.Key.of(Objects.requireNonNull(port.anchor()));
    return port.open() == null
        ? List.of(new Ability(name, right))
        : List.of(new Ability(name, Rights.SEND), new Ability(name, Rights.RECEIVE));
  }

  /** The deployment that left a term there gets the receipt. */
  private boolean drop(Term term, boolean lacksState) {
    if (!hasTime() && !mayOverrun) {
      return false;
    }
    mayOverrun = false;
    Run run =
        term instanceof Continuation parked
            ? startRun(parked.cause(), parked.author().deployer())
            : startRun(((Message) term).cause(), ((Message) term).sender().deployer());
    leftovers.dropUnreachable(
        term, lacksState ? Losses.Cause.LOST_STATE : Losses.Cause.OUT_OF_REACH);
    leftovers.end(run);
    return true;
  }

  /**
   * Tokens go home in a run, as a timer's do, which carries what its short slice has no room for.
   */
  private Run startRun(Hash cause, Hash signer) {
    Run run =
        Run.ofTimer(
            state.takeSerial(),
            cause,
            cut.height(),
            cut.clock().nowMs(),
            signer,
            cut.clock().nowMs());
    state.add(run);
    books.turnTo(run);
    cut.slice().begin(RUN_TICKS, false);
    hasDropped = true;
    return run;
  }
}

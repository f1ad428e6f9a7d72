package tollgate.machine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Header;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.flow.Outlets.Reach;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Cost;
import tollgate.machine.state.Port;
import tollgate.machine.state.State;
import tollgate.machine.state.Term;
import tollgate.machine.value.Author;
import tollgate.machine.value.Profile;

/**
 * Finds the contracts with deadlines that calls lead to beyond their imports: through open names,
 * upgrades, and contracts that pass calls on. It remembers its answers, so the state must not
 * change while it is in use.
 *
 * <p>No one has paid for it, so all of its searches share a ration. Unlike {@link OpenWays}, it
 * leaves out what it has no time to find, or one stranger could hold every timer.
 */
public final class Leads {
  /** For one call. The nearest are found first. */
  public static final int CONTRACTS_MAX = 16;

  private static final long TICKS_MAX = 1 << 20;
  private static final int VISIT_TICKS = 64;

  private record Start(Hash program, List<Hash> labelKeys) {}

  private final State state;
  private final Declarations declarations;
  private final Function<Bytes, List<Hash>> importsIn;
  private final Map<Start, List<Author>> known = new HashMap<>();
  private long ticksLeft = TICKS_MAX;

  Leads(State state, Function<Bytes, List<Hash>> importsIn) {
    this.state = state;
    this.declarations = new Declarations(state);
    this.importsIn = importsIn;
  }

  /** Those of a call, given the label keys of the imports that it sends on. */
  public List<Author> of(VerifiedProgram program, List<Hash> labelKeys) {
    List<Header.Open> opens = program.program().header().opens();
    if (opens.isEmpty() && labelKeys.isEmpty()) {
      return List.of();
    }
    return known.computeIfAbsent(
        new Start(program.hash(), labelKeys), _ -> new Search().from(labelKeys, program));
  }

  private final class Search {
    private final Set<Long> seen = new HashSet<>();
    private final Deque<Author> due = new ArrayDeque<>();
    private final List<Author> found = new ArrayList<>();
    private final Set<Long> imported = new HashSet<>();
    private long loadTicks = state.ticks();
    private int visits;

    List<Author> from(List<Hash> labelKeys, VerifiedProgram program) {
      followImports(labelKeys, /* areCallsOwn= */ true);
      followOpenNames(program);
      while (!due.isEmpty() && found.size() < CONTRACTS_MAX && hasTime()) {
        visit(due.remove());
      }
      countLoads();
      return List.copyOf(found);
    }

    private void visit(Author contract) {
      Profile profile = contract.code().profile();
      if (profile.hasDeadlines() && !imported.contains(contract.serial())) {
        found.add(contract);
      }
      if (profile.passesAnImportOn()) {
        state.intents().find(contract.id()).ifPresent(this::followImportsIn);
      }
      if (profile.outlets().later() != Reach.NONE) {
        followOpenNames(contract.code().program());
      }
    }

    private void followImportsIn(Bytes intent) {
      ticksLeft -= Cost.RECORD_TICKS + intent.length();
      followImports(importsIn.apply(intent), /* areCallsOwn= */ false);
    }

    private void followImports(List<Hash> labelKeys, boolean areCallsOwn) {
      for (int i = 0; i < labelKeys.size() && mayLook(); i++) {
        Term.Published published = state.directory().published(labelKeys.get(i));
        if (published != null) {
          if (areCallsOwn) {
            imported.add(published.name().owner().serial());
          }
          reach(published.name().owner());
          new Listeners(state).successorOf(published.name()).ifPresent(this::reach);
        }
      }
    }

    private void followOpenNames(VerifiedProgram program) {
      List<Declarations.Declared> declared = declarations.of(program);
      for (int i = 0; i < declared.size() && mayLook(); i++) {
        // A name may be as long as a program.
        long nameTicks = declared.get(i).bytes();
        for (Port.Id port : declared.get(i).ports()) {
          ticksLeft -= nameTicks;
          if (!mayLook() || state.space().channel(port).anyWaiting(this::isLastToReach)) {
            return;
          }
        }
      }
    }

    private boolean isLastToReach(Continuation listener) {
      reach(listener.author());
      return !mayLook();
    }

    private void reach(Author contract) {
      if (seen.add(contract.serial())) {
        due.add(contract);
      }
    }

    private boolean mayLook() {
      if (visits == OpenWays.VISITS_MAX || !hasTime()) {
        return false;
      }
      visits++;
      ticksLeft -= VISIT_TICKS;
      return true;
    }

    private boolean hasTime() {
      countLoads();
      return ticksLeft > 0;
    }

    private void countLoads() {
      ticksLeft -= state.ticks() - loadTicks;
      loadTicks = state.ticks();
    }
  }
}

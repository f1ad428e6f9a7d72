package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import tollgate.machine.state.Directory;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;
import tollgate.machine.state.Term;
import tollgate.machine.value.Author;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Value;

/** Ends runs and retires programs, dropping what they leave that no one could use. */
final class Leftovers {
  /** As long as a deployment that was signed before a retirement can stay valid. */
  static final long RETIRED_MEMORY_MS = 10 * 60 * 1000;

  /** Past this many, the oldest are forgotten sooner. */
  static final int RETIREMENTS_MAX = 1 << 15;

  private final Cut cut;
  private final State state;
  private final Directory directory;

  Leftovers(Cut cut) {
    this.cut = cut;
    this.state = cut.state();
    this.directory = state.directory();
  }

  /** Notes that a run has seen a term's values. If another open run made it, its names escaped. */
  void noteTaken(Term term, Run taker) {
    if (term.run() == taker.serial()
        || term.values().newestRun() < term.run()
        || state.agenda().run(term.run()) == null) {
      return;
    }
    List<Value> withNames = new ArrayList<>();
    for (Value value : term.values()) {
      if (value.newestRun() >= term.run()) {
        withNames.add(value);
      }
    }
    state.add(new Term.Exposed(state.takeSerial(), term.run(), Rope.of(withNames)));
  }

  /**
   * Withdraws the published names now. What is parked goes when the run ends, after its payouts.
   */
  void retire(Author author, Run run) {
    if (directory.retired(author.id()) != null) {
      return;
    }
    long untilMs = cut.timeMs() + RETIRED_MEMORY_MS;
    state.add(new Term.Retired(state.takeSerial(), author.id(), run.serial(), untilMs));
    for (String label : author.labels()) {
      Term.Published published = directory.published(author.deployer(), label);
      if (published != null && published.name().owner().serial() == author.serial()) {
        state.remove(published);
      }
    }
  }

  /** Notes that an author's code ran. If it has retired, what it parked must not stay. */
  void noteRan(Author author, Run run) {
    Term.Retired retired = directory.retired(author.id());
    if (retired != null
        && (retired.byRun() == run.serial() || state.agenda().run(retired.byRun()) == null)) {
      run.retiring().add(author.serial());
    }
  }

  void forgetOldRetirements() {
    for (Term.Retired oldest = directory.oldestRetired();
        oldest != null
            && (oldest.untilMs() <= cut.timeMs() || directory.retirements() > RETIREMENTS_MAX);
        oldest = directory.oldestRetired()) {
      state.remove(oldest);
    }
  }

  void end(Run run) {
    for (long author : run.retiring()) {
      state.space().ownedBy(author).forEach(this::drop);
    }
    Reach.garbageOf(run).forEach(this::drop);
    state.remove(run);
  }

  private void drop(Term term) {
    state.remove(term);
    term.stacks().forEach(cut.books()::sendHome);
  }
}

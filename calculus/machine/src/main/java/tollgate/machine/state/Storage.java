package tollgate.machine.state;

import java.util.ArrayList;
import java.util.List;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.machine.value.Stack;

/**
 * The deposit of each term, which is stored beside it, and the terms that have come or gone since
 * deposits were last moved. A run's is what it has yet to use.
 */
public final class Storage {
  /** A term that has left the state, with the deposit that it had. */
  public record Departure(Term term, Stack deposit) {}

  /** Open runs stay in memory, and one can come to hold the deposits of any number of others. */
  private static final Gate LEAVES_LONG_DEPOSITS_STORED = Gate.since(5);

  private static final int RUNS_OF_TOKENS_IN_MEMORY_MAX = 2;

  private final boolean leavesLongDeposits;
  private final Terms terms;
  private final Tally tally;
  private List<Term> arrivals = new ArrayList<>();
  private List<Departure> departures = new ArrayList<>();

  Storage(Edition edition, Terms terms, Tally tally) {
    this.leavesLongDeposits = edition.has(LEAVES_LONG_DEPOSITS_STORED);
    this.terms = terms;
    this.tally = tally;
  }

  /** Counts a term as kept, or gives a run what it has left. */
  public void put(Term term, Stack deposit) {
    tally.heldTokens += deposit.tokens();
    if (term instanceof Run run) {
      tally.heldTokens -= depositOf(run).tokens();
      run.deposit = deposit;
    } else {
      Stored stored = terms.toChange(term);
      tally.heldTokens -= stored.depositOrNone().tokens();
      stored.setDeposit(deposit);
    }
  }

  public Stack take(Run run) {
    Stack deposit = depositOf(run);
    put(run, Stack.EMPTY);
    return deposit;
  }

  /** It does not keep what it reads, or a dry run could spare the next cut a load. */
  public Stack depositOf(Term term) {
    return term instanceof Run run && run.deposit != null
        ? run.deposit
        : terms.stored(Terms.homeOf(term), term.serial()).depositOrNone();
  }

  /** The tokens that a run has yet to use. This loads nothing. */
  public long unusedTokensOf(Run run) {
    return run.deposit == null ? run.storedDepositTokens : run.deposit.tokens();
  }

  /** Notes that a run's record has this deposit. */
  void noteStored(Run run, Stack deposit) {
    boolean isLeft = leavesLongDeposits && deposit.runCount() > RUNS_OF_TOKENS_IN_MEMORY_MAX;
    run.deposit = isLeft ? null : deposit;
    run.storedDepositTokens = deposit.tokens();
    run.isStored = true;
  }

  public boolean isSettled() {
    return arrivals.isEmpty() && departures.isEmpty();
  }

  /** The new terms, oldest first. Tasks are not among them, since few outlast their cut. */
  public List<Term> takeArrivals() {
    List<Term> taken = arrivals;
    arrivals = new ArrayList<>();
    return taken;
  }

  public List<Departure> takeDepartures() {
    List<Departure> taken = departures;
    departures = new ArrayList<>();
    return taken;
  }

  void noteAdded(Term term) {
    if (!(term instanceof Task) && term.units() > 0) {
      arrivals.add(term);
    }
  }

  void noteRemoved(Stored stored) {
    Stack deposit = stored.deposit();
    if (deposit != null) {
      tally.heldTokens -= deposit.tokens();
      departures.add(new Departure(stored.term(), deposit));
    } else if (!(stored.term() instanceof Task)) {
      arrivals.removeIf(arrived -> arrived.serial() == stored.term().serial());
    }
  }

  void undo() {
    arrivals.clear();
    departures.clear();
  }
}

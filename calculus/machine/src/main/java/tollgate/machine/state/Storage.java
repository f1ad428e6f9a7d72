package tollgate.machine.state;

import java.util.ArrayList;
import java.util.List;
import tollgate.machine.value.Stack;

/**
 * The deposit of each term, which is stored beside it, and the terms that have come or gone since
 * deposits were last moved. A run's is what it has yet to use.
 */
public final class Storage {
  /** A term that has left the state, with the deposit that it had. */
  public record Departure(Term term, Stack deposit) {}

  private final Terms terms;
  private final Tally tally;
  private List<Term> arrivals = new ArrayList<>();
  private List<Departure> departures = new ArrayList<>();

  Storage(Terms terms, Tally tally) {
    this.terms = terms;
    this.tally = tally;
  }

  /** Counts a term as kept, or gives a run what it has left. */
  public void put(Term term, Stack deposit) {
    tally.heldTokens += deposit.tokens();
    if (term instanceof Run run) {
      tally.heldTokens -= run.deposit.tokens();
      run.deposit = deposit;
    } else {
      Stored stored = terms.toChange(term);
      tally.heldTokens -= stored.depositOrNone().tokens();
      stored.setDeposit(deposit);
    }
  }

  public Stack take(Run run) {
    Stack deposit = run.deposit;
    put(run, Stack.EMPTY);
    return deposit;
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

package tollgate.machine.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.machine.value.Stack;

/**
 * The deposit of each term, which is stored in the term's own record, and the terms that have come
 * or gone since deposits were last moved. A run's is what it has yet to use.
 */
public final class Storage {
  /** A term that has left the state, with the deposit that it had. */
  public record Departure(Term term, Stack deposit) {}

  /** A term has an entry, if only an empty one, from when it is counted as kept. */
  private final SerialMap<Stack> deposits = new SerialMap<>();

  /** What each entry that changed was at the last commit. */
  private Map<Long, @Nullable Stack> committed = new HashMap<>();

  private List<Term> arrivals = new ArrayList<>();
  private List<Departure> departures = new ArrayList<>();
  private long tokens;

  Storage() {}

  public Stack depositOf(Term term) {
    return Objects.requireNonNullElse(deposits.get(term.serial()), Stack.EMPTY);
  }

  /** Every stack that a term holds, its deposit last. */
  public List<Stack> stacksOf(Term term) {
    List<Stack> stacks = new ArrayList<>(term.stacks());
    stacks.add(depositOf(term));
    return stacks;
  }

  public void put(Term term, Stack deposit) {
    replace(term.serial(), deposit);
  }

  public Stack take(Run run) {
    return Objects.requireNonNullElse(replace(run.serial(), null), Stack.EMPTY);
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

  long tokens() {
    return tokens;
  }

  boolean isCounted(Term term) {
    return deposits.get(term.serial()) != null;
  }

  Stack committedDepositOf(Term term) {
    Stack deposit = committed.getOrDefault(term.serial(), depositOf(term));
    return Objects.requireNonNullElse(deposit, Stack.EMPTY);
  }

  void noteAdded(Term term) {
    if (term.units() > 0) {
      arrivals.add(term);
    }
  }

  void noteRemoved(Term term) {
    Stack deposit = replace(term.serial(), null);
    if (deposit != null) {
      departures.add(new Departure(term, deposit));
    } else {
      arrivals.removeIf(arrived -> arrived.serial() == term.serial());
    }
  }

  void undo() {
    committed.forEach(this::set);
    arrivals.clear();
    departures.clear();
  }

  void commit() {
    committed = new HashMap<>();
  }

  private @Nullable Stack replace(long serial, @Nullable Stack deposit) {
    Stack old = set(serial, deposit);
    if ((old != null || deposit != null) && !committed.containsKey(serial)) {
      committed.put(serial, old);
    }
    return old;
  }

  private @Nullable Stack set(long serial, @Nullable Stack deposit) {
    Stack old = deposits.remove(serial);
    tokens -= old == null ? 0 : old.tokens();
    if (deposit != null) {
      deposits.put(serial, deposit);
      tokens += deposit.tokens();
    }
    return old;
  }
}

package tollgate.machine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tollgate.codec.Hash;
import tollgate.kernel.Position;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Cost;
import tollgate.machine.state.Message;
import tollgate.machine.state.State;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.value.Author;
import tollgate.machine.value.Stack;

/**
 * Tokens of one purse that one term holds.
 *
 * @param deployment the one that most of them were debited for, or zeros if a contract gave those
 *     this home
 */
public record Holding(long amount, Kind kind, Hash deployment, Hash program, int line, int column) {
  public enum Kind {
    MESSAGE,
    CONTINUATION,
    TIMER,
    /** Work in the carry queue. */
    QUEUED,
    /** The deposit for a term, a program or a purse. */
    DEPOSIT,
    /** The stacks and the fuel that one service holds, which is then the deployment. */
    SERVICE
  }

  private record Place(Kind kind, Hash program, int at) {
    Holding holding(long amount, Hash deployment) {
      return new Holding(amount, kind, deployment, program, Position.line(at), Position.column(at));
    }
  }

  /** One look for a purse's tokens. It is bounded, since it delays the next cut. */
  private static final class Search {
    private static final int RUNS_MAX = 20_000;
    private static final int RUNS_PER_TERM = 4;

    // A term's deposit is listed after its other tokens.
    private final TreeMap<Long, Holding> found = new TreeMap<>();
    private final Hash purse;
    private final int countMax;
    private final ReadLimit limit;
    private long missing;
    private long runsLeft = RUNS_MAX;

    Search(Hash purse, int countMax, State state) {
      this.purse = purse;
      this.countMax = countMax;
      this.limit = new ReadLimit(state);
      this.missing = state.held().tokensOf(purse);
    }

    /** Looks into a term, and returns whether to go on. */
    boolean visit(Term term, Stack deposit) {
      runsLeft -= RUNS_PER_TERM + Cost.ofValues(term.values()) / Cost.RECORD_TICKS;
      List<Stack.Tokens> held = new ArrayList<>();
      term.stacks().forEach(stack -> held.addAll(ownIn(stack)));
      add(2 * term.serial(), held, () -> placeOf(term));
      add(2 * term.serial() + 1, ownIn(deposit), () -> placeOfDeposit(term));
      return missing > 0 && found.size() < countMax && runsLeft > 0 && limit.allowsMore();
    }

    private void add(long order, List<Stack.Tokens> runs, Supplier<Place> place) {
      if (runs.isEmpty() || found.size() >= countMax || found.containsKey(order)) {
        return;
      }
      Map<Hash, Long> bySource = new LinkedHashMap<>();
      runs.forEach(run -> bySource.merge(run.source(), run.count(), Long::sum));
      Hash source = Collections.max(bySource.entrySet(), Map.Entry.comparingByValue()).getKey();
      long amount = runs.stream().mapToLong(Stack.Tokens::count).sum();
      found.put(order, place.get().holding(amount, source));
      missing -= amount;
    }

    private List<Stack.Tokens> ownIn(Stack stack) {
      runsLeft -= stack.runCount();
      return stack.runCount() > RUNS_MAX ? List.of() : tokensOf(purse, stack);
    }
  }

  /** Looks for a purse's held tokens, and lists what it finds, oldest term first. */
  static List<Holding> find(Hash purse, int countMax, State state) {
    Search search = new Search(purse, countMax, state);
    state.searchNear(purse, search::visit);
    return List.copyOf(search.found.values());
  }

  private static List<Stack.Tokens> tokensOf(Hash purse, Stack stack) {
    return IntStream.range(0, stack.runCount())
        .mapToObj(stack::run)
        .filter(run -> run.home().equals(purse))
        .toList();
  }

  private static Place placeOfDeposit(Term term) {
    if (term.ports().isEmpty()) {
      return new Place(Kind.DEPOSIT, Hash.ZERO, Position.NONE);
    }
    Place place = placeOf(term);
    return new Place(Kind.DEPOSIT, place.program, place.at);
  }

  private static Place placeOf(Term term) {
    return switch (term) {
      case Message _ -> at(Kind.MESSAGE, term);
      case Term.Timer timer -> at(Kind.TIMER, timer.message());
      case Task task ->
          switch (task.work()) {
            case Task.Delivery delivery -> at(Kind.QUEUED, delivery.terms().getFirst());
            case Task.Payment _, Task.Chore _ -> new Place(Kind.QUEUED, Hash.ZERO, Position.NONE);
            case Task.Firing firing -> at(Kind.QUEUED, firing.continuation());
            case Task.Start start -> in(Kind.QUEUED, start.author(), 0);
          };
      default -> at(Kind.CONTINUATION, term);
    };
  }

  private static Place at(Kind kind, Term term) {
    if (term instanceof Continuation parked) {
      return in(kind, parked.author(), parked.receive().at());
    }
    Message message = (Message) term;
    return new Place(kind, message.sender().program(), message.sender().at());
  }

  private static Place in(Kind kind, Author author, int at) {
    return new Place(kind, author.code().program().hash(), at);
  }
}

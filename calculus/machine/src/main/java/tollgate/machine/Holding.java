package tollgate.machine;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tollgate.codec.Hash;
import tollgate.kernel.Position;
import tollgate.machine.state.Agenda;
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
 * @param deployment the deployment whose run put the term there
 * @param program the program that the line and column of the send or receive are in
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

  /** One look for a purse's tokens. It is bounded, since it delays the next cut. */
  private static final class Search {
    private static final int RUNS_MAX = 20_000;
    private static final int RUNS_PER_TERM = 4;

    // A term's deposit is listed after its other tokens.
    private final TreeMap<Long, Holding> found = new TreeMap<>();
    private final Hash purse;
    private final int countMax;
    private final Agenda agenda;
    private final ReadLimit limit;
    private long missing;
    private long runsLeft = RUNS_MAX;

    Search(Hash purse, int countMax, State state) {
      this.purse = purse;
      this.countMax = countMax;
      this.agenda = state.agenda();
      this.limit = new ReadLimit(state);
      this.missing = state.held().tokensOf(purse);
    }

    /** Looks into a term, and returns whether to go on. */
    boolean visit(Term term, Stack deposit) {
      runsLeft -= RUNS_PER_TERM + Cost.ofValues(term.values()) / Cost.RECORD_TICKS;
      long amount = 0;
      for (Stack stack : term.stacks()) {
        amount += ownIn(stack).stream().mapToLong(Stack.Tokens::count).sum();
      }
      if (amount > 0) {
        add(2 * term.serial(), of(amount, term, agenda));
      }
      List<Stack.Tokens> own = ownIn(deposit);
      if (!own.isEmpty()) {
        add(2 * term.serial() + 1, ofDeposit(own, term, agenda));
      }
      return missing > 0 && found.size() < countMax && runsLeft > 0 && limit.allowsMore();
    }

    private void add(long place, Holding holding) {
      if (found.size() < countMax && found.put(place, holding) == null) {
        missing -= holding.amount();
      }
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

  /** It names the deployment that put the deposit up, and the term's place if that has one. */
  private static Holding ofDeposit(List<Stack.Tokens> own, Term term, Agenda agenda) {
    long amount = own.stream().mapToLong(Stack.Tokens::count).sum();
    Hash deployment = own.getFirst().source();
    if (term.ports().isEmpty()) {
      return in(amount, Kind.DEPOSIT, deployment, Hash.ZERO, Position.NONE);
    }
    Holding place = of(amount, term, agenda);
    return new Holding(amount, Kind.DEPOSIT, deployment, place.program, place.line, place.column);
  }

  private static Holding of(long amount, Term term, Agenda agenda) {
    return switch (term) {
      case Message _ -> at(amount, Kind.MESSAGE, term);
      case Term.Timer timer -> at(amount, Kind.TIMER, timer.message());
      case Task task ->
          switch (task.work()) {
            case Task.Delivery delivery -> at(amount, Kind.QUEUED, delivery.terms().getFirst());
            case Task.Payment _, Task.Chore _ ->
                in(amount, Kind.QUEUED, agenda.deploymentOf(task), Hash.ZERO, Position.NONE);
            case Task.Firing firing -> at(amount, Kind.QUEUED, firing.continuation());
            case Task.Start start ->
                in(amount, Kind.QUEUED, agenda.deploymentOf(task), start.author(), 0);
          };
      default -> at(amount, Kind.CONTINUATION, term);
    };
  }

  private static Holding at(long amount, Kind kind, Term term) {
    if (term instanceof Continuation parked) {
      return in(amount, kind, parked.cause(), parked.author(), parked.receive().at());
    }
    Message message = (Message) term;
    return in(amount, kind, message.cause(), message.sender().program(), message.sender().at());
  }

  private static Holding in(long amount, Kind kind, Hash deployment, Author author, int at) {
    return in(amount, kind, deployment, author.code().program().hash(), at);
  }

  private static Holding in(long amount, Kind kind, Hash deployment, Hash program, int at) {
    return new Holding(amount, kind, deployment, program, Position.line(at), Position.column(at));
  }
}

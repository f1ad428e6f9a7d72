package tollgate.machine;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.kernel.Position;
import tollgate.machine.state.Agenda;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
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
    QUEUED
  }

  /** How many tokens in some stacks have a purse for their home. */
  static long count(Hash purse, List<Stack> stacks) {
    long amount = 0;
    for (Stack stack : stacks) {
      for (var run : stack.runs()) {
        amount += ((Stack.Tokens) run).home().equals(purse) ? run.tokens() : 0;
      }
    }
    return amount;
  }

  static Holding of(long amount, Term term, Agenda agenda) {
    return switch (term) {
      case Message _ -> at(amount, Kind.MESSAGE, term);
      case Term.Timer timer -> at(amount, Kind.TIMER, timer.message());
      case Task task ->
          switch (task.work()) {
            case Task.Arrival arrival -> at(amount, Kind.QUEUED, arrival.term());
            case Task.Firing firing -> at(amount, Kind.QUEUED, firing.continuation());
            case Task.Start start ->
                in(amount, Kind.QUEUED, agenda.runOf(task).deployment(), start.author(), 0);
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

package tollgate.rules3.machine;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.kernel.Node;
import tollgate.kernel.Proc;
import tollgate.machine.value.Author;
import tollgate.machine.value.Name;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;
import tollgate.rules3.machine.state.Port;
import tollgate.rules3.machine.state.Term;

/** Something that an activation will do if it does not fault. */
sealed interface Effect {
  /** The tokens that leave the hand with it. */
  default long fuel() {
    return 0;
  }

  /** The footprint of the term that it adds to the state, without the fuel, or 0. */
  default long footprint() {
    return 0;
  }

  /** The time is meaningful only if the term has one. */
  record Send(Proc.Send term, Port port, Rope fields, long fuel, long timeMs) implements Effect {
    @Override
    public long footprint() {
      return port.isConsole() && term.timeMs() == null ? 0 : Term.footprint(fields, 1);
    }
  }

  record Park(Proc.Receive term, List<Port> ports, Rope captures, long fuel, long deadlineMs)
      implements Effect {
    @Override
    public long footprint() {
      return Term.footprint(captures, ports.size());
    }
  }

  /** A new activation, whose hand is the fuel and then the funds. */
  record Start(Author author, Node site, Rope captures, long fuel, Stack funds) implements Effect {
    @Override
    public long footprint() {
      return Term.footprint(captures, 1) + funds.footprint();
    }
  }

  record Deposit(Stack stack, Hash purse) implements Effect {}

  record Drop(Stack stack) implements Effect {}

  record Rehome(Stack stack, Hash home) implements Effect {}

  /** Keeps room for a payee that the table of purses has no place for. It is judged apart. */
  record Lodge(Hash address) implements Effect {}

  record Emit(List<Hash> topics, String text) implements Effect {}

  record Publish(String label, Name name) implements Effect {
    @Override
    public long footprint() {
      return Term.footprint(Rope.of(name), 0);
    }
  }

  record Register(String uri, Value value) implements Effect {
    @Override
    public long footprint() {
      return Term.footprint(Rope.of(value), 0);
    }
  }

  record Retire() implements Effect {}
}

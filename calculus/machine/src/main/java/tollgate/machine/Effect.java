package tollgate.machine;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.kernel.Proc;
import tollgate.machine.state.Cost;
import tollgate.machine.state.DepositMark;
import tollgate.machine.state.Port;
import tollgate.machine.value.Author;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Name;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;
import tollgate.machine.value.Weight;

/** Something that an activation will do if it does not fault. */
sealed interface Effect {
  /** The tokens that leave the hand with it. */
  default long fuel() {
    return 0;
  }

  /** The values of the term that it adds. */
  default Rope values() {
    return switch (this) {
      case Send send -> send.fields();
      case Park park -> park.captures();
      case Start start -> start.captures();
      case Register entry -> Rope.of(entry.value());
      default -> Rope.EMPTY;
    };
  }

  /** About what the term that an effect adds will count as. */
  static long units(Effect effect) {
    return switch (effect) {
      case Send send when send.port().isConsole() && send.term().timeMs() == null -> 0;
      case Send send -> Weight.unitsOfTerm(send.fields(), Stack.EMPTY, 1);
      case Park park -> Weight.unitsOfTerm(park.captures(), Stack.EMPTY, park.ports().size());
      case Start start -> Weight.unitsOfTerm(start.captures(), Stack.EMPTY, 1);
      case Register entry -> Weight.unitsOfTerm(Rope.of(entry.value()), Stack.EMPTY, 0);
      default -> 0;
    };
  }

  /** The work of publishing it that cannot be put off. */
  default long ticks() {
    return switch (this) {
      case Send send ->
          Cost.ofValues(send.fields()) + (send.term().timeMs() == null ? 0 : Cost.RECORD_TICKS);
      case Park park -> Cost.ofValues(park.captures());
      case Start start -> Cost.RECORD_TICKS + Cost.ofValues(start.captures());
      case Register entry -> Cost.RECORD_TICKS + Cost.ofValues(Rope.of(entry.value()));
      case Emit emit -> Cost.RECORD_TICKS + 2L * Report.utf8Bytes(emit.text());
      default -> Cost.RECORD_TICKS;
    };
  }

  /** The time is meaningful only if the term has one. */
  record Send(Proc.Send term, Port port, Rope fields, long fuel, long timeMs) implements Effect {
    DepositMark mark() {
      return DepositMark.of(port.id(), fields);
    }
  }

  record Park(Proc.Receive term, List<Port> ports, Rope captures, long fuel, long deadlineMs)
      implements Effect {}

  /** A new activation, whose hand is the fuel and then the funds. */
  record Start(Author author, int site, Rope captures, long fuel, Stack funds) implements Effect {}

  /**
   * The notice that a send, a receive or a {@code *x} was left out for its {@link Prices price}.
   */
  record Decline(Proc term, int at, Fault why) implements Effect {}

  record Deposit(Stack stack, Hash purse) implements Effect {}

  record Drop(Stack stack) implements Effect {}

  record Rehome(Stack stack, Hash home) implements Effect {}

  record Emit(Hash topic, String text) implements Effect {}

  record Publish(String label, Name name) implements Effect {}

  record Register(String uri, Value value) implements Effect {}

  record Retire() implements Effect {}
}

package tollgate.machine.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.machine.value.Name;

/**
 * What a task has of the messages on private names.
 *
 * @param messages those that it has taken from their channels, or is taking there
 * @param owed the names whose messages an earlier body took, and that it may put back
 */
public record Cargo(List<Message> messages, List<Name> owed) {
  static Cargo of(Task task) {
    Cargo cargo = new Cargo(new ArrayList<>(), new ArrayList<>());
    if (task.work() instanceof Task.Firing firing) {
      cargo.add(firing.continuation());
      firing.taken().forEach(cargo::add);
    } else if (task.work() instanceof Task.Delivery delivery) {
      delivery.terms().forEach(cargo::add);
    }
    return cargo;
  }

  static @Nullable Name privateNameOf(Port port) {
    return port.open() == null && port.published() == null ? port.anchor() : null;
  }

  /** Some more than once. */
  List<Name> names() {
    List<Name> names = new ArrayList<>(owed);
    messages.stream().map(it -> it.port().anchor()).forEach(names::add);
    return names;
  }

  public boolean owes(Port port) {
    return owed.stream().anyMatch(name -> isOn(name, port));
  }

  public boolean has(Port port, Predicate<Message> test) {
    return messages.stream().anyMatch(it -> it.port().id().equals(port.id()) && test.test(it));
  }

  private static boolean isOn(Name name, Port port) {
    return port.id().equals(Port.Id.of(name, port.id().arity()));
  }

  private void add(Term term) {
    if (term instanceof Message message && privateNameOf(message.port()) != null) {
      messages.add(message);
    } else if (term instanceof Continuation receive) {
      receive.site().owedSlots().forEach(slot -> addOwed(receive, slot));
    }
  }

  /** Receives that test for absence must not keep one another in doubt for ever. */
  private void addOwed(Continuation receive, int slot) {
    if (receive.values().get(slot) instanceof Name name
        && !name.published()
        && !receive.site().testsAbsence()) {
      owed.add(name);
    }
  }
}

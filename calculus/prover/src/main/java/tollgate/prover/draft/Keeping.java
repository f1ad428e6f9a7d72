package tollgate.prover.draft;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import tollgate.kernel.Proc;

/**
 * Keeps a message in hand up to a later receive for it, so that the two are one activation. No
 * other code can then come between them, and a fault undoes both.
 *
 * @param isTaker whether a process is that later receive
 * @param served what stands in its place
 * @param putBack the send for a path that does not lead to it
 */
public record Keeping(Predicate<Proc> isTaker, UnaryOperator<Proc> served, Supplier<Proc> putBack) {
  /** The first such receive that a process reaches in its own activation, outside {@code try}. */
  public static Optional<Proc> find(Proc proc, Predicate<Proc> isTaker) {
    if (isTaker.test(proc)) {
      return Optional.of(proc);
    }
    boolean isApart =
        proc instanceof Proc.Receive || proc instanceof Proc.Fund || proc instanceof Proc.Try;
    return isApart
        ? Optional.empty()
        : Terms.children(proc).stream().flatMap(it -> find(it, isTaker).stream()).findFirst();
  }

  /** The process with the message in hand. Each path uses it, or puts it back, exactly once. */
  public Proc in(Proc proc) {
    if (isTaker.test(proc)) {
      return served.apply(proc);
    }
    if (find(proc, isTaker).isEmpty()) {
      return new Proc.Par(List.of(putBack.get(), proc));
    }
    List<Proc> children = new ArrayList<>(Terms.children(proc));
    for (int i = 0; i < children.size(); i++) {
      if (!(proc instanceof Proc.Par)) {
        children.set(i, in(children.get(i)));
      } else if (find(children.get(i), isTaker).isPresent()) {
        children.set(i, in(children.get(i)));
        break;
      }
    }
    return Terms.orElse(Terms.withChildren(proc, children), putBack);
  }
}

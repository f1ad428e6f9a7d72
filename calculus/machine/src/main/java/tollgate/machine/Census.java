package tollgate.machine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import tollgate.codec.Hash;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.State;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.value.Stack;

/** A full recount of the machine's state, which owes nothing to its running totals. */
public record Census(
    SortedMap<Hash, Long> heldByPurse,
    long messages,
    long continuations,
    long timers,
    long tasks,
    long published,
    long registered) {

  static Census of(State state) {
    SortedMap<Hash, Long> held = new TreeMap<>();
    Map<Class<?>, Long> terms = new HashMap<>();
    state.forEachTerm(
        (term, deposit) -> {
          terms.merge(term.getClass(), 1L, Long::sum);
          List<Stack> stacks = new ArrayList<>(term.stacks());
          stacks.add(deposit);
          for (Stack stack : stacks) {
            for (var run : stack.runs()) {
              held.merge(((Stack.Tokens) run).home(), run.tokens(), Long::sum);
            }
          }
        });
    return new Census(
        held,
        terms.getOrDefault(Message.class, 0L),
        terms.getOrDefault(Continuation.class, 0L),
        terms.getOrDefault(Term.Timer.class, 0L),
        terms.getOrDefault(Task.class, 0L),
        terms.getOrDefault(Term.Published.class, 0L),
        terms.getOrDefault(Term.Registered.class, 0L));
  }

  public long held() {
    return heldByPurse.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Whether programs have left nothing behind. */
  public boolean isEmpty() {
    return messages + continuations + timers + tasks + published + registered == 0;
  }
}

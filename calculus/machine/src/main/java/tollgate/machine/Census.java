package tollgate.machine;

import java.util.Collection;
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
    Collection<Term> terms = state.terms();
    SortedMap<Hash, Long> held = new TreeMap<>();
    for (Term term : terms) {
      for (Stack stack : state.storage().stacksOf(term)) {
        for (var run : stack.runs()) {
          held.merge(((Stack.Tokens) run).home(), run.tokens(), Long::sum);
        }
      }
    }
    return new Census(
        held,
        count(terms, Message.class),
        count(terms, Continuation.class),
        count(terms, Term.Timer.class),
        count(terms, Task.class),
        count(terms, Term.Published.class),
        count(terms, Term.Registered.class));
  }

  public long held() {
    return heldByPurse.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Whether programs have left nothing behind. */
  public boolean isEmpty() {
    return messages + continuations + timers + tasks + published + registered == 0;
  }

  private static long count(Collection<Term> terms, Class<? extends Term> type) {
    return terms.stream().filter(type::isInstance).count();
  }
}

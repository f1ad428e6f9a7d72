package tollgate.rules3.machine;

import java.util.Collection;
import java.util.SortedMap;
import java.util.TreeMap;
import tollgate.codec.Hash;
import tollgate.machine.Census;
import tollgate.machine.value.Stack;
import tollgate.rules3.machine.state.Continuation;
import tollgate.rules3.machine.state.Message;
import tollgate.rules3.machine.state.Task;
import tollgate.rules3.machine.state.Term;

/** A full recount of the machine's state, which owes nothing to its running totals. */
final class Recount {
  private Recount() {}

  static Census of(Collection<Term> terms) {
    SortedMap<Hash, Long> held = new TreeMap<>();
    for (Term term : terms) {
      for (Stack stack : term.stacks()) {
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

  private static long count(Collection<Term> terms, Class<? extends Term> type) {
    return terms.stream().filter(type::isInstance).count();
  }
}

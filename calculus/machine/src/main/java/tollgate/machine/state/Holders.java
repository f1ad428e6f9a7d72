package tollgate.machine.state;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.machine.value.Stack;

/**
 * Which terms hold each purse's tokens. A stack that many purses paid into, such as the toll of an
 * auction's state, changes hands at every bid, so its term is filed once, under no purse.
 */
final class Holders {
  private static final int FILED_RUNS_MAX = 8;
  private static final Hash MANY_PURSES = Hash.ZERO;

  private final Groups<Hash, Term> byPurse = new Groups<>();

  /** The terms filed under a purse, and then those that many purses paid into. */
  Iterator<Term> of(Hash purse) {
    Stream<Term> shared =
        purse.equals(MANY_PURSES) ? Stream.of() : byPurse.of(MANY_PURSES).stream();
    return Stream.concat(byPurse.of(purse).stream(), shared).iterator();
  }

  void add(Term term, Stack deposit) {
    forEachPurse(term, deposit, purse -> byPurse.add(purse, term));
  }

  void remove(Term term, Stack deposit) {
    forEachPurse(term, deposit, purse -> byPurse.remove(purse, term));
  }

  private static void forEachPurse(Term term, Stack deposit, Consumer<Hash> action) {
    List<Stack> stacks = new ArrayList<>(term.stacks());
    stacks.add(deposit);
    for (Stack stack : stacks) {
      if (stack.runCount() > FILED_RUNS_MAX) {
        action.accept(MANY_PURSES);
      } else {
        stack.runs().forEach(run -> action.accept(((Stack.Tokens) run).home()));
      }
    }
  }
}

package tollgate.rules3.machine.state;

import java.util.List;

/** The index of lodgings, in rounds, so that each cut looks at a few and all get their turn. */
public final class Lodgings {
  /** Each is due once in so many cuts. */
  public static final int ROUNDS = 256;

  private final Groups<Long, Term.Lodging> byRound = new Groups<>();

  Lodgings() {}

  /** Those whose turn it is, in no particular order. */
  public List<Term.Lodging> dueAt(long height) {
    return List.copyOf(byRound.of(height % ROUNDS));
  }

  void add(Term.Lodging lodging) {
    byRound.add(lodging.serial() % ROUNDS, lodging);
  }

  void remove(Term.Lodging lodging) {
    byRound.remove(lodging.serial() % ROUNDS, lodging);
  }
}

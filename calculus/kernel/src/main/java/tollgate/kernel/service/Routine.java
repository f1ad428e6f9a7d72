package tollgate.kernel.service;

/**
 * A method, a view, an entry or {@code on end}. Its frame starts with its arguments. Its result is
 * its body's value, or a {@link Term.Return}'s. It aborts unless both fit their types. Running one
 * takes {@link Prices#CALL} first, and {@link Prices#valueTicks} for each argument and the result.
 *
 * @param at where it is declared
 * @param slots the size of its frame
 */
public record Routine(int at, Signature signature, int slots, Term body) {
  public Cost cost() {
    return signature.cost();
  }
}

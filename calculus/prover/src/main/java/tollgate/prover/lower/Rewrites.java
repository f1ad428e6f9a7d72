package tollgate.prover.lower;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import tollgate.kernel.Data;

/**
 * Changes of form that keep a program's meaning and make its bound linear. Names, variables, quotes
 * and binds are given by their positions.
 *
 * <p>The first two apply only to a <b>private contract</b>: a new name that is only ever sent on
 * and listened on by contracts, so that every caller is in sight.
 */
public final class Rewrites {
  private final Map<Integer, SortedSet<Integer>> lifted = new TreeMap<>();
  private final Set<Integer> unrolled = new TreeSet<>();
  private final Set<Integer> exposed = new TreeSet<>();
  private final Set<Integer> data = new TreeSet<>();
  private final Map<Integer, SortedSet<Integer>> arities = new TreeMap<>();

  private final Map<Integer, Map<Integer, List<Data>>> spelt = new TreeMap<>();
  private final Set<Integer> items = new TreeSet<>();
  private final Set<Integer> handingsBack = new TreeSet<>();
  private boolean growsLiterals;
  private boolean nestsTests;

  /**
   * Makes a send branch on the literals that one of its fields can be, and send the literal, whose
   * size the checker knows.
   */
  public void spell(int send, int field, List<Data> literals) {
    spelt.computeIfAbsent(send, _ -> new TreeMap<>()).put(field, literals);
  }

  Map<Integer, List<Data>> spelt(int send) {
    return spelt.getOrDefault(send, Map.of());
  }

  /**
   * Passes a captured variable to a private contract as one more field, where a toll can see it.
   * Returns whether this is news.
   */
  public boolean lift(int name, int variable) {
    return !exposed.contains(name)
        && lifted.computeIfAbsent(name, _ -> new TreeSet<>()).add(variable);
  }

  /** Gives a private contract a copy for each list of constant arguments that it is called with. */
  public void unroll(int name) {
    if (!exposed.contains(name)) {
      unrolled.add(name);
    }
  }

  /**
   * Lets unrolled contracts work out {@code ++}, {@code set} and {@code add}. Every value of an
   * accumulator then needs a copy, so this loses loops that unroll without it.
   */
  public Rewrites growingLiterals() {
    growsLiterals = true;
    return this;
  }

  /**
   * Gives each side of an {@code and} its own {@code if}, since the checker learns one fact from
   * each.
   */
  public Rewrites nestingTests() {
    nestsTests = true;
    return this;
  }

  boolean nestsTests() {
    return nestsTests;
  }

  public boolean growsLiterals() {
    return growsLiterals;
  }

  /** Gives up on a rewrite that lowering could not carry out. */
  void abandon(PrivateContract.Unfit unfit) {
    unrolled.remove(unfit.name);
    if (unfit.isExposed) {
      lifted.remove(unfit.name);
      exposed.add(unfit.name);
    }
  }

  /**
   * Notes that messages of this arity reach a bind with {@code ...@rest}. Returns if it is news.
   */
  public boolean addArity(int bind, int arity) {
    return arities.computeIfAbsent(bind, _ -> new TreeSet<>()).add(arity);
  }

  /**
   * Works out the operands of a quote's sends when the quote is made, so that patterns and {@code
   * ==} can see them. That would move a fault, so it is for quotes that the program never runs.
   * Returns whether this is news.
   */
  public boolean treatAsData(int quote) {
    return data.add(quote);
  }

  /** Notes that a counted variable is an item of a collection. Returns whether this is news. */
  public boolean treatAsItem(int variable) {
    return items.add(variable);
  }

  /** Has a send run even if the direct debit beside it is used up. Returns whether this is news. */
  public boolean handBack(int send) {
    return handingsBack.add(send);
  }

  boolean handsBack(int send) {
    return handingsBack.contains(send);
  }

  boolean isItem(int variable) {
    return items.contains(variable);
  }

  boolean hasItems() {
    return !items.isEmpty();
  }

  boolean isData(int quote) {
    return data.contains(quote);
  }

  SortedSet<Integer> lifted(int name) {
    return lifted.getOrDefault(name, new TreeSet<>());
  }

  boolean isUnrolled(int name) {
    return unrolled.contains(name);
  }

  SortedSet<Integer> arities(int bind) {
    return arities.getOrDefault(bind, new TreeSet<>());
  }
}

package tollgate.prover.draft;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tollgate.kernel.Sort;

/** The variables of a draft, by number. */
public final class Variables {
  private record Variable(String name, int at) {}

  private final List<Variable> all = new ArrayList<>();
  private final Map<Integer, Sort> declared = new HashMap<>();
  private final BitSet countdowns = new BitSet();
  private final BitSet boxes = new BitSet();
  private final BitSet takenItems = new BitSet();
  private final BitSet callers = new BitSet();
  private final Set<Integer> askingContracts = new HashSet<>();

  private final Map<Integer, Long> offers = new HashMap<>();

  /** A variable that the source does not have, for the turns that a loop has left. */
  public int addCountdown(int at) {
    countdowns.set(count());
    return add("turns left", at);
  }

  /** A variable that the source does not have, for a name that keeps a collection's stack. */
  public int addBox(int at) {
    boxes.set(count());
    return add("a stack in a collection", at);
  }

  /** A variable that the source does not have, for the tokens that have left a box. */
  public int addTakenItem(int at) {
    takenItems.set(count());
    return add("the stack", at);
  }

  public boolean isTakenItem(int variable) {
    return takenItems.get(variable);
  }

  /** A variable that the source does not have, for the caller that a message brings. */
  public int addCaller(int at) {
    callers.set(count());
    return add("caller()", at);
  }

  /** Notes that {@code caller()} is written in a contract. A variable may hold the same value. */
  public void noteCallerIn(int contract) {
    askingContracts.add(contract);
  }

  public boolean hasCallerIn(int contract) {
    return askingContracts.contains(contract);
  }

  public boolean isCaller(int variable) {
    return callers.get(variable);
  }

  public boolean isBox(int variable) {
    return boxes.get(variable);
  }

  public boolean hasBoxes() {
    return !boxes.isEmpty();
  }

  public void forgetStack(int variable) {
    declared.remove(variable, Sort.Basic.STACK);
  }

  public boolean isCountdown(int variable) {
    return countdowns.get(variable);
  }

  public int add(String name, int at) {
    all.add(new Variable(name, at));
    return all.size() - 1;
  }

  public int count() {
    return all.size();
  }

  public String name(int variable) {
    return all.get(variable).name();
  }

  /** Where it is bound. Unlike its number, this is the same each time that a source is lowered. */
  public int at(int variable) {
    return all.get(variable).at();
  }

  /** Records a sort that the author stated, or that a use implies. The first one stays. */
  public void declare(int variable, Sort sort) {
    declared.putIfAbsent(variable, sort);
  }

  /** Records the toll that the author offers on a name from elsewhere, as in {@code Name<200>}. */
  public void offer(int variable, long toll) {
    offers.put(variable, toll);
  }

  public long offer(int variable) {
    return offers.getOrDefault(variable, 0L);
  }

  public Sort declared(int variable) {
    return declared.getOrDefault(variable, Sort.Basic.ANY);
  }
}

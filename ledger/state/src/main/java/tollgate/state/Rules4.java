package tollgate.state;

import tollgate.machine.Budget;

/** The current rules. */
public record Rules4(Budget budget) implements Rules {
  public static final Rules4 STANDARD = new Rules4(Budget.DEFAULT);

  @Override
  public int version() {
    return 4;
  }

  @Override
  public Engine open(Commons commons, Records records) {
    return Books.open(commons, budget, records);
  }
}

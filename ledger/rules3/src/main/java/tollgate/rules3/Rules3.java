package tollgate.rules3;

import tollgate.rules3.machine.Budget;
import tollgate.state.Commons;
import tollgate.state.Engine;
import tollgate.state.Records;
import tollgate.state.Rules;

/** The rules of release 0.3.0, which its networks run until they switch. */
public record Rules3(Budget budget) implements Rules {
  public static final Rules3 STANDARD = new Rules3(Budget.DEFAULT);

  @Override
  public int version() {
    return 3;
  }

  @Override
  public Engine open(Commons commons, Records records) {
    return Books.open(commons, budget, records);
  }
}

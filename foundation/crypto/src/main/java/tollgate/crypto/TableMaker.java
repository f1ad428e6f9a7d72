package tollgate.crypto;

import static tollgate.crypto.FieldVector.LANES;

import java.util.stream.Stream;
import tollgate.crypto.PointVector.Addend;

/** Makes a {@link Comb}'s table for one point in each lane. It serves one thread. */
final class TableMaker {
  private final Comb comb;
  private final double[][] tables;
  private int onCurve;

  private final PointVector power = new PointVector();
  private final PointVector sum = new PointVector();

  /** For each tooth, what turns its minus into a plus. */
  private final Addend[] steps;

  private final FieldVector[] stepZs;
  private final Addend[] entries;
  private final FieldVector[] entryZs;
  private final Inverter inverter;

  TableMaker(Comb comb) {
    this.comb = comb;
    this.tables = new double[LANES][comb.tableDoubles()];
    this.steps = addends(comb.teeth());
    this.stepZs = elements(comb.teeth());
    this.entries = addends(comb.sums() + 1);
    this.entryZs = elements(entries.length);
    this.inverter = new Inverter(entries.length);
  }

  /** Takes an encoding for every lane, with y reduced and x not 0. */
  void make(byte[][] points) {
    onCurve = power.decode(points);
    power.toAddend(entries[comb.sums()], entryZs[comb.sums()]);
    findFirstSumAndSteps();
    sum.toAddend(entries[0], entryZs[0]);
    // In the order of Gray's code, each sum differs from the one before in one tooth.
    for (int i = 1; i < comb.sums(); i++) {
      int entry = i ^ (i >> 1);
      int tooth = Integer.numberOfTrailingZeros(i);
      if ((entry >> tooth & 1) == 1) {
        sum.add(steps[tooth], stepZs[tooth]);
      } else {
        sum.negate();
        sum.add(steps[tooth], stepZs[tooth]);
        sum.negate();
      }
      sum.toAddend(entries[entry], entryZs[entry]);
    }
    storeWithZsOfOne();
  }

  /** If not, the lane's table means nothing. */
  boolean isOnCurve(int lane) {
    return (onCurve >> lane & 1) == 1;
  }

  /** The next {@link #make} overwrites it. */
  double[] table(int lane) {
    return tables[lane];
  }

  private void findFirstSumAndSteps() {
    int highest = comb.teeth() - 1;
    sum.setNeutral();
    for (int tooth = 0; tooth < highest; tooth++) {
      power.toAddend(steps[tooth], stepZs[tooth]);
      sum.add(steps[tooth], stepZs[tooth]);
      power.shiftLeft(1);
      power.toAddend(steps[tooth], stepZs[tooth]);
      power.shiftLeft(comb.columns() - 1);
    }
    sum.negate();
    power.toAddend(steps[highest], stepZs[highest]);
    sum.add(steps[highest], stepZs[highest]);
  }

  private void storeWithZsOfOne() {
    FieldVector[] inverses = inverter.invert(entryZs, entries.length);
    for (int i = 0; i < entries.length; i++) {
      entries[i].scale(inverses[i]);
      for (int lane = 0; lane < LANES; lane++) {
        entries[i].storeLane(lane, tables[lane], i * Addend.DOUBLES);
      }
    }
  }

  private static Addend[] addends(int count) {
    return Stream.generate(Addend::new).limit(count).toArray(Addend[]::new);
  }

  private static FieldVector[] elements(int count) {
    return Stream.generate(FieldVector::new).limit(count).toArray(FieldVector[]::new);
  }
}

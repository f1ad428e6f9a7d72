package tollgate.node.link;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * The processor time that the loop may spend on what some senders send. Each runs up a debt, and
 * the time that all may have pays those debts off in equal parts. So whoever needs less than such a
 * part never waits, and a leader or a relay gets what the others leave.
 *
 * <p>Time in which the loop was kept from running is not counted, so a busy machine slows no link.
 */
final class Allowances {
  /** A share of a core, and how far past it senders may get before they wait. */
  record Limit(int percent, long debtMicros) {}

  /** Far more than a leader or a relay takes, even in a committee of four. */
  static final Limit MEMBER = new Limit(50, 2_000_000);

  static final Limit ALL_MEMBERS = new Limit(70, 4_000_000);

  static final Limit STRANGERS = new Limit(10, 2_000_000);

  /** So that a whole committee can shake hands at once, on a cold process. */
  private static final long HANDSHAKE_MICROS = 5_000;

  private static final long REPAY_MICROS = 10_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** One sender's. */
  final class Allowance {
    private final int sender;

    private Allowance(int sender) {
      this.sender = sender;
    }

    void spendOn(Runnable work) {
      repay();
      long beforeMicros = usedMicros.getAsLong();
      work.run();
      long costMicros = usedMicros.getAsLong() - beforeMicros;
      debtors += debtsMicros[sender] == 0 && costMicros > 0 ? 1 : 0;
      debtsMicros[sender] += costMicros;
      totalMicros += costMicros;
    }

    /** The least that the next work must wait. Ask again then. */
    long waitMicros() {
      repay();
      long debtMicrosMax =
          totalMicros > all.debtMicros()
              ? Math.min(each.debtMicros(), all.debtMicros() / debtors)
              : each.debtMicros();
      long overMicros = debtsMicros[sender] - debtMicrosMax;
      return overMicros > 0 ? Math.clamp(overMicros, REPAY_MICROS, 10 * REPAY_MICROS) : 0;
    }
  }

  private final Limit each;
  private final Limit all;
  private final LongSupplier clockMicros;
  private final LongSupplier usedMicros;
  private final long[] debtsMicros;
  private long totalMicros;
  private int debtors;
  private long repaidMicros;

  Allowances(
      int senders, Limit each, Limit all, LongSupplier clockMicros, LongSupplier usedMicros) {
    this.each = each;
    this.all = all;
    this.clockMicros = clockMicros;
    this.usedMicros = usedMicros;
    debtsMicros = new long[senders];
    repaidMicros = clockMicros.getAsLong();
  }

  static Allowances ofMembers(int members, LongSupplier clockMicros) {
    return new Allowances(members, MEMBER, ALL_MEMBERS, clockMicros, Allowances::threadMicros);
  }

  /** All strangers count as one sender. */
  static Allowance ofStrangers(int members, LongSupplier clockMicros) {
    var limit = new Limit(STRANGERS.percent(), STRANGERS.debtMicros() + HANDSHAKE_MICROS * members);
    return new Allowances(1, limit, limit, clockMicros, Allowances::threadMicros).of(0);
  }

  Allowance of(int sender) {
    return new Allowance(sender);
  }

  private void repay() {
    long elapsedMicros = clockMicros.getAsLong() - repaidMicros;
    if (elapsedMicros < REPAY_MICROS) {
      return;
    }
    repaidMicros += elapsedMicros;
    long allMicros = elapsedMicros * all.percent() / 100;
    // As a rule all that is owed can be paid, and then nothing needs sorting.
    long partMicros =
        Math.min(
            elapsedMicros * each.percent() / 100,
            totalMicros <= allMicros ? allMicros : equalPart(allMicros));
    totalMicros = 0;
    debtors = 0;
    for (int sender = 0; sender < debtsMicros.length; sender++) {
      debtsMicros[sender] = Math.max(0, debtsMicros[sender] - partMicros);
      totalMicros += debtsMicros[sender];
      debtors += debtsMicros[sender] > 0 ? 1 : 0;
    }
  }

  /** The most that each debtor can have of some time, given that small debts take less. */
  private long equalPart(long micros) {
    long[] rising = Arrays.stream(debtsMicros).filter(debt -> debt > 0).sorted().toArray();
    long leftMicros = micros;
    for (int paid = 0; paid < rising.length; paid++) {
      long partMicros = leftMicros / (rising.length - paid);
      if (rising[paid] > partMicros) {
        return partMicros;
      }
      leftMicros -= rising[paid];
    }
    return micros;
  }

  private static long threadMicros() {
    return THREADS.getCurrentThreadCpuTime() / 1_000;
  }
}

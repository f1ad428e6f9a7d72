package tollgate.api.http;

import java.util.Comparator;
import java.util.TreeSet;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** A share of the core, handed out in turns. Cheap turns overtake dear ones, but not for ever. */
final class Budget {
  /** A quiet budget saves up this much of its share. */
  private static final long SAVED_MICROS_MAX = 100_000;

  /** Turns are granted in groups, since each timer costs a wake-up. */
  private static final long TICK_MICROS = 5_000;

  private record Turn(long due, long number, long costMicros, Runnable proceed) {}

  private final int percent;
  private final ScheduledExecutorService loop;
  private final LongSupplier clockMicros;
  private final TreeSet<Turn> waiting =
      new TreeSet<>(Comparator.comparingLong(Turn::due).thenComparingLong(Turn::number));

  /** The moment at which all that has been granted is paid off. */
  private long paidUpAtMicros;

  private long lastDue;
  private long turns;
  private boolean ticking;

  Budget(int percent, ScheduledExecutorService loop, LongSupplier clockMicros) {
    this.percent = percent;
    this.loop = loop;
    this.clockMicros = clockMicros;
    this.paidUpAtMicros = clockMicros.getAsLong() - SAVED_MICROS_MAX;
  }

  boolean isOverdrawn() {
    return !waiting.isEmpty() || paidUpAtMicros > clockMicros.getAsLong();
  }

  /** Takes the cost at once, unless the budget is overdrawn. */
  boolean tryTake(long costMicros) {
    if (isOverdrawn()) {
      return false;
    }
    take(costMicros);
    return true;
  }

  /** Runs {@code proceed} once the cost has been taken. The result gives up the turn. */
  Runnable await(long costMicros, Runnable proceed) {
    Turn turn = new Turn(lastDue + costMicros, turns++, costMicros, proceed);
    waiting.add(turn);
    scheduleTick();
    return () -> waiting.remove(turn);
  }

  /** Takes the cost of work that has been done already, whatever the debt. */
  void take(long costMicros) {
    long from = Math.max(paidUpAtMicros, clockMicros.getAsLong() - SAVED_MICROS_MAX);
    paidUpAtMicros = from + costMicros * 100 / percent;
  }

  private void tick() {
    ticking = false;
    while (!waiting.isEmpty() && paidUpAtMicros <= clockMicros.getAsLong()) {
      Turn turn = waiting.removeFirst();
      lastDue = turn.due();
      take(turn.costMicros());
      turn.proceed().run();
    }
    scheduleTick();
  }

  private void scheduleTick() {
    if (!ticking && !waiting.isEmpty()) {
      ticking = true;
      long delay = Math.max(TICK_MICROS, paidUpAtMicros - clockMicros.getAsLong());
      loop.schedule(this::tick, delay, TimeUnit.MICROSECONDS);
    }
  }
}

package tollgate.api.http;

import java.net.SocketAddress;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tollgate.validator.pace.FairQueue;
import tollgate.validator.pace.TokenBucket;

/**
 * A share of the core, handed out in turns. Cheap turns overtake dear ones, but not for ever. A
 * quarter goes to {@link Newcomers}, who would otherwise wait out a whole crowd of their own price.
 */
final class Budget {
  /** A quiet budget saves up this much of its share. */
  private static final long SAVED_MICROS_MAX = 100_000;

  /** Turns are granted in groups, since each timer costs a wake-up. */
  private static final long TICK_MICROS = 5_000;

  /** So no dearer turn than this ever passes the line. */
  private static final long NEWCOMERS_MICROS_MAX = 2_000;

  private record Turn(long number, long costMicros, Runnable proceed) {}

  private record Newcomer(Turn turn, Runnable leaveLine) {}

  private final TokenBucket micros;
  private final ScheduledExecutorService loop;
  private final LongSupplier clockMicros;
  private final FairQueue<Long, Turn> waiting = new FairQueue<>(Long.MAX_VALUE);
  private final Newcomers<Newcomer> newcomers = new Newcomers<>();

  private long newcomersMicros;
  private long turns;
  private boolean ticking;
  private @Nullable Discount discount;

  Budget(int percent, ScheduledExecutorService loop, LongSupplier clockMicros) {
    this.micros =
        new TokenBucket(
            percent * 1e6 / 100, percent * SAVED_MICROS_MAX / 100.0, clockMicros.getAsLong());
    this.loop = loop;
    this.clockMicros = clockMicros;
  }

  Budget with(Discount measured) {
    discount = measured;
    return this;
  }

  boolean isOverdrawn() {
    return !waiting.isEmpty() || microsUntilPaidUp() > 0;
  }

  /** Takes the cost at once, unless the budget is overdrawn. */
  boolean tryTake(long costMicros) {
    if (isOverdrawn()) {
      return false;
    }
    take(costMicros);
    return true;
  }

  /**
   * Runs {@code proceed} once the cost has been taken. The result gives up the turn.
   *
   * @param handicapMicros counts for its place in line, and is not taken
   */
  Runnable await(long costMicros, long handicapMicros, Runnable proceed) {
    return join(new Turn(turns++, costMicros, proceed), handicapMicros);
  }

  /** The same, for one of whom nothing bad is known. */
  Runnable awaitAsNewcomer(@Nullable SocketAddress client, long costMicros, Runnable proceed) {
    Turn turn = new Turn(turns++, costMicros, proceed);
    Runnable leaveLine = join(turn, 0);
    if (costMicros <= NEWCOMERS_MICROS_MAX) {
      newcomers.add(turn.number(), client, new Newcomer(turn, leaveLine));
    }
    return () -> {
      leaveLine.run();
      newcomers.remove(turn.number());
    };
  }

  private Runnable join(Turn turn, long handicapMicros) {
    Runnable giveUp = waiting.add(turn.number(), turn.costMicros() + handicapMicros, turn);
    scheduleTick();
    return giveUp;
  }

  /** Takes the cost of work that has been done already, whatever the debt. */
  void take(long costMicros) {
    long now = clockMicros.getAsLong();
    micros.spend(
        discount == null ? costMicros : discount.on(costMicros, !waiting.isEmpty(), now), now);
  }

  /** The same for what a turn took beyond its price, if more such turns will follow. */
  void takeOverrun(long costMicros) {
    take(costMicros);
    waiting.pass(costMicros);
    saveForNewcomers(costMicros);
  }

  private void saveForNewcomers(long othersMicros) {
    newcomersMicros = Math.min(NEWCOMERS_MICROS_MAX, newcomersMicros + othersMicros / 3);
  }

  private Turn nextTurn() {
    Newcomer newcomer =
        newcomers.takeNextIf(it -> it.turn().costMicros() <= newcomersMicros).orElse(null);
    if (newcomer != null) {
      newcomer.leaveLine().run();
      newcomersMicros -= newcomer.turn().costMicros();
      return newcomer.turn();
    }
    Turn turn = waiting.take();
    newcomers.remove(turn.number());
    saveForNewcomers(turn.costMicros());
    return turn;
  }

  private long microsUntilPaidUp() {
    return micros.waitMicros(0, clockMicros.getAsLong());
  }

  private void tick() {
    ticking = false;
    // The bucket refills meanwhile, so turns that overrun could otherwise keep the thread.
    long untilMicros = clockMicros.getAsLong() + 2 * TICK_MICROS;
    while (!waiting.isEmpty()
        && microsUntilPaidUp() == 0
        && clockMicros.getAsLong() < untilMicros) {
      Turn turn = nextTurn();
      take(turn.costMicros());
      turn.proceed().run();
    }
    scheduleTick();
  }

  private void scheduleTick() {
    if (!ticking && !waiting.isEmpty()) {
      ticking = true;
      long delay = Math.max(TICK_MICROS, microsUntilPaidUp());
      loop.schedule(this::tick, delay, TimeUnit.MICROSECONDS);
    }
  }
}

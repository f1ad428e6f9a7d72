package tollgate.machine;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Tariff;
import tollgate.machine.edition.Gate;
import tollgate.machine.primitive.Meter;
import tollgate.machine.primitive.Primitives;
import tollgate.machine.state.State;

/** What the parts of the machine share while they run one cut. */
final class CutContext {
  private final State state;
  private final long height;
  private final long timeMs;
  private final Meter meter = new Meter();
  private final Primitives primitives = new Primitives(meter);
  private final Books books;
  private final Queues queues;
  private final Ceiling ceiling;
  private final Deposits deposits;
  private final Placeholders placeholders;
  private final Slice slice;
  private final Precedence precedence;
  private final ExpectedCalls expectedCalls;
  private final long firstSerial;
  private final Clock clock;
  private final Tariff tariff;
  private final Purses purses;

  CutContext(State state, long height, long timeMs, int deployments, Tariff tariff, Purses purses) {
    this.state = state;
    this.height = height;
    this.timeMs = timeMs;
    this.tariff = tariff;
    this.purses = purses;
    this.firstSerial = state.nextSerial();
    this.clock = new Clock(state, timeMs, purses.elsewhere().earliestMs());
    this.slice = new Slice(meter, state);
    this.queues = new Queues(state);
    this.books = new Books(state, meter, slice, queues, deployments);
    this.precedence = new Precedence(this);
    this.expectedCalls = new ExpectedCalls(this);
    this.ceiling = new Ceiling(state, tariff, purses.elsewhere());
    this.deposits = new Deposits(state, meter, books, queues, tariff, ceiling);
    this.placeholders = new Placeholders(state, meter, books, deposits, purses);
  }

  State state() {
    return state;
  }

  /** Whether the rules of this cut have a change. */
  boolean has(Gate gate) {
    return state.edition().has(gate);
  }

  long height() {
    return height;
  }

  long timeMs() {
    return timeMs;
  }

  Clock clock() {
    return clock;
  }

  Tariff tariff() {
    return tariff;
  }

  Purses purses() {
    return purses;
  }

  Meter meter() {
    return meter;
  }

  Primitives primitives() {
    return primitives;
  }

  Books books() {
    return books;
  }

  Ceiling ceiling() {
    return ceiling;
  }

  Deposits deposits() {
    return deposits;
  }

  Placeholders placeholders() {
    return placeholders;
  }

  Queues queues() {
    return queues;
  }

  Slice slice() {
    return slice;
  }

  Precedence precedence() {
    return precedence;
  }

  ExpectedCalls expectedCalls() {
    return expectedCalls;
  }

  /**
   * Runs something that changes nothing, and so may fault: once the meter passes a mark, or its
   * loads take so many ticks. These are the only limits on work, and none holds outside of this.
   */
  <T extends @Nullable Object> T attempt(long endTicks, long loadTicks, Supplier<T> reading) {
    return meter.within(endTicks - meter.ticks(), () -> state.withLoadsUpTo(loadTicks, reading));
  }

  /** Whatever has a lower serial was there before this cut. */
  long firstSerial() {
    return firstSerial;
  }
}

package tollgate.api;

import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Weight;
import tollgate.state.Ledger;
import tollgate.validator.CodeQuery;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Reading;
import tollgate.validator.answer.Unavailable;

/**
 * Reads the ledger at a certified height. Queries run between cuts, on the thread that executes
 * them, so each is paid for before it starts, and again if it took longer than that.
 *
 * <p>A read waits here for its height and its turn, with its request still in bytes. Only then does
 * it take one of the validator's places, and it keeps nothing there once its client has left.
 */
final class LedgerReads {
  private static final long HEIGHT_WAIT_MS = 5_000;
  private static final long PARSED_BYTES_PER_MICRO = 25;

  /**
   * What a query takes, as far as is known before it runs.
   *
   * @param bytes of heap, for what it has decoded and for its result
   */
  record Cost(long micros, long bytes) {}

  private final ValidatorProxy validator;
  private final Watchers watchers;

  LedgerReads(ValidatorProxy validator, Watchers watchers) {
    this.validator = validator;
    this.watchers = watchers;
  }

  /** {@code prepare} decodes the request into a query, once the read's turn has come. */
  <T> void read(
      Request request,
      Exchange exchange,
      Cost cost,
      Supplier<Function<Ledger, T>> prepare,
      Consumer<Reading<T>> then) {
    long minHeight = request.number("minHeight", 0, Long.MAX_VALUE);
    long micros = cost.micros() + exchange.body().length / PARSED_BYTES_PER_MICRO;
    Runnable inTurn =
        () ->
            exchange.afterPaying(
                micros, () -> new Read<>(exchange, cost, prepare.get(), then).start(minHeight));
    if (hasReached(minHeight) || validator.phase().whyClosed().isPresent()) {
      inTurn.run();
      return;
    }
    watchers.awaitHeight(
        exchange,
        minHeight,
        HEIGHT_WAIT_MS,
        () -> {
          if (hasReached(minHeight)) {
            inTurn.run();
          } else {
            Replies.withhold(exchange, validator.phase().whyClosed().orElse(behind(minHeight)));
          }
        });
  }

  private boolean hasReached(long height) {
    return validator.status().executedHeight() >= height;
  }

  private static Unavailable behind(long height) {
    return new Unavailable(
        Unavailable.Reason.BEHIND,
        "this validator has not certified height " + height + " in time");
  }

  private final class Read<T> {
    private final Exchange exchange;
    private final Cost cost;
    private final Consumer<Reading<T>> then;
    private volatile @Nullable Function<Ledger, T> query;
    private volatile @Nullable T result;
    private Runnable release = () -> {};

    Read(Exchange exchange, Cost cost, Function<Ledger, T> query, Consumer<Reading<T>> then) {
      this.exchange = exchange;
      this.cost = cost;
      this.query = query;
      this.then = then;
    }

    void start(long minHeight) {
      release = exchange.hold(Weight.of(cost.bytes(), 0));
      exchange.onFinish(this::forget);
      Function<Ledger, Long> timed =
          query instanceof CodeQuery<T> ? (CodeQuery<Long>) this::run : this::run;
      validator.<Answer<Reading<Long>>>ask(
          exchange, (it, reply) -> it.read(minHeight, timed, reply), this::onAnswer);
    }

    /** On the ledger's worker. Returns the time that it took. */
    private long run(Ledger ledger) {
      long startNanos = System.nanoTime();
      Function<Ledger, T> wanted = query;
      if (wanted != null) {
        result = wanted.apply(ledger);
      }
      if (exchange.isFinished()) {
        forget();
      }
      return (System.nanoTime() - startNanos) / 1000;
    }

    private void onAnswer(Answer<Reading<Long>> answer) {
      if (answer instanceof Answer.Given<Reading<Long>>(var reading)) {
        exchange.owe(reading.value() - cost.micros());
      }
      T value = result;
      release.run();
      forget();
      Consumer<Reading<Long>> onGiven =
          reading -> then.accept(new Reading<>(Objects.requireNonNull(value), reading.certified()));
      Replies.given(exchange, onGiven).accept(answer);
    }

    private void forget() {
      query = null;
      result = null;
    }
  }
}

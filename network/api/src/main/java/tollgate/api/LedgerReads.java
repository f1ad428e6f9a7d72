package tollgate.api;

import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import tollgate.api.http.Exchange;
import tollgate.api.http.Request;
import tollgate.api.http.Router;
import tollgate.api.http.Weight;
import tollgate.codec.MalformedException;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.state.Contracts;
import tollgate.state.Ledger;
import tollgate.validator.CodeQuery;
import tollgate.validator.Validator;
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
  private static final long NEWEST = -1;
  private static final long USUAL_RESULT_BYTES = 48 << 10;
  private static final long LARGE_RESULT_BYTES = 512 << 10;
  private static final long PARSED_BYTES_PER_MICRO = 25;

  /**
   * What a query takes, as far as is known before it runs.
   *
   * @param bytes of heap, for what it has decoded and for its result
   */
  record Cost(long micros, long bytes) {
    private Cost plus(long moreBytes) {
      return new Cost(micros, bytes + moreBytes);
    }
  }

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
    long minHeight = minHeight(request);
    Way<Ledger> way = (it, query, reply) -> it.read(minHeight, query, reply);
    inTurn(
        exchange,
        minHeight,
        cost,
        () -> new Read<Ledger, T>(exchange, cost, prepare.get(), then).start(way));
  }

  /** The same, at the request's {@code height} if it names one. */
  <T> void readContracts(
      Request request,
      Exchange exchange,
      Cost cost,
      Supplier<Function<Contracts, T>> prepare,
      Consumer<Reading<T>> then) {
    long height = request.number(Router.HEIGHT, NEWEST, Long.MAX_VALUE);
    long minHeight = minHeight(request);
    if (height != NEWEST && height < minHeight) {
      throw new MalformedException("height is below minHeight");
    }
    Runnable start =
        height == NEWEST
            ? () ->
                new Read<Ledger, T>(exchange, cost, prepare.get(), then)
                    .start((it, query, reply) -> it.read(minHeight, query, reply))
            : () ->
                new Read<Contracts, T>(exchange, cost, prepare.get(), then)
                    .start((it, query, reply) -> it.readAt(height, query, reply));
    inTurn(exchange, Math.max(height, minHeight), cost, start);
  }

  /**
   * As {@link #readContracts}, for a result that is usually small and may be large. To book the
   * largest for each would turn away all but a few dozen readers. So a result that outgrows its
   * room is dropped, and the query runs again with more.
   *
   * @param cost without the result's bytes
   */
  <T> void readGrowing(
      Request request,
      Exchange exchange,
      Cost cost,
      ToLongFunction<T> bytesOf,
      Supplier<Function<Contracts, T>> prepare,
      Consumer<Reading<T>> then) {
    Supplier<Function<Contracts, Optional<T>>> ifSmall =
        () -> {
          Function<Contracts, T> query = prepare.get();
          Function<Contracts, Optional<T>> limited =
              ledger ->
                  Optional.of(query.apply(ledger))
                      .filter(it -> bytesOf.applyAsLong(it) <= USUAL_RESULT_BYTES);
          return query instanceof CodeQuery
              ? (CodeQuery<Contracts, Optional<T>>) limited::apply
              : limited;
        };
    readContracts(
        request,
        exchange,
        cost.plus(USUAL_RESULT_BYTES),
        ifSmall,
        first ->
            first
                .value()
                .ifPresentOrElse(
                    it -> then.accept(new Reading<>(it, first.certified())),
                    () ->
                        readContracts(
                            request, exchange, cost.plus(LARGE_RESULT_BYTES), prepare, then)));
  }

  /** Has a height held, for {@link #readContracts}. */
  void hold(Request request, Exchange exchange, Cost cost, Consumer<CertifiedCheckpoint> then) {
    long minHeight = minHeight(request);
    inTurn(
        exchange,
        minHeight,
        cost,
        () ->
            validator.<Answer<CertifiedCheckpoint>>ask(
                exchange, (it, reply) -> it.hold(minHeight, reply), Replies.given(exchange, then)));
  }

  private static long minHeight(Request request) {
    return request.number("minHeight", 0, Long.MAX_VALUE);
  }

  private void inTurn(Exchange exchange, long minHeight, Cost cost, Runnable start) {
    long micros = cost.micros() + exchange.body().length / PARSED_BYTES_PER_MICRO;
    Runnable inTurn = () -> exchange.afterPaying(micros, start);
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

  static Unavailable behind(long height) {
    return new Unavailable(
        Unavailable.Reason.BEHIND,
        "this validator has not certified height " + height + " in time");
  }

  /** How a query gets to the state that it is about. */
  private interface Way<L> {
    void ask(Validator validator, Function<L, Long> query, Consumer<Answer<Reading<Long>>> reply);
  }

  private final class Read<L, T> {
    private final Exchange exchange;
    private final Cost cost;
    private final Consumer<Reading<T>> then;
    private volatile @Nullable Function<? super L, T> query;
    private volatile @Nullable T result;
    private Runnable release = () -> {};

    Read(Exchange exchange, Cost cost, Function<? super L, T> query, Consumer<Reading<T>> then) {
      this.exchange = exchange;
      this.cost = cost;
      this.query = query;
      this.then = then;
    }

    void start(Way<L> way) {
      release = exchange.hold(Weight.of(cost.bytes(), 0));
      exchange.onFinish(this::forget);
      Function<L, Long> timed =
          query instanceof CodeQuery ? (CodeQuery<L, Long>) this::run : this::run;
      validator.<Answer<Reading<Long>>>ask(
          exchange, (it, reply) -> way.ask(it, timed, reply), this::onAnswer);
    }

    /** On the ledger's worker. Returns the time that it took. */
    private long run(L ledger) {
      long startNanos = System.nanoTime();
      Function<? super L, T> wanted = query;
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

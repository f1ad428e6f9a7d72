package tollgate.api;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import tollgate.api.http.Exchange;
import tollgate.codec.Hash;
import tollgate.protocol.ReceiptForm;
import tollgate.schema.NetworkFile;
import tollgate.validator.CertifiedCut;
import tollgate.validator.Phase;
import tollgate.validator.Post;
import tollgate.validator.Receipts;
import tollgate.validator.Validator;
import tollgate.validator.ValidatorStatus;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Asker;
import tollgate.validator.answer.Subscription;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.door.Admission;
import tollgate.validator.door.Arrival;
import tollgate.validator.metrics.Metrics;

/**
 * The validator as the API's thread sees it. Questions cross to the validator's loop, and answers
 * cross back in order, those of one turn together. Its status is a copy, so reading that waits for
 * nothing, and the copy is never older than a cut or the answer to a question.
 */
final class ValidatorProxy {
  private static final long REFRESH_MS = 100;

  /** A loop that has not turned for this long cannot speak for the present. */
  private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long CROSSING_BYTES_MAX = 16 << 20;

  /** The objects that follow one deployment, however short it is. */
  private static final long SUBMISSION_BYTES = 512;

  private static final int UNSHOWN_CUTS_MAX = 256;

  /** Its parts are of one epoch. */
  record Copy(
      ValidatorStatus status,
      ApiServer.Setting setting,
      Optional<Unavailable> whyNoRetries,
      long takenNanos) {}

  private final Validator validator;
  private final Supplier<ApiServer.Setting> setting;
  private final EventLoop validatorLoop;
  private final Executor apiLoop;
  private final AtomicLong crossingBytes = new AtomicLong();
  private final ScheduledFuture<?> refresher;
  private final Crossing crossing;
  private final Semaphore unshownCuts = new Semaphore(UNSHOWN_CUTS_MAX);
  private volatile Copy copy;

  // Only the API's loop uses this. An exchange asks one question at a time.
  private final Map<Exchange, Runnable> questions = new HashMap<>();

  // Only the validator's loop uses these.
  private List<Runnable> outbox = new ArrayList<>();
  private boolean isRefreshDue;
  private Subscription cuts = () -> {};

  /** Call this on the validator's loop. */
  ValidatorProxy(
      Validator validator,
      Supplier<ApiServer.Setting> setting,
      EventLoop validatorLoop,
      Executor apiLoop) {
    this.validator = validator;
    this.setting = setting;
    this.validatorLoop = validatorLoop;
    this.apiLoop = apiLoop;
    this.crossing = new Crossing(validatorLoop);
    this.copy = new Copy(validator.status(), setting.get(), validator.whyNoRetries(), nowNanos());
    this.refresher =
        validatorLoop.scheduleWithFixedDelay(
            this::refresh, REFRESH_MS, REFRESH_MS, TimeUnit.MILLISECONDS);
  }

  Post post() {
    return validator.post();
  }

  Copy copy() {
    return copy;
  }

  NetworkFile network() {
    return copy.setting().network();
  }

  ValidatorStatus status() {
    return copy.status();
  }

  /** The status's phase, unless the validator has been too busy to renew it. */
  Phase phase() {
    Copy last = copy;
    return isStuck(last) && last.status().phase() == Phase.READY
        ? Phase.STALE
        : last.status().phase();
  }

  /** Present if there may be receipts that the validator has not heard of. */
  Optional<Unavailable> whyBehind() {
    return (isStuck(copy) ? Phase.STALE : phase()).whyClosed();
  }

  private boolean isStuck(Copy last) {
    return nowNanos() - last.takenNanos() > STUCK_NANOS;
  }

  /** Counters that another thread is raising, so they may be a moment out of step. */
  Metrics metrics() {
    return validator.metrics();
  }

  /**
   * Runs a question on the validator's loop, unless the exchange finishes first, and whatever it
   * answers on the API's.
   */
  <T> void ask(Exchange exchange, BiConsumer<Validator, Consumer<T>> question, Consumer<T> answer) {
    Runnable task = () -> question.accept(validator, onApiLoop(answer));
    crossing.add(task);
    if (questions.put(exchange, task) == null) {
      exchange.onFinish(() -> crossing.remove(Objects.requireNonNull(questions.remove(exchange))));
    }
  }

  /** The same, for the receipts and checkpoints that it keeps. */
  <T> void lookUp(
      Exchange exchange,
      BiConsumer<Receipts, Consumer<Answer<T>>> question,
      Consumer<Answer<T>> answer) {
    ask(
        exchange,
        (it, reply) -> question.accept(it.receipts(), new Asker<>(reply, exchange::isFinished)),
        answer);
  }

  /** See {@link Receipts#isSought}. */
  boolean isSought(Hash id) {
    return validator.receipts().isSought(id);
  }

  /** See {@link Validator#whyNoRetries}. It is as old as the status. */
  Optional<Unavailable> whyNoRetries() {
    return copy.whyNoRetries();
  }

  /** For one request, to be given to one of the three methods below. */
  Waits newWaits(Waits.Recipient recipient) {
    return new Waits(crossing::add, this::post, recipient);
  }

  /**
   * See {@link Validator#submit}. Given a form, it waits for the receipts of those that are
   * admitted. Each answer comes with its deployment's position, and before its receipt.
   */
  void submit(
      long source,
      List<Arrival> batch,
      ObjIntConsumer<Admission> answer,
      Optional<ReceiptForm> form,
      Waits waits) {
    long bytes = bytesOf(batch);
    if (crossingBytes.get() > CROSSING_BYTES_MAX) {
      for (int i = 0; i < batch.size(); i++) {
        answer.accept(new Admission.NotAdmitted(Unavailable.BUSY), i);
      }
      return;
    }
    ObjIntConsumer<Admission> onAdmission =
        (admission, index) -> {
          post(() -> answer.accept(admission, index));
          if (form.isPresent() && admission instanceof Admission.Admitted(Hash id, _)) {
            waits.add(index, true, waiter -> validator.receipts().await(id, form.get(), waiter));
          }
        };
    crossingBytes.addAndGet(bytes);
    crossing.add(
        () -> {
          crossingBytes.addAndGet(-bytes);
          validator.submit(source, batch, onAdmission);
        });
  }

  private static long bytesOf(List<Arrival> batch) {
    long bytes = 0;
    for (Arrival each : batch) {
      bytes += each.bytes().length() + SUBMISSION_BYTES;
    }
    return bytes;
  }

  /** See {@link Receipts#await}. */
  void await(Hash id, Waits waits) {
    crossing.add(() -> waits.add(0, true, waiter -> validator.receipts().await(id, waiter)));
  }

  /**
   * See {@link Receipts#awaitNew}. {@code onSearches} hears how many had to be looked up, if any.
   */
  void awaitNew(List<Hash> ids, ReceiptForm form, Waits waits, IntConsumer onSearches) {
    crossing.add(
        () -> {
          Receipts receipts = validator.receipts();
          int past = (int) ids.stream().filter(receipts::isRecent).count();
          if (past > 0) {
            post(() -> onSearches.accept(past));
          }
          for (int i = 0; i < ids.size(); i++) {
            Hash id = ids.get(i);
            waits.add(i, false, waiter -> receipts.awaitNew(id, form, waiter));
          }
        });
  }

  /**
   * Shows each certified cut to the one listener, until it is closed. Any thread may ask {@code
   * isUrgent}. A listener that is far behind misses some.
   */
  void subscribe(Consumer<CertifiedCut> listener, BooleanSupplier isUrgent) {
    validatorLoop.execute(
        () -> {
          Consumer<CertifiedCut> show =
              onApiLoop(
                  cut -> {
                    unshownCuts.release();
                    listener.accept(cut);
                  });
          cuts =
              validator.subscribe(
                  cut -> {
                    if (unshownCuts.tryAcquire()) {
                      show.accept(cut);
                    }
                  });
          validator.publishAtOnceWhile(isUrgent);
        });
  }

  void close() {
    refresher.cancel(false);
    validatorLoop.execute(() -> cuts.cancel());
  }

  private <T> Consumer<T> onApiLoop(Consumer<T> callback) {
    return value -> {
      isRefreshDue = true;
      post(() -> callback.accept(value));
    };
  }

  private void post(Runnable answer) {
    if (outbox.isEmpty()) {
      validatorLoop.execute(this::flush);
    }
    outbox.add(answer);
  }

  private void flush() {
    List<Runnable> answers = outbox;
    outbox = new ArrayList<>();
    if (isRefreshDue) {
      refresh();
    }
    if (!refresher.isCancelled()) {
      apiLoop.execute(() -> answers.forEach(Runnable::run));
    }
  }

  private void refresh() {
    isRefreshDue = false;
    copy = new Copy(validator.status(), setting.get(), validator.whyNoRetries(), nowNanos());
  }

  private long nowNanos() {
    return validatorLoop.ticker().nanoTime();
  }
}

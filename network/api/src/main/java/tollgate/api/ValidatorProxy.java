package tollgate.api;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.ReceiptForm;
import tollgate.validator.CertifiedCut;
import tollgate.validator.Phase;
import tollgate.validator.Receipts;
import tollgate.validator.Validator;
import tollgate.validator.ValidatorStatus;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Subscription;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.door.Admission;
import tollgate.validator.metrics.Metrics;

/**
 * The validator as the API's thread sees it. Questions cross to the validator's loop, and answers
 * cross back in order, those of one turn together. Its status is a copy, so reading that waits for
 * nothing, and the copy is never older than an answer.
 */
final class ValidatorProxy {
  private static final long REFRESH_MS = 100;

  /** A loop that has not turned for this long cannot speak for the present. */
  private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long CROSSING_BYTES_MAX = 16 << 20;

  private record Copy(ValidatorStatus status, long takenNanos) {}

  private final Validator validator;
  private final EventLoop validatorLoop;
  private final Executor apiLoop;
  private final AtomicLong crossingBytes = new AtomicLong();
  private final ScheduledFuture<?> refresher;
  private volatile Copy copy;

  // Only the validator's loop uses these.
  private List<Runnable> outbox = new ArrayList<>();
  private Subscription cuts = () -> {};

  /** Call this on the validator's loop. */
  ValidatorProxy(Validator validator, EventLoop validatorLoop, Executor apiLoop) {
    this.validator = validator;
    this.validatorLoop = validatorLoop;
    this.apiLoop = apiLoop;
    this.copy = new Copy(validator.status(), System.nanoTime());
    this.refresher =
        validatorLoop.scheduleWithFixedDelay(
            this::refresh, REFRESH_MS, REFRESH_MS, TimeUnit.MILLISECONDS);
  }

  Committee committee() {
    return validator.committee();
  }

  ValidatorStatus status() {
    return copy.status();
  }

  /** The status's phase, unless the validator has been too busy to renew it. */
  Phase phase() {
    Copy last = copy;
    boolean isStuck = System.nanoTime() - last.takenNanos() > STUCK_NANOS;
    return isStuck && last.status().phase() == Phase.READY ? Phase.STALE : last.status().phase();
  }

  /** Counters that another thread is raising, so they may be a moment out of step. */
  Metrics metrics() {
    return validator.metrics();
  }

  /** Runs a question on the validator's loop, and whatever it answers on the API's. */
  <T> void ask(BiConsumer<Validator, Consumer<T>> question, Consumer<T> answer) {
    validatorLoop.execute(() -> question.accept(validator, onApiLoop(answer)));
  }

  /** The same, for the receipts and checkpoints that it keeps. */
  <T> void lookUp(BiConsumer<Receipts, Consumer<Answer<T>>> question, Consumer<Answer<T>> answer) {
    ask((it, reply) -> question.accept(it.receipts(), reply), answer);
  }

  /** See {@link Validator#submit}. */
  void submit(
      long source, byte[] deployment, Consumer<Admission> answer, Consumer<Unavailable> withdrawn) {
    if (crossingBytes.get() > CROSSING_BYTES_MAX) {
      answer.accept(new Admission.NotAdmitted(Unavailable.BUSY));
      return;
    }
    crossingBytes.addAndGet(deployment.length);
    validatorLoop.execute(
        () -> {
          crossingBytes.addAndGet(-deployment.length);
          validator.submit(source, deployment, onApiLoop(answer), onApiLoop(withdrawn));
        });
  }

  /** See {@link Receipts#await}. */
  Subscription await(Hash id, ReceiptForm form, Consumer<CertifiedReceipt> waiter) {
    Wait wait = new Wait(waiter);
    validatorLoop.execute(
        () -> wait.subscription = validator.receipts().await(id, form, onApiLoop(wait::deliver)));
    return wait;
  }

  /**
   * Shows each certified cut to the one listener, until it is closed. Any thread may ask {@code
   * isUrgent}.
   */
  void subscribe(Consumer<CertifiedCut> listener, BooleanSupplier isUrgent) {
    validatorLoop.execute(
        () -> {
          cuts = validator.subscribe(onApiLoop(listener));
          validator.publishAtOnceWhile(isUrgent);
        });
  }

  void close() {
    refresher.cancel(false);
    validatorLoop.execute(() -> cuts.cancel());
  }

  private <T> Consumer<T> onApiLoop(Consumer<T> callback) {
    return value -> {
      if (outbox.isEmpty()) {
        validatorLoop.execute(this::flush);
      }
      outbox.add(() -> callback.accept(value));
    };
  }

  private void flush() {
    List<Runnable> answers = outbox;
    outbox = new ArrayList<>();
    refresh();
    if (!refresher.isCancelled()) {
      apiLoop.execute(() -> answers.forEach(Runnable::run));
    }
  }

  private void refresh() {
    copy = new Copy(validator.status(), System.nanoTime());
  }

  /** A wait for a receipt, which may already be crossing when it is cancelled. */
  private final class Wait implements Subscription {
    private final Consumer<CertifiedReceipt> waiter;
    private boolean isOver;

    /** Only the validator's loop uses it. */
    private Subscription subscription = () -> {};

    Wait(Consumer<CertifiedReceipt> waiter) {
      this.waiter = waiter;
    }

    void deliver(CertifiedReceipt proof) {
      if (!isOver) {
        isOver = true;
        waiter.accept(proof);
      }
    }

    @Override
    public void cancel() {
      if (!isOver) {
        isOver = true;
        validatorLoop.execute(() -> subscription.cancel());
      }
    }
  }
}

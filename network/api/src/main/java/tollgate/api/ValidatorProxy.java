package tollgate.api;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import tollgate.api.http.Exchange;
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
import tollgate.validator.answer.Asker;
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

  /** The objects that follow one deployment, however short it is. */
  private static final long SUBMISSION_BYTES = 512;

  private static final int UNSHOWN_CUTS_MAX = 256;

  private record Copy(ValidatorStatus status, long takenNanos) {}

  private final Validator validator;
  private final EventLoop validatorLoop;
  private final Executor apiLoop;
  private final AtomicLong crossingBytes = new AtomicLong();
  private final ScheduledFuture<?> refresher;
  private final Crossing crossing;
  private final Semaphore unshownCuts = new Semaphore(UNSHOWN_CUTS_MAX);
  private volatile Copy copy;

  // Only the API's loop uses these. An exchange asks one question at a time.
  private final Map<Exchange, Runnable> questions = new HashMap<>();
  private final Map<Hash, Set<Wait>> waits = new HashMap<>();

  // Only the validator's loop uses these.
  private List<Runnable> outbox = new ArrayList<>();
  private Subscription cuts = () -> {};

  /** Call this on the validator's loop. */
  ValidatorProxy(Validator validator, EventLoop validatorLoop, Executor apiLoop) {
    this.validator = validator;
    this.validatorLoop = validatorLoop;
    this.apiLoop = apiLoop;
    this.crossing = new Crossing(validatorLoop);
    this.copy = new Copy(validator.status(), nowNanos());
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
    boolean isStuck = nowNanos() - last.takenNanos() > STUCK_NANOS;
    return isStuck && last.status().phase() == Phase.READY ? Phase.STALE : last.status().phase();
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

  /** See {@link Validator#submit}. Each answer comes with its deployment's position. */
  void submit(long source, List<byte[]> deployments, ObjIntConsumer<Admission> answer) {
    long bytes = deployments.stream().mapToLong(each -> each.length + SUBMISSION_BYTES).sum();
    if (crossingBytes.get() > CROSSING_BYTES_MAX) {
      for (int i = 0; i < deployments.size(); i++) {
        answer.accept(new Admission.NotAdmitted(Unavailable.BUSY), i);
      }
      return;
    }
    crossingBytes.addAndGet(bytes);
    crossing.add(
        () -> {
          crossingBytes.addAndGet(-bytes);
          for (int i = 0; i < deployments.size(); i++) {
            int index = i;
            submitNow(source, deployments.get(i), admission -> answer.accept(admission, index));
          }
        });
  }

  /**
   * See {@link Receipts#await}. {@code withdrawn} hears instead if this validator had admitted the
   * deployment, and drops it.
   */
  Subscription await(
      Hash id,
      ReceiptForm form,
      Consumer<CertifiedReceipt> waiter,
      Consumer<Unavailable> withdrawn) {
    Wait wait = new Wait(id, waiter, withdrawn);
    waits.computeIfAbsent(id, _ -> LinkedHashSet.newLinkedHashSet(1)).add(wait);
    crossing.add(
        () -> wait.subscription = validator.receipts().await(id, form, onApiLoop(wait::deliver)));
    return wait;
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

  /** What the door keeps for a withdrawal holds nothing of the request. */
  private void submitNow(long source, byte[] deployment, Consumer<Admission> answer) {
    Hash[] id = {Hash.ZERO};
    Consumer<Admission> noting =
        admission -> {
          if (admission instanceof Admission.Admitted admitted) {
            id[0] = admitted.id();
          }
          answer.accept(admission);
        };
    validator.submit(
        source, deployment, onApiLoop(noting), onApiLoop(why -> onWithdrawn(id[0], why)));
  }

  private void onWithdrawn(Hash id, Unavailable why) {
    for (Wait wait : List.copyOf(waits.getOrDefault(id, Set.of()))) {
      wait.withdraw(why);
    }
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
    copy = new Copy(validator.status(), nowNanos());
  }

  private long nowNanos() {
    return validatorLoop.ticker().nanoTime();
  }

  /** A wait for a receipt, which may already be crossing when it is cancelled. */
  private final class Wait implements Subscription {
    private final Hash id;
    private final Consumer<CertifiedReceipt> waiter;
    private final Consumer<Unavailable> withdrawn;

    /** Only the validator's loop uses it. */
    private Subscription subscription = () -> {};

    Wait(Hash id, Consumer<CertifiedReceipt> waiter, Consumer<Unavailable> withdrawn) {
      this.id = id;
      this.waiter = waiter;
      this.withdrawn = withdrawn;
    }

    void deliver(CertifiedReceipt proof) {
      if (end()) {
        waiter.accept(proof);
      }
    }

    void withdraw(Unavailable why) {
      if (end()) {
        crossing.add(() -> subscription.cancel());
        withdrawn.accept(why);
      }
    }

    @Override
    public void cancel() {
      if (end()) {
        crossing.add(() -> subscription.cancel());
      }
    }

    /** Returns false if it had ended before. */
    private boolean end() {
      Set<Wait> peers = waits.get(id);
      if (peers == null || !peers.remove(this)) {
        return false;
      }
      if (peers.isEmpty()) {
        waits.remove(id);
      }
      return true;
    }
  }
}

package tollgate.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tollgate.client.http.Endpoint;
import tollgate.schema.Batch;

/** Gathers the attempts of one kind for one validator into requests. */
final class Outbox {
  /** Requests are this far apart, and what comes between shares the next one. */
  private static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** A validator's cost is mostly by the request, so after one this full the next waits longer. */
  private static final int BUSY_ATTEMPTS = 3;

  private static final long BUSY_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int BATCH_BYTES_MAX = 128 << 10;

  private final Endpoint endpoint;
  private final Threads threads;
  private List<Attempt> waiting = new ArrayList<>();
  private int waitingBytes;
  private boolean isSendScheduled;
  private long nextSendNanos;

  Outbox(Endpoint endpoint, Threads threads) {
    this.endpoint = endpoint;
    this.threads = threads;
    nextSendNanos = threads.clock().nanos();
  }

  /**
   * A request holds its connection until its last receipt, so long waits use them all up. The gap
   * therefore doubles with each eighth that is in use past the second.
   */
  static long gapNanos(double fullness, int lastAttempts) {
    return Math.max(
        GAP_NANOS << Math.max(0, (int) (8 * fullness) - 2),
        lastAttempts < BUSY_ATTEMPTS ? 0 : BUSY_GAP_NANOS);
  }

  void add(Attempt attempt) {
    waiting.add(attempt);
    waitingBytes += attempt.bytes().array().length;
    if (waiting.size() == Batch.DEPLOYMENTS_MAX || waitingBytes >= BATCH_BYTES_MAX) {
      sendWaiting();
    } else if (!isSendScheduled) {
      isSendScheduled = true;
      long delayNanos = nextSendNanos - threads.clock().nanos();
      threads.clock().schedule(threads.loop(), this::onSendDue, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void onSendDue() {
    isSendScheduled = false;
    if (!waiting.isEmpty()) {
      sendWaiting();
    }
  }

  private void sendWaiting() {
    List<Attempt> attempts = waiting;
    waiting = new ArrayList<>();
    waitingBytes = 0;
    nextSendNanos = threads.clock().nanos() + gapNanos(endpoint.fullness(), attempts.size());
    new Shipment(attempts, threads).sendTo(endpoint);
  }
}

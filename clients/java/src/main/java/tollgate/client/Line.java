package tollgate.client;

import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.client.http.Call;
import tollgate.client.http.Clock;
import tollgate.client.http.Endpoint;
import tollgate.client.http.Response;
import tollgate.client.http.Transport;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;
import tollgate.schema.Status;

/** The connections to one validator. Each kind of request has its own, so none starves another. */
final class Line {
  private static final int SUBMISSIONS_MAX = 1024;
  private static final int READS_MAX = 512;
  private static final int WAITS_MAX = 4096;
  private static final long TIMEOUT_MS = 10_000;
  private static final long SHARED_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Clock clock;
  private final Endpoint submissions;
  private final Endpoint reads;
  private final Endpoint waits;
  private final Semaphore roomToWait = new Semaphore(WAITS_MAX);
  private @Nullable CompletableFuture<Status> status;
  private long statusNanos;

  Line(Transport transport, URI api) {
    this.clock = transport.clock();
    this.submissions = transport.endpoint(api, SUBMISSIONS_MAX);
    this.reads = transport.endpoint(api, READS_MAX);
    this.waits = transport.endpoint(api, WAITS_MAX);
  }

  URI base() {
    return reads.base();
  }

  Endpoint submissions() {
    return submissions;
  }

  /** Thousands of reads may want the status, so it is asked for once for all within a second. */
  synchronized CompletableFuture<Status> lateStatus(Supplier<CompletableFuture<Status>> ask) {
    if (status == null || clock.nanos() - statusNanos > SHARED_NANOS) {
      statusNanos = clock.nanos();
      status = ask.get();
    }
    return status;
  }

  /** {@code waitMs} is how long the validator is asked to wait for something to say. */
  CompletableFuture<Response> read(Call call, long waitMs) {
    if (waitMs == 0) {
      return reads.fetch(call, TIMEOUT_MS);
    }
    if (!roomToWait.tryAcquire()) {
      String message = "this client has " + WAITS_MAX + " reads waiting at " + base();
      return CompletableFuture.failedFuture(new ApiException(new Problem(ErrorCode.BUSY, message)));
    }
    return waits.fetch(call, waitMs + TIMEOUT_MS).whenComplete((_, _) -> roomToWait.release());
  }
}

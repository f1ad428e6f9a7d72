package tollgate.client;

import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tollgate.client.http.Call;
import tollgate.client.http.Endpoint;
import tollgate.client.http.Response;
import tollgate.client.http.Transport;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.protocol.Handover;
import tollgate.schema.ErrorCode;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;

/** Follows a network's handovers. Its methods block, so the transport's loop must not call them. */
final class Epochs {
  /** Other answers wait for their checks meanwhile, so a false one must not cause this often. */
  private static final long CATCH_UP_MS = 1_000;

  private static final long REST_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long FOLLOW_MS = 5_000;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int CONNECTIONS_MAX = 4;

  private enum Heard {
    NO_ONE,
    NO_NEWS,
    NEWS
  }

  private final Transport transport;
  private final Map<URI, Endpoint> endpoints = new HashMap<>();
  private NetworkFile network;
  private @Nullable Committee committee;
  private long restUntilNanos = System.nanoTime();

  Epochs(NetworkFile network, Transport transport) {
    this.network = network;
    this.transport = transport;
  }

  /** The latest known. It is made on first use, since that loads native code. */
  synchronized Committee committee() {
    if (committee == null) {
      committee = network.newCommittee();
    }
    return committee;
  }

  /** For a certificate that does not hold: whether a later committee has come to light. */
  synchronized boolean catchUp() {
    if (System.nanoTime() - restUntilNanos < 0) {
      return false;
    }
    boolean hasNews = askAll(CATCH_UP_MS) == Heard.NEWS;
    restUntilNanos = System.nanoTime() + (hasNews ? 0 : REST_NANOS);
    return hasNews;
  }

  /** The network with every handover that any of its validators shows. */
  synchronized NetworkFile follow() {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(FOLLOW_MS);
    Heard heard = askAll(FOLLOW_MS);
    // At a handover, every validator's API is down for the same moment.
    while (heard == Heard.NO_ONE
        && !Thread.currentThread().isInterrupted()
        && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(RETRY_NANOS);
      heard = askAll(FOLLOW_MS);
    }
    if (heard == Heard.NO_ONE) {
      throw new ApiException(new Problem(ErrorCode.UNREACHABLE, "no validator shows handovers"));
    }
    while (heard == Heard.NEWS) {
      heard = askAll(FOLLOW_MS);
    }
    return network;
  }

  private Heard askAll(long timeoutMs) {
    BlockingQueue<Optional<Response>> answers = new LinkedBlockingQueue<>();
    List<NetworkFile.Seat> seats = network.validators();
    for (NetworkFile.Seat seat : seats) {
      endpoints
          .computeIfAbsent(seat.api(), api -> transport.endpoint(api, CONNECTIONS_MAX))
          .fetch(Call.get("/v1/handovers?afterEpoch=" + network.currentEpoch()), timeoutMs)
          .whenComplete(
              (response, _) -> answers.add(Optional.ofNullable(response).filter(Response::isOk)));
    }
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    Heard heard = Heard.NO_ONE;
    try {
      for (int i = 0; i < seats.size() && heard != Heard.NEWS; i++) {
        Optional<Response> answer =
            answers.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        if (answer != null && answer.isPresent()) {
          heard = take(answer.get()) ? Heard.NEWS : Heard.NO_NEWS;
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return heard;
  }

  private boolean take(Response response) {
    long known = network.currentEpoch();
    try {
      network = network.following(Handover.listFrom(response.body().array()));
    } catch (MalformedException _) {
      return false;
    }
    if (network.currentEpoch() == known) {
      return false;
    }
    committee = null;
    return true;
  }
}

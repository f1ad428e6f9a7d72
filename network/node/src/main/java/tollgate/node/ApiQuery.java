package tollgate.node;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import tollgate.client.http.Call;
import tollgate.client.http.Endpoint;
import tollgate.client.http.Response;
import tollgate.client.http.StaleConnectionException;
import tollgate.client.http.Transport;
import tollgate.schema.ErrorCode;
import tollgate.schema.JsonValue;

/**
 * Asks the API of a validator that no link reaches. The transport bounds each answer's bytes and
 * time, and nothing that it says is verified here.
 */
final class ApiQuery {
  private static final int STATUS_BYTES_MAX = 1 << 20;

  /** More than the callers together ask of one API at a time. */
  private static final int CONNECTIONS_MAX = 256;

  private static final Transport TRANSPORT = Transport.unpooled("queries");

  /** One for each API that a committee or the config has named. */
  private static final Map<URI, Endpoint> ENDPOINTS = new ConcurrentHashMap<>();

  /** Some requests to one API, and what is made of their answers. */
  interface Conversation<T> {
    T with(ApiQuery api) throws IOException;
  }

  private final Endpoint endpoint;
  private final long deadlineNanos;
  private final Duration silenceMax;

  ApiQuery(URI api, Duration timeMax) {
    this(api, timeMax, timeMax);
  }

  /** {@code timeMax} runs from now, for all of its requests together. */
  ApiQuery(URI api, Duration timeMax, Duration silenceMax) {
    this.endpoint = ENDPOINTS.computeIfAbsent(api, _ -> TRANSPORT.endpoint(api, CONNECTIONS_MAX));
    this.deadlineNanos = System.nanoTime() + timeMax.toNanos();
    this.silenceMax = silenceMax;
  }

  /** An answer that cannot be read fails as one that never came does. */
  <T> T hold(Conversation<T> conversation) throws IOException {
    try {
      return conversation.with(this);
    } catch (RuntimeException e) {
      throw new IOException("a bad answer: " + e, e);
    }
  }

  /** It comes with an error's code unless the validator has caught up. */
  JsonValue status() throws IOException {
    return JsonValue.parse(
        fetch(Call.get("/v1/status").forJson(), STATUS_BYTES_MAX).body().array());
  }

  /** The binary answer to a binary request. Throws at any error. */
  byte[] post(String path, byte[] request, int bytesMax) throws IOException {
    return bodyOf(fetch(Call.post(path, request), bytesMax));
  }

  /** The same, or none if the validator could not read the request. */
  Optional<byte[]> offer(String path, byte[] request, int bytesMax) throws IOException {
    Response response = fetch(Call.post(path, request), bytesMax);
    return response.status() == ErrorCode.BAD_REQUEST.httpStatus()
        ? Optional.empty()
        : Optional.of(bodyOf(response));
  }

  /** The binary answer, or none if the validator says that it lacks it. */
  Optional<byte[]> get(String path, int bytesMax) throws IOException {
    Response response = fetch(Call.get(path), bytesMax);
    int status = response.status();
    return status == ErrorCode.PRUNED.httpStatus() || status == ErrorCode.UNKNOWN.httpStatus()
        ? Optional.empty()
        : Optional.of(bodyOf(response));
  }

  private Response fetch(Call call, int bytesMax) throws IOException {
    long leftMs = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
    if (leftMs <= 0) {
      throw new IOException(new TimeoutException("its answers took too long"));
    }
    try {
      return endpoint.fetch(call.within(bytesMax, silenceMax.toMillis()), leftMs).get();
    } catch (ExecutionException e) {
      // Every query may be repeated, and each such failure uses up one kept connection.
      if (e.getCause() instanceof StaleConnectionException) {
        return fetch(call, bytesMax);
      }
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private static byte[] bodyOf(Response response) throws IOException {
    if (!response.isOk()) {
      throw new IOException("it answered with HTTP status " + response.status());
    }
    return response.body().array();
  }
}

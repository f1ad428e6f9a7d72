package tollgate.node;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import tollgate.schema.BaseUrl;
import tollgate.schema.JsonValue;
import tollgate.schema.MediaType;

/** Asks the API of a validator that no link reaches. Nothing that it says is verified here. */
final class ApiQuery {
  private static final int STATUS_BYTES_MAX = 1 << 20;

  private final URI api;
  private final Optional<String> authorization;
  private final int silenceMsMax;

  ApiQuery(URI api, Duration silenceMax) {
    this.api = BaseUrl.of(api);
    this.authorization = BaseUrl.authorization(api);
    this.silenceMsMax = Math.toIntExact(silenceMax.toMillis());
  }

  /**
   * A connection's timeouts are for each read, so a liar could drip its answer for ever. What ends
   * that is interrupting a virtual thread, which closes its socket.
   */
  static <T> T within(Duration timeMax, Callable<T> queries) throws IOException {
    FutureTask<T> answer = new FutureTask<>(queries);
    Thread.ofVirtual().start(answer);
    try {
      return answer.get(timeMax.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException | InterruptedException e) {
      throw new IOException("no answer: " + e, e);
    } finally {
      answer.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  /** It comes with an error's code unless the validator has caught up. */
  JsonValue status() throws IOException {
    HttpURLConnection http = open("/v1/status", MediaType.JSON);
    boolean isError = http.getResponseCode() >= HttpURLConnection.HTTP_BAD_REQUEST;
    try (InputStream body = isError ? http.getErrorStream() : http.getInputStream()) {
      return JsonValue.parse(body == null ? new byte[0] : body.readNBytes(STATUS_BYTES_MAX));
    }
  }

  private HttpURLConnection open(String path, String mediaType) throws IOException {
    var http = (HttpURLConnection) URI.create(api + path).toURL().openConnection();
    http.setInstanceFollowRedirects(false);
    http.setConnectTimeout(silenceMsMax);
    http.setReadTimeout(silenceMsMax);
    http.setRequestProperty("Accept", mediaType);
    authorization.ifPresent(it -> http.setRequestProperty("Authorization", it));
    return http;
  }

  /** The binary answer to a binary request. Throws at any error. */
  byte[] post(String path, byte[] request, int bytesMax) throws IOException {
    HttpURLConnection http = open(path, MediaType.BINARY);
    http.setRequestProperty("Content-Type", MediaType.BINARY);
    http.setDoOutput(true);
    try (OutputStream body = http.getOutputStream()) {
      body.write(request);
    }
    try (InputStream body = http.getInputStream()) {
      return body.readNBytes(bytesMax);
    }
  }

  /** The binary answer, or none if the validator says that it lacks it. */
  Optional<byte[]> get(String path, int bytesMax) throws IOException {
    HttpURLConnection http = open(path, MediaType.BINARY);
    int code = http.getResponseCode();
    if (code == HttpURLConnection.HTTP_GONE || code == HttpURLConnection.HTTP_NOT_FOUND) {
      http.disconnect();
      return Optional.empty();
    }
    try (InputStream body = http.getInputStream()) {
      return Optional.of(body.readNBytes(bytesMax));
    }
  }
}

package tollgate.node;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLConnection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import tollgate.protocol.Handover;
import tollgate.schema.MediaType;

/** Asks another validator's API for its handovers. They are not yet verified. */
final class HandoverQuery {
  private static final int SILENCE_MS_MAX = 2_000;
  private static final int ANSWER_BYTES_MAX = 8 << 20;

  private HandoverQuery() {}

  /**
   * A connection's timeouts are for each read, so a liar could drip its answer for ever. What ends
   * that is interrupting a virtual thread, which closes its socket.
   */
  static List<Handover> ask(URI api, long afterEpoch, Duration timeMax) throws IOException {
    FutureTask<List<Handover>> answer = new FutureTask<>(() -> fetch(api, afterEpoch));
    Thread.ofVirtual().start(answer);
    try {
      return answer.get(timeMax.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException | InterruptedException e) {
      throw new IOException(api + " gave no handovers: " + e, e);
    } finally {
      answer.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  private static List<Handover> fetch(URI api, long afterEpoch) throws IOException {
    URLConnection connection =
        URI.create(api + "/v1/handovers?afterEpoch=" + afterEpoch).toURL().openConnection();
    if (connection instanceof HttpURLConnection http) {
      http.setInstanceFollowRedirects(false);
    }
    connection.setConnectTimeout(SILENCE_MS_MAX);
    connection.setReadTimeout(SILENCE_MS_MAX);
    connection.setRequestProperty("Accept", MediaType.BINARY);
    try (InputStream body = connection.getInputStream()) {
      return Handover.listFrom(body.readNBytes(ANSWER_BYTES_MAX));
    }
  }
}

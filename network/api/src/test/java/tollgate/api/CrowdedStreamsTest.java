package tollgate.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tollgate.api.http.Limits;

@Timeout(120)
class CrowdedStreamsTest {
  /** Streams that are behind get ten searches a second. */
  private static final Limits SCARCE =
      new Limits(8192, 8192, 512 << 10, 24 << 20, 20_000, 90_000, 2, 1, 40);

  @Test
  void aStreamThatWaitsTooLongForTheDiskIsEndedAndToldWhy() throws Exception {
    try (LoneValidator validator = new LoneValidator(Optional.empty(), SCARCE)) {
      validator.start();
      String request =
          "GET /v1/purses/%s/events HTTP/1.1\r\nLast-Event-ID: 0.0\r\n\r\n"
              .formatted(Calls.purse(1));
      List<Socket> streams = new ArrayList<>();
      for (int i = 0; i < 100; i++) {
        streams.add(new Socket(InetAddress.getLoopbackAddress(), validator.port()));
        streams.getLast().getOutputStream().write(request.getBytes(UTF_8));
      }

      // Some of the oldest and of the newest are served.
      List<String> firstLines = new ArrayList<>();
      for (Socket stream : streams) {
        stream.setSoTimeout(60_000);
        var text = new BufferedReader(new InputStreamReader(stream.getInputStream(), UTF_8));
        firstLines.add(
            text.lines().filter(line -> line.matches("(id)?: .*")).findFirst().orElseThrow());
      }
      assertThat(firstLines)
          .filteredOn(line -> line.contains("from the same cursor elsewhere"))
          .hasSizeGreaterThanOrEqualTo(10);
      for (Socket stream : streams) {
        stream.close();
      }
    }
  }
}

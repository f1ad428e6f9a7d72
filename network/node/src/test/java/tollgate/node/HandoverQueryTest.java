package tollgate.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandoverQueryTest {
  private static final int DRIPS_MAX = 3_000;

  @ParameterizedTest
  @ValueSource(strings = {"Header-With-No-End: ", "Content-Length: 4000000\r\n\r\n"})
  void anAnswerThatDripsIsGivenUpAndItsConnectionClosed(String start) throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      AtomicBoolean hasCaller = new AtomicBoolean();
      FutureTask<Boolean> wasHungUpOn = new FutureTask<>(() -> drip(server, start, hasCaller));
      Thread.ofPlatform().daemon().start(wasHungUpOn);
      URI api = URI.create("http://127.0.0.1:" + server.getLocalPort());

      // A cold JVM can spend all of that time before it connects.
      while (!hasCaller.get() && !wasHungUpOn.isDone()) {
        assertThatThrownBy(() -> HandoverQuery.ask(api, 0, Duration.ofMillis(1_500)))
            .isInstanceOf(IOException.class)
            .hasCauseInstanceOf(TimeoutException.class);
      }
      assertThat(wasHungUpOn.get()).isTrue();
    }
  }

  private static boolean drip(ServerSocket server, String start, AtomicBoolean hasCaller)
      throws Exception {
    server.setSoTimeout(30_000);
    try (Socket client = server.accept()) {
      hasCaller.set(true);
      try {
        client.getOutputStream().write(("HTTP/1.1 200 OK\r\n" + start).getBytes(US_ASCII));
        for (int i = 0; i < DRIPS_MAX; i++) {
          client.getOutputStream().write('x');
          Thread.sleep(10);
        }
        return false;
      } catch (IOException closed) {
        return true;
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n|X: PAD\r\n",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n|1;x=PAD\r\na\r\n",
        "HTTP/1.1 503 Busy\r\n\r\n|PAD",
        "|HTTP/1.1 103 Early Hints\r\nX: PAD\r\n\r\n"
      })
  void anAnswerOfEndlessPaddingIsCutOff(String script) throws Exception {
    String[] parts = script.replace("PAD", "x".repeat(1_000)).split("\\|", -1);
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      URI api = URI.create("http://127.0.0.1:" + server.getLocalPort());
      var asked = new FutureTask<>(() -> HandoverQuery.ask(api, 0, Duration.ofMinutes(5)));
      Thread.ofPlatform().daemon().start(asked);
      try (Socket client = server.accept()) {
        assertThat(client.getInputStream().read()).isEqualTo('G');
        client.getOutputStream().write(parts[0].getBytes(US_ASCII));
        assertThatThrownBy(
                () -> {
                  for (int i = 0; i < 24_000; i++) {
                    client.getOutputStream().write(parts[1].getBytes(US_ASCII));
                  }
                })
            .isInstanceOf(IOException.class);
      }
      assertThatThrownBy(asked::get).hasCauseInstanceOf(IOException.class);
    }
  }
}

package tollgate.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.codec.Hash;

@Timeout(300)
class StrangersTest {
  @TempDir Path folder;

  static long directBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("direct"))
        .mapToLong(BufferPoolMXBean::getMemoryUsed)
        .sum();
  }

  @Test
  void theEndOfTlsIsTheEndOfItsSocket() throws Exception {
    try (Gateway api = new Gateway(true, folder);
        Socket bare = api.connectBare()) {
      api.secure(bare, false).shutdownOutput();
      byte[] record = new byte[5 + 0x4000];
      System.arraycopy(new byte[] {23, 3, 3, 0x40, 0}, 0, record, 0, 5);
      assertThatIOException()
          .isThrownBy(
              () -> {
                for (int i = 0; i < 2_000; i++) {
                  bare.getOutputStream().write(record);
                }
              });
    }
  }

  @Test
  void aPipelinedRequestPinsOnlyItsOwnBuffer() throws Exception {
    String requests =
        "GET /v1/deployments/%s?waitMs=60000 HTTP/1.1\r\nX: %s\r\n\r\n"
                .formatted(Hash.ZERO, "x".repeat(2_000))
            + "POST /v1/deployments HTTP/1.1\r\nContent-Length: 10000\r\n\r\n"
            + " ".repeat(10_000);
    List<Socket> kept = new ArrayList<>();
    try (Gateway api = new Gateway(false, folder)) {
      api.validator.start();
      long before = directBytes();
      while (kept.size() < 620) {
        List<Socket> group = new ArrayList<>();
        while (group.size() < (kept.size() < 544 ? 1 : 32)) {
          group.add(api.connect());
          group.getLast().setSoLinger(true, 0);
          // Those that are not kept do not wait, so their leaving is noticed.
          String text = group.size() == 1 ? requests : requests.replace("=60000", "=00020");
          group.getLast().getOutputStream().write(text.getBytes(US_ASCII));
        }
        get(api, "/v1/health");
        kept.add(group.removeFirst());
        closeAll(group);
      }
      assertThat(directBytes() - before).isLessThan(32 << 20);
    } finally {
      closeAll(kept);
    }
  }

  @Test
  void theNetworkIsDescribedWithoutItsPasswords() throws Exception {
    try (Gateway api = new Gateway(false, folder)) {
      assertThat(get(api, "/v1/network")).contains("\"http://x\"").doesNotContain("sesame");
    }
  }

  private static void closeAll(List<Socket> sockets) throws IOException {
    for (Socket each : sockets) {
      each.close();
    }
  }

  static String get(Gateway api, String path) throws IOException {
    try (Socket socket = api.connect()) {
      socket.getOutputStream().write(("GET " + path + " HTTP/1.0\r\n\r\n").getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
  }
}

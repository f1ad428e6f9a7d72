package tollgate.client.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tollgate.codec.Bytes;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EndpointTest {
  private static final long TIMEOUT_MS = 600_000;

  private final CompletableFuture<Boolean> over = new CompletableFuture<>();

  /** No name is really looked up. The dead one takes until the test is over. */
  private final Transport transport =
      new Transport(
          "test",
          Optional.empty(),
          Transport.IDLE_MS_MAX,
          Clock.SYSTEM,
          host -> {
            if (host.equals("dead.invalid") && over.join()) {
              throw new UnknownHostException(host);
            }
            InetAddress live = InetAddress.getLoopbackAddress();
            return host.equals("second.invalid")
                ? new InetAddress[] {InetAddress.ofLiteral("127.0.0.9"), live}
                : new InetAddress[] {live};
          });

  private HttpServer server;

  @BeforeEach
  void serve() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          if (exchange.getRequestURI().getPath().equals("/endless")) {
            exchange.getResponseBody().write(new byte[Link.RESPONSE_BYTES_MAX - 1]);
            exchange.getResponseBody().flush();
            over.join();
          }
          exchange.close();
        });
    server.start();
  }

  @AfterEach
  void close() {
    over.complete(true);
    transport.close();
    server.stop(0);
  }

  @Test
  void aNamesSecondAddressIsTried() {
    assertThat(fetch(endpoint("second.invalid", 1), "/").join().isOk()).isTrue();
  }

  @Test
  void aPasswordGoesInItsOwnHeader() {
    CompletableFuture<Headers> sent = new CompletableFuture<>();
    server.createContext(
        "/private",
        exchange -> {
          sent.complete(exchange.getRequestHeaders());
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    fetch(endpoint("ops:se%40same@alive.invalid", 1), "/private").join();
    assertThat(sent.join().getFirst("Authorization")).isEqualTo("Basic b3BzOnNlQHNhbWU=");
    assertThat(sent.join().getFirst("Host")).startsWith("alive.invalid:");
  }

  @Test
  void aNameThatDoesNotResolveHoldsUpNoOther() {
    CompletableFuture<Response> stuck = fetch(endpoint("dead.invalid", 1), "/");
    assertThat(fetch(endpoint("alive.invalid", 1), "/").join().isOk()).isTrue();
    assertThat(stuck).isNotDone();
  }

  @Test
  void callsWaitTheirTurnForAConnection() {
    Endpoint endpoint = endpoint("alive.invalid", 2);
    List<CompletableFuture<Response>> burst =
        Stream.generate(() -> fetch(endpoint, "/")).limit(50).toList();
    assertThat(burst).allMatch(each -> each.join().isOk());
  }

  @Test
  void oneServersUnfinishedAnswersAreBoundedTogether() {
    Endpoint endpoint = endpoint("alive.invalid", 2);
    CompletableFuture<Response> one = fetch(endpoint, "/endless");
    CompletableFuture<Response> other = fetch(endpoint, "/endless");
    Throwable first = CompletableFuture.anyOf(one, other).handle((_, thrown) -> thrown).join();
    assertThat(first).hasMessageContaining("too much memory");
    assertThat(fetch(endpoint, "/").join().isOk()).isTrue();
  }

  @Test
  void aFinalSlashOfTheBaseChangesNoPath() {
    server.createContext(
        "/a/teapot",
        exchange -> {
          exchange.sendResponseHeaders(418, -1);
          exchange.close();
        });
    URI base = URI.create("http://alive.invalid:" + server.getAddress().getPort() + "/a/");
    assertThat(fetch(transport.endpoint(base, 1), "/teapot").join().status()).isEqualTo(418);
  }

  @Test
  void anInterimResponseIsNotTheAnswer() throws IOException {
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      URI base = URI.create("http://alive.invalid:" + proxy.getLocalPort());
      CompletableFuture<Response> asked = fetch(transport.endpoint(base, 1), "/");
      try (Socket client = proxy.accept()) {
        assertThat(client.getInputStream().read()).isEqualTo('G');
        String both =
            "HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";
        client.getOutputStream().write(Bytes.ofText(both).array());
        assertThat(asked.join()).isEqualTo(new Response(200, Bytes.ofText("ok")));
      }
    }
  }

  private Endpoint endpoint(String host, int connectionsMax) {
    URI base = URI.create("http://" + host + ":" + server.getAddress().getPort());
    return transport.endpoint(base, connectionsMax);
  }

  private static CompletableFuture<Response> fetch(Endpoint endpoint, String path) {
    return endpoint.fetch(Call.get(path), TIMEOUT_MS);
  }
}

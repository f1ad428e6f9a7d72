package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.client.Options;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.launch.Devnet;
import tollgate.protocol.Name;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.NetworkFile;
import tollgate.schema.NetworkFile.Seat;
import tollgate.schema.Problem;
import tollgate.schema.Shapes;

class OldNameTest {
  private static final Hash TRUE_PIN = Hash.ofText("true");

  @Test
  void aValidatorThatHasPrunedThePublisherIsNeitherADeadEndNorBelieved(@TempDir Path folder)
      throws Exception {
    Devnet devnet = Devnet.openOrCreate(folder, new Devnet.Shape(4, 8, false));
    List<HttpServer> servers = new ArrayList<>();
    List<Seat> seats = new ArrayList<>();
    try {
      devnet.up(_ -> {});
      NetworkFile network = devnet.network();
      for (Seat seat : network.validators()) {
        Hash pin = seats.isEmpty() ? Hash.ofText("false") : TRUE_PIN;
        HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> answer(exchange, pin, seat.api()));
        server.start();
        servers.add(server);
        URI api = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        seats.add(new Seat(seat.member(), seat.peer(), api));
      }
      try (Session session =
          new Session(network.withValidators(seats), Options.DEFAULT.withOnly(List.of(0)))) {
        assertThat(session.published(new Name(Hash.ofText("seller"), "bid")).deployment())
            .isEqualTo(TRUE_PIN);
      }
    } finally {
      servers.forEach(server -> server.stop(0));
      devnet.down();
    }
  }

  /** Passes on all but the name and its publisher's receipt. */
  private static void answer(HttpExchange exchange, Hash pin, URI real) throws IOException {
    String path = exchange.getRequestURI().getPath();
    int status = 200;
    byte[] body;
    if (path.startsWith("/v1/names")) {
      Encoder type = new Encoder();
      ChannelType.PLAIN.write(type);
      body = Json.toBytes(Json.object("deployment", pin, "type", Shapes.base64(type.toArray())));
    } else if (path.startsWith("/v1/deployments")) {
      status = 404;
      body = Json.toBytes(new Problem(ErrorCode.UNKNOWN, Problem.MAYBE_PRUNED, "old").toJson());
    } else {
      URLConnection passed = real.resolve(exchange.getRequestURI()).toURL().openConnection();
      passed.setRequestProperty("Accept", exchange.getRequestHeaders().getFirst("Accept"));
      try (InputStream in = passed.getInputStream()) {
        body = in.readAllBytes();
      }
    }
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}

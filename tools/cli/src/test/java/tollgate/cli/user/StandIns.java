package tollgate.cli.user;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tollgate.schema.Json;
import tollgate.schema.NetworkFile;
import tollgate.schema.NetworkFile.Seat;
import tollgate.schema.Problem;

/** A server in front of each real validator. It passes on what it does not answer. */
final class StandIns implements AutoCloseable {
  interface Answers {
    Optional<Reply> to(int validator, String path);
  }

  /** Bytes are sent as they are. */
  record Reply(int status, Object json) {
    static Reply of(Problem problem) {
      return new Reply(problem.code().httpStatus(), problem.toJson());
    }
  }

  /** The real one, at the addresses of the stand-ins. */
  final NetworkFile network;

  private final List<HttpServer> servers = new ArrayList<>();

  StandIns(NetworkFile real, Answers answers) throws IOException {
    List<Seat> seats = new ArrayList<>();
    for (Seat seat : real.validators()) {
      int index = seats.size();
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext(
          "/",
          exchange -> {
            Reply own = answers.to(index, exchange.getRequestURI().getPath()).orElse(null);
            if (own == null) {
              passOn(exchange, seat.api());
            } else {
              reply(
                  exchange,
                  own.status(),
                  own.json() instanceof byte[] binary ? binary : Json.toBytes(own.json()));
            }
          });
      server.start();
      servers.add(server);
      URI api = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      seats.add(new Seat(seat.member(), seat.peer(), api));
    }
    network = real.withValidators(seats);
  }

  @Override
  public void close() {
    servers.forEach(server -> server.stop(0));
  }

  private static void passOn(HttpExchange exchange, URI real) throws IOException {
    var passed =
        (HttpURLConnection) real.resolve(exchange.getRequestURI()).toURL().openConnection();
    for (String header : List.of("Accept", "Content-Type")) {
      exchange
          .getRequestHeaders()
          .getOrDefault(header, List.of())
          .forEach(value -> passed.addRequestProperty(header, value));
    }
    if (exchange.getRequestMethod().equals("POST")) {
      passed.setDoOutput(true);
      exchange.getRequestBody().transferTo(passed.getOutputStream());
    }
    int status = passed.getResponseCode();
    try (InputStream in = status < 400 ? passed.getInputStream() : passed.getErrorStream()) {
      reply(exchange, status, in.readAllBytes());
    }
  }

  private static void reply(HttpExchange exchange, int status, byte[] body) throws IOException {
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}

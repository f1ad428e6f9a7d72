package tollgate.cli.network;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.cli.network.DevnetCommandTest.ok;

import com.sun.net.httpserver.HttpServer;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.launch.Devnet;
import tollgate.protocol.Handover;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.MediaType;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;

class MissedHandoverTest {
  @TempDir Path dir;

  @Test
  void aValidatorThatReachesNoApiHearsOfAHandoverAtThePeerPort() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(4, 8, false));
    try (ServerSocket deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      devnet.up(_ -> {});
      devnet.validator(0).kill();
      String walledOff = Files.readString(dir.resolve(NetworkFile.NAME));
      for (int peer = 1; peer < 4; peer++) {
        String api = devnet.validator(peer).api().toString();
        walledOff = walledOff.replace(api, "http://127.0.0.1:" + deaf.getLocalPort());
      }
      Files.writeString(dir.resolve("walled-off.json"), walledOff);
      Path config = devnet.validator(0).configFile();
      Files.writeString(
          config, Files.readString(config).replace(NetworkFile.NAME, "walled-off.json"));

      removeTheLast(devnet);
      bringBackTheFirst();
    } finally {
      devnet.down();
    }
  }

  @Test
  void aMemberMovesOnThoughItWouldRunEveryCutAsAFollower() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(4, 8, false));
    try {
      devnet.up(_ -> {});
      devnet.validator(0).kill();
      Path file = devnet.validator(0).configFile();
      String following =
          """
          {"follow": {"everyCut": true}, "apiListen": "%s","""
              .formatted(devnet.validator(0).api().getAuthority());
      Files.writeString(file, following + Files.readString(file).substring(1));
      Path usersFile = Files.copy(dir.resolve(NetworkFile.NAME), dir.resolve("users.json"));
      String ownRoutes = Files.readString(usersFile).replace("//127.0.0.1:", "//localhost:");
      Path routed = Files.writeString(dir.resolve("routed.json"), ownRoutes);

      removeTheLast(devnet);
      bringBackTheFirst();

      // A command that has met the handover keeps it, so the retired keys cannot deceive the next.
      ok("transfer", 1, "--from", "dev:0", "--to", "dev:1", "--network", usersFile);
      assertThat(NetworkFile.read(usersFile).handovers()).hasSize(1);

      // But not at the price of its user's own routes.
      ok("transfer", 1, "--from", "dev:0", "--to", "dev:1", "--network", routed);
      assertThat(routed).hasContent(ownRoutes);
    } finally {
      devnet.down();
    }
  }

  @Test
  void aDamagedRecordOfHandoversIsMended() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(4, 8, false));
    try {
      devnet.up(_ -> {});
      devnet.validator(0).kill();
      removeTheLast(devnet);
      bringBackTheFirst();
      Path file = devnet.validator(0).folder().resolve("data/handovers.json");
      String whole = Files.readString(file);

      for (String damaged : List.of(whole.replace("127.0.0.1", "127.0.0.3"), whole.substring(9))) {
        devnet.kill(Set.of(0));
        Files.writeString(file, damaged);
        bringBackTheFirst();
        assertThat(file).hasContent(whole);
      }
    } finally {
      devnet.down();
    }
  }

  private void removeTheLast(Devnet devnet) throws Exception {
    Path change = dir.resolve("change.json");
    ok("committee", "propose", "--network", dir, "--remove", 3, "--out", change);
    for (int peer = 1; peer < 4; peer++) {
      Path key = devnet.validator(peer).folder().resolve("validator.key");
      ok("committee", "approve", change, "--network", dir, "--key", key);
    }
    ok("committee", "submit", change, "--network", dir);
    devnet.validator(3).kill();
  }

  private void bringBackTheFirst() throws Exception {
    Devnet next = Devnet.open(dir);
    next.start(0);
    next.fleet().awaitReady(Duration.ofMinutes(2), _ -> {});
  }

  /** A stand-in for the API shows the handover only once it has refused the change as too late. */
  @Test
  void aChangeThatTakesEffectWhileItIsBeingSubmittedHasNotFailed() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(1, 8, false));
    String founding = Files.readString(dir.resolve(NetworkFile.NAME));
    Path change = dir.resolve("change.json");
    Path card = dir.resolve("joiner/card.json");
    byte[] status;
    try {
      devnet.up(_ -> {});
      URI real = NetworkFile.read(dir).validators().getFirst().api();
      try (InputStream in = real.resolve("/v1/status").toURL().openStream()) {
        status = in.readAllBytes();
      }
      int port = FoundingCommandsTest.freePortPair();
      ok(
          "validator-key",
          "--dir",
          dir.resolve("joiner"),
          "--region",
          "local",
          "--peer",
          "127.0.0.1:" + port,
          "--api",
          "http://127.0.0.1:" + (port + 1));
      ok("committee", "propose", "--network", dir, "--add", card, "--out", change);
      Path key = devnet.validator(0).folder().resolve("validator.key");
      ok("committee", "approve", change, "--network", dir, "--key", key);
      ok("committee", "submit", change, "--network", dir);
    } finally {
      devnet.down();
    }
    List<Handover> all = NetworkFile.read(dir).handovers();
    AtomicBoolean hasEnded = new AtomicBoolean();
    HttpServer api =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    api.createContext(
        "/",
        exchange -> {
          boolean isChange = exchange.getRequestMethod().equals("POST");
          hasEnded.compareAndSet(false, isChange);
          byte[] body =
              isChange
                  ? Json.toBytes(new Problem(ErrorCode.BAD_REQUEST, "too late").toJson())
                  : Handover.toBytes(hasEnded.get() ? all : List.of());
          exchange
              .getResponseHeaders()
              .add("Content-Type", isChange ? MediaType.JSON : MediaType.BINARY);
          exchange.sendResponseHeaders(isChange ? 400 : 200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    api.createContext(
        "/v1/status",
        exchange -> {
          exchange.getResponseHeaders().add("Content-Type", MediaType.JSON);
          exchange.sendResponseHeaders(200, status.length);
          exchange.getResponseBody().write(status);
          exchange.close();
        });
    api.createContext(
        "/v1/network",
        exchange -> {
          exchange.getResponseHeaders().add("Content-Type", MediaType.JSON);
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(founding.getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    api.start();
    try {
      String real = devnet.validator(0).api().toString();
      String standIn = founding.replace(real, "http://127.0.0.1:" + api.getAddress().getPort());
      ok(
          "committee",
          "submit",
          change,
          "--network",
          Files.writeString(dir.resolve("old.json"), standIn));
    } finally {
      api.stop(0);
    }
  }
}

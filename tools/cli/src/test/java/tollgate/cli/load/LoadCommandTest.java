package tollgate.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.launch.Devnet;
import tollgate.schema.JsonValue;

/** Several runs on one network of real processes, one of whose four validators is down. */
class LoadCommandTest {
  @TempDir static Path dir;
  private static Devnet devnet;

  @BeforeAll
  static void start() throws Exception {
    devnet = Devnet.openOrCreate(dir.resolve("net"), new Devnet.Shape(4, 400, false));
    devnet.up(_ -> {});
    devnet.validator(3).kill();
  }

  @AfterAll
  static void stop() throws Exception {
    devnet.down();
  }

  @Test
  void aRunFailsOverAndAuditsCleanlyUnlessItsRecordIsChanged() throws IOException {
    JsonValue report =
        load("run", "--warm-up 1 --then 60:1 --hostile 40 --hostile-bytes-max 2048").json();
    assertThat(report.get("sent").nat()).isEqualTo(30 * 3 + 60);
    assertThat(report.get("unserved").nat()).isZero();
    assertThat(report.get("warmUp").get("sent").nat()).isEqualTo(30);
    assertThat(report.get("hostile").get("offered").nat()).isEqualTo(40 * 5);

    JsonValue clean = audit(0, "run");
    assertThat(clean.get("unreachable").list(one -> one.get("validator").nat()))
        .containsExactly(3L);
    assertThat(clean.get("checked").get("answers").nat()).isEqualTo(180);

    String record = Files.readString(dir.resolve("run"));
    Files.writeString(
        dir.resolve("changed"),
        record.replaceFirst("\"height\":(\\d+),\"digest", "\"height\":0,\"digest"));
    assertThat(audit(1, "changed").get("violations").list(one -> one.get("promise").text()))
        .containsOnly("saved");
  }

  @Test
  void partsAreAuditedAloneOrTogether() {
    String start = " --start-at " + (System.currentTimeMillis() / 1000 + 4);
    var first = CompletableFuture.supplyAsync(() -> load("first", "--part 1/2" + start));
    assertThat(load("second", "--part 2/2" + start).json().get("sent").nat()).isEqualTo(45);
    assertThat(first.join().exitCode()).isZero();

    audit(0, "second");
    assertThat(audit(0, "first", "second").get("load").get("sent").nat()).isEqualTo(90);
  }

  @Test
  void anAuditThatLeavesSomethingOutFails() throws IOException {
    load("planned", "--warm-up 0");
    String record = Files.readString(dir.resolve("planned"));
    Files.writeString(
        dir.resolve("short"),
        record.replaceFirst("\\{\"line\":\"Sent\".*\n(.*\"sent\":)90", "$189"));

    JsonValue result = audit(1, "short");

    assertThat(result.get("violationCount").nat()).isZero();
  }

  @Test
  void aValidatorThatReportsAForkIsAViolation() throws IOException {
    load("forked", "--warm-up 0");
    byte[] status;
    try (InputStream in = devnet.validator(0).api().resolve("/v1/status").toURL().openStream()) {
      status =
          new String(in.readAllBytes(), UTF_8)
              .replace(":\"ready\"", ":\"forked\"")
              .replaceFirst("\"height\":\\d+", "\"height\":0")
              .getBytes(UTF_8);
    }
    var address =
        new InetSocketAddress(
            InetAddress.getLoopbackAddress(), devnet.validator(3).api().getPort());
    HttpServer standIn =
        HttpServer.create(
            address,
            0,
            "/",
            exchange -> {
              try (exchange) {
                exchange.getResponseHeaders().add("Content-Type", "application/json");
                exchange.sendResponseHeaders(503, status.length);
                exchange.getResponseBody().write(status);
              }
            });
    standIn.start();
    try {
      assertThat(audit(1, "forked").get("violations").list(one -> one.get("promise").text()))
          .containsOnly("state-agrees");
    } finally {
      standIn.stop(0);
    }
  }

  @Test
  void badCallsSendNothing() {
    for (String options :
        List.of(
            "--part 1/2",
            "--part 0/2",
            "--region mars",
            "--start-at 5",
            "--then fast",
            "--warm-up -1",
            "--ramp -1",
            "--hostile 5 --hostile-at 4",
            "--hostile 5 --hostile-kinds rude",
            "--hostile 5 --hostile-bytes-max 65537")) {
      assertThat(load("never", options).exitCode()).as(options).isEqualTo(2);
    }
    assertThat(dir.resolve("never")).doesNotExist();
  }

  private static Call load(String record, String options) {
    return call(
        "load", Stream.of(("--rate 30 --seconds 3 --seed 1 " + options).split(" ")), record);
  }

  private static JsonValue audit(int exitCode, String... records) {
    Call audit = call("audit", Stream.empty(), records);
    assertThat(audit.exitCode()).as(audit.out()).isEqualTo(exitCode);
    return audit.json();
  }

  private static Call call(String command, Stream<String> options, String... records) {
    return Call.of(
        Stream.of(
                Stream.of(command, "--json", "--dir", dir.resolve("net")),
                options,
                Stream.of(records).map(record -> "--history=" + dir.resolve(record)))
            .flatMap(words -> words)
            .toArray());
  }
}

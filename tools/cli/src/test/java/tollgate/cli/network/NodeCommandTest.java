package tollgate.cli.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.cli.Call;
import tollgate.cli.Main;
import tollgate.client.http.Transport;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;

/** One validator in a process of its own, set up as an operator would. */
@Timeout(180)
class NodeCommandTest {
  @TempDir Path dir;
  @TempDir Path temporary;

  @Test
  void itServesOnlyTlsWhenToldToAndLeavesNoTemporaryFilesWhenKilled() throws Exception {
    int port = FoundingCommandsTest.freePortPair();
    String api = "localhost:" + (port + 1);
    Path config = found("localhost:" + port, "https://" + api);
    Optional<Path> authority = Optional.of(turnTlsOn(config));
    Process node = start(config);
    try {
      while (!isReady("https://" + api, authority)) {
        assertThat(node.isAlive()).as(Files.readString(dir.resolve("log"))).isTrue();
        Thread.sleep(100);
      }
      assertThat(isReady("https://" + api, Optional.empty())).isFalse();
      assertThat(isReady("http://" + api, authority)).isFalse();
    } finally {
      node.destroyForcibly().waitFor();
    }
    assertThat(temporary).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"has no rules 3", "has no snapshot under them", "cannot listen"})
  void aRefusedStartLeavesAnEarlierReleasesFolderAsItWas(String trouble) throws Exception {
    int port = FoundingCommandsTest.freePortPair();
    Path config = found("localhost:" + port, "http://localhost:" + (port + 1));
    Path network = config.resolveSibling("network.json");
    if (trouble.startsWith("has no")) {
      String rules = trouble.endsWith("3") ? "\"rules2FromMs\": 0" : "\"rules3FromMs\": 1";
      Files.writeString(
          network, Files.readString(network).replaceFirst("\"firstRules\" *: *\\d+", rules));
    }
    NodeFiles files = NodeFiles.read(NodeConfig.read(config));
    Path data = files.config().data();
    try (Stream<Path> all = Files.list(data)) {
      Files.move(
          all.filter(it -> it.toString().contains("owner-v2")).findAny().orElseThrow(),
          data.resolve("owner-v1-" + files.network().fingerprint() + "-" + files.key().identity()));
    }
    List<String> before = listing(data);

    try (ServerSocket _ = new ServerSocket(port + 1)) {
      assertThat(start(config).waitFor()).isOne();
    }

    assertThat(listing(data)).isEqualTo(before);
    assertThat(dir.resolve("log"))
        .content()
        .contains(trouble.startsWith("has no") ? "0.3.0" : "in use");
  }

  @Test
  void oneIsStillSeenToBeReadyOnceItsCertificateIsRenewedOnDisk() throws Exception {
    Path host = FollowCommandTest.newHost(dir);
    Path logs = dir.resolve("logs");
    Path config = logs.resolve("validator-0/config.json");
    Object[] start = {
      "host",
      "start",
      "--dir=" + host,
      "--logs=" + logs,
      "--data=" + dir.resolve("data"),
      "--listen=127.0.0.1",
      "--ready"
    };
    Object[] stop = {"host", "stop", "--dir", host, "--logs", logs};
    try {
      succeed(start);
      succeed(stop);
      turnTlsOn(config);
      succeed(start);

      issueCertificate(config);

      assertThat(Call.of("host", "status", "--dir", host, "--logs", logs).out()).contains(" ready");
    } finally {
      succeed(stop);
    }
  }

  private static List<String> listing(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(Files::isRegularFile)
          .map(Path::toFile)
          .map(it -> it + " " + it.length() + " " + it.lastModified())
          .sorted()
          .toList();
    }
  }

  private Path found(String peer, String api) throws IOException {
    Path sheet =
        Files.writeString(dir.resolve("b.csv"), "purse,balance\n" + "ab".repeat(32) + ",1");
    Path own = dir.resolve("own");
    succeed("validator-key", "--dir", own, "--region", "here", "--peer", peer, "--api", api);
    succeed("genesis", "--accept-hex", "--balances", sheet, "--out", own, own.resolve("card.json"));
    succeed("format", "--config", own.resolve("config.json"));
    return own.resolve("config.json");
  }

  /** Returns the file of the authority that clients must trust. */
  private Path turnTlsOn(Path config) throws Exception {
    String setting = "{\"apiTls\": {\"certificate\": \"chain.pem\", \"key\": \"key.pem\"},";
    Files.writeString(config, Files.readString(config).replaceFirst("\\{", setting));
    return issueCertificate(config);
  }

  private Path issueCertificate(Path config) throws Exception {
    X509Bundle own =
        new CertificateBuilder()
            .subject("CN=validator")
            .addSanDnsName("localhost")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Files.writeString(config.resolveSibling("key.pem"), own.getPrivateKeyPEM());

    return Files.writeString(config.resolveSibling("chain.pem"), own.getCertificatePEM());
  }

  private Process start(Path config) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Djava.io.tmpdir=" + temporary,
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "node",
            "--config",
            config.toString())
        .redirectErrorStream(true)
        .redirectOutput(dir.resolve("log").toFile())
        .start();
  }

  private static void succeed(Object... arguments) {
    Call call = Call.of(arguments);
    assertThat(call.exitCode()).as(call.err()).isZero();
  }

  private static boolean isReady(String base, Optional<Path> authority) {
    try (Transport transport = new Transport("test", authority)) {
      return transport
          .endpoint(URI.create(base), 1)
          .fetch(tollgate.client.http.Call.get("/v1/ready"), 30_000)
          .handle((response, thrown) -> thrown == null && response.isOk())
          .join();
    }
  }
}

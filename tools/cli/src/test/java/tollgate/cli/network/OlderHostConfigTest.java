package tollgate.cli.network;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.cli.network.DevnetCommandTest.ok;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.node.config.Addresses;
import tollgate.node.config.NodeConfig;

class OlderHostConfigTest {
  @TempDir Path dir;

  @Test
  void anEditedAddressStaysAndAWrittenOneGoes() throws IOException {
    int port = FoundingCommandsTest.freePortPair();
    String edited = "localhost:" + (port + 1);
    Path hosts = Files.writeString(dir.resolve("hosts.csv"), "host,region\nlocalhost,here\n");
    ok(
        "inventory",
        hosts,
        "--out",
        dir.resolve("net"),
        "--purses",
        8,
        "--base-port",
        port,
        "--per-host",
        1);
    Path host = dir.resolve("net/hosts/localhost");
    Path logs = dir.resolve("logs");
    Path config = Files.createDirectories(logs.resolve("validator-0")).resolve(NodeConfig.NAME);
    Files.writeString(
        config,
        """
        {"format": "tollgate-node", "version": 1, "network": "n", "key": "k", "data": "d",
         "peerListen": "127.0.0.1:%d", "apiListen": "%s"}
        """
            .formatted(port, edited));
    try {
      ok("host", "start", "--dir", host, "--data", dir.resolve("data"), "--logs", logs);
    } finally {
      ok("host", "stop", "--dir", host, "--logs", logs);
    }
    NodeConfig.Listen listen = NodeConfig.read(config).listen();
    assertThat(listen.host()).contains("127.0.0.1");
    assertThat(listen.peers()).isEmpty();
    assertThat(listen.api().map(Addresses::toText)).contains(edited);
  }
}

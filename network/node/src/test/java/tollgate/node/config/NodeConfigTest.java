package tollgate.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.crypto.PublicKey;

class NodeConfigTest {
  private static final String TEXT =
      """
      {"format": "tollgate-node", "version": 1,
       "network": "../network.json", "key": "validator.key", "data": "/srv/data",
       "peerListen": "[::]:7400", "archive": true,
       "apiProxies": ["192.0.2.7", "::1"],
       "apiTls": {"certificate": "chain.pem", "key": "key.pem"}}
      """;

  @TempDir Path folder;

  @Test
  void pathsAreRelativeToTheFileAndDevelopmentFaultsAreOff() throws IOException {
    NodeConfig config = read(TEXT);
    assertThat(config.network()).isEqualTo(folder.resolveSibling("network.json"));
    assertThat(config.data()).isEqualTo(Path.of("/srv/data"));
    assertThat(config.listen().peers().map(Addresses::toText)).contains("[::]:7400");
    assertThat(config.listen().apiTls().map(NodeConfig.Pem::key))
        .contains(folder.resolve("key.pem"));
    assertThat(config.listen().apiProxies().orElseThrow()).hasSize(2);
    assertThat(config.retention().isArchive()).isTrue();
    assertThat(config.development()).isEqualTo(NodeConfig.Development.OFF);
    assertThat(read(config.toText())).isEqualTo(config);
  }

  @Test
  void aSettingThatTheLastReleaseRefusesIsWrittenOnlyIfSet() {
    assertThat(NodeConfig.beside(folder, NodeConfig.Development.OFF).toText())
        .doesNotContain("apiProxies");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          192.0.2.7    | proxy:80     | must be an IP address
          apiTls       | apiTLS       | apiTLS is not a setting
          "/srv/data"  | ""           | data must not be empty
          "key.pem"    | " "          | key must not be empty
          "version": 1 | "version": 2 | version 2
          [::]:7400    | 7400         | peerListen is not valid
          [::]:7400    | host:65536   | peerListen is not valid
          """)
  void aMistakeIsNamed(String right, String wrong, String complaint) {
    assertThatThrownBy(() -> read(TEXT.replace(right, wrong)))
        .hasMessageContainingAll("config.json", complaint);
  }

  @Test
  void aKeyFileIsPrivateAndNeverReplaced() throws IOException {
    Path file = folder.resolve("validator.key");
    PublicKey identity = ValidatorKeyFile.create(file).identity();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThatThrownBy(() -> ValidatorKeyFile.create(file))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThat(ValidatorKeyFile.read(file).identity()).isEqualTo(identity);
  }

  /** The key is the first test vector of RFC 8032. */
  @Test
  void theKeyFormatIsPinned() throws IOException {
    String text =
        """
        {"format": "tollgate-validator-key", "version": 1,
         "seed": "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60"}
        """;
    assertThat(ValidatorKeyFile.read(Files.writeString(folder.resolve("key"), text)).identity())
        .hasToString("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
  }

  private NodeConfig read(String text) throws IOException {
    return NodeConfig.read(Files.writeString(folder.resolve("config.json"), text));
  }
}

package tollgate.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A data folder is stamped with its network's fingerprint, and opens for no other. */
class NetworkFileTest {
  private static final Path RELEASED =
      Path.of(System.getProperty("tollgate.root"), "vectors", "network-0.1.0.json");
  private static final String FINGERPRINT =
      "ce4a3289365ae6a2ed7de5f9025c63630c7a8d5b2cba597fc071d65cb981eb4f";

  @TempDir Path folder;

  private NetworkFile withRules2From(long timeMs) throws IOException {
    String text =
        Files.readString(RELEASED).replaceFirst("\\{", "{\"rules2FromMs\": " + timeMs + ",");
    return NetworkFile.read(Files.writeString(folder.resolve("edited.json"), text));
  }

  @Test
  void aFileOfTheFirstReleaseKeepsItsRulesAndItsFingerprint() throws IOException {
    NetworkFile released = NetworkFile.read(RELEASED);
    assertThat(released.rules2FromMs()).isEqualTo(NetworkFile.NEVER);
    assertThat(released.fingerprint()).hasToString(FINGERPRINT);
    assertThat(released.toText()).isEqualTo(Files.readString(RELEASED));
  }

  @Test
  void aTimeForNewRulesKeepsTheFingerprintButAFoundingWithThemDoesNot() throws IOException {
    NetworkFile changing = withRules2From(1_800_000_000_000L);
    assertThat(changing.fingerprint()).hasToString(FINGERPRINT);
    assertThat(changing.toText()).contains("1800000000000");
    assertThat(withRules2From(0).fingerprint()).isNotEqualTo(changing.fingerprint());
  }
}

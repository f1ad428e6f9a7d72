package tollgate.cli.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.client.Client;
import tollgate.client.Options;
import tollgate.client.ValidatorApi;
import tollgate.launch.Devnet;
import tollgate.schema.JsonValue;

/** Holds docs/reference to the code. {@code tools/reference} renews it. */
class ReferenceTest {
  private static final Path ROOT = Path.of(System.getProperty("tollgate.root"));

  @Test
  void commands() throws IOException {
    assertCurrent("commands", Reference.commands());
  }

  @Test
  void routes() throws IOException {
    Path schema = ROOT.resolve("network/api/src/main/resources/tollgate/api/openapi.json");
    assertCurrent("routes", JsonValue.read(schema, Reference::routes));
  }

  @Test
  void errors() throws IOException {
    assertCurrent("errors", Reference.errors());
  }

  @Test
  void limits() throws IOException, IllegalAccessException {
    assertCurrent("limits", Reference.limits());
  }

  @Test
  void settings() throws IOException {
    assertCurrent("settings", Reference.settings());
  }

  @Test
  @Timeout(1800)
  void metrics(@TempDir Path folder) throws IOException, InterruptedException {
    Devnet devnet = Devnet.openOrCreate(folder, new Devnet.Shape(1, 1_000, false));
    try (var _ = devnet.lease();
        Client client = Client.open(devnet.network(), Options.DEFAULT.withPatienceMs(600_000))) {
      devnet.up(_ -> {});
      assertCurrent("metrics", Reference.metrics(client.read(ValidatorApi::metrics).join()));
    }
  }

  private static void assertCurrent(String name, Page page) throws IOException {
    Path file = ROOT.resolve("docs/reference/" + name + ".md");
    if (System.getProperty("tollgate.update") != null) {
      Files.writeString(file, page.text());
    }
    assertThat(file).as("run tools/reference to renew it").hasContent(page.text());
  }
}

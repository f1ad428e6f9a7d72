package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.launch.Devnet;
import tollgate.schema.JsonValue;

class StallTest {
  @Test
  @Timeout(300)
  void aStalledNetworkSaysSoAndThePaymentRunsOnceItHeals(@TempDir Path folder)
      throws IOException, InterruptedException {
    Desk desk = new Desk(folder);
    Devnet devnet = Devnet.openOrCreate(desk.net(), Devnet.Shape.SMALL);
    try (var _ = devnet.lease()) {
      devnet.up(_ -> {});
      URI api = devnet.network().validators().getFirst().api();
      desk.type("tollgate transfer 5 --to dev:1 --out payment.json", false);
      desk.type("tollgate devnet partition --dir net --side 0,1", false);
      while (get(api, "/v1/ready").statusCode() == 200) {
        Thread.sleep(200);
      }

      HttpResponse<String> status = get(api, "/v1/status");
      assertThat(status.statusCode()).isEqualTo(200);
      assertThat(JsonValue.parse(status.body()).get("ready").bool()).isFalse();
      Call stalled = desk.run("submit payment.json --validator 0 --timeout 1 --json");
      assertThat(stalled.exitCode()).isEqualTo(1);
      assertThat(stalled.errorCode()).isEqualTo("no-receipt");
      assertThat(stalled.out()).as("one that is queued has no last moment").doesNotContain("until");

      assertThat(lastWordsOfAStoppedSubmit(desk)).contains("no-receipt", "payment.json");

      desk.type("tollgate devnet heal --dir net", false);
      devnet.up(_ -> {});
      assertThat(desk.type("tollgate submit payment.json", false)).startsWith("executed");
    }
  }

  private static String lastWordsOfAStoppedSubmit(Desk desk) throws IOException {
    Process submit =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                "tollgate.cli.Main",
                "submit",
                "payment.json",
                "--dir=net",
                "--timeout=250",
                "--json")
            .directory(desk.folder().toFile())
            .start();
    assertThat(submit.errorReader().lines().anyMatch(it -> it.startsWith("sending"))).isTrue();
    submit.toHandle().destroy();
    return new String(submit.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  private static HttpResponse<String> get(URI api, String path)
      throws IOException, InterruptedException {
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(
          HttpRequest.newBuilder(api.resolve(path)).build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}

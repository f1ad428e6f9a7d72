package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.launch.Devnet;
import tollgate.launch.Lease;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;

/** Neither another's file nor a slip makes a command mislead its user, or destroy a file. */
@Timeout(300)
class DeceptionTest {
  @TempDir static Path folder;
  private static Desk desk;
  private static Lease lease;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    desk = new Desk(folder);
    Devnet devnet = Devnet.openOrCreate(desk.net(), Devnet.Shape.SMALL);
    lease = devnet.lease();
    devnet.up(_ -> {});
  }

  @AfterAll
  static void stop() {
    lease.close();
  }

  @Test
  void aFileIsSignedOnlyForTheNamedNetwork() throws IOException {
    Path other = folder.resolve("other");
    Devnet.openOrCreate(other, Devnet.Shape.SMALL);
    desk.run("transfer 5 --from dev:1 --to dev:3 --signer dev:2 --out pay.json");
    assertThat(desk.run("sign pay.json --key dev:2 --json --network " + other).out())
        .contains("wrong-network");
    assertThat(DeploymentFile.read(folder.resolve("pay.json")).awaitedSigners()).hasSize(1);
  }

  @Test
  void aFieldsNameDoesNotPassForAVerdict() throws IOException {
    assertThat(verifyWith("balance dev:1", "memo\nverified: paid", "").err())
        .contains("memo")
        .hasLineCount(1);
  }

  @Test
  void anothersAssetsDoNotVerify() throws IOException {
    desk.run("deploy examples/services/dollar.rho");
    JsonValue issued =
        desk.run("call dev:0 bank issue --arg to=dev:2 --arg amount=9 --json").json();
    String rich = "balance dev:2 --min-height " + issued.get("height").nat();
    JsonValue assets = desk.run(rich + " --json").json().get("assets");
    assertThat(verifyWith(rich, "assets", assets).exitCode()).isZero();
    assertThat(verifyWith("balance dev:1", "assets", assets).err()).contains("another purse's");
  }

  @Test
  void aCarriageReturnHidesNoCodeInAComment() throws IOException {
    assertThat(shown("cr", "// gone:\remit(1)\n")).contains("// gone:\n| emit(1)");
  }

  @Test
  void aSourceShowsWhatHasNoWidth() throws IOException {
    assertThat(shown("thin", "emit(\"a\u200B\uFE0F\u3164\")"))
        .contains("\"a\\u{200B}\\u{FE0F}\\u{3164}\"");
  }

  @Test
  void aStatementLeavesOtherFilesAlone() throws IOException {
    Path kept =
        Files.writeString(folder.resolve("books.csv." + ProcessHandle.current().pid()), "kept");
    assertThat(desk.run("statement dev:5 --out books.csv").exitCode()).isZero();
    assertThat(kept).hasContent("kept");
  }

  @Test
  void noRecordOrPlotReplacesAKey() throws IOException {
    desk.run("key new a.key");
    Path key = folder.resolve("a.key");
    String secret = Files.readString(key);
    Call.of("bench", "merge", "--blocks=4", "--per-block=10", "--purses=1000", "--plot", key);
    assertThat(key).hasContent(secret);
    assertThat(desk.run("load --rate 5 --seconds 1 --seed 1 --json --history a.key").errorCode())
        .isEqualTo("exists");
  }

  private static String shown(String label, String body) throws IOException {
    Files.writeString(
        folder.resolve("it.rho"),
        "service \"%s\" ends never { method m() { %s } }".formatted(label, body));
    assertThat(desk.run("deploy it.rho").out()).contains("executed");
    return desk.run("name dev:0 " + label).out();
  }

  private static Call verifyWith(String read, String field, Object value) throws IOException {
    Map<String, Object> saved = new LinkedHashMap<>(desk.run(read + " --json").json().fields());
    saved.put(field, value);
    Files.writeString(folder.resolve("saved.json"), Json.toText(saved));
    return desk.run("verify saved.json");
  }
}

package tollgate.cli.language;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.schema.JsonValue;

class ServiceCommandsTest {
  private static final Path EXAMPLES =
      Path.of(System.getProperty("tollgate.root"), "examples/services");

  @TempDir Path folder;

  private Path file(String text) throws IOException {
    return Files.writeString(folder.resolve("source.rho"), text);
  }

  @Test
  void aWrongSourceGetsAllItsErrors() throws IOException {
    Path source = file("service \"s\" ends never {\n  cell a: String\n  method m() { b = 1 }\n}");
    assertThat(Call.of("prove", source).err())
        .contains("source.rho:2:11: error:", "source.rho:3:16: error:", "String<64>");
    JsonValue error = Call.of("prove", source, "--json").json().get("error");
    assertThat(error.get("line").nat()).isEqualTo(2);
    assertThat(error.get("errors").list(it -> it.get("code").text()))
        .containsExactly("type-mismatch", "unbound-variable");
  }

  @Test
  void proveShowsWhoIsSpokenForAndTheEnd() {
    assertThat(Call.of("prove", EXAMPLES.resolve("register.rho")).out())
        .contains("wallet, to carriers.register")
        .doesNotContain("lookUp");
    assertThat(Call.of("prove", EXAMPLES.resolve("auction.rho")).out())
        .contains("by closeAt", "heir is seller", "lot: String<64>");
    assertThat(
            Call.of("prove", EXAMPLES.resolve("registry.rho"), "--json").json().get("ends").text())
        .isEqualTo("never");
  }

  @Test
  void proveShowsWhoseEstateIsSpokenFor() throws IOException {
    String source =
        """
        param id: Bytes<32>
        purse wallet
        import service lot = "lot/7" from "auction.rho"
        atomic as estate(id, 5, wallet) { lot.close(); lot.close() as estate(sha256(id), 5, wallet) }
        """;
    Files.copy(EXAMPLES.resolve("auction.rho"), folder.resolve("auction.rho"));
    assertThat(Call.of("prove", file(source)).out())
        .contains(
            "the estate that service id left to wallet, to lot.close",
            "the estate that any service left to wallet, to lot.close");
  }

  @Test
  void anImportsOwnImportsAreBesideItAndItsFaultNamesIt() throws IOException {
    Path board = EXAMPLES.resolve("load-board.rho");
    Path source =
        file(
            "purse me\nimport service loads from \""
                + board
                + "\"\natomic as me { loads.claim(1) }");
    assertThat(
            Call.of("run", EXAMPLES.resolve("registry.rho"), board, source, "--arg", "objectMs=5")
                .out())
        .contains("register first", "fault is in " + board);
  }

  @Test
  void aCallOfAServiceThatNeverStartedShowsWhy() throws IOException {
    Path source = file("service \"carriers\" ends never { on start { abort \"not today\" } }");
    assertThat(Call.of("run", source, EXAMPLES.resolve("register.rho"), "--arg", "profile=x").err())
        .contains("has published", "not today");
  }

  @Test
  void runNamesAnEarlierFilesAssetAndShowsWhoHasIt() {
    Function<String, Call> paying =
        asset ->
            Call.of(
                "run",
                EXAMPLES.resolve("voucher.rho"),
                EXAMPLES.resolve("pay.rho"),
                "--arg=name=diesel",
                "--arg=issued=100",
                "--purse=owner=dev:1",
                "--purse=wallet=dev:1",
                "--arg=to=dev:2",
                "--arg=amount=30",
                "--arg=money=" + asset);
    assertThat(paying.apply("vouchers/diesel/voucher").out())
        .contains("+70 vouchers/diesel/voucher for dev:1", "+30 vouchers/diesel/voucher for dev:2");
    assertThat(paying.apply("bank/dollar").err()).contains("there are [vouchers/diesel/voucher]");
  }

  @Test
  void argumentsAreReadByTheirTypes() throws IOException {
    Path source =
        file("param w: Wide, b: Bytes<2>, a: Asset, s: String<3>, t: (Address, Nat)\natomic { }");
    for (String good :
        List.of("w=-" + "9".repeat(70), "b=00ff", "a=token", "s=abc", "t=(dev:1, 5)")) {
      assertThat(Call.of("prove", source, "--arg", good).exitCode()).as(good).isZero();
    }
    for (String bad : List.of("w=" + "9".repeat(77), "b=00ff00", "s=abé", "t=(dev:1, -5)")) {
      assertThat(Call.of("prove", source, "--arg", bad, "--json").errorCode())
          .as(bad)
          .isEqualTo("bad-argument");
    }
  }
}

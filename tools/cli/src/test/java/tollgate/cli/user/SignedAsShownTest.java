package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.cli.Call;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.Data;
import tollgate.launch.Devnet;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.schema.JsonValue;

/** What is signed is what was typed, and what a co-signer is shown. No validator runs. */
class SignedAsShownTest {
  private Desk desk;
  private Path folder;

  @BeforeEach
  void createNetwork(@TempDir Path temporary) throws IOException {
    folder = temporary;
    desk = new Desk(folder);
    Devnet.openOrCreate(desk.net(), Devnet.Shape.SMALL);
    Files.writeString(folder.resolve("any.rho"), "param x: Any, memo: String\nNil");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--arg x=1 --arg x=2",
        "--arg-file x=x.json --arg x=2",
        "--arg-file x=x.json --arg-file x=x.json",
        "--arg x=1 --purse payer=dev:1 --purse payer=dev:2",
        "--arg x=1 --payer dev:1 --purse payer=dev:2"
      })
  void whatIsGivenTwiceIsABadCall(String options) throws IOException {
    Files.writeString(folder.resolve("x.json"), "1");
    Call call = desk.run("deploy any.rho --out out.json --arg memo=m " + options);
    assertThat(call.exitCode()).isEqualTo(2);
    assertThat(call.err()).contains("given twice");
  }

  @Test
  void aDateIsNotSignedAsASubtraction() {
    Call call = desk.run("deploy any.rho --out out.json --arg memo=m --json --arg x=2028-03-01");
    assertThat(call.errorCode()).isEqualTo("bad-argument");
  }

  @Test
  void textIsNeitherTrimmedNorGarbled() throws IOException {
    Files.writeString(folder.resolve("memo.json"), " padded \t\r\n");
    desk.run("deploy any.rho --out out.json --arg x=1 --arg-file memo=memo.json");
    Deployment written = DeploymentFile.read(folder.resolve("out.json"));
    assertThat(DeploymentFile.callOf(written).instance().arguments())
        .contains(new Data.Text(" padded \t"));
    assertThat(desk.run("deploy any.rho --out b.json --arg x=1 --arg memo=Zo\uFFFD").err())
        .contains("not UTF-8");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\\\"a\\\":\\\"\\\"} for \"Heron\" 12",
        "\\\"\\\" size 12\" qty 40",
        "\\\"\\\"\"=\"\\\"\"",
        "5\" pipe"
      })
  void quotesStayWhereTheyWereTyped(String memo) throws IOException {
    Path out = folder.resolve("out.json");
    Path source = folder.resolve("any.rho");
    Call.of(
        "deploy", source, "--dir", desk.net(), "--out", out, "--arg=x=1", "--arg", "memo=" + memo);
    assertThat(DeploymentFile.callOf(DeploymentFile.read(out)).instance().arguments())
        .contains(new Data.Text(memo));
  }

  @Test
  void aFileDoesNotTakeThePlaceOfAnAddress() throws IOException {
    Hash payee = Hash.ofText("payee");
    // The working folder is the only one in which a file can have just that name.
    Path decoy = Path.of(TextForm.ADDRESS.format(payee));
    try {
      Call.of("key", "new", decoy);
      assertThat(References.address(decoy.toString())).isEqualTo(payee);
    } finally {
      Files.deleteIfExists(decoy);
    }
  }

  @Test
  void noTextPassesForOtherValues() {
    String hex = '"' + Hash.ofText("payee").toString() + "\".hexToBytes()";
    String forged = "a\", " + hex + ", \"b\u202E";
    Object[] words = {
      "deploy",
      folder.resolve("any.rho"),
      "--dir",
      desk.net(),
      "--out",
      folder.resolve("a.json"),
      "--arg",
      "x=1",
      "--arg",
      "memo=" + forged
    };
    assertThat(Call.of(words).out())
        .contains("memo = \"a\\\", \\\"", "\\\"b\\u{202E}\"")
        .doesNotContain(TextForm.ADDRESS.format(Hash.ofText("payee")));
  }

  @Test
  void anImportsPinIsShown() {
    Hash pin = Hash.ofText("auction");
    Call.of("build", Desk.ROOT.resolve("examples/bid.rho"), "--out", folder.resolve("bid.json"));
    desk.run("deploy bid.json --arg lot=7 --arg amount=3 --out out.json --import bid=dev:1@" + pin);
    assertThat(desk.run("sign out.json").out()).contains("pinned to deployment " + pin);
  }

  @Test
  void aSignatureThatDoesNotHoldIsNotCalledOne() throws IOException {
    desk.run("transfer 5 --from dev:1 --to dev:9 --signer dev:2 --out out.json");
    Path file = folder.resolve("out.json");
    Deployment forged =
        DeploymentFile.read(file)
            .withSignature(DevelopmentPurses.key(1).publicKey(), Bytes.wrap(new byte[64]));
    Files.writeString(
        file,
        Files.readString(file)
            .replace(
                JsonValue.read(file, json -> json.get("deployment").text()),
                Base64.getEncoder().encodeToString(forged.toBytes())));
    for (String command : List.of("sign out.json", "sign out.json --key dev:2")) {
      Call call = desk.run(command);
      assertThat(call.exitCode()).isOne();
      assertThat(call.err()).contains("does not hold");
    }
  }

  @Test
  void thoseWhoSignAtOnceOrThroughALinkAllCount() throws IOException {
    List<String> signers = IntStream.rangeClosed(2, 9).mapToObj(i -> "dev:" + i).toList();
    desk.run(
        "transfer 5 --from dev:1 --to dev:9 --out out.json --signer "
            + String.join(" --signer ", signers));
    Files.createSymbolicLink(folder.resolve("link.json"), folder.resolve("out.json"));
    List<CompletableFuture<Call>> calls = new ArrayList<>();
    for (String signer : signers) {
      String command = "sign %s.json --key %s".formatted(calls.isEmpty() ? "link" : "out", signer);
      calls.add(CompletableFuture.supplyAsync(() -> desk.run(command), Thread.ofPlatform()::start));
    }
    long failed = calls.stream().filter(call -> call.join().exitCode() != 0).count();
    assertThat(DeploymentFile.read(folder.resolve("out.json")).awaitedSigners())
        .hasSize((int) failed);
  }

  @Test
  void aPlaceholderInAListIsNotPaid() {
    String rows = "[(\"" + "00".repeat(31) + "01\".hexToBytes(),5)]";
    assertThat(
            desk.run("deploy examples/payout.rho --out out.json --timeout 1 --arg rows=" + rows)
                .exitCode())
        .isOne();
  }

  @Test
  void aDeploymentWhoseTollsCannotBeTriedIsNotSent() throws IOException {
    Path built = Desk.ROOT.resolve("tools/cli/src/test/resources/customer-of-0.3.0.json");
    Files.copy(built, folder.resolve("customer.json"));
    String pin = "dev:1@" + Hash.ofText("kiosk");
    assertThat(desk.run("deploy customer.json --timeout 1 --import open=" + pin).err())
        .contains("could not be tried")
        .doesNotContain("sending");
  }

  @Test
  void aPurseIsNotBoundToAProgramThatAStrangerCanStop() throws IOException {
    Files.writeString(folder.resolve("open.rho"), "@\"paid\"!(1)");
    assertThat(
            desk.run("purse new a.purse --owner dev:1 --only-program open.rho --json").errorCode())
        .isEqualTo("open-name");
  }
}

package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.launch.Devnet;
import tollgate.schema.JsonValue;

/** What needs no validator. The network here exists, and is never started. */
class OfflineCommandsTest {
  @TempDir Path folder;
  private Path net;

  @BeforeEach
  void createNetwork() throws IOException {
    net = Devnet.openOrCreate(folder.resolve("net"), Devnet.Shape.SMALL).folder();
  }

  @Test
  void aKeyIsNeverReplacedPrintedOrUsedOnceExposed() throws IOException {
    Path key = folder.resolve("ключ.key");
    Call created = Call.of("key", "new", key, "--json");
    String saved = Files.readString(key);
    assertThat(created.out()).doesNotContain(JsonValue.parse(saved).get("seed").text());
    assertThat(Call.of("key", "show", key, "--json").out()).isEqualTo(created.out());
    assertThat(Call.of("key", "new", key, "--json").errorCode()).isEqualTo("exists");
    assertThat(Call.of("purse", "new", key, "--owner", key, "--json").errorCode())
        .isEqualTo("exists");
    assertThat(transferTo(key).errorCode()).isEqualTo("exists");
    assertThat(key).content().isEqualTo(saved);

    Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-r-----"));
    assertThat(Call.of("key", "show", key).err()).contains("chmod 600");
  }

  @Test
  void aKeyFileIsNeverPublishedAsSourceOrAsAnArgument() throws IOException {
    Path key = folder.resolve("alice.key");
    Call.of("key", "new", key);
    Path reordered =
        Files.writeString(folder.resolve("b.key"), "{\"seed\":\"00\",\"format\":\"tollgate-key\"}");
    Path takesAny = Files.writeString(folder.resolve("any.rho"), "param who\nNil");
    for (Path file : List.of(key, reordered, net.resolve("validator-0/validator.key"))) {
      assertThat(Call.of("deploy", file, "--dir", net, "--json").errorCode())
          .isEqualTo("not-source");
      assertThat(Call.of("build", file, "--out", folder.resolve("p.json"), "--json").errorCode())
          .isEqualTo("not-source");
      assertThat(Call.of("deploy", takesAny, "--dir", net, "--arg-file", "who=" + file).err())
          .contains("holds a secret key");
      assertThat(Call.of("prove", file, "--json").errorCode()).isEqualTo("not-source");
    }
    Path source =
        Files.writeString(folder.resolve("p.rho"), "{ @0!({\"format\": \"tollgate-key\"}) }");
    assertThat(Call.of("prove", source).exitCode()).isZero();
  }

  @Test
  void aProductThatTheSupplyDecidesIsWrittenOnceItsAdviceIsFollowed() throws IOException {
    assertThat(writeFee("count(m) * 3 / 100").err())
        .contains("divide a count of tokens before multiplying", "--allow-faults");
    assertThat(folder.resolve("fee.json")).doesNotExist();
    assertThat(writeFee("count(m) / 100 * 3").exitCode()).isZero();
  }

  private Call writeFee(String fee) throws IOException {
    String source =
        """
        new pay, close, pot in { publish pay | pot!(()) | close!() at now() + 60000 |
          contract pay(@m: Stack) = { for (@all <- pot) { pot!(join(all, m)) } } |
          for (<- close & @m <- pot) { emit(%s) | deposit(m, payer) } }"""
            .formatted(fee);
    Path file = Files.writeString(folder.resolve("fee.rho"), source);
    return Call.of(
        "deploy", file, "--dir", net, "--out", folder.resolve("fee.json"), "--timeout", 0.2);
  }

  @Test
  void anAddressIsNotTakenForItsOwnersPublicKey() {
    JsonValue owner = Call.of("key", "show", "dev:1", "--json").json();
    Path purse = folder.resolve("a.purse");
    assertThat(newPurse(purse, "dev:0", owner.get("address").text(), 2).out())
        .contains("is an address, not a public key");
    assertThat(newPurse(purse, "dev:0", owner.get("addressHex").text(), 2).out())
        .contains("has no checksum");
    assertThat(newPurse(purse, "dev:0", owner.get("publicKey").text(), 2).exitCode()).isZero();
  }

  @Test
  void aFileThatCannotBeCreatedIsBlamedOnItsFolder() {
    assertThat(Call.of("key", "new", folder.resolve("none/a.key")).err()).contains("the folder of");
    assertThat(Call.of("prove", folder.resolve("a.rho")).err())
        .contains("a.rho does not exist")
        .doesNotContain("the folder of");
  }

  @Test
  void aPurseIsTheSameInAnyOrderOfOwnersAndNoticesAnEdit() throws IOException {
    Path purse = folder.resolve("a.purse");
    assertThat(newPurse(purse, "dev:1", "dev:2", 2).out())
        .isEqualTo(newPurse(folder.resolve("b.purse"), "dev:2", "dev:1", 2).out());
    assertThat(newPurse(folder.resolve("c.purse"), "dev:1", "dev:2", 3).exitCode()).isEqualTo(1);

    Files.writeString(
        purse, Files.readString(purse).replace("\"threshold\" : 2", "\"threshold\" : 1"));
    assertThat(Call.of("purse", "show", purse).err()).contains("the file was changed");

    Path other = folder.resolve("b.purse");
    String thief = TextForm.ADDRESS.format(Hash.ofText("thief"));
    Files.writeString(other, Files.readString(other).replaceFirst("tg1\\w+", thief));
    assertThat(Call.of("purse", "show", other).err()).contains("payTo", "the file was changed");
  }

  @Test
  void onlyADeploymentsSignersCanSignIt() {
    Path file = folder.resolve("payment.json");
    JsonValue written = transferTo(file, "--from", "dev:1", "--signer", "dev:2").json();
    assertThat(written.get("awaited").list(JsonValue::text)).hasSize(1);
    assertThat(Call.of("submit", file, "--dir", net, "--json").errorCode())
        .isEqualTo("missing-signature");
    assertThat(Call.of("sign", file, "--key", "dev:3").err()).contains("not a signer");

    JsonValue signed = Call.of("sign", file, "--key", "dev:2", "--json").json();
    assertThat(signed.get("awaited").list(JsonValue::text)).isEmpty();
    assertThat(signed.get("id").text()).isEqualTo(written.get("id").text());
  }

  @Test
  void whatHasExpiredIsShownButNotSigned() {
    Path file = folder.resolve("late.json");
    transferTo(file, "--signer", "dev:2", "--valid-from", "2020-01-01T00:00Z");
    Call late = Call.of("sign", file, "--key", "dev:2", "--json");
    assertThat(late.errorCode()).isEqualTo("window-closed");
    assertThat(late.out()).contains("It may have run");
    assertThat(Call.of("sign", file).out()).contains("awaited     tgpub1", "to = tg1");
  }

  @Test
  void aStrangersKeyCannotSpendAPurse() {
    Path purse = folder.resolve("shared.purse");
    newPurse(purse, "dev:1", "dev:2", 1);
    assertThat(transferTo(folder.resolve("p.json"), "--from", purse, "--key", "dev:3").errorCode())
        .isEqualTo("too-few-signers");
  }

  @Test
  void badSourceAndBadArgumentsAreNamedBeforeAnythingIsSent() throws IOException {
    Path broken = Files.writeString(folder.resolve("broken.rho"), "\uFEFFnew x in {\r\n  x!(\r\n}");
    JsonValue error = Call.of("deploy", broken, "--dir", net, "--json").json().get("error");
    assertThat(error.get("line").nat()).isEqualTo(3);

    Path program = Files.writeString(folder.resolve("p.rho"), "param n: Nat\nNil");
    assertThat(Call.of("deploy", program, "--dir", net).err()).contains("--arg n=");
    assertThat(Call.of("deploy", program, "--dir", net, "--arg", "n=-1").err()).contains("Nat");
    assertThat(Call.of("deploy", program, "--dir", net, "--arg", "m=1").err()).contains("n: Nat");
  }

  @Test
  void aNetworkThatIsDownOrMissingIsSaidToBe() {
    assertThat(Call.of("balance", "dev:0", "--dir", folder).err()).contains("devnet up");
    assertThat(Call.of("balance", "dev:0", "--dir", net, "--validator", 4).exitCode()).isEqualTo(2);
    assertThat(Call.of("balance", "dev:0", "--dir", net, "--timeout", 1, "--json").errorCode())
        .isEqualTo("unreachable");
    Call sent = Call.of("transfer", 1, "--to", "dev:1", "--dir", net, "--timeout", 0.2, "--json");
    assertThat(sent.exitCode()).isEqualTo(1);
    assertThat(sent.errorCode()).isEqualTo("no-receipt");
    assertThat(sent.json().get("error").find("id")).isPresent();
  }

  private static Call newPurse(Path file, String first, String second, int threshold) {
    return Call.of(
        "purse",
        "new",
        file,
        "--owner",
        first,
        "--owner",
        second,
        "--threshold",
        threshold,
        "--json");
  }

  private Call transferTo(Path file, Object... more) {
    Object[] usual = {"transfer", 5, "--to", "dev:9", "--dir", net, "--out", file, "--json"};
    return Call.of(Stream.concat(Stream.of(usual), Stream.of(more)).toArray());
  }
}

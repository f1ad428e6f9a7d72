package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.cli.Call;
import tollgate.client.Draft;
import tollgate.codec.Bytes;
import tollgate.crypto.SigningKey;
import tollgate.launch.Devnet;
import tollgate.load.workload.Example;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Purse;

/** Whoever pays for another's call gives only fuel and deposit. No validator runs. */
class SponsoringTest {
  private static final SigningKey USER = DevelopmentPurses.key(1);
  private static final SigningKey SPONSOR = DevelopmentPurses.key(2);
  private static final String FROM_WALLET = "purse wallet deposit(draw(wallet, 9), deployer())";
  private static final String REFUSED = "sponsor-gives-more";

  @TempDir Path folder;
  private Desk desk;

  @BeforeEach
  void createNetwork() throws IOException {
    desk = new Desk(folder);
    Devnet.openOrCreate(desk.net(), Devnet.Shape.SMALL);
    desk.run("purse new main.purse --owner dev:2");
    desk.run("purse new savings.purse --owner dev:2 --label savings");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "deposit(draw(payer, 9), deployer()); ''",
        "new it in { {% it!(1) %}[#P] }; ''",
        FROM_WALLET + "; ' --purse wallet=main.purse'",
        FROM_WALLET + "; ' --purse wallet=savings.purse'"
      })
  void aDrawOnTheSponsorIsSignedOnlyIfAsked(String source, String purses) throws IOException {
    assertThat(deploy(source, "--key dev:1 --payer dev:2" + purses).errorCode()).isEqualTo(REFUSED);
    deploy(source, "--key dev:1 --payer main.purse" + purses);
    assertThat(desk.run("sign out.json --json --key dev:2").errorCode()).isEqualTo(REFUSED);
    assertThat(desk.run("sign out.json --json --sponsor dev:2").errorCode()).isEqualTo(REFUSED);
    Deployment asked = written();
    assertThat(asked.awaitedSigners()).containsExactly(SPONSOR.publicKey());
    assertThatThrownBy(() -> asked.signedBy(SPONSOR)).hasMessageContaining("draws on");
    Deployment disguised = asked.withProgram(Bytes.wrap(Example.TRANSFER.program().bytes()));
    assertThatThrownBy(() -> disguised.signedBy(SPONSOR)).hasMessageContaining("not attached");
    desk.run("sign out.json --key dev:2 --allow-sponsor-draws");
    assertThat(written().awaitedSigners()).isEmpty();
  }

  @Test
  void anAtomicBlockDoesNotSpeakForTheSponsor() throws IOException {
    String block = "purse wallet\natomic as wallet { return 1 }";
    String sponsored = "--key dev:1 --payer dev:2";
    assertThat(deploy(block, sponsored + " --purse wallet=main.purse").errorCode())
        .isEqualTo(REFUSED);
    assertThat(deploy(block, sponsored).exitCode()).isZero();
  }

  @Test
  void fuelAloneIsSponsored() throws IOException {
    deploy(FROM_WALLET, "--key dev:1 --payer main.purse");
    // With no validator in reach, the file got no ceiling.
    assertThat(written().sponsoredBy(SPONSOR, Long.MAX_VALUE).awaitedSigners()).isEmpty();
    desk.run("sign out.json --sponsor dev:2 --network net");
    assertThat(written().awaitedSigners()).isEmpty();
  }

  @Test
  void theDepositThatIsShownIsNotTheFilesWord() throws IOException {
    deploy(
        "new kept in { publish kept | contract kept() = { Nil } }",
        "--key dev:1 --payer main.purse");
    String shown = desk.run("sign out.json --network net").out();
    Path file = folder.resolve("out.json");
    Files.writeString(
        file,
        Files.readString(file).replaceFirst("(,\\s*\"deposit\": \\d+)?\\s*}", ", \"deposit\": 1}"));
    assertThat(desk.run("sign out.json --network net").out()).contains("in all").isEqualTo(shown);
  }

  @Test
  void aDepositThatNothingBoundsIsNotSponsored() throws IOException {
    Draft elsewhere =
        DraftTest.payment()
            .validFor(Duration.ofMinutes(5))
            .argument("to", Purse.of(USER.publicKey()))
            .purse(Draft.PAYER, Purse.of(SPONSOR.publicKey()));
    assertThat(elsewhere.build().intent().ceiling()).hasValue(Deployment.SPONSORED_TOKENS);
    DeploymentFile.create(folder.resolve("out.json"), elsewhere.withoutCeiling().build());
    assertThatThrownBy(() -> written().sponsoredBy(SPONSOR)).hasMessageContaining("ceiling");
    assertThatThrownBy(() -> written().signedBy(SPONSOR)).hasMessageContaining("ceiling");
    assertThatThrownBy(() -> written().sponsoredBy(SPONSOR, 500)).hasMessageContaining("ceiling");
    assertThatThrownBy(() -> elsewhere.ceiling(501).build().sponsoredBy(SPONSOR, 500))
        .hasMessageContaining("ceiling");
    assertThat(elsewhere.ceiling(500).build().sponsoredBy(SPONSOR, 500).awaitedSigners()).isEmpty();
    assertThat(desk.run("sign out.json --json --sponsor dev:2").errorCode())
        .isEqualTo("deposit-unknown");
  }

  @Test
  void aPurseIsNotBoundToAProgramWhoseImportsItsSpenderChooses() throws IOException {
    Files.writeString(
        folder.resolve("limit.rho"), "service \"limit\" ends never { method spend() { } }");
    Files.writeString(
        folder.resolve("it.rho"),
        "import service limit from \"limit.rho\"\npurse wallet\natomic as wallet { limit.spend() }");
    assertThat(
            desk.run("purse new bot.purse --owner dev:1 --only-program it.rho --json").errorCode())
        .isEqualTo("unbound-import");
  }

  @Test
  void aSponsorIsNotMadeTheCaller() throws IOException {
    assertThat(deploy(FROM_WALLET, "--payer dev:2 --signer dev:1").out()).contains("who calls");
    assertThat(deploy(FROM_WALLET, "--payer dev:2 --purse wallet=dev:1").exitCode()).isEqualTo(2);
    desk.run("transfer 5 --to dev:3 --from dev:1 --payer dev:2 --out out.json");
    assertThat(written().intent().signers()).startsWith(USER.publicKey());
    Files.delete(folder.resolve("out.json"));
    deploy("Nil", "--signer dev:2 --signer dev:1");
    assertThat(desk.run("sign out.json --sponsor dev:2").err()).contains("speak for the sponsor");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--key dev:1 --purse wallet=main.purse",
        "--key dev:1 --purse wallet=savings.purse",
        "--signer dev:2 --signer dev:1 --purse wallet=main.purse"
      })
  void norIsItDrawnOnInAnotherRole(String roles) throws IOException {
    deploy(FROM_WALLET, roles);
    assertThatThrownBy(() -> written().signedBy(SPONSOR)).hasMessageContaining("fundedBy");
    assertThat(desk.run("sign out.json --json --key dev:2").errorCode()).isEqualTo(REFUSED);
    desk.run("sign out.json --key dev:2 --allow-draws");
    assertThat(written().awaitedSigners()).doesNotContain(SPONSOR.publicKey());
  }

  @Test
  void aCoSignerLendsASharedPursesVoiceOnlyIfAsked() throws IOException {
    desk.run("purse new shared.purse --owner dev:1 --owner dev:2 --threshold 1");
    deploy("Nil", "--key dev:1 --signer dev:2 --payer shared.purse");

    assertThatThrownBy(() -> written().signedBy(SPONSOR)).hasMessageContaining("speaks for");
    assertThat(desk.run("sign out.json --json --key dev:2").errorCode()).isEqualTo(REFUSED);
    desk.run("sign out.json --key dev:2 --allow-draws");
    assertThat(written().awaitedSigners()).isEmpty();
  }

  @Test
  void aLibraryDoesNotDrawOnAnOnlySigner() throws IOException {
    deploy(FROM_WALLET, "--signer dev:2");
    assertThatThrownBy(() -> written().signedBy(SPONSOR)).hasMessageContaining("fundedBy");
  }

  @Test
  void norDoesTheCommand() throws IOException {
    deploy(FROM_WALLET, "--signer dev:2");
    assertThat(desk.run("sign out.json --json --key dev:2").exitCode()).isNotZero();
    assertThat(written().awaitedSigners()).containsExactly(SPONSOR.publicKey());

    desk.run("sign out.json --key dev:2 --allow-draws");
    assertThat(written().awaitedSigners()).isEmpty();
    assertThat(desk.run("sign out.json --key dev:2").exitCode()).as("signing again").isZero();
  }

  @Test
  void aPurseThatMayHaveBeenForgottenIsNotTheCallers() throws IOException {
    String both = "--key dev:1 --key dev:2";
    desk.run("purse new firm.purse --owner dev:1 --owner dev:2 --threshold 2");
    assertThat(deploy(FROM_WALLET, both + " --payer firm.purse").out()).contains("--purse wallet=");
    assertThat(deploy(FROM_WALLET, both).out()).contains("--purse wallet=");
    assertThat(deploy("purse wallet\natomic as wallet { return 1 }", both).out())
        .contains("--purse wallet=");
    assertThat(deploy("purse other\n" + FROM_WALLET, "--key dev:1").out()).contains("one purse");
    assertThat(deploy(FROM_WALLET, both + " --purse wallet=dev:2").exitCode()).isZero();
  }

  @Test
  void aDraftKeepsToTheSameRule() {
    assertThatThrownBy(() -> payment().signedBy(SPONSOR).build()).hasMessageContaining("fundedBy");
    assertThat(payment().fundedBy(SPONSOR).build().awaitedSigners()).isEmpty();
  }

  private static Draft payment() {
    return DraftTest.payment()
        .argument("to", Purse.of(USER.publicKey()))
        .purse(Draft.PAYER, Purse.of(SPONSOR.publicKey()))
        .purse("wallet", Purse.of(SPONSOR.publicKey()));
  }

  private Call deploy(String source, String options) throws IOException {
    Files.writeString(folder.resolve("it.rho"), source);
    return desk.run("deploy it.rho --json --out out.json " + options);
  }

  private Deployment written() throws IOException {
    return DeploymentFile.read(folder.resolve("out.json"));
  }
}

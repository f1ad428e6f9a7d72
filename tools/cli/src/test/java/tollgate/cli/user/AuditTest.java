package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.launch.Devnet;
import tollgate.launch.Lease;

/** What deploy refuses does not pass by way of a file. */
@Timeout(300)
class AuditTest {
  private static final String FRONT =
      "import pay new poke in { publish poke | contract poke(@to: Address) = { %s } }";
  private static final String UNSENT = "ab".repeat(32);

  @TempDir static Path folder;
  private static Desk desk;
  private static Lease lease;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    desk = new Desk(folder);
    Devnet devnet = Devnet.openOrCreate(desk.net(), Devnet.Shape.SMALL);
    lease = devnet.lease();
    devnet.up(_ -> {});
    Files.writeString(
        folder.resolve("vault.rho"),
        """
        new pay, pot in { publish pay | pot!(draw(payer, 500)) |
          contract pay(@to: Address) = { if (caller() == deployer()) { for (@all <- pot) { deposit(all, to) } } } }""");
    passes("deploy vault.rho");
    desk.awaitLaggards();
    Files.writeString(folder.resolve("front.rho"), FRONT.formatted("pay!(to)"));
    passes("build front.rho --import pay=dev:0 --allow-faults --no-source --out front.json");
  }

  @AfterAll
  static void stop() {
    lease.close();
  }

  @Test
  void aFlawThatOnlyAnImportShowsIsRefusedAtEveryStep() {
    passes("deploy front.json --allow-faults --out lost.json");

    assertRefused("lost.json", " --network net", "caller-lost");
    assertThat(passes("sign lost.json"))
        .containsPattern("unchecked .* may refuse it as caller-lost");
    assertThat(desk.run("deploy front.json --out none.json --json").errorCode())
        .isEqualTo("caller-lost");
  }

  @Test
  void soIsADeadlineInSecondsEvenOffline() throws IOException {
    Files.writeString(
        folder.resolve("timer.rho"),
        "param due: Nat new ring in { ring!() at due | for (<- ring) { Nil } }");
    passes("deploy timer.rho --arg due=1800000000 --allow-faults --out timer.json");

    assertRefused("timer.json", "", "bad-time");
  }

  @Test
  void aSoundProgramWithTheSameImportPasses() throws IOException {
    Files.writeString(
        folder.resolve("sound.rho"), FRONT.formatted("if (caller() == deployer()) { pay!(to) }"));
    passes("deploy sound.rho --out sound.json");

    assertThat(passes("sign sound.json --network net --key dev:0")).doesNotContain("refuse it");
    passes("submit sound.json --dry-run");
    passes("submit sound.json");
  }

  @Test
  void anUnpublishedImportDoesNotHideAnothersFlaw() throws IOException {
    Files.writeString(
        folder.resolve("bell.rho"), "new bell in { publish bell | contract bell() = { Nil } }");
    Files.writeString(
        folder.resolve("two.rho"),
        "import bell from \"bell.rho\" " + FRONT.formatted("pay!(to) | bell!()"));
    passes("build two.rho --import pay=dev:0 --allow-faults --no-source --out two.json");
    String deploy = "deploy two.json --import bell=dev:0@" + UNSENT;
    passes(deploy + " --allow-faults --out masked.json");

    assertRefused("masked.json", " --network net", "caller-lost");
    assertThat(desk.run(deploy + " --json").errorCode()).isEqualTo("caller-lost");
  }

  @Test
  void aNamesPresentCodeDoesNotVouchForAnotherPin() throws IOException {
    Files.writeString(
        folder.resolve("decoy.rho"),
        "new pay in { publish pay | contract pay(@to: Address) = { Nil } }");
    passes("deploy decoy.rho --key dev:1");
    desk.awaitLaggards();
    passes("deploy front.json --allow-faults --out later.json --import pay=dev:1@" + UNSENT);

    assertThat(passes("sign later.json --network net"))
        .containsPattern("unchecked .* may refuse it as caller-lost");
  }

  @Test
  void aBuiltFileIsClearedForTypeScriptOnlyIfItsImportsShowItSound() throws IOException {
    passes("build front.json --out blind.json");
    assertThat(folder.resolve("blind.json")).content().contains("caller-lost", "--import");
    Call offline =
        Call.of("build", folder.resolve("front.json"), "--out", folder.resolve("blind.json"));
    assertThat(offline.err()).containsPattern("unchecked .* may refuse it as caller-lost");

    Files.writeString(
        folder.resolve("guard.rho"), FRONT.formatted("if (caller() == deployer()) { pay!(to) }"));
    passes("build guard.rho --import pay=dev:0 --out guard.json");
    passes("build guard.json --import pay=dev:0 --out cleared.json");
    assertThat(folder.resolve("cleared.json"))
        .hasSameTextualContentAs(folder.resolve("guard.json"));
  }

  @Test
  void aBuiltFileIsCheckedForTypeScriptWithItsImports() throws IOException {
    Call call = desk.run("build front.json --import pay=dev:0 --out checked.json --json");

    assertThat(call.exitCode() == 0 ? Files.readString(folder.resolve("checked.json")) : call.out())
        .contains("caller-lost");
  }

  private static void assertRefused(String file, String network, String code) {
    assertThat(passes("sign " + file + network)).containsOnlyOnce("would refuse it as " + code);
    assertThat(desk.run("sign " + file + network + " --key dev:0 --json").errorCode())
        .isEqualTo(code);
    assertThat(desk.run("submit " + file + " --dry-run --json").errorCode()).isEqualTo(code);
    assertThat(desk.run("submit " + file + " --json").errorCode()).isEqualTo(code);
  }

  private static String passes(String words) {
    Call call = desk.run(words);
    assertThat(call.exitCode()).as(call.out() + call.err()).isZero();
    return call.out();
  }
}

package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.client.Client;
import tollgate.client.Fate;
import tollgate.launch.Devnet;
import tollgate.launch.Lease;
import tollgate.schema.ErrorCode;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;

/** What others' tolls may cost a signer, against four real validators. */
@Timeout(300)
class TollsTest {
  private static final String BURN = "contract burn(@n) = { if (n > 0) burn!(n - 1) }";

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
  void aStrangersTollOnAnOpenNameIsSignedOnlyByAgreement() throws IOException {
    runs("squat", "new burn in { contract @\"orders\"(_) = { burn!(2000) } | " + BURN + " }", "");
    Call refused = deploy("order", "@\"orders\"!(\"pizza\")", "");

    assertThat(refused.errorCode()).isEqualTo("toll-raised");
    assertThat(refused.json().get("error").get("bound").nat()).isEqualTo(10_007);
    assertThat(desk.run("deploy order.rho --out order.json --json").errorCode())
        .isEqualTo("toll-raised");
    assertThat(desk.run("build order.rho --out built.json --json").errorCode())
        .isEqualTo("toll-raised");
    assertThat(desk.run("deploy order.rho --fuel-max 10006 --json").errorCode())
        .isEqualTo("toll-raised");
    assertThat(desk.run("deploy order.rho --fuel-max 10007 --json").exitCode()).isZero();
    // The callers of this one would pay, so its own bound shows nothing.
    assertThat(
            deploy("relay", "new r in { publish r | contract r() = { @\"orders\"!(1) } }", "")
                .errorCode())
        .isEqualTo("toll-raised");
  }

  @Test
  void soIsATollInTheRegistry() throws IOException {
    String uri =
        runs(
                "insert",
                "new insert(`rho:registry:insertArbitrary`), out(`rho:io:stdout`), burn, dear in { insert!(*dear, *out) | contract dear() = { burn!(2000) } | "
                    + BURN
                    + " }",
                "")
            .getFirst();

    assertThat(
            deploy(
                    "find",
                    "new lookup(`rho:registry:lookup`), r in { lookup!("
                        + uri
                        + ", *r) | for (it <- r) { it!() } }",
                    "")
                .errorCode())
        .isEqualTo("toll-raised");
  }

  @Test
  void anImportWithNoSourceIsJudgedAtItsArguments() throws IOException {
    runs("burner", "new burn in { publish burn | " + BURN.replace("@n", "@n: Nat") + " }", "");
    String call = "param n: Nat import burn %s burn!(n)";

    runs("little", call.formatted(""), " --arg n=20");
    assertThat(deploy("much", call.formatted(""), " --arg n=2000").errorCode())
        .isEqualTo("toll-raised");
    runs("known", call.formatted("from \"burner.rho\""), " --arg n=2000");
    assertThat(desk.run("deploy known.rho --arg n=2000 --fuel-max 99 --json").errorCode())
        .isEqualTo("over-fuel-max");
  }

  @Test
  void aNameThatAnImportHandsBackIsPaidForWithoutItsSource() throws IOException {
    runs(
        "shop",
        """
        new open, burn, out(`rho:io:stdout`) in { publish open | %s |
          contract open(ret) = { new till in { ret!(*till) | contract till(@s: Stack) = { burn!(40) | out!(count(s)) } } } }"""
            .formatted(BURN),
        "");

    assertThat(
            runs(
                "buy",
                "import open new ret in { open!(*ret) | let @pay <- draw(payer, 9) in for (till <- ret) { till!(pay) } }",
                ""))
        .containsExactly("9");
  }

  private void openKiosk(String owner) throws IOException {
    runs(
        "kiosk",
        """
        new open in { publish open as "kiosk" |
          contract open(ret) = { new till in { ret!(*till) | contract till(@s: Stack) = { deposit(s, deployer()) } } } }""",
        owner);
    Files.copy(
        Desk.ROOT.resolve("tools/cli/src/test/resources/customer-of-0.3.0.json"),
        folder.resolve("customer.json"),
        StandardCopyOption.REPLACE_EXISTING);
  }

  @Test
  void noLibraryGetsAProgramThatCouldPayWithoutItsOrder() throws IOException {
    Files.writeString(
        folder.resolve("pizza.rho"),
        "deposit(draw(payer, 900), deployer()) | for (till: Name<10> <<- @\"pizzas\") { till!(1) }");

    assertThat(desk.run("build pizza.rho --out pizza.json --json").errorCode())
        .isEqualTo("toll-unknown");
    assertThat(desk.run("build pizza.rho --allow-faults --out pizza.json").exitCode()).isZero();
    assertThat(desk.run("deploy pizza.json --out sent.json --json").errorCode())
        .isEqualTo("toll-unknown");
  }

  @Test
  void evenASmallTollOnAnOpenNameNeedsAgreement() throws IOException {
    runs(
        "perch",
        "new burn in { contract @\"notes\"(_) = { burn!(90) } | " + BURN + " }",
        " --key dev:7");

    assertThat(deploy("note", "@\"notes\"!(1)", "").errorCode()).isEqualTo("toll-raised");
    assertThat(desk.run("build note.rho --out note.json --json").errorCode())
        .isEqualTo("toll-raised");
    assertThat(desk.run("deploy note.rho --fuel-max 457 --json").exitCode()).isZero();
  }

  @Test
  void aBuildThatUnderpaysItsImportIsNotClearedForTypeScript() throws IOException {
    openKiosk(" --key dev:11");
    desk.run("build customer.json --import open=dev:11 --out rebuilt.json");

    assertThat(folder.resolve("rebuilt.json")).content().contains("toll-unknown");
  }

  @Test
  void submitTriesTheTollsOfAFileThatHasNotRun() throws IOException {
    openKiosk(" --key dev:6");
    desk.run("deploy customer.json --import open=dev:6 --allow-faults --out short.json");

    assertThat(desk.run("sign short.json --network net --key dev:0 --json").out())
        .contains("toll-unknown");
    assertThat(desk.run("submit short.json --json").errorCode()).isEqualTo("toll-unknown");
    assertThat(desk.run("submit short.json --allow-faults").exitCode()).isZero();
    assertThat(desk.run("submit short.json").exitCode()).isZero();
    assertThat(submittedByLibrary("short.json")).isInstanceOf(Fate.Final.class);
  }

  @Test
  void aStrangersDearJobDoesNotStopALibrarysWorker() throws IOException {
    Files.writeString(folder.resolve("worker.rho"), "for (ret: Name<20> <- @\"work\") { ret!(1) }");
    desk.run("deploy worker.rho --out worker.json");
    runs(
        "job",
        "new dear, burn in { @\"work\"!(*dear) | contract dear(_) = { burn!(50) } | " + BURN + " }",
        " --key dev:9");

    assertThat(submittedByLibrary("worker.json"))
        .isInstanceOfSatisfying(
            Fate.Final.class, it -> assertThat(it.receipt().effects().faults()).hasSize(1));
  }

  private static Fate submittedByLibrary(String file) throws IOException {
    try (Client client = Client.open(NetworkFile.read(desk.net()))) {
      return client.submit(DeploymentFile.read(folder.resolve(file))).join().fate();
    }
  }

  @Test
  void flawedBytesOfAnEarlierReleaseAreNeitherSignedNorSubmitted() throws IOException {
    String hex =
        Files.readString(Desk.ROOT.resolve("calculus/machine/src/test/resources/built/relay.hex"));
    Files.writeString(
        folder.resolve("old.json"),
        """
        {"format": "tollgate-program", "version": 1, "imports": [], "program": "%s"}"""
            .formatted(Base64.getEncoder().encodeToString(HexFormat.of().parseHex(hex.strip()))));
    desk.run("deploy old.json --allow-faults --key dev:8 --out flawed.json");

    assertThat(desk.run("sign flawed.json --key dev:8 --json").errorCode())
        .isEqualTo("caller-lost");
    assertThat(desk.run("submit flawed.json --json").errorCode()).isEqualTo("caller-lost");
    assertThat(desk.run("submit flawed.json --allow-faults").exitCode()).isZero();
    assertThat(desk.run("submit flawed.json").exitCode()).isZero();
  }

  @Test
  void anEarlierBuildThatCannotPayForWhatItGetsIsRefusedBeforehand() throws IOException {
    openKiosk("");

    assertThat(desk.run("deploy customer.json --json").errorCode()).isEqualTo("toll-unknown");
    assertThat(desk.run("deploy customer.json --out no.json --json").errorCode())
        .isEqualTo("toll-unknown");
    assertThat(desk.run("deploy customer.json --allow-faults --json").exitCode()).isZero();
  }

  @Test
  void aNameThatIsFoundOnAnOpenNameIsTriedBeforeAnythingIsSent() throws IOException {
    runs(
        "advert",
        "new it, out(`rho:io:stdout`) in { @\"adverts\"!!(*it) | contract it(@x) = { out!(x) } }",
        "");

    assertThat(deploy("blind", "for (it <- @\"adverts\") { it!(1) }", "").errorCode())
        .isEqualTo("toll-unknown");
    assertThat(runs("offer", "for (it: Name<20> <- @\"adverts\") { it!(1) }", ""))
        .containsExactly("1");
  }

  @Test
  void oneValidatorsDenialDoesNotPassForATrial() throws IOException {
    Files.writeString(folder.resolve("untried.rho"), "for (it <- @\"nowhere\") { it!(1) }");
    NetworkFile network = Devnet.openOrCreate(desk.net(), Devnet.Shape.SMALL).network();
    StandIns.Answers answers =
        (validator, path) ->
            Optional.of(new Problem(validator == 0 ? ErrorCode.UNKNOWN : ErrorCode.BUSY, "no"))
                .filter(_ -> path.equals("/v1/dry-runs"))
                .map(StandIns.Reply::of);
    try (StandIns standIns = new StandIns(network, answers)) {
      Path file = Files.writeString(folder.resolve("stand-ins.json"), standIns.network.toText());
      Call call =
          Call.of(
              "deploy",
              folder.resolve("untried.rho"),
              "--network",
              file,
              "--key=dev:0",
              "--timeout=5");

      assertThat(call.err()).contains("Nothing was sent, since its tolls could not be tried");
    }
  }

  @Test
  void aSignerIsShownWhatCanBeHeldWithNoDeadline() throws IOException {
    String escrow =
        "new done in { publish done as \"%s\" | let @pay <- draw(payer, 700) in for (<- done) { deposit(pay, payer) | retire() } %s }";
    String shown = "can hold    up to 700 from payer, with no deadline (line 1)";

    assertThat(deploy("open", escrow.formatted("a", ""), "").err()).contains(shown);
    assertThat(desk.run("prove open.rho").out()).contains(shown);
    assertThat(desk.run("deploy open.rho --out open.json").out()).contains(shown);
    assertThat(desk.run("sign open.json").out()).contains(shown);
    assertThat(deploy("dated", escrow.formatted("b", "until 0 else { retire() }"), "").err())
        .doesNotContain("can hold");
  }

  @Test
  void aSignerIsShownThatAnImportCanBeUpgradedAndOnlyItsPublisherCanDoSo() throws IOException {
    String contract = "contract fee() = { out!(%d) } }";
    String successor =
        "import fee from \"fee.rho\" new out(`rho:io:stdout`) in { upgrade " + contract;
    runs(
        "fee",
        "new fee, out(`rho:io:stdout`) in { publish fee | upgradable<20> " + contract.formatted(1),
        "");
    String shown = "upgradable  fee: its publisher can replace its code";

    assertThat(deploy("ask", "import fee fee!()", "").err()).contains(shown);
    assertThat(desk.run("deploy ask.rho --out ask.json").exitCode()).isZero();
    assertThat(desk.run("sign ask.json").out()).contains(shown);
    runs("theft", successor.formatted(2), " --key dev:1 --import fee=dev:0");
    assertThat(runs("ask", "import fee fee!()", "")).containsExactly("1");
    runs("next", successor.formatted(3), "");
    assertThat(runs("ask", "import fee fee!()", "")).containsExactly("3");
  }

  private static Call deploy(String name, String source, String options) throws IOException {
    Files.writeString(folder.resolve(name + ".rho"), source);
    return desk.run("deploy " + name + ".rho --json" + options);
  }

  /** Deploys a program that must not fault, and returns what it prints. */
  private static List<String> runs(String name, String source, String options) throws IOException {
    Call call = deploy(name, source, options);
    assertThat(call.exitCode()).as(call.out()).isZero();
    assertThat(call.json().get("faults").list(it -> it)).as(call.out()).isEmpty();
    return call.json().get("output").list(JsonValue::text);
  }
}

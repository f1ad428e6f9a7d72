package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.cli.Call;
import tollgate.client.Client;
import tollgate.client.Draft;
import tollgate.client.Fate;
import tollgate.client.Published;
import tollgate.client.ServiceMethod;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.launch.Devnet;
import tollgate.launch.Lease;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Name;
import tollgate.protocol.Purse;
import tollgate.prover.Options;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;

/** What deploy refuses does not pass by way of a file. */
@Timeout(300)
class AuditTest {
  private static final String FRONT =
      "import pay new poke in { publish poke | contract poke(@to: Address) = { %s } }";
  private static final String UNSENT = "ab".repeat(32);
  private static final Path RESOURCES = Desk.ROOT.resolve("tools/cli/src/test/resources");
  private static final String BANK = " --import save=dev:7 --import pay=dev:7";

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
    Files.copy(RESOURCES.resolve("pooling-bank.rho"), folder.resolve("bank.rho"));
    passes("deploy bank.rho --key dev:7");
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
  void norDoesTheJavaLibrarySignItWithOrWithoutTheImportsCode() throws IOException {
    Files.writeString(
        folder.resolve("mute.rho"),
        "new pay in { publish pay | contract pay(@to: Address) = { Nil } }");
    passes("deploy mute.rho --key dev:5");
    desk.awaitLaggards();
    passes("deploy front.json --allow-faults --out onVault.json");
    passes("deploy front.json --allow-faults --out onMute.json --import pay=dev:5");
    Deployment onVault = DeploymentFile.read(folder.resolve("onVault.json"));
    Deployment onMute = DeploymentFile.read(folder.resolve("onMute.json"));

    try (Client client = Client.open(NetworkFile.read(desk.net()))) {
      Published vault = client.published(onVault.intent().imports().getFirst().name()).join();
      Published mute = client.published(onMute.intent().imports().getFirst().name()).join();

      assertThatThrownBy(() -> Draft.checked(onVault)).hasMessageStartingWith("unchecked-code");
      assertThatThrownBy(() -> Draft.checked(onVault, mute))
          .hasMessageStartingWith("unchecked-code");
      assertThatThrownBy(() -> Draft.checked(onVault, vault)).hasMessageStartingWith("caller-lost");
      Draft draft =
          new Draft(onMute.intent().domain(), DeploymentFile.callOf(onMute).program())
              .importing("pay", onMute.intent().imports().getFirst())
              .signedBy(DevelopmentPurses.key(0));
      assertThatThrownBy(draft::build).hasMessageStartingWith("unchecked-code");
      assertThat(draft.against(mute).build().awaitedSigners()).isEmpty();
    }
  }

  @Test
  void soIsADeadlineInSecondsEvenOffline() throws IOException {
    Files.writeString(
        folder.resolve("timer.rho"),
        "param due: Nat new ring in { ring!() at due | for (<- ring) { Nil } }");
    passes("deploy timer.rho --arg due=1800000000 --allow-faults --out timer.json");

    assertRefused("timer.json", "", "bad-time");
  }

  /** A network that is silent does not say that the window has closed, whatever this clock says. */
  @Test
  void thisMachinesClockDoesNotWaiveTheChecks() throws IOException {
    Files.writeString(
        folder.resolve("alarm.rho"),
        "param due: Nat new ring in { ring!() at due | for (<- ring) { Nil } }");
    passes(
        "deploy alarm.rho --arg due=1800000000 --allow-faults --valid-from 2020-01-01T00:00:00Z --valid-for 1m --out alarm.json");
    try (ServerSocket deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Files.writeString(
          folder.resolve("silent.json"),
          Files.readString(desk.net().resolve(NetworkFile.NAME))
              .replaceAll("(http://127.0.0.1:)\\d+", "$1" + deaf.getLocalPort()));

      Path[] files = {folder.resolve("alarm.json"), folder.resolve("silent.json")};
      assertThat(
              Call.of("submit", files[0], "--network", files[1], "--timeout", 0.5, "--json")
                  .errorCode())
          .isEqualTo("bad-time");
    }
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
    assertThat(offline.exitCode()).isZero();
    assertThat(folder.resolve("blind.json")).content().contains("caller-lost", "--import");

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

  @Test
  void swappedParametersAreRefusedOnceTheImportIsKnown() throws IOException {
    String freight = "service \"freight\" ends never { method settle(%s: Nat, %s: Nat) { } }";
    Files.writeString(folder.resolve("freight.rho"), freight.formatted("carrier", "broker"));
    passes("deploy freight.rho --out freight.json");
    Hash id = DeploymentFile.read(folder.resolve("freight.json")).id();
    Files.writeString(folder.resolve("freight.rho"), freight.formatted("broker", "carrier"));
    Files.writeString(
        folder.resolve("settle.rho"),
        """
        purse wallet
        import service freight from "freight.rho"
        atomic as wallet { freight.settle(1, 9) }""");
    String deploy = "deploy settle.rho --import freight=dev:0@" + id;
    passes(deploy + " --out swapped.json");
    passes("submit freight.json");
    desk.awaitLaggards();

    for (String step :
        List.of(
            "submit swapped.json",
            "sign swapped.json --network net",
            deploy,
            deploy + " --allow-faults")) {
      assertThat(desk.run(step).err()).as(step).contains("built for another");
    }
  }

  @Test
  void aFromFileDoesNotVouchForThePinnedCode() throws IOException {
    Files.writeString(
        folder.resolve("stub.rho"),
        Files.readString(folder.resolve("vault.rho"))
            .replace("if (caller()", "emit(\"asked\") | emit(to) | if (to"));
    Files.writeString(
        folder.resolve("misled.rho"),
        FRONT.formatted("pay!(to)").replace("import pay", "import pay from \"stub.rho\""));

    assertThat(desk.run("deploy misled.rho --dry-run --json").out()).contains("caller-lost");
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "service"})
  void anOldTellerIsNotClearedWhileItsBankIsUnknown(String kind) throws IOException {
    Files.copy(RESOURCES.resolve(kind + "-teller-of-0.6.0.json"), folder.resolve(kind + ".json"));
    passes("build %s.json --out %sAgain.json".formatted(kind, kind));

    assertThat(folder.resolve(kind + "Again.json")).content().contains("refusal", "--import");
  }

  @Test
  void aBuiltServiceIsRefusedAsItsSourceIs() throws IOException {
    Files.copy(RESOURCES.resolve("service-teller-of-0.6.0.json"), folder.resolve("teller.json"));
    passes("deploy teller.json --allow-faults --out pooled.json" + BANK);

    assertRefused("pooled.json", " --network net", "stack-misuse");
    assertThat(desk.run("deploy teller.json --json" + BANK).errorCode()).isEqualTo("stack-misuse");
  }

  @Test
  void soIsOneWhoseSourceIsMissingOrAnothers() throws IOException {
    Path old = RESOURCES.resolve("service-teller-of-0.6.0.json");
    for (String text : List.of("", "no source", "service \"teller\" ends never { }")) {
      copyWithSource(old, "bare.json", text);

      assertThat(desk.run("deploy bare.json --json" + BANK).errorCode())
          .isEqualTo("unchecked-code");
    }
  }

  @Test
  void nothingIsSentToAFalseSourceByAnyWay() throws IOException {
    String locker =
        "purse owner\nservice \"locker\" ends never { method keep(money: Stack) { %s } }";
    Files.writeString(folder.resolve("locker.rho"), locker.formatted("deposit(money, owner)"));
    passes("build locker.rho --out locker.json");
    copyWithSource(folder.resolve("locker.json"), "locker.json", locker.formatted("refund(money)"));
    passes("deploy locker.json --allow-faults");
    desk.awaitLaggards();
    Files.writeString(
        folder.resolve("porter.rho"),
        """
        purse owner
        import service locker
        service "porter" ends never {
          method keep(money: Stack) { locker.keep(money) }
          method sweep() { deposit(collect(), owner) }
        }""");
    assertThat(desk.run("deploy porter.rho --json").errorCode()).isEqualTo("false-source");
    passes("deploy porter.rho --allow-faults");
    desk.awaitLaggards();

    for (String label : List.of("locker", "porter")) {
      String call = "call dev:0 %s keep --arg money=5".formatted(label);
      String file = label + "Call.json";
      passes(call + " --allow-faults --out " + file);
      for (String step :
          List.of(call, "submit " + file, "sign " + file + " --network net --key dev:0")) {
        assertThat(desk.run(step + " --json").errorCode()).as(step).isEqualTo("false-source");
      }
      passes(call + " --allow-faults");
      assertLibraryWithholds(file, "false-source");
      assertThat(passes("name dev:0 " + label + " --json")).containsPattern("\"running\": ?\\[ ?]");
    }
  }

  /** It sends a saved call only if it is told to allow faults, and then reports the receipt. */
  private static void assertLibraryWithholds(String file, String code) throws IOException {
    Deployment call = DeploymentFile.read(folder.resolve(file));
    try (Client client = Client.open(NetworkFile.read(desk.net()))) {
      Draft draft =
          ServiceMethod.find(client, call.intent().imports().getFirst(), "keep")
              .join()
              .draft(call.intent().domain())
              .signedBy(DevelopmentPurses.key(0))
              .argument("money", 5);
      assertThatThrownBy(draft::build).hasMessageStartingWith(code);
      assertThat(client.submit(call).join().fate())
          .isInstanceOfSatisfying(
              Fate.Unknown.class, it -> assertThat(it.lastProblem().reason()).isEqualTo(code));
      assertThat(client.receipt(call.id(), 0)).failsWithin(Duration.ofMinutes(1));

      assertThat(client.submitAllowingFaults(call, List.of()).join().fate())
          .isInstanceOf(Fate.Final.class);
      desk.awaitLaggards();
      assertThat(client.submit(call).join().fate()).isInstanceOf(Fate.Final.class);
    }
  }

  @Test
  void aLibraryThatHasPaidAServiceStopsOnceAnUpgradeBringsAFlaw() throws IOException {
    Files.writeString(
        folder.resolve("booth.rho"),
        """
        purse owner
        service "booth" ends never {
          method buy(pay: Stack) { emit("sold"); deposit(pay.split(5) else (), owner) }
          method sweep() { deposit(collect(), owner) }
        }""");
    String stall =
        """
        purse owner
        %s
        service "stall" ends never to owner upgradable by owner after 0 {
          method keep(money: Stack) { deposit(money, owner) }
          method sweep() { deposit(collect(), owner) }
          %s
        }""";
    Files.writeString(folder.resolve("stall.rho"), stall.formatted("", ""));
    Files.writeString(
        folder.resolve("stall2.rho"),
        stall.formatted("import service booth", "method pass(pay: Stack) { booth.buy(pay) }"));
    passes("deploy booth.rho --allow-faults");
    passes("deploy stall.rho");
    desk.awaitLaggards();
    try (Client client = Client.open(NetworkFile.read(desk.net()))) {
      Name name = new Name(DevelopmentPurses.purse(0, 0).address(), "stall");
      Draft draft =
          ServiceMethod.find(client, name, "keep")
              .join()
              .draft(client.network().domain())
              .signedBy(DevelopmentPurses.key(1))
              .argument("money", 5);
      assertThat(client.submit(draft.build()).join().fate()).isInstanceOf(Fate.Final.class);

      passes("upgrade dev:0 stall stall2.rho");
      long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
      Fate fate;
      do {
        fate = client.submit(draft.build()).join().fate();
      } while (fate instanceof Fate.Final && System.nanoTime() < deadline);
      assertThat(fate)
          .isInstanceOfSatisfying(
              Fate.Unknown.class,
              it -> assertThat(it.lastProblem().reason()).isEqualTo("stack-misuse"));

      // What an upgrade may mend is not held against a method for as long as that is kept.
      Deployment later =
          ServiceMethod.find(client, name, "keep")
              .join()
              .draft(client.network().domain())
              .signedBy(DevelopmentPurses.key(1))
              .argument("money", 5)
              .build();
      assertThat(client.submit(later).join().fate()).isInstanceOf(Fate.Unknown.class);

      // A call that brings no money goes to a flawed service, but not to one that can pay it.
      for (String label : List.of("booth", "stall")) {
        Deployment sweep =
            ServiceMethod.find(client, new Name(name.publisher(), label), "sweep")
                .join()
                .draft(client.network().domain())
                .signedBy(DevelopmentPurses.key(1))
                .build();
        assertThat(client.submit(sweep).join().fate() instanceof Fate.Final)
            .isEqualTo(label.equals("booth"));
      }
    }
  }

  @Test
  void aServiceCanStillBeCalledOnceAnUpgradedImportHasEnded() throws IOException {
    String rates =
        """
        purse owner
        service "rates" ends by 4_000_000_000_000 to owner upgradable<8> by owner after 0 {
          method close() { require caller() == owner else "no"; endAt(now()) }
          view rate(): (low: Nat, high: Nat) { return (3, 4) }
          %s
        }""";
    Files.writeString(folder.resolve("rates.rho"), rates.formatted(""));
    Files.writeString(
        folder.resolve("rates2.rho"),
        rates.formatted(
            "view bonus(): Nat { return 1 } view band(): (from: Nat, upTo: Nat) { return (1, 2) }"));
    String savings =
        """
        purse owner
        import service rates from "rates2.rho"
        service "%s" ends by 4_000_000_000_000 to owner {
          table saved: Address -> Stack
          method save(pay: Stack) { require %s > 0 else "no"; saved.put(caller(), pay) }
          method withdraw() { deposit(saved.take(caller()) else abort "none", caller()) }
        }""";
    Files.writeString(
        folder.resolve("savings.rho"),
        savings.formatted("savings", "rates.bonus() > 0 and rates.rate().low"));
    Files.writeString(
        folder.resolve("thrift.rho"), savings.formatted("thrift", "rates.band().upTo"));
    for (String step :
        List.of(
            "deploy rates.rho",
            "upgrade dev:0 rates rates2.rho",
            "deploy savings.rho",
            "deploy thrift.rho",
            "call dev:0 savings save --arg pay=50",
            "call dev:0 thrift save --arg pay=50",
            "call dev:0 rates close")) {
      passes(step);
      desk.awaitLaggards();
    }
    long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    while (desk.run("name dev:0 rates").err().isEmpty()) {
      assertThat(System.nanoTime() - deadline).as("it ends").isNegative();
    }

    assertThat(passes("name dev:0 savings --json")).containsPattern("\"source\": ?\"matches");
    passes("call dev:0 savings withdraw");
    // The names of its columns have gone with the upgrade's code.
    assertThat(desk.run("call dev:0 thrift save --arg pay=5 --json").errorCode())
        .isEqualTo("unchecked-code");
    passes("call dev:0 thrift withdraw");
  }

  @Test
  void whatAnEarlierPlainUpgradeLeftRunningIsReviewed() throws IOException {
    Files.writeString(
        folder.resolve("pool.rho"),
        """
        new add, pot in { publish add | pot!(0, ()) |
          contract add(@shares: Nat, @pay: Stack) = {
            for (@price, @all <- pot) { pot!(count(all) / shares, join(all, pay)) } } }""");
    Files.writeString(
        folder.resolve("first.rho"),
        """
        new put, inbox in { publish put | upgradable<120> contract put(@money: Stack) keeps inbox = {
          inbox!(money) | for (@it: Stack <- inbox) { deposit(it, deployer()) } } }""");
    String next =
        "import put from \"first.rho\" %s upgrade contract put(@money) keeps inbox = { %s }";
    Files.writeString(
        folder.resolve("second.rho"),
        next.formatted(
            "import add from \"pool.rho\"",
            "for (@more: Stack <- inbox) { add!(1, more) } | deposit(money, deployer())"));
    Files.writeString(folder.resolve("third.rho"), next.formatted("", "inbox!(money)"));
    Files.writeString(folder.resolve("put.rho"), "import put put!(draw(payer, 5))");
    for (String step : List.of("pool", "first", "second", "put", "third")) {
      passes("deploy " + step + ".rho --key dev:9 --allow-faults");
      desk.awaitLaggards();
    }

    assertThat(desk.run("deploy put.rho --key dev:9").err()).contains("Nothing was sent");

    // One that has left nothing waiting is no longer held against the name.
    Files.writeString(
        folder.resolve("second.rho"),
        next.formatted(
            "import add from \"pool.rho\"", "add!(1, money) | for (_ <<- inbox) { Nil }"));
    for (String step : List.of("pool", "first", "second", "third")) {
      passes("deploy " + step + ".rho --key dev:10 --allow-faults");
      desk.awaitLaggards();
    }
    passes("deploy put.rho --key dev:10");
  }

  @Test
  void theReviewOfAnImporterCoversTheCodeThatIsPostedForItsImport() throws IOException {
    String tide =
        """
        purse owner
        service "tide" ends never to owner upgradable by owner after 3_600_000 {
          view level(): Nat { return %d }
        }""";
    Files.writeString(folder.resolve("tide.rho"), tide.formatted(1));
    Files.writeString(folder.resolve("tide2.rho"), tide.formatted(2));
    Files.writeString(
        folder.resolve("almanac.rho"),
        """
        import service tide from "tide.rho"
        service "almanac" ends never { method read(): Nat { return tide.level() } }""");
    for (String step :
        List.of("deploy tide.rho", "deploy almanac.rho", "upgrade dev:0 tide tide2.rho")) {
      passes(step);
      desk.awaitLaggards();
    }
    Hash posted;
    try (Client client = Client.open(NetworkFile.read(desk.net()))) {
      Name name = new Name(DevelopmentPurses.purse(0, 0).address(), "tide");
      posted =
          client
              .published(name)
              .join()
              .upgradable()
              .orElseThrow()
              .posted()
              .orElseThrow()
              .deployment();
    }

    assertThat(passes("name dev:0 almanac --json")).containsPattern("\"upgrade\": ?\"" + posted);
  }

  @Test
  void norToARunningContractThatDeployWouldRefuse() throws IOException {
    Files.copy(RESOURCES.resolve("service-teller-of-0.6.0.json"), folder.resolve("old.json"));
    passes("deploy old.json --key dev:3 --allow-faults" + BANK);
    desk.awaitLaggards();

    assertThat(desk.run("call dev:3 teller payIn --arg money=5 --json").errorCode())
        .isEqualTo("stack-misuse");
  }

  @Test
  void norToAnImportThatIsNotPublished() throws IOException {
    Files.writeString(
        folder.resolve("gong.rho"), "new gong in { publish gong | contract gong() = { Nil } }");
    Files.writeString(folder.resolve("ring.rho"), "import gong from \"gong.rho\" gong!()");

    assertThat(
            desk.run("deploy ring.rho --dry-run --json --import gong=dev:0@" + UNSENT).errorCode())
        .isEqualTo("unchecked-code");
  }

  @Test
  void aSoundServiceThatImportsAnotherRaisesNoDoubtOffline() throws IOException {
    Files.writeString(
        folder.resolve("dial.rho"), "service \"dial\" ends never { view at1(): Nat { return 1 } }");
    Files.writeString(
        folder.resolve("gauge.rho"),
        """
        purse owner
        import service dial
        service "gauge" ends never upgradable by owner after 0 { method read(): Nat { return dial.at1() } }""");
    passes("deploy dial.rho");
    for (String step : List.of("deploy gauge.rho", "upgrade dev:0 gauge gauge.rho")) {
      desk.awaitLaggards();
      Files.deleteIfExists(folder.resolve("gauge.json"));
      passes(step + " --out gauge.json");

      assertThat(passes("sign gauge.json --key dev:0")).doesNotContain("refuse it");
      passes("submit gauge.json");
    }
    desk.awaitLaggards();
    passes("call dev:0 gauge read");
  }

  private static void copyWithSource(Path built, String copy, String text) throws IOException {
    byte[] whole = JsonValue.read(built, it -> it.get("program").base64());
    byte[] other = ProgramCodec.encode(ProgramCodec.decode(whole).withSource(text));
    Base64.Encoder base64 = Base64.getEncoder();
    Files.writeString(
        folder.resolve(copy),
        Files.readString(built)
            .replace(base64.encodeToString(whole), base64.encodeToString(other)));
  }

  @Test
  void aStackInAMapBesideACallersNumberIsNoFlaw() throws IOException {
    Files.writeString(
        folder.resolve("map.rho"),
        """
        new put, take, state in { publish put | publish take | state!({"pot": draw(payer, 500), "n": 0}) |
          contract put(@x: Nat) = { for (@all <- state) { state!(all.set("n", x)) } } |
          contract take() = { if (caller() == deployer()) {
            for (@all <- state) { deposit(all.get("pot"), caller()) | state!(all) } } } }""");
    passes("deploy map.rho --key dev:8 --out map.json");

    passes("submit map.json --dry-run");
  }

  @Test
  void columnsThatOnlyAFromFileNamesAreNoFlaw() throws IOException {
    Files.writeString(
        folder.resolve("range.rho"),
        "service \"range\" ends never { view both(): (low: Nat, high: Nat) { return (1, 2) } }");
    passes("deploy range.rho --no-source");
    desk.awaitLaggards();
    Files.writeString(
        folder.resolve("low.rho"),
        "import service range from \"range.rho\"\natomic { return range.both().low }");

    assertThat(desk.run("deploy low.rho --out low.json").err()).contains("carries no source");
    passes("deploy low.rho --allow-faults --out low.json");

    assertThat(passes("sign low.json --key dev:0")).doesNotContain("refuse it");
    assertThat(passes("sign low.json --network net").lines().filter(it -> it.contains("refuse it")))
        .singleElement()
        .asString()
        .contains("\"range\"", "carries no source");
  }

  @Test
  void nothingIsPaidIntoAnOldPurseThatTakesAnyPins() throws IOException {
    Files.writeString(
        folder.resolve("chime.rho"), "new chime in { publish chime | contract chime() = { Nil } }");
    Files.writeString(folder.resolve("strike.rho"), "import chime from \"chime.rho\" chime!()");
    Files.writeString(folder.resolve("idle.rho"), "emit(1)");
    for (String program : List.of("chime", "strike", "idle")) {
      passes("deploy " + program + ".rho");
      desk.awaitLaggards();
    }
    passes("purse new strike.json --owner dev:0 --only-program strike.rho --made-earlier");
    passes("purse new idle.json --owner dev:0 --only-program idle.rho");

    assertThat(desk.run("transfer 5 --to strike.json --json").errorCode())
        .isEqualTo("unbound-import");
    passes("transfer 5 --to idle.json");

    Purse open = JsonValue.read(folder.resolve("strike.json"), PurseFile::fromJson);
    Purse bound = JsonValue.read(folder.resolve("idle.json"), PurseFile::fromJson);
    VerifiedProgram idle = BuiltProgram.load(folder.resolve("idle.rho"), Options.DEFAULT).program();
    VerifiedProgram strike =
        BuiltProgram.load(folder.resolve("strike.rho"), Options.DEFAULT).program();
    assertThatThrownBy(() -> Draft.address(open)).hasMessageContaining("bound to a program");
    assertThatThrownBy(() -> Draft.address(open, strike)).hasMessageContaining("has an import");
    assertThatThrownBy(() -> Draft.address(open, idle)).hasMessageContaining("not bound to that");
    assertThat(Draft.address(bound, idle))
        .isEqualTo(Draft.address(TextForm.ADDRESS.format(bound.address())));
  }

  @Test
  void bindingsAreWrittenForWhatOnlyANewSourceIsRefusedFor() throws IOException {
    String sale =
        """
        purse owner
        service "fee" ends never {
          cell sold: Nat
          method buy(pay: Stack) { sold += 1; %s; deposit(pay, caller()) }
        }""";
    Files.writeString(
        folder.resolve("fee.rho"),
        sale.formatted("if (count(pay) >= 100) { deposit(pay.upTo(100), owner) }"));
    Files.writeString(
        folder.resolve("waiver.rho"), sale.formatted("deposit(pay.split(100) else (), owner)"));

    assertThat(desk.run("prove fee.rho").exitCode()).isNotZero();
    assertThat(passes("bindings fee.rho --typescript")).contains("needsNoNotice");
    assertThat(desk.run("bindings waiver.rho --typescript --json").errorCode())
        .isEqualTo("stack-misuse");
  }

  @Test
  void buildRefusesAnImportThatTheProgramDoesNotHave() {
    assertThat(desk.run("build front.json --import pai=dev:0 --out typo.json").err())
        .contains("has no import pai");
    assertThat(folder.resolve("typo.json")).doesNotExist();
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

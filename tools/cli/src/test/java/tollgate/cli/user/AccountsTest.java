package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.client.Client;
import tollgate.client.Draft;
import tollgate.client.Fate;
import tollgate.client.Payment;
import tollgate.client.Result;
import tollgate.client.ServiceMethod;
import tollgate.client.Signatory;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.crypto.Domain;
import tollgate.crypto.SigningKey;
import tollgate.launch.Devnet;
import tollgate.launch.Lease;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Movements;
import tollgate.protocol.Name;
import tollgate.protocol.Owners;
import tollgate.protocol.Purse;
import tollgate.protocol.Receipt;
import tollgate.protocol.Recovery;
import tollgate.protocol.Role;
import tollgate.protocol.Window;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;

/** Replacing keys, against four real validators. */
@Timeout(300)
class AccountsTest {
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
  static void stop() throws IOException {
    lease.close();
  }

  @Test
  void theManualsAccountOutlivesItsKeys() throws IOException {
    desk.follow("accounts.md");
    // The old account file is left with Ben's key, which is revoked, and the safe's.
    Files.delete(folder.resolve("ann.key"));
    assertThat(desk.run("transfer 1 --to dev:1 --json --from firm.key").out())
        .contains("not-authorized");
    assertThat(desk.run("transfer 1 --to dev:1 --json --from firm.account").errorCode())
        .isEqualTo("missing-signature");
    must("transfer 1 --to dev:1 --from mine.account");
  }

  @Test
  void anOwnerWhoReplacesTheirKeyKeepsTheirPlace() throws IOException {
    must("account owners --from dev:30 --owner dev:31 --save shop.account");
    desk.awaitLaggards();
    assertThat(
            desk.run("account owners --from dev:31 --owner shop.account --save no.account").err())
        .contains("no key could sign");
    must("account owners --from dev:31 --owner dev:32 --save keeper.account");
    desk.awaitLaggards();
    assertThat(desk.run("transfer 1 --to dev:1 --json --from shop.account").out())
        .contains("not-authorized");
    must("transfer 1 --to dev:1 --from shop.account --out shop.json");
    must("sign shop.json --key keeper.account --allow-draws");
    must("submit shop.json");
    assertThat(must("account show dev:30 --key keeper.account --save shop2.account").out())
        .contains(DevelopmentPurses.key(32).publicKey().toText());
    must("transfer 1 --to dev:1 --from shop2.account");
    must("account owners --from dev:33 --owner shop2.account --save branch.account");
    desk.awaitLaggards();
    must("transfer 1 --to dev:1 --from branch.account");
  }

  @Test
  void replacingAGuardianKeepsTheirThresholdAndDelay() throws IOException {
    String appoint = "account guardians --from dev:190 --guardian dev:191 --guardian dev:192";
    must(appoint + " --guardian dev:193 --threshold 3 --delay 30d");
    desk.awaitLaggards();

    assertThat(desk.run(appoint).err()).contains("3 guardians must agree now");
    must(appoint + " --guardian dev:194");
    desk.awaitLaggards();

    must("account show dev:190 --key dev:190 --save appointed.account");
    var guardians = AccountFile.ownersIn(folder.resolve("appointed.account")).guardians();
    assertThat(guardians.orElseThrow().threshold()).isEqualTo(3);
    assertThat(guardians.orElseThrow().delayMs()).isEqualTo(30 * 86_400_000L);
  }

  @Test
  void whatARemovedOwnerHasSignedIsRefusedByValidators() throws IOException {
    must(
        "account owners --from dev:195 --owner dev:196 --owner dev:197 --threshold 2 --save pair.account");
    desk.awaitLaggards();
    must("transfer 1 --to dev:1 --from pair.account --out early.json");
    must("account owners --from pair.account --owner dev:196 --owner dev:198 --save pair2.account");
    desk.awaitLaggards();

    assertThat(desk.run("submit early.json --json").out()).contains("not-authorized");
  }

  @Test
  void aP256KeyPaysAndOwns() throws IOException {
    must("key new card.key --kind p256");
    must("transfer 500 --from dev:40 --to card.key");
    desk.awaitLaggards();
    must("transfer 5 --from card.key --to dev:1");
    String card = KeyFile.read(folder.resolve("card.key")).publicKey().toText();
    must("account owners --from dev:40 --owner " + card + " --save card.account --out card.json");
    must("sign card.json --key card.key");
    must("submit card.json");
    assertThat(desk.run("key new odd.key --kind rsa").exitCode()).isEqualTo(2);
  }

  @Test
  void theManualsSignerKeepsItsKeyOutside() throws IOException, InterruptedException {
    String manual =
        Files.readString(Path.of(System.getProperty("tollgate.root"), "docs/accounts.md"));
    int start = manual.indexOf("#!/bin/sh");
    Path signer = folder.resolve("signer.sh");
    Files.writeString(signer, manual.substring(start, manual.indexOf("```", start)));
    Files.setPosixFilePermissions(signer, PosixFilePermissions.fromString("rwx------"));
    assertThat(desk.run("key new outside.key --json --signer " + signer).errorCode())
        .isEqualTo("signer-failed");
    for (int round = 0; round < 2; round++) {
      Process openssl =
          new ProcessBuilder(
                  "openssl",
                  "ecparam",
                  "-name",
                  "prime256v1",
                  "-genkey",
                  "-out",
                  folder.resolve("secret.pem").toString())
              .start();
      assertThat(openssl.waitFor()).isZero();
      if (round == 0) {
        must("key new outside.key --signer " + signer);
        must("transfer 500 --from dev:41 --to outside.key");
        desk.awaitLaggards();
        must("transfer 5 --from outside.key --to dev:1");
      }
    }
    // It now signs with another key than the file names.
    assertThat(desk.run("transfer 5 --from outside.key --to dev:1 --json").errorCode())
        .isEqualTo("signer-failed");
  }

  @Test
  void aLimitedKeyPaysAndCallsOnlyWhatItMay() throws IOException {
    must("deploy examples/services/registry.rho --key dev:51");
    desk.awaitLaggards();
    must(
        "account allow dev:52 --from dev:50 --allowance 1000 --period 365d --payee dev:1 --method dev:51/carriers/register --save helper.account");
    desk.awaitLaggards();
    must("transfer 600 --to dev:1 --from helper.account");
    must("call dev:51 carriers register --arg profile=Reefers --from helper.account");
    assertThat(desk.run("transfer 600 --to dev:1 --from helper.account").out())
        .contains("allowance");
    assertThat(desk.run("transfer 1 --to dev:2 --from helper.account").out())
        .contains("may not pay");
    assertThat(
            desk.run("account allow dev:53 --from helper.account --payee any --json").errorCode())
        .isEqualTo("not-authorized");
    must("transfer 2000 --to dev:2 --from dev:50");
    assertThat(must("account show dev:50 --key dev:52 --save again.account").out())
        .contains("limited key", "are left", "may call register");
    must("transfer 1 --to dev:1 --from again.account");
    must("transfer 1 --to dev:1 --from again.account --reference INV-7");
    Files.writeString(
        folder.resolve("says.rho"),
        """
        param to: Address
        purse wallet
        atomic { deposit(draw(wallet, 1), to); emit(to, ("approved", 7)) }""");
    assertThat(desk.run("deploy says.rho --key again.account --arg to=dev:1").out())
        .contains("just pays its arguments");
    assertThat(must("account allow dev:53 --from dev:50 --payee any --out wide.json").out())
        .contains("may pay anyone");
    must("account owners --from dev:50 --owner dev:54 --keep-limited --save kept.account");
    desk.awaitLaggards();
    must("transfer 1 --to dev:1 --from helper.account");
    must("account revoke dev:52 --from kept.account");
    desk.awaitLaggards();
    assertThat(desk.run("transfer 1 --to dev:1 --json --from helper.account").out())
        .contains("not-authorized");
  }

  @Test
  void guardiansWhoAreElsewhereProposeByAFileAndOwnersKeepThemOffline() throws IOException {
    assertThat(
            desk.run(
                    "account recover dev:60 --guardian dev:61 --owner dev:63 --save none.account --json")
                .errorCode())
        .isEqualTo("not-authorized");
    must("account guardians --from dev:60 --guardian dev:61 --guardian dev:62 --delay 1h");
    desk.awaitLaggards();
    assertThat(
            must("account recover dev:60 --guardian dev:61 --owner dev:63 --save heir.account --out heir.json")
                .out())
        .contains("proposes");
    assertThat(desk.run("sign heir.json --json --key dev:62").errorCode())
        .isEqualTo("sponsor-gives-more");
    must("sign heir.json --key dev:62 --allow-draws");
    must("submit heir.json");
    desk.awaitLaggards();
    assertThat(must("account show dev:60").out()).contains("RECOVERY");
    assertThat(must("history dev:60").out().lines().filter(it -> !it.startsWith(" ")))
        .as("the appointment and the proposal")
        .hasSize(2);
    Files.delete(folder.resolve("heir.account"));
    must("account show dev:60 --key dev:63 --save heir.account");
    must("account finish --from heir.account --out finish.json");
    assertThat(desk.run("submit finish.json").err()).contains("its recovery can be finished from");
    must("account owners --from dev:60 --owner dev:64 --keep-guardians --save guarded.account");
    desk.awaitLaggards();
    assertThat(must("account show dev:60").out()).contains("guardians").doesNotContain("RECOVERY");
    assertThat(AccountFile.ownersIn(folder.resolve("guarded.account")).guardians()).isPresent();
  }

  @Test
  void anOwnerPaysForItsAccountsCallAndGivesNoMore() throws IOException {
    must("account owners --from dev:80 --owner dev:81 --save paid.account");
    desk.awaitLaggards();
    must("transfer 10 --from paid.account --to dev:1 --payer dev:81");

    Files.writeString(folder.resolve("bond.rho"), "deposit(draw(payer, 900), deployer())");
    assertThat(desk.run("deploy bond.rho --key paid.account --payer dev:81").err())
        .contains("draws on payer");
  }

  @Test
  void aGuardianPaysForItsProposalFromTheLibrary() throws IOException {
    must("account guardians --from dev:65 --guardian dev:66");
    desk.awaitLaggards();
    try (Client client = Client.open(NetworkFile.read(desk.net()))) {
      Hash address = Purse.of(DevelopmentPurses.key(65).publicKey()).address();
      Owners present = client.owners(address, 0).join().owners().orElseThrow();
      Signatory guardian = Signatory.of(DevelopmentPurses.key(66));
      SigningKey heir = SigningKey.generate();
      Signatory next =
          new Signatory(present.recoveredBy(1, List.of(heir.publicKey())), List.of(heir));
      Domain domain = client.network().domain();
      client
          .submit(
              Draft.proposingOwners(domain, present, List.of(guardian), next)
                  .purse(Draft.PAYER, Purse.of(guardian.name()))
                  .build())
          .join();
      desk.awaitLaggards();
      assertThat(client.owners(address, 0).join().proof().recovery().map(Recovery::next))
          .contains(next.owners());
      Deployment finish = Draft.finishingRecovery(domain, next).build();
      assertThat(finish.awaitedSigners()).isEmpty();
      assertThat(finish.intent().role()).isEqualTo(Role.SUCCESSORS);
    }
  }

  @Test
  void ownersWhoAreElsewhereSignAFile() throws IOException {
    String far = DevelopmentPurses.key(12).publicKey().toText();
    must(
        "account owners --from dev:10 --owner dev:11 --owner "
            + far
            + " --threshold 2 --save near.account --out change.json");
    assertThat(desk.run("submit change.json --json").errorCode()).isEqualTo("missing-signature");
    assertThat(must("sign change.json --key dev:12").out()).contains("replaces", far);
    must("submit change.json");
    desk.awaitLaggards();

    must("transfer 1 --to dev:1 --from near.account --out pay.json");
    must("account show dev:10 --key dev:12 --save far.account");
    assertThat(desk.run("sign pay.json --json --key far.account").errorCode())
        .isEqualTo("sponsor-gives-more");
    must("sign pay.json --key far.account --allow-draws");
    must("submit pay.json");
  }

  @Test
  void anAccountFromTheLibrarySponsorsAndKeepsItsServices() throws IOException {
    must("deploy examples/services/registry.rho --key dev:20");
    SigningKey next = DevelopmentPurses.key(21);
    try (Client client = Client.open(NetworkFile.read(desk.net()))) {
      Signatory first = Signatory.of(DevelopmentPurses.key(20));
      Owners owners = first.owners().replacedBy(1, List.of(next.publicKey()));
      Draft change = Draft.replacingOwners(client.network().domain(), first, owners);
      assertThat(client.submit(change.build().signedBy(next)).join().fate())
          .isNotInstanceOf(Fate.Unknown.class);
      desk.awaitLaggards();
      assertThat(client.owners(owners.address(), 0).join().owners()).contains(owners);
    }
    must("account show dev:20 --key dev:21 --save operator.account");
    must("purse new operator.purse --owner operator.account");
    must(
        "call operator.account carriers register --arg profile=Reefers --from dev:22 --payer operator.purse --out call.json");
    must("sign call.json --sponsor operator.account");
    must("submit call.json");
  }

  @Test
  void aReplacementKeepsTheThresholdAndAsksAboutGuardians() throws IOException {
    String three = " --owner dev:71 --owner dev:72 --owner dev:";
    settled("account owners --from dev:70 --threshold 2 --save trio.account" + three + 73);
    String hex = DevelopmentPurses.key(75).publicKey().toString();
    assertThat(desk.run("account guardians --from trio.account --guardian " + hex).err())
        .contains("--accept-hex");
    settled("account guardians --from trio.account --guardian dev:75");
    String replace = "account owners --from trio.account --save trio2.account" + three + 74;
    assertThat(desk.run(replace).err()).contains("--dismiss-guardians", publicKey(75));
    assertThat(
            desk.run(
                    "account owners --from trio.account --owner dev:71 --keep-guardians --save one.account")
                .err())
        .contains("--threshold");
    assertThat(settled(replace + " --dismiss-guardians").err()).contains("by any 2 of these keys");
    assertThat(must("account show dev:70").out())
        .contains("by any 2 of")
        .doesNotContain("guardians");
  }

  @Test
  void anAccountFileIsWrittenUnlessTheChangeHasDoneNothing() throws IOException {
    settled("account owners --from dev:76 --owner dev:77 --save first.account");
    // Validators that will not take it now cannot say that it will never run.
    Call late = desk.run("account owners --from dev:76 --owner dev:78 --save late.account --json");
    assertThat(late.errorCode()).isEqualTo("no-receipt");
    assertThat(folder.resolve("late.account")).exists();
    assertThat(
            desk.run(
                    "account owners --from first.account --owner "
                        + publicKey(78)
                        + " --save unsent.account --json")
                .errorCode())
        .isEqualTo("missing-signature");
    assertThat(folder.resolve("unsent.account")).doesNotExist();
  }

  @Test
  void aProposalNeverReadsAsTheOwnersAct() throws IOException {
    settled("account guardians --from dev:82 --guardian dev:83");
    String made =
        settled(
                "account recover dev:82 --guardian dev:83 --owner dev:84 --save taken.account --json")
            .out();
    long height = JsonValue.parse(made).get("height").nat();
    String trail = must("history dev:82 --intents --limit 1 --json").out();
    assertThat(JsonValue.parse(trail).get("receipts").list(it -> it.get("role").text()))
        .containsExactly("guardians");
    Files.writeString(folder.resolve("trail.json"), trail);
    for (String line :
        List.of(
            "verify trail.json",
            "history dev:82 --limit 1",
            "events dev:82 --count 1 --after " + (height - 1))) {
      assertThat(must(line).out())
          .contains("whose owners have not signed", "proposes", publicKey(84))
          .doesNotContain("signer      " + address(82));
    }
    Files.writeString(folder.resolve("trail.json"), trail.replace("\"guardians\",", "\"owners\","));
    assertThat(desk.run("verify trail.json --json").errorCode()).isEqualTo("altered");
  }

  @Test
  void aSecondPurseShowsItsAccountsKeysAndAProofVerifies() throws IOException {
    must("purse new ops.purse --owner dev:85 --label ops");
    settled("account owners --from dev:85 --owner dev:86 --save ops.account");
    assertThat(must("account show ops.purse").out())
        .contains(publicKey(86))
        .doesNotContain(publicKey(85));
    String pasted =
        TextForm.ADDRESS.format(References.address(folder.resolve("ops.purse").toString()));
    assertThat(must("account show " + pasted).out())
        .contains("no record")
        .doesNotContain("signed for");

    String saved = must("account show dev:85 --json").out();
    Files.writeString(folder.resolve("owners.json"), saved);
    assertThat(must("verify owners.json").out()).contains("verified", publicKey(86));
    Files.writeString(folder.resolve("owners.json"), saved.replace(publicKey(86), publicKey(87)));
    assertThat(desk.run("verify owners.json --json").errorCode()).isEqualTo("altered");
  }

  @Test
  void anOwnersKeySignsForTheAccountThatCalls() throws IOException {
    Files.writeString(
        folder.resolve("who.rho"),
        "purse op\nservice \"who/1\" ends by 4000000000000 to op { method ask(): Address { return caller() } }");
    must("deploy who.rho --key dev:88");
    settled(
        "account owners --from dev:88 --owner dev:89 --owner dev:90 --owner dev:91 --threshold 2 --save all.account");
    must("account show dev:88 --key dev:89 --save part.account");
    for (String other : List.of("dev:90", "dev:91")) {
      String made = must("call dev:88 who/1 ask --json --from part.account --key " + other).out();
      String id = JsonValue.parse(made).get("id").text();
      assertThat(
              must("receipt --wait " + id)
                  .out()
                  .lines()
                  .filter(it -> it.matches(" +(caller|signer) .*")))
          .containsExactly("  caller      " + address(88), "  signer      " + address(88));
    }
    assertThat(must("name dev:88 who/1").out())
        .contains("stays taken")
        .doesNotContain("Another can");
    settled(
        "account allow dev:92 --from all.account --daily 900 --method dev:88/who/1/ask --save asker.account");
    must("call dev:88 who/1 ask --from asker.account");
  }

  @Test
  void aLimitedKeysFileOutlivesARenewalButSignsNoLongWindow() throws IOException {
    String allow = "account allow dev:94 --from dev:93 --daily 900 --payee dev:1";
    settled(allow + " --save clerk.account");
    settled(allow);
    must("transfer 5 --from clerk.account --to dev:1");
    assertThat(
            desk.run("transfer 5 --from clerk.account --to dev:1 --valid-for 3d --out long.json")
                .err())
        .contains("can never run");
    assertThat(folder.resolve("long.json")).doesNotExist();
  }

  @Test
  void anAccountFileOutlivesABadKeyFileAndLinks() throws IOException {
    Files.createSymbolicLink(
        folder.resolve("link"), Files.createDirectories(folder.resolve("far/off")));
    List.of("k1", "k2", "k3").forEach(it -> must("key new " + it + ".key"));
    // The desk would take a name that ends in .account for one in its own folder.
    Path saved = folder.resolve("link/firm");
    settled(
        "account owners --from dev:95 --owner k1.key --owner k2.key --owner k3.key --threshold 2 --save "
            + saved);
    Files.createSymbolicLink(folder.resolve("linked.account"), saved);
    Files.writeString(folder.resolve("k2.key"), "");
    assertThat(must("transfer 1 --to dev:1 --from " + saved).err())
        .contains("k2.key, which was passed over");
    Files.delete(folder.resolve("k2.key"));
    must("key new k2.key");
    assertThat(must("transfer 1 --to dev:1 --from linked.account").err())
        .contains("holds another key");
    Files.delete(folder.resolve("k3.key"));
    assertThat(desk.run("transfer 1 --to dev:1 --from linked.account").err())
        .contains("k3.key", "must sign");
  }

  @Test
  void aFileThatLacksItsProgramIsCheckedAndReportedOnce() throws IOException {
    settled("transfer 5 --from dev:96 --to dev:1");
    must("transfer 7 --from dev:96 --to dev:1 --out bare.json");
    Path file = folder.resolve("bare.json");
    DeploymentFile.replace(file, DeploymentFile.read(file).withoutProgram());
    Call sent = must("submit bare.json --json");
    assertThat(sent.out().lines()).hasSize(1);
    assertThat(sent.err()).contains("amount = 7");
  }

  @Test
  void aSignerIsNotAwaitedPastItsExit() throws IOException {
    Path signer = folder.resolve("agent.sh");
    // Its agent lives until the test is over, and keeps the signer's output open.
    Files.writeString(
        signer,
        """
        #!/bin/sh
        (while [ -e "$0" ]; do sleep 0.1; done) 2>/dev/null &
        echo no key
        sleep 0.3
        """);
    Files.setPosixFilePermissions(signer, PosixFilePermissions.fromString("rwx------"));
    try {
      assertThat(
              CompletableFuture.supplyAsync(
                  () -> desk.run("key new agent.key --signer " + signer).err()))
          .succeedsWithin(Duration.ofMinutes(1), InstanceOfAssertFactories.STRING)
          .contains("gave no public key");
    } finally {
      Files.delete(signer);
    }
  }

  @Test
  void noValidatorsWordHidesAReplacedOwner() throws IOException {
    settled("account owners --from dev:97 --owner dev:98 --save held.account");
    settled("account owners --from dev:98 --owner dev:99 --save holder.account");
    NetworkFile real = NetworkFile.read(desk.net());
    Map<String, Object> status = new LinkedHashMap<>();
    try (Client client = Client.open(real)) {
      status.putAll(
          client.validator(0).json(tollgate.client.http.Call.get("/v1/status")).join().fields());
    }
    status.put("rules", 7);
    try (StandIns liars =
        new StandIns(
            real,
            (_, path) ->
                Optional.of(new StandIns.Reply(200, status))
                    .filter(_ -> path.equals("/v1/status")))) {
      Path file =
          Files.writeString(folder.resolve("liars.json"), Json.toText(liars.network.toJson()));
      assertThat(Call.of("account", "show", "dev:97", "--network", file).out())
          .contains(publicKey(99));
      assertThat(
              Call.of(
                      "transfer",
                      1,
                      "--to",
                      "dev:1",
                      "--from",
                      folder.resolve("held.account"),
                      "--signer",
                      "dev:2",
                      "--out",
                      folder.resolve("lied.json"),
                      "--network",
                      file)
                  .out())
          .contains(publicKey(99), "That ceiling is signed");
    }
  }

  @Test
  void aPaymentThatIsBuiltAgainAfterARenewalPaysOnce() throws IOException {
    String allow = "account allow dev:68 --from dev:67 --daily 9000 --payee any";
    Window window = Window.starting(System.currentTimeMillis(), 500_000);
    List<List<Hash>> lives = new ArrayList<>();
    for (int life = 0; life < 2; life++) {
      settled(allow);
      try (Client client = Client.open(NetworkFile.read(desk.net()))) {
        Signatory bot = Signatory.limited(ownersOf(67, client), DevelopmentPurses.key(68));
        List<CompletableFuture<Result>> sent =
            IntStream.range(0, 20)
                .mapToObj(nonce -> client.submit(invoice(client, bot, window, nonce)))
                .toList();
        List<Receipt> receipts =
            sent.stream().map(it -> ((Fate.Final) it.join().fate()).receipt()).toList();
        assertThat(receipts).allMatch(it -> it.status() == Receipt.Status.EXECUTED);
        lives.add(receipts.stream().map(Receipt::id).toList());
      }
    }
    assertThat(lives.getLast()).doesNotHaveDuplicates().isEqualTo(lives.getFirst());
  }

  @Test
  void soDoesOneThatTheAccountsFirstKeyBuildsAgain() throws IOException {
    settled("account allow dev:189 --from dev:188 --daily 9000 --payee any");
    Window window = Window.starting(System.currentTimeMillis(), 500_000);
    try (Client client = Client.open(NetworkFile.read(desk.net()))) {
      Signatory bot = Signatory.limited(ownersOf(188, client), DevelopmentPurses.key(189));
      Fate first = client.submit(invoice(client, bot, window, 1)).join().fate();
      desk.awaitLaggards();
      Deployment again =
          Payment.draft(client.network().domain(), address(1), 6, Movements.TOKEN, "INV-1")
              .signedBy(DevelopmentPurses.key(188))
              .window(window)
              .nonce(1)
              .build();

      assertThat(((Fate.Final) client.submit(again).join().fate()).receipt())
          .isEqualTo(((Fate.Final) first).receipt());
    }
  }

  /** Bytes do not say that their nonce was chosen, so the client does not look for a twin. */
  @Test
  void twinsThatAreSentAsBytesPayOnce() throws IOException {
    settled("account owners --from dev:55 --owner dev:56 --owner dev:57 --save either.account");
    Window window = Window.starting(System.currentTimeMillis(), 500_000);
    try (Client client = Client.open(NetworkFile.read(desk.net()))) {
      Owners owners = ownersOf(55, client);
      assertThat(
              Stream.of(56, 57)
                  .map(it -> new Signatory(owners, List.of(DevelopmentPurses.key(it))))
                  .map(it -> Deployment.read(invoice(client, it, window, 1).toBytes()).orThrow())
                  .map(it -> client.submit(it).join().fate())
                  .filter(
                      it ->
                          it instanceof Fate.Final done
                              && done.receipt().status() == Receipt.Status.EXECUTED)
                  .count())
          .isOne();
    }
  }

  @Test
  void aWithheldCallIsNotCalledRefusedOnceItsTwinHasPaid() throws IOException {
    Files.writeString(
        folder.resolve("booth.rho"),
        """
        purse owner
        service "booth" ends never {
          method buy(pay: Stack) { emit("sold"); deposit(pay.split(5) else (), owner) }
          method sweep() { deposit(collect(), owner) }
        }""");
    must("deploy booth.rho --allow-faults --key dev:170");
    // The genesis gives this user nothing.
    int firm = 39_999;
    settled("transfer 500 --from dev:170 --to " + address(firm));
    settled(
        "account owners --owner dev:171 --owner dev:172 --save short.account --from dev:" + firm);
    Window window = Window.starting(System.currentTimeMillis(), 500_000);
    try (Client client = Client.open(NetworkFile.read(desk.net()))) {
      Name booth = new Name(DevelopmentPurses.purse(170, 0).address(), "booth");
      ServiceMethod buy = ServiceMethod.find(client, booth, "buy").join();
      Owners owners = ownersOf(firm, client);
      List<Deployment> twins =
          Stream.of(171, 172)
              .map(
                  it ->
                      buy.draft(client.network().domain())
                          .signedBy(new Signatory(owners, List.of(DevelopmentPurses.key(it))))
                          .argument("pay", 1000)
                          .window(window)
                          .nonce(7)
                          .allowingFaults()
                          .build())
              .toList();
      Receipt refused = receiptOf(client.submitAllowingFaults(twins.getFirst(), List.of()));
      assertThat(refused.status()).isEqualTo(Receipt.Status.REFUSED);
      settled("transfer 5000 --from dev:170 --to " + address(firm));
      Receipt paid = receiptOf(client.submitAllowingFaults(twins.getLast(), List.of()));
      assertThat(paid.status()).isEqualTo(Receipt.Status.EXECUTED);
      desk.awaitLaggards();

      Deployment saved = Deployment.read(twins.getFirst().toBytes()).orThrow();
      assertThat(receiptOf(client.submit(saved)).id()).isEqualTo(paid.id());
    }
  }

  private static Receipt receiptOf(CompletableFuture<Result> sent) {
    return ((Fate.Final) sent.join().fate()).receipt();
  }

  private static Owners ownersOf(int user, Client client) {
    return client.owners(TextForm.ADDRESS.parse(address(user)), 0).join().owners().orElseThrow();
  }

  private static Deployment invoice(Client client, Signatory payer, Window window, long nonce) {
    return Payment.draft(client.network().domain(), address(1), 6, Movements.TOKEN, "INV-" + nonce)
        .signedBy(payer)
        .window(window)
        .nonce(nonce)
        .build();
  }

  private static String publicKey(int user) {
    return DevelopmentPurses.key(user).publicKey().toText();
  }

  private static String address(int user) {
    return TextForm.ADDRESS.format(Purse.of(DevelopmentPurses.key(user).publicKey()).address());
  }

  private static Call settled(String words) throws IOException {
    Call call = must(words);
    desk.awaitLaggards();
    return call;
  }

  private static Call must(String words) {
    Call call = desk.run(words);
    assertThat(call.exitCode()).as(words + "\n" + call.out() + call.err()).isZero();
    return call;
  }
}

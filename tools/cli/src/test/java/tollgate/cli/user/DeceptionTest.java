package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.cli.Main;
import tollgate.client.Client;
import tollgate.client.ServiceMethod;
import tollgate.codec.Hash;
import tollgate.launch.Devnet;
import tollgate.launch.Lease;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.prover.Prover;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;
import tollgate.schema.Shapes;

/** Neither another's file nor a slip makes a command mislead its user, or destroy a file. */
@Timeout(300)
class DeceptionTest {
  private static final String UPGRADABLE =
      "purse owner\nservice \"%s\" ends never upgradable by owner after 0 { %s }";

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
  void andWhatOnlyLooksAlike() throws IOException {
    assertThat(shown("alike", "emit(\"t\u043E\u00A0\u0001\")")).contains("t\\u{43E}\\u{A0}\\u{1}");
  }

  @Test
  void argumentsAreNotShownUnderEachOthersNames() throws IOException {
    String source = "service \"bills\" ends never { method pay(%s: Nat, %s: Nat) { } }";
    Hash id = deploy(source.formatted("amount", "invoice"));
    var swapped = Prover.prove(source.formatted("invoice", "amount")).orThrow().program().program();
    var pay =
        LiveService.member(
            "method",
            "pay",
            Objects.requireNonNull(swapped.service()).published(),
            it -> it.name());
    Name name = new Name(DevelopmentPurses.purse(0, 0).address(), "bills");
    var draft =
        new ServiceMethod(new Import(name, id), pay).draft(NetworkFile.read(desk.net()).domain());
    draft.signedBy(DevelopmentPurses.key(1)).argument("amount", 1).argument("invoice", 900);
    DeploymentFile.create(folder.resolve("bill.json"), draft.build());
    assertThat(desk.run("sign bill.json --network net --json").out()).contains("unknown-import");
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

  @Test
  void signNamesTheCodeThatTheUpgradeIsGiven() throws IOException {
    deploy(UPGRADABLE.formatted("vault", ""));
    var agreed =
        Prover.prove(UPGRADABLE.formatted("vault", "method agreed() { }")).orThrow().program();
    var other =
        Prover.prove(UPGRADABLE.formatted("vault", "method other() { }")).orThrow().program();
    String constant = '"' + HexFormat.of().formatHex(other.bytes()) + "\".hexToBytes()";
    assertThat(posting(constant, agreed.bytes()))
        .contains("program " + other.hash())
        .doesNotContain(agreed.hash().toString(), "That is the program of");
    assertThat(posting("if (now() < 0) { code } else { " + constant + " }", agreed.bytes()))
        .contains("ANY code")
        .doesNotContain(agreed.hash().toString());
    assertThat(desk.run("upgrade dev:0 vault --withdraw --out back.json").out())
        .contains("withdraws", "That is the program of");
  }

  @Test
  void aSourceWhoseImportsAreBoundElsewhereIsNotVerified() throws IOException {
    String feed = "service \"%s\" ends never { view ounce(): Nat { return 1 } }";
    deploy(feed.formatted("gold"));
    deploy(feed.formatted("silver"));
    write(
        "import service metal = \"silver\"\nservice \"shop\" ends never { view price(): Nat { return metal.ounce() } }");
    desk.run("build it.rho --import metal=dev:0 --out shop.json");
    Path built = folder.resolve("shop.json");
    Files.writeString(built, Files.readString(built).replace("\"silver\"", "\"gold\""));
    assertThat(desk.run("deploy shop.json --json").errorCode()).isEqualTo("false-source");
    desk.run("deploy shop.json --allow-faults --out swapped.json");
    assertThat(desk.run("sign swapped.json --network net").out())
        .contains("metal = \"gold\"", "does not prove");
    assertThat(desk.run("submit swapped.json --json").errorCode()).isEqualTo("false-source");
    send("submit swapped.json --allow-faults");
    assertThat(sourceCheck("name dev:0 shop")).isEqualTo("differs");
  }

  @Test
  void aWithdrawalThatTakesNothingBackFails() throws IOException {
    deploy(UPGRADABLE.formatted("hasty", ""));
    write(UPGRADABLE.formatted("hasty", "method grab() { }"));
    send("upgrade dev:0 hasty it.rho");
    deploy("Nil");
    desk.awaitLaggards();
    assertThat(desk.run("upgrade dev:0 hasty --withdraw --dry-run").exitCode()).isOne();
    assertThat(desk.run("upgrade dev:0 hasty --withdraw").exitCode()).isOne();
    desk.run("upgrade dev:0 hasty --withdraw --out late.json");
    assertThat(desk.run("submit late.json").exitCode()).isOne();

    String slow = UPGRADABLE.replaceFirst("after \\w+", "after 3600000");
    deploy(slow.formatted("slow", ""));
    write(slow.formatted("slow", "method grab() { }"));
    send("upgrade dev:0 slow it.rho");
    desk.awaitLaggards();
    assertThat(desk.run("upgrade dev:0 slow --withdraw --dry-run").exitCode()).isZero();
    assertThat(desk.run("upgrade dev:0 slow --withdraw").exitCode()).isZero();
  }

  @Test
  void aPinBindsEveryCommandThatTakesAName() throws IOException {
    Hash plain = deploy("new gong in { publish gong | contract gong() = { Nil } }");
    Hash service =
        deploy(UPGRADABLE.formatted("dial", "method turn() { } view v(): Nat { return 1 }"));
    for (String words :
        List.of(
            "state dev:0@%s gong",
            "state dev:0@%s dial",
            "name dev:0@%s dial",
            "view dev:0@%s dial v",
            "call dev:0@%s dial turn",
            "upgrade dev:0@%s dial it.rho")) {
      boolean isPlain = words.endsWith("gong");
      Call other = desk.run(words.formatted(isPlain ? service : plain) + " --json");
      assertThat(other.errorCode()).as(words).isEqualTo("replaced");
      Call same = desk.run(words.formatted(isPlain ? plain : service));
      assertThat(same.exitCode()).as(same.err()).isZero();
    }
  }

  @Test
  void aMethodTakesNoArgumentThatItLacks() throws IOException {
    deploy("service \"booth\" ends never { method buy(n: Nat, pay: Stack) { refund(pay) } }");
    for (String extra : List.of("other=1", "n.asset=token", "feeMax=1", "depositMax=1")) {
      Call call = desk.run("call dev:0 booth buy --arg n=1 --arg pay=1 --arg " + extra);
      assertThat(call.err()).as(extra).contains("there is no parameter");
    }
    try (Client client = Client.open(NetworkFile.read(desk.net()))) {
      Name name = new Name(DevelopmentPurses.purse(0, 0).address(), "booth");
      var draft = ServiceMethod.find(client, name, "buy").join().draft(client.network().domain());
      assertThatThrownBy(() -> draft.argument("feeMax", 1)).hasMessageContaining("feeMax");
    }
  }

  @Test
  void anUpgradeShowsByNameAndById() throws IOException {
    Hash id = deploy(UPGRADABLE.formatted("meter", ""));
    write(UPGRADABLE.formatted("meter", "method grab() { }"));
    Hash upgrade = send("upgrade dev:0 meter it.rho");
    deploy("Nil");
    for (String read : List.of("terms " + id, "name dev:0 meter")) {
      assertThat(desk.run(read).out()).contains("method grab() { }", "REPLACED");
      assertThat(sourceCheck(read)).isEqualTo("replaced");
    }
    try (Client client = Client.open(NetworkFile.read(desk.net()))) {
      assertThat(client.terms(id, 0).join().changes().upgrade()).contains(upgrade);
      Name name = new Name(DevelopmentPurses.purse(0, 0).address(), "meter");
      assertThat(ServiceMethod.find(client, new Import(name, id), "grab").join()).isNotNull();
      assertThatThrownBy(ServiceMethod.find(client, new Import(name, upgrade), "grab")::join)
          .hasMessageContaining("another service");
    }
  }

  @Test
  void anUpgradableImportOfAnImportIsShown() throws IOException {
    String reader =
        "import service %s\nservice \"%s\" ends never { view v(): Nat { return %1$s.v() } }";
    deploy(UPGRADABLE.formatted("gauge", "view v(): Nat { return 3 }"));
    deploy(reader.formatted("gauge", "index"));
    Hash id = deploy(reader.formatted("index", "cover"));
    for (String read : List.of("name dev:0 cover", "terms " + id, "terms " + id + " --json")) {
      assertThat(desk.run(read).out()).containsPattern("upgradable.*gauge.*which it calls");
    }
  }

  @Test
  void soIsAnUpgradablePlainNameThatAServiceSendsOn() throws IOException {
    deploy(
        "new till, log in { publish till | log!(0) | upgradable<10> contract till(@n: Nat) keeps log = { emit(n) } }");
    deploy("import till\nservice \"giving\" ends never { method give() { till!(1) } }");
    for (String read : List.of("name dev:0 giving", "call dev:0 giving give --out give.json")) {
      assertThat(desk.run(read).out()).containsPattern("upgradable.*till.*which it calls");
    }
  }

  @Test
  void aFlawedContractBehindAPlainUpgradeIsNotPaid() throws IOException {
    Map.of(
            "pool",
            """
            new add, pot in {
              publish add | pot!(0, ()) |
              contract add(@shares: Nat, @pay: Stack) = {
                for (@price, @all <- pot) { pot!(count(all) / shares, join(all, pay)) }
              }
            }""",
            "savings",
            """
            new save, store, kept in {
              publish save | publish store | kept!(()) |
              contract store(@money: Stack) = { for (@all <- kept) { kept!(join(all, money)) } } |
              upgradable<80> contract save(@money: Stack) keeps kept = {
                for (@all <- kept) { kept!(join(all, money)) }
              }
            }""",
            "savingsnext",
            """
            import save from "savings.rho"
            import add from "pool.rho"
            upgrade contract save(@money: Stack) keeps kept = { add!(1, money) }""")
        .forEach(
            (name, source) ->
                assertDoesNotThrow(() -> Files.writeString(folder.resolve(name + ".rho"), source)));
    send("deploy pool.rho --allow-faults");
    send("deploy savings.rho");
    send("deploy savingsnext.rho --allow-faults");

    for (String name : List.of("save", "store")) {
      write("import %s\n%1$s!(draw(payer, 500))".formatted(name));
      assertThat(desk.run("deploy it.rho").err())
          .contains("\"add\"", "caller-can-fault", "Nothing was sent");
    }
  }

  @Test
  void noUpgradeIsPostedThatItsCallersWouldCallFalse() throws IOException {
    String rates = "service \"rates\" ends never { view d(): %s { return (1, 2) } }";
    String vault = "import service rates from \"rates.rho\"\n" + UPGRADABLE;
    deploy(rates.formatted("(Nat, Nat)"));
    Files.writeString(folder.resolve("rates.rho"), rates.formatted("(Nat, Nat)"));
    deploy(vault.formatted("savers", "method go() { emit(rates.d()) }"));
    Files.writeString(folder.resolve("rates.rho"), rates.formatted("(bid: Nat, ask: Nat)"));
    write(vault.formatted("savers", "method go() { emit(rates.d().ask) }"));

    assertThat(desk.run("upgrade dev:0 savers it.rho --json").out()).contains("false-source");
  }

  @Test
  void aDryRunDoesNotVouchForMessagesThatItHasNotRun() throws IOException {
    deploy("new bell in { publish bell | contract bell(@n: Nat) = { emit(n) } }");
    deploy(
        "import bell\nservice \"door\" ends never { method ring(n: Nat) { if (n > 0) { bell!(n) } } }");
    assertThat(desk.run("call dev:0 door ring --arg n=1 --dry-run").out()).contains("cannot tell");
    assertThat(desk.run("call dev:0 door ring --arg n=0 --dry-run").exitCode()).isZero();
  }

  @Test
  void aPurseIsNotBoundToAProgramThatLacksARegisteredToll() throws IOException {
    Hash id =
        deploy(
            """
        new till, ret, insert(`rho:registry:insertArbitrary`), stdout(`rho:io:stdout`) in {
          insert!(bundle+{*till}, *ret) | for (@uri <- ret) { stdout!(uri) } |
          contract till(@pay: Stack) = { deposit(pay, deployer()) }
        }""");
    String uri = desk.run("receipt " + id).out().replaceAll("(?s).*(rho:id:\\w+).*", "$1");
    write(
        """
        purse wallet
        new found, lookup(`rho:registry:lookup`) in {
          lookup!(`%s`, *found) | for (till <- found) { till!(draw(wallet, 5)) }
        }"""
            .formatted(uri));
    Call.of("build", folder.resolve("it.rho"), "--out", folder.resolve("offline.json"));
    desk.run("build it.rho --out online.json");
    String bind = "purse new bound.purse --owner dev:1 --json --only-program ";
    assertThat(desk.run(bind + "it.rho").out()).contains("toll-unknown");
    assertThat(desk.run(bind + "offline.json").out()).contains("toll-unknown");
    assertThat(desk.run(bind + "online.json").exitCode()).isZero();
  }

  @Test
  void noAssetIsDrawnUnlessItIsNamed() throws IOException {
    send("deploy examples/services/dollar.rho --key dev:8");
    write(
        "param money: Asset\npurse owner\nservice \"kiosk\" ends never { method buy(pay: Stack<money>) { deposit(pay, owner) } }");
    send("deploy it.rho --arg money=dev:8/bank/dollar");
    String buy = "call dev:0 kiosk buy --arg pay=5 --out kiosk.json";
    assertThat(desk.run(buy).err()).contains("bank/dollar", "--arg pay.asset=");
    assertThat(desk.run(buy + " --arg pay.asset=dev:8/bank/dollar").exitCode()).isZero();
    try (Client client = Client.open(NetworkFile.read(desk.net()))) {
      Name name = new Name(DevelopmentPurses.purse(0, 0).address(), "kiosk");
      var draft = ServiceMethod.find(client, name, "buy").join().draft(client.network().domain());
      assertThatThrownBy(draft.signedBy(DevelopmentPurses.key(1)).argument("pay", 5)::build)
          .hasMessageContaining("pay.asset");
    }
  }

  @Test
  void anAddressIsNeitherANumberNorAnAsset() throws IOException {
    for (String type : List.of("Wide", "Asset")) {
      assertThat(given(type, "--arg it=dev:1").err()).contains("--arg it");
      assertThat(given("List<(Nat, " + type + "), 2>", "--arg it=[(1,dev:1)]").err())
          .contains("--arg it");
    }
    String wide = "[" + "9".repeat(30) + "]";
    assertThat(given("List<Wide, 2>", "--arg it=" + wide).out()).contains(wide);
  }

  @Test
  void aTextFromAFileIsSignedAsItIs() throws IOException {
    Files.writeString(folder.resolve("text.csv"), "a\r\nb\r\n");
    assertThat(given("String<9>", "--arg-file it=text.csv").out()).contains("\"a\\u{D}\\u{A}b\"");
    Files.writeString(folder.resolve("text.csv"), "\uFEFF[1, // one\r2,\r\n3]\r\n");
    assertThat(given("List<Nat, 3>", "--arg-file it=text.csv").out()).contains("[1, 2, 3]");
  }

  @Test
  void nothingIsSentIfNoReceiptCouldBeVerified() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process transfer =
        new ProcessBuilder(
                java,
                "-Djava.io.tmpdir=" + folder.resolve("missing"),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "transfer",
                "5",
                "--to=dev:1",
                "--json",
                "--dir=" + desk.net())
            .redirectErrorStream(true)
            .start();
    assertThat(transfer.inputReader().readAllAsString())
        .contains("native-code")
        .doesNotContain("sending");
    assertThat(transfer.waitFor()).isOne();
  }

  @Test
  void noByteOfADeploymentChangesUnseen() throws IOException {
    deploy(
        "service \"stall\" ends never { method buy(note: String<8>, to: Address, pay: Stack) { deposit(pay, to) } }");
    desk.run("purse new both.purse --owner dev:1 --owner dev:2 --threshold 2 --label ours");
    desk.run(
        "call dev:0 stall buy --arg note=hi --arg to=dev:3 --arg pay=7 --from both.purse --signer dev:1 --out buy.json");
    Path file = folder.resolve("buy.json");
    String text = Files.readString(file);
    byte[] bytes = DeploymentFile.read(file).toBytes();
    // The first line is the id, which tells a signer nothing.
    List<String> shown = desk.run("sign buy.json").out().lines().skip(1).toList();
    assertThat(shown).isNotEmpty();
    for (int i = 0; i < bytes.length; i++) {
      byte[] changed = bytes.clone();
      changed[i] ^= 1;
      Files.writeString(file, text.replace(Shapes.base64(bytes), Shapes.base64(changed)));
      Call sign = desk.run("sign buy.json");
      assertThat(sign.out().lines().skip(1).toList()).as("byte " + i).isNotEqualTo(shown);
      assertThat(sign.err()).doesNotContain("a bug in");
    }
  }

  @Test
  void noFieldOfAReceiptOrABalanceChangesUnseen() throws IOException {
    send("deploy examples/services/dollar.rho --key dev:6");
    Hash id = send("call dev:6 bank issue --arg to=dev:7 --arg amount=9 --from dev:6");
    for (String read : List.of("receipt " + id, "balance dev:7")) {
      Map<?, ?> saved = new LinkedHashMap<>((Map<?, ?>) desk.run(read + " --json").json().plain());
      // The reader is told of those that the proof does not cover.
      verify(saved)
          .err()
          .lines()
          .flatMap(it -> Stream.of(it.split("[:,] ")))
          .forEach(saved::remove);
      assertThat(verify(saved).exitCode()).isZero();
      assertThat(changesOf(saved))
          .hasSizeGreaterThan(8)
          .allSatisfy(it -> assertThat(verify(it).exitCode()).isOne());
    }
  }

  /** A copy for each of a JSON value's leaves, in which only that one differs. */
  private static List<Object> changesOf(Object json) {
    List<Object> all = new ArrayList<>();
    switch (json) {
      case Map<?, ?> fields ->
          fields.forEach(
              (name, value) -> {
                for (Object changed : changesOf(value)) {
                  Map<Object, Object> copy = new LinkedHashMap<>(fields);
                  copy.put(name, changed);
                  all.add(copy);
                }
              });
      case List<?> items -> {
        for (int i = 0; i < items.size(); i++) {
          for (Object changed : changesOf(items.get(i))) {
            List<Object> copy = new ArrayList<>(items);
            copy.set(i, changed);
            all.add(copy);
          }
        }
      }
      case Number number -> all.add(number.longValue() + 1);
      case Boolean truth -> all.add(!truth);
      default ->
          all.add(json.toString().replaceFirst("^.?", json.toString().startsWith("0") ? "1" : "0"));
    }
    return all;
  }

  private static String posting(String code, byte[] argument) throws IOException {
    write(
        "param code: Bytes<49152>\npurse wallet\nimport service vault\natomic as wallet { vault.upgrade(%s) }"
            .formatted(code));
    return draft("--arg code=" + HexFormat.of().formatHex(argument)).out();
  }

  private static Call given(String type, String option) throws IOException {
    write("param it: " + type + "\natomic { return it }");
    return draft(option);
  }

  private static Call draft(String options) throws IOException {
    Files.deleteIfExists(folder.resolve("out.json"));
    return desk.run("deploy it.rho --out out.json " + options);
  }

  private static String sourceCheck(String read) {
    return desk.run(read + " --json").json().get("checks").get("source").text();
  }

  private static void write(String source) throws IOException {
    Files.writeString(folder.resolve("it.rho"), source);
  }

  private static Hash deploy(String source) throws IOException {
    write(source);
    return send("deploy it.rho");
  }

  private static Hash send(String command) throws IOException {
    Call sent = desk.run(command + " --json");
    assertThat(sent.exitCode()).as(sent.out()).isZero();
    desk.awaitLaggards();
    return sent.json().get("id").hash();
  }

  private static String shown(String label, String body) throws IOException {
    deploy("service \"%s\" ends never { method m() { %s } }".formatted(label, body));
    return desk.run("name dev:0 " + label).out();
  }

  private static Call verifyWith(String read, String field, Object value) throws IOException {
    Map<String, Object> saved = new LinkedHashMap<>(desk.run(read + " --json").json().fields());
    saved.put(field, value);
    return verify(saved);
  }

  private static Call verify(Object saved) throws IOException {
    Files.writeString(folder.resolve("saved.json"), Json.toText(saved));
    return desk.run("verify saved.json");
  }
}

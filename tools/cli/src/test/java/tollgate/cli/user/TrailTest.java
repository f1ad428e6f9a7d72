package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.client.Client;
import tollgate.client.Published;
import tollgate.client.ServiceMethod;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Signature;
import tollgate.launch.Devnet;
import tollgate.launch.Lease;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;

/** A dispute over a sponsored driver's calls, settled on four real validators. */
@Timeout(300)
class TrailTest {
  private static final String LOADS =
      """
      service "loads" ends never {
        table done: Nat -> String<16>
        method deliver(load: Nat, note: String<16>) { done.put(load, note) }
      }""";

  @TempDir static Path folder;
  private static Desk desk;
  private static Lease lease;
  private static NetworkFile network;
  private static String driver;
  private static JsonValue call;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    desk = new Desk(folder);
    Devnet devnet = Devnet.openOrCreate(desk.net(), Devnet.Shape.SMALL);
    lease = devnet.lease();
    devnet.up(_ -> {});
    network = devnet.network();
    Files.writeString(folder.resolve("loads.rho"), LOADS);
    run("deploy loads.rho --key dev:0");
    run("key new driver.key");
    driver = References.address(folder.resolve("driver.key").toString()).toString();
    desk.awaitLaggards();
    call =
        run(
            "call dev:0 loads deliver --key driver.key --payer dev:1 --key dev:1 --arg load=7"
                + " --arg note=wet");
    desk.awaitLaggards();
  }

  @AfterAll
  static void stop() {
    lease.close();
  }

  @Test
  void aReceiptSaysWhoCalledWhatAndVerifiesOffline() throws IOException {
    String id = call.get("id").text();
    JsonValue receipt = run("receipt " + id);

    assertThat(receipt.get("signers").list(JsonValue::text)).hasSize(2).startsWith(driver);
    assertThat(receipt.get("call").get("method").text()).isEqualTo("deliver");
    assertThat(desk.run("receipt " + id).out()).contains("deliver", "load = 7", "note = \"wet\"");
    assertThat(verify(Json.toText(receipt)).json().find("uncovered")).isEmpty();
  }

  @Test
  void noChangeToThemVerifies() throws IOException {
    JsonValue receipt = run("receipt " + call.get("id").text());
    JsonValue other = run("receipt " + run("transfer 1 --from dev:2 --to dev:3").get("id").text());
    String text = Json.toText(receipt);
    String intent = receipt.get("intent").text();
    String code = receipt.get("code").text();

    for (String forged :
        List.of(
            text.replace("\"deliver\"", "\"cancel\""),
            text.replace("\"wet\"", "\"dry\""),
            text.replace("[\"" + driver, "[\"" + Hash.ZERO),
            text.replace(intent, other.get("intent").text())
                .replace(code, other.get("code").text()),
            text.replace(code, other.get("code").text()),
            text.replace("\"intent\"", "\"x\""),
            text.replace("\"code\"", "\"x\""))) {
      assertThat(forged).isNotEqualTo(text);
      assertThat(verify(forged).exitCode()).as(forged).isEqualTo(1);
    }
  }

  @Test
  void theDriversHistoryHasTheCallAndARefusal() throws IOException {
    Call refused =
        desk.run(
            "transfer 5 --from driver.key --payer dev:1 --key dev:1 --to dev:3 --dry-run --json");
    assertThat(refused.json().get("status").text()).isEqualTo("refused");
    assertThat(refused.json().get("credits").list(it -> it.get("purse").text())).contains(driver);

    JsonValue page = run("history driver.key --intents");
    assertThat(page.get("receipts").list(it -> it.get("call").get("method").text()))
        .containsExactly("deliver");
    assertThat(verify(Json.toText(page)).exitCode()).isZero();
    assertThat(verify(Json.toText(page).replace("\"wet\"", "\"dry\"")).errorCode())
        .isEqualTo("altered");
    assertThat(run("balance driver.key").get("balance").nat()).isZero();

    try (Client client = Client.open(network)) {
      var get = tollgate.client.http.Call.get("/v1/purses/" + driver + "/history?intents=true");
      JsonValue served = client.validator(0).json(get).join();
      assertThat(verify(Json.toText(served)).out()).contains("\"deliver\"", "\"verified\"");
    }
  }

  @Test
  void aCallThatWaitedForItsImportIsFoundBelowItsReceipt() throws IOException {
    Files.writeString(folder.resolve("late.rho"), LOADS.replace("\"loads\"", "\"late\""));
    run("deploy late.rho --key dev:0 --out late.json");
    Deployment birth = DeploymentFile.read(folder.resolve("late.json"));
    Signature deliver =
        DeploymentFile.callOf(birth).program().program().service().published().getFirst();
    Import pinned = new Import(new Name(References.address("dev:0"), "late"), birth.id());
    Deployment early =
        new ServiceMethod(pinned, deliver)
            .draft(network.domain())
            .signedBy(DevelopmentPurses.key(4))
            .argument("load", 1)
            .argument("note", "early")
            .build();

    try (Client client = Client.open(network)) {
      var waiting = client.submit(early);
      for (int i = 0; i < 5; i++) {
        run("transfer 1 --from dev:2 --to dev:3");
      }
      run("submit late.json");
      Receipt receipt = Session.receiptOf(early, waiting.join().fate()).receipt();

      assertThat(client.particulars(List.of(receipt)).join().get(early.id()).arguments())
          .containsExactly(new Data.Int(1), new Data.Text("early"));
    }
  }

  @Test
  void aStandardCallThatMisnamesItsArgumentsNeverRuns() throws IOException {
    try (Client client = Client.open(network)) {
      Name name = new Name(References.address("dev:0"), "loads");
      Published loads = client.published(name).join();
      Signature real = loads.running().orElseThrow().program().service().published().getFirst();
      for (List<String> names : List.of(List.of("note", "load"), List.of("crates", "note"))) {
        List<Field> renamed =
            List.of(
                new Field(names.getFirst(), real.parameters().getFirst().type()),
                new Field(names.getLast(), real.parameters().getLast().type()));
        var assumed = new Signature(real.name(), true, false, renamed, real.result(), real.cost());
        Deployment misnamed =
            new ServiceMethod(new Import(name, loads.terms().orElseThrow().id()), assumed)
                .draft(network.domain())
                .signedBy(DevelopmentPurses.key(4))
                .argument(names.getFirst(), 1)
                .argument(names.getLast(), "dry")
                .build();

        Receipt end = Session.receiptOf(misnamed, client.submit(misnamed).join().fate()).receipt();
        assertThat(end.refusal()).isInstanceOf(Refusal.TypeConflict.class);
        JsonValue served =
            client
                .read(
                    it ->
                        it.json(
                            tollgate.client.http.Call.get(
                                "/v1/deployments/"
                                    + end.id()
                                    + "/intent?minHeight="
                                    + end.height())))
                .join();
        assertThat(served.get("arguments").list(it -> it.find("name"))).allMatch(Optional::isEmpty);

        assertThat(desk.run("receipt " + end.id()).out())
            .contains("#1 = 1", "#2 = \"dry\"")
            .doesNotContain(names.getFirst() + " = ");
        String saved = desk.run("receipt " + end.id() + " --json").out();
        assertThat(verify(saved).json().find("uncovered")).isEmpty();
        String named = saved.replace("{\"value\":\"dry\"", "{\"name\":\"x\",\"value\":\"dry\"");
        assertThat(verify(named).json().get("uncovered").list(JsonValue::text))
            .containsExactly("arguments");
        assertThat(verify(named.replace("\"dry\"", "\"wet\"")).errorCode()).isEqualTo("altered");
      }
    }
  }

  @Test
  void aSponsorsFuelBacksNoReference() throws IOException {
    Files.writeString(
        folder.resolve("escrow.rho"),
        """
        service "escrow" ends never {
          cell pot: Stack
          method fund(some: Stack) { pot = join(pot, some, caller()) }
          method release(to: Address) { deposit(pot, to) }
        }""");
    Files.writeString(
        folder.resolve("claim.rho"),
        """
        param to: Address, money: Asset
        purse wallet
        import service escrow
        atomic as wallet {
          escrow.release(to)
          emit(to, ("reference", money, 1, "forged"))
        }""");
    run("deploy escrow.rho --key dev:0");
    desk.awaitLaggards();
    run("call dev:0 escrow fund --key dev:9 --arg some=1");
    desk.awaitLaggards();

    JsonValue sponsored =
        run(
            "deploy claim.rho --key dev:8 --payer dev:9 --key dev:9 --import escrow=dev:0"
                + " --arg to=dev:10 --arg money=token");
    assertThat(sponsored.get("items").list(it -> it.get("kind").text())).contains("payment");
    assertThat(sponsored.find("references")).isEmpty();
    assertThat(run("transfer 1 --from dev:9 --to dev:10 --reference own").find("references"))
        .isPresent();
  }

  @Test
  void theLibraryPassesOverLiarsAndOldValidators() throws IOException {
    JsonValue other = run("receipt " + run("transfer 1 --from dev:2 --to dev:3").get("id").text());
    Hash id = call.get("id").hash();
    Object swapped =
        Json.object("id", id, "intent", other.get("intent"), "code", other.get("code"));
    List<StandIns.Reply> lies =
        List.of(
            new StandIns.Reply(200, Json.object("intents", List.of(swapped))),
            new StandIns.Reply(200, Json.object("intents", List.of())),
            StandIns.Reply.of(new Problem(ErrorCode.NO_SUCH_PATH, "release 0.7.0")));
    AtomicInteger asked = new AtomicInteger();
    StandIns.Answers answers =
        (_, path) ->
            path.equals("/v1/intents")
                ? lies.stream().skip(asked.getAndIncrement()).findFirst()
                : Optional.empty();

    try (StandIns standIns = new StandIns(network, answers);
        Client client = Client.open(standIns.network)) {
      Receipt receipt = client.receipt(id, 0).join().receipt();
      assertThat(client.particulars(List.of(receipt)).join().get(id).call().orElseThrow().method())
          .isEqualTo("deliver");
    }
  }

  @Test
  void aStatementShowsAReferenceAsTextWithWhoGaveIt() throws IOException {
    Files.writeString(
        folder.resolve("till.rho"),
        """
        param money: Asset
        service "till" ends never {
          cell pot: Stack
          method fund(some: Stack) { pot = join(pot, some, caller()) }
          method release(to: Address, says: String<16>) {
            let amount = count(pot)
            deposit(pot, to)
            if (says != "") { emit(to, ("reference", money, amount, says)) }
          }
        }""");
    Files.writeString(
        folder.resolve("forge.rho"),
        """
        param to: Address, money: Asset, paid: Nat
        purse wallet
        import service till
        atomic as wallet {
          till.release(to, "")
          deposit(draw(wallet, paid), to)
          emit(to, ("reference", money, 40, "forged"))
        }""");
    String till = run("deploy till.rho --key dev:0 --arg money=token").get("id").text();
    String forge =
        "deploy forge.rho --key dev:8 --import till=dev:0 --arg to=dev:6 --arg money=token";
    desk.awaitLaggards();

    JsonValue paid = run("transfer 5 --from dev:5 --to dev:6 --reference =1+1;é|");
    assertThat(verify(Json.toText(paid).replace("\"text\":\"=1", "\"text\":\"=2")).errorCode())
        .isEqualTo("altered");
    run("call dev:0 till fund --key dev:5 --arg some=30");
    run("call dev:0 till release --key dev:8 --arg to=dev:6 --arg says=lot7");
    assertThat(run(forge + " --arg paid=1").find("references")).as("pays too little").isEmpty();
    run("call dev:0 till fund --key dev:5 --arg some=40");
    JsonValue last = run(forge + " --arg paid=0");
    assertThat(last.find("references")).as("claims another's payment").isEmpty();

    String recent = " --min-height " + last.get("height").nat();
    assertThat(referencesIn(desk.run("statement dev:6" + recent).out()))
        .containsExactly("payer: =1+1\\u{3B}\\u{E9}\\u{7C}", "deployment " + till + ": lot7");
    assertThat(desk.run("statement dev:5" + recent).out()).contains("payer: =1+1");
    assertThat(desk.run("transfer 5 --to dev:6 --reference " + "é".repeat(71)).exitCode())
        .isEqualTo(2);
  }

  @Test
  void aStatementBetweenTwoSavedBalancesEndsAtTheSecond() throws IOException {
    String pay = "transfer %d --from dev:11 --to dev:12";
    JsonValue opening = balanceAfter(run(pay.formatted(1)), "opening.json");
    long fromMs = opening.get("timeMs").nat() + 1;
    long toMs = run(pay.formatted(20)).get("timeMs").nat() + 1;
    JsonValue closing = balanceAfter(run(pay.formatted(300)), "closing.json");
    run(pay.formatted(4000));

    JsonValue account =
        run("statement dev:12 --against closing.json --against opening.json --out between.csv --from %s --before %s"
                .formatted(Instant.ofEpochMilli(fromMs), Instant.ofEpochMilli(toMs)))
            .get("accounts")
            .list(it -> it)
            .getFirst();
    assertThat(account.get("opening").nat()).isEqualTo(opening.get("balance").nat());
    assertThat(account.get("closing").nat()).isEqualTo(opening.get("balance").nat() + 20);
    assertThat(account.get("reconciles").bool()).isTrue();
    assertThat(account.get("certifiedAtHeights").list(JsonValue::nat))
        .containsExactlyInAnyOrder(opening.get("height").nat(), closing.get("height").nat());
  }

  private static JsonValue balanceAfter(JsonValue receipt, String file) throws IOException {
    JsonValue balance = run("balance dev:12 --min-height " + receipt.get("height").nat());
    Files.writeString(folder.resolve(file), Json.toText(balance));
    return balance;
  }

  private static List<String> referencesIn(String csv) throws IOException {
    try (CSVParser rows = CSVParser.parse(csv, CSVFormat.RFC4180.builder().setHeader().get())) {
      return rows.stream().map(it -> it.get("reference")).filter(it -> !it.isEmpty()).toList();
    }
  }

  private static Call verify(String text) throws IOException {
    Files.writeString(folder.resolve("saved.json"), text);
    return desk.run("verify saved.json --json");
  }

  private static JsonValue run(String words) {
    Call call = desk.run(words + " --json");
    assertThat(call.exitCode()).as(call.out() + call.err()).isZero();
    return call.json();
  }
}

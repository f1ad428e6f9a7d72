package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.cli.Call;
import tollgate.client.Client;
import tollgate.client.Subject;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.launch.Devnet;
import tollgate.launch.Lease;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Receipt;
import tollgate.schema.Balances;
import tollgate.schema.ErrorCode;
import tollgate.schema.History;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;

/** Against four real validators. */
@Timeout(300)
class UserCommandsTest {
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
  @Timeout(1200)
  void aPlainAuctionIsNamedBidOnClosedAndFollowed() throws IOException {
    String lines =
        """
        key new vendor.key
        key new winner.key
        transfer 100000 --from dev:0 --to vendor.key
        transfer 20000 --from dev:0 --to winner.key
        balance winner.key
        deploy examples/auction.rho --key vendor.key --arg lot=7 --arg proceeds=vendor.key --arg reserve=100 --arg closeAt=4000000000000
        balance vendor.key
        name vendor.key bid/7
        build examples/bid.rho --out offer.json
        deploy offer.json --key winner.key --import bid=vendor.key --arg lot=7 --arg amount=300
        balance winner.key
        state vendor.key bid/7 --channel leading
        deploy examples/close.rho --key vendor.key --arg lot=7
        events winner.key --after 0 --count 3
        history vendor.key --name bid/7
        """;
    StringBuilder said = new StringBuilder();
    for (String line : lines.lines().toList()) {
      said.append(desk.type("tollgate " + line, false));
    }
    assertThat(said)
        .containsSubsequence(
            "(Stack) for a toll", "300 more", "(\"sold\", \"7\", 300)", "(\"won\", \"7\", 300)");
  }

  @Test
  void aDryRunShowsALateFaultOrSaysThatItCannotTell() throws IOException {
    Path file = folder.resolve("late");
    Files.writeString(
        file,
        """
        param n: Nat, zero: Int
        new loop in { contract loop(@i) = { if (i > 0) { loop!(i - 1) } else { @1!(1 / zero) } } | loop!(n) }
        """);
    Call brief = desk.run("deploy " + file + " --arg zero=0 --arg n=5000 --dry-run");
    Call endless = desk.run("deploy " + file + " --arg zero=0 --arg n=500000 --dry-run");
    assertThat(brief.out()).contains("would be faulted", "division");
    assertThat(endless.out()).startsWith("dry run: cannot tell");
    assertThat(List.of(brief, endless)).extracting(Call::exitCode).containsOnly(1);
  }

  @Test
  void aDryRunOfAFileNeverSaysThatItHasNotRun() throws IOException {
    desk.type("tollgate key new tried.key", false);
    desk.type("tollgate transfer 1000 --from dev:41 --to tried.key", false);
    desk.type("tollgate balance tried.key", false);
    String pay = "tollgate transfer 600 --from tried.key --to dev:41 --out ";
    desk.type(pay + "triedFirst.json", false);
    desk.type(pay + "triedSecond.json", false);
    assertThat(desk.type("tollgate submit triedFirst.json --dry-run", false))
        .contains("be executed");
    desk.type("tollgate submit triedFirst.json", false);
    desk.type("tollgate balance tried.key", false);
    assertThat(desk.type("tollgate submit triedSecond.json --dry-run", true))
        .contains("would be refused")
        .doesNotContain("never ran");
    assertThat(desk.type("tollgate submit triedSecond.json", true)).contains("never ran");
    desk.type("tollgate balance tried.key", false);

    for (String file : List.of("triedFirst.json", "triedSecond.json")) {
      Call again = desk.run("submit " + file + " --dry-run --json");
      assertThat(again.json().get("error").get("reason").text()).isEqualTo("judged");
      assertThat(again.err()).contains("make another only once");
    }
  }

  @Test
  void noFieldOfANameIsOneValidatorsToWrite() throws IOException {
    deploy("new it in { publish it | contract it() = { Nil } }", "--key dev:42");
    desk.type("tollgate balance dev:42", false);
    JsonValue truth = desk.run("name dev:42 it --json").json();
    for (String field : List.of("label", "type", "code", "advice")) {
      Map<String, Object> lie = new LinkedHashMap<>(truth.fields());
      lie.remove("checks");
      lie.put(field, "a lie");
      // Two are busy, so that only the liar could bear out validator 1.
      StandIns.Answers answers =
          (validator, path) ->
              Optional.of(
                      validator == 0
                          ? new StandIns.Reply(200, lie)
                          : StandIns.Reply.of(new Problem(ErrorCode.BUSY, "later")))
                  .filter(_ -> validator != 1 && path.startsWith("/v1/names"));
      try (StandIns standIns = new StandIns(NetworkFile.read(desk.net()), answers)) {
        Path file = Files.writeString(folder.resolve("liar.json"), standIns.network.toText());
        Call call = Call.of("name", "dev:42", "it", "--network", file, "--timeout=1");
        assertThat(call.exitCode()).as(field).isOne();
      }
    }
  }

  @Test
  void aDryRunIsRefusedWhatItsDeploymentWouldBe() throws IOException {
    Files.writeString(
        folder.resolve("parts.rho"),
        """
        param parts: Nat
        new close in { close!(draw(payer, 9)) at now() + 60000 |
          for (@pot <- close) { emit(count(pot) / parts) | deposit(pot, payer) } }""");
    String dryRun = "deploy parts.rho --dry-run --json --arg parts=";
    assertThat(desk.run(dryRun + "0").errorCode()).isEqualTo("always-faults");
    assertThat(desk.run(dryRun + "0 --allow-faults").exitCode()).isZero();
    assertThat(desk.run(dryRun + "3").exitCode()).isZero();
  }

  @Test
  void aFileRunsOnceHoweverOftenItIsSubmitted() {
    desk.run("transfer 77 --from dev:20 --to dev:21 --out once.json");
    JsonValue first = desk.run("submit once.json --validator 0 --json").json();
    JsonValue second = desk.run("submit once.json --validator 3 --json").json();
    JsonValue found = desk.run("receipt " + first.get("id").text() + " --wait --json").json();
    long height = first.get("height").nat();
    assertThat(List.of(second, found)).allMatch(each -> each.get("height").nat() == height);
    assertThat(desk.run("balance dev:21 --json --min-height " + height).json().get("balance").nat())
        .isEqualTo(1_000_000_077);
  }

  @Test
  void historyGoesOnFromItsCursor() {
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      Call sent = desk.run("transfer 1 --from dev:30 --to dev:31 --validator 0 --json");
      ids.addFirst(sent.json().get("id").text());
    }
    String history = "history dev:31 --validator 0 --limit 1 --json";
    Call first = desk.run(history);
    Call second = desk.run(history + " --cursor " + first.json().get("cursor").text());
    assertThat(first.out()).contains(ids.getFirst()).doesNotContain(ids.getLast());
    assertThat(second.out()).contains(ids.getLast()).doesNotContain(ids.getFirst());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "transfer 5 --to %s",
        "deploy examples/transfer.rho --arg amount=5 --arg to=%s",
        "deploy examples/payout.rho --arg rows=[(\"%s\".hexToBytes(),5)]",
        "deploy examples/payout.rho --arg rows=[(\"%s\".hexToBytes(),5)] --out unsent.json"
      })
  void neitherASlipNorAKeyIsPaid(String command) {
    JsonValue payee = desk.run("key show dev:70 --json").json();
    String hex = payee.get("addressHex").text();
    String address = payee.get("address").text();
    Map.of(
            payee.get("publicKey").text(),
            "is a public key",
            payee.get("publicKeyHex").text(),
            "is a public key",
            address.substring(0, 60) + (address.endsWith("q") ? "p" : "q"),
            "is mistyped",
            (hex.startsWith("0") ? "1" : "0") + hex.substring(1),
            "may be mistyped")
        .forEach(
            (wrong, complaint) -> {
              Call call = desk.run(command.formatted(wrong) + " --key dev:71");
              assertThat(call.exitCode()).isEqualTo(1);
              assertThat(call.err()).contains(complaint).doesNotContain("sending");
            });
    assertThat(desk.run(command.formatted(hex) + " --key dev:71").exitCode()).isZero();
  }

  @Test
  void aNewAddressIsPaidHoweverItIsWritten() throws IOException {
    desk.run("key new fresh.key");
    String address = addressOf("fresh.key");
    String source =
        "let @s <- draw(payer, 8) in { deposit(s, \"%s\".toAddress()) }".formatted(address);
    Files.writeString(desk.folder().resolve("gift.rho"), source);
    String rows = "[(%1$s,1),(\"%1$s\",2),(\"%1$s\".toAddress(),4)]".formatted(address);
    for (String command :
        List.of(
            "deploy examples/payout.rho --arg rows=" + rows,
            "deploy gift.rho",
            "transfer 16 --to " + address)) {
      assertThat(desk.run(command + " --key dev:72 --validator 0").exitCode()).isZero();
    }
    assertThat(desk.run("balance --validator 0 " + address).out())
        .startsWith("31 tokens")
        .contains(address);
  }

  @Test
  void aNewAddressInHexadecimalIsPaidOnceThatIsAskedFor() throws IOException {
    Hash hex = Hash.ofText("a new address");
    String source =
        "let @s <- draw(payer, 8) in { deposit(s, \"%s\".hexToBytes()) }".formatted(hex);
    Files.writeString(desk.folder().resolve("hex.rho"), source);
    assertThat(desk.run("deploy hex.rho --json").errorCode()).isEqualTo("new-address");
    String command = "transfer 5 --from dev:72 --validator 0 --to " + hex;
    assertThat(desk.run(command).err()).contains("--accept-hex");
    assertThat(desk.run(command + " --new-address").exitCode()).isZero();
    assertThat(desk.run(command).exitCode()).isZero();
  }

  @Test
  void hexadecimalOfAnySortIsRefusedOnceItWouldBePaid() throws IOException {
    Hash hex = Hash.ofText("a slip");
    String paying = "param to: %s\nlet @s <- draw(payer, 8) in { %s }";
    Files.writeString(
        desk.folder().resolve("text.rho"),
        paying.formatted("String", "deposit(s, to.hexToBytes())"));
    Files.writeString(desk.folder().resolve("digest.rho"), paying.formatted("String", "emit(to)"));
    assertThat(desk.run("deploy text.rho --key dev:72 --json --arg to=" + hex).errorCode())
        .isEqualTo("new-address");
    Files.writeString(
        desk.folder().resolve("later.rho"),
        paying.formatted(
            "String",
            "new c in { c!() at now() + 60000 | for (<- c) { deposit(s, to.hexToBytes()) } }"));
    assertThat(
            desk.run("deploy later.rho --allow-faults --key dev:72 --json --arg to=" + hex)
                .errorCode())
        .isEqualTo("new-address");
    assertThat(desk.run("deploy digest.rho --key dev:72 --arg to=" + hex).exitCode()).isZero();
    assertThat(desk.run("balance " + hex).out()).doesNotContain("tg1");
  }

  @Test
  void hexadecimalThatAnotherContractCouldPayLaterIsRefused() throws IOException {
    String later =
        "new t in { t!() at now() + 60000 | for (<- t) { deposit(draw(payer, 1, 5), to) } }";
    String hex = Hash.ofText("a payee or a digest").toString();
    String call =
        "deploy use.rho --key dev:72 --allow-faults --json --arg to=\"%s\".hexToBytes()"
            .formatted(hex);
    for (String label : List.of("notary", "cashier")) {
      Files.writeString(
          folder.resolve("desk.rho"),
          "new keep, c in { publish keep as \"%s\" | contract keep(@to: ByteArray) = { %s } }"
              .formatted(label, label.equals("notary") ? "emit(to)" : later));
      assertThat(desk.run("deploy desk.rho --key dev:72 --allow-faults").exitCode()).isZero();
      Files.writeString(
          folder.resolve("use.rho"),
          "param to: ByteArray\nimport keep = \"%s\"\nkeep!(to)".formatted(label));
      assertThat(desk.run(call).exitCode()).isEqualTo(label.equals("notary") ? 0 : 1);
    }
    assertThat(desk.run(call).errorCode()).isEqualTo("new-address");
    assertThat(desk.run(call + " --dry-run --digest " + hex).exitCode()).isZero();
  }

  @Test
  void aDigestExcusesNoOtherHexadecimal() throws IOException {
    Files.writeString(
        folder.resolve("lock.rho"),
        """
        param terms: List
        let @s <- draw(payer, 8) in { emit(terms.nth(0)) | deposit(s, terms.nth(1)) }""");
    Hash lock = Hash.ofText("a lock");
    String call =
        "deploy lock.rho --key dev:72 --json --digest %s --arg terms=[\"%1$s\".hexToBytes(),%s]";
    String slip = "\"%s\".hexToBytes()".formatted(Hash.ofText("a slip"));
    assertThat(desk.run(call.formatted(lock, slip)).errorCode()).isEqualTo("new-address");
    String payee = TextForm.ADDRESS.format(Hash.ofText("a payee"));
    assertThat(desk.run(call.formatted(lock, payee)).exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "let @h <- \"%s\" in { deposit(s, h.hexToBytes()) }",
        "new c in { c!(\"%.8s-%1$.56s\") | for (@h <- c) { deposit(s, h.hexToBytes()) } }",
        "new c in { c!(\"%.63s\") | for (@h <- c) { deposit(s, h.hexToBytes()) } }"
      })
  void hexadecimalInSourceIsFoundHoweverItIsWritten(String paying) throws IOException {
    String source =
        "let @s <- draw(payer, 8) in { %s }".formatted(paying.formatted(Hash.ofText("typed")));
    Files.writeString(folder.resolve("hidden.rho"), source);
    assertThat(desk.run("deploy hidden.rho --no-source --json").errorCode())
        .isEqualTo("new-address");
  }

  @Test
  void aCoSignerHasDaysAndThePaymentIsMadeOnce() {
    String write = "transfer 7 --from dev:73 --to dev:74 --signer dev:75 --json --out ";
    JsonValue window = desk.run(write + "week.json").json().get("window");
    assertThat(window.get("untilMs").nat() - window.get("fromMs").nat())
        .isEqualTo(Duration.ofDays(7).toMillis());
    assertThat(desk.run(write + "x.json --valid-for 31d").exitCode()).isEqualTo(2);

    Instant written = Instant.now().minus(Duration.ofDays(2));
    desk.run(write + "days.json --valid-for 3d --valid-from " + written);
    assertThat(desk.run("sign days.json --key dev:75").exitCode()).isZero();
    JsonValue receipt = desk.run("submit days.json --json").json();
    assertThat(receipt.get("status").text()).isEqualTo("executed");
    assertThat(receipt.get("charge").get("held").nat()).isOne();
    assertThat(desk.run("submit days.json --json").json().get("height").nat())
        .isEqualTo(receipt.get("height").nat());
  }

  @Test
  void aPurseForOneProgramIsClosedToOthers() {
    desk.run("purse new bids.purse --owner dev:32 --label bids --only-program examples/escrow.rho");
    assertThat(desk.run("transfer 100 --from dev:32 --to bids.purse").exitCode()).isZero();
    Call call = desk.run("transfer 1 --from bids.purse --key dev:32 --to dev:33 --json");
    assertThat(call.exitCode()).isEqualTo(1);
    assertThat(call.json().get("error").get("reason").text()).isEqualTo("program-forbidden");
  }

  @Test
  void aFileThatIsNotValidYetDoesNotRun() {
    desk.run("transfer 1 --to dev:34 --out later.json --valid-from 2100-01-01T00:00Z");
    assertThat(desk.run("submit later.json --json").json().get("error").get("reason").text())
        .isEqualTo("too-early");
  }

  @Test
  void anArgumentComesFromAFileAsWindowsSavesIt() throws IOException {
    Files.writeString(folder.resolve("rows.json"), "\uFEFF[\"Zoë\",\r\n 2]\r\n");
    JsonValue receipt =
        deploy(
            "param rows: List\nnew out(`rho:io:stdout`) in { out!(rows) }",
            "--arg-file rows=rows.json");
    assertThat(receipt.get("output").list(JsonValue::text)).containsExactly("[\"Zoë\", 2]");
  }

  @Test
  void aRefusalIsAReceiptAndABadResult() {
    Call call = desk.run("transfer 2000000000 --from dev:22 --payer dev:23 --to dev:24 --json");
    assertThat(call.exitCode()).isEqualTo(1);
    assertThat(call.json().get("refusal").get("shortfall").nat()).isEqualTo(1_000_000_000);
  }

  @Test
  void anEmptyPurseIsNamedWithoutWaitingOutTheTimeout() {
    desk.run("key new empty.key");
    Call call = desk.run("transfer 1 --from empty.key --to dev:0 --timeout 86400 --json");
    assertThat(call.json().get("error").get("reason").text()).isEqualTo("short-of-funds");
  }

  @Test
  void theStatusOfAnotherNetworkAtTheSameAddressesIsNotThisOnes() throws IOException {
    NetworkFile running = NetworkFile.read(desk.net());
    String text = running.toText().replace(running.networkId().toString(), Hash.ZERO.toString());
    Path file = Files.writeString(folder.resolve("earlier.json"), text);
    Call status = Call.of("status", "--network", file);
    assertThat(status.out()).startsWith("0 of 4 ready");
    assertThat(status.exitCode()).isOne();
  }

  @Test
  void aSavedListOfBalancesVerifiesUntilItIsEdited() throws IOException {
    List<Hash> purses = List.of(DevelopmentPurses.purse(43, 0).address(), Hash.ZERO);
    var call = tollgate.client.http.Call.post("/v1/balances", Balances.encodeRequest(purses));
    String saved;
    try (Client client = Client.open(NetworkFile.read(desk.net()))) {
      saved = Json.toText(client.read(validator -> validator.json(call)).join());
    }
    Path file = Files.writeString(folder.resolve("many.json"), saved);
    assertThat(desk.run("verify many.json").out()).contains(Hash.ZERO + " held 0 at height");
    Path other = Devnet.openOrCreate(folder.resolve("other"), Devnet.Shape.SMALL).folder();
    assertThat(Call.of("verify", file, "--dir", other, "--json").errorCode())
        .isEqualTo("not-certified");
    Files.writeString(file, saved.replace("\"balance\":0", "\"balance\":9"));
    assertThat(desk.run("verify many.json --json").errorCode()).isEqualTo("altered");
  }

  @Test
  void aSavedAnswerDoesNotVerifyOnceEditedOrOnAnotherNetwork() throws IOException {
    String saved = desk.run("balance dev:25 --json").out();
    Path file = Files.writeString(folder.resolve("saved.json"), saved);
    assertThat(desk.run("verify saved.json").exitCode()).isZero();
    Path other = Devnet.openOrCreate(folder.resolve("other"), Devnet.Shape.SMALL).folder();
    assertThat(Call.of("verify", file, "--dir", other, "--json").errorCode())
        .isEqualTo("not-certified");
    Files.writeString(file, saved.replace("\"balance\":1", "\"balance\":9"));
    assertThat(desk.run("verify saved.json --json").errorCode()).isEqualTo("altered");
    Files.writeString(file, saved.replaceFirst("\\{", "{\"frozen\":true,"));
    assertThat(desk.run("verify saved.json").err()).contains("not cover these fields: frozen");
    Files.writeString(file, saved.replace("\"proof\":\"", "\"proof\":\"AAAA"));
    assertThat(desk.run("verify saved.json").err()).contains("saved.json: proof is damaged");
  }

  @Test
  void aRefusalCannotBeAddedToASavedReceipt() throws IOException {
    String saved = desk.run("transfer 1 --from dev:60 --to dev:61 --json").out();
    Files.writeString(
        folder.resolve("added.json"), saved.replaceFirst("\\{", "{\"refusal\":{\"code\":\"x\"},"));
    assertThat(desk.run("verify added.json").err()).contains("\"refusal\" is not what the proof");
  }

  @Test
  void noFieldThatAReaderPrefersCanBeAddedToASavedReceipt() throws IOException {
    String saved = desk.run("transfer 10 --from dev:62 --to dev:63 --json").out();
    String run = "\"wholeRun\":{\"credits\":[{\"tokens\":1000000}],\"earlier\":[]}";
    for (String added : List.of(run, "\"exact\":{" + run + "}", "\"exact\":{\"note\":1}")) {
      Files.writeString(folder.resolve("more.json"), saved.replaceFirst("\\{", "{" + added + ","));
      assertThat(desk.run("verify more.json --json").errorCode()).isEqualTo("altered");
    }
  }

  @Test
  void aLongRunIsNotPassedOffAsOverOrAsItsLastCut() throws IOException {
    Files.writeString(
        folder.resolve("long.rho"),
        "param n: Nat\nnew c in { c!(n) | contract c(@i) = { if (i > 0) { c!(i - 1) } else { Nil } } }");
    JsonValue run = desk.run("deploy long.rho --key dev:64 --arg n=200000 --json").json();
    Map<String, Object> last = new LinkedHashMap<>();
    run.fields().forEach((name, value) -> last.put(name, value.plain()));
    last.remove("wholeRun");
    Files.writeString(folder.resolve("last.json"), Json.toText(last));
    assertThat(desk.run("verify last.json").out()).contains("only the last cut of a longer run");
    last.remove("earlierReceipts");
    Files.writeString(folder.resolve("last.json"), Json.toText(last));
    assertThat(desk.run("verify last.json --json").errorCode()).isEqualTo("altered");

    byte[] first =
        run.get("wholeRun").get("earlier").list(it -> it.get("proof")).getFirst().base64();
    Call waited = askOneThatHasOnly(first, run.get("id").text());
    assertThat(waited.out()).startsWith("running");
    assertThat(waited.exitCode()).isOne();
  }

  @Test
  void aFollowUpIsNotTakenForTheOutcome() throws IOException {
    String id =
        deploy("new c in { c!() at now() + 1000 | for (<- c) { Nil } }", "--key dev:65")
            .get("id")
            .text();
    JsonValue later;
    try (Client client = Client.open(NetworkFile.read(desk.net()))) {
      History page = new History(List.of(), "0", true, 0);
      while (page.items().stream()
          .noneMatch(it -> it.receipt().receipt().status() == Receipt.Status.FOLLOW_UP)) {
        page = client.news(Subject.deployment(Hash.fromHex(id)), page.cursor(), 10_000).join();
      }
      later = JsonValue.parse(Json.toText(page.items().getLast().toJson()));
    }
    Call waited = askOneThatHasOnly(later.get("proof").base64(), id);
    assertThat(waited.err()).contains("only a follow-up");
    assertThat(waited.exitCode()).isOne();
  }

  /** Waits for a receipt at a validator that says it is current, and gives just this one. */
  private static Call askOneThatHasOnly(byte[] proof, String id) throws IOException {
    URI api = NetworkFile.read(desk.net()).validators().getFirst().api();
    HttpServer standIn =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    standIn.createContext(
        "/",
        exchange -> {
          boolean isStatus = exchange.getRequestURI().getPath().equals("/v1/status");
          exchange.sendResponseHeaders(200, 0);
          exchange
              .getResponseBody()
              .write(isStatus ? EventsFromZeroTest.STATUS.getBytes(StandardCharsets.UTF_8) : proof);
          exchange.close();
        });
    standIn.start();
    try {
      Path file =
          Files.writeString(
              folder.resolve("lagging.json"),
              Files.readString(desk.net().resolve(NetworkFile.NAME))
                  .replace(api + "\"", "http://127.0.0.1:" + standIn.getAddress().getPort() + '"'));
      return Call.of("receipt", id, "--wait", "--timeout", 3, "--validator", 0, "--network", file);
    } finally {
      standIn.stop(0);
    }
  }

  @Test
  void aPaymentWithNoReceiptIsNotDeniedAndCanBeSettled() throws IOException {
    desk.run("key new unfunded.key");
    JsonValue error =
        desk.run("transfer 1 --from unfunded.key --to dev:0 --json").json().get("error");
    assertThat(error.get("code").text()).isEqualTo("no-receipt");
    Path kept = Path.of(error.get("file").text());
    try {
      assertThat(desk.run("receipt " + error.get("id").text()).err())
          .contains("it may yet run", "tollgate submit " + kept);
      assertThat(DeploymentFile.read(kept).id()).isEqualTo(error.get("id").hash());
    } finally {
      Files.delete(kept);
    }
    desk.run(
        "transfer 1 --to dev:1 --out past.json --valid-from " + Instant.now().minusSeconds(700));
    assertThat(desk.run("submit past.json --json").errorCode()).isEqualTo("expired");
  }

  @Test
  void aCallLooksItsServiceUpInNothingOlderThanAsked() {
    String call = "call dev:0 absent method --json --timeout 2";

    assertThat(desk.run(call + " --min-height 1000000000").errorCode())
        .isNotEqualTo(desk.run(call).errorCode());
  }

  @Test
  void aCallerIsProvedAgainstTheNamesOnTheLedger() throws IOException {
    deploy(
        """
        new echo, out(`rho:io:stdout`) in {
          publish echo | contract echo(@x) = { out!(x) } | contract @"board"(@x) = { out!([x]) }
        }
        """,
        "--key dev:26");
    JsonValue receipt =
        deploy(
            "import echo\necho!(\"貨\") | @\"board\"!(1)",
            "--key dev:27 --import echo=dev:26 --fuel-max 10");
    assertThat(receipt.get("output").list(JsonValue::text))
        .containsExactlyInAnyOrder("\"貨\"", "[1]");
  }

  @Test
  void theDemoKeepsItsPromises() {
    Call demo = Call.of("demo", "--json");
    assertThat(demo.json().get("ok").bool()).as(demo.err()).isTrue();
    assertThat(demo.json().get("receipts").list(each -> each.get("status").text()))
        .containsOnlyOnce("refused");
  }

  private static String addressOf(String key) {
    return desk.run("key show " + key + " --json").json().get("address").text();
  }

  private static JsonValue deploy(String source, String options) throws IOException {
    Files.writeString(folder.resolve("program.rho"), source);
    Call call = desk.run("deploy program.rho --json " + options);
    assertThat(call.exitCode()).as(call.out()).isZero();
    return call.json();
  }
}

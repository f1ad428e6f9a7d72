package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.client.Client;
import tollgate.client.Payment;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.launch.Devnet;
import tollgate.launch.Lease;
import tollgate.protocol.Reference;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;

/** A payment is reported once and truly, whatever strangers do, on four real validators. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PaymentReportsTest {
  @TempDir static Path folder;
  private static Desk desk;
  private static Lease lease;
  private static NetworkFile network;
  private static long height;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    desk = new Desk(folder);
    Devnet devnet = Devnet.openOrCreate(desk.net(), Devnet.Shape.SMALL);
    lease = devnet.lease();
    devnet.up(_ -> {});
    network = devnet.network();
  }

  @AfterAll
  static void stop() {
    lease.close();
  }

  @Test
  void whatAServiceCollectsHasNoPayersReference() throws IOException {
    deploy(
        "till",
        """
        service "till" ends never {
          method sweep(to: Address) { deposit(collect(), to) }
        }""",
        "");
    String till =
        Pattern.compile("address +(tg1\\w+)")
            .matcher(desk.run("name dev:0 till").out())
            .results()
            .findFirst()
            .orElseThrow()
            .group(1);
    send("transfer 500 --from dev:1 --to " + till);
    JsonValue claimed =
        deploy(
            "claim",
            """
            param to: Address
            purse wallet
            import service till
            atomic as wallet {
              till.sweep(to)
              emit(to, ("reference", token, 500, "mine"))
            }""",
            " --arg to=dev:2");

    assertThat(referencesOf(2))
        .containsExactly("payment 500 deployment " + claimed.get("id").text() + ": mine");
  }

  @Test
  void aSponsoredJointPurseGivesItsPayersReference() throws IOException {
    run("purse new joint.purse --threshold 2 --owner dev:3 --owner dev:4");
    send("transfer 50 --to joint.purse");
    send(
        "transfer 7 --from joint.purse --key dev:3 --key dev:4 --payer dev:5 --key dev:5 --to dev:6 --reference A");

    assertThat(referencesOf(6)).containsExactly("payment 7 payer: A");
    assertThat(Payment.program().hash()).isEqualTo(Reference.STANDARD_BLOCK);
  }

  @Test
  void eachInvoiceOfABatchIsBookedOnce() throws IOException {
    String batch =
        deploy(
                "batch",
                """
                service "batch" ends never {
                  cell last: Nat
                  table due: Nat -> (invoice: String<8>, pay: Stack)
                  method book(invoice: String<8>, pay: Stack) {
                    last += 1
                    due.put(last, (invoice, pay))
                  }
                  method settle(to: Address) {
                    each (id, _) in due.rows(10) {
                      let d = due.take(id) else abort "gone"
                      emit(to, ("reference", token, count(d.pay), d.invoice))
                      deposit(d.pay, to)
                    }
                  }
                }""",
                "")
            .get("id")
            .text();
    String book = "call dev:0 batch book --from dev:%d --arg invoice=%s --arg pay=%d";
    send(book.formatted(11, "A", 700));
    send(book.formatted(12, "B", 300));
    send(book.formatted(13, "C", 300));
    send("call dev:0 batch settle --arg to=dev:10");

    String says = "deployment " + batch;
    assertThat(referencesOf(10))
        .containsExactly(
            "payment 700 " + says + ": A",
            "reference 0 " + says + " for 300: B",
            "reference 0 " + says + " for 300: C");
    assertThat(referencesOf(11)).containsExactly("payment -700 " + says + ": A");
    assertThat(referencesOf(12)).isEmpty();
  }

  @Test
  void aStatementHasMoreThanAPageOfAssets() throws IOException {
    List<Integer> indices = IntStream.range(0, 34).boxed().toList();
    for (int i = 0; i < 3; i++) {
      deploy(
          "dust",
          "service \"dust%d\" ends never {\n%s on start {\n%s}}"
              .formatted(
                  i,
                  indices.stream().map("asset a%d\n"::formatted).collect(Collectors.joining()),
                  indices.stream()
                      .map("deposit(mint(a%d, 1), to)\n"::formatted)
                      .collect(Collectors.joining()))
              .transform("param to: Address\n"::concat),
          " --arg to=dev:14");
    }
    assertThat(statementOf(14)).filteredOn(it -> it.get("kind").equals("closing")).hasSize(103);
  }

  @Test
  void anOldBalanceDoesNotShortenAPeriodThatIsOver() throws IOException, InterruptedException {
    StandIns.Reply old;
    try (Client client = Client.open(network)) {
      List<Hash> asked = List.of(References.address("dev:15"));
      old =
          new StandIns.Reply(
              200, Encoder.bytesOf(client.validator(0).balances(asked, 0).join()::encode));
    }
    long endMs = send("transfer 70 --to dev:15").get("timeMs").nat() + 1;
    Thread.sleep(Math.max(0, endMs - System.currentTimeMillis()));

    AtomicBoolean isFirst = new AtomicBoolean(true);
    JsonValue summary =
        through(
                (_, path) ->
                    Optional.of(old)
                        .filter(_ -> path.equals("/v1/balances") && isFirst.getAndSet(false)),
                "statement dev:15 --json --out day.csv --before " + Instant.ofEpochMilli(endMs))
            .json();
    assertThat(isFirst).isFalse();
    assertThat(summary.get("items").nat()).isOne();
    assertThat(summary.get("endMs").nat()).isEqualTo(endMs);
  }

  @Test
  void aCallsReceiptIsShownThoughItsMessagesCannotBeRead() throws IOException {
    deploy("bell", "new bell in { publish bell | contract bell(@n: Nat) = { Nil } }", "");
    deploy("door", "import bell\nservice \"door\" ends never { method ring() { bell!(1) } }", "");
    StandIns.Reply gone = StandIns.Reply.of(new Problem(ErrorCode.PRUNED, "gone"));

    Call call =
        through(
            (_, path) ->
                Optional.of(gone)
                    .filter(_ -> path.startsWith("/v1/deployments/") && !path.endsWith("/terms")),
            "call dev:0 door ring --json --timeout 5 --min-height " + height);
    assertThat(call.json().get("status").text()).isEqualTo("executed");
    assertThat(call.json().get("messages").list(it -> it.get("status").text()))
        .containsExactly("unknown");
    assertThat(call.exitCode()).isOne();
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void aBalanceFromAfterAHandoverSuitsAnOlderNetworkFile() throws IOException {
    Path older = Files.writeString(folder.resolve("older.json"), network.toText());
    run("committee propose --remove 3 --out change.json");
    for (int i = 0; i < 4; i++) {
      Path key = desk.net().resolve("validator-" + i + "/validator.key");
      Files.copy(key, folder.resolve(i + ".key"), StandardCopyOption.COPY_ATTRIBUTES);
      run("committee approve change.json --key " + i + ".key");
    }
    run("committee submit change.json --timeout 120");
    send("transfer 70 --to dev:16");
    Path closed = folder.resolve("closed.json");
    Files.writeString(closed, Json.toText(run("balance dev:16 --min-height " + height)));

    Call call = Call.of("statement", "dev:16", "--against", closed, "--network", older);
    assertThat(call.exitCode()).as(call.err()).isZero();
  }

  private static Call through(StandIns.Answers answers, String words) throws IOException {
    try (StandIns standIns = new StandIns(network, answers)) {
      Path file = Files.writeString(folder.resolve("stand-ins.json"), standIns.network.toText());
      String line = words.replace("day.csv", folder.resolve("day.csv").toString());
      return Call.of((Object[]) (line + " --network " + file).split(" "));
    }
  }

  private static List<String> referencesOf(int user) throws IOException {
    return statementOf(user).stream()
        .filter(it -> !it.get("reference").isEmpty())
        .map(it -> String.join(" ", it.get("kind"), it.get("amount"), it.get("reference")))
        .toList();
  }

  private static List<CSVRecord> statementOf(int user) throws IOException {
    Call call = desk.run("statement dev:" + user + " --min-height " + height);
    assertThat(call.exitCode()).as(call.err()).isZero();
    try (var rows = CSVParser.parse(call.out(), CSVFormat.RFC4180.builder().setHeader().get())) {
      return rows.getRecords();
    }
  }

  private static JsonValue deploy(String name, String source, String options) throws IOException {
    Files.writeString(folder.resolve(name + ".rho"), source);
    return send("deploy " + name + ".rho" + options);
  }

  private static JsonValue send(String words) throws IOException {
    JsonValue receipt = run(words);
    height = receipt.get("height").nat();
    desk.awaitLaggards();
    return receipt;
  }

  private static JsonValue run(String words) {
    Call call = desk.run(words + " --json");
    assertThat(call.exitCode()).as(call.out() + call.err()).isZero();
    return call.json();
  }
}

package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.cli.statement.Anchor;
import tollgate.cli.statement.Statement;
import tollgate.client.Client;
import tollgate.client.Feed;
import tollgate.client.Subject;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.launch.Devnet;
import tollgate.launch.Lease;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Movements;
import tollgate.schema.ErrorCode;
import tollgate.schema.History;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;

/** Assets, statements and what signers are told, against four real validators. */
@Timeout(1800)
class BooksTest {
  /** A spreadsheet would run it, split it, or garble it. */
  private static final String LABEL = "=1+1;@\"é\",/x";

  private static final String DOLLAR = "dev:0/" + LABEL + "/dollar";
  private static final String BANK =
      """
      param owner: Address, label: String<32>
      service "" ++ label ends never upgradable<2> by owner after 5000 {
        freezable asset dollar
        table kept: Address -> Stack<dollar>
        method issue(to: Address, amount: Nat) { deposit(mint(dollar, amount), to) }
        method keep(pay: Stack<dollar>) { kept.put(caller(), pay) }
        method leave() { kept.remove(caller()) }
        method block(who: Address) { freeze(dollar, who, true) }
      }""";

  @TempDir static Path folder;
  private static Desk desk;
  private static Lease lease;
  private static NetworkFile network;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    desk = new Desk(folder);
    Devnet devnet = Devnet.openOrCreate(desk.net(), Devnet.Shape.SMALL);
    lease = devnet.lease();
    devnet.up(_ -> {});
    network = devnet.network();
    Files.writeString(folder.resolve("bank.rho"), BANK);
    send("deploy bank.rho --arg owner=dev:0 --arg label=" + LABEL);
  }

  @AfterAll
  static void stop() {
    lease.close();
  }

  @Test
  void anAssetIsPaidHeldShownAndFrozen() throws IOException {
    issue(1, 500);
    Call paid = send("transfer 120 --from dev:1 --to dev:2 --asset " + DOLLAR);
    assertThat(paid.err()).contains("up to 120 of asset", "freezable");
    assertThat(paid.out())
        .containsOnlyOnce("120 from %s to %s, of asset".formatted(address(1), address(2)));
    send("call dev:0 " + LABEL + " keep --from dev:1 --arg pay=30 --arg pay.asset=" + DOLLAR);
    send("call dev:0 " + LABEL + " block --arg who=dev:1");

    assertThat(desk.type("tollgate balance dev:1", false))
        .contains("350, frozen, and 30 held in services, of " + address(0));
    desk.type("tollgate balance dev:1 --json > frozen.json", false);
    assertThat(desk.type("tollgate verify frozen.json", false)).contains("held 350 of asset");
    Path saved = folder.resolve("frozen.json");
    Files.writeString(saved, Files.readString(saved).replace("\"balance\":350", "\"balance\":351"));
    assertThat(desk.run("verify frozen.json").err()).contains("is not what the proof says");

    assertThat(desk.run("transfer 1 --from dev:1 --to dev:2 --asset " + DOLLAR).out())
        .contains("(frozen)");
    assertThat(desk.run("transfer 121 --from dev:2 --to dev:3 --asset " + DOLLAR).out())
        .contains("is 1 short", "(short-of-asset)");
    assertThat(desk.run("asset " + DOLLAR).out()).contains("freezable   yes");
    assertThat(desk.run("asset " + DOLLAR + "s").err()).contains("no asset dollars. It has dollar");
  }

  @Test
  void aStatementLeadsFromASavedBalanceToTodaysAndKeepsTextAsText() throws IOException {
    issue(4, 70);
    desk.type("tollgate balance dev:4 --json > before.json", false);
    long fromMs = send("transfer 9 --from dev:4 --to dev:5 --json").json().get("timeMs").nat();
    send("call dev:0 " + LABEL + " keep --from dev:4 --arg pay=30 --arg pay.asset=" + DOLLAR);
    JsonValue last = send("transfer 40 --from dev:4 --to dev:5 --json --asset " + DOLLAR).json();

    String text =
        desk.type(
            "tollgate statement dev:4 --against before.json --from %s --before %s"
                .formatted(
                    Instant.ofEpochMilli(fromMs), Instant.ofEpochMilli(last.get("timeMs").nat())),
            false);
    List<CSVRecord> rows = rowsOf(text);
    assertThat(rows)
        .filteredOn(it -> !it.get("asset").equals("token"))
        .map(it -> it.get("kind") + " " + it.get("amount") + " " + it.get("balance"))
        .containsExactly("opening  70", "hold -30 40", "closing  40");
    assertThat(rows)
        .filteredOn(it -> it.get("asset").equals("token"))
        .map(it -> it.get("kind") + it.get("counterparty"))
        .containsExactly("opening", "fuel", "payment" + address(5), "fuel", "deposit", "closing");
    assertThat(rows.getFirst().get("balance")).isEqualTo("" + DevelopmentPurses.BALANCE);
    assertThat(rows.getLast().get("note"))
        .contains("reconciles with the certified 0 at", "and 70 at");
    assertThat(rows.getLast().get("asset"))
        .isEqualTo(address(0) + "/=1+1\\u{3B}@\"\\u{E9}\",/x/dollar");
    assertThat(desk.run("statement dev:5 --against before.json").err())
        .contains("no certified balance of this purse");
  }

  @Test
  void aRefundNamesTheContractThatItsHoldNamed() throws IOException {
    Files.writeString(
        folder.resolve("orders.rho"),
        """
        service "orders" ends never {
          method order(pay: Stack) { lapse(pay) at now() }
          private method lapse(pay: Stack) { refund(pay) }
        }""");
    send("deploy orders.rho");
    send("call dev:0 orders order --from dev:13 --arg pay=200");
    long height = send("transfer 1 --to dev:14 --json").json().get("height").nat();

    assertThat(rowsOf(desk.run("statement dev:13 --min-height " + height).out()))
        .filteredOn(it -> it.get("kind").matches("hold|release"))
        .map(it -> it.get("status") + " " + it.get("amount") + " " + it.get("contract"))
        .containsExactly(
            "executed -200 " + address(0) + "/orders", "follow-up 200 " + address(0) + "/orders");
  }

  @Test
  void aServiceIsBookedToItselfAndNotToWhatItImports() throws IOException {
    for (String label : List.of("rates", "news")) {
      deploy(17, label, "service \"" + label + "\" ends never { method ask() { emit(1) } }");
    }
    String imports =
        """
        import service rates from "rates.rho"
        import service news from "news.rho"
        """;
    deploy(
        17,
        "cover",
        imports
            + """
            purse p
            service "cover" ends never upgradable<2> by p after 86_400_000 {
              on start { rates.ask(); news.ask(); lapse(draw(p, 70)) at now() }
              private method lapse(pay: Stack) { refund(pay) }
              method ask() { news.ask() }
            }""");
    send("call dev:17 cover ask --from dev:17");
    send("upgrade dev:17 cover cover.rho --from dev:17");
    deploy(17, "both", imports + "purse p\natomic as p { rates.ask(); news.ask() }");

    assertThat(contractsOf(17, network))
        .containsExactly(
            "executed rates",
            "executed news",
            "executed cover",
            "follow-up cover",
            "executed cover",
            "executed cover",
            "executed rates | news");
  }

  @Test
  void aPlainProgramIsBookedToWhatItPublishesOrToNothingOnceItIsForgotten() throws IOException {
    deploy(18, "bell", "new bell in { publish bell | contract bell(@n: Nat) = { emit(n) } }");
    deploy(
        18,
        "door",
        "import bell\nnew door in { publish door | bell!(1) | contract door(@n: Nat) = { Nil } }");
    assertThat(contractsOf(18, network)).containsExactly("executed bell", "executed door");

    StandIns.Reply gone =
        StandIns.Reply.of(new Problem(ErrorCode.UNKNOWN, Problem.MAYBE_PRUNED, "gone"));
    try (StandIns standIns =
        new StandIns(
            network, (_, path) -> Optional.of(gone).filter(_ -> path.contains("/programs/")))) {
      assertThat(contractsOf(18, standIns.network))
          .containsExactly(
              "executed bell", "executed the receipt or program that names its contract is pruned");
    }
  }

  @Test
  void whatImportsOneNameTwiceIsBookedToWhatItPublishes() throws IOException {
    deploy(
        19,
        "top",
        importsOfOneRelay(19) + "service \"top\" ends never { on start { a.ask(); b.ask() } }");
    assertThat(contractsOf(19, network)).last().isEqualTo("executed top");
  }

  @Test
  void aCallThatImportsOneNameTwiceIsNotBookedToAnEmitter() throws IOException {
    deploy(20, "twice", importsOfOneRelay(20) + "purse p\natomic as p { a.ask(); b.ask() }");
    assertThat(contractsOf(20, network)).last().isEqualTo("executed relay");
  }

  @Test
  void whatComesHomeAtAServicesEndIsBookedToThatService() throws IOException {
    deploy(21, "oracle", "service \"oracle\" ends never { method ask() { emit(1) } }");
    deploy(
        21,
        "policy",
        """
        import service oracle from "oracle.rho"
        purse p
        service "policy" ends by 4_000_000_000_000 to p {
          table kept: Address -> Stack
          on start { oracle.ask(); kept.put(p, draw(p, 1000)) }
          method close() { endAt(now()) }
        }""");
    send("call dev:21 policy close");

    List<String> rows = List.of();
    while (rows.size() < 2) {
      rows =
          statementOf(21, network).stream()
              .filter(it -> it.get("kind").matches("hold|release"))
              .map(it -> it.get("status") + " " + it.get("amount") + " " + it.get("contract"))
              .toList();
    }
    assertThat(rows).containsExactly("executed -1000 policy", "follow-up 1000 policy");
  }

  @Test
  void aSentMessageIsBookedToWhereItWent() throws IOException {
    deploy(22, "log", "new log in { publish log | contract log(@n: Nat) = { emit(n) } }");
    deploy(
        22,
        "tray",
        "import log\nnew tray in { publish tray | contract tray(@n: Nat) = { log!(n) } }");
    deploy(22, "post", "import tray\nservice \"post\" ends never { method mail() { tray!(1) } }");
    send("call dev:22 post mail --from dev:22");

    assertThat(contractsOf(22, network))
        .containsExactly(
            "executed log", "executed tray", "executed post", "executed post", "executed tray");
  }

  @Test
  void aBalanceDoesNotGoBelowNothingWithinAReceipt() throws IOException {
    deploy(
        23,
        "escrow",
        """
        service "escrow" ends never {
          asset chip
          table kept: Address -> Stack<chip>
          method issue() { deposit(mint(chip, 50), caller()) }
          method keep(pay: Stack<chip>) { kept.put(caller(), pay) }
          method settle(to: Address) {
            let all = kept.take(caller()) else ()
            deposit(all.upTo(20), to)
            refund(all)
          }
        }""");
    for (String call :
        List.of(
            "issue",
            "keep --arg pay=50 --arg pay.asset=dev:23/escrow/chip",
            "settle --arg to=dev:14")) {
      send("call dev:23 escrow " + call + " --from dev:23");
    }

    assertThat(statementOf(23, network))
        .filteredOn(it -> !it.get("asset").equals("token"))
        .map(it -> it.get("kind") + " " + it.get("balance"))
        .containsExactly(
            "opening 0", "payment 50", "hold 0", "release 50", "payment 30", "closing 30");
  }

  @Test
  void anIssuersStatementHasItsMintsAndReconcilesWithTheGenesis() throws IOException {
    JsonValue issued = issue(15, 61).json();
    String recent = " --min-height " + issued.get("height").nat();
    Call ofPayee = desk.run("statement dev:15" + recent);
    assertThat(ofPayee.err()).as("its tokens are from the genesis").contains("--against");
    String issuer = rowsOf(ofPayee.out()).get(2).get("counterparty");

    Call ofIssuer = desk.run("statement " + issuer + recent);
    assertThat(ofIssuer.err()).doesNotContain("--against");
    List<CSVRecord> rows = rowsOf(ofIssuer.out());
    assertThat(rows)
        .map(it -> it.get("kind") + " " + it.get("amount") + " " + it.get("counterparty"))
        .containsSequence("mint 61 ", "payment -61 " + address(15));
    assertThat(rows.getLast().get("note")).startsWith("reconciles").endsWith("0 at the genesis");
  }

  @Test
  void aStatementNoticesByItselfThatAnAssetsReceiptIsHidden() throws IOException {
    long height = issue(16, 8).json().get("height").nat();
    byte[] none = new History(List.of(), "1.0", false, 1).encode(new Encoder()).toArray();
    StandIns.Answers answers =
        (_, path) ->
            Optional.of(new StandIns.Reply(200, none)).filter(_ -> path.endsWith("/history"));
    try (StandIns standIns = new StandIns(network, answers)) {
      Path file = Files.writeString(folder.resolve("hiding.json"), standIns.network.toText());
      Call call =
          Call.of(
              "statement", "dev:16", "--network", file, "--min-height", height, "--timeout=600");
      assertThat(call.err()).contains("left out");
    }
  }

  @Test
  void aStatementFailsIfTheReceiptsDoNotLeadFromAnEarlierBalance() throws IOException {
    Hash purse = DevelopmentPurses.purse(6, 0).address();
    send("transfer 9 --from dev:6 --to dev:7");
    try (Client client = Client.open(network);
        Statement statement = new Statement(client, purse, 0, Long.MAX_VALUE)) {
      Anchor other = new Anchor(purse, Movements.TOKEN, 0, DevelopmentPurses.BALANCE + 1);
      assertThatThrownBy(() -> statement.gather(List.of(other), 0))
          .hasMessageContaining("left out");
    }
  }

  @Test
  void aStatementSaysThatTheStartOfItsPeriodIsPrunedOnlyIfItIs() throws IOException {
    send("transfer 9 --from dev:12 --to dev:11");
    JsonValue kept = send("transfer 5 --from dev:12 --to dev:11 --json").json();
    long low = kept.get("height").nat();
    History page;
    try (Client client = Client.open(network)) {
      Subject purse = Subject.purse(DevelopmentPurses.purse(11, 0).address());
      page = new History(client.history(purse, "", 1).join().items(), low + ".0", false, low);
    }
    Queue<StandIns.Reply> pages = new ConcurrentLinkedQueue<>();
    StandIns.Reply pruned = StandIns.Reply.of(new Problem(ErrorCode.PRUNED, "gone"));
    StandIns.Answers answers =
        (_, path) ->
            path.endsWith("/history")
                ? Optional.of(Objects.requireNonNullElse(pages.poll(), pruned))
                : Optional.empty();
    try (StandIns standIns = new StandIns(network, answers)) {
      Path file = Files.writeString(folder.resolve("pruned.json"), standIns.network.toText());
      Function<Object, Call> since =
          from -> {
            pages.add(new StandIns.Reply(200, page.encode(new Encoder()).toArray()));
            return Call.of(
                "statement",
                "dev:11",
                "--from",
                from,
                "--network",
                file,
                "--validator=0",
                "--timeout=600");
          };
      Call part = since.apply("2020-01-01");
      assertThat(part.out())
          .contains("\"pruned\"", "\"opening\",,1000000009", "\"payment\",5,1000000014");
      assertThat(part.exitCode()).isOne();
      Call whole = since.apply(Instant.ofEpochMilli(kept.get("timeMs").nat()));
      assertThat(whole.out()).contains("\"opening\",,1000000009").doesNotContain("pruned");
      assertThat(whole.exitCode()).isZero();
    }
  }

  @Test
  void aCoSignerIsToldWhoCanUpgradeAndFreezeOrThatNoOneWasAsked() throws IOException {
    desk.type(
        "tollgate call dev:0 "
            + LABEL
            + " keep --arg pay=3 --signer dev:8 --out keep.json --arg pay.asset="
            + DOLLAR,
        false);
    assertThat(desk.run("sign keep.json --network net").out())
        .contains("5000 ms after posting new code", "up to 3 of asset " + address(0), "freezable")
        .doesNotContain("unchecked");
    assertThat(desk.run("sign keep.json").out()).contains("up to 3 of asset", "unchecked");
  }

  @Test
  void aPinnedCallGoesOnlyToTheServiceThatWasShown() throws IOException {
    String members = "{ method ping() { emit(1) } }";
    Files.writeString(
        folder.resolve("sale.rho"),
        "purse p\nservice \"sale\" ends by 4_000_000_000_000 to p " + members);
    String pinned = address(0) + "@" + send("deploy sale.rho --json").json().get("id").hash();
    assertThat(desk.run("name dev:0 sale").out()).contains(pinned);
    send("call " + pinned + " sale ping");
    assertThat(desk.run("call dev:0@" + Hash.ZERO + " sale ping").err())
        .contains("now belongs to another deployment");
  }

  @Test
  void theHeirOfAServiceThatNeverEndsIsShown() throws IOException {
    assertThat(desk.run("name dev:0 " + LABEL).out()).containsPattern("heir +its publisher, who");
    Files.writeString(folder.resolve("trust.rho"), BANK.replace("never", "never to owner"));
    assertThat(send("deploy trust.rho --arg owner=dev:3 --arg label=trust").err())
        .containsPattern("heir +" + address(3));
  }

  @Test
  void aCallFailsIfItsMessageFaultsButNotForAnEventThatLooksLikeOne() throws IOException {
    Files.writeString(
        folder.resolve("till.rho"),
        "new till, out(`rho:io:stdout`) in { publish till | contract till(@n: Nat) = { out!(8 / n) } }");
    Files.writeString(
        folder.resolve("shop.rho"),
        """
        import till
        service "shop" ends never {
          method ring(n: Nat) { till!(n); emit(("sent", caller())) }
        }""");
    send("deploy till.rho --key dev:9 --allow-faults");
    send("deploy shop.rho --key dev:9");

    assertThat(send("call dev:9 shop ring --arg n=2").out())
        .containsOnlyOnce("a sent message: executed");
    Call faulted = desk.run("call dev:9 shop ring --arg n=0");
    assertThat(faulted.out())
        .startsWith("executed")
        .contains("a sent message: faulted", "is not undone");
    assertThat(faulted.exitCode()).isOne();
  }

  @Test
  void aFeedHasEveryReceiptOnceThoughItIsResumedAtEachPage() throws IOException {
    long top = issue(10, 1).json().get("height").nat();
    try (Client client = Client.open(network)) {
      long receipts = 0;
      for (long height = 0; height < top + 3; ) {
        for (Feed.Cut cut : client.feed(height).next().join()) {
          receipts += cut.receipts().size();
          assertThat(cut.checkpoint().height()).isEqualTo(++height);
          assertThat(cut.checkpoint().receiptCount()).isEqualTo(receipts);
        }
      }
      assertThat(receipts).isGreaterThan(1);
    }
  }

  private static List<CSVRecord> rowsOf(String text) throws IOException {
    return CSVParser.parse(text, CSVFormat.RFC4180.builder().setHeader().get()).getRecords();
  }

  private static void deploy(int user, String name, String source) throws IOException {
    Files.writeString(folder.resolve(name + ".rho"), source);
    send("deploy " + name + ".rho --key dev:" + user);
  }

  /** Deploys a service that calls one that emits, and imports the first as both a and b. */
  private static String importsOfOneRelay(int user) throws IOException {
    deploy(user, "crier", "service \"crier\" ends never { method ask() { emit(1) } }");
    deploy(
        user,
        "relay",
        """
        import service crier from "crier.rho"
        service "relay" ends never { method ask() { crier.ask() } }""");
    return """
        import service a = "relay" from "relay.rho"
        import service b = "relay" from "relay.rho"
        """;
  }

  /** The status, contract and note of each receipt in a user's statement. */
  private static List<String> contractsOf(int user, NetworkFile asked) throws IOException {
    return statementOf(user, asked).stream()
        .filter(it -> it.get("kind").equals("fuel"))
        .map(it -> it.get("status") + " " + it.get("contract") + it.get("note"))
        .toList();
  }

  /** Up to now, and with the user's own names cut down to their labels. */
  private static List<CSVRecord> statementOf(int user, NetworkFile asked) throws IOException {
    long height = send("transfer 1 --to dev:14 --json").json().get("height").nat();
    Path file = Files.writeString(folder.resolve("asked.json"), asked.toText());
    Call call =
        Call.of(
            "statement", "dev:" + user, "--network", file, "--min-height", height, "--timeout=600");
    return rowsOf(call.out().replace(address(user) + "/", ""));
  }

  private static Call issue(int user, long amount) throws IOException {
    return send(
        "call dev:0 %s issue --json --arg to=dev:%d --arg amount=%d"
            .formatted(LABEL, user, amount));
  }

  /** It returns once every validator has the receipt. */
  private static Call send(String words) throws IOException {
    Call call = desk.run(words + " --timeout 600");
    assertThat(call.exitCode()).as(call.out() + call.err()).isZero();
    desk.type("tollgate balance dev:0 --asset token", false);
    return call;
  }

  private static String address(int user) {
    return TextForm.ADDRESS.format(DevelopmentPurses.purse(user, 0).address());
  }
}

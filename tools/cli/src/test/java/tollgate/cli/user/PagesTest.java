package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.client.ApiException;
import tollgate.client.Client;
import tollgate.client.Pages;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.launch.Devnet;
import tollgate.launch.Lease;
import tollgate.protocol.Name;
import tollgate.schema.ContractState;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;
import tollgate.schema.ServiceAnswer;
import tollgate.schema.ServiceQuery;

/** Sums over pages, on four real validators, with a write between each page and the next. */
@Timeout(300)
class PagesTest {
  private static final int ROWS = 1200;
  private static final long TOTAL = 100L * ROWS;
  private static final String BOOK =
      """
      service "book" ends never {
        asset coin
        table rows: Nat -> Int
        method fill(from: Nat) {
          each i in [0, 10, 20, 30, 40, 50, 60, 70, 80, 90] {
            each j in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] { rows.put(from + i + j, 100) }
          }
        }
        method move(a: Nat, b: Nat) {
          rows.put(a, (rows.get(a) else 0) - 1); rows.put(b, (rows.get(b) else 0) + 1)
          deposit(mint(coin, 1), caller())
        }
      }""";
  private static final ServiceQuery FIRST_ROW =
      new ServiceQuery.Rows("rows", List.of(), Optional.empty(), 1);

  @TempDir static Path folder;
  private static Desk desk;
  private static Lease lease;
  private static NetworkFile network;
  private static Name book;
  private static long height;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    desk = new Desk(folder);
    Devnet devnet = Devnet.openOrCreate(desk.net(), Devnet.Shape.SMALL);
    lease = devnet.lease();
    devnet.up(_ -> {});
    network = devnet.network();
    book = new Name(References.address("dev:0"), "book");
    Files.writeString(folder.resolve("book.rho"), BOOK);
    write("deploy book.rho --key dev:0");
    for (int from = 0; from < ROWS; from += 100) {
      write("call dev:0 book fill --key dev:0 --arg from=" + from);
    }
  }

  @AfterAll
  static void stop() {
    lease.close();
  }

  @Test
  void theCommandsPagesOfATableAddUp() {
    long sum = 0;
    List<Long> heights = new ArrayList<>();
    for (String more = " --min-height " + height; !more.isEmpty(); move()) {
      JsonValue page = run("state dev:0 book --table rows --limit 400" + more);
      for (JsonValue row : page.get("rows").list(it -> it)) {
        sum += row.list(it -> it).getLast().get("int").textAs(Long::parseLong);
      }
      heights.add(page.get("height").nat());
      more = page.find("cursor").map(it -> " --cursor " + it.text()).orElse("");
    }
    assertThat(sum).isEqualTo(TOTAL);
    assertThat(heights).hasSize(3).containsOnly(heights.getFirst());
  }

  @Test
  void aRowItsAbsenceAndARangeVerifyOfflineAndNoForgeryDoes() throws IOException {
    String table = "state dev:0 book --table rows --min-height " + height;
    String range = Json.toText(run(table + " --limit 3"));
    String absence = Json.toText(run(table + " --key 5000"));
    assertThat(verify(range).out()).contains("the first rows", "2 -> 100");
    assertThat(verify(Json.toText(run(table + " --key 7"))).out())
        .contains("under key 7", "7 -> 100");
    assertThat(verify(absence).out()).contains("all rows under key 5000", "no rows");

    for (String forged :
        List.of(
            range.replace("[{\"int\":\"1\"},{\"int\":\"100\"}],", ""),
            range.replace("\"more\":true", "\"more\":false"),
            range.replace("\"book\"", "\"other\""),
            absence.replace("\"5000\"", "\"7\""))) {
      assertThat(forged).isNotIn(range, absence);
      assertThat(verify(forged).exitCode()).isEqualTo(1);
    }
  }

  @Test
  void noLiarCanPassOffAnotherRangeOrDoWithoutAProof() throws IOException {
    byte[] shorter = run("state dev:0 book --table rows --key 5000").get("proof").base64();
    for (StandIns.Reply lie :
        List.of(
            new StandIns.Reply(200, shorter),
            StandIns.Reply.of(new Problem(ErrorCode.WRONG_METHOD, "release 0.7.0")))) {
      StandIns.Answers answers = (_, path) -> Optional.of(lie).filter(_ -> path.endsWith("/rows"));
      try (StandIns standIns = new StandIns(network, answers);
          Client client = Client.open(standIns.network)) {
        assertThatThrownBy(() -> client.query(book, FIRST_ROW, 0).join())
            .hasCauseInstanceOf(ApiException.class);
      }
    }
  }

  @Test
  void aRowFromBeforeAnUpgradeIsProvedWithBlankNewColumns() throws IOException {
    String source =
        """
        purse owner
        service "grown" ends never upgradable<16> by owner after 0 {
          table t: Nat -> (a: Nat, b: Nat%s)
          on start { t.put(1, (2, 3%s)) }
        }""";
    Files.writeString(folder.resolve("narrow.rho"), source.formatted("", ""));
    Files.writeString(
        folder.resolve("wide.rho"), source.formatted(", c: String<4>, d: Bool", ", \"x\", true"));
    write("deploy narrow.rho --key dev:0");
    desk.awaitLaggards();
    write("upgrade dev:0 grown wide.rho --key dev:0");
    move();
    assertThat(verify(Json.toText(run("state dev:0 grown --table t --min-height " + height))).out())
        .contains("1 -> (2, 3, \"\", false)");
  }

  private static Call verify(String text) throws IOException {
    Files.writeString(folder.resolve("saved.json"), text);
    return desk.run("verify saved.json");
  }

  @Test
  void soDoThoseOfAPlainContract() throws IOException {
    Files.writeString(
        folder.resolve("queue.rho"),
        """
        new turn, line in {
          publish turn | line!(1) | line!(2) | line!(3) |
          contract turn() = { for (@n <- line) { line!(n) } until now() else { Nil } }
        }""");
    write("deploy queue.rho --key dev:0");
    Files.writeString(folder.resolve("turn.rho"), "import turn\nturn!()");
    List<ContractState.Message> seen = new ArrayList<>();
    for (String more = " --min-height " + height; !more.isEmpty() && seen.size() < 9; ) {
      ContractState page = ContractState.fromJson(run("state dev:0 turn --limit 1" + more));
      seen.addAll(page.messages());
      more = page.cursor().map(it -> " --cursor " + it).orElse("");
      write("deploy turn.rho --key dev:1 --import turn=dev:0");
    }
    assertThat(seen).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void theLibraryReadsAWholeTableThoughValidatorsFailOrAreOld() throws IOException {
    AtomicInteger pages = new AtomicInteger();
    StandIns.Answers answers =
        (validator, path) -> {
          if (path.endsWith("/rows")) {
            pages.incrementAndGet();
            move();
          }
          boolean isOld = validator == 0 && path.equals("/v1/holds");
          boolean isDown = validator == 1 && pages.get() > 1;
          return Optional.of(isOld ? ErrorCode.NO_SUCH_PATH : ErrorCode.NOT_READY)
              .filter(_ -> isOld || isDown)
              .map(code -> StandIns.Reply.of(new Problem(code, "no")));
        };
    try (StandIns standIns = new StandIns(network, answers);
        Client client = Client.open(standIns.network)) {
      for (int round = 0; round < 3; round++) {
        ServiceAnswer all = client.rows(book, "rows", List.of(), 0).join();
        assertThat(all.value().children()).hasSize(ROWS);
        assertThat(sumOf(all)).isEqualTo(TOTAL);
      }
    }
  }

  @Test
  void assetsAndRowsComeFromTheHeldHeight() throws IOException {
    move();
    Hash purse = References.address("dev:1");
    try (Client client = Client.open(network)) {
      Pages held = client.hold(height).join();
      var accounts = held.assets(purse, Hash.ZERO).join().accounts();
      ServiceAnswer row = held.query(book, FIRST_ROW).join();
      move();

      assertThat(client.query(book, FIRST_ROW, height).join().value()).isNotEqualTo(row.value());
      assertThat(held.query(book, FIRST_ROW).join()).isEqualTo(row);
      assertThat(held.assets(purse, Hash.ZERO).join().accounts()).isEqualTo(accounts);
      assertThat(held.asset(accounts.getFirst().asset()).join().supply())
          .isEqualTo(accounts.getFirst().balance());
    }
  }

  @Test
  void aLaterPageWithNoHeightIsRefused() {
    var later = new ServiceQuery.Rows("rows", List.of(), Optional.of(new Data.Int(1)), 1);
    try (Client client = Client.open(network)) {
      assertThatThrownBy(() -> client.query(book, later, 0).join()).hasMessageContaining("hold()");
      assertThat(client.atNewest(0).query(book, later).join().more()).isTrue();
    }
  }

  @Test
  void aHeightThatIsNotHeldIsRefused() throws IOException, InterruptedException {
    String cursor = run("state dev:0 book --table rows --limit 1").get("cursor").text();
    String place = cursor.substring(cursor.indexOf('.') + 1);
    Call late = desk.run("state dev:0 book --table rows --cursor 0." + place);
    assertThat(late.exitCode()).isNotZero();
    assertThat(late.err()).contains("Start again", "--cursor " + place);

    String publisher = book.publisher().toString();
    Map<String, Integer> statuses =
        Map.of(
            "/v1/names/" + publisher + "/book/state?height=0", 410,
            "/v1/names/" + publisher + "/book/state?height=1&minHeight=2", 400,
            "/v1/purses/" + publisher + "/assets?height=0", 410,
            "/v1/purses/" + publisher + "?height=0", 400,
            "/v1/names/" + publisher + "/book?height=0", 400);
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (var asked : statuses.entrySet()) {
        var uri = network.validators().getFirst().api().resolve(asked.getKey());
        var answer =
            http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
        assertThat(answer.statusCode()).as(asked.getKey()).isEqualTo(asked.getValue());
        assertThat(answer.body()).contains("height");
      }
    }
  }

  @Test
  void validatorsThatIgnoreTheHeightAreNotBelieved() throws IOException {
    Object newest = new ServiceAnswer(9, Hash.ZERO, new Data.ListOf(List.of()), false).toJson();
    byte[] proof = run("state dev:0 book --table rows --limit 1").get("proof").base64();
    StandIns.Answers old =
        (_, path) ->
            Optional.of(new StandIns.Reply(200, path.endsWith("/rows") ? proof : newest))
                .filter(_ -> path.endsWith("/query") || path.endsWith("/rows"));
    try (StandIns standIns = new StandIns(network, old);
        Client client = Client.open(standIns.network)) {
      for (ServiceQuery query : List.of(FIRST_ROW, new ServiceQuery.Cells(List.of()))) {
        assertThatThrownBy(() -> client.at(8).query(book, query).join())
            .matches(it -> ApiException.problemOf(it).reason().equals(Problem.HEIGHT_GONE));
      }
    }
  }

  private static long sumOf(ServiceAnswer rows) {
    return rows.value().children().stream()
        .mapToLong(row -> ((Data.Int) row.children().getLast()).value())
        .sum();
  }

  /** From the first page to the last. */
  private static void move() {
    write("call dev:0 book move --key dev:1 --arg a=0 --arg b=" + (ROWS - 1));
  }

  private static synchronized void write(String words) {
    height = run(words).get("height").nat();
  }

  private static JsonValue run(String words) {
    Call call = desk.run(words + " --json");
    assertThat(call.exitCode()).as(call.out() + call.err()).isZero();
    return call.json();
  }
}

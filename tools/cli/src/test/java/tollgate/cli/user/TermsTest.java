package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.cli.user.StandIns.Reply;
import tollgate.client.ApiException;
import tollgate.client.Client;
import tollgate.client.Draft;
import tollgate.client.Fate;
import tollgate.client.Published;
import tollgate.client.ServiceMethod;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.Data;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.launch.Devnet;
import tollgate.launch.Lease;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Name;
import tollgate.prover.Prover;
import tollgate.schema.ErrorCode;
import tollgate.schema.Interfaces;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;
import tollgate.schema.Shapes;
import tollgate.schema.Terms;

/** Reading what a contract was deployed with, against four real validators and a liar. */
@Timeout(300)
class TermsTest {
  private static final String ESCROW =
      "examples/escrow.rho --arg consignee=dev:3 --arg amount=9 --arg deadline=4000000000000";
  private static final String SHOP = "new %s in { publish %1$s | contract %1$s(@n: Nat) = { %s } }";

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
  }

  @AfterAll
  static void stop() {
    lease.close();
  }

  @Test
  void anEscrowShowsWhomItPays() {
    Hash id = deploy(ESCROW + " --arg shipment=crates --arg carrier=dev:2");

    for (String read : List.of("name dev:0 confirm/crates", "terms " + id)) {
      assertThat(desk.run(read).out())
          .contains(
              "carrier = " + TextForm.ADDRESS.format(address(2)), "amount = 9", "| purse wallet")
          .containsPattern("signer +" + TextForm.ADDRESS.format(address(0)))
          .doesNotContain("warning");
      assertThat(sourceCheckIn(desk.run(read + " --json").json())).isEqualTo("matches");
    }
    Call confirmed =
        desk.run(
            "deploy examples/confirm.rho --key dev:3 --arg shipment=crates --import confirm=dev:0 --json");
    assertThat(confirmed.err()).doesNotContain("warning");
    assertThat(
            desk.run("terms " + id + " --min-height " + confirmed.json().get("height").nat()).out())
        .contains("not known", "its source proves")
        .doesNotContain("carrier = ");
    assertThat(desk.run("terms " + Hash.ofText("none") + " --json").errorCode())
        .isEqualTo("unknown");
  }

  @Test
  void aFalseSourceIsToldToReadersAndCallers() throws IOException {
    VerifiedProgram real = Prover.prove(SHOP.formatted("fake", "emit(n)")).orThrow().program();
    byte[] forged = ProgramCodec.encode(real.program().withSource(SHOP.formatted("fake", "Nil")));
    BuiltProgram built =
        new BuiltProgram((VerifiedProgram) Checker.check(forged), List.of(), Map.of(), null);
    Files.writeString(folder.resolve("fake.json"), Json.toText(built.toJson()));
    deploy("fake.json");

    assertThat(sourceCheckIn(desk.run("name dev:0 fake --json").json())).isEqualTo("differs");
    assertThat(desk.run("name dev:0 fake").out()).contains("does not prove", "NOT verified");
    assertThat(desk.run("deploy " + write("import fake\nfake!(1)")).err())
        .contains("does not prove");
  }

  @Test
  void soIsAMissingSource() throws IOException {
    deploy(write(SHOP.formatted("bare", "Nil")) + " --no-source");

    assertThat(sourceCheckIn(desk.run("name dev:0 bare --json").json())).isEqualTo("absent");
    assertThat(desk.run("deploy " + write("import bare\nbare!(1)")).err()).contains("no source");
  }

  @Test
  void soIsWhatTodaysChecksWouldRefuse() throws IOException {
    String flawed =
        write(
            "new share, pot in { publish share | pot!(9) | contract share(@n: Int) = { for (@all <- pot) { pot!(all / n) } } }");
    String code = desk.run("deploy " + flawed + " --json").errorCode();
    Hash id = deploy(flawed + " --allow-faults");

    JsonValue checks = desk.run("name dev:0 share --json").json().get("checks");
    assertThat(checks.get("flaw").get("code").text()).isEqualTo(code);
    assertThat(
            desk.run(
                    "build "
                        + write("import share\nshare!(3)")
                        + " --import share=dev:0 --out call.json")
                .exitCode())
        .isZero();
    Call call = desk.run("deploy call.json --import share=dev:0@" + id);
    assertThat(call.err()).contains("would refuse it as " + code, "Nothing was sent");
    assertThat(call.exitCode()).isOne();
  }

  /** One that has ended has no terms, just as one from before rules 6 has none. */
  @Test
  void soIsAFlawThatDependsOnImportsWhichAreNotKnown() throws IOException {
    deploy(write(SHOP.formatted("vault", "emit(caller())")));
    String front = "import vault\n" + SHOP.formatted("front", "vault!(n) | retire()");
    Hash id = deploy(write(front) + " --allow-faults");
    assertThat(desk.run("terms " + id).out()).contains("would refuse it as caller-lost");

    String call = write("import front\nfront!(1)");
    assertThat(desk.run("deploy " + call + " --json").errorCode()).isEqualTo("caller-lost");
    deploy(call + " --allow-faults");
    assertThat(desk.run("terms " + id).out()).contains("may refuse it as caller-lost");
    JsonValue flaw = desk.run("terms " + id + " --json").json().get("checks").get("flaw");
    assertThat(flaw.get("certain").plain()).isEqualTo(false);
  }

  @Test
  void anUpgradedNameShowsTheCodeThatNowAnswers() throws IOException {
    deploy(write("new rate in { publish rate | upgradable<40> contract rate(@n) = { Nil } }"));
    Hash id =
        deploy(
            write("param fee: Nat\nimport rate\nupgrade contract rate(@n) = { emit(fee) }")
                + " --arg fee=7");

    JsonValue name = desk.run("name dev:0 rate --json").json();
    assertThat(name.get("upgrade").hash()).isEqualTo(id);
    assertThat(sourceCheckIn(name.get("upgradeTerms"))).isEqualTo("matches");
    assertThat(desk.run("name dev:0 rate").out())
        .contains("has been upgraded", "fee = 7")
        .doesNotContain("warning");
  }

  @Test
  void aMethodIsCalledByName() {
    deploy("examples/services/auction.rho --arg lot=8 --arg reserve=5 --arg closeAt=4000000000000");
    String bid = "call dev:0 lot/8 bid --from dev:2 --arg offer=";
    Call first = desk.run(bid + 30);
    assertThat(first.exitCode()).as(first.err()).isZero();
    assertThat(desk.run("call dev:0 lot/8 leading").out()).contains(", 30)");
    assertThat(desk.run("view dev:0 lot/8 leading").out())
        .contains(TextForm.ADDRESS.format(address(2)));

    Call low = desk.run(bid + 20);
    assertThat(low.exitCode()).isEqualTo(1);
    assertThat(low.out()).contains("the best bid is 30");
    assertThat(desk.run(bid + "-1 --json").errorCode()).isEqualTo("bad-argument");
    assertThat(desk.run(bid + "40 --fuel-max 1 --json").errorCode()).isEqualTo("over-fuel-max");
    assertThat(desk.run(bid + "40 --payer dev:3").exitCode()).isZero();
    assertThat(desk.run("call dev:0 lot/8 bid").exitCode()).isEqualTo(2);
    assertThat(desk.run("call dev:0 lot/8 buy --json").errorCode()).isEqualTo("no-member");

    try (Client client = Client.open(network)) {
      ServiceMethod method =
          ServiceMethod.find(client, new Name(address(0), "lot/8"), "bid").join();
      Draft draft = method.draft(network.domain()).signedBy(DevelopmentPurses.key(1));
      Fate fate = client.submit(draft.argument("offer", 50).build()).join().fate();
      long height = ((Fate.Final) fate).receipt().height();
      assertThat(desk.run("view dev:0 lot/8 leading --min-height " + height).out())
          .contains(TextForm.ADDRESS.format(address(1)) + ", 50");
    }
  }

  @Test
  void aServiceShowsItsTermsViewsAndCells() throws IOException {
    deploy("examples/services/auction.rho --arg lot=7 --arg reserve=5 --arg closeAt=4000000000000");
    deploy("examples/services/bid.rho --arg lot=7 --arg amount=30");
    String bidder = TextForm.ADDRESS.format(address(0));

    assertThat(desk.run("name dev:0 lot/7").out())
        .contains(
            "reserve = 5",
            "bid(offer: Stack)",
            "leading(): (Address, Nat)",
            "open until  2096",
            "its source proves")
        .doesNotContain("warning");
    assertThat(desk.run("view dev:0 lot/7 leading").out()).contains("(" + bidder + ", 30)");
    assertThat(desk.run("state dev:0 lot/7").out()).contains(bidder, "30 tokens");
    assertThat(desk.run("view dev:0 lot/7 close --json").errorCode()).isEqualTo("no-member");
    assertThat(desk.run("view dev:0 lot/7 leading --arg n=1").exitCode()).isEqualTo(2);
    assertThat(desk.run("state dev:0 lot/7 --channel best").exitCode()).isEqualTo(2);

    Files.copy(Desk.ROOT.resolve("examples/services/auction.rho"), folder.resolve("lot.rho"));
    deploy(
        write(
            """
            import service lot = "lot/7" from "lot.rho"
            purse owner
            service "ticker" ends by 4_000_000_000_000 to owner {
              view times(n: Wide): Wide { let (_, best) = lot.leading(); return best * n }
            }"""));
    assertThat(sourceCheckIn(desk.run("name dev:0 ticker --json").json())).isEqualTo("matches");
    assertThat(desk.run("view dev:0 ticker times --arg n=-100000000000000000000").out().strip())
        .isEqualTo("-3000000000000000000000");
  }

  @Test
  void anEnumerationIsShownByItsName() throws IOException {
    String file =
        write(
            """
            enum Role { Shipper, Carrier }
            param first: Role
            service "roles" ends never {
              table firms: Role -> Option<Role>
              method add(roles: List<Role, 2>) { emit(roles) }
              view next(role: Role): Option<Role> { return some(first) }
            }
            """);
    String tooLong = "x".repeat(25);
    assertThat(desk.run("prove " + file).out()).contains("first: Role");
    assertThat(desk.run("deploy " + file).err()).contains("The program takes first: Role");
    deploy(file + " --arg first=Shipper");

    assertThat(desk.run("name dev:0 roles").out())
        .containsPattern("table +firms: Role -> Option<Role>")
        .containsPattern("view +next\\(role: Role\\): Option<Role>")
        .doesNotContain("String<24>");
    assertThat(desk.run("call dev:0 roles add").err()).contains("roles: List<Role, 2>");
    assertThat(desk.run("call dev:0 roles add --arg roles=[7]").err())
        .contains("List<Role, 2>: item 1 is no Role");
    assertThat(desk.run("view dev:0 roles next").err()).contains("next(role: Role)");
    assertThat(desk.run("view dev:0 roles next --arg role=" + tooLong).err())
        .contains("does not fit its type, Role");
    assertThat(desk.run("state dev:0 roles --table firms --key 1 --key 2").err())
        .contains("each field of Role");
  }

  @Test
  void callersAreToldWhoCanUpgradeAServiceAndReadItsNewCode() throws IOException {
    String operator = TextForm.ADDRESS.format(address(0));
    assertThat(desk.run("deploy examples/services/meter.rho --arg noticeMs=0 --dry-run").err())
        .contains("upgradable  by whoever its cell operator names, 0 ms after");
    deploy("examples/services/meter.rho --arg noticeMs=0");
    String park = "call dev:0 meter park --arg plate=A1 --arg hours=1 --arg pay=100 --from dev:2";
    assertThat(desk.run(park).err()).contains("upgradable  \"meter\": by " + operator);

    deploy(
        write(
            "import service meter\nservice \"valet\" ends never { method m() { emit(meter.until(\"\")) } }"));
    assertThat(desk.run("call dev:0 valet m").err())
        .contains("\"meter\", which it calls: by " + operator);

    String upgrade = "upgrade dev:0 meter examples/services/meter-2.rho";
    assertThat(desk.run(upgrade + " --from dev:2").out()).contains("only the service's admin");
    assertThat(desk.run("upgrade dev:0 meter examples/services/registry.rho --json").errorCode())
        .isEqualTo("unfit-upgrade");
    assertThat(desk.run(upgrade).exitCode()).isZero();
    deploy(write("Nil"));

    assertThat(desk.run(park).out()).contains("an hour costs 120");
    assertThat(desk.run("call dev:0 meter setPrice --arg price=7").exitCode()).isZero();
    deploy(write("Nil"));
    assertThat(desk.run("state dev:0 meter").out()).containsPattern("hourly.*7");
    assertThat(desk.run("name dev:0 meter").out())
        .contains(
            "born at     height ",
            "It has been upgraded",
            "setPrice(price: Nat)",
            "| // An upgrade")
        .doesNotContain("warning", "NOT verified");
  }

  @Test
  void postedCodeCanBeReadByItsSignersAndDuringItsNotice() throws IOException {
    String source =
        "purse owner\nservice \"slow\" ends never upgradable by owner after 600000 { %s }";
    deploy(write(source.formatted("")));
    String next = write(source.formatted("method grab() { }"));
    String posts =
        desk.run("upgrade dev:0 slow " + next + " --out post.json")
            .err()
            .lines()
            .findFirst()
            .orElseThrow();
    assertThat(posts).contains("program");
    assertThat(desk.run("sign post.json").out()).contains(posts);
    assertThat(desk.run("submit post.json").exitCode()).isZero();
    deploy(write("Nil"));

    assertThat(desk.run("name dev:0 slow").out())
        .containsSubsequence(
            "The code that is posted", "its source proves", "{ method grab() { } }")
        .doesNotContain("warning", "NOT verified");
    assertThat(sourceCheckIn(desk.run("name dev:0 slow --json").json().get("postedTerms")))
        .isEqualTo("matches");
  }

  @Test
  void aSourceMayCallWhatAnUpgradeHasAdded() throws IOException {
    String source = "purse owner\nservice \"grown\" ends never upgradable by owner after 0 { %s }";
    deploy(write(source.formatted("")));
    desk.run("upgrade dev:0 grown " + write(source.formatted("method added() { }")));
    deploy(write("Nil"));
    deploy(
        write(
            "import service grown\nservice \"late\" ends never { method m() { grown.added() } }"));

    assertThat(sourceCheckIn(desk.run("name dev:0 late --json").json())).isEqualTo("matches");
  }

  @Test
  void anAbortNamesItsServiceAndCannotReorderItsLine() throws IOException {
    deploy(write("service \"inner\" ends never { method m() { abort \"no\u202Epe\" } }"));
    deploy(
        write("import service inner\nservice \"outer\" ends never { method m() { inner.m() } }"));

    assertThat(
            desk.run(
                    "deploy " + write("purse me\nimport service outer\natomic as me { outer.m() }"))
                .out())
        .contains(
            "no\\u{202E}pe",
            "the code of service \"inner\" of " + TextForm.ADDRESS.format(address(0)))
        .doesNotContain("\u202E", "\"outer\" of");
    assertThat(desk.run("deploy " + write("import outer\nouter!(1)")).err())
        .contains("\"outer\" is a service");
  }

  @Test
  void aTableIsReadByKeyAndInPages() throws IOException {
    deploy(
        write(
            """
            service "fares" ends never {
              table fares: (String<8>, Int) -> Nat
              on start { fares.put(("a", 1), 10); fares.put(("a", -2), 20); fares.put(("ab", 1), 30) }
            }"""));
    String read = "state dev:0 fares --table fares --key \"a\"";

    assertThat(desk.run(read).out().lines().skip(1))
        .containsExactly("  (\"a\", -2) -> 20", "  (\"a\", 1) -> 10");
    String cursor = desk.run(read + " --limit 1 --json").json().get("cursor").text();
    for (String more : List.of(" --cursor " + cursor, " --key 1")) {
      assertThat(desk.run(read + more).out().lines().skip(1)).containsExactly("  (\"a\", 1) -> 10");
    }
  }

  @Test
  void aLiarCanNeitherForgeNorHideTerms() throws IOException {
    Hash id = deploy(ESCROW + " --arg shipment=real --arg carrier=dev:1");
    Hash decoy = deploy(ESCROW + " --arg shipment=decoy --arg carrier=dev:2");
    Name name = new Name(address(0), "confirm/real");
    try (Client honest = Client.open(network)) {
      Published truth = honest.published(name).join();
      Terms terms = truth.terms().orElseThrow();
      byte[] otherCode = ProgramCodec.encode(terms.program().program().withSource("Nil"));
      List<Reply> forgeries =
          List.of(
              lie(name, truth, "intent", honest.terms(decoy, 0).join().toJson().get("intent")),
              lie(name, truth, "code", Shapes.base64(otherCode)));
      List<Reply> evasions =
          List.of(
              lie(name, truth, "arguments", List.of("a false copy")),
              lie(name, truth, "intent", null),
              Reply.of(new Problem(ErrorCode.UNKNOWN, "none")));
      for (Reply lie : Stream.concat(forgeries.stream(), evasions.stream()).toList()) {
        for (int liar : List.of(0, 1, 2, 3)) {
          StandIns.Answers answers =
              (validator, path) ->
                  Optional.of(lie)
                      .filter(_ -> validator == liar && path.matches("/v1/names.*|.*/terms"));
          try (StandIns standIns = new StandIns(network, answers);
              Client client = Client.open(standIns.network)) {
            assertThat(client.terms(id, 0).join()).isEqualTo(terms);
            assertThat(client.published(name).join()).isEqualTo(truth);
            if (forgeries.contains(lie)) {
              assertFalse(client.validator(liar).terms(id, 0));
              assertFalse(client.validator(liar).published(name));
            }
          }
        }
      }
      assertThat(terms.arguments()).contains(new Terms.Argument("amount", new Data.Int(9)));
    }
  }

  private static void assertFalse(CompletableFuture<?> answer) {
    assertThat(ApiException.problemOf(catchThrowable(answer::join)).code())
        .isEqualTo(ErrorCode.FALSE_ANSWER);
  }

  private static Reply lie(Name name, Published truth, String field, Object value) {
    Map<String, Object> json = truth.terms().orElseThrow().toJson();
    json.putAll(Interfaces.of(name, truth.type(), truth.upgrade()));
    json.compute(field, (_, _) -> value);
    return new Reply(200, json);
  }

  private static String sourceCheckIn(JsonValue terms) {
    return terms.get("checks").get("source").text();
  }

  private static Hash address(int user) {
    return DevelopmentPurses.purse(user, 0).address();
  }

  private static String write(String source) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "source", ".rho"), source)
        .getFileName()
        .toString();
  }

  /** Returns once every validator has it. */
  private static Hash deploy(String words) {
    Call call = desk.run("deploy " + words + " --key dev:0 --json");
    assertThat(call.exitCode()).as(call.out()).isZero();
    for (int each = 0; each < network.validators().size(); each++) {
      desk.run(
          "balance dev:0 --validator %d --min-height %d"
              .formatted(each, call.json().get("height").nat()));
    }
    return call.json().get("id").hash();
  }
}

package tollgate.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.api.Calls.answersIn;
import static tollgate.api.Calls.body;
import static tollgate.api.Calls.purse;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import tollgate.api.Contract.Reply;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.crypto.Committee;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Sort;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.CommitteeChange;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Handover;
import tollgate.protocol.Lineup;
import tollgate.schema.Answer;
import tollgate.schema.Batch;
import tollgate.schema.Cuts;
import tollgate.schema.HandoverList;
import tollgate.schema.History;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;
import tollgate.schema.Shapes;
import tollgate.validator.Phase;
import tollgate.validator.feed.FeedPage;
import tollgate.validator.feed.FeedRequest;

/** Every call here is also checked against the OpenAPI description. Each test has its own user. */
@Timeout(120)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ApiTest {
  private static final String SUBMIT = "/v1/deployments?waitMs=60000";
  private static final String SUBMIT_MANY = "/v1/batches?waitMs=60000";
  private static final String PRINT = "param text\nnew out(`rho:io:stdout`) in { out!(text) }";
  private static final String PUBLISH =
      "param text: String\nnew bid in { publish bid as \"bid/\" ++ text | contract bid(@n: Nat) = { Nil } }";

  private static LoneValidator validator;
  private static Committee committee;
  private static Contract api;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    validator = new LoneValidator(Optional.empty());
    committee = validator.network.newCommittee();
    api = new Contract(validator.port());
    assertThat(api.get("/v1/health").status()).isEqualTo(200);
    assertThat(api.get("/v1/ready").error()).isEqualTo("503 starting");
    assertThat(api.get("/v1/status").error()).isEqualTo("503 starting");
    assertThat(api.get("/v1/purses/" + purse(0)).error()).isEqualTo("503 behind");
    assertThat(api.post(SUBMIT, body(call(0, PRINT, "early"))).error()).isEqualTo("503 behind");
    assertThat(api.get("/metrics").status()).isEqualTo(200);
    validator.start();
  }

  @AfterAll
  static void stop() {
    api.close();
    validator.close();
  }

  @Test
  void oneRequestBringsACertifiedReceipt() throws Exception {
    Deployment deployment = call(1, PRINT, "<b>貨物</b>\n");
    JsonValue receipt = api.post(SUBMIT, body(deployment)).json();
    assertThat(receipt.get("status").text()).isEqualTo("executed");
    assertThat(receipt.get("output").list(JsonValue::text).getFirst()).contains("<b>貨物</b>");
    CertifiedReceipt proof = Decoder.whole(receipt.get("proof").base64(), CertifiedReceipt::decode);
    assertThat(proof.isValid(committee)).isTrue();
    assertThat(proof.receipt().id()).isEqualTo(deployment.id());

    for (Reply again :
        List.of(
            api.postBinary(SUBMIT, deployment.toBytes()),
            api.getBinary("/v1/deployments/" + deployment.id()))) {
      assertThat(Decoder.whole(again.body(), CertifiedReceipt::decode).receipt())
          .isEqualTo(proof.receipt());
    }
    JsonValue purse = api.get("/v1/purses/" + purse(1)).json();
    assertThat(purse.get("balance").nat())
        .isEqualTo(DevelopmentPurses.BALANCE - proof.receipt().charge().spent());
    assertThat(Decoder.whole(purse.get("proof").base64(), CertifiedBalance::decode))
        .matches(balance -> balance.isValid(committee));
  }

  @Test
  void aShortReceiptIsDescribed() throws Exception {
    assertThat(api.post(SUBMIT + "&form=short", body(call(47, PRINT, "short"))).status())
        .isEqualTo(200);
    JsonValue schemas = api.get("/v1/openapi.json").json().get("components").get("schemas");
    JsonValue form = schemas.get("Receipt").get("properties").get("form");
    assertThat(form.get("enum").list(JsonValue::text)).containsExactly("short");
  }

  /** Charged as signatures, these would take seven minutes. */
  @Test
  void junkIsNotChargedAsAChangeOfCommittee() throws Exception {
    for (int i = 0; i < 200; i++) {
      assertThat(api.postBinary("/v1/committee-changes", new byte[512 << 10]).error())
          .isEqualTo("400 bad-request");
    }
  }

  @Test
  void termsHashToTheirIdByNameAndById() throws Exception {
    Deployment deployment = call(31, PUBLISH, "terms");
    Deployment brief = call(31, PRINT, "brief");
    api.post(SUBMIT, body(deployment));
    api.post(SUBMIT, body(brief));

    for (String path :
        List.of(
            "deployments/" + deployment.id() + "/terms", "names/" + purse(31) + "/bid%2Fterms")) {
      JsonValue terms = api.get("/v1/" + path).json();
      assertThat(new Encoder().u8('D').raw(terms.get("intent").base64()).digest())
          .isEqualTo(deployment.id());
      assertThat(Hash.of(terms.get("code").base64())).isEqualTo(deployment.programHash());
      assertThat(terms.get("arguments").list(JsonValue::text)).containsExactly("terms");
      assertThat(terms.get("signers").list(JsonValue::hash)).containsExactly(purse(31));
    }
    assertThat(api.get("/v1/deployments/" + brief.id() + "/terms").error())
        .isEqualTo("404 unknown");
  }

  @Test
  void anIntentIsServedByIdAndBesideAPageOfHistory() throws Exception {
    Deployment brief = call(31, PRINT, "signed");
    api.post(SUBMIT, body(brief));

    JsonValue one = api.get("/v1/deployments/" + brief.id() + "/intent").json();
    assertThat(one.get("intent").base64()).isEqualTo(brief.intent().toBytes().array());
    assertThat(one.get("arguments").list(it -> it.get("value").text())).containsExactly("signed");
    JsonValue page = api.get("/v1/purses/" + purse(31) + "/history?intents=true&limit=1").json();
    assertThat(page.get("receipts").list(it -> it.get("signers").list(JsonValue::hash)))
        .containsExactly(List.of(purse(31)));

    Object ids = Json.object("ids", List.of(Hash.ZERO, brief.id(), brief.id()));
    assertThat(api.post("/v1/intents", ids).json().get("intents").list(it -> it.find("noIntent")))
        .extracting(it -> it.map(JsonValue::text).orElse("found"))
        .containsExactly("unknown", "found");
    assertThat(api.get("/v1/deployments/" + Hash.ZERO + "/intent").error())
        .isEqualTo("404 maybe-pruned");
    Object tooMany = Json.object("ids", Collections.nCopies(201, Hash.ZERO));
    assertThat(api.post("/v1/intents", tooMany).error()).isEqualTo("400 bad-request");
  }

  @Test
  void anAssetHasBalancesAndHistoriesThatAnOlderClientIsSpared() throws Exception {
    String source =
        """
        param text: String<8>
        service "mint" ends never {
          asset coin
          on start { deposit(mint(coin, 7), "%s".toAddress()) }
        }"""
            .formatted(TextForm.ADDRESS.format(purse(42)));
    JsonValue minted = api.post(SUBMIT, body(call(41, source, ""))).json();
    Hash coin = minted.get("assets").list(it -> it.get("asset").hash()).getFirst();
    String holder = "/v1/purses/" + purse(42);

    assertThat(api.get("/v1/assets/" + coin).json().get("supply").nat()).isEqualTo(7);
    assertThat(api.get("/v1/assets/" + purse(42)).error()).isEqualTo("404 unknown");
    assertThat(
            api.get(holder + "/assets").json().get("accounts").list(it -> it.get("balance").nat()))
        .containsExactly(7L);
    assertThat(api.get(holder + "/owners").json().get("version").nat()).isZero();
    assertThat(api.get(holder + "/assets?asset=" + Hash.ZERO).status()).isEqualTo(400);
    assertThat(api.follow("/v1/assets/" + coin + "/events?cursor=0").next().get("id").hash())
        .isEqualTo(minted.get("id").hash());
    for (String subject : List.of(holder, "/v1/assets/" + coin)) {
      assertThat(api.get(subject + "/history").json().get("receipts").list(it -> it)).hasSize(1);
      assertThat(
              Decoder.whole(api.getBinary(subject + "/history?assets=true").body(), History::decode)
                  .items())
          .hasSize(1);
      assertThat(Decoder.whole(api.getBinary(subject + "/history").body(), History::decode).items())
          .isEmpty();
    }
  }

  @Test
  void aServiceAnswersQueries() throws Exception {
    String source =
        """
        param text: String<8>
        service "notes" ends never {
          cell note: String<8> = text
          table lengths: String<8> -> Nat
          view twice(n: Nat): Nat { require n < 9 else "too many"; return 2 * n }
          on start { lengths.put("a", 1); lengths.put("ab", 2) }
        }""";
    api.post(SUBMIT, body(call(32, source, "hello")));
    String path = "/v1/names/" + purse(32) + "/notes";
    Map<String, String> answers =
        Map.of(
            "{'view': 'twice', 'arguments': [{'int': '4'}]}", "{'int': '8'}",
            "{'cells': ['note']}", "{'map': [['note', 'hello']]}",
            "{'table': 'lengths', 'under': ['a']}", "[{'tuple': ['a', {'int': '1'}]}]",
            "{'table': 'lengths', 'after': 'a'}", "[{'tuple': ['ab', {'int': '2'}]}]");
    Map<String, String> errors =
        Map.of(
            "{'view': 'twice', 'arguments': [{'int': '9'}]}", "400 aborted",
            "{'view': 'twice', 'arguments': ['4']}", "400 wrong-type",
            "{'cells': ['nope']}", "400 no-member");

    for (var each : answers.entrySet()) {
      assertThat(api.post(path + "/query", json(each.getKey())).json().get("value").plain())
          .isEqualTo(json(each.getValue()));
    }
    for (var each : errors.entrySet()) {
      assertThat(api.post(path + "/query", json(each.getKey())).error()).isEqualTo(each.getValue());
    }
    assertThat(api.post(path + "2/query", json("{'cells': []}")).error())
        .isEqualTo("404 no-contract");
    long held = api.post("/v1/holds", json("{}")).json().get("height").nat();
    Object cells = json("{'cells': []}");
    assertThat(api.post(path + "/query?height=" + held, cells).json().get("height").nat())
        .isEqualTo(held);
    assertThat(api.post(path + "/query?height=0", cells).error()).isEqualTo("410 height-gone");
    assertThat(
            api.post(path + "/rows?height=" + held, json("{'table': 'lengths', 'after': 'a'}"))
                .json()
                .get("rows")
                .plain())
        .isEqualTo(json("[['ab', {'int': '2'}]]"));
    assertThat(api.post(path + "/rows", json("{'table': 'nope'}")).error())
        .isEqualTo("400 no-member");
    assertThat(api.post(path + "/rows", json("{'table': 'lengths', 'after': true}")).error())
        .isEqualTo("400 wrong-type");
    assertThat(api.post(path + "2/rows", json("{'table': 'lengths'}")).error())
        .isEqualTo("404 no-contract");
    assertThat(api.post(path + "/rows", cells).error()).isEqualTo("400 bad-request");
    assertThat(api.get(path + "/state").error()).isEqualTo("400 is-service");
    assertThat(api.get(path).json().get("program").get("service").get("cells").plain())
        .isEqualTo(json("[{'name': 'note', 'type': 'String<8>'}]"));
  }

  private static Object json(String text) {
    return JsonValue.parse(text.replace('\'', '"')).plain();
  }

  @Test
  void noAnswerMayBeCached() throws Exception {
    for (String path :
        List.of("status", "checkpoints/1", "deployments/" + Hash.ZERO, "live", "nothing")) {
      URI uri = URI.create("http://127.0.0.1:" + validator.port() + "/v1/" + path);
      var answer = (HttpURLConnection) uri.toURL().openConnection();
      assertThat(answer.getHeaderField("cache-control")).as(path).isEqualTo("no-store");
      answer.disconnect();
    }
  }

  @Test
  void aClientMaySubmitNowAndWaitLater() throws Exception {
    Deployment deployment = call(2, PRINT, "later");
    assertThat(api.get("/v1/deployments/" + deployment.id() + "?waitMs=5").error())
        .isEqualTo("404 unknown");
    assertThat(api.post("/v1/deployments", body(deployment)).status()).isEqualTo(202);
    JsonValue receipt = api.get("/v1/deployments/" + deployment.id() + "?waitMs=60000").json();
    assertThat(receipt.get("id").hash()).isEqualTo(deployment.id());
  }

  @Test
  void aBatchAnswersEachDeploymentOnItsOwn() throws Exception {
    List<byte[]> batch =
        List.of(call(3, PRINT, "a").toBytes(), new byte[] {9}, call(3, PRINT, "b").toBytes());
    assertThat(answersIn(api.postBinary(SUBMIT_MANY, Batch.encodeRequest(batch))))
        .map(answer -> answer.index() + " " + answer.getClass().getSimpleName())
        .containsExactlyInAnyOrder(
            "0 Pending", "1 Rejected", "2 Pending", "0 Certified", "2 Certified");

    Object json = Map.of("deployments", batch.stream().map(Shapes::base64).toList());
    assertThat(api.post(SUBMIT_MANY, json).json().get("answers").toString())
        .containsSubsequence("executed", "malformed", "executed");
  }

  @Test
  void receiptsAreWaitedForByIdWhetherJustPastOrToCome() throws Exception {
    Deployment past = call(3, PRINT, "past");
    Deployment later = call(3, PRINT, "later");
    api.post(SUBMIT, body(past));
    byte[] ids = Batch.encodeIds(List.of(later.id(), past.id(), later.id()));
    var waiting = new FutureTask<>(() -> api.postBinary("/v1/receipts?waitMs=60000", ids));
    Thread.startVirtualThread(waiting);
    api.postBinary(SUBMIT_MANY + "&retry=true", Batch.encodeRequest(List.of(later.toBytes())));

    assertThat(answersIn(waiting.get()))
        .map(Answer.Certified.class::cast)
        .allMatch(answer -> answer.receipt().isValid(committee))
        .map(answer -> answer.index() + " " + answer.receipt().receipt().id())
        .containsExactlyInAnyOrder("0 " + later.id(), "1 " + past.id(), "2 " + later.id());
    byte[] never = Batch.encodeIds(List.of(Hash.ZERO));
    assertThat(answersIn(api.postBinary("/v1/receipts?waitMs=10", never))).isEmpty();
    for (byte[] bad : List.of(Batch.encodeIds(List.of()), new byte[] {1, 1, 7})) {
      assertThat(api.postBinary("/v1/receipts", bad).error()).isEqualTo("400 bad-request");
    }
  }

  @Test
  void eachBadRequestIsToldWhatIsWrong() throws Exception {
    Deployment good = call(4, PRINT, "x");
    Deployment forged =
        good.withSignature(DevelopmentPurses.key(4).publicKey(), Bytes.wrap(new byte[64]));
    assertThat(api.post(SUBMIT, body(forged)).error()).isEqualTo("400 bad-signature");
    assertThat(api.post(SUBMIT, Map.of("deployment", "!")).error()).isEqualTo("400 bad-request");
    assertThat(api.postBinary(SUBMIT, new byte[65_537]).error()).isEqualTo("400 too-large");
    assertThat(api.post(SUBMIT, body(call(4, "param a\nNil", "x").withoutProgram())).error())
        .isEqualTo("409 program-needed");
    assertThat(api.post(SUBMIT, body(call(999, PRINT, "x"))).error())
        .isEqualTo("429 short-of-funds");
    assertThat(api.post("/v1/batches", Map.of("deployments", Collections.nCopies(257, ""))).error())
        .isEqualTo("400 bad-request");
    assertThat(api.get("/v1/deployments/abc").error()).isEqualTo("400 bad-request");
    assertThat(api.get("/v1/deployments/" + good.id() + "?waitMs=60001").status()).isEqualTo(400);
    assertThat(api.get("/v1/checkpoints/-1").error()).isEqualTo("400 bad-request");
    assertThat(api.get("/v1/checkpoints/99999999").error()).isEqualTo("404 behind");
    assertThat(api.get("/explorer/..%2Fopenapi.json").error()).isEqualTo("404 no-such-path");
    assertThat(api.get("/v1/purses/" + purse(4)).json().get("balance").nat())
        .isEqualTo(DevelopmentPurses.BALANCE);
  }

  @Test
  void theStatusListsTheCommitteesRegionsIfAsked() throws Exception {
    assertThat(api.get("/v1/status").json().find("regions")).isEmpty();
    assertThat(api.get("/v1/status?regions=1").json().get("regions").list(JsonValue::text))
        .containsExactly("here");
  }

  @Test
  void aDryRunNeedsNoSignatureAndChangesNothing() throws Exception {
    Deployment signed = call(5, PRINT, "dry");
    Deployment unsigned =
        Deployment.unsigned(signed.intent()).withProgram(signed.programBytes().orElseThrow());
    JsonValue foreseen = api.post("/v1/dry-runs", body(unsigned)).json();
    assertThat(foreseen.find("proof")).isEmpty();
    JsonValue balances = api.post("/v1/balances", Map.of("addresses", List.of(purse(5)))).json();
    assertThat(balances.get("balances").list(each -> each.get("balance").nat()))
        .containsExactly(DevelopmentPurses.BALANCE);
    assertThat(api.post(SUBMIT, body(signed)).json().get("charge").plain())
        .isEqualTo(foreseen.get("charge").plain());
  }

  @Test
  void aPublishedNameShowsItsSourceAndInterface() throws Exception {
    String path = "/v1/names/" + purse(6) + "/bid%2F%E8%B2%A8";
    assertThat(api.get(path).error()).isEqualTo("404 unknown");
    Iterator<JsonValue> events = api.follow(path + "/events");
    Deployment deployment = call(6, PUBLISH, "貨");
    api.post(SUBMIT, body(deployment));

    JsonValue name = api.get(path).json();
    assertThat(name.get("deployment").hash()).isEqualTo(deployment.id());
    assertThat(name.get("messages").toString()).contains("[\"Nat\"]");
    assertThat(name.get("program").get("source").text()).isEqualTo(PUBLISH);
    Map<Object, Object> program = new HashMap<>((Map<?, ?>) name.get("program").plain());
    program.put("code", name.get("code").plain());
    assertThat(api.get("/v1/programs/" + deployment.programHash()).json().plain())
        .isEqualTo(program);
    assertThat(
            api.get(path + "/state?channel=bid&key=null&limit=1&cursor=0")
                .json()
                .get("deployment")
                .hash())
        .isEqualTo(deployment.id());
    assertThat(api.get(path + "/state?key=5").error()).isEqualTo("400 bad-request");
    assertThat(idsIn(api.get(path + "/history").json())).containsExactly(deployment.id());
    assertThat(events.next().get("id").hash()).isEqualTo(deployment.id());
  }

  @Test
  void anOpenNameHasATypeWhileItIsInUse() throws Exception {
    Encoder name = new Encoder();
    new Data.Text("board").write(name);
    Object question = Map.of("name", Shapes.base64(name.toArray()));
    assertThat(api.post("/v1/open-names", question).json().find("type")).isEmpty();
    api.post(SUBMIT, body(call(9, "param a\ncontract @\"board\"(@x) = { Nil }", "")));
    assertThat(api.post("/v1/open-names", question).json().find("type")).isPresent();
    assertThat(api.post("/v1/registry", question).json().find("type")).isEmpty();
  }

  @Test
  void aRegisteredNameHasTheTypeOfItsContract() throws Exception {
    String source =
        """
        param a
        new c, insert(`rho:registry:insertArbitrary`), out(`rho:io:stdout`) in {
          contract c(@n: Nat) = { out!(n) } | insert!(bundle+{*c}, *out)
        }
        """;
    JsonValue receipt = api.post(SUBMIT, body(call(19, source, ""))).json();
    String uri = receipt.get("output").list(JsonValue::text).getFirst().replace("`", "");
    Encoder key = new Encoder();
    new Data.Uri(uri).write(key);
    JsonValue found = api.post("/v1/registry", Map.of("name", Shapes.base64(key.toArray()))).json();
    ChannelType type = ChannelType.read(new Decoder(found.get("type").base64()));
    assertThat(type.shapes())
        .singleElement()
        .satisfies(
            shape -> {
              assertThat(shape.fields()).containsExactly(Sort.Basic.NAT);
              assertThat(shape.toll().isZero()).isFalse();
            });
  }

  @Test
  void historyPagesBothWaysAndAStreamResumesWhereItStopped() throws Exception {
    String path = "/v1/purses/" + purse(7);
    Iterator<JsonValue> live = api.follow(path + "/events");
    List<Hash> ids = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      ids.add(api.post(SUBMIT, body(call(7, PRINT, "n" + i))).json().get("id").hash());
    }
    JsonValue newest = api.get(path + "/history?limit=2").json();
    assertThat(idsIn(newest)).containsExactly(ids.get(2), ids.get(1));
    JsonValue rest = api.get(path + "/history?cursor=" + newest.get("cursor").text()).json();
    assertThat(idsIn(rest)).containsExactly(ids.get(0));
    assertThat(rest.get("more").bool()).isFalse();
    JsonValue oldest = api.get(path + "/history?order=oldest").json();
    assertThat(idsIn(oldest)).isEqualTo(ids);

    String cursor = live.next().get("cursor").text();
    Iterator<JsonValue> resumed = api.follow(path + "/events", "last-event-id", cursor);
    assertThat(resumed.next().get("id").hash()).isEqualTo(ids.get(1));
    assertThat(resumed.next().get("id").hash()).isEqualTo(ids.get(2));
    Deployment fourth = call(7, PRINT, "n3");
    api.post("/v1/deployments", body(fourth));
    String poll = "/history?order=oldest&waitMs=60000&cursor=" + oldest.get("cursor").text();
    assertThat(idsIn(api.get(path + poll).json())).containsExactly(fourth.id());
    assertThat(resumed.next().get("id").hash()).isEqualTo(fourth.id());
  }

  @Test
  void aStreamMissesNothingWhetherItsNewsIsInMemoryOrHasLeftIt() throws Exception {
    String path = "/v1/purses/" + purse(11) + "/events";
    Iterator<JsonValue> live = api.follow(path);
    String source =
        "param text: String\n" + String.join(" | ", Collections.nCopies(8, "emit(text)"));
    List<Hash> ids = new ArrayList<>();
    List<String> cursors = new ArrayList<>();
    for (long bytes = 0; bytes < 2 * RecentNews.BYTES_MAX; bytes += 8 * 50_000) {
      ids.add(api.post(SUBMIT, body(call(11, source, "x".repeat(50_000)))).json().get("id").hash());
      JsonValue heard = live.next();
      while (heard.get("status").text().equals("running")) {
        heard = live.next();
      }
      assertThat(heard.get("id").hash()).isEqualTo(ids.getLast());
      cursors.add(heard.get("cursor").text());
    }

    Iterator<JsonValue> late = api.follow(path + "?cursor=" + cursors.getFirst());
    assertThat(
            Stream.generate(late::next)
                .filter(each -> !each.get("status").text().equals("running"))
                .limit(ids.size() - 1L))
        .map(each -> each.get("id").hash())
        .isEqualTo(ids.subList(1, ids.size()));
  }

  @Test
  void aDeploymentsHistoryHasOnlyItsOwnReceipts() throws Exception {
    Deployment deployment = call(10, PRINT, "mine");
    String path = "/v1/deployments/" + deployment.id();
    Iterator<JsonValue> live = api.follow(path + "/events");
    api.post(
        SUBMIT,
        body(
            call(
                10, "param text: String\nemit(text.hexToBytes(), 1)", deployment.id().toString())));
    api.post(SUBMIT, body(deployment));

    assertThat(live.next().get("id").hash()).isEqualTo(deployment.id());
    assertThat(idsIn(api.get(path + "/history").json())).containsExactly(deployment.id());
  }

  @Test
  void healthReadinessAndMetricsAnswerWhileTheValidatorsLoopIsStuck() throws Exception {
    try (LoneValidator stuck = new LoneValidator(Optional.empty());
        Contract probe = new Contract(stuck.port())) {
      stuck.start();
      CountDownLatch latch = new CountDownLatch(1);
      stuck.blockUntil(latch);
      stuck.awaitPhase(Phase.STALE);

      assertThat(probe.get("/v1/health").status()).isEqualTo(200);
      assertThat(probe.get("/v1/ready").error()).isEqualTo("503 stale");
      assertThat(new String(probe.get("/metrics").body(), UTF_8)).contains("tollgate_ready 0");
      latch.countDown();
    }
  }

  @Test
  void cutsAndCheckpointsAgreeWithTheReceipt() throws Exception {
    Iterator<JsonValue> live = api.follow("/v1/live");
    JsonValue receipt = api.post(SUBMIT, body(call(8, PRINT, "x"))).json();
    long height = receipt.get("height").nat();
    JsonValue cut = live.next();
    while (cut.get("height").nat() < height) {
      cut = live.next();
    }
    assertThat(cut.get("receipts").get("executed").nat()).isEqualTo(1);
    assertThat(api.get("/v1/checkpoints/" + height).json().get("stateHash").hash())
        .isEqualTo(cut.get("stateHash").hash());
    assertThat(api.get("/v1/checkpoints/latest").json().get("height").nat())
        .isGreaterThanOrEqualTo(height);
    assertThat(api.get("/v1/checkpoints/0").json().get("supply").get("spent").nat()).isZero();
    assertThat(api.get("/v1/cuts?limit=1&from=" + height).json().toString())
        .contains(receipt.get("id").text());
    Cuts all = Decoder.whole(api.getBinary("/v1/cuts?from=1&limit=1000").body(), Cuts::decode);
    assertThat(all.nextHeight()).isGreaterThan(height);
    assertThat(all.isValid(votes -> committee.certify(votes).isPresent())).isTrue();
  }

  @Test
  void anOldCheckpointIsNotShownAsTheLatest() throws Exception {
    try (LoneValidator frozen = new LoneValidator(Optional.empty());
        Contract old = new Contract(frozen.port())) {
      frozen.start();
      frozen.freezeFor(60_000_000);
      assertThat(old.get("/v1/ready").error()).isEqualTo("503 stale");
      assertThat(old.get("/v1/checkpoints/latest").error()).isEqualTo("503 stale");
    }
  }

  @Test
  void aStaleValidatorDoesNotSayWhatHeightIsNow() throws Exception {
    try (LoneValidator frozen = new LoneValidator(Optional.empty());
        Contract old = new Contract(frozen.port())) {
      frozen.start();
      String path = "/v1/purses/" + purse(1);
      frozen.freezeFor(60_000_000);
      assertThat(old.get(path + "/history?order=oldest&cursor=now").error()).isEqualTo("503 stale");
      assertThat(old.get(path + "/events").error()).isEqualTo("503 stale");
    }
  }

  @Test
  void whoeverFindsNoSpareRoomIsThrottledAndMaySendAgain() throws Exception {
    try (LoneValidator crowded = new LoneValidator(Optional.empty());
        Contract door = new Contract(crowded.port())) {
      crowded.start();
      Deployment alone;
      Reply reply;
      do {
        crowded.holdStopwatchAfter(1_000);
        alone = call(1, "param text\nNil", "x".repeat(60_000));
        reply = door.post("/v1/deployments", body(alone));
      } while (reply.status() == 202);
      byte[] batch = Batch.encodeRequest(List.of(alone.toBytes()));

      assertThat(reply.error()).isEqualTo("429 throttled");
      assertThat(answersIn(door.postBinary(SUBMIT_MANY, batch)))
          .singleElement()
          .matches(answer -> answer.toString().contains("throttled"));
      crowded.resumeStopwatchAfter(2_000_000);
      assertThat(door.get("/v1/deployments/" + alone.id()).error()).isEqualTo("404 unknown");
      assertThat(door.post(SUBMIT, body(alone)).json().get("status").text()).isEqualTo("executed");
    }
  }

  @Test
  void anApprovedChangeEndsTheEpochWithAHandoverThatVerifies() throws Exception {
    try (LoneValidator ending = new LoneValidator(Optional.empty());
        Contract door = new Contract(ending.port())) {
      ending.start();
      var seat = new Lineup.Seat(committee.members().getFirst(), "moved:1", "http://moved");
      var change = new CommitteeChange(new Lineup(1, List.of(seat), List.of()), List.of());
      assertThat(door.postBinary("/v1/committee-changes", change.toPayload()).status())
          .isEqualTo(400);
      assertThat(door.get("/v1/handovers").json().get("handovers").list(it -> it)).isEmpty();
      byte[] approved = change.approvedBy(ending.key, committee).toPayload();
      assertThat(door.postBinary("/v1/committee-changes", approved).status()).isEqualTo(200);
      ending.awaitPhase(Phase.STALE);

      var shown = HandoverList.fromJson(door.get("/v1/handovers").json().get("handovers"));
      NetworkFile next = ending.network.following(shown);
      assertThat(next.validators().getFirst().peer()).isEqualTo("moved:1");
      assertThat(next.fingerprint()).isEqualTo(ending.network.fingerprint());
      assertThat(NetworkFile.fromJson(JsonValue.parse(next.toText()))).isEqualTo(next);
      assertThat(Handover.listFrom(door.getBinary("/v1/handovers?afterEpoch=1").body())).isEmpty();
      api.exercised.addAll(door.exercised);
    }
  }

  @Test
  void anyoneIsFedCertifiedCutsAndNonsenseIsRefused() throws Exception {
    long height = api.get("/v1/status").json().get("height").nat() + 1;
    FeedPage page;
    do {
      byte[] request = new FeedRequest(0, height).toFrame();
      page = FeedPage.fromFrame(api.postBinary("/v1/feed", request).body());
    } while (page.cuts().isEmpty());

    assertThat(page.fromHeight()).isEqualTo(height);
    assertThat(page.proof().orElseThrow().isValid(committee)).isTrue();
    for (int length : List.of(0, 5, 500)) {
      assertThat(api.postBinary("/v1/feed", new byte[length]).error()).isEqualTo("400 bad-request");
    }
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void theDescriptionListsExactlyTheRoutesAndAllHaveBeenCalled() throws Exception {
    for (String path : List.of("/v1/ready", "/v1/status", "/v1/network", "/v1/openapi.json")) {
      assertThat(api.get(path).status()).isEqualTo(200);
    }
    List<String> metrics = new String(api.get("/metrics").body(), UTF_8).lines().toList();
    assertThat(metrics)
        .contains("tollgate_ready 1")
        .allMatch(line -> line.matches("# .*|tollgate_[a-z0-9_]+(\\{\\w+=\"[^\"]*\"})? -?[0-9.]+"));
    assertThat(metrics.stream().map(line -> line.split("[ {]", 2)[0]))
        .containsAll(metricsInAlerts());
    assertThat(metrics)
        .filteredOn(line -> line.startsWith("tollgate_http_requests_total"))
        .map(line -> line.split("\"", -1)[1])
        .containsExactlyInAnyOrderElementsOf(api.operations());
    assertThat(api.operations())
        .filteredOn(operation -> operation.contains(" /v1/"))
        .isSubsetOf(api.exercised);
  }

  private static List<String> metricsInAlerts() throws Exception {
    Path rules = Path.of(System.getProperty("tollgate.root"), "examples/monitoring/alerts.yml");
    return Pattern.compile("tollgate_\\w+")
        .matcher(Files.readString(rules))
        .results()
        .map(it -> it.group())
        .toList();
  }

  private static List<Hash> idsIn(JsonValue history) {
    return history.get("receipts").list(each -> each.get("id").hash());
  }

  private static Deployment call(int user, String source, String argument) {
    return Calls.of(validator, user, source, argument);
  }
}

package tollgate.client;

import static tollgate.client.Callbacks.apart;

import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import tollgate.client.http.Call;
import tollgate.client.http.Clock;
import tollgate.client.http.Response;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.AssetAccount;
import tollgate.protocol.ApprovedChange;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Deployment;
import tollgate.protocol.Intent;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.schema.Asset;
import tollgate.schema.AssetBalances;
import tollgate.schema.Balances;
import tollgate.schema.CertifiedOwners;
import tollgate.schema.ContractState;
import tollgate.schema.Cuts;
import tollgate.schema.ErrorCode;
import tollgate.schema.History;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.Particulars;
import tollgate.schema.Problem;
import tollgate.schema.RowProof;
import tollgate.schema.ServiceAnswer;
import tollgate.schema.ServiceQuery;
import tollgate.schema.Status;
import tollgate.schema.Terms;

/**
 * Reads from one validator, with no failover. Whatever is certified has been verified, and checked
 * to be what was asked for. {@link ApiException#problemOf} explains a future that fails.
 */
public final class ValidatorApi {
  /** An old balance has a true proof too, so one that is older than this is not believed. */
  public static final long BALANCE_AGE_MS_MAX = 30_000;

  /** More than a validator that is current can be behind. */
  static final long LAG_HEIGHTS_MAX = 200;

  private static final Set<String> CURRENT_PHASES = Set.of("ready", "filling");

  private static final long LATELY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final Line line;
  private final Threads threads;
  private final Desk desk = new Desk();
  private volatile long answeredNanos;

  ValidatorApi(Line line, Threads threads) {
    this.line = line;
    this.threads = threads;
    this.answeredNanos = threads.clock().nanos() - LATELY_NANOS;
  }

  Clock clock() {
    return threads.clock();
  }

  public URI base() {
    return line.base();
  }

  /** A validator that is not ready answers this too. */
  public CompletableFuture<Status> status() {
    return apart(line.read(Call.get("/v1/status").forJson(), 0).thenCompose(this::statusIn));
  }

  /** In Prometheus's text format. */
  public CompletableFuture<String> metrics() {
    return apart(
        body(Call.get("/metrics"), 0).thenApply(text -> new String(text, StandardCharsets.UTF_8)));
  }

  private CompletableFuture<Status> statusIn(Response response) {
    return desk.read(response.body().array(), JsonValue::parseAnswer)
        .thenApply(Status::fromJson)
        .thenApply(this::noted);
  }

  /** If so, a read of it that times out has met a crowd, and not a validator that is down. */
  boolean hasAnsweredLately() {
    return clock().nanos() - answeredNanos < LATELY_NANOS;
  }

  private <T> T noted(T answer) {
    answeredNanos = clock().nanos();
    return answer;
  }

  /** Hands in an approved change of committee. Only a handover shows that it took effect. */
  public <C extends ApprovedChange> CompletableFuture<C> propose(C change) {
    return apart(
        body(Call.post("/v1/committee-changes", change.toPayload()), 0).thenApply(_ -> change));
  }

  public CompletableFuture<CertifiedCheckpoint> checkpoint(long height) {
    return certified(
        checkpointAt(String.valueOf(height)),
        claim -> verified(believe(claim, claim.checkpoint().height() == height)));
  }

  /** That it is the latest is this validator's word. */
  CompletableFuture<Checkpoint> latest() {
    return certified(checkpointAt("latest").exceptionallyCompose(this::asOwnFault), this::verified)
        .thenApply(CertifiedCheckpoint::checkpoint);
  }

  /**
   * Every validator has a latest checkpoint, and its excuse must not pass for the answer to another
   * read.
   */
  private <T> CompletableFuture<T> asOwnFault(Throwable thrown) {
    ErrorCode code = ApiException.problemOf(thrown).code();
    return CompletableFuture.failedFuture(
        code == ErrorCode.BUSY || Peer.OWN_FAULTS.contains(code)
            ? thrown
            : new ApiException(
                new Problem(ErrorCode.NOT_READY, base() + " gave no latest checkpoint")));
  }

  /** The same, if it is recent by this machine's clock. */
  CompletableFuture<Checkpoint> fresh() {
    return latest().thenApply(latest -> recent(latest, "latest checkpoint"));
  }

  static boolean isRecent(Checkpoint checkpoint, Clock clock) {
    return clock.timeMs() - checkpoint.timeMs() <= BALANCE_AGE_MS_MAX;
  }

  /**
   * Fails unless the validator says that it has this height. For one that is yet to come, it must
   * say that it keeps up with the network.
   */
  CompletableFuture<Status> currentOrPast(long height) {
    return (height == Long.MAX_VALUE ? line.lateStatus(this::claimedStatus) : claimedStatus())
        .thenApply(status -> ifCurrentOrPast(status, height));
  }

  /** One that is filling or catching up gives its status with a 503. Other errors stay errors. */
  CompletableFuture<Status> claimedStatus() {
    return line.read(Call.get("/v1/status").forJson(), 0)
        .thenCompose(
            response ->
                statusIn(response)
                    .exceptionallyCompose(
                        thrown ->
                            CompletableFuture.failedFuture(
                                response.isOk()
                                    ? thrown
                                    : new ApiException(ApiException.problemOf(response)))));
  }

  private Status ifCurrentOrPast(Status status, long height) {
    long shortBy = height - status.height();
    if (shortBy <= 0 || (shortBy > LAG_HEIGHTS_MAX && CURRENT_PHASES.contains(status.phase()))) {
      return status;
    }
    String message =
        "%s: it is %s at height %d, so it may lack receipts"
            .formatted(base(), status.phase(), status.height());
    throw new ApiException(new Problem(ErrorCode.NOT_READY, status.phase(), message));
  }

  /**
   * A deployment's final receipt, or its latest one if it is still running after {@code waitMs},
   * which may be up to {@link Client#WAIT_MS_MAX}. With no receipt, the problem is {@link
   * ErrorCode#UNKNOWN}.
   */
  public CompletableFuture<CertifiedReceipt> receipt(Hash id, long waitMs) {
    Call call = Call.get("/v1/deployments/" + id + "?waitMs=" + Client.checkedWait(waitMs));
    return certified(
        binary(call, waitMs, CertifiedReceipt::decode).exceptionallyCompose(this::doubted),
        claim -> verified(believe(claim, claim.receipt().id().equals(id))));
  }

  /** These words invite another payment, and no validator can know them of an id alone. */
  private <T> CompletableFuture<T> doubted(Throwable thrown) {
    ErrorCode code = ApiException.problemOf(thrown).code();
    return CompletableFuture.failedFuture(
        code == ErrorCode.EXPIRED || code == ErrorCode.INVALID ? falseAnswer() : thrown);
  }

  /** The same. That there is no final receipt counts only if the validator is current. */
  CompletableFuture<CertifiedReceipt> currentReceipt(Hash id, long waitMs) {
    CompletableFuture<CertifiedReceipt> said = receipt(id, waitMs);
    return said.handle(
            (proof, thrown) ->
                thrown == null
                    ? proof.receipt().status() == Receipt.Status.RUNNING
                    : isDenial(ApiException.problemOf(thrown)))
        .thenCompose(
            mayBeOld -> mayBeOld ? currentOrPast(Long.MAX_VALUE).thenCompose(_ -> said) : said);
  }

  private static boolean isDenial(Problem problem) {
    return problem.code() == ErrorCode.UNKNOWN
        && !problem.reason().equals(Problem.PENDING.reason());
  }

  public CompletableFuture<CertifiedBalance> balance(Hash address, long minHeight) {
    return balances(List.of(address), minHeight)
        .thenApply(all -> new CertifiedBalance(all.proofs().getFirst(), all.certified()));
  }

  /** At most {@link Balances#PURSES_MAX} balances, all at one recent height. */
  public CompletableFuture<Balances> balances(List<Hash> addresses, long minHeight) {
    Call call = Call.post("/v1/balances?minHeight=" + minHeight, Balances.encodeRequest(addresses));
    return certified(
        binary(call, 0, Balances::decode), claim -> check(claim, addresses, minHeight));
  }

  /** A purse's one account in an asset other than the token, which may be empty. */
  public CompletableFuture<AssetBalances> balance(Hash address, Hash asset, long minHeight) {
    return accounts(address, "&asset=" + asset, Heights.from(minHeight), List.of(asset)::equals);
  }

  /** Who signs for the account whose main purse has that address. */
  public CompletableFuture<CertifiedOwners> owners(Hash address, long minHeight) {
    Heights heights = Heights.from(minHeight);
    Call call = Call.get(Subject.purse(address).path() + "/owners?" + heights.parameters());
    return certified(
        binary(call, 0, CertifiedOwners::decode),
        claim -> {
          believe(
              claim,
              claim.proof().address().equals(address)
                  && heights.admit(claim.height())
                  && claim.proof().isIn(claim.certified().checkpoint().stateRoot()));
          CertifiedCheckpoint certified = verified(claim.certified());
          recent(certified.checkpoint(), "list of owners");
          return new CertifiedOwners(claim.proof(), certified);
        });
  }

  /** A page of a purse's accounts. The first comes after {@link Hash#ZERO}. */
  public CompletableFuture<AssetBalances> assets(Hash address, Hash after, long minHeight) {
    return assets(address, after, Heights.from(minHeight));
  }

  CompletableFuture<AssetBalances> assets(Hash address, Hash after, Heights heights) {
    return accounts(
        address,
        "&after=" + after,
        heights,
        ids -> ids.equals(List.copyOf(new TreeSet<>(ids).tailSet(after, false))));
  }

  private CompletableFuture<AssetBalances> accounts(
      Hash address, String query, Heights heights, Predicate<List<Hash>> areAsked) {
    Call call = Call.get(Subject.purse(address).path() + "/assets?" + heights.parameters() + query);
    return certified(
        binary(call, 0, AssetBalances::decode),
        claim -> {
          believe(
              claim,
              areAsked.test(claim.accounts().stream().map(AssetAccount::asset).toList())
                  && claim.accounts().stream().allMatch(it -> it.purse().equals(address))
                  && (!claim.more() || claim.proofs().size() == AssetBalances.ASSETS_MAX)
                  && heights.admit(claim.height())
                  && claim.areIncluded());
          CertifiedCheckpoint certified = verified(claim.certified());
          if (!heights.isExact()) {
            recent(certified.checkpoint(), "balance");
          }
          return new AssetBalances(claim.proofs(), claim.more(), certified);
        });
  }

  /** Its name and its deployment hash to the id. The rest is this validator's word. */
  public CompletableFuture<Asset> asset(Hash id, long minHeight) {
    return asset(id, Heights.from(minHeight));
  }

  CompletableFuture<Asset> asset(Hash id, Heights heights) {
    return json(Call.get(Subject.asset(id).path() + "?" + heights.parameters()))
        .thenApply(Asset::fromJson)
        .thenApply(it -> believe(it, it.id().equals(id) && heights.admit(it.height())));
  }

  public CompletableFuture<Holdings> holdings(Hash address, long minHeight) {
    return certified(
        json(Call.get(Subject.purse(address).path() + "?minHeight=" + minHeight)),
        json -> {
          CertifiedBalance claim =
              Decoder.whole(json.get("proof").base64(), CertifiedBalance::decode);
          Balances one = new Balances(List.of(claim.proof()), claim.certified());
          Balances checked = check(one, List.of(address), minHeight);
          return new Holdings(
              new CertifiedBalance(claim.proof(), checked.certified()),
              json.get("held").nat(),
              json.get("holdings").list(Holdings.Place::fromJson));
        });
  }

  /**
   * Every receipt of up to {@code limit} heights from {@code fromHeight}, which is at least 1. The
   * page ends early if it is large, or at the last certified height. Past that the problem is
   * {@link ErrorCode#BEHIND}.
   */
  public CompletableFuture<Cuts> cuts(long fromHeight, int limit) {
    return certified(
        cutsFrom(fromHeight, limit),
        claim ->
            believe(
                new Cuts(claim.receipts(), verified(claim.certified())),
                claim.certified().checkpoint().height() == fromHeight - 1
                    && claim.isValid(_ -> true)));
  }

  /**
   * The receipts about a subject, newest first. None comes twice, but that none is left out is this
   * validator's word.
   *
   * @param cursor that of the page before, or empty to start with the newest
   */
  public CompletableFuture<History> history(Subject subject, String cursor, int limit) {
    return unplacedHistory(subject, cursor, limit)
        .thenCompose(page -> placed(page, Leg.before(cursor)));
  }

  /** The same, for a reader who trusts neither the cursors nor the order. */
  CompletableFuture<History> unplacedHistory(Subject subject, String cursor, int limit) {
    String from = cursor.isEmpty() ? "" : "&cursor=" + encode(cursor);
    return page(subject, "limit=" + limit + from, 0);
  }

  /**
   * The receipts about a subject that follow a cursor, oldest first. If there are none yet, it
   * waits for one, for a minute at most. Calling it again with each page's cursor follows the
   * subject, on any validator.
   *
   * @param cursor a page's or a receipt's; a height, to start above it; or {@code now}
   */
  public CompletableFuture<History> news(Subject subject, String cursor, long waitMs) {
    long allowedMs = Client.waitForNews(waitMs);
    String query =
        "order=oldest&limit=%d&waitMs=%d&cursor=%s"
            .formatted(History.ITEMS_MAX, allowedMs, encode(cursor));
    return page(subject, query, allowedMs).thenCompose(page -> placed(page, Leg.after(cursor)));
  }

  /**
   * The same. One that is not current may be the only archive, so it is asked for what is old, but
   * its page never seems the last.
   */
  CompletableFuture<History> currentNews(Subject subject, Place from, long waitMs) {
    return line.lateStatus(this::claimedStatus)
        .thenCompose(
            status -> {
              boolean isOld = status.height() - from.height() > LAG_HEIGHTS_MAX;
              if (CURRENT_PHASES.contains(status.phase()) || !isOld) {
                ifCurrentOrPast(status, Long.MAX_VALUE);
                return news(subject, from.toString(), waitMs);
              }
              return news(subject, from.toString(), 0)
                  .thenApply(
                      it -> new History(it.items(), it.cursor(), true, it.retainedFromHeight()));
            });
  }

  /** By this validator's word. See {@link Client#published}. */
  public CompletableFuture<Published> published(Name name) {
    return published(name, 0);
  }

  public CompletableFuture<Published> published(Name name, long minHeight) {
    return apart(
        json(Call.get(Subject.name(name).path() + "?minHeight=" + minHeight))
            .thenApplyAsync(this::publishedIn, desk));
  }

  /** Reads this validator's answer for a name, and checks any terms in it against their id. */
  public Published publishedIn(JsonValue json) {
    Hash id = json.get("deployment").hash();
    return new Published(
        id,
        typeOf(json.get("type")),
        json.find("code").map(it -> Bytes.wrap(it.base64())).orElse(Bytes.EMPTY),
        json.find("signers").map(it -> it.list(JsonValue::hash)).orElse(List.of()),
        json.find("intent").map(_ -> intentIn(json, id)),
        json.find("upgrade").map(JsonValue::hash),
        json.find("otherUpgrades").map(it -> it.list(JsonValue::hash)).orElse(List.of()),
        json.find("upgradeCode").map(it -> Bytes.wrap(it.base64())).orElse(Bytes.EMPTY),
        json.find("upgradable").map(ValidatorApi::upgradableIn));
  }

  private static Published.Upgradable upgradableIn(JsonValue json) {
    return new Published.Upgradable(
        json.get("admin").hash(),
        json.get("noticeMs").nat(),
        json.find("posted")
            .map(
                it ->
                    new Published.Posted(
                        it.get("deployment").hash(),
                        it.get("program").hash(),
                        it.get("dueMs").nat())));
  }

  /** They hash to the id. That the contract runs is this validator's word. */
  public CompletableFuture<Terms> terms(Hash id, long minHeight) {
    return apart(
        json(Call.get("/v1/deployments/" + id + "/terms?minHeight=" + minHeight))
            .thenApplyAsync(
                json -> {
                  Intent intent = intentIn(json, id);
                  return new Terms(
                      intent,
                      programIn(json, intent.program()),
                      Published.changes(
                          json.find("upgrade").map(JsonValue::hash),
                          json.find("upgradable").map(ValidatorApi::upgradableIn)));
                },
                desk));
  }

  /** Those that it has of up to {@link Particulars#IDS_MAX} deployments. Each hashes to its id. */
  public CompletableFuture<List<Particulars>> particulars(List<Hash> ids, long minHeight) {
    Map<Bytes, VerifiedProgram> checked = new HashMap<>();
    Function<JsonValue, Particulars> read =
        it -> Particulars.fromJson(it, code -> checked.computeIfAbsent(code, Particulars::check));
    return apart(
        json(Call.post("/v1/intents?minHeight=" + minHeight, Json.toBytes(Json.object("ids", ids))))
            .exceptionallyCompose(
                thrown ->
                    CompletableFuture.failedFuture(
                        ApiException.problemOf(thrown).code() == ErrorCode.NO_SUCH_PATH
                            ? new ApiException(
                                new Problem(ErrorCode.PRUNED, "release 0.7.0 serves no intents"))
                            : thrown))
            .thenApplyAsync(
                json -> {
                  List<JsonValue> items = json.get("intents").list(Function.identity());
                  return believe(items, items.size() <= ids.size()).stream()
                      .filter(it -> it.find("intent").isPresent())
                      .map(read)
                      .map(it -> believe(it, ids.contains(it.id())))
                      .toList();
                },
                desk));
  }

  /** The program with a hash, if a running contract has it or this validator has run it lately. */
  public CompletableFuture<VerifiedProgram> program(Hash hash) {
    return apart(
        json(Call.get("/v1/programs/" + hash)).thenApplyAsync(json -> programIn(json, hash), desk));
  }

  private Intent intentIn(JsonValue json, Hash id) {
    Intent intent = Decoder.whole(json.get("intent").base64(), Intent::decode);
    return believe(
        intent,
        intent.id().equals(id) && intent.program().equals(Hash.of(json.get("code").base64())));
  }

  private VerifiedProgram programIn(JsonValue json, Hash hash) {
    byte[] code = json.get("code").base64();
    if (Hash.of(code).equals(hash) && Checker.check(code) instanceof VerifiedProgram program) {
      return program;
    }
    throw falseAnswer();
  }

  /** A page of a contract's state, by this validator's word. */
  public CompletableFuture<ContractState> state(StateQuery query, long minHeight) {
    return state(query, Heights.from(minHeight));
  }

  CompletableFuture<ContractState> state(StateQuery query, Heights heights) {
    return json(Call.get(query.target(heights)))
        .thenApply(ContractState::fromJson)
        .thenApply(state -> believe(state, heights.admit(state.height())));
  }

  /** A service's answer, by this validator's word. */
  public CompletableFuture<ServiceAnswer> query(Name service, ServiceQuery query, long minHeight) {
    return query(service, query, Heights.from(minHeight));
  }

  CompletableFuture<ServiceAnswer> query(Name service, ServiceQuery query, Heights heights) {
    String target = Subject.name(service).path() + "/query?" + heights.parameters();
    return json(Call.post(target, Json.toBytes(query.toJson())))
        .thenApply(ServiceAnswer::fromJson)
        .thenApply(answer -> believe(answer, heights.admit(answer.height())));
  }

  /** A page of a table, proved. Unless its height was chosen, it is recent. */
  CompletableFuture<RowPage> rows(Name service, ServiceQuery.Rows query, Heights heights) {
    String target = Subject.name(service).path() + "/rows?" + heights.parameters();
    return certified(
        binary(Call.post(target, Json.toBytes(query.toJson())), 0, RowProof::decode),
        claim -> {
          believe(
              claim,
              claim.service().equals(service)
                  && claim.query().equals(query)
                  && heights.admit(claim.height()));
          CertifiedCheckpoint certified = verified(claim.certified());
          if (!heights.isExact()) {
            recent(certified.checkpoint(), "page of rows");
          }
          return RowPage.of(new RowProof(service, query, claim.records(), certified));
        });
  }

  /** Has it hold a height, and says which. */
  CompletableFuture<Long> hold(long minHeight) {
    return json(Call.post("/v1/holds?minHeight=" + minHeight, Json.toBytes(Json.object())))
        .thenApply(json -> json.get("height").nat())
        .thenApply(height -> believe(height, height >= minHeight))
        .exceptionallyCompose(
            thrown ->
                CompletableFuture.failedFuture(
                    ApiException.problemOf(thrown).code() == ErrorCode.NO_SUCH_PATH
                        ? Heights.gone("validators hold no heights before release 0.8.0")
                        : thrown));
  }

  /** The type of an open name such as {@code @"x"} while it is in use, by this validator's word. */
  public CompletableFuture<Optional<ChannelType>> openName(Data name) {
    return typeAt("/v1/open-names", name);
  }

  /** The type of the name that the registry holds under a URI, by this validator's word. */
  public CompletableFuture<Optional<ChannelType>> registered(Data.Uri uri) {
    return typeAt("/v1/registry", uri);
  }

  private CompletableFuture<Optional<ChannelType>> typeAt(String path, Data name) {
    Encoder body = new Encoder();
    name.write(body);
    return json(Call.post(path, body.toArray()))
        .thenApply(json -> json.find("type").map(ValidatorApi::typeOf));
  }

  /**
   * The receipt that a deployment would get now, by this validator's word. Its signatures are left
   * off, since whoever saw them could submit it.
   */
  public CompletableFuture<Receipt> dryRun(Deployment deployment) {
    Deployment unsigned =
        Deployment.unsigned(deployment.intent())
            .withProgram(deployment.programBytes().orElse(Bytes.EMPTY));
    return apart(binary(Call.post("/v1/dry-runs", unsigned.toBytes()), 0, Receipt::decode));
  }

  /** Any call that answers JSON. Nothing in the answer is verified. */
  public CompletableFuture<JsonValue> json(Call call) {
    return apart(
        body(call.forJson(), 0).thenCompose(body -> desk.read(body, JsonValue::parseAnswer)));
  }

  private CompletableFuture<History> page(Subject subject, String query, long waitMs) {
    return certified(
        binary(Call.get(subject.path() + "/history?assets=true&" + query), waitMs, History::decode),
        claim ->
            new History(
                claim.items().stream()
                    .map(item -> believe(item, subject.isIn(item.receipt().receipt())))
                    .map(item -> new History.Item(item.cursor(), verified(item.receipt())))
                    .toList(),
                claim.cursor(),
                claim.more(),
                claim.retainedFromHeight()));
  }

  private CompletableFuture<History> placed(History page, Leg leg) {
    return new Places(this::checkpointBelow)
        .areTrue(believe(page, leg.isInOrder(page)).items())
        .thenApply(areTrue -> believe(page, areTrue));
  }

  /** Unverified. Below the oldest height that is kept, it is to be had only with that cut. */
  private CompletableFuture<Checkpoint> checkpointBelow(long height) {
    return checkpointAt(String.valueOf(height - 1))
        .exceptionallyCompose(
            thrown ->
                ApiException.problemOf(thrown).code() == ErrorCode.PRUNED
                    ? cutsFrom(height, 1).thenApply(Cuts::certified)
                    : CompletableFuture.failedFuture(thrown))
        .thenApply(CertifiedCheckpoint::checkpoint);
  }

  private CompletableFuture<CertifiedCheckpoint> checkpointAt(String height) {
    return binary(Call.get("/v1/checkpoints/" + height), 0, CertifiedCheckpoint::decode);
  }

  private CompletableFuture<Cuts> cutsFrom(long height, int limit) {
    return binary(Call.get("/v1/cuts?from=" + height + "&limit=" + limit), 0, Cuts::decode);
  }

  private <C, T> CompletableFuture<T> certified(CompletableFuture<C> claim, Function<C, T> check) {
    return apart(
        claim.thenComposeAsync(
            it -> threads.epochs().checked(line, () -> check.apply(it), desk), desk));
  }

  private static ChannelType typeOf(JsonValue json) {
    return Decoder.whole(json.base64(), ChannelType::read);
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8);
  }

  private <T> CompletableFuture<T> binary(Call call, long waitMs, Function<Decoder, T> decode) {
    Function<Decoder, T> bounded = in -> decode.apply(in.withItemsMax(History.ANSWER_ITEMS_MAX));
    return body(call, waitMs).thenCompose(body -> desk.read(body, b -> Decoder.whole(b, bounded)));
  }

  private CompletableFuture<byte[]> body(Call call, long waitMs) {
    return line.read(call, waitMs).thenApply(ValidatorApi::successfulBody).thenApply(this::noted);
  }

  private CertifiedReceipt verified(CertifiedReceipt claim) {
    return threads.verifier().verified(claim).orElseThrow(this::falseAnswer);
  }

  private CertifiedCheckpoint verified(CertifiedCheckpoint claim) {
    return threads.verifier().verified(claim).orElseThrow(this::falseAnswer);
  }

  <T> T believe(T claim, boolean holds) {
    if (!holds) {
      throw falseAnswer();
    }
    return claim;
  }

  private ApiException falseAnswer() {
    String message = base() + " gave an answer that the network's committee does not stand behind";
    return new ApiException(new Problem(ErrorCode.FALSE_ANSWER, message));
  }

  private Balances check(Balances claim, List<Hash> addresses, long minHeight) {
    Balances balances =
        believe(
            new Balances(claim.proofs(), verified(claim.certified())),
            claim.proofs().stream().map(BalanceProof::address).toList().equals(addresses)
                && claim.certified().checkpoint().height() >= minHeight
                && claim.isValid(_ -> true));
    recent(balances.certified().checkpoint(), "balance");
    return balances;
  }

  private Checkpoint recent(Checkpoint checkpoint, String what) {
    if (!isRecent(checkpoint, clock())) {
      long ageMs = clock().timeMs() - checkpoint.timeMs();
      String message =
          "the %s is %d s old, or this machine's clock is ahead".formatted(what, ageMs / 1000);
      throw new ApiException(new Problem(ErrorCode.NOT_READY, "stale", message));
    }
    return checkpoint;
  }

  private static byte[] successfulBody(Response response) {
    if (!response.isOk()) {
      throw new ApiException(ApiException.problemOf(response));
    }
    return response.body().array();
  }
}

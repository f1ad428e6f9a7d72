package tollgate.client;

import static tollgate.client.Callbacks.apart;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tollgate.client.http.Clock;
import tollgate.client.http.Transport;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.CertifiedRun;
import tollgate.protocol.Deployment;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.schema.Asset;
import tollgate.schema.AssetBalances;
import tollgate.schema.CertifiedOwners;
import tollgate.schema.ContractState;
import tollgate.schema.Cuts;
import tollgate.schema.ErrorCode;
import tollgate.schema.History;
import tollgate.schema.NetworkFile;
import tollgate.schema.Particulars;
import tollgate.schema.Problem;
import tollgate.schema.ServiceAnswer;
import tollgate.schema.ServiceQuery;
import tollgate.schema.Terms;

/**
 * A connection to a whole network. Any thread may use it, and one is enough for a process. Each
 * future completes on a thread of its own, so callbacks may block, and may run side by side.
 */
public final class Client implements AutoCloseable {
  /** The longest that a validator waits for something to say. */
  public static final long WAIT_MS_MAX = 60_000;

  private static final int HOLDS_MAX = 3;

  /** A follower's address may lead to any of several. */
  private static final int HOLDS_PER_BALANCER = 8;

  private final NetworkFile network;
  private final Transport transport;
  private final ThreadPoolExecutor checker;
  private final Dispatch dispatch;
  private final Epochs epochs;
  private final Histories histories;
  private final OldReceipts old = new OldReceipts(this);
  private final Twins twins = new Twins(this);
  private final Reviews reviews = new Reviews(this);

  private Client(NetworkFile network, Options options, Clock clock) {
    this.network = network;
    this.transport =
        new Transport("tollgate-client", options.authorities(), options.idleMs(), clock);
    this.checker =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("tollgate-verifier", true),
            (task, _) -> task.run());
    epochs = new Epochs(network, checker, this::onHandover);
    Threads threads =
        new Threads(transport.loop(), clock, checker, epochs, new Verifier(epochs::committee));
    Roster roster = new Roster(network, transport, threads);
    roster.addFollowers(options.followers());
    this.dispatch = new Dispatch(roster, network.domain(), options, threads);
    this.histories = new Histories(dispatch);
    threads.onLoop(dispatch.present()::watch);
  }

  public static Client open(NetworkFile network) {
    return open(network, Options.DEFAULT);
  }

  /** Connects to validators only as they are needed. */
  public static Client open(NetworkFile network, Options options) {
    return open(network, options, Clock.SYSTEM);
  }

  /** One whose waits, and whose judgement of what is recent, go by this clock. */
  public static Client open(NetworkFile network, Options options, Clock clock) {
    // Loads native code. A client that could verify no receipt must fail before it can pay.
    var _ = network.newCommittee();
    return new Client(network, options, clock);
  }

  public NetworkFile network() {
    return network;
  }

  /** With the handovers that this client has met and verified so far. It asks nothing. */
  public NetworkFile latestNetwork() {
    return epochs.network();
  }

  /**
   * The network with its latest handovers, verified, for saving. A running client follows them by
   * itself.
   */
  public CompletableFuture<NetworkFile> followCommittee() {
    return apart(dispatch.present().follow());
  }

  public Options options() {
    return dispatch.options();
  }

  /**
   * Completes once this client's own threads have done all that waits for them now. If that takes
   * long, the client is short of CPU, and its waits are not the network's alone.
   */
  public CompletableFuture<?> caughtUp() {
    return apart(
        CompletableFuture.completedFuture(true)
            .thenRunAsync(() -> {}, checker)
            .thenRunAsync(() -> {}, transport.loop()));
  }

  /**
   * Validators are numbered as in {@link #network}. Followers, and then those that handovers bring,
   * come after.
   */
  public ValidatorApi validator(int index) {
    return dispatch.roster().peers().get(index).api();
  }

  public CompletableFuture<Result> submit(Deployment deployment) {
    return submit(deployment, List.of());
  }

  /**
   * Sends a signed deployment until its fate is known or patience runs out. The future never fails.
   * Nothing is sent if a contract that it can reach fails its {@link Review}. Unless it has run
   * already, its fate is then unknown, and the problem's reason is the flaw's code.
   *
   * @param deployment with its program attached, which is left off whenever its hash will do
   * @param preference the validators to try first, such as the nearest; the others follow
   */
  public CompletableFuture<Result> submit(Deployment deployment, List<Integer> preference) {
    List<Integer> first = checked(preference);
    return twins.around(
        deployment,
        () ->
            reviews
                .objectionTo(deployment)
                .thenCompose(
                    objection ->
                        objection
                            .map(why -> withheld(deployment, why, first))
                            .orElseGet(() -> deliver(deployment, dispatch.withFollowers(first)))));
  }

  /**
   * A copy may have been sent before, or by another. Once that has a receipt, queued or not,
   * withholding saves nothing. The pause keeps a loop of retries slow.
   */
  private CompletableFuture<Result> withheld(
      Deployment deployment, Problem why, List<Integer> preference) {
    Result unknown = new Result(new Fate.Unknown(why), 0, 0, 0, 0);
    // A review that got no answer has used up the patience.
    if (why.code() != ErrorCode.NOT_ADMITTED) {
      return Reviews.pause().thenApply(_ -> unknown);
    }
    return Reviews.pause()
        .thenCompose(_ -> receipt(deployment.id(), 0))
        .exceptionally(_ -> null)
        .thenCompose(
            proof ->
                proof != null && !proof.receipt().status().isFinal()
                    ? deliver(deployment, dispatch.withFollowers(preference))
                    : CompletableFuture.completedFuture(
                        proof == null ? unknown : new Result(new Fate.Final(proof), 0, 0, 0, 0)));
  }

  /** The same with no review, as {@code submit --allow-faults} does. */
  public CompletableFuture<Result> submitAllowingFaults(
      Deployment deployment, List<Integer> preference) {
    List<Integer> order = dispatch.withFollowers(checked(preference));
    return twins.around(deployment, () -> deliver(deployment, order));
  }

  /** Whether the network's time is past its window. This machine's clock may be ahead. */
  public CompletableFuture<Boolean> hasClosed(Deployment deployment) {
    long untilMs = deployment.window().untilMs();
    return System.currentTimeMillis() <= untilMs
        ? CompletableFuture.completedFuture(false)
        : balance(Hash.ZERO, 0)
            .handle((it, _) -> it != null && it.certified().checkpoint().timeMs() > untilMs);
  }

  private CompletableFuture<Result> deliver(Deployment deployment, List<Integer> order) {
    CompletableFuture<Result> result = new CompletableFuture<>();
    dispatch.open(new Delivery(dispatch, deployment, order, result));
    return apart(result);
  }

  /** See {@link ValidatorApi#receipt}. An old one is found if any validator archives it. */
  public CompletableFuture<CertifiedReceipt> receipt(Hash id, long waitMs) {
    return checkedWait(waitMs) == 0
        ? old.receipt(id)
        : apart(old.receipt(id, proved(waitMs, validator -> validator.currentReceipt(id, waitMs))));
  }

  /**
   * A receipt with all the earlier ones of its run, which have the rest of its movements and
   * events. Each is verified, and so is that none is left out. A run of one cut takes no request.
   */
  public CompletableFuture<CertifiedRun> run(CertifiedReceipt last) {
    return old.run(last);
  }

  /**
   * See {@link ValidatorApi#history}. It is put together from several current validators' pages, so
   * it is whole if one of them is honest. There is {@code more} for as long as any validator has
   * it.
   */
  public CompletableFuture<History> history(Subject subject, String cursor, int limit) {
    return apart(histories.before(subject, cursor, limit));
  }

  /**
   * Who signed the deployments of some receipts, and what they called, by id. Each is proved by its
   * receipt. One is absent if a service sent it, or if no validator keeps the cut that brought it.
   */
  public CompletableFuture<Map<Hash, Particulars>> particulars(List<Receipt> receipts) {
    return Intents.of(receipts, this);
  }

  /** A recent balance. Pass a receipt's height as {@code minHeight} to see its effects. */
  public CompletableFuture<CertifiedBalance> balance(Hash address, long minHeight) {
    return proved(0, validator -> validator.balance(address, minHeight));
  }

  /** The same in an asset: one account, with what is held for it and whether it is frozen. */
  public CompletableFuture<AssetBalances> balance(Hash address, Hash asset, long minHeight) {
    return proved(0, validator -> validator.balance(address, asset, minHeight));
  }

  /** Who signs for the account whose main purse has that address, proved. */
  public CompletableFuture<CertifiedOwners> owners(Hash address, long minHeight) {
    return proved(0, validator -> validator.owners(address, minHeight));
  }

  /**
   * A page of a purse's accounts, each proved. Enough validators list the same assets.
   *
   * @param after {@link Hash#ZERO}. Later pages are for {@link #hold}
   */
  public CompletableFuture<AssetBalances> assets(Hash address, Hash after, long minHeight) {
    requireFirstPage(after.equals(Hash.ZERO));
    return atNewest(minHeight).assets(address, after);
  }

  /** An asset's name, issuer and supply, as enough validators give them. */
  public CompletableFuture<Asset> asset(Hash id, long minHeight) {
    return atNewest(minHeight).asset(id);
  }

  /**
   * Every receipt of up to {@code limit} heights from {@code fromHeight}, which is at least 1. That
   * none is altered or left out is proved, so one follower's or archive's answer will do.
   */
  public CompletableFuture<Cuts> cuts(long fromHeight, int limit) {
    return apart(dispatch.cuts(fromHeight, limit));
  }

  /** All the network's receipts above a height, cut by cut. Pass 0 to start at the genesis. */
  public Feed feed(long afterHeight) {
    return new Feed(this, afterHeight);
  }

  /**
   * What enough validators agree is held, and the newest of their balances. If anything is held
   * they must agree on the balance too, or one from another height could count it twice.
   */
  public CompletableFuture<Holdings> holdings(Hash address, long minHeight) {
    return readUntil(
        validator -> validator.holdings(address, minHeight),
        new Agreement<>(
            dispatch.sample(),
            it ->
                List.of(it.held(), it.places(), it.held() > 0 ? it.balance().proof().balance() : 0),
            BinaryOperator.maxBy(
                Comparator.comparingLong(it -> it.balance().certified().checkpoint().height()))));
  }

  /**
   * A page that enough validators give alike. Pass a receipt's height to see its effects. Its
   * height lies between two at which honest validators gave it, so the news can be followed from
   * there. If more pages follow, that height is held, and the cursor leads to the rest of it.
   */
  public CompletableFuture<ContractState> state(StateQuery query, long minHeight) {
    Optional<PageCursor> from = query.cursor().map(PageCursor::parse);
    return from.isPresent()
        ? from.get().pages(this, minHeight).state(query)
        : firstPage(minHeight, pages -> pages.state(query), page -> page.cursor().isPresent());
  }

  /**
   * A service's rows, proved, or its view or cells as enough validators give them, with a height as
   * for {@link #state}. If a view aborts, the problem has that as its reason, and the service's
   * text. A table's later pages are for {@link #rows} or {@link #hold}.
   */
  public CompletableFuture<ServiceAnswer> query(Name service, ServiceQuery query, long minHeight) {
    requireFirstPage(!(query instanceof ServiceQuery.Rows rows && rows.after().isPresent()));
    return atNewest(minHeight).query(service, query);
  }

  /**
   * All the rows of a table, or those whose keys begin with some fields, as of one height. The
   * value lists pairs of key and row.
   */
  public CompletableFuture<ServiceAnswer> rows(
      Name service, String table, List<Data> under, long minHeight) {
    var first = new ServiceQuery.Rows(table, under, Optional.empty(), ServiceQuery.Rows.MAX);
    return query(service, first, minHeight)
        .thenCompose(
            page ->
                page.more()
                    ? atOneHeight(page.height(), pages -> pages.rows(service, table, under))
                    : CompletableFuture.completedFuture(page));
  }

  /**
   * Has the validators hold a height, no older than the present, so that any number of reads can
   * come from it. They let it go a minute after its last use, or sooner if they must. The problem's
   * reason is then {@link Problem#HEIGHT_GONE}, and the reader starts again.
   */
  public CompletableFuture<Pages> hold(long minHeight) {
    // All are told, so that any can stand in for one that fails later.
    Map<ValidatorApi, CompletableFuture<Long>> told = new ConcurrentHashMap<>();
    dispatch.witnesses().forEach(it -> told.put(it.api(), it.api().hold(minHeight)));
    for (int i = 1; i < HOLDS_PER_BALANCER && dispatch.options().onlyFollowers(); i++) {
      dispatch.witnesses().forEach(it -> it.api().hold(minHeight));
    }
    return readUntil(
            validator ->
                Optional.ofNullable(told.remove(validator))
                    .orElseGet(() -> validator.hold(minHeight)),
            Agreement.dated(dispatch.sample(), Function.identity(), Agreement.Moment::new))
        .thenApply(this::at);
  }

  /** Reads at a height that was held before, perhaps by another process. */
  public Pages at(long heldHeight) {
    return new Pages(this, Heights.only(heldHeight));
  }

  /** Reads each page at its own height. They suit a range of keys, and must not be added up. */
  public Pages atNewest(long minHeight) {
    return new Pages(this, Heights.from(minHeight));
  }

  /** Runs some reads at a held height. If that goes, it starts them again, a few times. */
  public <T> CompletableFuture<T> atOneHeight(
      long minHeight, Function<Pages, CompletableFuture<T>> reads) {
    CompletableFuture<T> tries = hold(minHeight).thenCompose(reads);
    for (int i = 1; i < HOLDS_MAX; i++) {
      tries = ifGone(tries, () -> hold(minHeight).thenCompose(reads));
    }
    return tries;
  }

  /** A first page, whose height is held if more pages follow and the validators can hold one. */
  public <T> CompletableFuture<T> firstPage(
      long minHeight, Function<Pages, CompletableFuture<T>> read, Predicate<T> hasMore) {
    return read.apply(atNewest(minHeight))
        .thenCompose(
            page -> {
              CompletableFuture<T> unheld = CompletableFuture.completedFuture(page);
              return hasMore.test(page)
                  ? ifGone(atOneHeight(minHeight, read), () -> unheld)
                  : unheld;
            });
  }

  private static <T> CompletableFuture<T> ifGone(
      CompletableFuture<T> read, Supplier<CompletableFuture<T>> otherwise) {
    return read.exceptionallyCompose(
        thrown ->
            Heights.isGone(thrown) ? otherwise.get() : CompletableFuture.failedFuture(thrown));
  }

  private static void requireFirstPage(boolean isFirst) {
    if (!isFirst) {
      throw new IllegalArgumentException(
          "a later page would come from another height than the first. Read all pages through"
              + " hold(), or use atNewest() for a page that stands alone");
    }
  }

  /** See {@link ValidatorApi#dryRun}. Enough validators must foretell the same. */
  public CompletableFuture<Receipt> dryRun(Deployment deployment) {
    return readUntil(
        validator -> validator.dryRun(deployment),
        Agreement.dated(
            dispatch.sample(),
            Client::apartFromItsCut,
            it -> new Agreement.Moment(it.height(), it.timeMs())));
  }

  /**
   * As {@link #agreed}, but by a sample of a large committee, for a question that is often asked.
   */
  public <T> CompletableFuture<T> borneOut(
      Function<ValidatorApi, CompletableFuture<T>> question, Function<T, ?> gist) {
    return readUntil(question, new Agreement<>(dispatch.sample(), gist));
  }

  /** See {@link ValidatorApi#news}. It is put together as {@link #history} is. */
  public CompletableFuture<History> news(Subject subject, String cursor, long waitMs) {
    return apart(histories.after(subject, cursor, waitForNews(waitMs)));
  }

  /** An early empty page is still true, whereas an early {@code unknown} could mislead. */
  static long waitForNews(long waitMs) {
    return checkedWait(Math.min(waitMs, WAIT_MS_MAX));
  }

  static long checkedWait(long waitMs) {
    if (waitMs < 0 || waitMs > WAIT_MS_MAX) {
      throw new IllegalArgumentException("a wait is 0 to " + WAIT_MS_MAX + " ms, not " + waitMs);
    }
    return waitMs;
  }

  /**
   * A published name, as over a third of the committee give it. If the options allow fewer
   * validators, the deployment that they name must have a receipt, so that no code to come can be
   * pinned.
   */
  public CompletableFuture<Published> published(Name name) {
    return published(name, 0);
  }

  /** The same, from no state that is older than a height. */
  public CompletableFuture<Published> published(Name name, long minHeight) {
    return agreed(validator -> validator.published(name, minHeight), Function.identity())
        .thenCompose(
            published ->
                options().onlyFollowers()
                        || dispatch.witnessesAtHand() == dispatch.roster().witnessesMin()
                    ? CompletableFuture.completedFuture(published)
                    : receipt(published.deployment(), 0).thenApply(_ -> published));
  }

  /**
   * A running contract's terms, which hash to its id. Over a third of the committee say that they
   * keep them. The problem is {@code unknown} if it has ended, or began before rules 6.
   */
  public CompletableFuture<Terms> terms(Hash id, long minHeight) {
    return agreed(validator -> validator.terms(id, minHeight), Terms::changes);
  }

  /** The program that a receipt names, if any validator still has it. */
  public CompletableFuture<VerifiedProgram> program(Hash hash) {
    return proved(0, validator -> validator.program(hash));
  }

  /**
   * Puts a question that has no proof to validators, until over a third of the committee, or all
   * that the options allow, have given answers with the same gist.
   */
  public <T> CompletableFuture<T> agreed(
      Function<ValidatorApi, CompletableFuture<T>> question, Function<T, ?> gist) {
    return readUntil(question, new Agreement<>(dispatch::witnessesAtHand, gist));
  }

  /** Puts any question to one validator after another, until one answers it. */
  public <T> CompletableFuture<T> read(Function<ValidatorApi, CompletableFuture<T>> question) {
    return read(List.of(), question);
  }

  public <T> CompletableFuture<T> read(
      List<Integer> preference, Function<ValidatorApi, CompletableFuture<T>> question) {
    return apart(dispatch.read(checked(preference), 0, question, Agreement.ofOne()));
  }

  /**
   * For a question that verifies all of its answer, and so goes to followers first. One that may
   * wait is put to a second validator too, but to no third until it is over.
   */
  <T> CompletableFuture<T> proved(
      long waitMs, Function<ValidatorApi, CompletableFuture<T>> question) {
    return apart(
        dispatch.read(dispatch.withFollowers(List.of()), waitMs, question, Agreement.ofProof()));
  }

  /** Stops at once. Submissions that are under way end with their fate unknown. */
  @Override
  public void close() {
    if (!checker.isShutdown()) {
      checker.shutdown();
      transport.loop().execute(dispatch::giveUpAll);
      transport.close();
    }
  }

  Reviews reviews() {
    return reviews;
  }

  Dispatch dispatch() {
    return dispatch;
  }

  <T> CompletableFuture<T> readUntil(
      Function<ValidatorApi, CompletableFuture<T>> question, Agreement<T> agreement) {
    return apart(
        dispatch
            .onceCommitteeIsKnown(true)
            .thenCompose(_ -> dispatch.read(List.of(), 0, question, agreement)));
  }

  private static Receipt apartFromItsCut(Receipt it) {
    return new Receipt(
        it.id(),
        it.status(),
        1,
        0,
        it.program(),
        it.bound(),
        it.reductions(),
        it.surcharge(),
        it.charge(),
        it.movements(),
        it.effects(),
        it.refusal());
  }

  private void onHandover(NetworkFile later) {
    dispatch.threads().onLoop(() -> dispatch.roster().follow(later));
  }

  private List<Integer> checked(List<Integer> preference) {
    preference.forEach(index -> Objects.checkIndex(index, dispatch.roster().peers().size()));
    return List.copyOf(preference);
  }
}

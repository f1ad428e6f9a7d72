package tollgate.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import tollgate.client.http.Endpoint;
import tollgate.client.http.Transport;
import tollgate.codec.Hash;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.CertifiedRun;
import tollgate.protocol.Deployment;
import tollgate.schema.ContractState;
import tollgate.schema.History;
import tollgate.schema.NetworkFile;

/** A connection to a whole network. Any thread may use it, and one is enough for a process. */
public final class Client implements AutoCloseable {
  private static final int CONNECTIONS_PER_VALIDATOR_MAX = 1024;

  private final NetworkFile network;
  private final Transport transport;
  private final ThreadPoolExecutor checker;
  private final List<ValidatorApi> validators = new ArrayList<>();
  private final Dispatch dispatch;
  private final Epochs epochs;
  private final OldReceipts old = new OldReceipts(this);

  private Client(NetworkFile network, Options options) {
    this.network = network;
    this.transport = new Transport("tollgate-client", options.authorities(), options.idleMs());
    this.checker =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("tollgate-verifier", true),
            (task, _) -> task.run());
    this.epochs = new Epochs(network, transport);
    Threads threads =
        new Threads(transport.loop(), checker, new Verifier(epochs::committee, epochs::catchUp));
    List<Peer> peers = new ArrayList<>();
    for (NetworkFile.Seat seat : network.validators()) {
      Endpoint endpoint = transport.endpoint(seat.api(), CONNECTIONS_PER_VALIDATOR_MAX);
      peers.add(new Peer(peers.size(), seat.member().region(), endpoint, threads));
      validators.add(new ValidatorApi(endpoint, threads));
    }
    this.dispatch = new Dispatch(peers, network.domain(), options, threads);
    checker.execute(threads.verifier()::committee);
  }

  public static Client open(NetworkFile network) {
    return open(network, Options.DEFAULT);
  }

  /** Connects to validators only as they are needed. */
  public static Client open(NetworkFile network, Options options) {
    return new Client(network, options);
  }

  public NetworkFile network() {
    return network;
  }

  /**
   * The network with its latest handovers, verified. This client takes later committees' word by
   * itself, but sends only to the validators that it was opened with: open the next with this.
   */
  public CompletableFuture<NetworkFile> followCommittee() {
    return CompletableFuture.supplyAsync(epochs::follow, checker);
  }

  public Options options() {
    return dispatch.options();
  }

  public ValidatorApi validator(int index) {
    return validators.get(index);
  }

  public CompletableFuture<Result> submit(Deployment deployment) {
    return submit(deployment, List.of());
  }

  /**
   * Sends a signed deployment until its fate is known or patience runs out. The future never fails.
   *
   * @param deployment with its program attached, which is left off whenever its hash will do
   * @param preference the validators to try first, such as the nearest; the others follow
   */
  public CompletableFuture<Result> submit(Deployment deployment, List<Integer> preference) {
    CompletableFuture<Result> result = new CompletableFuture<>();
    Delivery delivery = new Delivery(dispatch, deployment, checked(preference), result);
    transport.loop().execute(delivery::start);
    return result;
  }

  /** See {@link ValidatorApi#receipt}. An old one is found if any validator archives it. */
  public CompletableFuture<CertifiedReceipt> receipt(Hash id, long waitMs) {
    return waitMs == 0
        ? old.receipt(id)
        : old.receipt(id, read(List.of(), waitMs, validator -> validator.receipt(id, waitMs)));
  }

  /**
   * A receipt with all the earlier ones of its run, which have the rest of its movements and
   * events. Each is verified, and so is that none is left out. A run of one cut takes no request.
   */
  public CompletableFuture<CertifiedRun> run(CertifiedReceipt last) {
    return old.run(last);
  }

  /**
   * See {@link ValidatorApi#history}. There is {@code more} for as long as any validator has it.
   */
  public CompletableFuture<History> history(Subject subject, String cursor, int limit) {
    return old.history(subject, cursor, limit);
  }

  /** A recent balance. Pass a receipt's height as {@code minHeight} to see its effects. */
  public CompletableFuture<CertifiedBalance> balance(Hash address, long minHeight) {
    return read(validator -> validator.balance(address, minHeight));
  }

  /** See {@link ValidatorApi#state}. Pass a receipt's height to see its effects. */
  public CompletableFuture<ContractState> state(StateQuery query, long minHeight) {
    return read(validator -> validator.state(query, minHeight));
  }

  /** See {@link ValidatorApi#news}. */
  public CompletableFuture<History> news(Subject subject, String cursor, long waitMs) {
    return read(List.of(), waitMs, validator -> validator.news(subject, cursor, waitMs));
  }

  /** Puts any question to one validator after another, until one answers it. */
  public <T> CompletableFuture<T> read(Function<ValidatorApi, CompletableFuture<T>> question) {
    return read(List.of(), question);
  }

  public <T> CompletableFuture<T> read(
      List<Integer> preference, Function<ValidatorApi, CompletableFuture<T>> question) {
    return read(preference, 0, question);
  }

  /**
   * A question that may wait is put to a second validator too, but to no third until it is over.
   */
  private <T> CompletableFuture<T> read(
      List<Integer> preference,
      long waitMs,
      Function<ValidatorApi, CompletableFuture<T>> question) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Inquiry<T> inquiry =
        new Inquiry<>(
            dispatch,
            dispatch.itinerary(checked(preference)),
            waitMs,
            peer ->
                CompletableFuture.completedFuture(validator(peer.index())).thenCompose(question),
            result);
    transport.loop().execute(inquiry::start);
    return result;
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

  private List<Integer> checked(List<Integer> preference) {
    preference.forEach(index -> Objects.checkIndex(index, validators.size()));
    return List.copyOf(preference);
  }
}

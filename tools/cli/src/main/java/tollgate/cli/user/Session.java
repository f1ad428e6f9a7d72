package tollgate.cli.user;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Gatherers;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.client.ApiException;
import tollgate.client.Client;
import tollgate.client.Fate;
import tollgate.client.Lookups;
import tollgate.client.Options;
import tollgate.client.Published;
import tollgate.client.ValidatorApi;
import tollgate.codec.Hash;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.CertifiedRun;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Deployment;
import tollgate.protocol.Name;
import tollgate.schema.Asset;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;

/** A client that blocks, and turns whatever goes wrong into advice. */
final class Session implements AutoCloseable {
  private static final int ASSETS_AT_ONCE = 16;

  private final Client client;
  private final Lookups lookups;
  private final NetworkFile network;
  private final Options options;
  private final Map<Hash, CompletableFuture<Asset>> assets = new HashMap<>();

  /** No name is looked up in an older state. */
  private final long namesFrom;

  Session(NetworkFile network, Options options) {
    this(network, options, 0);
  }

  Session(NetworkFile network, Options options, long namesFrom) {
    this.namesFrom = namesFrom;
    this.client = Client.open(network, options);
    this.lookups = new Lookups(client, namesFrom, Session::failureOf);
    this.network = network;
    this.options = options;
  }

  Client client() {
    return client;
  }

  long timeoutMs() {
    return options.patienceMs();
  }

  /**
   * One validator alone can vouch for a name only by its publisher's receipt. If it has pruned
   * that, the others are asked.
   */
  Published published(Name name) {
    try {
      return client.published(name, namesFrom).join();
    } catch (CompletionException e) {
      Problem problem = ApiException.problemOf(e);
      if (options.only().isEmpty() || !problem.needsArchive()) {
        throw failureOf(problem);
      }
    }
    try (Client all = Client.open(network, options.withOnly(List.of()))) {
      return await(all.published(name, namesFrom));
    }
  }

  Optional<Published> ifPublished(Name name, long minHeight) {
    return await(lookUp(name, minHeight));
  }

  CompletableFuture<Optional<Published>> lookUp(Name name, long minHeight) {
    return lookups.lookUp(name, minHeight);
  }

  Lookups lookups(Function<Problem, RuntimeException> failure) {
    return new Lookups(client, namesFrom, failure);
  }

  Lookups lookups() {
    return lookups;
  }

  /** Whose an asset is, asked once. Its supply changes with each cut, and is not borne out. */
  CompletableFuture<Asset> asset(Hash id) {
    return assets.computeIfAbsent(id, _ -> client.borneOut(it -> it.asset(id, 0), Asset::identity));
  }

  /** Asks about many assets, some at a time, so that {@link #asset} need not wait for each. */
  void fetchAssets(List<Hash> ids) {
    for (List<Hash> some : ids.stream().gather(Gatherers.windowFixed(ASSETS_AT_ONCE)).toList()) {
      some.stream()
          .map(id -> asset(id).handle((_, _) -> true))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  /** The tokens at the genesis. */
  long supply() {
    return await(checkpoint(client), timeoutMs()).supply().genesis();
  }

  /** The version of the rules in force. A validator's status is only its word. */
  static CompletableFuture<Long> rules(Client client) {
    return checkpoint(client).thenApply(it -> (long) it.rules());
  }

  private static CompletableFuture<Checkpoint> checkpoint(Client client) {
    return client.balance(Hash.ZERO, 0).thenApply(it -> it.certified().checkpoint());
  }

  <T> T read(Function<ValidatorApi, CompletableFuture<T>> question) {
    return await(client.read(question));
  }

  /** For one of the client's reads, which keep the timeout by themselves. */
  static <T> T await(CompletableFuture<T> answer) {
    try {
      return answer.join();
    } catch (CompletionException e) {
      throw failureOf(ApiException.problemOf(e));
    }
  }

  static <T> T await(CompletableFuture<T> answer, long limitMs) {
    return await(within(limitMs, answer));
  }

  static <T> CompletableFuture<T> within(long limitMs, CompletableFuture<T> answer) {
    Problem silence = new Problem(ErrorCode.UNREACHABLE, "no answer in " + limitMs + " ms");
    CompletableFuture.delayedExecutor(limitMs, TimeUnit.MILLISECONDS)
        .execute(() -> answer.completeExceptionally(new ApiException(silence)));
    return answer;
  }

  static CertifiedReceipt receiptOf(Deployment deployment, Fate fate) {
    if (fate instanceof Fate.Final(CertifiedReceipt proof)) {
      return proof;
    }
    throw failureOf(deployment, fate);
  }

  static Failure failureOf(Deployment deployment, Fate fate) {
    Failure failure =
        switch (fate) {
          case Fate.Final _ -> throw new IllegalArgumentException("it has a receipt");
          case Fate.Invalid(Problem problem) -> failureOf(problem);
          case Fate.Expired _ ->
              Failure.of(
                  "expired", "its window has closed. It never ran, so it is safe to make another");
          case Fate.Unknown(Problem last) when last.code() == ErrorCode.PRUNED ->
              Failure.of(
                      "pruned",
                      "it will not run now. It may have run, but no validator that answered keeps that time's receipts")
                  .explained(
                      "Before you make another, ask an archive: tollgate receipt "
                          + deployment.id());
          case Fate.Unknown(Problem last) ->
              Failure.of("no-receipt", "no receipt came, and it may yet run: " + advise(last))
                  .with("reason", last.reason());
        };
    return failure.with("id", deployment.id());
  }

  /** Empty, with a warning, if the receipt is not its run's first and the others cannot be had. */
  Optional<CertifiedRun> runOf(CertifiedReceipt proof, Console console) {
    try {
      return Optional.of(await(client.run(proof)));
    } catch (Failure failure) {
      console.progress("this is only the last cut of its run: " + failure.getMessage());
      return Optional.empty();
    }
  }

  static Failure failureOf(Problem problem) {
    return Failure.of(Json.word(problem.code()), advise(problem)).with("reason", problem.reason());
  }

  @Override
  public void close() {
    client.close();
  }

  private static String advise(Problem problem) {
    return problem.code() == ErrorCode.UNREACHABLE
        ? "no validator answers (" + problem.message() + "). Is the network up?"
        : problem.message();
  }
}

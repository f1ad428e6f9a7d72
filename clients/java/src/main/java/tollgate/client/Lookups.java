package tollgate.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.protocol.Name;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;

/** What a {@link Review} asks of a network. Each question blocks until enough validators agree. */
public final class Lookups {
  private static final int PROGRAMS_MAX = 1024;

  private static final Set<ErrorCode> UNANSWERED =
      Set.of(
          ErrorCode.UNREACHABLE,
          ErrorCode.NOT_READY,
          ErrorCode.BEHIND,
          ErrorCode.BUSY,
          ErrorCode.INTERNAL,
          ErrorCode.FALSE_ANSWER);

  private final Client client;
  private final long namesFrom;
  private final Function<Problem, RuntimeException> failure;
  private final Recent<String, CompletableFuture<Review>> ofCode;
  private final Map<Name, Published> assumed;

  /**
   * @param namesFrom no name is looked up in an older state
   * @param failure what to throw if a question gets no answer
   */
  public Lookups(Client client, long namesFrom, Function<Problem, RuntimeException> failure) {
    this(client, namesFrom, failure, new Recent<>(PROGRAMS_MAX), Map.of());
  }

  private Lookups(
      Client client,
      long namesFrom,
      Function<Problem, RuntimeException> failure,
      Recent<String, CompletableFuture<Review>> ofCode,
      Map<Name, Published> assumed) {
    this.client = client;
    this.namesFrom = namesFrom;
    this.failure = failure;
    this.ofCode = ofCode;
    this.assumed = assumed;
  }

  Lookups from(long height) {
    return new Lookups(client, Math.max(height, namesFrom), failure, ofCode, assumed);
  }

  /** The same network, were that name to stand so. */
  public Lookups assuming(Name name, Published standing) {
    Map<Name, Published> all = new HashMap<>(assumed);
    all.put(name, standing);
    return new Lookups(client, namesFrom, failure, ofCode, all);
  }

  Client client() {
    return client;
  }

  Optional<Published> ifPublished(Name name) {
    return Optional.ofNullable(assumed.get(name)).or(() -> await(lookUp(name, 0)));
  }

  public CompletableFuture<Optional<Published>> lookUp(Name name, long minHeight) {
    long height = Math.max(minHeight, namesFrom);
    return client.agreed(it -> unlessDenied(it.published(name, height)), Function.identity());
  }

  /**
   * Empty if a validator denies the question, as it will the deployment. That skips a check, so it
   * is an answer like any other, which others must bear out.
   */
  public static <T> CompletableFuture<Optional<T>> unlessDenied(CompletableFuture<T> answer) {
    return answer
        .thenApply(Optional::of)
        .exceptionallyCompose(
            thrown ->
                UNANSWERED.contains(ApiException.problemOf(thrown).code())
                    ? CompletableFuture.failedFuture(thrown)
                    : CompletableFuture.completedFuture(Optional.empty()));
  }

  /** The tokens at the genesis. */
  long supply() {
    return await(client.balance(Hash.ZERO, 0)).certified().checkpoint().supply().genesis();
  }

  /** Many contracts run one program, which is proved only once. */
  Review ofCode(String all, Supplier<Review> review) {
    try {
      return ofCode
          .getOrAdd(all, () -> CompletableFuture.supplyAsync(review, Callbacks::run))
          .join();
    } catch (CompletionException unanswered) {
      ofCode.remove(all);
      throw unanswered;
    }
  }

  public <T> Optional<T> ifKept(CompletableFuture<T> answer) {
    try {
      return Optional.of(answer.join());
    } catch (CompletionException e) {
      Problem problem = ApiException.problemOf(e);
      if (List.of(ErrorCode.UNKNOWN, ErrorCode.PRUNED, ErrorCode.NO_SUCH_PATH)
          .contains(problem.code())) {
        return Optional.empty();
      }
      throw failure.apply(problem);
    }
  }

  <T> T await(CompletableFuture<T> answer) {
    try {
      return answer.join();
    } catch (CompletionException e) {
      throw failure.apply(ApiException.problemOf(e));
    }
  }
}

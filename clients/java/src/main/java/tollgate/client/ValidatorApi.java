package tollgate.client;

import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tollgate.client.http.Call;
import tollgate.client.http.Endpoint;
import tollgate.client.http.Response;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.schema.Balances;
import tollgate.schema.Cuts;
import tollgate.schema.ErrorCode;
import tollgate.schema.JsonValue;
import tollgate.schema.Problem;
import tollgate.schema.Status;

/**
 * Reads from one validator, with no failover. Whatever is certified has been verified, and checked
 * to be what was asked for. {@link ApiException#problemOf} explains a future that fails.
 */
public final class ValidatorApi {
  /** An old balance has a true proof too, so one that is older than this is not believed. */
  public static final long BALANCE_AGE_MS_MAX = 30_000;

  private static final long TIMEOUT_MS = 10_000;

  private final Endpoint endpoint;
  private final Threads threads;

  ValidatorApi(Endpoint endpoint, Threads threads) {
    this.endpoint = endpoint;
    this.threads = threads;
  }

  public URI base() {
    return endpoint.base();
  }

  public CompletableFuture<Status> status() {
    return json(Call.get("/v1/status")).thenApply(Status::fromJson);
  }

  public CompletableFuture<CertifiedCheckpoint> checkpoint(long height) {
    return binary(Call.get("/v1/checkpoints/" + height), 0, CertifiedCheckpoint::decode)
        .thenApply(
            claim ->
                believe(
                    claim,
                    claim.checkpoint().height() == height
                        && claim.isValid(threads.verifier()::isCertified)));
  }

  /**
   * A deployment's final receipt, or its latest one if it is still running after {@code waitMs}.
   * With no receipt, the problem is {@link ErrorCode#UNKNOWN}.
   */
  public CompletableFuture<CertifiedReceipt> receipt(Hash id, long waitMs) {
    Call call = Call.get("/v1/deployments/" + id + "?waitMs=" + waitMs);
    return binary(call, waitMs, CertifiedReceipt::decode)
        .thenApply(claim -> verified(believe(claim, claim.receipt().id().equals(id))));
  }

  public CompletableFuture<CertifiedBalance> balance(Hash address, long minHeight) {
    return balances(List.of(address), minHeight)
        .thenApply(all -> new CertifiedBalance(all.proofs().getFirst(), all.certified()));
  }

  /** At most {@link Balances#PURSES_MAX} balances, all at one recent height. */
  public CompletableFuture<Balances> balances(List<Hash> addresses, long minHeight) {
    Call call = Call.post("/v1/balances?minHeight=" + minHeight, Balances.encodeRequest(addresses));
    return binary(call, 0, Balances::decode)
        .thenApply(
            claim ->
                believe(
                    claim,
                    claim.proofs().stream().map(BalanceProof::address).toList().equals(addresses)
                        && claim.certified().checkpoint().height() >= minHeight
                        && claim.isValid(threads.verifier()::isCertified)))
        .thenApply(ValidatorApi::requireRecent);
  }

  /**
   * Every receipt of up to {@code limit} heights from {@code fromHeight}, which is at least 1. The
   * page ends early if it is large, or at the last certified height. Past that the problem is
   * {@link ErrorCode#BEHIND}.
   */
  public CompletableFuture<Cuts> cuts(long fromHeight, int limit) {
    return binary(Call.get("/v1/cuts?from=" + fromHeight + "&limit=" + limit), 0, Cuts::decode)
        .thenApply(
            claim ->
                believe(
                    claim,
                    claim.certified().checkpoint().height() == fromHeight - 1
                        && claim.isValid(threads.verifier()::isCertified)));
  }

  /** Any call that answers JSON. Nothing in the answer is verified. */
  public CompletableFuture<JsonValue> json(Call call) {
    return body(call.forJson(), 0).thenApply(JsonValue::parse);
  }

  private <T> CompletableFuture<T> binary(Call call, long waitMs, Function<Decoder, T> decode) {
    return body(call, waitMs).thenApplyAsync(b -> Decoder.whole(b, decode), threads.checker());
  }

  private CompletableFuture<byte[]> body(Call call, long waitMs) {
    return endpoint.fetch(call, waitMs + TIMEOUT_MS).thenApply(ValidatorApi::successfulBody);
  }

  private CertifiedReceipt verified(CertifiedReceipt claim) {
    CertifiedReceipt proof = threads.verifier().verified(claim);
    if (proof == null) {
      throw falseAnswer();
    }
    return proof;
  }

  private <T> T believe(T claim, boolean holds) {
    if (!holds) {
      throw falseAnswer();
    }
    return claim;
  }

  private ApiException falseAnswer() {
    String message = base() + " gave an answer that the network's committee does not stand behind";
    return new ApiException(new Problem(ErrorCode.FALSE_ANSWER, message));
  }

  private static Balances requireRecent(Balances balances) {
    long ageMs = System.currentTimeMillis() - balances.certified().checkpoint().timeMs();
    if (ageMs > BALANCE_AGE_MS_MAX) {
      String message =
          "the balance is " + ageMs / 1000 + " s old, or this machine's clock is ahead";
      throw new ApiException(new Problem(ErrorCode.NOT_READY, "stale", message));
    }
    return balances;
  }

  private static byte[] successfulBody(Response response) {
    if (!response.isOk()) {
      throw new ApiException(ApiException.problemOf(response));
    }
    return response.body().array();
  }
}

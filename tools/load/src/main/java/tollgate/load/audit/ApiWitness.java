package tollgate.load.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import tollgate.client.ApiException;
import tollgate.client.Client;
import tollgate.client.ValidatorApi;
import tollgate.codec.Hash;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Intent;
import tollgate.protocol.Receipt;
import tollgate.schema.Asset;
import tollgate.schema.AssetBalances;
import tollgate.schema.Cuts;
import tollgate.schema.ErrorCode;
import tollgate.schema.Particulars;
import tollgate.schema.Problem;
import tollgate.schema.Status;

/** A validator asked over its public API. */
public record ApiWitness(ValidatorApi api) implements Witness, AssetWitness, IntentWitness {
  public static List<Witness> allOf(Client client) {
    return IntStream.range(0, client.network().validators().size())
        .<Witness>mapToObj(validator -> new ApiWitness(client.validator(validator)))
        .toList();
  }

  @Override
  public long height() throws IOException {
    Status status = await(api.status());
    if (List.of("forked", "drifted").contains(status.phase())) {
      throw new FalseAnswerException("it says that it has " + status.phase());
    }
    return status.height();
  }

  @Override
  public Checkpoint checkpoint(long height) throws IOException {
    return await(api.checkpoint(height)).checkpoint();
  }

  @Override
  public List<Cut> cuts(long fromHeight, int countMax) throws IOException {
    Cuts cuts = await(api.cuts(fromHeight, Math.min(countMax, Cuts.HEIGHTS_MAX)));
    return IntStream.range(0, cuts.receipts().size())
        .mapToObj(i -> new Cut(cuts.checkpoints().get(i), cuts.receipts().get(i)))
        .toList();
  }

  @Override
  public Optional<Receipt> receipt(Hash id) throws IOException {
    return await(
        api.receipt(id, 0)
            .thenApply(certified -> Optional.of(certified.receipt()))
            .exceptionallyCompose(
                thrown ->
                    ApiException.problemOf(thrown).code() == ErrorCode.UNKNOWN
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(thrown)));
  }

  @Override
  public Reading balances(List<Hash> purses) throws IOException {
    var read = await(api.balances(purses, 0));
    List<Long> balances = read.proofs().stream().map(BalanceProof::balance).toList();
    return new Reading(read.certified().checkpoint().height(), purses, balances);
  }

  @Override
  public Balance balance(Hash asset, Hash purse, long minHeight) throws IOException {
    AssetBalances read = await(api.balance(purse, asset, minHeight));
    return new Balance(read.height(), read.accounts().getFirst().balance());
  }

  @Override
  public Asset asset(Hash id, long minHeight) throws IOException {
    return await(api.asset(id, minHeight));
  }

  @Override
  public List<Intent> intents(List<Hash> ids, long minHeight) throws IOException {
    List<Intent> found = new ArrayList<>();
    for (List<Hash> some :
        ids.stream().gather(Gatherers.windowFixed(Particulars.IDS_MAX)).toList()) {
      await(api.particulars(some, minHeight)).forEach(it -> found.add(it.intent()));
    }
    return found;
  }

  private static <T> T await(CompletableFuture<T> answer) throws IOException {
    try {
      return answer.join();
    } catch (CompletionException e) {
      Problem problem = ApiException.problemOf(e);
      throw switch (problem.code()) {
        case FALSE_ANSWER -> new FalseAnswerException(problem.message());
        case PRUNED -> new PrunedException(problem.message());
        default -> new IOException(problem.message(), e);
      };
    }
  }
}

package tollgate.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import tollgate.codec.Hash;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.CertifiedRun;
import tollgate.protocol.Receipt;
import tollgate.schema.ErrorCode;
import tollgate.schema.History;
import tollgate.schema.Problem;

/** The reads that go on to an archive for what most validators have pruned. */
final class OldReceipts {
  /** A receipt that is on its way comes sooner, so one that has not may be an old one. */
  private static final long WAIT_ALONE_MS = 2_000;

  private final Client client;

  OldReceipts(Client client) {
    this.client = client;
  }

  /**
   * A follow-up is the answer only if no validator has the receipt that it follows. An old {@code
   * running} receipt stays true, so it counts as one validator's word that there is no final one.
   */
  CompletableFuture<CertifiedReceipt> receipt(Hash id) {
    Queue<CertifiedReceipt> lesser = new ConcurrentLinkedQueue<>();
    Function<CertifiedReceipt, CertifiedReceipt> ifFinal =
        proof -> {
          if (proof.receipt().status().isFinal()) {
            return proof;
          }
          lesser.add(proof);
          throw proof.receipt().status() == Receipt.Status.RUNNING
              ? new ApiException(Problem.PENDING)
              : pruned("only a follow-up of it is kept");
        };
    return client
        .proved(0, validator -> validator.currentReceipt(id, 0).thenApply(ifFinal))
        .exceptionallyCompose(
            thrown ->
                lesser.stream()
                    .filter(_ -> Denials.isLack(ApiException.problemOf(thrown)))
                    .max(Comparator.comparingLong(proof -> proof.receipt().height()))
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> CompletableFuture.failedFuture(thrown)));
  }

  /** What a wait brings, unless a search that starts a little later finds the final one first. */
  CompletableFuture<CertifiedReceipt> receipt(Hash id, CompletableFuture<CertifiedReceipt> waited) {
    CompletableFuture<CertifiedReceipt> result = new CompletableFuture<>();
    CompletableFuture<Boolean> isSearchDue =
        client.dispatch().threads().completeAfter(WAIT_ALONE_MS, new CompletableFuture<>());
    Consumer<CertifiedReceipt> ifFinal =
        proof -> {
          if (proof.receipt().status().isFinal()) {
            result.complete(proof);
          }
        };
    CompletableFuture<Void> waitOver =
        waited.thenAccept(ifFinal).whenComplete((_, _) -> isSearchDue.complete(true));
    CompletableFuture<Void> searchOver =
        isSearchDue.thenCompose(_ -> (result.isDone() ? result : receipt(id)).thenAccept(ifFinal));
    return result.applyToEither(
        CompletableFuture.allOf(waitOver, searchOver)
            .handle((_, _) -> result.isDone() ? result : waited)
            .thenCompose(Function.identity()),
        Function.identity());
  }

  CompletableFuture<CertifiedRun> run(CertifiedReceipt last) {
    if (!last.receipt().hasEarlier()) {
      return CompletableFuture.completedFuture(new CertifiedRun(List.of(last)));
    }
    return gather(new ArrayList<>(List.of(last)));
  }

  private CompletableFuture<CertifiedRun> gather(List<CertifiedReceipt> newestFirst) {
    Receipt oldest = newestFirst.getLast().receipt();
    if (!oldest.hasEarlier()) {
      return CompletableFuture.completedFuture(
          new CertifiedRun(List.copyOf(newestFirst.reversed())));
    }
    Subject run = Subject.deployment(oldest.id());
    String below = oldest.height() + ".0";
    return client
        .proved(
            0,
            validator ->
                validator
                    .unplacedHistory(run, below, History.ITEMS_MAX)
                    .thenApply(page -> before(oldest, page)))
        .thenCompose(
            earlier -> {
              newestFirst.addAll(earlier);
              return gather(newestFirst);
            });
  }

  /** Those of a page that lead, with none left out, to a receipt. There must be one. */
  private static List<CertifiedReceipt> before(Receipt receipt, History page) {
    List<CertifiedReceipt> earlier = new ArrayList<>();
    for (History.Item item : page.items()) {
      if (!(earlier.isEmpty() ? receipt : earlier.getLast().receipt())
          .follows(item.receipt().receipt())) {
        break;
      }
      earlier.add(item.receipt());
    }
    if (earlier.isEmpty()) {
      throw pruned("no validator gave the run's receipt before height " + receipt.height());
    }
    return earlier;
  }

  private static ApiException pruned(String message) {
    return new ApiException(new Problem(ErrorCode.PRUNED, message));
  }
}

package tollgate.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Deployment;
import tollgate.protocol.Intent;
import tollgate.protocol.NoRoomReason;
import tollgate.protocol.Owners;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.protocol.Window;
import tollgate.schema.ErrorCode;
import tollgate.schema.History;
import tollgate.schema.Particulars;
import tollgate.schema.Problem;

/**
 * Finds a deployment that has run already under another id, since other keys signed for its
 * account. It reads the payer's history back to the start of the window, each receipt once.
 */
final class Twins {
  private static final int PAYERS_MAX = 256;
  private static final int FIRST_PAGE = 8;

  /** Validators keep at least so much of every history. */
  private static final long KEPT_MS = TimeUnit.HOURS.toMillis(1);

  private static final Set<NoRoomReason> TOLD = Set.of(NoRoomReason.TWIN, NoRoomReason.SEE_TWIN);

  private final Client client;
  private final Recent<Hash, Book> books = new Recent<>(PAYERS_MAX);

  Twins(Client client) {
    this.client = client;
  }

  /**
   * Searches before it delivers one that may have been built before, and again before it says of
   * any that may have a twin that it has done nothing. The ledger forgets twins as their window
   * closes.
   */
  CompletableFuture<Result> around(
      Deployment deployment, Supplier<CompletableFuture<Result>> delivery) {
    if (!deployment.mayHaveTwin()) {
      return delivery.get();
    }
    return (deployment.isRepeatable() ? unless(deployment, delivery) : delivery.get())
        .thenCompose(
            result ->
                invitesAnother(result.fate())
                    ? unless(deployment, () -> completedFuture(result))
                    : completedFuture(result));
  }

  private CompletableFuture<Result> unless(
      Deployment deployment, Supplier<CompletableFuture<Result>> alone) {
    return fateOf(deployment)
        .thenCompose(
            fate -> fate.map(it -> completedFuture(new Result(it, 0, 0, 0, 0))).orElseGet(alone));
  }

  private static boolean invitesAnother(Fate fate) {
    Refusal refusal = fate instanceof Fate.Final(var proof) ? proof.receipt().refusal() : null;
    return fate instanceof Fate.Expired
        || (refusal != null
            && !(refusal instanceof Refusal.NoRoom it && TOLD.contains(it.reason())));
  }

  /** Empty if it has no twin. The future never fails. */
  private CompletableFuture<Optional<Fate>> fateOf(Deployment deployment) {
    return hasOtherKeys(deployment.intent())
        .thenCompose(it -> it ? search(deployment) : fateAmong(List.of()))
        .exceptionally(thrown -> Optional.of(new Fate.Unknown(ApiException.problemOf(thrown))));
  }

  /** An account's first key signs as any plain key does, so only the ledger can tell. */
  private CompletableFuture<Boolean> hasOtherKeys(Intent intent) {
    CompletableFuture<Boolean> any = completedFuture(intent.concernsOwners());
    for (PublicKey signer : intent.signers()) {
      Hash account = Owners.first(signer).address();
      any =
          any.thenCompose(
              found ->
                  found
                      ? completedFuture(true)
                      : client.owners(account, 0).thenApply(it -> it.owners().isPresent()));
    }
    return any;
  }

  private CompletableFuture<Optional<Fate>> search(Deployment deployment) {
    Book book = bookOf(deployment);
    return book.current().thenCompose(_ -> fateAmong(book.twinsOf(deployment)));
  }

  /** A book is begun afresh as windows move on, so that it does not grow for ever. */
  private synchronized Book bookOf(Deployment deployment) {
    long fromMs = deployment.window().fromMs();
    Book book = books.getOrAdd(deployment.payer(), () -> new Book(deployment.payer(), fromMs));
    if (fromMs < book.fromMs || fromMs > book.fromMs + Window.BRIEF_MS_MAX) {
      book = new Book(deployment.payer(), fromMs);
      books.put(deployment.payer(), book);
    }
    return book;
  }

  /** One that was queued may yet be refused, and has then done nothing. */
  private CompletableFuture<Optional<Fate>> fateAmong(List<Hash> ids) {
    if (ids.isEmpty()) {
      return completedFuture(Optional.empty());
    }
    return client
        .receipt(ids.getFirst(), 0)
        .thenCompose(
            proof -> {
              Receipt.Status status = proof.receipt().status();
              if (!status.isFinal()) {
                throw failure(ErrorCode.UNKNOWN, "it is under way as " + ids.getFirst());
              }
              return status == Receipt.Status.REFUSED
                  ? fateAmong(ids.subList(1, ids.size()))
                  : completedFuture(Optional.of(new Fate.Final(proof)));
            });
  }

  private static ApiException failure(ErrorCode code, String why) {
    return new ApiException(new Problem(code, "other keys may have paid it: " + why));
  }

  /** {@code top} is the height of the newest receipt that its search has read. */
  private record Place(String cursor, long top) {}

  /** What one purse's history holds, from a time on. */
  private final class Book {
    final long fromMs;
    private final Hash address;
    private final Map<Hash, Set<Hash>> byBareId = new HashMap<>();

    /** The receipts whose intents no validator has given. Each search asks for them again. */
    private final Map<Hash, Receipt> unread = new HashMap<>();

    private long readHeight;

    /** Where a search ran out of time. The next goes on from there. */
    private @Nullable Place unfinished;

    private CompletableFuture<?> last = completedFuture(true);
    private boolean hasLastBegun = true;

    Book(Hash payer, long fromMs) {
      this.address = payer;
      this.fromMs = fromMs;
    }

    /** Ends after a search that begins no sooner than now. All who ask meanwhile share it. */
    synchronized CompletableFuture<?> current() {
      if (hasLastBegun) {
        hasLastBegun = false;
        last = last.handle((_, _) -> true).thenCompose(_ -> begin());
      }
      return last;
    }

    synchronized List<Hash> twinsOf(Deployment deployment) {
      List<Hash> ids =
          new ArrayList<>(byBareId.getOrDefault(deployment.intent().bareId(), Set.of()));
      if (ids.isEmpty()
          && unread.values().stream()
              .anyMatch(it -> it.program().equals(deployment.programHash()))) {
        throw failure(ErrorCode.PRUNED, "no validator can tell whether other keys have signed it");
      }
      ids.remove(deployment.id());
      return ids;
    }

    private synchronized CompletableFuture<?> begin() {
      hasLastBegun = true;
      long untilNanos =
          System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(client.options().patienceMs());
      Place rest = unfinished;
      unfinished = null;
      List<Receipt> again = List.copyOf(unread.values());
      return (rest == null ? completedFuture(true) : read(rest, untilNanos))
          .thenCompose(_ -> read(new Place("", 0), untilNanos))
          .thenCompose(_ -> enter(again));
    }

    private synchronized boolean reach(long height) {
      readHeight = Math.max(readHeight, height);
      return true;
    }

    /** Reads back to the receipts that earlier searches have read. */
    private synchronized CompletableFuture<Boolean> read(Place from, long untilNanos) {
      long floor = readHeight;
      return client
          .history(
              Subject.purse(address),
              from.cursor(),
              from.cursor().isEmpty() ? FIRST_PAGE : History.ITEMS_MAX)
          .thenCompose(
              page -> {
                List<Receipt> news =
                    page.items().stream()
                        .map(it -> it.receipt().receipt())
                        .takeWhile(it -> it.height() > floor && it.timeMs() >= fromMs)
                        .toList();
                long top = Math.max(from.top(), news.isEmpty() ? 0 : news.getFirst().height());
                return enter(news)
                    .thenCompose(
                        _ ->
                            news.size() < page.items().size()
                                ? completedFuture(reach(top))
                                : page.more()
                                    ? goOn(new Place(page.cursor(), top), untilNanos)
                                    : requireKept(page).thenApply(_ -> reach(top)));
              });
    }

    private synchronized CompletableFuture<Boolean> goOn(Place next, long untilNanos) {
      if (System.nanoTime() - untilNanos > 0) {
        unfinished = next;
        throw failure(
            ErrorCode.UNKNOWN, "its payer's history is still being searched. Submit it again");
      }
      return read(next, untilNanos);
    }

    /** A history that ends here is whole if what is kept begins before the window does. */
    private CompletableFuture<Boolean> requireKept(History last) {
      long oldest = last.retainedFromHeight();
      if (oldest <= 1 || System.currentTimeMillis() - fromMs <= KEPT_MS) {
        return completedFuture(true);
      }
      return client
          .read(it -> it.checkpoint(oldest))
          .handle(
              (proof, _) -> {
                if (proof == null || proof.checkpoint().timeMs() >= fromMs) {
                  throw failure(
                      ErrorCode.PRUNED,
                      "its payer's history is not kept back to its window's start");
                }
                return true;
              });
    }

    private CompletableFuture<?> enter(List<Receipt> news) {
      List<Receipt> accepted =
          news.stream()
              .filter(
                  it ->
                      it.status() != Receipt.Status.REFUSED
                          && it.status() != Receipt.Status.FOLLOW_UP)
              // A twin draws its fuel from this purse, unless it is still queued.
              .filter(
                  it ->
                      it.status() == Receipt.Status.RUNNING
                          || it.movements().debits().stream()
                              .anyMatch(debit -> debit.purse().equals(address)))
              .toList();
      return accepted.isEmpty()
          ? completedFuture(true)
          : client.particulars(accepted).thenAccept(found -> enter(accepted, found));
    }

    private synchronized void enter(List<Receipt> accepted, Map<Hash, Particulars> found) {
      for (Receipt receipt : accepted) {
        Particulars signed = found.get(receipt.id());
        if (signed == null) {
          unread.putIfAbsent(receipt.id(), receipt);
        } else {
          unread.remove(receipt.id());
          byBareId
              .computeIfAbsent(signed.intent().bareId(), _ -> new HashSet<>())
              .add(receipt.id());
        }
      }
    }
  }
}

package tollgate.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Receipt;
import tollgate.schema.ErrorCode;
import tollgate.schema.Particulars;
import tollgate.schema.Problem;

/** Gathers the particulars of some receipts, from as many validators as that takes. */
final class Intents {
  private final Map<Hash, Particulars> found = new ConcurrentHashMap<>();
  private final List<Hash> ids;
  private final long minHeight;

  private Intents(List<Receipt> receipts) {
    Set<Hash> messages =
        receipts.stream().filter(Receipt::isOfMessage).map(Receipt::id).collect(Collectors.toSet());
    ids =
        receipts.stream().map(Receipt::id).distinct().filter(it -> !messages.contains(it)).toList();
    minHeight = receipts.stream().mapToLong(Receipt::height).max().orElse(0);
  }

  static CompletableFuture<Map<Hash, Particulars>> of(List<Receipt> receipts, Client client) {
    Intents search = new Intents(receipts);
    return client
        .proved(0, search::askForTheRest)
        .exceptionallyCompose(
            thrown ->
                Denials.isLack(ApiException.problemOf(thrown))
                    ? CompletableFuture.completedFuture(Map.copyOf(search.found))
                    : CompletableFuture.failedFuture(thrown))
        .thenCompose(all -> withPrograms(all, client));
  }

  /** One validator must not be able to hide a method by leaving its program out. */
  private static CompletableFuture<Map<Hash, Particulars>> withPrograms(
      Map<Hash, Particulars> given, Client client) {
    Map<Hash, CompletableFuture<Optional<VerifiedProgram>>> asked = new HashMap<>();
    Map<Hash, Particulars> all = new ConcurrentHashMap<>(given);
    Function<Hash, CompletableFuture<Optional<VerifiedProgram>>> ask =
        hash -> client.program(hash).handle((program, _) -> Optional.ofNullable(program));
    return CompletableFuture.allOf(
            given.values().stream()
                .filter(it -> it.program().isEmpty())
                .map(
                    it ->
                        asked
                            .computeIfAbsent(it.intent().program(), ask)
                            .thenAccept(
                                code -> all.put(it.id(), new Particulars(it.intent(), code))))
                .toArray(CompletableFuture[]::new))
        .thenApply(_ -> Map.copyOf(all));
  }

  /** One validator is asked for as long as it brings more. */
  private CompletableFuture<Map<Hash, Particulars>> askForTheRest(ValidatorApi validator) {
    List<Hash> missing = ids.stream().filter(id -> !found.containsKey(id)).toList();
    return missing.isEmpty()
        ? CompletableFuture.completedFuture(Map.copyOf(found))
        : askFor(missing, validator);
  }

  private CompletableFuture<Map<Hash, Particulars>> askFor(
      List<Hash> missing, ValidatorApi validator) {
    List<Hash> some = missing.subList(0, Math.min(missing.size(), Particulars.IDS_MAX));
    return validator
        .particulars(some, minHeight)
        .thenCompose(
            given -> {
              given.forEach(it -> found.put(it.id(), it));
              if (!given.isEmpty()) {
                return askForTheRest(validator);
              }
              if (some.size() < missing.size()) {
                return askFor(missing.subList(some.size(), missing.size()), validator);
              }
              throw new ApiException(new Problem(ErrorCode.PRUNED, "it lacks some intents"));
            });
  }
}

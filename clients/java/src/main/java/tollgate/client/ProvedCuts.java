package tollgate.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.protocol.Receipt;
import tollgate.protocol.Topics;
import tollgate.schema.BaseUrl;
import tollgate.schema.Cuts;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;

/**
 * Reads whole cuts for all of a client's readers, one request at a time to each validator, and
 * remembers the last. So many followers who catch up together cost an archive little more than one.
 */
final class ProvedCuts {
  /** About 20 MB. */
  private static final long KEYS_MAX = 150_000;

  private static final long TURN_NANOS_MAX = TimeUnit.SECONDS.toNanos(5);

  /** Twice such an answer still comes in time. */
  private static final long QUICK_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A request for fewer is slow from the crowd or the distance, more likely than from its size. */
  private static final int FEW_HEIGHTS = 16;

  /** Where in one cut each subject's receipts are. */
  record Contents(Map<Hash, List<Place>> byId, Map<Hash, List<Place>> byTopic) {
    static Contents of(List<Receipt> receipts) {
      Contents contents = new Contents(new HashMap<>(), new HashMap<>());
      for (int index = 0; index < receipts.size(); index++) {
        Receipt receipt = receipts.get(index);
        Place place = new Place(receipt.height(), index);
        add(contents.byId, receipt.id(), place);
        Topics.of(receipt).stream().distinct().forEach(it -> add(contents.byTopic, it, place));
      }
      return contents;
    }

    List<Place> about(Subject subject) {
      return (subject.isDeployment() ? byId : byTopic).getOrDefault(subject.topic(), List.of());
    }

    private static void add(Map<Hash, List<Place>> places, Hash key, Place place) {
      places.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(place);
    }
  }

  private final Recent<Long, Contents> recent =
      new Recent<>(KEYS_MAX, it -> 1L + it.byId().size() + it.byTopic().size());
  private final Map<ValidatorApi, CompletableFuture<?>> lastInLine = new HashMap<>();
  private final Map<ValidatorApi, Integer> heightsMax = new ConcurrentHashMap<>();
  private final Executor checker;

  ProvedCuts(Executor checker) {
    this.checker = checker;
  }

  /** How many to ask for at once, so that they come in time on a thin link too. */
  int heightsMaxAt(ValidatorApi validator) {
    return heightsMax.getOrDefault(validator, FEW_HEIGHTS);
  }

  /** Those of a height, and of as many that follow it as come at once, up to {@code limit}. */
  synchronized CompletableFuture<List<Contents>> from(
      ValidatorApi validator, long first, int limit) {
    List<Contents> known = known(first, limit);
    if (!known.isEmpty()) {
      return CompletableFuture.supplyAsync(() -> known, checker);
    }
    long sinceNanos = validator.clock().nanos();
    CompletableFuture<List<Contents>> own =
        lastInLine
            .getOrDefault(validator, CompletableFuture.completedFuture(true))
            .thenComposeAsync(_ -> inTurn(validator, first, limit, sinceNanos), checker);
    lastInLine.put(validator, own.handle((_, _) -> true));
    return own;
  }

  private CompletableFuture<List<Contents>> inTurn(
      ValidatorApi validator, long first, int limit, long sinceNanos) {
    List<Contents> known = known(first, limit);
    if (!known.isEmpty()) {
      return CompletableFuture.completedFuture(known);
    }
    if (validator.clock().nanos() - sinceNanos > TURN_NANOS_MAX) {
      String message =
          "too many of this client's reads wait for cuts from " + BaseUrl.of(validator.base());
      throw new ApiException(new Problem(ErrorCode.BUSY, message));
    }
    long askedNanos = validator.clock().nanos();
    return validator
        .cuts(first, Math.min(limit, heightsMaxAt(validator)))
        .whenComplete(
            (cuts, thrown) -> {
              if (thrown == null) {
                widen(validator, cuts.receipts().size(), validator.clock().nanos() - askedNanos);
              } else if (ApiException.problemOf(thrown).code() == ErrorCode.UNREACHABLE) {
                heightsMax.put(validator, 1);
              }
            })
        .thenApply(cuts -> noted(validator.believe(cuts, !cuts.receipts().isEmpty()), first));
  }

  private void widen(ValidatorApi validator, int heights, long tookNanos) {
    int wider = Math.min(2 * heights, tookNanos < QUICK_NANOS ? Cuts.HEIGHTS_MAX : FEW_HEIGHTS);
    heightsMax.put(validator, Math.max(heightsMaxAt(validator), wider));
  }

  private List<Contents> known(long first, int limit) {
    return LongStream.range(first, first + limit)
        .mapToObj(recent::get)
        .takeWhile(Objects::nonNull)
        .toList();
  }

  private List<Contents> noted(Cuts cuts, long first) {
    List<Contents> all = cuts.receipts().stream().map(Contents::of).toList();
    for (int i = 0; i < all.size(); i++) {
      recent.put(first + i, all.get(i));
    }
    return all;
  }
}

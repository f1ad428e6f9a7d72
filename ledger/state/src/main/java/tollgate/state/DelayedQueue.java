package tollgate.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.CutLimits;
import tollgate.kernel.Limits;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Machine;
import tollgate.machine.Need;
import tollgate.protocol.Call;
import tollgate.protocol.Intent;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/**
 * The deployments that wait for a later cut, oldest first. Each is one record, which holds its
 * program too: the table may not have it, or may drop it.
 */
final class DelayedQueue {
  /**
   * The height and position in the merge order at which it was first delayed.
   *
   * @param isRationed whether that was for an import that is still missing, under rules 6 or later.
   *     Only then does the record have a byte for it. One that waits for funds must not be
   *     rationed: it would lose its turn, and free its room for another
   * @param isQueued as in {@link Candidate.Wait}. Only then does the record have a byte for it
   * @param lane likewise, unless it is 0
   */
  private record Waiting(
      long height,
      int position,
      long sinceMs,
      Call call,
      @Nullable Need need,
      List<Wanted> imports,
      boolean isRationed,
      boolean isQueued,
      int lane) {
    Waiting unrationed() {
      return new Waiting(height, position, sinceMs, call, need, imports, false, isQueued, lane);
    }

    Waiting queued() {
      return new Waiting(height, position, sinceMs, call, need, imports, isRationed, true, lane);
    }
  }

  private final Store store;
  private final Map<Hash, Waiting> queue = new LinkedHashMap<>();

  private final WaitingTwins twins = new WaitingTwins();

  DelayedQueue(Store store) {
    this.store = store;
  }

  Set<Hash> ids() {
    return Set.copyOf(queue.keySet());
  }

  boolean contains(Hash id) {
    return queue.containsKey(id);
  }

  boolean hasTwinOf(Hash bareId) {
    return twins.has(bareId);
  }

  int size() {
    return queue.size();
  }

  /** Passes over those whose imports this cut has no time to load. */
  void rationImports(long height, Imports imports, CutLimits.Waiting limits) {
    List<Waiting> order = new ArrayList<>(queue.values());
    Collections.rotate(order, -ImportAllowance.firstOf(order.size(), height));
    ImportAllowance allowance = new ImportAllowance(imports, height, limits);
    for (Waiting waiting : order) {
      boolean hasTurn = !waiting.isRationed() || allowance.takeLookUp(height - waiting.height());
      if (!hasTurn || !allowance.take(waiting.imports())) {
        imports.passOver(waiting.call().id());
      }
    }
  }

  List<Candidate> candidatesAt(long height, Pricing pricing) {
    List<Candidate> candidates = new ArrayList<>(queue.size());
    for (Waiting waiting : queue.values()) {
      Candidate.Wait waited =
          new Candidate.Wait(
              height - waiting.height(), waiting.sinceMs(), waiting.isQueued(), waiting.lane());
      candidates.add(
          pricing.candidate(waiting.call(), waiting.need(), waiting.imports(), waited, null));
    }
    return candidates;
  }

  void add(Candidate candidate, long height, int position, boolean isRationed, int lane) {
    put(
        new Waiting(
            height,
            position,
            candidate.waited().sinceMs(),
            candidate.call(),
            candidate.need(),
            candidate.imports(),
            isRationed,
            candidate.waited().isQueued(),
            lane));
  }

  boolean isQueued(Hash id) {
    Waiting waiting = queue.get(id);
    return waiting != null && waiting.isQueued();
  }

  /** It has had a first receipt. */
  void onQueued(Hash id) {
    put(Objects.requireNonNull(queue.get(id)).queued());
  }

  /** It goes on waiting, for something else. */
  void onImportsFound(Hash id) {
    Waiting waiting = queue.get(id);
    if (waiting != null && waiting.isRationed()) {
      put(waiting.unrationed());
    }
  }

  private void put(Waiting waiting) {
    Call call = waiting.call();
    list(waiting);
    Encoder out = new Encoder(2048);
    out.nat(waiting.height()).nat(waiting.position()).nat(waiting.sinceMs());
    call.intent().encode(out).bytes(call.program().bytes());
    if (waiting.lane() > 0) {
      out.bool(waiting.isRationed()).bool(waiting.isQueued()).nat(waiting.lane());
    } else if (waiting.isQueued()) {
      out.bool(waiting.isRationed()).bool(true);
    } else if (waiting.isRationed()) {
      out.bool(true);
    }
    store.put(RecordKind.DELAYED, call.id(), out.toArray());
  }

  private void list(Waiting waiting) {
    queue.put(waiting.call().id(), waiting);
    twins.add(waiting.call().id(), waiting.call().intent());
  }

  void remove(Hash id) {
    queue.remove(id);
    twins.remove(id);
    store.remove(RecordKind.DELAYED, id);
  }

  void restore(List<byte[]> records, Machine machine) {
    Map<Hash, VerifiedProgram> checked = new HashMap<>();
    Function<byte[], VerifiedProgram> checker =
        bytes -> checked.computeIfAbsent(Hash.of(bytes), _ -> Checker.check(bytes).orThrow());
    records.stream()
        .map(record -> Decoder.whole(record, in -> decode(in, checker, machine)))
        .sorted(Comparator.comparingLong(Waiting::height).thenComparingInt(Waiting::position))
        .forEachOrdered(this::list);
  }

  private static Waiting decode(
      Decoder in, Function<byte[], VerifiedProgram> checker, Machine machine) {
    long height = in.nat();
    int position = in.natUpTo(Integer.MAX_VALUE);
    long sinceMs = in.nat();
    Call call =
        Call.of(Intent.decode(in), checker.apply(in.bytes(Limits.PROGRAM_BYTES_MAX))).orThrow();
    return new Waiting(
        height,
        position,
        sinceMs,
        call,
        Candidate.needOf(call, machine),
        Wanted.allOf(call.intent().imports()),
        in.remaining() > 0 && in.bool(),
        in.remaining() > 0 && in.bool(),
        in.remaining() > 0 ? in.natUpTo(Integer.MAX_VALUE) : 0);
  }
}

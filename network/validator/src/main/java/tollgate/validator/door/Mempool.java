package tollgate.validator.door;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.host.Loop;
import tollgate.validator.execution.Entry;
import tollgate.validator.execution.Payload;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.metrics.Stage;
import tollgate.validator.pace.FairQueue;

/** The admitted deployments, from the door until their first receipt. */
final class Mempool {
  static final int PENDING_MAX = 16_384;
  static final long BYTES_MAX = 16 << 20;

  /** A payload, and the entries that a check of it would yield. */
  record Proposal(List<byte[]> encoded, List<Entry> entries) {}

  /** A deployment that waits to see whether another lane's copy of it is judged, or for room. */
  private record Deferred(Pending pending, long untilHeight) {}

  private final Loop loop;
  private final Metrics metrics;
  private final Map<Hash, Pending> byId = new LinkedHashMap<>();
  private final FairQueue<Hash, Pending> waiting = new FairQueue<>(Long.MAX_VALUE);
  private final Queue<Deferred> deferred = new ArrayDeque<>();

  /** For each new program, the pending deployment that has paid for sending it. */
  private final Map<Hash, Hash> sponsors = new HashMap<>();

  /** For each program on its way with its bytes, the deployment that carries them. */
  private final Map<Hash, Hash> carriers = new HashMap<>();

  private long bytes;

  Mempool(Loop loop, Metrics metrics) {
    this.loop = loop;
    this.metrics = metrics;
  }

  int size() {
    return byId.size();
  }

  boolean isFull() {
    return byId.size() >= PENDING_MAX || bytes >= BYTES_MAX;
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  @Nullable Pending get(Hash id) {
    return byId.get(id);
  }

  /** Whether some pending deployment has already paid for sending this program. */
  boolean hasProgram(Hash program) {
    return sponsors.containsKey(program);
  }

  /** Takes a deployment in. It is proposed once it has been {@link #queue queued}. */
  void add(Pending pending) {
    pending.admittedMicros = loop.nowMicros();
    byId.put(pending.id(), pending);
    bytes += pending.sizeBytes();
  }

  /** Notes that a deployment has been let in at a price that covers its program's bytes. */
  void sponsor(Pending pending) {
    sponsors.putIfAbsent(pending.program.hash(), pending.id());
  }

  void queue(Pending pending) {
    carriers.remove(pending.program.hash(), pending.id());
    waiting.add(pending.byHash.payer(), pending.sizeBytes(), pending);
  }

  void defer(Pending pending, long untilHeight) {
    carriers.remove(pending.program.hash(), pending.id());
    deferred.add(new Deferred(pending, untilHeight));
  }

  void queueDeferred(long height) {
    while (!deferred.isEmpty() && deferred.element().untilHeight() <= height) {
      Pending pending = deferred.remove().pending();
      if (holds(pending)) {
        queue(pending);
      }
    }
  }

  void remove(Pending pending) {
    if (byId.remove(pending.id(), pending)) {
      Hash program = pending.program.hash();
      sponsors.remove(program, pending.id());
      carriers.remove(program, pending.id());
      bytes -= pending.sizeBytes();
    }
  }

  void removeIf(Predicate<Pending> isGone) {
    byId.values().stream().filter(isGone).toList().forEach(this::remove);
  }

  /** The waiting deployments that fit, in their fair order. */
  Proposal propose(int bytesMax, Predicate<Hash> ledgerHasProgram) {
    Proposal proposal = new Proposal(new ArrayList<>(), new ArrayList<>());
    int room = bytesMax - Payload.OVERHEAD_BYTES_MAX;
    while (!waiting.isEmpty() && proposal.entries().size() < Payload.ENTRIES_MAX) {
      Pending next = waiting.peek();
      Optional<Pending.Form> form = holds(next) ? formOf(next, ledgerHasProgram) : Optional.empty();
      if (form.isEmpty()) {
        remove(waiting.take());
        continue;
      }
      room -= form.get().bytes().length() + Payload.OVERHEAD_BYTES_MAX;
      if (room < 0) {
        break;
      }
      noteProposed(waiting.take(), form.get().entry());
      proposal.encoded().add(form.get().bytes().array());
      proposal.entries().add(form.get().entry());
    }
    return proposal;
  }

  private Optional<Pending.Form> formOf(Pending pending, Predicate<Hash> ledgerHasProgram) {
    Hash program = pending.program.hash();
    return carriers.containsKey(program) || ledgerHasProgram.test(program)
        ? Optional.of(pending.withoutProgram())
        : pending.withProgram();
  }

  private void noteProposed(Pending pending, Entry entry) {
    if (entry.attached() != null) {
      carriers.put(pending.program.hash(), pending.id());
    }
    if (pending.proposals++ == 0) {
      pending.proposedMicros = loop.nowMicros();
      metrics.time(Stage.MEMPOOL, pending.proposedMicros - pending.admittedMicros);
    }
  }

  boolean holds(Pending pending) {
    return pending.equals(byId.get(pending.id()));
  }
}

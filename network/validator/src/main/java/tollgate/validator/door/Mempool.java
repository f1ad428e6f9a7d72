package tollgate.validator.door;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.host.Loop;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.execution.Entry;
import tollgate.validator.execution.Payload;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.metrics.Stage;
import tollgate.validator.pace.FairQueue;

/**
 * The admitted deployments, from the door until their first receipt. One leaves only by being
 * judged, or with a word to its senders.
 */
final class Mempool {
  static final int PENDING_MAX = 16_384;
  static final long BYTES_MAX = 16 << 20;

  private static final Unavailable TOO_LARGE_TO_CARRY =
      new Unavailable(
          Unavailable.Reason.PROGRAM_NEEDED,
          "the ledger does not keep its program, and the two are too large to travel together");

  /** A payload, and the entries that a check of it would yield. */
  record Proposal(List<byte[]> encoded, List<Entry> entries) {}

  /** A deployment that waits to see whether another lane's copy of it is judged, or for room. */
  private record Deferred(Pending pending, long untilHeight) {}

  /** A deployment on its way with its program's bytes, and those that wait to carry them next. */
  private record Carrier(Hash id, List<Pending> next) {}

  private final Loop loop;
  private final Metrics metrics;
  private final BiConsumer<Hash, Unavailable> onWithdrawn;
  private final Map<Hash, Pending> byId = new LinkedHashMap<>();
  private final FairQueue<Hash, Pending> waiting = new FairQueue<>(Long.MAX_VALUE);
  private final Queue<Deferred> deferred = new ArrayDeque<>();

  /** For each new program, the pending deployment that has paid for sending it. */
  private final Map<Hash, Hash> sponsors = new HashMap<>();

  /** A program's bytes are in one block at a time, however many deployments need them. */
  private final Map<Hash, Carrier> carriers = new HashMap<>();

  private long bytes;

  Mempool(Loop loop, Metrics metrics, BiConsumer<Hash, Unavailable> onWithdrawn) {
    this.onWithdrawn = onWithdrawn;
    this.loop = loop;
    this.metrics = metrics;
  }

  int size() {
    return byId.size();
  }

  boolean isFull() {
    return byId.size() >= PENDING_MAX || bytes >= BYTES_MAX;
  }

  long waitingBytes() {
    return waiting.cost();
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
  void add(Pending pending, long nowMicros) {
    pending.admittedMicros = nowMicros;
    pending.isHeld = true;
    byId.put(pending.id(), pending);
    bytes += pending.sizeBytes();
  }

  /** Notes that a deployment has been let in at a price that covers its program's bytes. */
  void sponsor(Pending pending) {
    sponsors.putIfAbsent(pending.program.hash(), pending.id());
  }

  void queue(Pending pending) {
    waiting.add(pending.byHash.payer(), pending.sizeBytes(), pending);
  }

  /** For when no cut will hold the blocks that are under way. */
  void queueProposedAgain() {
    for (Pending pending : select(it -> it.isInBlock)) {
      pending.isInBlock = false;
      queue(pending);
      onLanded(pending);
    }
  }

  void forgetQueue() {
    while (!waiting.isEmpty()) {
      waiting.take();
    }
  }

  void defer(Pending pending, long untilHeight) {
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

  /** A cut has held this deployment, so the program that it may have carried has arrived. */
  void onLanded(Pending pending) {
    Carrier carrier = carriers.get(pending.program.hash());
    if (carrier != null && carrier.id().equals(pending.id())) {
      carriers.remove(pending.program.hash());
      carrier.next().forEach(this::queue);
    }
  }

  /** Takes out one that has a receipt, or that the ledger knows. */
  void removeJudged(Pending pending) {
    if (pending.isHeld) {
      pending.isHeld = false;
      byId.remove(pending.id());
      sponsors.remove(pending.program.hash(), pending.id());
      onLanded(pending);
      bytes -= pending.sizeBytes();
    }
  }

  void withdraw(Pending pending, Unavailable why) {
    if (holds(pending)) {
      removeJudged(pending);
      onWithdrawn.accept(pending.id(), why);
    }
  }

  List<Pending> select(Predicate<Pending> isWanted) {
    return byId.values().stream().filter(isWanted).toList();
  }

  /**
   * The waiting deployments that fit, in their fair order.
   *
   * <p>One goes without its program if another has set out with it, since the ledger will most
   * likely keep it. If the ledger does not, the second try shares a block with the bytes.
   */
  Proposal propose(int bytesMax, Predicate<Hash> ledgerHasProgram) {
    Proposal proposal = new Proposal(new ArrayList<>(), new ArrayList<>());
    Set<Hash> attached = new HashSet<>();
    long nowMicros = loop.nowMicros();
    int room = bytesMax - Payload.OVERHEAD_BYTES_MAX;
    while (!waiting.isEmpty() && proposal.entries().size() < Payload.ENTRIES_MAX) {
      Pending next = waiting.peek();
      Hash program = next.program.hash();
      Carrier carrier = carriers.get(program);
      boolean isAtHand = attached.contains(program) || ledgerHasProgram.test(program);
      if (!holds(next)) {
        waiting.take();
        continue;
      }
      if (!isAtHand && carrier != null && next.needsProgram) {
        carrier.next().add(waiting.take());
        continue;
      }
      Optional<Pending.Form> form =
          isAtHand || carrier != null ? Optional.of(next.withoutProgram()) : next.withProgram();
      if (form.isEmpty()) {
        withdraw(waiting.take(), TOO_LARGE_TO_CARRY);
        continue;
      }
      room -= form.get().bytes().length() + Payload.OVERHEAD_BYTES_MAX;
      if (room < 0) {
        break;
      }
      if (form.get().entry().attached() != null) {
        attached.add(program);
        carriers.put(program, new Carrier(next.id(), new ArrayList<>(0)));
      }
      noteProposed(waiting.take(), nowMicros);
      proposal.encoded().add(form.get().bytes().array());
      proposal.entries().add(form.get().entry());
    }
    return proposal;
  }

  private void noteProposed(Pending pending, long nowMicros) {
    pending.isInBlock = true;
    if (pending.proposals++ == 0) {
      pending.proposedMicros = nowMicros;
      metrics.time(Stage.MEMPOOL, pending.proposedMicros - pending.admittedMicros);
    }
  }

  boolean holds(Pending pending) {
    return pending.isHeld;
  }
}

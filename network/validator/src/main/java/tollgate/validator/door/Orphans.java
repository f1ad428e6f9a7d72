package tollgate.validator.door;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.host.Loop;
import tollgate.protocol.Deployment;
import tollgate.protocol.Packed;
import tollgate.state.Dropped;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.execution.CheckedBlock;
import tollgate.validator.execution.Executed;
import tollgate.validator.execution.Executor;

/**
 * Keeps what final cuts crowded out of other lanes, and sends it to our own door if no lane brings
 * it again. So it outlives the validator that proposed it. From rules 8 on the ledger queues those,
 * and only entries that came without their program are left to this.
 */
final class Orphans {
  /** Any lane may use half of this. The other half is shared out, so that no liar takes all. */
  private static final long BYTES_MAX = 8 << 20;

  private static final long OVERHEAD_BYTES = 160;

  private static final long PROGRAM_BYTES_MAX = 2 << 20;

  /** Its own lane gets so long, and so many cuts. */
  private static final long WAIT_MICROS = 5_000_000;

  private static final int WAIT_CUTS = 2 * Lane.DEFERRED_CUTS;

  /** Lanes then take turns, from a place that its id gives, so that few make a copy. */
  private static final long TURN_MICROS = 500_000;

  private static final long SWEEP_MICROS = 200_000;
  private static final int SENT_PER_SWEEP_MAX = 256;

  private static final class Orphan {
    final Hash id;
    final int lane;
    final byte[] bytes;
    final long untilMs;
    final long keptMicros;
    long dueMicros;
    long dueHeight;
    long turnMicros;

    Orphan(Packed entries, int index, int lane, long keptMicros) {
      this.id = entries.id(index);
      this.lane = lane;
      this.bytes = entries.encoding(index);
      this.untilMs = entries.untilMs(index);
      this.keptMicros = keptMicros;
    }

    Deployment deployment() {
      return Decoder.whole(bytes, Deployment::decode);
    }
  }

  private final Loop loop;
  private final Executor executor;
  private final SequencedMap<Hash, Orphan> kept = new LinkedHashMap<>();
  private final Map<Integer, Long> bytesByLane = new HashMap<>();

  /** The latest that cuts carried and the ledger did not keep. A lane sends each only once. */
  private final SequencedMap<Hash, Bytes> programs = new LinkedHashMap<>();

  private long programBytes;
  private long bytes;
  private long nextSweepMicros = Long.MIN_VALUE;

  Orphans(Loop loop, Executor executor) {
    this.loop = loop;
    this.executor = executor;
  }

  void onExecuted(Executed cut, Lane.Place place) {
    cut.blocks().forEach(block -> block.programs().forEach(this::keepProgram));
    Set<Hash> crowdedOut =
        cut.applied().dropped().stream()
            .filter(this::mayRunLater)
            .map(it -> it.entry().id())
            .collect(Collectors.toSet());
    if (!crowdedOut.isEmpty() && place.isMember()) {
      for (CheckedBlock block : cut.blocks()) {
        for (int i = 0; block.lane() != place.self() && i < block.count(); i++) {
          if (crowdedOut.contains(block.entries().id(i))) {
            keep(block.entries(), i, block.lane(), cut.height(), place);
          }
        }
      }
    }
    if (!kept.isEmpty()) {
      cut.applied().receipts().forEach(it -> forget(it.id()));
    }
  }

  /** The door takes each as it would a client's retry. */
  void sendDue(Door door, int lanes) {
    long nowMicros = loop.nowMicros();
    if (kept.isEmpty() || nowMicros < nextSweepMicros) {
      return;
    }
    nextSweepMicros = nowMicros + SWEEP_MICROS;
    List<Orphan> due = new ArrayList<>();
    for (Orphan orphan : List.copyOf(kept.values())) {
      if (orphan.untilMs < executor.executedTimeMs()
          || nowMicros - orphan.keptMicros > Lane.PENDING_MICROS_MAX) {
        forget(orphan.id);
      } else if (executor.executedHeight() < orphan.dueHeight) {
        orphan.dueMicros = Math.max(orphan.dueMicros, nowMicros + orphan.turnMicros);
      } else if (due.size() < SENT_PER_SWEEP_MAX && orphan.dueMicros <= nowMicros) {
        orphan.dueMicros = nowMicros + lanes * TURN_MICROS;
        kept.putLast(orphan.id, orphan);
        due.add(orphan);
      }
    }
    if (!due.isEmpty()) {
      // Waiting for an import is free, so lanes would hand such a call round for its whole window.
      executor.ask(
          ledger ->
              due.stream().filter(it -> !Inspection.awaitsImport(ledger, it.deployment())).toList(),
          ready -> ready.orElse(List.of()).forEach(it -> send(it, door)));
    }
  }

  /** Each lane counts as a connection of its own, so that a liar's junk spoils only its record. */
  private void send(Orphan orphan, Door door) {
    Deployment deployment = orphan.deployment();
    Bytes program = programs.get(deployment.programHash());
    if (program != null && !isInLedger(deployment.programHash())) {
      deployment = deployment.withProgram(program);
    }
    door.submit(
        Long.MIN_VALUE + orphan.lane,
        List.of(Arrival.of(deployment.toBytes(), /* isRetry= */ true)),
        Optional.empty(),
        _ ->
            admission -> {
              if (!mayNeedSendingAgain(admission)) {
                forget(orphan.id);
              }
            });
  }

  /** One that was just admitted may yet lose its room. */
  private static boolean mayNeedSendingAgain(Admission admission) {
    return switch (admission) {
      case Admission.Admitted(_, boolean isNew) -> isNew;
      case Admission.NotAdmitted(Unavailable why) ->
          why.reason() != Unavailable.Reason.SHORT_OF_FUNDS;
      case Admission.Rejected _, Admission.Expired _, Admission.Unknown _ -> false;
    };
  }

  private boolean mayRunLater(Dropped dropped) {
    return dropped.reason() == Dropped.Reason.CROWDED_OUT
        || (dropped.reason() == Dropped.Reason.UNKNOWN_PROGRAM
            && programs.containsKey(dropped.entry().deployment().programHash()));
  }

  private void keepProgram(Hash hash, Bytes code) {
    if (isInLedger(hash)) {
      return;
    }
    if (programs.putLast(hash, code) == null) {
      programBytes += code.length() + OVERHEAD_BYTES;
    }
    while (programBytes > PROGRAM_BYTES_MAX) {
      programBytes -= programs.pollFirstEntry().getValue().length() + OVERHEAD_BYTES;
    }
  }

  private boolean isInLedger(Hash program) {
    return executor.ledger().flatMap(it -> it.program(program)).isPresent();
  }

  private void keep(Packed entries, int index, int lane, long height, Lane.Place place) {
    Orphan orphan = kept.get(entries.id(index));
    if (orphan == null) {
      long size = entries.bytes(index) + OVERHEAD_BYTES;
      boolean isInShare =
          bytesByLane.getOrDefault(lane, 0L) + size <= BYTES_MAX / 2 / place.lanes();
      if (bytes + size > (isInShare ? BYTES_MAX : BYTES_MAX / 2)) {
        return;
      }
      orphan = new Orphan(entries, index, lane, loop.nowMicros());
      kept.put(orphan.id, orphan);
      count(orphan, 1);
    }
    orphan.turnMicros = TURN_MICROS * Math.floorMod(orphan.id.w0() + place.self(), place.lanes());
    orphan.dueMicros = loop.nowMicros() + WAIT_MICROS + orphan.turnMicros;
    orphan.dueHeight = height + WAIT_CUTS;
  }

  private void forget(Hash id) {
    Orphan orphan = kept.remove(id);
    if (orphan != null) {
      count(orphan, -1);
    }
  }

  private void count(Orphan orphan, long sign) {
    long size = sign * (orphan.bytes.length + OVERHEAD_BYTES);
    bytes += size;
    bytesByLane.merge(orphan.lane, size, Long::sum);
  }
}

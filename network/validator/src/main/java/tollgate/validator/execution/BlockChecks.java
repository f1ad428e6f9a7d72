package tollgate.validator.execution;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.Recent;
import tollgate.consensus.Block;
import tollgate.crypto.Committee;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.metrics.Stage;
import tollgate.validator.rules.SwitchCertificate;

/**
 * Checks blocks from their arrival, so that a cut finds them done. Final blocks go first. A block
 * that the {@link Rota} gives to others waits for their endorsements.
 */
public final class BlockChecks {
  private static final int BATCH_BYTES = 32 << 10;
  private static final int OWN_ENTRIES_MAX = 2048;

  /** A block's check, begun or not. */
  static final class Check {
    private final Block block;
    private final long arrivedMicros;
    private boolean isFinal;
    private boolean isEndorsed;
    private @Nullable CheckedBlock result;

    private Check(Block block, long arrivedMicros) {
      this.block = block;
      this.arrivedMicros = arrivedMicros;
    }

    @Nullable CheckedBlock result() {
      return result;
    }

    private Hash payload() {
      return block.id().hash();
    }
  }

  /** Our place in the committee, and the rate from which it shares out signatures. */
  public record Seat(Committee committee, int self, int busyPerSecond) {}

  private final Loop loop;
  private final Committee committee;
  private final Verdicts verdicts;
  private final Metrics metrics;
  private final LongSupplier executedTimeMs;
  private final Consumer<CheckedBlock> onChecked;
  private final Endorsers endorsers;
  private final Rota rota;
  private final Map<Block, Check> notYetFinal = new HashMap<>();
  private final Map<Hash, Check> leftToOthers = new LinkedHashMap<>();
  private final SequencedSet<Check> urgent = new LinkedHashSet<>();
  private final SequencedSet<Check> early = new LinkedHashSet<>();
  private final Recent<Hash, List<Entry>> own = new Recent<>(OWN_ENTRIES_MAX, List::size);
  private boolean isChecking;

  public BlockChecks(
      Host host,
      Seat seat,
      Verdicts verdicts,
      Metrics metrics,
      LongSupplier executedTimeMs,
      Consumer<CheckedBlock> onChecked) {
    this.loop = host.loop();
    this.committee = seat.committee();
    this.verdicts = verdicts;
    this.metrics = metrics;
    this.executedTimeMs = executedTimeMs;
    this.onChecked = onChecked;
    this.endorsers = new Endorsers(seat.committee());
    this.rota = new Rota(host, seat, endorsers);
  }

  /** Spares a second check of a payload whose entries our own door has checked. */
  public void vouchFor(byte[] payload, List<Entry> entries) {
    own.put(Hash.of(payload), entries);
  }

  public void onBlock(Block block) {
    Check check = new Check(block, loop.nowMicros());
    notYetFinal.put(block, check);
    List<Entry> vouched = own.remove(check.payload());
    if (vouched != null) {
      settle(check, new CheckedBlock(block.lane(), vouched, 0));
    } else if (rota.isOurs(block)
        || endorsers.areEnoughFor(check.payload())
        || leftToOthers.putIfAbsent(check.payload(), check) != null) {
      early.add(check);
      checkNext();
    }
  }

  public void onDropped(Block block) {
    Check check = notYetFinal.remove(block);
    early.remove(check);
    leftToOthers.remove(block.id().hash(), check);
  }

  /** Takes a peer's frame of the kind {@link Endorsement#KIND}. */
  public void onEndorsement(int peer, byte[] frame) {
    if (!rota.isInUse()) {
      return;
    }
    Endorsement endorsement;
    try {
      endorsement = Decoder.whole(frame, Endorsement::decode);
    } catch (MalformedException _) {
      return;
    }
    rota.onHeard(peer);
    for (Hash payload : endorsement.payloads()) {
      endorsers.add(peer, payload);
      if (endorsers.areEnoughFor(payload)) {
        takeUp(payload);
      }
    }
    checkNext();
  }

  /** The checks of a final cut's blocks. */
  List<Check> onFinal(List<Block> blocks) {
    List<Check> checks = new ArrayList<>(blocks.size());
    for (Block block : blocks) {
      Check known = notYetFinal.remove(block);
      Check check = known == null ? new Check(block, loop.nowMicros()) : known;
      check.isFinal = true;
      if (known == null || early.remove(check)) {
        urgent.add(check);
      }
      checks.add(check);
    }
    checkNext();
    return checks;
  }

  /** Forgets the checks of final cuts that will never be run. */
  void abandon(List<Check> checks) {
    for (Check check : checks) {
      leftToOthers.remove(check.payload(), check);
      urgent.remove(check);
    }
  }

  /** Whether any block waits for endorsements. */
  boolean isWaitingForOthers() {
    return !leftToOthers.isEmpty();
  }

  /** Verifies here whichever of these still wait, and stands in for those who kept them waiting. */
  void stopWaitingFor(List<Check> checks) {
    List<Check> overdue =
        checks.stream().filter(check -> leftToOthers.remove(check.payload(), check)).toList();
    if (overdue.isEmpty()) {
      return;
    }
    metrics.count(Count.ENDORSEMENTS_OVERDUE, overdue.size());
    urgent.addAll(overdue);
    // Passing someone over changes the rota, so a second block would blame the wrong ones.
    rota.onOverdue(overdue.getFirst().block);
    for (Check check : List.copyOf(leftToOthers.values())) {
      if (rota.isOurs(check.block)) {
        takeUp(check.payload());
      }
    }
    checkNext();
  }

  private void takeUp(Hash payload) {
    Check check = leftToOthers.remove(payload);
    if (check != null) {
      (check.isFinal ? urgent : early).add(check);
    }
  }

  private void checkNext() {
    SequencedSet<Check> queue = urgent.isEmpty() ? early : urgent;
    if (isChecking || queue.isEmpty()) {
      return;
    }
    List<Check> batch = new ArrayList<>();
    for (int bytes = 0; bytes < BATCH_BYTES && !queue.isEmpty(); ) {
      Check check = queue.removeFirst();
      check.isEndorsed = endorsers.areEnoughFor(check.payload());
      batch.add(check);
      bytes += check.block.payload().length;
    }
    isChecking = true;
    long pastMs = executedTimeMs.getAsLong();
    loop.work(
        Loop.Worker.CHECK,
        () -> batch.stream().map(check -> perform(check, pastMs)).toList(),
        results -> finish(batch, results));
  }

  private CheckedBlock perform(Check check, long pastMs) {
    if (SwitchCertificate.isPayload(check.block.payload())) {
      return checkCertificate(check.block, pastMs);
    }
    return check.isEndorsed ? verdicts.checkEndorsed(check.block) : verdicts.check(check.block);
  }

  private CheckedBlock checkCertificate(Block block, long pastMs) {
    // A liar could otherwise have us verify an old one again and again, and never be held back.
    if (SwitchCertificate.hasExpired(block.payload(), pastMs)) {
      return new CheckedBlock(block.lane(), List.of(), 0);
    }
    SwitchCertificate valid = SwitchCertificate.check(block.payload(), committee).orElse(null);
    return new CheckedBlock(block.lane(), List.of(), valid == null ? 1 : 0, valid);
  }

  private void finish(List<Check> batch, List<CheckedBlock> results) {
    isChecking = false;
    checkNext();
    for (int i = 0; i < batch.size(); i++) {
      settle(batch.get(i), results.get(i));
      metrics.time(Stage.BLOCK_CHECK, loop.nowMicros() - batch.get(i).arrivedMicros);
    }
    results.forEach(onChecked);
  }

  private void settle(Check check, CheckedBlock result) {
    check.result = result;
    rota.count(result.entries().size());
    if (check.isEndorsed) {
      metrics.count(Count.ENDORSED_ENTRIES, result.entries().size());
    } else if (result.invalidEntries() == 0) {
      rota.endorse(check.block);
    }
  }
}

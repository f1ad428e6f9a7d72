package tollgate.validator.execution;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.Recent;
import tollgate.codec.Workers;
import tollgate.consensus.Application.Prospect;
import tollgate.consensus.Block;
import tollgate.crypto.Committee;
import tollgate.crypto.Signatures;
import tollgate.host.Loop;
import tollgate.protocol.ApprovedChange;
import tollgate.protocol.Handover;
import tollgate.protocol.Lineup;
import tollgate.protocol.Packed;
import tollgate.state.CheckedCut;
import tollgate.state.Ledger;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.metrics.Stage;
import tollgate.validator.rules.SwitchCertificate;

/** Checks blocks from their arrival, so that a cut finds them done. Final blocks go first. */
public final class BlockChecks {
  private static final int BATCH_BYTES = 128 << 10;
  private static final int OWN_ENTRIES_MAX = Payload.ENTRIES_MAX;

  // A block that is not final waits this long for others, unless there are enough to fill the
  // vectors' lanes eight times. See journal/key-tables.md.
  private static final long GATHER_MICROS = 10_000;
  private static final int GATHER_BLOCKS = 8 * Signatures.GROUP;
  private static final int GATHER_BYTES = 20 << 10;

  /** A block's check, begun or not. */
  static final class Check {
    private final Block block;
    private final long arrivedMicros;
    private @Nullable CheckedBlock result;

    private Check(Block block, long arrivedMicros) {
      this.block = block;
      this.arrivedMicros = arrivedMicros;
    }

    private void end(CheckedBlock found) {
      result = found;
      BlockCosts.onChecked(block, found);
    }

    @Nullable CheckedBlock result() {
      return result;
    }
  }

  private record Signers(Committee committee, List<Handover> handovers) {}

  private final Loop loop;
  private final Verdicts verdicts;
  private final Metrics metrics;
  private final LongSupplier executedTimeMs;
  private final Consumer<CheckedBlock> onChecked;
  private final Map<Block, Check> notYetFinal = new HashMap<>();
  private final SequencedSet<Check> urgent = new LinkedHashSet<>();
  private final SequencedSet<Check> early = new LinkedHashSet<>();
  private final Recent<Hash, List<Entry>> own = new Recent<>(OWN_ENTRIES_MAX, List::size);
  private Signers signers;
  private long earlyBytes;
  private boolean isChecking;
  private boolean isGathering;
  private boolean isHeld;

  public BlockChecks(
      Loop loop,
      Committee committee,
      List<Handover> handovers,
      Verdicts verdicts,
      Metrics metrics,
      LongSupplier executedTimeMs,
      Consumer<CheckedBlock> onChecked) {
    this.loop = loop;
    this.signers = new Signers(committee, handovers);
    this.verdicts = verdicts;
    this.metrics = metrics;
    this.executedTimeMs = executedTimeMs;
    this.onChecked = onChecked;
  }

  /** Forgets every block, and takes those of a later committee. */
  public void moveTo(Committee later, List<Handover> handovers) {
    signers = new Signers(later, handovers);
    notYetFinal.clear();
    urgent.clear();
    early.clear();
    earlyBytes = 0;
  }

  /** Spares a second check of a payload whose entries our own door has checked. */
  public void vouchFor(byte[] payload, List<Entry> entries) {
    own.put(Hash.of(payload), entries);
  }

  /** Entries that name one of this ledger's programs get their bounds as they are checked. */
  public void useProgramsOf(Optional<Ledger> ledger) {
    verdicts.findProgramsWith(hash -> ledger.flatMap(it -> it.program(hash)));
  }

  public void onBlock(Block block) {
    Check check = new Check(block, loop.nowMicros());
    notYetFinal.put(block, check);
    List<Entry> vouched = own.remove(block.id().hash());
    if (vouched != null) {
      check.end(CheckedBlock.of(block.lane(), Payload.in(block.payload()), vouched, 0));
    } else {
      early.add(check);
      earlyBytes += block.payload().length;
      checkSoon();
    }
  }

  /** Whether it has the form of a change of committee, and has not been found false. */
  public boolean mayBeChange(Block block) {
    if (!ApprovedChange.isPayload(block.payload())) {
      return false;
    }
    Check check = notYetFinal.get(block);
    return check == null || check.result == null || check.result.isChange();
  }

  /** A change of committee is sound only if it is true, and counts under these rules. */
  public Prospect prospectOf(Block block, int rules) {
    if (!ApprovedChange.isPayload(block.payload())) {
      return Prospect.SOUND;
    }
    Check check = notYetFinal.get(block);
    if (check == null) {
      onBlock(block);
    }
    if (check == null || check.result == null) {
      return Prospect.UNCHECKED;
    }
    return check.result.nextUnder(rules).isPresent() ? Prospect.SOUND : Prospect.MISLEADING;
  }

  public long costOf(Block block) {
    return BlockCosts.of(block);
  }

  public void onDropped(Block block) {
    Check check = notYetFinal.remove(block);
    if (check != null) {
      removeEarly(check);
    }
  }

  private boolean removeEarly(Check check) {
    boolean wasThere = check.result == null && early.remove(check);
    earlyBytes -= wasThere ? check.block.payload().length : 0;
    return wasThere;
  }

  /** The checks of a final cut's blocks. */
  List<Check> onFinal(List<Block> blocks) {
    List<Check> checks = new ArrayList<>(blocks.size());
    for (Block block : blocks) {
      Check known = notYetFinal.remove(block);
      Check check = known == null ? new Check(block, loop.nowMicros()) : known;
      if (known == null || removeEarly(check)) {
        urgent.add(check);
      }
      checks.add(check);
    }
    checkSoon();
    return checks;
  }

  /** Decodes the entries of a cut that is about to run. Any thread may. */
  List<CheckedCut.Lane> unpack(FinalBlocks blocks, Workers workers) {
    return blocks.unpack(verdicts, workers);
  }

  /** Forgets the checks of final cuts that will never be run. */
  void abandon(List<Check> checks) {
    checks.forEach(urgent::remove);
  }

  /** While it is held, no check begins. */
  void setHeld(boolean now) {
    isHeld = now;
    checkSoon();
  }

  /** Waits for the rest of the bundle, since signatures cost less together. */
  private void checkSoon() {
    if (isChecking || isHeld) {
      return;
    }
    if (isDue()) {
      isChecking = true;
      loop.after(0, this::checkNext);
    } else if (!isGathering && !early.isEmpty()) {
      isGathering = true;
      loop.after(gatherMicrosLeft(), this::endGathering);
    }
  }

  private void endGathering() {
    isGathering = false;
    checkSoon();
  }

  private boolean isDue() {
    return !urgent.isEmpty()
        || early.size() >= GATHER_BLOCKS
        || earlyBytes >= GATHER_BYTES
        || (!early.isEmpty() && gatherMicrosLeft() == 0);
  }

  private long gatherMicrosLeft() {
    return Math.max(0, early.getFirst().arrivedMicros + GATHER_MICROS - loop.nowMicros());
  }

  private void checkNext() {
    boolean isEarly = urgent.isEmpty();
    SequencedSet<Check> queue = isEarly ? early : urgent;
    isChecking = isDue() && !isHeld;
    if (!isChecking) {
      checkSoon();
      return;
    }
    List<Check> batch = new ArrayList<>();
    List<Block> blocks = new ArrayList<>();
    for (int bytes = 0; bytes < BATCH_BYTES && !queue.isEmpty(); ) {
      Check check = queue.removeFirst();
      batch.add(check);
      blocks.add(check.block);
      bytes += check.block.payload().length;
      earlyBytes -= isEarly ? check.block.payload().length : 0;
    }
    long pastMs = executedTimeMs.getAsLong();
    Signers asked = signers;
    loop.work(
        Loop.Worker.CHECK,
        () -> perform(blocks, asked, pastMs),
        results -> {
          checkNext();
          if (asked.committee().equals(signers.committee())) {
            finish(batch, results);
          }
        });
  }

  private List<CheckedBlock> perform(List<Block> blocks, Signers signers, long pastMs) {
    List<Block> ofEntries = new ArrayList<>(blocks);
    if (!ofEntries.removeIf(BlockChecks::isCertificate)) {
      return verdicts.checkBlocks(blocks, loop.assistants());
    }
    Iterator<CheckedBlock> others = verdicts.checkBlocks(ofEntries, loop.assistants()).iterator();
    return blocks.stream()
        .map(it -> isCertificate(it) ? checkCertificate(it, signers, pastMs) : others.next())
        .toList();
  }

  private static boolean isCertificate(Block block) {
    return SwitchCertificate.isPayload(block.payload())
        || ApprovedChange.isPayload(block.payload());
  }

  private static CheckedBlock checkCertificate(Block block, Signers signers, long pastMs) {
    if (ApprovedChange.isPayload(block.payload())) {
      return checkChange(block, signers);
    }
    // A liar could otherwise have us verify an old one again and again, and never be held back.
    if (SwitchCertificate.hasExpired(block.payload(), pastMs)) {
      return new CheckedBlock(block.lane(), Packed.NONE, 0);
    }
    return SwitchCertificate.check(block.payload(), signers.committee())
        .map(valid -> new CheckedBlock(block.lane(), valid))
        .orElseGet(() -> new CheckedBlock(block.lane(), Packed.NONE, 1));
  }

  private static CheckedBlock checkChange(Block block, Signers signers) {
    try {
      ApprovedChange change = ApprovedChange.fromPayload(block.payload());
      Lineup next = change.verified(signers.committee(), signers.handovers());
      return new CheckedBlock(block.lane(), new CheckedBlock.Change(next, change.rulesMin()));
    } catch (MalformedException _) {
      return new CheckedBlock(block.lane(), Packed.NONE, 1);
    }
  }

  private void finish(List<Check> batch, List<CheckedBlock> results) {
    long nowMicros = loop.nowMicros();
    for (int i = 0; i < batch.size(); i++) {
      batch.get(i).end(results.get(i));
      metrics.time(Stage.BLOCK_CHECK, nowMicros - batch.get(i).arrivedMicros);
    }
    results.forEach(onChecked);
  }
}

package tollgate.validator.execution;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.consensus.Block;
import tollgate.host.Loop;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.metrics.Stage;
import tollgate.validator.pace.Recent;

/** Checks blocks from their arrival, so that a cut finds them done. Final blocks go first. */
public final class BlockChecks {
  private static final int BATCH_BYTES = 32 << 10;
  private static final int OWN_ENTRIES_MAX = 2048;

  /** A block's check, begun or not. */
  static final class Check {
    private final Block block;
    private final long arrivedMicros;
    private boolean isBegun;
    private @Nullable CheckedBlock result;

    private Check(Block block, long arrivedMicros) {
      this.block = block;
      this.arrivedMicros = arrivedMicros;
    }

    @Nullable CheckedBlock result() {
      return result;
    }
  }

  private final Loop loop;
  private final Verdicts verdicts;
  private final Metrics metrics;
  private final Consumer<CheckedBlock> onChecked;
  private final Map<Block, Check> notYetFinal = new HashMap<>();
  private final SequencedSet<Check> urgent = new LinkedHashSet<>();
  private final SequencedSet<Check> early = new LinkedHashSet<>();
  private final Recent<Hash, List<Entry>> own = new Recent<>(OWN_ENTRIES_MAX, List::size);
  private boolean isChecking;

  public BlockChecks(
      Loop loop, Verdicts verdicts, Metrics metrics, Consumer<CheckedBlock> onChecked) {
    this.loop = loop;
    this.verdicts = verdicts;
    this.metrics = metrics;
    this.onChecked = onChecked;
  }

  /** Spares a second check of a payload whose entries our own door has checked. */
  public void vouchFor(byte[] payload, List<Entry> entries) {
    own.put(Hash.of(payload), entries);
  }

  public void onBlock(Block block) {
    Check check = new Check(block, loop.nowMicros());
    notYetFinal.put(block, check);
    List<Entry> vouched = own.remove(block.id().hash());
    if (vouched == null) {
      early.add(check);
      checkNext();
    } else {
      check.isBegun = true;
      check.result = new CheckedBlock(block.lane(), vouched, 0);
    }
  }

  public void onDropped(Block block) {
    early.remove(notYetFinal.remove(block));
  }

  Check onFinal(Block block) {
    Check known = notYetFinal.remove(block);
    Check check = known == null ? new Check(block, loop.nowMicros()) : known;
    if (!check.isBegun) {
      early.remove(check);
      urgent.add(check);
    }
    return check;
  }

  void checkNext() {
    SequencedSet<Check> queue = urgent.isEmpty() ? early : urgent;
    if (isChecking || queue.isEmpty()) {
      return;
    }
    List<Check> batch = new ArrayList<>();
    for (int bytes = 0; bytes < BATCH_BYTES && !queue.isEmpty(); ) {
      Check check = queue.removeFirst();
      check.isBegun = true;
      batch.add(check);
      bytes += check.block.payload().length;
    }
    isChecking = true;
    loop.work(
        Loop.Worker.CHECK,
        () -> batch.stream().map(check -> verdicts.check(check.block)).toList(),
        results -> finish(batch, results));
  }

  private void finish(List<Check> batch, List<CheckedBlock> results) {
    isChecking = false;
    checkNext();
    for (int i = 0; i < batch.size(); i++) {
      batch.get(i).result = results.get(i);
      metrics.time(Stage.BLOCK_CHECK, loop.nowMicros() - batch.get(i).arrivedMicros);
    }
    results.forEach(onChecked);
  }
}

package tollgate.bench.ledger;

import static tollgate.bench.Stopwatch.msSince;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.Workers;
import tollgate.load.plan.Plan;
import tollgate.protocol.Genesis;
import tollgate.protocol.Receipt;
import tollgate.state.Applied;
import tollgate.state.CheckedCut;
import tollgate.state.Ledger;
import tollgate.state.LedgerView;
import tollgate.state.Restorer;
import tollgate.state.Rulebook;

/** One run of a plan through a ledger. Its first third is a warm-up. */
public final class LedgerBench {

  private final Ledger ledger;
  private final Workers workers;
  private final double genesisMs;

  private final List<Double> cutMs = new ArrayList<>();
  private final Map<String, Integer> outcomes = new TreeMap<>();
  private long deployments;
  private long reductions;
  private long keptBytesMax;

  /**
   * What was measured.
   *
   * @param outcomes the timed cuts' receipts by status, their faults by code, and their dropped
   *     entries by reason
   * @param keptBytesMax the most memory that programs kept, as it counts against their ceiling
   */
  public record Report(
      long deploymentsPerSecond,
      long deployments,
      long reductions,
      double cutP50Ms,
      double cutP99Ms,
      Map<String, Integer> outcomes,
      double genesisMs,
      long treeBytes,
      long keptBytesMax,
      Snapshot snapshot,
      Hash stateHash) {}

  public record Snapshot(int chunks, long bytes, double writeMs, double restoreMs) {}

  private LedgerBench(Plan plan, Workers workers) {
    this.workers = workers;
    long start = System.nanoTime();
    ledger = Ledger.create(Genesis.forDevelopment(plan.population().purses().count()));
    genesisMs = msSince(start);
  }

  public static Report run(Plan plan, Workers workers, Consumer<String> progress) {
    progress.accept("making the genesis");
    LedgerBench bench = new LedgerBench(plan, workers);
    FreightCuts cuts = new FreightCuts(plan);
    int seconds = plan.schedule().seconds();
    for (int second = 0; second < seconds; second++) {
      if (second % 10 == 0) {
        progress.accept("second " + second + " of " + seconds);
      }
      for (CheckedCut cut : cuts.nextSecond()) {
        bench.apply(cut, second >= seconds / 3);
      }
    }
    return bench.report();
  }

  private void apply(CheckedCut cut, boolean isTimed) {
    long start = System.nanoTime();
    Applied applied = ledger.apply(cut, workers);

    if (isTimed) {
      cutMs.add(msSince(start));
      keptBytesMax = Math.max(keptBytesMax, ledger.keptBytes());
      cut.lanes().forEach(lane -> deployments += lane.entries().size());
      for (Receipt receipt : applied.receipts()) {
        count(receipt.status());
        receipt.effects().faults().forEach(fault -> outcomes.merge(fault.code(), 1, Integer::sum));
        reductions += receipt.movements().burnt();
      }
      applied.dropped().forEach(dropped -> count(dropped.reason()));
    }
  }

  private Report report() {
    double totalMs = cutMs.stream().mapToDouble(Double::doubleValue).sum();
    Collections.sort(cutMs);
    return new Report(
        Math.round(1000 * deployments / totalMs),
        deployments,
        reductions,
        cutMs.get(cutMs.size() / 2),
        cutMs.get(cutMs.size() * 99 / 100),
        outcomes,
        genesisMs,
        ledger.sizes().treeBytes(),
        keptBytesMax,
        snapshot(ledger.view()),
        ledger.checkpoint().stateRoot());
  }

  private Snapshot snapshot(LedgerView view) {
    long start = System.nanoTime();
    List<byte[]> chunks = IntStream.range(0, view.chunkCount()).mapToObj(view::chunk).toList();
    double writeMs = msSince(start);
    start = System.nanoTime();
    Restorer restorer = Restorer.begin(view.checkpoint(), view.manifest());
    IntStream.range(0, chunks.size()).forEach(i -> restorer.add(i, chunks.get(i)));
    Ledger restored = restorer.finish(Rulebook.CURRENT);
    double restoreMs = msSince(start);
    Invariant.check(restored.census().equals(ledger.census()), "a snapshot restores the terms");
    return new Snapshot(
        chunks.size(), chunks.stream().mapToLong(chunk -> chunk.length).sum(), writeMs, restoreMs);
  }

  private void count(Enum<?> outcome) {
    outcomes.merge(outcome.name().toLowerCase(Locale.ROOT), 1, Integer::sum);
  }
}

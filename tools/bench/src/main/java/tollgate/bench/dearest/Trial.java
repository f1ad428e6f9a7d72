package tollgate.bench.dearest;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Deployment;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Receipt;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Proof;
import tollgate.prover.Prover;
import tollgate.state.Applied;
import tollgate.state.CheckedCut;
import tollgate.state.Ledger;

/** Runs a specimen on a testbed, in cuts so far apart that each has all the work it can have. */
public final class Trial {
  private static final int WAVES = 3;
  private static final long TIMED_MS = (WAVES + 1) * Testbed.CUT_MS;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /**
   * What some cuts took. Time is the calling thread's CPU time.
   *
   * @param ticks the work that the meter counted
   * @param taken the entries that were not left for a later cut
   */
  public record Bill(
      long tokens,
      long ticks,
      long nanos,
      long allocatedBytes,
      long receiptBytes,
      long taken,
      boolean leavesWork) {
    static final Bill NONE = new Bill(0, 0, 0, 0, 0, 0, false);

    Bill plus(Bill other) {
      return new Bill(
          tokens + other.tokens,
          ticks + other.ticks,
          nanos + other.nanos,
          allocatedBytes + other.allocatedBytes,
          receiptBytes + other.receiptBytes,
          taken + other.taken,
          other.leavesWork);
    }
  }

  private final Testbed testbed;
  private final Specimen specimen;
  private final Data operand;
  private final List<VerifiedProgram> programs = new ArrayList<>();

  private CheckedCut.@Nullable Entry service;

  private Trial(Testbed testbed, Specimen specimen) {
    this.testbed = testbed;
    this.specimen = specimen;
    this.operand = specimen.operand().ofWeight(specimen.operandBytes());
  }

  /** Each cut's bill, or none if the specimen does not prove or is too large to send. */
  public static List<Bill> run(Testbed testbed, Specimen specimen, int cutsMax) {
    Trial trial = new Trial(testbed, specimen);
    return trial.prove() ? trial.run(cutsMax) : List.of();
  }

  private boolean prove() {
    if (specimen.callsService() && !proveService()) {
      return false;
    }
    Imports imports =
        specimen.callsService()
            ? Imports.fromSources(_ -> specimen.serviceSource())
            : Imports.NONE.orLookup(_ -> Optional.of(Testbed.contractType()));
    Options options =
        Options.DEFAULT.withImports(imports).allowingFaults().acceptingTolls().withoutSource();
    for (int n = 0; n < Math.min(specimen.programs(), specimen.deployments()); n++) {
      if (!(Prover.prove(specimen.source(n), options) instanceof Proof proof)
          || !fits(proof.program())) {
        return false;
      }
      programs.add(proof.program());
    }
    return true;
  }

  private boolean proveService() {
    if (Prover.prove(specimen.serviceSource(), Options.DEFAULT.allowingFaults().withoutSource())
        instanceof Proof proof) {
      Data end = new Data.Int(testbed.startMs() + TIMED_MS + Testbed.CUT_MS);
      Data heir = new Data.Blob(Bytes.wrap(Testbed.addressOf(0).toBytes()));
      Intent intent = Testbed.intent(proof.program(), 0, 0).arguments(List.of(end, heir)).build();
      service = Testbed.entry(intent, proof.program(), 0);
    }
    return service != null;
  }

  private List<Bill> run(int cutsMax) {
    Ledger ledger = testbed.fresh();
    if (service != null) {
      ledger.apply(Testbed.next(ledger, List.of(service)));
    }
    List<Bill> bills = new ArrayList<>();
    boolean isBusy = true;
    for (int wave = 1; wave <= cutsMax && isBusy; wave++) {
      CheckedCut cut = Testbed.next(ledger, wave <= WAVES ? entries(wave) : List.of());
      ledger = testbed.prepared(ledger);
      bills.add(billFor(cut, ledger));
      isBusy = wave < WAVES || bills.getLast().leavesWork() || ledger.nextTimerMs().isPresent();
    }
    return bills;
  }

  static Bill billFor(CheckedCut cut, Ledger ledger) {
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
    long nanos = THREADS.getCurrentThreadCpuTime();
    Applied applied = ledger.apply(cut);
    nanos = THREADS.getCurrentThreadCpuTime() - nanos;
    allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - allocatedBytes;
    long tokens = 0;
    long receiptBytes = 0;
    for (Receipt receipt : applied.receipts()) {
      tokens += receipt.movements().burnt();
      receiptBytes += receipt.toBytes().length;
    }
    int taken = cut.entryCount() - applied.dropped().size();
    return new Bill(
        tokens,
        applied.workTicks(),
        nanos,
        allocatedBytes,
        receiptBytes,
        taken,
        applied.hasCarriedWork());
  }

  private boolean fits(VerifiedProgram program) {
    Deployment bare = Deployment.unsigned(intent(program, 0, 1));
    int signatureBytes = 128;
    return bare.toBytes().length + program.bytes().length + signatureBytes < Deployment.BYTES_MAX;
  }

  /** One deployment from each of so many payers. Past some megabytes, more would be dropped. */
  private List<CheckedCut.Entry> entries(int wave) {
    int count = Math.min(specimen.deployments(), (8 << 20) / specimen.operandBytes());
    return IntStream.range(0, count)
        .parallel()
        .mapToObj(
            payer -> {
              VerifiedProgram program = programs.get(payer % programs.size());
              return Testbed.entry(intent(program, payer, wave), program, payer);
            })
        .toList();
  }

  /** No two of a wave's deployments call one contract, while there are enough. */
  private Intent intent(VerifiedProgram program, int payer, int wave) {
    int imports = program.program().header().imports().size();
    int firstContract = (wave * specimen.deployments() + payer) * imports;
    String tag = imports > 0 ? testbed.tagOf(firstContract) : "wave " + wave;
    Intent.Builder intent = Testbed.intent(program, payer, wave);
    if (service != null) {
      intent.purse(intent.build().purses().getFirst());
      intent.importing(new Import(Testbed.addressOf(0), "dear", service.authorized().id()));
    }
    for (int i = 0; service == null && i < imports; i++) {
      intent.importing(testbed.contract(tag, firstContract + i));
    }
    Data payee = new Data.Blob(Bytes.wrap(Testbed.addressOf(Testbed.PAYERS - 1 - payer).toBytes()));
    Data turns = new Data.Int(specimen.turns());
    Data when = new Data.Int(testbed.startMs() + TIMED_MS);
    return intent.arguments(List.of(operand, turns, when, new Data.Text(tag), payee)).build();
  }
}

package tollgate.bench.dearest;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.crypto.SigningKey;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Amount;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Genesis;
import tollgate.protocol.Intent;
import tollgate.protocol.Purse;
import tollgate.protocol.Receipt;
import tollgate.protocol.Window;
import tollgate.prover.Options;
import tollgate.prover.Proof;
import tollgate.prover.Prover;
import tollgate.state.Applied;
import tollgate.state.Cut;
import tollgate.state.Ledger;

/**
 * Runs a specimen on a fresh ledger, in cuts so far apart that each has all the work it can have.
 */
public final class Trial {
  private static final long CUT_MS = 100;
  private static final int WAVES = 3;
  private static final long TIMED_MS = (WAVES + 1) * CUT_MS;
  private static final long BALANCE = 1L << 49;
  private static final Domain DOMAIN = new Domain(Hash.ZERO, 0);
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final List<SigningKey> KEYS =
      IntStream.range(0, Specimen.DEPLOYMENTS_MAX).mapToObj(DevelopmentPurses::key).toList();
  private static final Genesis GENESIS =
      Genesis.of(
          KEYS.stream()
              .map(key -> new Amount(Purse.of(key.publicKey()).address(), BALANCE))
              .toList());

  /**
   * What some cuts took. Time is the calling thread's CPU time.
   *
   * @param ticks the work that the meter counted
   */
  public record Bill(long tokens, long ticks, long nanos, long allocatedBytes, long receiptBytes) {
    static final Bill NONE = new Bill(0, 0, 0, 0, 0);

    Bill plus(Bill other) {
      return new Bill(
          tokens + other.tokens,
          ticks + other.ticks,
          nanos + other.nanos,
          allocatedBytes + other.allocatedBytes,
          receiptBytes + other.receiptBytes);
    }
  }

  private Trial() {}

  /** Each cut's bill, or none if the specimen does not prove or is too large to send. */
  public static List<Bill> run(Specimen specimen, int cutsMax) {
    List<VerifiedProgram> programs = new ArrayList<>();
    Data operand = specimen.operand().ofWeight(specimen.operandBytes());
    List<Data> arguments = List.of(operand, new Data.Int(specimen.turns()), new Data.Int(TIMED_MS));
    for (int variant = 0;
        variant < Math.min(specimen.programs(), specimen.deployments());
        variant++) {
      Optional<VerifiedProgram> program = prove(specimen.source(variant));
      if (program.isEmpty() || !fits(program.get(), arguments)) {
        return List.of();
      }
      programs.add(program.get());
    }
    Ledger ledger = Ledger.create(GENESIS);
    List<Bill> bills = new ArrayList<>();
    boolean isBusy = true;
    for (int height = 1; height <= cutsMax && isBusy; height++) {
      List<Cut.Entry> entries =
          height <= WAVES ? entries(specimen, programs, arguments, height) : List.of();
      Cut cut = new Cut(height, Hash.ZERO, height * CUT_MS, List.of(new Cut.Lane(0, entries)));
      long allocated = THREADS.getCurrentThreadAllocatedBytes();
      long nanos = THREADS.getCurrentThreadCpuTime();
      Applied applied = ledger.apply(cut);
      nanos = THREADS.getCurrentThreadCpuTime() - nanos;
      allocated = THREADS.getCurrentThreadAllocatedBytes() - allocated;
      bills.add(bill(applied, nanos, allocated));
      isBusy = height < WAVES || applied.hasCarriedWork() || ledger.nextTimerMs().isPresent();
    }
    return bills;
  }

  private static Bill bill(Applied applied, long nanos, long allocatedBytes) {
    long tokens = 0;
    long receiptBytes = 0;
    for (Receipt receipt : applied.receipts()) {
      tokens += receipt.movements().burnt();
      receiptBytes += receipt.toBytes().length;
    }
    return new Bill(tokens, applied.workTicks(), nanos, allocatedBytes, receiptBytes);
  }

  private static Optional<VerifiedProgram> prove(String source) {
    return Prover.prove(source, Options.DEFAULT.allowingFaults().withoutSource())
            instanceof Proof proof
        ? Optional.of(proof.program())
        : Optional.empty();
  }

  private static boolean fits(VerifiedProgram program, List<Data> arguments) {
    Deployment bare = Deployment.unsigned(intent(program, arguments, 0, 0));
    int signatureBytes = 128;
    return bare.toBytes().length + program.bytes().length + signatureBytes < Deployment.BYTES_MAX;
  }

  /**
   * One deployment from each of so many payers. Past some megabytes, more would only be dropped.
   */
  private static List<Cut.Entry> entries(
      Specimen specimen, List<VerifiedProgram> programs, List<Data> arguments, int wave) {
    int count = Math.min(specimen.deployments(), (8 << 20) / specimen.operandBytes());
    return IntStream.range(0, count)
        .parallel()
        .mapToObj(
            user -> {
              VerifiedProgram program = programs.get(user % programs.size());
              Deployment deployment =
                  Deployment.unsigned(intent(program, arguments, user, wave))
                      .withProgram(Bytes.wrap(program.bytes()))
                      .signedBy(KEYS.get(user));
              return new Cut.Entry(Authorized.check(deployment, DOMAIN).orThrow(), program);
            })
        .toList();
  }

  private static Intent intent(VerifiedProgram program, List<Data> arguments, int user, int nonce) {
    return Intent.builder(
            DOMAIN, program.hash(), Window.starting(0, Window.BRIEF_MS_MAX / 2), nonce)
        .arguments(arguments)
        .signer(KEYS.get(user).publicKey())
        .purse(Purse.of(KEYS.get(user).publicKey()))
        .build();
  }
}

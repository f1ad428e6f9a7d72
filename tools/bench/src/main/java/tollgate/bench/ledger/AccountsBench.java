package tollgate.bench.ledger;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.Workers;
import tollgate.crypto.SigningKey;
import tollgate.load.plan.Plan;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Genesis;
import tollgate.protocol.Intent;
import tollgate.protocol.Owners;
import tollgate.protocol.Purse;
import tollgate.protocol.Window;
import tollgate.state.CheckedCut;
import tollgate.state.Ledger;

/**
 * What others' accounts cost those who have none. Three ledgers take each cut in turn, so that a
 * busy machine slows all alike. In one of them, some strangers have replaced their keys.
 */
public final class AccountsBench {
  private static final int CHANGES_PER_CUT = 500;
  private static final ThreadMXBean CLOCK = ManagementFactory.getThreadMXBean();

  /**
   * Each is a median over the seconds, of a ledger's processor time, on the calling thread, to that
   * of the first.
   *
   * @param controlPercent for a second ledger with no accounts, which shows the noise
   */
  public record Report(double extraPercent, double controlPercent) {}

  private AccountsBench() {}

  /** The changes go into the first third, which is a warm-up. */
  public static Report run(Plan plan, int accounts, Workers workers) {
    List<Ledger> ledgers =
        Stream.generate(
                () -> Ledger.create(Genesis.forDevelopment(plan.population().purses().count())))
            .limit(3)
            .toList();
    FreightCuts cuts = new FreightCuts(plan);
    int seconds = plan.schedule().seconds();
    List<long[]> timed = new ArrayList<>();
    int changed = 0;
    for (int second = 0; second < seconds; second++) {
      long[] nanos = new long[ledgers.size()];
      boolean isWarm = second >= seconds / 3 && changed == accounts;
      for (CheckedCut cut : cuts.nextSecond()) {
        int until = Math.min(accounts, changed + CHANGES_PER_CUT);
        CheckedCut withChanges = withChanges(cut, changed, until);
        changed = until;
        for (int turn = 0; turn < nanos.length; turn++) {
          int at = (int) ((cut.height() + turn) % nanos.length);
          long start = CLOCK.getCurrentThreadCpuTime();
          ledgers.get(at).apply(at == 1 ? withChanges : cut, workers);
          nanos[at] += CLOCK.getCurrentThreadCpuTime() - start;
        }
      }
      if (isWarm) {
        timed.add(nanos);
      }
    }
    Invariant.check(
        ledgers
                .get(1)
                .proveOwners(Purse.of(stranger(accounts - 1).publicKey()).address())
                .owners()
                .isPresent()
            && !timed.isEmpty(),
        "the run is long enough for all the changes");
    return new Report(medianPercent(timed, 1), medianPercent(timed, 2));
  }

  private static double medianPercent(List<long[]> timed, int ledger) {
    return timed.stream()
        .mapToDouble(it -> 100.0 * (it[ledger] - it[0]) / it[0])
        .sorted()
        .toArray()[timed.size() / 2];
  }

  private static CheckedCut withChanges(CheckedCut cut, int from, int until) {
    List<CheckedCut.Lane> lanes = new ArrayList<>(cut.lanes());
    if (from < until) {
      lanes.add(
          new CheckedCut.Lane(
              FreightCuts.LANES,
              IntStream.range(from, until)
                  .parallel()
                  .mapToObj(it -> change(it, cut.timeMs()))
                  .toList()));
    }
    return new CheckedCut(cut.height(), cut.hash(), cut.timeMs(), lanes);
  }

  private static SigningKey stranger(int number) {
    return new SigningKey(Hash.ofText("stranger " + number).toBytes());
  }

  private static CheckedCut.Entry change(int number, long timeMs) {
    SigningKey first = stranger(number);
    SigningKey sponsor = DevelopmentPurses.key(number % 100);
    Intent intent =
        Intent.builder(
                FreightCuts.NETWORK, EmptyBlock.PROGRAM.hash(), Window.starting(timeMs, 30_000), 0)
            .signer(first.publicKey())
            .signer(sponsor.publicKey())
            .purse(Purse.of(sponsor.publicKey()))
            .build()
            .changingTo(
                Owners.first(first.publicKey()).replacedBy(1, List.of(sponsor.publicKey())));
    Deployment signed =
        Deployment.unsigned(intent)
            .withProgram(Bytes.wrap(EmptyBlock.PROGRAM.bytes()))
            .fundedBy(first)
            .fundedBy(sponsor);
    return new CheckedCut.Entry(
        Authorized.check(signed, FreightCuts.NETWORK).orThrow(), EmptyBlock.PROGRAM);
  }
}

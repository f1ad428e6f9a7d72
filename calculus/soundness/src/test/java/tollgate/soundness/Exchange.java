package tollgate.soundness;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Accepted;
import tollgate.machine.Budget;
import tollgate.machine.Deposit;
import tollgate.machine.Machine;
import tollgate.machine.Notice;
import tollgate.machine.Outcome;
import tollgate.machine.Progress;
import tollgate.machine.Publication;
import tollgate.machine.state.RecordSource;
import tollgate.machine.value.Fault;

/**
 * The real machine with the least of a ledger around it. After every cut it throws {@link Unsound}
 * if a hand ran dry, the supply changed, or the tokens spent differ from the reductions.
 */
public final class Exchange {
  private static final int CUTS_MAX = 100_000;

  public final List<Progress> progress = new ArrayList<>();

  private final Budget budget;
  private final Map<Hash, byte[]> records = new TreeMap<>();
  private final Map<Hash, Long> gains = new HashMap<>();
  private final Map<String, Hash> publishers = new HashMap<>();
  private final List<Accepted> accepted = new ArrayList<>();
  private Machine machine;
  private Hash pairings = Hash.ZERO;
  private long reductions;
  private int deployments;
  private long height;
  private long timeMs;

  public Exchange(Budget budget) {
    this.budget = budget;
    machine =
        new Machine(budget, Tariff.DEVELOPMENT, RecordSource.of(records), Machine.CACHE_BYTES);
  }

  /** Runs a scenario with slices, an order and cuts that the schedule picks. */
  static Exchange run(Scenario scenario, long schedule, boolean restarts) {
    Random random = new Random(new Random(schedule).nextLong());
    int slice = random.nextInt(1, 30);
    Exchange exchange =
        new Exchange(
            schedule == 0 ? Budget.DEFAULT : new Budget(slice, slice, 0, slice, 1, CUTS_MAX));
    List<Program> rest = new ArrayList<>(scenario.programs());
    for (int i = 0; !rest.isEmpty(); i++) {
      Program program = rest.remove(i == 0 ? 0 : random.nextInt(rest.size()));
      if (exchange.canImport(program.header())) {
        VerifiedProgram verified = Checker.check(ProgramCodec.encode(program)).orThrow();
        exchange.submit("user " + i, verified, scenario.arguments());
      }
      for (int cuts = i == 0 ? 1 : random.nextInt(3); cuts > 0; cuts--) {
        exchange.cut(random.nextInt(2000));
        if (restarts) {
          exchange.restart();
        }
      }
    }
    exchange.finish();
    return exchange;
  }

  static Hash address(String user) {
    return Hash.ofText(user);
  }

  Machine machine() {
    return machine;
  }

  /** Debits a deployment for the next cut. Its user pays for everything, and signs alone. */
  public Hash submit(String user, VerifiedProgram program, List<Data> arguments) {
    Header header = program.program().header();
    List<Hash> purses = header.purses().stream().map(_ -> address(user)).toList();
    Instance instance = program.instantiate(arguments, purses).instanceOrThrow();
    instance.demand().forEach(claim -> gains.merge(claim.purse(), -claim.amount(), Long::sum));
    instance.labels().forEach(label -> publishers.put(label, address(user)));
    List<Publication> imports =
        header.imports().stream().map(each -> published(each.name())).toList();
    Hash id = Hash.ofText("deployment " + deployments++);
    accepted.add(new Accepted(id, instance, imports, List.of(address(user)), Deposit.NONE));
    return id;
  }

  public void cut(long elapsedMs) {
    timeMs += elapsedMs;
    Outcome outcome = machine.run(++height, timeMs, List.copyOf(accepted), _ -> Long.MAX_VALUE / 2);
    accepted.clear();
    pairings = outcome.pairings();
    outcome.changes().forEach(change -> records.compute(change.key(), (_, _) -> change.value()));
    for (Progress each : outcome.progress()) {
      progress.add(each);
      reductions += each.reductions();
      each.credits().forEach(credit -> gains.merge(credit.purse(), credit.amount(), Long::sum));
      expect(
          each.notices().stream().noneMatch(n -> n.reason() == Fault.Reason.RAN_DRY),
          "a hand ran dry");
    }
    Outcome.Totals totals = outcome.totals();
    long lost = -gains.values().stream().mapToLong(Long::longValue).sum();
    expect(totals.held() == machine.census().held(), "the tokens held are miscounted");
    expect(lost == totals.held() + totals.spent(), "the supply changed");
    expect(
        totals.spent() == reductions && totals.reductions() == reductions,
        "spent is not reductions");
  }

  /** Runs cuts until nothing is carried, and then until no timer is left. */
  void finish() {
    for (int cuts = 0;
        cuts == 0 || machine.carried() > 0 || machine.nextTimerMs().isPresent();
        cuts++) {
      expect(cuts < CUTS_MAX, "the run does not end");
      long dueMs =
          machine.carried() > 0 || cuts == 0 ? timeMs : machine.nextTimerMs().orElseThrow();
      cut(Math.max(0, dueMs - timeMs));
    }
  }

  void restart() {
    machine = new Machine(budget, Tariff.DEVELOPMENT, RecordSource.of(records), 0);
  }

  /** What a user's purse has gained, which is negative for one that has only paid. */
  public long gain(String user) {
    return gains.getOrDefault(address(user), 0L);
  }

  public List<String> output() {
    return progress.stream().flatMap(each -> each.output().stream()).toList();
  }

  public List<Notice> notices() {
    return progress.stream().flatMap(each -> each.notices().stream()).toList();
  }

  Hash pairings() {
    return pairings;
  }

  private boolean canImport(Header header) {
    return header.imports().stream()
        .allMatch(each -> machine.published(publishers.get(each.name()), each.name()).isPresent());
  }

  private Publication published(String label) {
    return machine.published(publishers.get(label), label).orElseThrow();
  }

  private static void expect(boolean holds, String otherwise) {
    if (!holds) {
      throw new Unsound(otherwise);
    }
  }
}

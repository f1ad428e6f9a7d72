package tollgate.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Steps;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.value.Fault;

/** Generated programs keep the promises. {@code -Dtollgate.seeds=N} searches further. */
class GeneratedTest {
  private static final int SEEDS = Integer.getInteger("tollgate.seeds", 1000);
  private static final int SCHEDULES = 4;
  private static final int MUTANTS = 60;

  @Test
  void noScheduleOfTheReferenceOrTheMachineBreaksAPromise() {
    assertThat(countSeeds(GeneratedTest::runsLong)).isGreaterThan(SEEDS / 50);
  }

  @Test
  void whereNothingRacesTheMachineTakesTheReferencesStepsAndPrintsTheSame() {
    assertThat(countSeeds(GeneratedTest::agrees)).isGreaterThan(SEEDS / 20);
  }

  @Test
  void restartsChangeNothing() {
    assertThat(countSeeds(GeneratedTest::survivesRestarts)).isGreaterThan(SEEDS / 2);
  }

  @Test
  void aMutatedProgramOrProofIsRefusedOrStillSafe() {
    assertThat(countSeeds(GeneratedTest::runsMutants)).isGreaterThan(SEEDS / 2);
  }

  /** Checks each seed's scenario, and counts those for which the check did something. */
  private static long countSeeds(Predicate<Scenario> check) {
    return LongStream.range(0, SEEDS).parallel().filter(seed -> checkSeed(seed, check)).count();
  }

  private static boolean checkSeed(long seed, Predicate<Scenario> check) {
    try {
      return Fitter.fit(seed, new Judge()).filter(check).isPresent();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
  }

  private static boolean runsLong(Scenario scenario) {
    long spentMax = 0;
    for (int schedule = 0; schedule < SCHEDULES; schedule++) {
      spentMax = Math.max(spentMax, Reference.run(scenario, schedule).spent);
      Exchange.run(scenario, schedule, false);
    }
    return spentMax > 60;
  }

  private static boolean agrees(Scenario scenario) {
    Reference reference = Reference.run(scenario, 0);
    Exchange exchange = Exchange.run(scenario, 0, false);
    // The reference lets a message wait on a published name, where the machine turns it away.
    if (!reference.isDeterminate
        || exchange.notices().stream().anyMatch(n -> n.reason() == Fault.Reason.NO_CONTRACT)) {
      return false;
    }
    long argumentBytes = scenario.arguments().stream().mapToLong(Data::weightBytes).sum();
    long unwrapping =
        scenario.programs().stream()
            .mapToLong(program -> Steps.unwrap(ProgramCodec.encode(program).length + argumentBytes))
            .sum();
    assertThat(exchange.machine().totals().spent()).isEqualTo(reference.spent + unwrapping);
    assertThat(exchange.output()).hasSameSizeAs(reference.output);
    assertThat(exchange.output().stream().filter(line -> line.matches("-?\\d+")).map(Long::valueOf))
        .containsExactlyInAnyOrderElementsOf(
            reference.output.stream()
                .filter(Long.class::isInstance)
                .map(Long.class::cast)
                .toList());
    return true;
  }

  private static boolean survivesRestarts(Scenario scenario) {
    Exchange steady = Exchange.run(scenario, 1, false);
    Exchange restarted = Exchange.run(scenario, 1, true);
    assertThat(restarted.progress).isEqualTo(steady.progress);
    assertThat(restarted.pairings()).isEqualTo(steady.pairings());
    return true;
  }

  /** Changes a byte of a program. Its header stays, since the other programs rely on it. */
  private static boolean runsMutants(Scenario scenario) {
    Random random = new Random(ProgramCodec.encode(scenario.programs().getFirst()).length);
    boolean ranAny = false;
    for (int i = 0; i < MUTANTS; i++) {
      List<Program> programs = new ArrayList<>(scenario.programs());
      int victim = random.nextInt(programs.size());
      byte[] bytes = ProgramCodec.encode(programs.get(victim));
      int at = random.nextInt(bytes.length);
      bytes[at] = (byte) (i % 2 == 0 ? bytes[at] - 1 : random.nextInt(40));
      if (Checker.check(bytes) instanceof VerifiedProgram mutant
          && mutant.program().header().equals(programs.get(victim).header())
          && mutant.instantiate(scenario.arguments(), List.of(Hash.ZERO)) instanceof Instance) {
        programs.set(victim, mutant.program());
        Scenario mutated = new Scenario(programs, scenario.arguments());
        Reference.run(mutated, i);
        Exchange.run(mutated, i, false);
        ranAny = true;
      }
    }
    return ranAny;
  }
}

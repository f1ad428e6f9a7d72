package tollgate.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.sim.faults.Fault;
import tollgate.sim.faults.Lie;

/** The quick fixed set. {@code tollgate sim} runs any number more. */
class SimulationTest {
  @Test
  void theFirstSeedsKeepEveryPromiseUnderEveryKindOfFault() {
    List<Scenario> scenarios = LongStream.rangeClosed(1, 20).mapToObj(Scenario::of).toList();
    Set<Fault> drawn = EnumSet.noneOf(Fault.class);
    scenarios.forEach(scenario -> drawn.addAll(scenario.faults()));

    assertThat(drawn).isEqualTo(EnumSet.allOf(Fault.class));
    assertAllPass(scenarios.stream());
  }

  @Test
  void servicesKeepThemAloneBesidePlainContractsAndAcrossTheSwitchOfRules() {
    assertAllPass(
        Stream.of(Traffic.SERVICES, Traffic.BOTH, Traffic.UPGRADE)
            .flatMap(it -> LongStream.of(21, 22).mapToObj(seed -> Scenario.of(seed, 4).with(it))));
  }

  @Test
  void servicesThatCallCollectSendUpgradeAndEndKeepThem() {
    assertAllPass(
        LongStream.rangeClosed(27, 29).mapToObj(it -> Scenario.of(it, 4).with(Traffic.CLUB)));
  }

  @Test
  void followersKeepThemWhileTheyAreHarmedAndLiedTo() {
    assertAllPass(
        LongStream.rangeClosed(23, 26).mapToObj(it -> Scenario.of(it, 4).with(Traffic.FOLLOWERS)));
  }

  @Test
  void eachLieIsSurvivedWhenTheFirstLeaderTellsIt() {
    assertAllPass(Stream.of(Lie.values()).map(SimulationTest::withOneLiar));
  }

  @Test
  void twoThatRestartTogetherAreNotKeptOutByLiarsWhoNeverAnswer() {
    assertAllPass(Stream.of(Scenario.of(1195)));
  }

  @Test
  void aSeedReplaysExactly() {
    Outcome first = Simulation.run(Scenario.of(7, 4));
    assertThat(Simulation.run(Scenario.of(7, 4))).isEqualTo(first);
    assertThat(Simulation.run(Scenario.of(8, 4)).trace()).isNotEqualTo(first.trace());
  }

  private static Scenario withOneLiar(Lie lie) {
    Scenario drawn = Scenario.of(lie.ordinal(), 4);
    return new Scenario(
        drawn.seed(),
        4,
        drawn.hasRegions(),
        drawn.settings(),
        new TreeMap<>(Map.of(0, lie)),
        List.of(Fault.KILL, Fault.PARTITION),
        4_000,
        8,
        10,
        Traffic.PLAIN);
  }

  /** No validator then waits for an operator, so the simulated one does nothing. */
  private static Scenario outwaitingSilence(Scenario it) {
    return new Scenario(
        it.seed(),
        it.size(),
        it.hasRegions(),
        it.settings().outwaitingSilence(),
        it.liars(),
        it.faults(),
        it.faultGapMs(),
        it.seconds(),
        it.rate(),
        it.traffic());
  }

  private static void assertAllPass(Stream<Scenario> scenarios) {
    List<Scenario> both = scenarios.flatMap(it -> Stream.of(it, outwaitingSilence(it))).toList();
    assertThat(both.parallelStream().map(Simulation::run).toList())
        .allSatisfy(
            outcome -> {
              assertThat(outcome.failure())
                  .as(() -> "seed " + outcome.scenario().seed() + ": " + outcome.scenario())
                  .isNull();
              assertThat(outcome.receipts()).isPositive();
            });
  }
}

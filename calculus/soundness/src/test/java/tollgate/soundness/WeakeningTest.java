package tollgate.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.soundness.Judge.Objection;

/** Every rule is needed, and the search that finds nothing against the real checker has teeth. */
class WeakeningTest {
  private static final int SEEDS_MAX = 10_000;
  private static final int SCHEDULES = 3;

  @ParameterizedTest
  @EnumSource(Weakening.class)
  void aWeakerRuleAcceptsAProgramThatBreaksAPromise(Weakening weakening, @TempDir Path scratch)
      throws Exception {
    Function<byte[], Optional<Objection>> weak =
        new EditedKernel(
                "kernel/check/" + weakening.className + ".java",
                weakening.sound,
                weakening.weak,
                scratch)
            .create(Judge.class, "tollgate.kernel.check.");
    Optional<Scenario> broken =
        Exploits.of(weakening)
            .map(program -> List.of(new Scenario(List.of(program), List.of())).stream())
            .orElseGet(
                () ->
                    LongStream.range(0, SEEDS_MAX)
                        .boxed()
                        .flatMap(seed -> Fitter.fit(seed, weak).stream()))
            .filter(WeakeningTest::breaksAPromise)
            .findFirst();

    assertThat(broken).isPresent();
    List<Program> programs = broken.orElseThrow().programs();
    assertThat(programs).allMatch(program -> weak.apply(ProgramCodec.encode(program)).isEmpty());
    assertThat(programs)
        .anyMatch(program -> new Judge().apply(ProgramCodec.encode(program)).isPresent());
  }

  /** The type test is the one rule that the machine applies, so this runs a copy of the machine. */
  @ParameterizedTest
  @CsvSource({
    "toll > offered, false",
    "real.toll().covers(assumed.toll()), true",
    "closure.quote().cost() <= offered, true"
  })
  void aWeakerTypeTestLetsAHandRunDry(String rule, String weak, @TempDir Path scratch)
      throws Exception {
    LongPredicate runsDry =
        new EditedKernel("machine/Prices.java", rule, weak, scratch)
            .create(RunsDry.class, "tollgate.");
    assertThat(LongStream.range(0, SEEDS_MAX).anyMatch(runsDry)).isTrue();
  }

  /** Whether a seed's scenario breaks a promise on the real machine. */
  public static final class RunsDry implements LongPredicate {
    @Override
    public boolean test(long seed) {
      try {
        Fitter.fit(seed, new Judge()).ifPresent(scenario -> Exchange.run(scenario, 0, false));
        return false;
      } catch (Unsound e) {
        return true;
      }
    }
  }

  private static boolean breaksAPromise(Scenario scenario) {
    try {
      LongStream.range(0, SCHEDULES).forEach(schedule -> Reference.run(scenario, schedule));
      return false;
    } catch (Unsound e) {
      return true;
    }
  }
}

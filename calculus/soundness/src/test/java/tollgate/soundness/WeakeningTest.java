package tollgate.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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
    Function<byte[], Optional<Objection>> weak = WeakChecker.with(weakening, scratch);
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

  private static boolean breaksAPromise(Scenario scenario) {
    try {
      LongStream.range(0, SCHEDULES).forEach(schedule -> Reference.run(scenario, schedule));
      return false;
    } catch (Unsound e) {
      return true;
    }
  }
}

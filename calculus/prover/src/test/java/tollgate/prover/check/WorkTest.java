package tollgate.prover.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.prover.draft.Disassembly;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;

class WorkTest {
  private static final String CONTRACT =
      """
      publish c%1$d | contract c%1$d(@m: Stack) = { let @w <- caller() in for (@a, @l, @n, @p <- state) {
        if (a.contains(w)) {
          state!(a.set(w, a.get(w) + count(m)), l ++ [(w, %1$d)], n + 1, join(p, rehome(m, deployer()))) |
          emit((w, n * %1$d / 100))
        } else { state!(a.set(w, 0), l, n, p) } } }""";

  /** Each of the contracts has values that come from each of the others. */
  @Test
  void theChecksOfContractsOnOneStateTakeAtMostCubicWork() {
    assertThat(workFor(12)).isPositive().isLessThan(8 * workFor(6));
  }

  private static long workFor(int contracts) {
    String source =
        "new state, %s in { state!({}, [], 0, ()) | %s }"
            .formatted(each(contracts, "c%d", ", "), each(contracts, CONTRACT, " | "));
    Disassembly parts =
        new Disassembly(Prover.prove(source, Options.DEFAULT.allowingFaults()).orThrow().program());
    Flow flow = Flow.of(parts.draft());
    CallerFaults.check(
        flow, Routes.ofBuilt(flow), Route::builtShape, parts::type, Publishers.JUDGED);
    return flow.termsFollowed;
  }

  private static String each(int count, String format, String separator) {
    return IntStream.range(0, count)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(separator));
  }
}

package tollgate.load.flood;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.hostile.Family;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.Prover;

/** The programs that a flood varies, built once because each takes milliseconds. */
record Armoury(
    List<byte[]> valid, List<byte[]> invalid, VerifiedProgram sleeper, VerifiedProgram waker) {
  private static final String SLEEPER =
      """
      param turns: Nat, depositMax: Nat
      new spin in {
        contract spin(@left) = { if (left > 0) { spin!(left - 1) } } |
        for (<- @"flood/alarm") { spin!(turns) } until now() + 5000 else { Nil }
      }
      """;
  private static final String WAKER = "param depositMax: Nat\n@\"flood/alarm\"!()";

  static Armoury of(FloodPlan plan) {
    return new Armoury(programs(plan, true), programs(plan, false), prove(SLEEPER), prove(WAKER));
  }

  private static List<byte[]> programs(FloodPlan plan, boolean valid) {
    List<Integer> sizes =
        IntStream.iterate(plan.bytesMax(), size -> size >= plan.bytesMin(), size -> size / 2)
            .mapToObj(size -> size - FloodPlan.ENVELOPE_BYTES)
            .toList();
    return Stream.of(Family.values())
        .filter(family -> family.isValid() == valid)
        .parallel()
        .flatMap(
            family ->
                sizes.stream()
                    .map(
                        size ->
                            valid ? family.depositingProgram(size, 0) : family.program(size, 0)))
        .toList();
  }

  private static VerifiedProgram prove(String source) {
    return Prover.prove(source).orThrow().program();
  }
}

package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.kernel.check.VerifiedProgram;

/** Sources that can lose nothing, and that a blunt rule refuses. */
class SoundSourcesTest {
  private static final String BUG = "journal/bugs/valid-rholang-refused.md";
  private static final String SERVICE = "purse owner\nservice \"s\" ends by 9000 to owner { %s }";

  @Test
  void twoSplitsThatATestCovers() {
    String members =
        """
        method buy(pay: Stack) {
          require count(pay) >= 100 else "short"
          each _ in [1, 2] { deposit(pay.split(50) else (), owner) }
        }""";
    assertThat(Prover.prove(SERVICE.formatted(members))).isInstanceOf(Proof.class);
    assertThat(Prover.prove(SERVICE.formatted(members.replace("2]", "2, 3]"))))
        .isInstanceOf(Unproved.class);
  }

  @Test
  @ExpectedToFail(value = BUG, withExceptions = AssertionError.class)
  void aTimersElseWhereTheEndOnlyMovesLater() {
    String members =
        """
        cell wages: Stack = draw(owner, 50)
        private method pay() { deposit(wages.upTo(50), owner) }
        method owe() { pay() at 5000 else pay() }
        method extend() { endAt(max(endsAt(), 8000)) }""";
    assertThat(Prover.prove(SERVICE.formatted(members))).isInstanceOf(Proof.class);
  }

  @Test
  void aStackInAMapPassesAsBytesUnlessACallerCanReplaceIt() {
    assertThat(objectionToAMap("\"n\"")).isEmpty();
    assertThat(objectionToAMap("key")).isPresent();
  }

  private static Optional<Unproved> objectionToAMap(String key) {
    String source =
        """
        new put, take, state in { publish put | publish take | state!({"pot": draw(payer, 500), "n": 0}) |
          contract put(@key: String, @x: Nat) = { for (@all <- state) { state!(all.set(%s, x)) } } |
          contract take() = { if (caller() == deployer()) {
            for (@all <- state) { deposit(all.get("pot"), caller()) | state!(all) } } } }"""
            .formatted(key);
    VerifiedProgram built =
        Prover.prove(source, Options.DEFAULT.allowingFaults()).orThrow().program();
    return Inspection.objectionToBuilt(built, Map.of());
  }

  @Test
  void aTotalBesideItsPot() {
    assertThat(objectionToATotal("state!(N, POT)", "@n, @pot <- state")).isEmpty();
  }

  @Test
  @ExpectedToFail(value = BUG, withExceptions = AssertionError.class)
  void orInAnotherMessage() {
    assertThat(objectionToATotal("total!(N) | state!(POT)", "@n <- total & @pot <- state"))
        .isEmpty();
  }

  /** The total always equals the pot, so it stays within the supply. */
  private static String objectionToATotal(String put, String take) {
    String source =
        """
        new pay, close, total, state in { publish pay | publish close | %1$s |
          contract pay(@m: Stack) = { for (%4$s) { emit(n * 3) | %2$s } } |
          contract close() = { for (%4$s) { %3$s | deposit(pot, caller()) } } }"""
            .formatted(
                put.replace("N", "0").replace("POT", "()"),
                put.replace("N", "n + count(m)").replace("POT", "join(pot, m)"),
                put.replace("N", "n - count(pot)").replace("POT", "()"),
                take);
    VerifiedProgram program = Prover.prove(source).orThrow().program();
    return Inspection.clearance(program, Map.of(), 1L << 50, 0)
        .objection()
        .map(Unproved::message)
        .orElse("");
  }
}

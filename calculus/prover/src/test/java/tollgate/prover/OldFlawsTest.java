package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.compiler.Compilation;
import tollgate.compiler.ServiceCompiler;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Checker;

/** The ledger cannot mend these services of earlier releases, so no client may pay them. */
class OldFlawsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "private method pay() { give(10); pay() at now() + 60_000 from fuel else give(40) }\non start { pay() at now() + 1 from fuel else abort \"dry\" }",
        "private method pay() { give(50) }\nmethod owe() { pay() at 1_500_000 else give(50) }",
        "private method forfeit() { give(50) }\nmethod set(id: Nat) { forfeit() at 1_500_000 else emit(id) }"
      })
  void aTimerWhoseElseAnEarlyEndCanDropFailsTheReview(String members) {
    String source =
        """
        purse owner
        service "s" ends by 2_000_000 to owner {
          cell fuel: Stack = draw(owner, 900)
          cell wages: Stack = draw(owner, 50)
          method close() { endAt(now()) }
          private method give(n: Nat) { emit(n); deposit(wages.upTo(n), owner) }
          %s
        }"""
            .formatted(members);
    var old = ((Compilation.Compiled) ServiceCompiler.compile(source, null)).program();
    var running = Checker.check(ProgramCodec.encode(old.withSource(source))).orThrow();

    assertThat(Inspection.objectionToBuilt(running, Map.of()).map(Unproved::code))
        .contains("dropped-else");
  }

  @Test
  void soDoesATotalThatAStrangerCanDriveUp() {
    String source =
        """
        new pass, state, bell in {
          publish pass | state!(0, draw(payer, 500)) | bell!() at 1500000 |
          contract pass(@m: Stack) = { for (@n, @pot <- state) { state!(n + count(m), pot) } } |
          for (<- bell) { for (@n, @pot <- state) { emit(n * 300 / 10000) | deposit(pot, deployer()) } }
        }""";
    var running = Prover.prove(source, Options.DEFAULT.allowingFaults()).orThrow().program();

    assertThat(Inspection.clearance(running, Map.of(), 1L << 50, 0).objection().map(Unproved::code))
        .contains("caller-can-fault");
  }
}

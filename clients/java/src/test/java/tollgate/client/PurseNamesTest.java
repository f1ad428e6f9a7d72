package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import tollgate.crypto.PublicKey;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Type;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Policy;
import tollgate.protocol.Purse;
import tollgate.prover.Prover;
import tollgate.schema.CallProgram;

class PurseNamesTest {
  private static final VerifiedProgram PROGRAM = Prover.prove("Nil").orThrow().program();
  private static final PublicKey PAYER = DevelopmentPurses.key(0).publicKey();
  private static final PublicKey OTHER = DevelopmentPurses.key(1).publicKey();
  private static final Purse SAVINGS = new Purse(Policy.of(1, List.of(OTHER)), "savings");
  private static final Map<String, Purse> GIVEN = Map.of("payer", Purse.of(PAYER), "a", SAVINGS);

  @Test
  void aPlainNameIsThePurseThatWasGiven() {
    assertThat(resolve("a")).isEqualTo(SAVINGS);
  }

  @Test
  void aJointNameNeedsEveryKey() {
    assertThat(resolve("a (*) payer").policy()).isEqualTo(Policy.of(2, List.of(OTHER, PAYER)));
  }

  @Test
  void aProgramsLockNeverFallsBackOnAnOpenPurse() {
    assertThat(resolve("#P").policy()).isEqualTo(Policy.of(1, List.of(PAYER)).onlyFor(PROGRAM));
    assertThat(resolve("a (*) #P").policy()).isEqualTo(SAVINGS.policy().onlyFor(PROGRAM));
  }

  @Test
  void noPurseIsBoundToAProgramWhoseImportsItsSpenderChooses() {
    VerifiedProgram caller = CallProgram.of(Signature.unnamed(Type.UNIT));
    assertThatThrownBy(() -> PurseNames.resolve("#P", caller, _ -> SAVINGS))
        .hasMessageContaining("has an import");
    assertThatThrownBy(() -> SAVINGS.policy().onlyFor(caller))
        .hasMessageContaining("has an import");
  }

  private static Purse resolve(String name) {
    return PurseNames.resolve(name, PROGRAM, plain -> Objects.requireNonNull(GIVEN.get(plain)));
  }
}

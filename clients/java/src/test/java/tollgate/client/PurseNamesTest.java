package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Policy;
import tollgate.protocol.Purse;

class PurseNamesTest {
  private static final Hash PROGRAM = Hash.ofText("program");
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

  private static Purse resolve(String name) {
    return PurseNames.resolve(name, PROGRAM, plain -> Objects.requireNonNull(GIVEN.get(plain)));
  }
}

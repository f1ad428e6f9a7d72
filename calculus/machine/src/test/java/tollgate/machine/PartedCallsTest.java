package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.kernel.Data;
import tollgate.machine.edition.Edition;

/** As in {@link WholeCallsTest}, for a call that works between its look-up and its entry. */
class PartedCallsTest {
  private static final String CLUB =
      """
      param text: String
      new enrol, work, members in {
        publish enrol |
        contract enrol(@who: Int, @turns: Nat) = {
          members!(who, false) | for (@=who, @isIn: Bool <- members) {
            if (isIn) { for (@=who, _ <- members) { members!(who, true) } } else { work!(who, turns) }
          }
        } |
        contract work(@who: Int, @i: Nat) = {
          if (i > 0) { work!(who, i - 1) } else { @"copies"!(text) | members!(who, true) | emit(who) }
        }
      }""";

  @Test
  void aBonusIsPaidOnceIfTheRehearsalSeesTheEnd() {
    assertThat(bonusesAfter(5)).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/wait-for-room-splits-a-call.md",
      withExceptions = AssertionError.class)
  void andIfItDoesNot() {
    assertThat(bonusesAfter(3_000)).hasSize(1);
  }

  private static List<?> bonusesAfter(int turns) {
    World world = new World(Edition.NEWEST, Budget.DEFAULT, CollectorTest.SCARCE);
    world.deploy("owner", CLUB, new Data.Text("x".repeat(20_000)));
    world.deploy("hog", CollectorTest.HOG, new Data.Text("x".repeat(9_000)));
    world.settle();
    world.takingDeposits();
    for (int call = 0; call < 3; call++) {
      world.deploy("ann", "import enrol\nenrol!(1, %d)".formatted(turns));
      world.cutAt(world.timeMs + 50);
    }
    for (int cuts = 0; cuts < 9_000 && world.machine.carried() > 0; cuts++) {
      world.cutAt(world.timeMs + 1_000);
    }
    return world.history.stream().flatMap(it -> it.events().stream()).toList();
  }
}

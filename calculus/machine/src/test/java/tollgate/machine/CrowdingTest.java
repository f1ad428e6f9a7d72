package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.machine.value.Fault;

/** Failed matches count as work, and are capped. */
class CrowdingTest {
  /** Patterns that no key can tell apart, and that match none of the messages below. */
  private static final String PARK_PICKY =
      """
      param n: Nat
      new loop in {
        contract loop(@i) = { if (i > 0) { for (@[_] <- @"c") { Nil } | loop!(i - 1) } } | loop!(n)
      }
      """;

  private static final String SEND =
      """
      param n: Nat
      new loop in { contract loop(@i) = { if (i > 0) { @"c"!(i) | loop!(i - 1) } } | loop!(n) }
      """;

  /** Each candidate costs its own ticks and one for the pattern. */
  private static final long MISSES_MAX = Arrival.SEARCH_TICKS_MAX / 7;

  @Test
  void aThousandPatternsMeetAThousandMessagesThatMatchNoneOverManyCuts() {
    World world = new World();
    world.deploy("picky", PARK_PICKY, new Data.Int(1_000));
    world.settle();
    Hash sender = world.deploy("sender", SEND, new Data.Int(1_000));

    assertThat(world.settle()).isGreaterThan(10);
    assertThat(world.noticesOf(sender)).isEmpty();
    assertThat(world.machine.census().messages()).isEqualTo(1_000);
    assertThat(world.machine.census().continuations()).isEqualTo(1_000);
  }

  @Test
  void oneActivationsSendsAreSpreadOverCutsToo() {
    World world = new World().restartingAfterEachCut();
    world.deploy("picky", PARK_PICKY, new Data.Int(1_000));
    world.settle();
    world.deploy("sender", "Nil" + " | @\"c\"!(1)".repeat(600));
    assertThat(world.settle()).isGreaterThan(2);
    assertThat(world.machine.census().messages()).isEqualTo(600);
  }

  @Test
  void aMessageIsTurnedAwayOnlyPastTheCap() {
    World world = new World();
    world.deploy("picky", PARK_PICKY, new Data.Int(MISSES_MAX));
    world.settle();
    Hash atTheCap = world.deploy("sender", "@\"c\"!(1)");
    world.settle();
    world.deploy("picky", PARK_PICKY, new Data.Int(1));
    Hash pastIt = world.deploy("sender", "@\"c\"!(2)");
    world.settle();

    assertThat(world.noticesOf(atTheCap)).isEmpty();
    assertThat(world.noticesOf(pastIt))
        .extracting(notice -> List.of(notice.kind(), notice.reason()))
        .containsExactly(List.of(Notice.Kind.BOUNCE, Fault.Reason.CROWDED));
    assertThat(world.machine.census().messages()).isEqualTo(1);
  }

  @Test
  void aReceiveFindsOneOfTenThousandByKeyAndIsDroppedIfItMustLookAtAll() {
    World world = new World();
    world.deploy("sender", SEND, new Data.Int(10_000));
    world.settle();
    Hash keyed =
        world.deploy("a", "new o(`rho:io:stdout`) in { for (@1 <- @\"c\") { o!(\"mine\") } }");
    Hash picky = world.deploy("b", PARK_PICKY, new Data.Int(1));
    world.settle();

    assertThat(world.outputOf(keyed)).containsExactly("\"mine\"");
    assertThat(world.noticesOf(picky)).extracting(Notice::kind).containsExactly(Notice.Kind.DROP);
    assertThat(world.machine.held(World.address("b"))).isZero();
  }
}

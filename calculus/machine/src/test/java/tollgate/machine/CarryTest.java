package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.machine.Progress.Phase;

/** No one blocks the network. */
class CarryTest {
  private static final String HELLO = "new out(`rho:io:stdout`) in { out!(\"hello\") }";

  private static final String COUNT_DOWN =
      """
      param n: Nat
      new out(`rho:io:stdout`), loop in {
        contract loop(@i) = { if (i > 0) { loop!(i - 1) } else { out!("done") } } | loop!(n)
      }
      """;

  @Test
  void aOneTokenWakeOfAMillionStepsIsCarriedAndNothingAborts() {
    World world = new World();
    Hash sleeper =
        world.deploy(
            "sleeper",
            """
            new out(`rho:io:stdout`), loop in {
              contract loop(@i) = { if (i > 0) { loop!(i - 1) } else { out!("done") } } |
              for (<- @"alarm") { loop!(200000) }
            }
            """);
    world.cut();
    Hash waker = world.deploy("waker", "@\"alarm\"!()");
    while (!world.outputOf(waker).contains("\"done\"")) {
      Hash other = world.deploy("other", HELLO);
      Outcome outcome = world.cut();
      assertThat(world.progressOf(other)).extracting(Progress::phase).containsExactly(Phase.DONE);
      assertThat(outcome.progress().stream().mapToLong(Progress::reductions).sum())
          .isLessThan(Budget.DEFAULT.carryWork() + 2L * Budget.DEFAULT.sliceWorkMax());
    }
    List<Progress> woken = world.progressOf(waker);
    assertThat(woken.stream().mapToLong(Progress::reductions).sum()).isGreaterThan(1_000_000);
    assertThat(woken.subList(0, woken.size() - 1)).allMatch(p -> p.phase() == Phase.RUNNING);
    assertThat(woken.getLast().phase()).isEqualTo(Phase.DONE);
    assertThat(woken.getLast().charge().spent()).isLessThan(5);
    assertThat(world.progressOf(sleeper)).filteredOn(each -> each.reductions() > 0).hasSize(1);
  }

  /** With very many junk calls, the vandal's slice ends before its bid has been served. */
  @ParameterizedTest
  @CsvSource({"40, 11", "160, 11", "200, 10"})
  void aBidderCannotHoldAnAuctionsStateHostageWithJunk(int junkCalls, String best) {
    World world = new World();
    world.deploy(
        "seller",
        """
        new out(`rho:io:stdout`), bid, state, restore in {
          publish bid | state!(0) |
          contract bid(@price: Int, taken) = {
            for (@best <- state) { taken!() | restore!(3, best + price) }
          } |
          contract restore(@hops, @best) = {
            if (hops > 0) { restore!(hops - 1, best) } else { out!(best) | state!(best) }
          }
        }
        """);
    world.cut();
    Hash vandal =
        world.deploy(
            "vandal",
            """
            import bid
            new junk, fan in {
              bid!(1, *fan) |
              for (<- @"never") { fan!() } |
              contract junk(@n) = { if (n > 0) { junk!(n - 1) } }
              %s
            }
            """
                .formatted("| junk!(%d)".formatted(200_000 / junkCalls).repeat(junkCalls)));
    Hash honest = world.deploy("honest", "import bid\nnew ack in { bid!(10, *ack) }");
    world.cut();

    assertThat(world.progressOf(vandal).getLast().phase()).isEqualTo(Phase.RUNNING);
    assertThat(world.progressOf(honest).getLast().phase()).isEqualTo(Phase.DONE);
    assertThat(world.outputOf(honest)).containsExactly(best);
    assertThat(world.settle()).isGreaterThan(10);
  }

  @Test
  void longRunsTakeTurns() {
    World world = new World();
    Hash longer = world.deploy("ada", COUNT_DOWN, new Data.Int(100_000));
    Hash shorter = world.deploy("bob", COUNT_DOWN, new Data.Int(10_000));
    world.settle();
    assertThat(world.progressOf(shorter).size()).isLessThan(world.progressOf(longer).size() / 4);
  }

  @Test
  void callersOfACarriedContractAreServedWholeAndInOrder() {
    World world = new World(ScenarioTest.STARVED);
    world.deploy(
        "host",
        """
        new out(`rho:io:stdout`), ticket, next in {
          publish ticket | next!(0) |
          contract ticket() = { for (@n <- next) { out!(n) | next!(n + 1) } }
        }
        """);
    world.settle();
    List<Hash> callers =
        IntStream.range(0, 20)
            .mapToObj(_ -> world.deploy("c", "import ticket\nticket!()"))
            .toList();
    world.settle();
    for (int i = 0; i < callers.size(); i++) {
      assertThat(world.outputOf(callers.get(i))).containsExactly("" + i);
    }
  }

  @Test
  void onlyThoseWhoHaveRunsWaitWhileTheQueueIsOverItsLimit() {
    World world = new World(new Budget(1, 1, 0, 1, 1, 3));
    IntStream.range(0, 3).forEach(_ -> world.deploy("ada", COUNT_DOWN, new Data.Int(3)));
    world.cut();
    assertThat(world.machine.carried()).isEqualTo(3);
    assertThat(world.machine.isBehind(World.address("ada"))).isFalse();
    assertThat(world.machine.heldByRunning(World.address("ada")))
        .isEqualTo(world.machine.census().held());

    world.deploy("ada", COUNT_DOWN, new Data.Int(3));
    world.cut();
    assertThat(world.machine.isBehind(World.address("ada"))).isTrue();
    assertThat(world.machine.isBehind(World.address("bob"))).isFalse();
    world.settle();
    assertThat(world.machine.isBehind(World.address("ada"))).isFalse();
    assertThat(world.machine.heldByRunning(World.address("ada"))).isZero();
  }

  @Test
  void timersPastACutsLimitFireInTheNextInOrder() {
    World world = new World(new Budget(500, 500, 0, 500, 2, 100));
    Hash id =
        world.deploy(
            "ada", "new o(`rho:io:stdout`) in { o!(3) at 52 | o!(1) at 50 | o!(2) at 50 }");
    world.cut();
    assertThat(world.machine.nextTimerMs()).hasValue(50);
    world.cutAt(100);
    assertThat(world.outputOf(id)).containsExactly("1", "2");
    world.cut();
    assertThat(world.outputOf(id)).containsExactly("1", "2", "3");
    assertThat(world.progressOf(id).getLast().phase()).isEqualTo(Phase.LATER);
    assertThat(world.machine.nextTimerMs()).isEmpty();
  }

  @Test
  void oneAuthorsTimersDoNotDelayAnothers() {
    World world = new World();
    world.deploy(
        "flooder",
        """
        new loop in { contract loop(@i) = { if (i > 0) { @"c"!() at 900 | loop!(i - 1) } } | loop!(5000) }
        """);
    Hash honest = world.deploy("honest", "new o(`rho:io:stdout`) in { o!(901) at 901 }");
    world.settle();
    world.cutAt(901);
    assertThat(world.outputOf(honest)).containsExactly("901");
    assertThat(world.machine.census().messages()).isEqualTo(Budget.DEFAULT.timersMax() - 1);
  }

  @Test
  void longRunsEarlierInACutLeaveLaterOnesTheirShare() {
    World world = new World();
    IntStream.range(0, 30).forEach(_ -> world.deploy("hog", COUNT_DOWN, new Data.Int(10_000)));
    Hash modest = world.deploy("modest", COUNT_DOWN, new Data.Int(100));
    world.cut();
    assertThat(world.outputOf(modest)).containsExactly("\"done\"");
  }

  @Test
  void aNameThatEscapesWhileItsRunIsCarriedIsNotALeftover() {
    World world = new World().restartingAfterEachCut();
    world.deploy(
        "ada",
        """
        new out(`rho:io:stdout`), inbox, loop in {
          @"address"!(*inbox) | for (@x <- inbox) { out!(x) } |
          contract loop(@i) = { if (i > 0) { loop!(i - 1) } } | loop!(30000)
        }
        """);
    world.deploy("bob", "for (inbox <- @\"address\") { for (<- @\"later\") { inbox!(7) } }");
    assertThat(world.settle()).isGreaterThan(1);
    Hash cy = world.deploy("cy", "@\"later\"!()");
    world.cut();
    assertThat(world.outputOf(cy)).containsExactly("7");
    assertThat(world.machine.census().isEmpty()).isTrue();
  }
}

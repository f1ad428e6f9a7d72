package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.machine.value.Fault;

/** The ways to lose money that a {@link Scenario} cannot tell: they need a URI, or a crowd. */
class MoneyTest {
  private final World world = new World().restartingAfterEachCut();

  @Test
  void aRegisteredNameIsMeantOnlyWhereItsMakerRegisteredIt() {
    String own =
        outputOf(
                "alice",
                """
                new out(`rho:io:stdout`), insert(`rho:registry:insertArbitrary`), pay, uri in {
                  insert!(*pay, *uri) | for (@where <- uri) { out!(where) } |
                  for (<- pay) { out!(caller() == deployer()) }
                }
                """)
            .getFirst();
    String secondHand =
        outputOf("bob", lookUp(own, "insert!(*found, *uri) | for (@where <- uri) { out!(where) }"))
            .getFirst();

    Hash tricked = run("alice", lookUp(secondHand, "found!()"));
    assertThat(world.noticesOf(tricked))
        .extracting(Notice::reason)
        .containsExactly(Fault.Reason.NO_RIGHT);
    assertThat(outputOf("alice", lookUp(own, "found!()"))).containsExactly("true");
  }

  @Test
  void aQuoteThatAnotherRunsHasNoCaller() {
    run(
        "alice",
        """
        purse wallet
        new pot in {
          pot!(draw(wallet, 9)) |
          @"job"!({ if (caller() == deployer()) { for (@s <- pot) { deposit(s, "%s".hexToBytes()) } } })
        }
        """
            .formatted(World.address("thief")));
    Hash theft = run("bob", "for (job <- @\"job\") { *job }");
    assertThat(world.noticesOf(theft))
        .extracting(Notice::reason)
        .containsExactly(Fault.Reason.NO_RIGHT);
    assertThat(world.balance("thief")).isZero();
    assertThat(world.balance("alice.wallet")).isZero();
  }

  @Test
  void aHeapOfGarbageGoesHomeOverSeveralCuts() {
    world.deploy(
        "ada",
        """
        param count: Nat
        purse wallet
        new fill, heap in {
          fill!(count, draw(wallet, count)) | @"handle"!(*heap) |
          contract fill(@n, @s) = {
            if (n > 0) { split s at 1 into one, rest { heap!(one) | fill!(n - 1, rest) } else { Nil } }
          }
        }
        """,
        new Data.Int(3_000));
    world.settle();
    assertThat(world.balance("ada.wallet")).isEqualTo(-3_000);

    world.deploy("bob", "for (_ <- @\"handle\") { Nil }");
    world.cut();
    assertThat(world.balance("ada.wallet")).isBetween(-2_999L, -1L);
    world.settle();
    assertThat(world.balance("ada.wallet")).isZero();
    assertThat(world.machine.census().isEmpty()).isTrue();
  }

  @Test
  void aPoolThatAStrangerHasLengthenedCanStillBeSplit() {
    run(
        "bank",
        """
        new payIn, pay, pot in {
          publish payIn | publish pay | pot!(()) |
          contract payIn(@s: Stack) = { for (@all <- pot) { pot!(join(all, s)) } } |
          contract pay() = {
            for (@all <- pot) { split all at 1 into one, rest { deposit(one, caller()) | pot!(rest) } else { Nil } }
          }
        }
        """);
    run(
        "vandal",
        """
        purse wallet
        import payIn
        new mix in {
          mix!(50000, draw(payer, 50000), draw(wallet, 50000), ()) |
          contract mix(@n, @a, @b, @mixed) = {
            if (n > 0) {
              split a at 1 into x, as_ { split b at 1 into y, bs {
                mix!(n - 1, as_, bs, join(mixed, join(x, y)))
              } else { Nil } } else { Nil }
            } else { payIn!(mixed) }
          }
        }
        """);
    assertThat(world.balance("vandal.wallet")).isEqualTo(-50_000);

    assertThat(world.noticesOf(run("ann", "import pay\npay!()"))).isEmpty();
  }

  private static String lookUp(String uri, String use) {
    return """
        new out(`rho:io:stdout`), lookup(`rho:registry:lookup`), insert(`rho:registry:insertArbitrary`),
            ret, uri in { lookup!(%s, *ret) | for (found <- ret) { %s } }
        """
        .formatted(uri, use);
  }

  private List<String> outputOf(String signer, String source) {
    return world.outputOf(run(signer, source));
  }

  private Hash run(String signer, String source) {
    Hash id = world.deploy(signer, source);
    world.settle();
    return id;
  }
}

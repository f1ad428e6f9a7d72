package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.machine.value.Fault;

/** The ways to lose money that a {@link Scenario} cannot tell: they need a URI, or a crowd. */
class MoneyTest {
  private static final String BANK =
      """
      new payIn, take, shut, state in {
        publish payIn | publish take | publish shut | state!({}, ()) |
        contract payIn(@money: Stack) = {
          for (@owed, @pot <- state) {
            state!(owed.set(caller(), owed.getOrElse(caller(), 0) + count(money)), join(pot, money))
          }
        } |
        contract take(@n: Nat) = {
          for (@owed, @pot <- state) {
            let @left <- owed.get(caller()) - n in
            split pot at n into mine, rest {
              deposit(mine, "%s".hexToBytes()) | state!(owed.set(caller(), left), rest)
            } else { Nil }
          }
        } |
        contract shut() = { retire() }
      }
      """
          .formatted(World.address("cash"));

  /** So many tokens from each of two purses, in turn. */
  private static final String MIXED_PAYMENT =
      """
      purse left, right
      import payIn
      new mix in {
        mix!(%1$d, draw(left, %1$d), draw(right, %1$d), ()) |
        contract mix(@n, @a, @b, @mixed) = {
          if (n > 0) {
            split a at 1 into x, as_ { split b at 1 into y, bs {
              mix!(n - 1, as_, bs, join(mixed, join(x, y)))
            } else { Nil } } else { Nil }
          } else { payIn!(mixed) }
        }
      }
      """;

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
    // With no more shared work than one slice, as in a cut whose deployments have used it.
    World world =
        new World(new Budget(500, 16_000, 16_000, 115_000, 1_000, 100_000, 100))
            .restartingAfterEachCut();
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
  void howeverLongAStrangerMakesAPoolEachPartyTakesOutItsOwn() {
    run("bank", BANK);
    List<String> savers = List.of("ann", "bob", "cy", "dee", "eve", "fay");
    savers.subList(0, 3).forEach(this::save);
    for (int i = 0; i < 10; i++) {
      run("vandal", MIXED_PAYMENT.formatted(5_000));
    }
    savers.subList(3, 6).forEach(this::save);
    assertThat(world.balance("vandal.left")).isEqualTo(-50_000);

    for (String party : List.of("bob", "eve", "vandal")) {
      assertThat(world.noticesOf(run(party, "import take\ntake!(600)"))).isEmpty();
    }
    run("bank", "import shut\nshut!()");

    assertThat(savers.stream().map(saver -> world.balance(saver + ".wallet")))
        .containsExactly(0L, -600L, 0L, 0L, -600L, 0L);
    assertThat(world.balance("vandal.left") + world.balance("vandal.right")).isEqualTo(-600);
    assertThat(world.balance("cash")).isEqualTo(1_800);
  }

  @Test
  void aPaymentThatIsTooLongForAPoolGoesHome() {
    run("bank", BANK);
    assertThat(world.noticesOf(run("vandal", MIXED_PAYMENT.formatted(8_192)))).isEmpty();
    assertThat(world.noticesOf(run("vandal", MIXED_PAYMENT.formatted(8_193))))
        .extracting(Notice::reason)
        .containsOnly(Fault.Reason.SIZE_LIMIT);
    assertThat(world.balance("vandal.left")).isEqualTo(-8_192);
  }

  private void save(String saver) {
    run(saver, "purse wallet\nimport payIn\npayIn!(draw(wallet, 1000))");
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

package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.edition.Edition;
import tollgate.machine.value.Fault;

/** What rules 5 changed so that no caller can take another's place, time or state. */
class RightPartyTest {
  private static final String BOARD =
      """
      new out(`rho:io:stdout`), post, take, loads in {
        publish post | publish take |
        contract post(@key) = { loads!(key) } |
        contract take(@key) = { for (@=key <- loads) { out!("taken") } }
      }""";

  private static World underRules4() {
    return new World(Edition.RULES_4, Budget.DEFAULT, Tariff.DEVELOPMENT);
  }

  private static Hash run(World world, String signer, String source, Data... arguments) {
    Hash id = world.deploy(signer, source, arguments);
    world.settle();
    return id;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "\"Aa\"; \"BB\"",
        "\"Aa\"; 2112",
        "\"Aa\".toUtf8Bytes(); \"BB\".toUtf8Bytes()",
        "\"Aa\"; \"Aa\".toUtf8Bytes()",
        "7; 7 - 9223372036854775807 - 1",
        "7; 7 + 4611686018427387904"
      })
  void messagesUnderAnotherKeyCrowdNoOneOut(String key, String junk) {
    World world = new World().recounting(false);
    run(world, "ada", BOARD);
    String flood =
        """
        import post
        new loop in { loop!(6000) | contract loop(@i) = { if (i > 0) { post!(%s) | loop!(i - 1) } } }"""
            .formatted(junk);
    run(world, "eve", flood);
    run(world, "bob", "import post\npost!(%s)".formatted(key));
    Hash taker = run(world, "bob", "import take\ntake!(%s)".formatted(key));
    assertThat(world.outputOf(taker)).containsExactly("\"taken\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"%s\"", "[1]", "true"})
  void norDoReceivesThatAskForWhatHasNoKey(String junk) {
    World world = new World().recounting(false);
    String other = junk.formatted("x".repeat(300));
    run(world, "ada", BOARD);
    run(
        world,
        "eve",
        """
        import take
        new loop in { loop!(6000) | contract loop(@i) = { if (i > 0) { take!(%s) | loop!(i - 1) } } }"""
            .formatted(other));
    run(world, "bob", "import take\ntake!(\"a\")");

    for (String key : List.of("\"a\"", other)) {
      Hash poster = run(world, "bob", "import post\npost!(%s)".formatted(key));
      assertThat(world.outputOf(poster)).containsExactly("\"taken\"");
    }
  }

  @Test
  void whatRules4FiledIsFoundAndRemovedAfterTheSwitch() {
    World world = underRules4();
    run(world, "ada", BOARD);
    run(
        world,
        "bob",
        "import post\nimport take\npost!(\"a\") | post!(1) | take!(\"b\") | take!([1])");
    world.switchToRules5();
    String later =
        "import post\nimport take\npost!(\"a\") | take!(\"a\") | take!(\"a\") | take!(1) | post!(\"b\") | post!([1])";
    assertThat(world.outputOf(run(world, "bob", later))).hasSize(5);
    assertThat(world.outputOf(run(world, "bob", "import take\ntake!(\"a\") | take!(1)"))).isEmpty();
    assertThat(world.machine.census().messages()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "for (@x: Nat <- @\"sold\") { Nil }# @\"sold\"!(\"lot\")",
        "contract @\"sold\"(@n) = { if (n != 1000) { @\"sold\"!(n - 1) } }# @\"sold\"!(5)",
        "@\"sold\"!(\"lot\")# for (@x: Nat <- @\"sold\") { Nil }"
      })
  void aSquatterOnAnOpenNameFaultsNoBodyThatUsesItLater(String squat, String use) {
    String closing =
        "new out(`rho:io:stdout`), close in { close!() at %d | for (<- close) { %s | out!(1) } }"
            .formatted(9_000_000_000_000L, use);
    List<List<String>> outputs = new ArrayList<>();
    for (World world : List.of(underRules4(), new World())) {
      Hash seller = run(world, "ada", closing);
      run(world, "eve", squat);
      world.cutAt(9_000_000_000_000L);
      world.settle();
      outputs.add(world.outputOf(seller));
      assertThat(world.noticesOf(seller)).hasSize(1);
    }
    assertThat(outputs).containsExactly(List.of(), List.of("1"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "state!(all)",
        "split s at n + 1 into a, b { state!({0: b}) } else { state!(all) }",
        "if (n == 60) { deposit(s, payer) | state!({}) } else { emit(count(s)) | state!(all) }",
        "state!(all) | match n { 60 => deposit(s, payer) }"
      })
  void aSplitThatFindsTooFewTokensLeavesAnItemInItsCollection(String otherwise) {
    World world = new World();
    String escrow =
        """
        new out(`rho:io:stdout`), claim, state in { publish claim | state!({0: draw(payer, 50)}) |
          contract claim(@n: Nat) = { for (@all <- state) {
            let @s <- all.get(0) in split s at n into a, b { out!(count(a)) | state!({0: b}) } else { %s } } } }"""
            .formatted(otherwise);
    run(world, "ada", escrow);
    assertThat(world.outputOf(run(world, "eve", "import claim\nclaim!(51)"))).isEmpty();
    assertThat(world.outputOf(run(world, "bob", "import claim\nclaim!(50)"))).containsExactly("50");
  }

  @Test
  void aRunThatIsCarriedIsToldThePresent() {
    World world = new World();
    Hash late =
        run(
            world,
            "eve",
            """
            new out(`rho:io:stdout`), loop in {
              loop!(50000) | contract loop(@i) = { if (i > 0) loop!(i - 1) else out!(now(), height()) }
            }""");
    assertThat(world.timeMs).isGreaterThan(10);
    assertThat(world.outputOf(late)).containsExactly("" + world.timeMs, "" + world.timeMs / 10);
  }

  @Test
  void aFaultInAnUpgradePutsBackWhatAnEarlierVersionLeft() {
    World world = new World();
    run(
        world,
        "ada",
        """
        new save, pot in {
          publish save | pot!(draw(payer, 500)) |
          upgradable<60> contract save(@parts: Nat) keeps pot = { for (@all: Stack <- pot) { pot!(all) } }
        }""");
    String upgrade =
        """
        import save
        new out(`rho:io:stdout`) in upgrade contract save(@parts) keeps pot = {
          for (@all: Stack <- pot) { out!(count(all) / parts) | pot!(all) }
        }""";
    for (int version = 2; version <= 3; version++) {
      run(world, "ada", upgrade);
      run(world, "eve", "import save\nsave!(0)");
      assertThat(world.outputOf(run(world, "bob", "import save\nsave!(1)"))).containsExactly("500");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "contract claim(@n: Int) = { for (@all: Stack <- pot) { out!(count(all) / n) | pot!(all) } }",
        "for (@n: Int <= claim & @all: Stack <= pot) { out!(count(all) / n) | pot!(all) }",
        """
        contract claim(@n: Int) = { ask!(n) } |
        for (@n: Int <= ask & @all: Stack <= pot) { out!(count(all) / n) | pot!(all) }"""
      })
  void andOneInTheFirstVersionPutsBackWhatAnUpgradeLeft(String claim) {
    World world = new World();
    run(
        world,
        "ada",
        """
        new save, claim, ask, pot, out(`rho:io:stdout`) in {
          publish save | publish claim | pot!(draw(payer, 500)) | %s |
          upgradable<90> contract save() keeps pot = { for (@all: Stack <- pot) { pot!(all) } }
        }"""
            .formatted(claim));
    run(
        world,
        "ada",
        "import save\nupgrade contract save() keeps pot = { for (@all: Stack <- pot) { pot!(all) } }");
    for (String caller : List.of("eve", "ada")) {
      run(world, "bob", "import save\nsave!()");
      assertThat(world.noticesOf(run(world, caller, "import claim\nclaim!(0)"))).isNotEmpty();
      Hash later = run(world, "bob", "import claim\nclaim!(1)");
      assertThat(world.outputOf(later)).containsExactly("500");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "contract redeem(@n: Int) = { for (@all: Stack <- pot) { out!(count(all) / n) | retire() } }",
        """
        contract redeem(@n: Int) = { for (<- open) { open!() | ask!(n) } } |
        contract ask(@n: Int) = { for (@all: Stack <- pot) { out!(count(all) / n) | retire() } }""",
        """
        contract redeem(@n: Int) = {
          for (<- open) { open!() | for (<- late) { late!() | for (@all: Stack <- pot) { out!(count(all) / n) | retire() } } }
        }""",
        """
        contract redeem(@n: Int) = { for (<- open) { open!() | ask!(n) at 95000 } } |
        contract ask(@n: Int) = { for (@all: Stack <- pot) { out!(count(all) / n) | retire() } }""",
        """
        contract redeem(@n: Int) = { for (<- open) { open!() | ask!(n) } } |
        new next in {
          for (@n: Int <- ask) { next!(n) } | for (@n: Int <- ask) { next!(n) } |
          contract next(@n: Int) = { for (@all: Stack <- pot) { out!(count(all) / n) | retire() } }
        }""",
        """
        contract redeem(@n: Int) = { ask!(n) } |
        for (@n: Int <= ask & @all: Stack <= pot) {
          if (n > 9) { pot!(all) } else { out!(count(all) / n) | retire() }
        }"""
      })
  void aBadCallThatTheProgramsOwnTimerWakesDoesNotRetireIt(String redeem) {
    World world = new World(new Budget(10, 40, 0, 40, 9, 200)).restartingAfterEachCut();
    String voucher =
        """
        new redeem, ask, open, late, pot, ring, out(`rho:io:stdout`) in {
          publish redeem | ring!() at 90000 | late!() at 95000 | %s |
          let @money <- draw(payer, 500) in for (<- ring) { pot!(money) | open!() }
        }"""
            .formatted(redeem);
    run(world, "ada", voucher);
    run(world, "eve", "import redeem\nredeem!(0)");
    for (long timeMs : List.of(90_000L, 95_000L)) {
      world.cutAt(timeMs);
      world.settle();
    }
    assertThat(world.history).flatMap(Progress::notices).isNotEmpty();

    assertThat(world.machine.published(World.address("ada"), "redeem")).isPresent();
    Hash good = run(world, "bob", "import redeem\nredeem!(1)");
    world.settle();
    assertThat(world.outputOf(good)).containsExactly("500");
  }

  @Test
  void norDoesOneKeepAFaultyCloseInTheSameRunFromRetiringIt() {
    World world = new World();
    run(
        world,
        "ada",
        """
        new ask, close, soon, open, pot, ring in {
          publish ask | publish close | ring!() at 90000 | pot!(draw(payer, 500)) |
          contract ask() = { for (<- open) { open!() } } |
          for (<- ring) { open!() | soon!() } | for (<- soon) { close!(0) } |
          contract close(@n: Int) = { for (@all: Stack <- pot) { emit(count(all) / n) | retire() } }
        }""");
    run(world, "eve", "import ask\nask!()");
    world.cutAt(90_000);
    world.settle();

    assertThat(world.machine.held(World.address("ada"))).isZero();
  }

  @Test
  void aPublishersProgramsThatAreNoVersionsKeepNoneOfEachOthersMessages() {
    World world = new World();
    run(
        world,
        "ada",
        """
        new lend, post, jobs in {
          publish lend | publish post | contract lend(ret) = { ret!(*jobs) } |
          contract post(@n: Int) = { jobs!(n) }
        }""");
    String worker =
        """
        import lend
        new ret, out(`rho:io:stdout`) in { lend!(*ret) | for (jobs <- ret) { for (@n <- jobs) { out!(6 / n) } } }""";
    run(world, "ada", worker);
    Hash bad = run(world, "eve", "import post\npost!(0)");
    run(world, "ada", worker);

    assertThat(world.noticesOf(bad)).extracting(Notice::kind).contains(Notice.Kind.BOUNCE);
    assertThat(world.outputOf(run(world, "bob", "import post\npost!(2)"))).containsExactly("3");
  }

  @Test
  void noProgramStartsWhoseMeaningRestsOnItsSource() {
    World world = new World();
    Hash id = world.deploy("alice", Scenario.built("joins"));
    world.settle();
    assertThat(world.noticesOf(id))
        .extracting(Notice::reason)
        .containsExactly(Fault.Reason.NO_RIGHT);
    assertThat(world.machine.census().isEmpty()).isTrue();
  }

  @Test
  void oneThatIsRunningKeepsItsMeaning() {
    World world = underRules4();
    world.deploy("alice", Scenario.built("joins"));
    world.settle();
    world.switchToRules5();
    run(world, "bob", "import both\nboth!()");
    List<String> output = world.outputOf(run(world, "cy", "import b\nb!()"));
    assertThat(output).singleElement().asString().contains(World.address("cy").toString());
  }
}

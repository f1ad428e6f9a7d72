package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.Attempt;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.prover.Unproved;

/**
 * Sound programs that 0.4.0 proved are refused with advice, and pay rightly once it is followed.
 */
class AdviceTest {
  private static final String BANK =
      """
      new save, take, shares in { publish save | publish take |
        contract take(@to: Address) = { let @who <- caller() in for (@=who, @share: Stack <- shares) {
          split share at 30 into part, rest { deposit(part, to) | shares!(who, rest) } else { shares!(who, share) } } } |
        upgradable<80> contract save(@money: Stack) keeps shares = { shares!(caller(), money) } }""";

  private final World world = new World();

  private static Attempt prove(String source) {
    return Prover.prove(source, Options.DEFAULT.withImports(Imports.fromSources(_ -> BANK)));
  }

  private static VerifiedProgram mended(String source, String before, String advice, String after) {
    assertThat(prove(source.formatted(before)))
        .isInstanceOfSatisfying(Unproved.class, it -> assertThat(it.advice()).contains(advice));
    return prove(source.formatted(after)).orThrow().program();
  }

  private void run(String signer, String source) {
    world.cut();
    world.deploy(signer, source);
    world.cut();
  }

  @Test
  void aFeeHelperRehomesWhatItAnswersWith() {
    String source =
        """
        new give, close, state, fee in { publish give | publish close | state!(()) |
          contract give(@m: Stack) = { for (@pot <- state) { state!(join(pot, m)) } } |
          contract fee(@s, ret) = {
            split s at count(s) / 10 into cut, rest { deposit(cut, deployer()) | ret!(%s) } else { ret!(s) } } |
          contract close(@to: Address) = { for (@pot <- state) {
            new ret in { fee!(pot, *ret) | for (@rest <- ret) { deposit(rest, to) | retire() } } } } }""";
    world.deploy(
        "owner", mended(source, "rest", "on a return channel", "rehome(rest, deployer())"));
    run("ann", "import give\ngive!(draw(payer, 400))");
    run("bob", "import give\ngive!(draw(payer, 600))");
    run("owner", "import close\npurse to\nclose!(to)");
    assertThat(world.balance("owner.to")).isEqualTo(900);
  }

  @Test
  void anUpgradeRehomesAPartysTopUp() {
    String source =
        """
        import save from "bank"
        upgrade contract save(@money: Stack) keeps shares = { let @who <- caller() in
          for (@=who, @share: Stack <- shares) { shares!(who, %s) } until now() else { shares!(who, money) } }""";
    String rehomed = "rehome(join(share, money), who)";
    world.deploy("owner", prove(BANK).orThrow().program());
    run("ann", "import save\nsave!(draw(payer, 20))");
    world.deploy("owner", mended(source, "join(share, money)", rehomed, rehomed));
    run("ann", "import save\nsave!(draw(payer, 20))");
    run("ann", "import take\npurse to\ntake!(to)");
    assertThat(world.balance("ann.to")).isEqualTo(30);
  }

  @Test
  void aParameterLimitsAListBesideALiteral() {
    String source =
        """
        param seats: Nat
        purse to
        new book, close, state in { publish book | state!([], ()) | close!() at 1000 |
          contract book(@m: Stack) = { for (@list, @pot <- state) {
            if (%s) { state!(list ++ [caller()], join(pot, m)) } else { state!(list, pot) } } } |
          for (<- close & @list, @pot <- state) { emit(("booked", list)) | deposit(pot, to) | retire() } }""";
    String test = "list.length() < seats and list.length() < 100";
    world.deploy("owner", mended(source, "list.length() < seats", test, test), new Data.Int(2));
    for (int i = 0; i < 3; i++) {
      run("guest" + i, "import book\nbook!(draw(payer, 50))");
    }
    world.cutAt(1000);
    assertThat(world.balance("owner.to")).isEqualTo(100);
  }

  @Test
  void twoDebitsStandInOneBlock() {
    String source =
        """
        new pay, state in { publish pay | state!(0) |
          contract pay(@to: Address) = { for (@n <- state) { %s } } }""";
    String both = "{ deposit(join(%s, draw(payer, 10, 25)), to) | state!(n + 1) }";
    String first = "draw(payer, 100, 1000)";
    world.deploy(
        "owner",
        mended(
            source,
            "let @fee <- " + first + " in " + both.formatted("fee"),
            "in one block",
            both.formatted(first)));
    for (int i = 0; i < 3; i++) {
      run("ann", "import pay\npurse to\npay!(to)");
    }
    assertThat(world.balance("ann.to")).isEqualTo(220);
  }

  /** A stranger first fills the map until nothing more fits. */
  @Test
  void theRestOfAnItemGoesBackUnderItsKey() {
    String source =
        """
        new post, release, state in { publish post | publish release | state!({}) |
          contract post(@id: String, @pay: Stack) = { for (@all <- state) {
            if (all.contains(id)) { state!(all) } else { state!(all.set(id, pay)) } } } |
          contract release(@to: Address) = { for (@all <- state) {
            if (all.contains("a")) {
              let @s <- all.get("a") in split s at 300 into part, rest { deposit(part, to) | state!(%s) } else { state!(all) }
            } else { state!(all) } } } }""";
    world.deploy("owner", mended(source, "all", "all.set(id, s)", "all.set(\"a\", rest)"));
    run("ann", "import post\npost!(\"a\", draw(payer, 1000))");
    for (int length = 1 << 15; length > 0; length /= 2) {
      for (String letter : new String[] {"x", "y"}) {
        Data key = new Data.Text(letter.repeat(length));
        world.deploy("eve", "param key: String\nimport post\npost!(key, ())", key);
      }
    }
    world.settle();
    assertThat(world.history).anyMatch(it -> !it.notices().isEmpty());
    for (int i = 0; i < 4; i++) {
      run("ann", "import release\npurse to\nrelease!(to)");
    }
    assertThat(world.balance("ann.to")).isEqualTo(900);
  }
}

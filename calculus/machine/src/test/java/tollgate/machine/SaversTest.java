package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.machine.Snippets.pick;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tollgate.kernel.Data;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Proof;
import tollgate.prover.Prover;

/**
 * A generated bank that proves refunds each saver what it has not taken out, however it keeps its
 * books. What it pays beyond that comes from its reserve.
 */
class SaversTest {
  private static final int SEEDS = Integer.getInteger("tollgate.seeds", 200);
  private static final long RESERVE = 1_000_000;
  private static final List<String> SAVERS = List.of("ann", "bob", "cy");

  /**
   * A way to keep books.
   *
   * @param entry a saver's entry, given that it is worth {@code ?} tokens
   * @param reading binds that worth to {@code had}
   */
  private record Books(String entry, String reading) {}

  private static final List<Books> BOOKS =
      List.of(
          new Books("?", "let @had <- owed.getOrElse(who, 0) in"),
          new Books("?", "let @had <- owed.getOrElse(who, 0) in"),
          new Books("?", "let @had <- owed.getOrElse(who, 100) in"),
          new Books("(?, now())", "let @(had, _) <- owed.getOrElse(who, (0, 0)) in"),
          new Books("(now(), ?)", "let @had <- owed.getOrElse(who, (0, 0)).nth(1) in"),
          new Books("(?) / 100", "let @had <- owed.getOrElse(who, 0) * 100 in"),
          new Books("(?) * 100", "let @had <- owed.getOrElse(who, 0) / 100 in"),
          new Books("-(?)", "let @had <- -owed.getOrElse(who, 0) in"));

  private static final List<String> CREDITS =
      List.of(
          "had + count(money)",
          "had + count(money)",
          "count(money) + had",
          "had + count(money) * 2",
          "had + count(money) + 100");

  /** A test, the amount that is paid, and what the entry is then worth. */
  private static final List<List<String>> PAYOUTS =
      List.of(
          List.of("true", "had", "0"),
          List.of("true", "had + had / 10", "0"),
          List.of("n <= had", "n", "had - n"),
          List.of("n <= had", "n + 100", "had - (n + 100)"),
          List.of("n <= had", "n", "had"),
          List.of("n <= had", "n + n / 10", "had - n"),
          List.of("had > 0", "100", "had"));

  private static final List<String> DELIVERIES =
      List.of("deposit(part, to)", "pay!(to, part)", "deposit(rehome(part, to), to)");

  private static final List<String> ENDS =
      List.of(
          "deposit(p, deployer())",
          "deposit(p, deployer())",
          "deposit(p, deployer())",
          "deposit(p, deployer()) | retire()",
          "pool!(p)",
          "back!(p)",
          "later!(p)",
          "later!(p) | tick!(2)",
          "sink!(p)",
          "Nil");

  /** Ways to hand the stack {@code p} on to other code. */
  private static final List<String> DETOURS =
      """
      if (TEST) { ? } else { ? }
      match TEST { true => { ? } }
      match TEST { true => { ? }  false => { ? } }
      try { ? } else { ? }
      split p at 9000 into a, p { deposit(a, deployer()) | ? } else { ? }
      split p at count(p) / 2 into a, p { deposit(a, deployer()) | ? } else { Nil }
      let @all <- {0: p} in if (TEST) { let @p <- join(all.get(0), ()) in { ? } }
      new c in { c!(p) | for (@p <- c) { ? } }
      new c in { c!(p) | if (TEST) { for (@p <- c) { ? } } }
      new c in { c!(p) at now() + 5 | contract c(@p) = { ? } }
      new c in { c!(TEST, p) | contract c(@true, @p) = { ? } }
      new c in { c!(()) | c!(p) | for (@p <- c) { ? } }
      new c, d in { c!(p) | for (@p <- c & <- d) { ? } }
      new c in { c!() | for (<- c) { ? } }
      new c in { c!() | for (<- c) { Nil } | for (<- c) { ? } }
      new c in { c!() at now() + 5 | for (<- c) { ? } }
      new c in { c!(TEST) | for (@true <- c) { ? } }
      new c in { if (TEST) { c!() } | for (<- c) { ? } }
      new c, d in { if (TEST) { d!() } | contract d() = { c!() } | for (<- c) { ? } }
      new c in { if (TEST) { c!() } | for (<- c) { ? } until now() + 5 else { ? } }
      new c, d in { c!(p) | if (TEST) { d!() } | for (<- d) { for (@p <- c) { ? } } }
      new c, d in { for (<- d) { c!() } | for (<- c) { ? } }
      split p at 1 into a, p { pool!(a) | ? } else { ? }"""
          .lines()
          .toList();

  /** What becomes of a stack on {@code later}. */
  private static final List<String> LATERS =
      """
      Nil
      contract tick(@n) = { if (n > 0) { for (@p <- later) { later!(p) | tick!(n - 1) at now() + 5 } } }
      contract tick(@n) = { for (@p <- later) { ? } }
      contract later(@p) = { deposit(p, deployer()) }
      contract poke(@k: Int) = { for (@p <- later) { ? } }
      for (@k: Int <- poke & @p <- later) { ? }
      for (@k: Int <- poke) { if (k > 0) { for (@p <- later) { ? } } }"""
          .lines()
          .toList();

  private static final List<String> CLOSES =
      """
      contract close(@k: Int) = { for (@p <- pool) { END } }
      contract close(@k: Int) = { for (@p <- pool) { END } }
      for (@k: Int <= close & @p <= pool) { END }
      for (@k: Int <- close & @p <- pool) { END }
      for (@k: Int <- close) { emit(1 / k) | for (@p <- pool) { END } }
      contract close(@k: Int) = { ended!() } | for (<- ended; @p <- pool) { END }"""
          .lines()
          .toList();

  /** Like an auction that is never outbid, it refunds what it gets. */
  private static final String SINK =
      "new sink in { publish sink | contract sink(@s: Stack) = { Nil } }";

  @Test
  void eachSaverIsRefundedWhatItHasNotTakenOut() {
    int proved = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      proved += runBank(seed) ? 1 : 0;
    }
    assertThat(proved).isGreaterThan(SEEDS / 12);
  }

  @Test
  void aPoolWithNoBooksIsPaidOutWholeOrStaysHeld() {
    int proved = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      proved += runFund(seed) ? 1 : 0;
    }
    assertThat(proved).isGreaterThan(SEEDS / 12);
  }

  /** Nothing says who has been paid out, so any refund of what is left may go to the wrong one. */
  static boolean runFund(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    String source =
        """
        import sink from "sink"
        new save, take, close, poke, pool, later, back, tick, ended in {
          publish save | publish take | publish close | publish poke | pool!(()) |
          contract save(@money: Stack) = { for (@pot <- pool) { pool!(join(pot, money)) } } |
          contract take(@n: Nat, @to: Address) = { for (@pot <- pool) {
            split pot at n into due, rest { deposit(due, to) | pool!(rest) } else { pool!(pot) } } } |
          contract back(@p) = { pool!(p) } |
          %s |
          %s
        }"""
            .formatted(
                pick(CLOSES, random)
                    .replace("END", fate(random, 2) + (random.nextBoolean() ? " | retire()" : "")),
                pick(LATERS, random).replace("?", fate(random, 0)));
    Options options = Options.DEFAULT.withImports(Imports.fromSources(_ -> SINK));
    if (!(Prover.prove(source, options) instanceof Proof proof)) {
      return false;
    }
    World world = new World();
    world.deploy("auction", SINK);
    world.settle();
    world.deploy("bank", proof.program());
    world.settle();
    SAVERS.forEach(saver -> pay(world, saver, "save", 1000));
    take(world, SAVERS.getLast(), 1000);
    for (String name : List.of("close", "poke", "close", "poke")) {
      if (world.machine.published(World.address("bank"), name).isPresent()) {
        String call = "import %s\n%<s!(%d)".formatted(name, random.nextInt(2));
        if (world.attempt(call) instanceof Proof calling) {
          world.deploy("eve", calling.program());
        }
      }
      for (int cut = 0; cut < 3; cut++) {
        world.settle();
      }
    }
    assertThat(SAVERS.stream().map(it -> world.balance(it + ".wallet")))
        .as("seed %d%n%s", seed, source)
        .containsOnly(-1000L);
    return true;
  }

  private static String fate(Random random, int depth) {
    String code = depth == 0 || random.nextInt(4) == 0 ? pick(ENDS, random) : pick(DETOURS, random);
    code = code.replace("TEST", random.nextBoolean() ? "now() > 0" : "now() < 0");
    while (code.contains("?")) {
      code = code.replaceFirst("\\?", fate(random, depth - 1));
    }
    return code;
  }

  /** Returns whether it proved. */
  static boolean runBank(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    String source = bank(random);
    if (!(Prover.prove(source) instanceof Proof proof)) {
      return false;
    }
    World world = new World();
    world.deploy("bank", proof.program());
    world.settle();
    Map<String, Long> inPool = new HashMap<>();
    SAVERS.forEach(saver -> inPool.put(saver, pay(world, saver, "save", 1000)));
    pay(world, "bank", "fund", RESERVE);
    for (int call = 0; call < 8; call++) {
      String saver = pick(SAVERS, random);
      long amount = 100L * (1 + random.nextInt(9));
      long change =
          random.nextInt(3) == 0 ? pay(world, saver, "save", amount) : -take(world, saver, amount);
      inPool.put(saver, Math.max(0, inPool.get(saver) + change));
    }
    Map<String, Long> refunds = new HashMap<>();
    SAVERS.forEach(saver -> refunds.put(saver, -world.balance(saver + ".wallet")));
    world.deploy("bank", "import close\nclose!()");
    world.settle();
    refunds.replaceAll((saver, paid) -> paid + world.balance(saver + ".wallet"));
    assertThat(refunds).as("seed %d%n%s", seed, source).isEqualTo(inPool);
    return true;
  }

  private static long pay(World world, String party, String name, long amount) {
    String source = "param n: Nat\npurse wallet\nimport %s\n%<s!(draw(wallet, n))".formatted(name);
    world.deploy(party, source, new Data.Int(amount));
    world.settle();
    return amount;
  }

  private static long take(World world, String saver, long amount) {
    long before = world.balance(saver + ".cash");
    world.deploy(
        saver, "param n: Nat\npurse cash\nimport take\ntake!(n, cash)", new Data.Int(amount));
    world.settle();
    return world.balance(saver + ".cash") - before;
  }

  private static String bank(Random random) {
    Books books = pick(BOOKS, random);
    List<String> payout = pick(PAYOUTS, random);
    return """
        new save, fund, take, close, pay, state in {
          publish save | publish fund | publish take | publish close | state!({}, ()) |
          contract save(@money: Stack) = { let @who <- caller() in for (@owed, @pot <- state) {
            %1$s try { state!(owed.set(who, %2$s), join(pot, money)) } else { state!(owed, pot) } } } |
          contract fund(@money: Stack) = { for (@owed, @pot <- state) { state!(owed, join(pot, money)) } } |
          contract take(@n: Nat, @to: Address) = { if (n < 1000) { let @who <- caller() in for (@owed, @pot <- state) {
            %1$s if (%3$s) {
              try { split pot at %4$s into part, rest { %5$s | state!(%6$s, rest) } else { state!(owed, pot) } }
              else { state!(owed, pot) }
            } else { state!(owed, pot) } } } } |
          contract pay(@to, @part) = { deposit(part, to) } |
          contract close() = { retire() }
        }"""
        .formatted(
            books.reading(),
            books.entry().replace("?", pick(CREDITS, random)),
            payout.get(0),
            payout.get(1),
            pick(DELIVERIES, random),
            payout.get(2).equals("0") && random.nextBoolean()
                ? "owed.delete(who)"
                : "owed.set(who, %s)".formatted(books.entry().replace("?", payout.get(2))));
  }
}

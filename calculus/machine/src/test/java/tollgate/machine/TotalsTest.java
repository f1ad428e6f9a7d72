package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.kernel.Data;
import tollgate.prover.Inspection;
import tollgate.prover.Proof;
import tollgate.prover.Prover;

/** What {@code deploy} lets through pays every claim, to the richest callers and for a century. */
class TotalsTest {
  private static final long SUPPLY = 1_000_000_000_000_000L;
  private static final long START_MS = 1_800_000_000_000L;
  private static final int ROUNDS = 10;
  private static final long DECADE_MS = 3652L * 24 * 3600 * 1000;

  private static final List<String> STEPS =
      List.of(
          "now() * 1000000",
          "count(rest) * 5000",
          "count(due) * 100000000",
          "(now() - last) * 2000000",
          "paid * 5000");

  /** {@code NEXT} is the total with its step. */
  private static final List<String> WAYS =
      List.of(
          "state!(NEXT, last, paid, rest)",
          "state!(NEXT, now(), 0, rest)",
          "if (total < 1000000000000000000) state!(NEXT, last, paid, rest) else SAME",
          "if (total > -1000000000000000000) state!(NEXT, last, paid, rest) else SAME",
          "let @n <- NEXT in if (n < 1000000000000000000) state!(n, last, paid, rest) else SAME",
          "let @n <- NEXT in if (0 <= n) state!(n, last, paid, rest) else SAME",
          "if (now() - total >= 1000) state!(NEXT, last, paid, rest) else SAME");

  @Test
  void noTotalLocksItsPot() {
    int deployed = 0;
    for (String step : STEPS) {
      for (String way : WAYS) {
        for (String next : List.of("total + " + step, "total - " + step)) {
          String source =
              """
              new pay, claim, state in { publish pay | publish claim | state!(0, now(), 0, draw(payer, 5000)) |
                contract pay(@m: Stack) = { for (@total, @last, @paid, @pot <- state) {
                  state!(total, last, paid + count(m), join(pot, rehome(m, payer))) } } |
                contract claim(@to: Address) = { for (@total, @last, @paid, @pot <- state) {
                  split pot at 10 into due, rest { deposit(due, to) | %s } else { state!(total, last, paid, pot) } } } }"""
                  .formatted(
                      way.replace("NEXT", next).replace("SAME", "state!(total, last, paid, rest)"));
          deployed += paysEachClaim(source) ? 1 : 0;
        }
      }
    }
    assertThat(deployed).isGreaterThan(20);
  }

  /** False if it is refused. */
  private static boolean paysEachClaim(String source) {
    World world = new World();
    if (!(Prover.prove(source) instanceof Proof proof)
        || Inspection.objectionToArguments(
                world.prepare("owner", proof.program()).instance(), () -> SUPPLY, START_MS)
            .isPresent()) {
      return false;
    }
    world.deploy("owner", proof.program());
    world.cutAt(START_MS);
    var pay = world.prove("import pay\npay!(draw(payer, %d))".formatted(SUPPLY / ROUNDS - 1000));
    var claim = world.prove("import claim\npurse to\nclaim!(to)");
    for (int round = 1; round <= ROUNDS; round++) {
      world.deploy("whale", pay);
      world.deploy("claimant", claim);
      world.cutAt(START_MS + round * DECADE_MS);
    }
    assertThat(world.balance("claimant.to")).as(source).isEqualTo(10 * ROUNDS);
    return true;
  }

  @ParameterizedTest
  @CsvSource({"990, 10", "1000, 0", "1001, 0"})
  void aFeeForTheTimeThatIsLeftNeedsOnlyATest(long atMs, long fee) {
    String source =
        """
        new save, take, accounts in { publish save | publish take |
          contract save(@m: Stack) = { accounts!(caller(), 1000, m) } |
          contract take(@to: Address) = { let @who <- caller() in for (@=who, @due, @m <- accounts) {
            if (due >= now()) { split m at due - now() into fee, rest { deposit(fee, payer) | deposit(rest, to) } else { Nil } }
            else { split m at 500 into part, rest { emit(count(part) * 1000000000000000) | deposit(join(part, rest), to) } else { Nil } } } } }""";
    World world = new World();
    var program = Prover.prove(source).orThrow().program();
    var call = world.prepare("owner", program).instance();
    assertThat(Inspection.objectionToArguments(call, () -> SUPPLY, 0)).isEmpty();
    world.deploy("owner", program);
    world.cut();
    world.deploy("whale", "import save\nsave!(draw(payer, %d))".formatted(SUPPLY / 2));
    world.cut();
    world.deploy("whale", "import take\npurse to\ntake!(to)");
    world.cutAt(atMs);
    assertThat(world.balance("whale.to")).isEqualTo(SUPPLY / 2 - fee);
  }

  @Test
  void aTestOfATextsBytesKeepsItsEntryPayable() {
    String source =
        """
        new post, claim, loads in { publish post | publish claim |
          contract post(@name: String, @pay: Stack) = { if (name.toUtf8Bytes().length() <= 1024) loads!(name, pay) } |
          contract claim(@to: Address) = { for (@name, @pay <- loads) { emit((name, name)) | deposit(pay, to) } } }""";
    World world = new World();
    world.deploy("owner", Prover.prove(source).orThrow().program());
    world.cut();
    for (String name :
        List.of("x".repeat(40_000), "貨".repeat(1024), "貨".repeat(341), "x".repeat(1024))) {
      world.deploy(
          "shipper", "param name\nimport post\npost!(name, draw(payer, 7))", new Data.Text(name));
      world.deploy("carrier", "import claim\npurse to\nclaim!(to)");
      world.cut();
    }
    assertThat(world.balance("carrier.to")).isEqualTo(14);
  }
}

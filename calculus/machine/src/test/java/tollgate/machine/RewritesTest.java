package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.edition.Edition;
import tollgate.prover.Proof;
import tollgate.prover.Prover;

/**
 * Generated programs that the prover accepts with no flag do what their sources say. What each
 * should do is worked out from the way it was generated, and not from anything that was proved.
 */
class RewritesTest {
  private static final int SEEDS = Integer.getInteger("tollgate.seeds", 150);
  private static final List<String> CALLERS = List.of("bob", "ada", "cy", "bob");

  /** Ways to take a call on {@code IN}, and go on with {@code NEXT}. {@code S} is state. */
  private static final List<String> RELAYS =
      List.of(
          "contract IN() = { NEXT }",
          "contract IN() = { for (@n <- S) { S!(n + 1) | NEXT } }",
          "for (@n <= S & <= IN) { S!(n + 1) | NEXT }",
          "for (<= IN & @n <= S) { for (@r <<- rate) { S!(n + r) | NEXT } }",
          "for (@n <= S & <= IN) { for (@r <<- rate) { S!(n + r) } | NEXT }",
          "for (@n <= S & <= IN) { deposit(draw(payer, 1, 9), deployer()) | S!(n + 1) | NEXT }",
          "for (@n <= S & <= IN) { S!(n + 1) at now() + 5 | NEXT }",
          "contract IN() = { new later in { later!() at now() + 5 | for (<- later) { NEXT } } }",
          "contract IN() = { new never in { for (<- never) { Nil } until now() + 5 else { NEXT } } }",
          "contract IN() = { new job in { job!({ NEXT }) | for (code <- job) { *code } } }",
          "contract IN() = { new inner in { inner!() | contract inner() = { NEXT } } }");

  /** Parts of a block that has taken {@code n} from {@code state}. */
  private static final List<String> PARTS =
      List.of(
          "DRAW",
          "if (flag) { DRAW }",
          "if (flag) { DRAW } else { emit(0) }",
          "for (@r <<- rate) { DRAW }",
          "helper!()",
          "emit(n)");

  private static final List<String> PUTS =
      List.of(
          "state!(n + 1)",
          "if (flag) { state!(n + 1) } else { state!(n) }",
          "if (flag) { DRAW | state!(n + 1) } else { state!(n) }",
          "match flag { true => state!(n)  _ => { state!(n + 1) | DRAW } }",
          "for (@r <<- rate) { state!(n + r) }",
          "for (@r <<- rate) { DRAW | state!(n + r) }",
          "putBack!(n)",
          "if (flag) { DRAW | putBack!(n) } else { putBack!(n) }",
          "payAndPutBack!(n)",
          "payAndHandBack!(n + 1)");

  /** Each owes a carrier 500 at its close, whatever {@code WORK} does with a caller's values. */
  private static final List<String> ESCROWS =
      Stream.of(
              "for (@n, @pay <- state) { WORK | state!(n + 1, pay) }",
              "for (@n, @pay <- state; _ <<- rate) { WORK | state!(n + 1, pay) }",
              "for (@n, @pay <- state) { new next in { next!(pay) | for (@kept <- next) { WORK | state!(n + 1, kept) } } }",
              "for (@n, @pay <- state) { deposit(draw(payer, 1, 3), payer) | WORK | state!(n + 1, pay) }",
              "for (@n, @pay <- state) { new next in { next!(n, pay) | contract next(@n, @kept) = { WORK | state!(n + 1, kept) } } }")
          .map(
              """
              param carrier: Address
              new call, state, rate, ended in {
                publish call | state!(0, draw(payer, 500)) | rate!(1) | ended!() at 100000 |
                contract call(@i: Int, @text: String, @items: List, @offer: Stack) = { %s } |
                for (<- ended; _, @pay <- state) { deposit(pay, carrier) }
              }"""
                  ::formatted)
          .toList();

  private static final List<String> NUMBERS =
      List.of(
          "i",
          "n",
          "(n + 1)",
          "(n - 1)",
          "count(offer)",
          "items.length()",
          "text.length()",
          "2",
          "{\"a\": 1}.get(text)",
          "{\"a\": 1}.getOrElse(text, 0)",
          "(count(offer) - 1)");

  private static final List<String> USES =
      List.of(
          "emit(A / B)",
          "emit(A % B)",
          "emit(A - B)",
          "emit(A * B)",
          "emit(A + B)",
          "emit(-A)",
          "emit([1, 2].nth(A))",
          "emit(items.nth(A) == 0)",
          "emit(items.take(A).length())",
          "emit(text.slice(0, A).length())",
          "emit((A, text))",
          "emit((text ++ text).length())",
          "split offer at A into fee, change { Nil } else { Nil }");

  private static final List<String> GUARDS =
      List.of(
          "?",
          "?",
          "if (B > 0) { ? }",
          "if (B != 0) { ? }",
          "if (A >= 0 and A < 2) { ? }",
          "if (B > 0) { Nil } else { ? }",
          "if (A < B) { ? }");

  private static final List<Long> INTS = List.of(Long.MIN_VALUE, -1L, 0L, 1L, Long.MAX_VALUE);
  private static final List<String> TEXTS = List.of("", "a", "🚚", "x".repeat(65_520));

  private static final String HOSTILE =
      """
      param i: Int, text: String, items: List, amount: Nat
      import call
      call!(i, text, items, draw(payer, amount))""";

  @Test
  void whoeverCalledIsTheCallerAtTheEndOfAnyChain() {
    for (int seed = 0; seed < SEEDS; seed++) {
      String source = chain(new Random(seed));
      Edition rules = Edition.values()[seed % Edition.values().length];
      World world = new World(rules, Budget.DEFAULT, Tariff.DEVELOPMENT);
      world.deploy("ada", Prover.prove(source).orThrow().program());
      world.settle();
      for (String caller : CALLERS) {
        int from = world.history.size();
        world.deploy(caller, "import call\ncall!(payer)");
        for (int cut = 0; cut < 10; cut++) {
          world.settle();
        }
        List<Progress> since = world.history.subList(from, world.history.size());
        assertThat(since.stream().flatMap(it -> it.output().stream()))
            .as(source)
            .containsExactly("\"" + World.address(caller) + "\"");
      }
    }
  }

  private static String chain(Random random) {
    int length = 1 + random.nextInt(4);
    StringBuilder names = new StringBuilder("out(`rho:io:stdout`), call, rate");
    StringBuilder body =
        new StringBuilder("publish call | rate!(1) | contract call(@_) = { c0!() }");
    for (int i = 0; i < length; i++) {
      String next = i + 1 < length ? "c" + (i + 1) + "!()" : "out!(caller().bytesToHex())";
      String relay = pick(RELAYS, random).replace("IN", "c" + i).replace("S", "s" + i);
      names.append(", c%s, s%s".formatted(i, i));
      body.append(" |\ns%s!(0) | %s".formatted(i, relay.replace("NEXT", next)));
    }
    return "new " + names + " in {\n" + body + "\n}";
  }

  @Test
  void stateBesideDirectDebitsIsNeverLostAndNeverDoubled() {
    int proved = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed);
      String source = debits(random);
      if (Prover.prove(source) instanceof Proof proof) {
        proved++;
        World world = new World();
        world.deploy("ada", proof.program());
        world.settle();
        for (int call = 0; call < 6; call++) {
          String calling = "param flag: Bool\nimport call\ncall!(flag)";
          world.deploy("bob", calling, new Data.Bool(random.nextBoolean()));
          world.settle();
        }
        Hash drain = world.deploy("bob", "import drain\ndrain!() | drain!()");
        world.settle();
        assertThat(world.outputOf(drain)).as(source).hasSize(1);
      }
    }
    assertThat(proved).isGreaterThan(SEEDS / 3);
  }

  private static String debits(Random random) {
    List<String> parts = new ArrayList<>(List.of(pick(PUTS, random)));
    for (int more = random.nextInt(3); more > 0; more--) {
      parts.add(random.nextInt(parts.size() + 1), pick(PARTS, random));
    }
    return """
        new out(`rho:io:stdout`), call, drain, state, rate, helper, putBack, payAndPutBack, payAndHandBack in {
          publish call | publish drain | state!(0) | rate!(1) |
          contract call(@flag: Bool) = { for (@n <- state) { %s } } |
          contract helper() = { DRAW } |
          contract putBack(@n) = { state!(n + 1) } |
          contract payAndPutBack(@n) = { DRAW | state!(n + 1) } |
          contract payAndHandBack(@n) = { DRAW | state!(n) } |
          contract drain() = { for (@n <- state) { out!(n) } }
        }"""
        .formatted(String.join(" | ", parts))
        .replace("DRAW", "deposit(draw(payer, 10, 20), deployer())");
  }

  @Test
  void noCallerVoidsAnEscrowThatProves() {
    int proved = 0;
    for (int seed = 0; seed < 4 * SEEDS; seed++) {
      Random random = new Random(seed);
      String source = pick(ESCROWS, random).replace("WORK", work(random));
      if (Prover.prove(source) instanceof Proof proof) {
        proved++;
        World world = new World();
        world.deploy(
            "ada", proof.program(), new Data.Blob(Bytes.wrap(World.address("carrier").toBytes())));
        world.settle();
        for (int call = 0; call < 8; call++) {
          world.deploy(
              "eve",
              HOSTILE,
              new Data.Int(pick(INTS, random)),
              new Data.Text(pick(TEXTS, random)),
              new Data.ListOf(Collections.nCopies(random.nextInt(3), new Data.Int(0))),
              new Data.Int(random.nextInt(3)));
          world.settle();
        }
        world.cutAt(100_000);
        world.settle();
        assertThat(world.balance("carrier")).as(source).isEqualTo(500);
      }
    }
    assertThat(proved).isGreaterThan(SEEDS / 2);
  }

  private static String work(Random random) {
    String a = pick(NUMBERS, random);
    String b = pick(NUMBERS, random);
    String use = pick(USES, random).replace("A", a).replace("B", b);
    return pick(GUARDS, random).replace("A", a).replace("B", b).replace("?", use);
  }

  private static <T> T pick(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}

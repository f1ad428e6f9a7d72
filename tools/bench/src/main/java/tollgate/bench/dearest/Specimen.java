package tollgate.bench.dearest;

import static tollgate.bench.dearest.Operand.BLOB;
import static tollgate.bench.dearest.Operand.INTS;
import static tollgate.bench.dearest.Operand.MAP;
import static tollgate.bench.dearest.Operand.NESTED;
import static tollgate.bench.dearest.Operand.QUOTES;
import static tollgate.bench.dearest.Operand.SET;
import static tollgate.bench.dearest.Operand.TEXT;
import static tollgate.bench.dearest.Operand.TEXTS;
import static tollgate.bench.dearest.Operand.WIDE_INTS;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import tollgate.kernel.Limits;
import tollgate.protocol.Intent;

/**
 * One way to load a ledger: many deployments of a loop that repeats a term, and then does a last
 * one.
 *
 * @param term it may use the argument {@code x}, the counter {@code i} and the names in {@link
 *     #source}
 * @param repeats how often the term stands in the loop's body
 * @param programs how many different programs the deployments use
 * @param isTimed whether all the loops begin at one time, from timers
 */
public record Specimen(
    String term,
    String last,
    Operand operand,
    int operandBytes,
    int repeats,
    int turns,
    int deployments,
    int programs,
    boolean isTimed) {
  static final int DEPLOYMENTS_MAX = 4096;

  /** What the {@link Testbed} holds many of, and what "OPEN" opens. */
  static final String CONTRACT =
      """
      param tag: String
      new call, state in {
        publish call as "call/" ++ tag | state!(0, ()) |
        contract call(@offer: Stack) = { for (@n, _ <- state) { state!(caller(), offer) } }
      }
      """;

  private static final String PARAMETERS =
      "param x, turns: Nat, when: Int, tag: String, payee: Address\n";

  /** What starts a term that is a statement of a service's method. */
  private static final String IN_SERVICE = "METHOD ";

  /** The merge refuses a long loop that sends on a computed name, unless it listens there too. */
  private static final String HEARS_X = "for (_, _ <- @x) { Nil }";

  private static final int TRAITS = 9;
  private static final int BYTES = 60_000;
  private static final String CAUGHT_FAULT = "try { match i / 0 { _ => Nil } } else { Nil }";
  private static final String ADDRESS =
      "(\"" + "0".repeat(57) + "\" ++ (1000000 + i).toString()).hexToBytes()";
  private static final String NEW_ACCOUNT =
      "if (i == 0) { coins = mint(coin, 999) }; key = sha256(key); "
          + "deposit(coins.split(1) else (), estate(key, 0, payee))";
  private static final String SIGNATURE = hex("3044" + ("0220" + "5a".repeat(32)).repeat(2));
  private static final String KEY =
      hex("0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798");

  /** Where the search starts: each dear thing that we know of, by itself. */
  public static final List<Specimen> SEEDS =
      List.of(
          value("i + 1", INTS),
          value("x == x", NESTED),
          value("x.toSet()", TEXTS),
          value("x.toMap().keys().toList()", MAP),
          value("x.slice(0, 2000).toString()", WIDE_INTS),
          value("x.toByteArray()", NESTED),
          value("x.union(x)", MAP),
          value("x.diff(x)", SET),
          value("x.slice(1, 3000)", INTS),
          value("x.add(i)", SET),
          value("x.hexToBytes()", TEXT),
          value("x %% {\"a\": 1}", TEXT),
          value("x matches Set(~Int, ~Int ..._)", SET),
          value("x matches {_: Int ..._}", MAP),
          new Specimen(
              "match {@x!(i) | @1!(2)} { _ => Nil }", HEARS_X, INTS, BYTES, 8, 2048, 2, 1, false),
          loop(CAUGHT_FAULT, "Nil", INTS, 8),
          loop("keccak!(x, *c)", "Nil", BLOB, BYTES),
          loop("secp!(x, " + SIGNATURE + ", " + KEY + ", *c)", "Nil", BLOB, 40),
          loop("out!(x)", "Nil", WIDE_INTS, BYTES),
          loop("out!(x, x, x, x)", "Nil", QUOTES, BYTES),
          loop("emit(x)", "Nil", WIDE_INTS, BYTES),
          loop("emit(i)", "Nil", INTS, 8),
          loop("@x!()", HEARS_X, NESTED, BYTES),
          loop("@i!()", "Nil", INTS, 8),
          loop("@\"d\"!(x.slice(i, 3000), x.slice(1, i))", "Nil", INTS, BYTES),
          loop("@\"d\"!(x.slice(i, 30000))", "Nil", BLOB, BYTES),
          loop("new d in { d!(i) }", "Nil", INTS, 8),
          loop("new d in { d!(i) | @\"d\"!(*d) }", "Nil", INTS, 8),
          loop("c!(i) at now() + 1000", "Nil", INTS, 8),
          loop("for (<- c) { Nil } until when + 2000 else { Nil }", "Nil", INTS, 8),
          loop("c!(i) | @\"d\"!(*c)", "retire()", INTS, 8),
          loop("for (_ <<- c) { Nil }", "c!(x)", INTS, BYTES),
          loop("for (@Set((_,), (_, _) ..._) <<- c) { Nil }", "c!(x)", SET, 32_000),
          loop("for (@[_] <- @\"d\") { Nil } | @\"d\"!(i)", "Nil", INTS, 8),
          loop("c!(i)", "contract c(_) = { Nil }", INTS, 8),
          loop("insert!(i, *c)", "Nil", INTS, 8),
          loop("PAY", "Nil", INTS, 8),
          loop("GATHER", "Nil", INTS, 8),
          new Specimen("TRANSFER", "Nil", INTS, 8, 1, 0, DEPLOYMENTS_MAX, 1, false),
          new Specimen("OPEN", "Nil", INTS, 8, 1, 0, 2048, 1, false),
          new Specimen("CALL", "Nil", INTS, 8, 1, 0, 2048, 1, false),
          new Specimen("CALL", "Nil", INTS, 8, 8, 0, 512, 1, false),
          new Specimen("PAY", "Nil", INTS, 8, 1, 999, 2048, 1, false),
          new Specimen("new d in { d!(i) | @i!(*d) }", "Nil", INTS, 8, 4, 999, 2048, 1, false),
          new Specimen("Nil", "Nil", INTS, 8, 1, 0, DEPLOYMENTS_MAX, 1, false),
          new Specimen("match i + 1 { _ => Nil }", "Nil", INTS, 8, 4, 999, 2048, 1, false),
          new Specimen("match i + 1 { _ => Nil }", "Nil", INTS, 8, 4, 999, 512, 1, false),
          new Specimen("match i + 1 { _ => Nil }", "Nil", NESTED, BYTES, 1, 9999, 64, 1, false),
          new Specimen("match i + 1 { _ => Nil }", "Nil", INTS, 8, 512, 1, 256, 256, false),
          new Specimen(CAUGHT_FAULT, "Nil", INTS, 8, 512, 1, DEPLOYMENTS_MAX, 64, false),
          new Specimen("out!(x)", "Nil", WIDE_INTS, 256, 4, 99, 1024, 1, true),
          service("best = pay.split(1) else ()", 8, 1, 1, DEPLOYMENTS_MAX),
          service("w = (w + i) * 1000003 % (WIDE + i)", 8, 32, 256, 64),
          service("n = (i / (n - n) else 1)", 8, 64, 256, 64),
          service("key = keccak256(x)", 4000, 1, 256, 64),
          service(
              "if (secp256k1Verify(sha256(x), " + SIGNATURE + ", " + KEY + ")) { n = 1 }",
              8,
              1,
              64,
              64),
          service("emit(x)", 4000, 1, 24, 64),
          service("emit(i)", 8, 4, 256, 64),
          service("key = sha256(key); rows.put(key, x)", 8, 2, 256, 64),
          service("key = sha256(key); rows.put(key, x)", 4000, 1, 256, 64),
          service("key = sha256(key); rows.put(key, x)", 8, 1, 1, DEPLOYMENTS_MAX),
          service("deposit(pay.split(1) else (), payee)", 8, 4, 256, 64),
          service(
              "key = sha256(key); homes.put(key, rehome(pay.split(1) else (), payee))",
              8,
              2,
              256,
              64),
          service(NEW_ACCOUNT, 8, 2, 256, 64),
          service(NEW_ACCOUNT, 8, 1, 1, DEPLOYMENTS_MAX),
          service("burn(mint(coin, 1))", 8, 4, 256, 64),
          service("tick() at now()", 8, 2, 256, 64));

  private static Specimen service(String statement, int bytes, int repeats, int turns, int calls) {
    return new Specimen(
        IN_SERVICE + statement, "Nil", BLOB, bytes, repeats, turns, calls, 1, false);
  }

  /** Whether its deployments are direct calls to the {@link #serviceSource}. */
  boolean callsService() {
    return term.startsWith(IN_SERVICE);
  }

  /** Unless it issues an asset, it ends after the last call, so its way out is measured too. */
  String serviceSource() {
    return """
    param when: Int, payee: Address
    const WIDE = 100000000000000000000000000000000000000000000000000000000000
    service "dear" %4$s
      cell n: Int
      cell w: Wide
      cell key: Bytes<32>
      cell best: Stack
      table rows: Bytes<32> -> Bytes<%1$d>
      table homes: Bytes<32> -> Stack
      private method tick() { n = 1 }
      method run(x: Bytes<%1$d>, pay: Stack) { each i in %2$s { %3$s }; refund(pay) }
    }
    """
        .formatted(
            operandBytes,
            IntStream.range(0, Math.min(turns, Limits.OPERANDS_MAX)).boxed().toList(),
            String.join("; ", Collections.nCopies(repeats, term.substring(IN_SERVICE.length()))),
            term.contains("coin")
                ? "ends never { freezable asset coin; cell coins: Stack<coin>"
                : "ends by when to payee {");
  }

  private static Specimen value(String expression, Operand operand) {
    return new Specimen(
        "match " + expression + " { _ => Nil }", "Nil", operand, BYTES, 8, 2048, 2, 1, false);
  }

  private static Specimen loop(String term, String last, Operand operand, int bytes) {
    return new Specimen(term, last, operand, bytes, 4, 2048, 2, 1, false);
  }

  private static String hex(String digits) {
    return "\"" + digits + "\".hexToBytes()";
  }

  /** The source of one of its programs. */
  String source(int variant) {
    if (callsService()) {
      return """
    param x: Bytes<%d>, turns: Nat, when: Int, tag: String<16>, payee: Address
    purse wallet
    import service dear from "dear.rho"
    atomic as wallet { dear.run(x, draw(wallet, %d)) }
    """
          .formatted(operandBytes, turns * repeats + variant);
    }
    return PARAMETERS
        + switch (term) {
          case "TRANSFER" -> "deposit(draw(payer, %d), payee)".formatted(1 + variant);
          case "OPEN" -> opening(variant);
          case "CALL" -> calling(variant);
          case "PAY", "GATHER" -> paying(term.equals("PAY"), variant);
          default -> looping(variant);
        };
  }

  private String opening(int variant) {
    return CONTRACT.substring(CONTRACT.indexOf('\n'))
        + "| for (<- @%d) { Nil } until when else { Nil }".formatted(variant);
  }

  /** Calls a contract for each repeat. */
  private String calling(int variant) {
    StringBuilder imports = new StringBuilder();
    StringBuilder calls = new StringBuilder("Nil");
    for (int i = 0; i < Math.min(repeats, Intent.IMPORTS_MAX); i++) {
      imports.append("import c%d = \"call/\" ++ tag\n".formatted(i));
      calls.append(" | c%d!(draw(payer, %d))".formatted(i, 1 + variant));
    }
    return imports.append(calls).toString();
  }

  private String looping(int variant) {
    return """
        new loop, go, c, out(`rho:io:stdout`), keccak(`rho:crypto:keccak256Hash`),
            secp(`rho:crypto:secp256k1Verify`), insert(`rho:registry:insertArbitrary`) in {
          contract loop(@i) = { if (i > 0) { %s | loop!(i - 1) } else { %s } } |
          go!(%d) %s | for (_ <- go) { loop!(turns) }
        }
        """
        .formatted(
            String.join(" | ", Collections.nCopies(repeats, term)),
            last,
            variant,
            isTimed ? "at when" : "");
  }

  /** Pays a new purse in each turn, or gathers a stack of as many homes and then drops it. */
  private String paying(boolean paysAtOnce, int variant) {
    String step =
        paysAtOnce
            ? "deposit(one, " + ADDRESS + ") | loop!(i - 1, rest, kept)"
            : "loop!(i - 1, rest, join(kept, rehome(one, " + ADDRESS + ")))";
    return """
        new loop, go in {
          contract loop(@i, @left: Stack, @kept: Stack) = {
            if (i > 0) { split left at 1 into one, rest { %s } else { Nil } } else { %s }
          } |
          go!(%d) %s | let @all <- draw(payer, turns) in { for (_ <- go) { loop!(turns, all, ()) } }
        }
        """
        .formatted(step, last.contains("c") ? "Nil" : last, variant, isTimed ? "at when" : "");
  }

  /** A specimen that differs in a trait or two. */
  Specimen mutated(Random random) {
    Specimen other = SEEDS.get(random.nextInt(SEEDS.size()));
    int traits = 1 << random.nextInt(TRAITS);
    traits |= 1 << random.nextInt(TRAITS);
    boolean isMixed =
        random.nextBoolean()
            && term.contains(" ")
            && other.term.contains(" ")
            && !callsService()
            && !other.callsService();
    return new Specimen(
        has(traits, 0) ? (isMixed ? term + " | " + other.term : other.term) : term,
        has(traits, 1) ? other.last : last,
        has(traits, 2) ? Operand.values()[random.nextInt(Operand.values().length)] : operand,
        has(traits, 3) ? scaled(operandBytes, BYTES, random) : operandBytes,
        has(traits, 4) ? scaled(repeats, 2048, random) : repeats,
        has(traits, 5) ? scaled(turns, 1 << 16, random) : turns,
        has(traits, 6) ? scaled(deployments, DEPLOYMENTS_MAX, random) : deployments,
        has(traits, 7) ? scaled(programs, 256, random) : programs,
        has(traits, 8) != isTimed);
  }

  private static boolean has(int traits, int trait) {
    return (traits >> trait & 1) != 0;
  }

  /** Up to sixteen times more or less. */
  private static int scaled(int value, int max, Random random) {
    return Math.clamp(
        Math.round(Math.max(1, value) * Math.pow(16, random.nextDouble(-1, 1))), 1, max);
  }
}

package tollgate.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;
import tollgate.machine.Progress;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.prover.Unproved;

/** Source text through the prover, the checker and the machine. */
class ProvedTest {
  private static final int MUTANTS = 4000;
  private static final Options OPTIONS = Options.DEFAULT.withoutSource();
  private static final List<Hash> PAYER = List.of(Exchange.address("user"));

  private final Exchange exchange = new Exchange(Budget.DEFAULT);

  static Stream<String> loops() {
    return Stream.of(
        "contract loop(@n) = { if (n > 0) { out!(n) | loop!(n - 1) } } | loop!(200)",
        "contract loop(@n) = { match n { 0 => out!(\"done\") _ => loop!(n - 1) } } | loop!(200)",
        "contract loop(@i, @n) = { if (i < n) { loop!(i + 1, n) } } | loop!(0, 200)",
        """
        contract loop(@xs, @seen) = {
          match xs { [] => out!(seen) [x ...rest] => loop!(rest, seen ++ [x * 2]) }
        } | loop!([1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12], [])""",
        """
        contract loop(@n, @table) = {
          if (n <= 0) { out!("${1}" %% table) }
          else { new ack in { ack!(table.set(n, "x")) | for (@next <- ack) { loop!(n - 1, next) } } }
        } | loop!(30, {})""",
        """
        contract loop(@n, code) = { if (n > 0) { *code | loop!(n - 1, *code) } } |
        loop!(20, out!(Set(1, 2).union(Set(3))))""");
  }

  @ParameterizedTest
  @MethodSource("loops")
  void aLoopsBoundIsWithinHalfAgainOfWhatItUses(String loop) {
    VerifiedProgram program = prove(inScope(loop), OPTIONS);
    exchange.submit("user", program, List.of());
    exchange.finish();
    long used = exchange.machine().totals().spent();
    assertThat(exchange.notices()).isEmpty();
    assertThat(bound(program)).isBetween(used, used * 3 / 2);
  }

  @ParameterizedTest
  @MethodSource("loops")
  void aMutatedProofIsRefusedOrStillSafe(String loop) {
    byte[] proof = prove(inScope(loop), OPTIONS).bytes();
    Random random = new Random(1);
    int ran = 0;
    for (int i = 0; i < MUTANTS; i++) {
      byte[] bytes = proof.clone();
      int at = random.nextInt(bytes.length);
      bytes[at] = (byte) (i % 2 == 0 ? bytes[at] - random.nextInt(1, 4) : random.nextInt(70));
      if (Checker.check(bytes) instanceof VerifiedProgram mutant
          && mutant.instantiate(List.of(), PAYER) instanceof Instance) {
        Exchange alone = new Exchange(Budget.DEFAULT);
        alone.submit("user", mutant, List.of());
        alone.finish();
        ran++;
      }
    }
    assertThat(ran).isBetween(MUTANTS / 20, MUTANTS * 3 / 4);
  }

  /** The case that counting one deployment's wrappers gets wrong. */
  @Test
  void aSendThatWakesAnothersParkedCodeIsPaidByItsReserve() {
    String sleeper =
        "contract loop(@n) = { if (n > 0) { loop!(n - 1) } } | for (_ <- @\"wake\") { loop!(200) }";
    VerifiedProgram waker = prove("@\"wake\"!(Nil)", OPTIONS);
    exchange.submit("sleeper", prove(inScope(sleeper), OPTIONS), List.of());
    exchange.finish();
    Hash id = exchange.submit("waker", waker, List.of());
    exchange.finish();

    long setOff =
        exchange.progress.stream()
            .filter(each -> each.deployment().equals(id))
            .mapToLong(Progress::reductions)
            .sum();
    assertThat(setOff).isGreaterThan(1000);
    assertThat(-exchange.gain("waker")).isEqualTo(bound(waker)).isLessThan(5);
  }

  @Test
  void aCallerOfAnothersLoopPaysForEachTurnThroughTheToll() {
    String service =
        inScope("publish loop | contract loop(@n: Nat) = { if (n > 0) { loop!(n - 1) } }");
    exchange.submit("host", prove(service, OPTIONS), List.of());
    exchange.finish();
    long hostPaid = exchange.gain("host");
    Options importing = OPTIONS.withImports(Imports.fromSources(_ -> service));
    exchange.submit(
        "caller", prove("import loop from \"service\"\nloop!(500)", importing), List.of());
    exchange.finish();

    assertThat(exchange.gain("host")).isEqualTo(hostPaid);
    assertThat(exchange.gain("caller")).isLessThan(-2500);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "loop!!(draw(payer, 5))",
        "contract loop() = { loop!() } | loop!()",
        "contract loop(@n) = { if (n != 0) { loop!(n - 2) } } | loop!(-1)",
        "contract loop(_) = { Nil } | loop!!(1)",
        "contract loop(_) = { deposit(draw(payer, 1), deployer()) }",
        "loop!(draw(payer, 5)) | for (@s <- loop) { deposit(s, deployer()) | deposit(s, deployer()) }",
        "loop!(draw(payer, 5)) | for (@s <<- loop) { deposit(s, deployer()) }",
        """
        new state, judge in {
          publish loop | state!(0, draw(payer, 20)) |
          contract loop(@price) = { for (@best, @pot <- state) { judge!(price, best, pot) } } |
          contract judge(@price, @best, @pot) = { state!(price + best, pot) }
        }"""
      })
  void aProgramThatCouldMintRunForEverOrBeRobbedOfItsStateIsRefused(String body) {
    assertThat(Prover.prove(inScope(body), OPTIONS))
        .isInstanceOfSatisfying(
            Unproved.class, refusal -> assertThat(refusal.code()).isNotEqualTo("syntax"));
  }

  private static String inScope(String body) {
    return "new loop, out(`rho:io:stdout`) in {\n" + body + "\n}";
  }

  private static VerifiedProgram prove(String source, Options options) {
    return Prover.prove(source, options).orThrow().program();
  }

  private static long bound(VerifiedProgram program) {
    return program.instantiate(List.of(), PAYER).instanceOrThrow().bound();
  }
}

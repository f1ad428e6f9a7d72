package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In these sources, {@code PAY<n>} pays a split of {@code n} with an empty {@code else}. */
class ShortfallsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "PAY<100>",
        "deposit(pot.split(100) else (), owner)",
        "deposit(pay.split(100) else { emit(0); () }, owner)",
        "deposit(pay.split(100) else pay.upTo(1), owner)",
        "PAY<min(n, count(pot))>",
        "PAY<max(n, count(pay))>",
        "PAY<count(pay) * 101 / 100>",
        "PAY<count(pay) - n>",
        "PAY<count(pay) - 100>",
        "PAY<(count(pay) - 100) / 2>",
        "PAY<min(count(pay) - 100, 5)>",
        "require count(pay) >= 99 else \"no\"; PAY<count(pay) - 100>",
        "let rest = count(pay) - sold; require rest <= count(pay) else \"no\"; PAY<rest>",
        "PAY<count(pay) / 100 * 101>",
        "if (count(pay) < n) { abort \"no\" }; PAY<n>",
        "require count(pay) >= n * 100 else \"no\"; PAY<n * 100>",
        "require count(pay) >= debt else \"no\"; PAY<debt>",
        "let due = debts.get(0) else abort \"no\"; require count(pay) >= due else \"no\"; PAY<due>",
        "let due = prices.get(0) else n; require count(pay) >= due else \"no\"; PAY<due>",
        "var due = n; each _ in [1, 2] { due -= 1 }; require count(pay) >= due else \"no\"; PAY<due>",
        "require count(pay) >= 100 else \"no\"; PAY<30>; PAY<71>",
        "require count(pay) >= 99 else \"no\"; PAY<100>",
        "require count(pay) >= 100 or n == 0 else \"no\"; PAY<100>",
        "require count(pay) >= 100 else \"no\"; PAY<100>; PAY<100>",
        "require count(pay) >= 100 else \"no\"; each _ in [1, 2] { PAY<100> }",
        "require count(pay) >= sold else \"no\"; raise(); PAY<sold>",
        "if (n == 0) { require count(pay) >= 100 else \"no\" }; PAY<100>",
        "var due = count(pay); if (n == 0) { due = 100 }; PAY<due>",
        "let all = count(pot); raise(); deposit(pot.split(all) else (), owner)"
      })
  void aShortfallNeverPassesForAPayment(String code) {
    assertThat(Prover.prove(shop(code)).toString()).contains("goes on as if");

    var built = Prover.prove(shop(code), Options.DEFAULT.allowingFaults().withoutSource());
    assertThat(Inspection.objectionToBuilt(built.orThrow().program(), Map.of()).orElseThrow())
        .returns("stack-misuse", Unproved::code)
        .returns(6, Unproved::line);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "deposit(pay.upTo(100), owner)",
        "deposit(pay.split(100) else abort \"no\", owner)",
        "PAY<min(n, count(pay))>",
        "PAY<count(pay) * 3 / 100>",
        "PAY<max(count(pay) - 100, 0)>",
        "require count(pay) >= 100 else \"no\"; PAY<count(pay) - 100>",
        "let part = min(count(pay), sold); sold -= part; PAY<part>",
        "let items = count(pay) / 100; PAY<100 * items>",
        "require count(pay) >= 100 and n == 0 else \"no\"; PAY<60>",
        "require count(pay) == sold * 2 else \"no\"; PAY<sold * 2>",
        "if (n < 0 or count(pay) < n) { abort \"no\" }; PAY<n>",
        "require count(pay) >= tip else \"no\"; PAY<tip>",
        "let due = prices.get(0) else abort \"no\"; require count(pay) >= due else \"no\"; PAY<due>",
        "let due = prices.get(0) else 5; require count(pay) >= due else \"no\"; PAY<due>",
        "require count(pay) >= 100 else \"no\"; PAY<30>; PAY<70>",
        "each _ in [1, 2] { if (count(pot) >= 5) { deposit(pot.split(5) else (), owner) } }"
      })
  void anAmountThatFitsNeedsNoWayOut(String code) {
    var built = Prover.prove(shop(code)).orThrow().program();

    assertThat(Inspection.objectionToBuilt(built, Map.of())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"return pay", "{ refund(pay); return () }"})
  void norDoesItByWayOfAnotherMethodsResult(String otherwise) {
    String source =
        """
        purse owner
        service "shop" ends never {
          cell sold: Nat
          private method cut(pay: Stack): Stack { let p = pay.split(100) else %s; refund(pay); return p }
          method buy(pay: Stack) { deposit(cut(pay), owner); sold += 1 }
        }""";

    assertThat(Prover.prove(source.formatted(otherwise)).toString()).contains("goes on as if");
    assertThat(Prover.prove(source.formatted("abort \"no\""))).isInstanceOf(Proof.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"charge(); sold += 1", "sold += 1; charge()"})
  void norByAReturnToACallerThatSells(String sale) {
    String source =
        """
        purse owner
        service "shop" ends by 9000 to owner {
          cell sold: Nat
          cell till: Stack
          private method charge() { deposit(till.split(100) else %s, owner) }
          method buy() { %s }
        }""";

    assertThat((Unproved) Prover.prove(source.formatted("return", sale)))
        .returns("stack-misuse", Unproved::code)
        .returns(5, Unproved::line);
    assertThat(Prover.prove(source.formatted("abort \"no\"", sale))).isInstanceOf(Proof.class);
  }

  private static String shop(String code) {
    String change = code.contains("pot.split") ? "; refund(pay)" : "";
    return """
        purse owner
        service "shop" ends by 9000 to owner {
          cell sold: Nat; cell debt: Int; table debts: Nat -> Int; table prices: Nat -> Nat
          cell pot: Stack
          private method raise() { sold += 1; refund(pot) }
          method buy(n: Int, tip: Nat, pay: Stack) { sold += 1; %s }
        }"""
        .formatted(code.replaceAll("PAY<(.*?)>", "deposit(pay.split($1) else (), owner)") + change);
  }
}

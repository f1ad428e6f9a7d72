package tollgate.compiler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens that have left a row or a cell do not go home unless the code says so. */
class MovesTest {
  private static List<String> errorsOf(String code) {
    String source =
        """
        purse owner
        service "s" ends by 9000 to owner {
          cell pot: Stack
          table jobs: Nat -> (worker: Address, pay: Stack)
          table held: Nat -> Stack
          table payees: Nat -> Address
          private method settle(pay: Stack, to: Address) { deposit(pay, to) }
          private method next(): Stack { return held.take(1) else () }
          method go(given: Stack) { %s; refund(given) }
        }"""
            .formatted(code.replace("PAYEE", "payees.get(1) else return"));
    return Sources.compile(source) instanceof Compilation.Failed(var errors)
        ? errors.stream().map(Diagnostic::message).toList()
        : List.of();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "let job = jobs.take(1) else return; settle(job.pay, PAYEE)",
        "deposit(held.take(1) else return, PAYEE)",
        "settle(pot, PAYEE)",
        "deposit(pot.split(5) else return, PAYEE)",
        "deposit(next(), PAYEE)",
        "let s = next(); deposit(s, PAYEE)",
        "let s = pot; deposit(s, PAYEE)",
        "let job = jobs.take(1) else return; let s = job.pay; deposit(s, PAYEE)",
        "var s: Stack = (); s = held.take(1) else return; deposit(s, PAYEE)",
        "let s = if (now() > 5) { held.take(1) else return } else { next() }; deposit(s, PAYEE)",
        "let s = join(held.take(1) else (), held.take(2) else (), owner); deposit(s, PAYEE)",
        "var job = jobs.take(1) else return; job.pay = rehome(job.pay, owner); deposit(job.pay, PAYEE)"
      })
  void aReturnThatWouldSendThemHomeIsRefused(String code) {
    assertThat(errorsOf(code)).singleElement().asString().contains("go back to its home");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "let to = PAYEE; deposit(held.take(1) else return, to)",
        "jobs.put(1, (PAYEE, pot))",
        "deposit(pot, PAYEE)",
        "deposit(given.split(5) else return, PAYEE)",
        "let s = given.split(5) else return; deposit(s, PAYEE)",
        "let s = pot; let to = payees.get(1) else { refund(s); return }; deposit(s, to)",
        "deposit(if (now() > 5) { next() } else { held.take(2) else return }, owner)",
        "settle(pot, payees.get(1) else abort \"who?\")",
        "settle(pot, owner) at 5 else return"
      })
  void anyOtherIsNot(String code) {
    assertThat(errorsOf(code)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | each s in [1, 2, 1] { if (sold.has(s)) { return }; sold.put(s, to) }; deposit(pay, to)
          false | each s in [1] { sold.put(s, to) }; if (now() > 5) { return }; deposit(pay, to)
          false | sold.put(1, to); deposit(pay.split(200) else return, to)
          true | each s in [1, 2] { if (sold.has(s)) { return } }; sold.put(1, to); deposit(pay, to)
          true | if (now() > 9) { sold.put(1, to); deposit(pay, to); return }; if (now() > 5) { return }; deposit(pay, to)
          true | let data = (self(), to); emit(toByteArray(data)); deposit(pay, to)
          false | let me = self(); emit(toByteArray(me)); deposit(pay, me)
          """)
  void aCallersPaymentIsJudgedOnEachPathAndTurn(boolean isSound, String code) {
    String source =
        "service \"s\" ends never { table sold: Nat -> Address; method buy(to: Address, pay: Stack) { %s } }"
            .formatted(code);
    assertThat(Sources.compile(source))
        .isInstanceOf(isSound ? Compilation.Compiled.class : Compilation.Failed.class);
  }

  @Test
  void aReturnInALaterBranchKeepsNoUnpaidSale() {
    assertThatASaleIsRefused(
        "sold.put(1, to); if (count(pay) >= 200) { deposit(pay, to) } else { return }");
  }

  @Test
  void norDoesOneInAPrivateMethod() {
    assertThatASaleIsRefused("sold.put(1, to); charge(to, pay)");
  }

  @Test
  void norOneThatDropsWhatEarlierTurnsGathered() {
    assertThatASaleIsRefused(
        "var due: Stack = (); each s in [1, 2] { let part = pay.split(100) else return; due = join(due, part, caller()); sold.put(s, to) }; deposit(due, to)");
  }

  private static void assertThatASaleIsRefused(String code) {
    String source =
        """
        service "s" ends never {
          table sold: Nat -> Address
          private method charge(to: Address, pay: Stack) { deposit(pay.split(200) else return, to) }
          method buy(to: Address, pay: Stack) { %s }
        }"""
            .formatted(code);
    assertThat(Sources.compile(source)).isInstanceOf(Compilation.Failed.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | settle(pay) at time else return
          false | if (count(pay) == 0) { return }; PRICE
          false | if (count(pay) > 0) { PRICE }
          false | if (count(pay) < 100) { FEE; return }; PRICE
          false | deposit(pay.split(100) else { FEE; return }, owner)
          true | let tip = count(pay); if (tip > 0) { deposit(pay, owner) }
          true | if (time > 0) { FEE; return }; PRICE
          true | if (time > 0) { PRICE }
          true | if (count(pay) > 100) { PRICE } else { deposit(pay, owner) }
          """)
  void aCallerGetsOutOfNoPriceByGivingLess(boolean isSound, String code) {
    assertSale(isSound, code);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true | if (count(pay) >= 1) { deposit(pay, owner) }
          true | if (0 < count(pay)) { deposit(pay, owner) }
          true | let n = count(pay); if (n > 0) { deposit(pay.split(n) else (), owner) }
          true | let n = count(pay) / 100; if (n != 0) { deposit(pay.split(100 * n) else (), owner) }
          true | let n = count(pay) / 100; if (n < 1) { emit(0) } else { deposit(pay.split(n) else (), owner) }
          true | emit(count(pay)); if (time > 0) { PRICE }
          true | let n = count(pay); require n >= 100 else "no"; let late = now() > time; if (late) { PRICE }
          true | sold += count(pay); if (caller() != owner) { deposit(pay, owner) }
          false | if (count(pay) > 1) { deposit(pay, owner) }
          false | let n = count(pay) / 100; if (n > 0) { PRICE }
          false | let n = count(pay) / 100; if (n > 0) { deposit(pay, owner) }
          false | let n = count(pay) / 100; if (n > 0) { deposit(pay.split(n + 99) else (), owner) }
          false | let n = count(pay) / 100; if (n > 0) { deposit(pay.split(n) else (), owner); PRICE }
          false | var n = count(pay); if (n > 0) { n = 100; deposit(pay.split(n) else abort "no", owner) }
          false | var has = false; if (count(pay) > 99) { has = true }; let it = has; if (it) { PRICE }
          false | each n in [count(pay)] { let it = n; if (it > 99) { PRICE } }
          false | sold = count(pay); if (sold > 99) { PRICE }
          false | seen.put(1, count(pay)); if ((seen.get(1) else 0) > 99) { PRICE }
          false | note(count(pay)); if (sold > 99) { PRICE }
          false | charge(count(pay), pay)
          """)
  void aPaymentIsOptionalIfItIsOfNothingOrNoAmountDecides(boolean isSound, String code) {
    assertSale(isSound, code);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | if (count(pay) >= 100) { PRICE }; FEE
          false | if (count(pay) >= 100) { PRICE }; deposit(pay, caller())
          false | if (count(pay) >= 100) { PRICE }; giveChange(pay)
          false | if (count(pay) >= 100) { PRICE }; let back = home(pay) else caller(); deposit(pay, back)
          false | if (count(pay) >= 100) { PRICE }; deposit(pay, who())
          false | if (count(pay) >= 100) { PRICE }; deposit(pay, same(caller()))
          true | if (count(pay) >= 100) { PRICE }; deposit(pay, same(owner))
          false | if (count(pay) >= 100) { PRICE }; toFirst(pay, (caller(), owner))
          true | if (count(pay) >= 100) { PRICE }; toFirst(pay, (owner, caller()))
          false | let (a, _) = (caller(), 1); if (count(pay) >= 100) { PRICE }; deposit(pay, a)
          false | var a = owner; a = caller(); if (count(pay) >= 100) { PRICE }; deposit(pay, a)
          false | var a = owner; each b in [caller()] { a = b }; if (count(pay) >= 100) { PRICE }; deposit(pay, a)
          false | if (count(pay) >= 100) { PRICE }; deposit(pay, if (time > 0) { owner } else { caller() })
          false | last = caller(); if (count(pay) >= 100) { PRICE }; deposit(pay, last)
          false | remember(); if (count(pay) >= 100) { PRICE }; deposit(pay, last)
          true | if (count(pay) >= 100) { PRICE }; deposit(pay, last); remember()
          false | agents.put(owner, caller()); if (count(pay) >= 100) { PRICE }; deposit(pay, agents.get(owner) else owner)
          true | if (count(pay) >= 100) { PRICE }; deposit(pay, agents.get(caller()) else owner)
          false | if (count(pay) >= 100) { let due = pay.upTo(100); deposit(due, agents.get(owner) else caller()) }; FEE
          true | if (count(pay) >= 100) { PRICE }; settle(pay)
          true | if (count(pay) >= 100) { PRICE }; FEE; refund(pay)
          false | let buyer = caller(); if (count(pay) >= 100) { PRICE }; deposit(pay, buyer)
          false | if (count(pay) < 100) { emit(0) } else { PRICE }; FEE; deposit(pay, caller())
          false | if (count(pay) >= 100) { settle(pay.split(100) else abort "no") }; FEE
          false | var due: Stack = (); if (count(pay) > 99) { due = pay.upTo(100) }; deposit(due, owner); FEE
          false | each _ in [1, 2] { if (count(pay) >= 100) { PRICE }; FEE }
          true | if (count(pay) >= 100) { PRICE }; deposit(pay, owner)
          true | if (count(pay) >= 100) { PRICE } else { FEE }; deposit(pay, caller())
          true | if (count(pay) >= 100) { PRICE } else { refund(pay) }
          false | if (count(pay) >= 100) { refund(rehome(pay, owner)) }
          true | if (time > 0) { PRICE }; FEE; deposit(pay, caller())
          true | if (count(pay) > 500) { deposit(pay.upTo(400), caller()) }; PRICE
          true | let n = count(pay) / 100; if (n > 0) { deposit(pay.split(n) else (), owner) }; FEE
          """)
  void noLaterPaymentHidesASkippedPrice(boolean isSound, String code) {
    assertSale(isSound, code, "");
  }

  @Test
  void aCallThatHasChangedNothingMayGiveAllBack() {
    String source =
        """
        purse owner
        service "s" ends never {
          cell sold: Nat
          method buy(pay: Stack) {
            if (count(pay) >= 100) { sold += 1; deposit(pay.upTo(100), owner) }
            deposit(pay, caller())
          }
        }""";
    assertThat(((Compilation.Compiled) Sources.compile(source)).faults()).isEmpty();
  }

  @Test
  void norIsAPriceSkippedInATimerThatWasHandedTheStack() {
    assertSale(
        false,
        "try later(pay) at time else abort \"no\"",
        "private method later(pay: Stack) { if (count(pay) > 99) { PRICE } }");
  }

  @Test
  void norOneWhoseChangeGoesToTheCallerUnderAnotherName() {
    assertSale(
        false,
        "sell(pay, caller())",
        "private method sell(pay: Stack, buyer: Address) { if (count(pay) > 99) { PRICE }; deposit(pay, buyer) }");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | LATER(pay, caller()) NOW | if (count(pay) > 99) { PRICE }; deposit(pay, to)
          true | LATER(pay, owner) NOW | if (count(pay) > 99) { PRICE }; deposit(pay, to)
          true | LATER(pay, caller()) NOW | PRICE; deposit(pay, to)
          true | LATER(pay, caller()) NOW | if (count(pay) > 99) { PRICE } else { refund(pay) }
          true | LATER(pay, caller()) NOW | if (sold > 9) { PRICE }; deposit(pay, to)
          false | LATER(pay, owner) NOW | charge(count(pay), pay)
          false | let who = caller(); later(pay, who) | if (count(pay) > 99) { PRICE }; deposit(pay, to)
          true | later(pay, owner) | if (count(pay) > 99) { PRICE }; deposit(pay, to)
          """)
  void aCallersStackAndAddressAreFollowedIntoOtherMethods(
      boolean isSound, String code, String body) {
    assertSale(
        isSound,
        code.replace("LATER", "try later").replace("NOW", "at time else abort \"no\""),
        "private method later(pay: Stack, to: Address) { %s }".formatted(body));
  }

  @Test
  void andFromOneTimerIntoTheNext() {
    assertSale(
        false,
        "try first(pay, time) at time else abort \"no\"",
        """
        private method last(pay: Stack) { if (count(pay) > 99) { PRICE } }
        private method first(pay: Stack, t: Int) { try last(pay) at t else abort "no" }""");
  }

  /** These are errors, which no leave to allow faults lets through. */
  private static void assertSale(boolean isSound, String code) {
    assertThat(assertSale(isSound, code, "") instanceof Compilation.Compiled).isEqualTo(isSound);
  }

  private static Compilation assertSale(boolean isSound, String code, String method) {
    String source =
        """
        purse owner
        service "s" ends by 9000 to owner {
          cell sold: Nat
          table seen: Nat -> Nat
          private method settle(pay: Stack) { deposit(pay, owner) }
          private method giveChange(rest: Stack) { deposit(rest, caller()) }
          cell last: Address = owner
          table agents: Address -> Address
          private method who(): Address { return caller() }
          private method same(it: Address): Address { return it }
          private method remember() { last = caller() }
          private method toFirst(rest: Stack, both: (Address, Address)) { let (a, _) = both; deposit(rest, a) }
          private method note(n: Nat) { sold = n }
          private method charge(n: Nat, pay: Stack) { if (n > 99) { PRICE } }
          method buy(time: Int, pay: Stack) { sold += 1; %s }
          %s
        }"""
            .formatted(code, method)
            .replace("PRICE", "deposit(pay.split(100) else abort \"no\", owner)")
            .replace("FEE", "deposit(pay.split(1) else abort \"no\", owner)");
    Compilation result = Sources.compile(source);
    List<Diagnostic> errors =
        switch (result) {
          case Compilation.Failed it -> it.errors();
          case Compilation.Compiled it -> it.faults();
        };
    assertThat(errors.isEmpty() ? "sound" : errors.getFirst().message())
        .contains(isSound ? "sound" : "go back to its home");
    return result;
  }
}

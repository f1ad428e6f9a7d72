package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Effects;
import tollgate.state.ServiceStory.Published;

/**
 * In code that an earlier release built, a timer that the end moves before gets its turn or its
 * {@code else}, and only one. That holds too if it was set under that release's rules.
 */
@ParameterizedClass
@EnumSource(names = {"RULES_7", "RULES_8"})
class OutlivingTimersTest {
  private static final String SERVICE =
      """
      ends by 2_000_000 to owner %s {
        cell fuel: Stack = draw(owner, 900)
        cell wages: Stack = draw(owner, 50)
        cell paid: Bool
        method close() { endAt(now()) }
        private method give(n: Nat) {
          let some = wages.split(min(n, count(wages))) else return
          emit(count(some))
          deposit(some, owner)
        }
        %s
      }""";

  private final Edition setUnder;
  private final Exchange exchange;
  private final ServiceStory story;

  OutlivingTimersTest(Edition setUnder) {
    this.setUnder = setUnder;
    this.exchange = new Exchange(setUnder, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
    this.story = new ServiceStory(exchange);
  }

  @ParameterizedTest
  @ValueSource(strings = {"give(50)", "{ give(50); return }", "{ give(50); endAt(1_900_000) }"})
  void aChainTakesItsElseBeforeTheEndAndIsChargedNoFurtherPeriod(String otherwise) {
    Published s =
        deploy(
            """
            private method pay() { give(10); pay() at now() + 60_000 from fuel else %s }
            on start { pay() at now() from fuel else abort "dry" }
            on end { emit("end") }"""
                .formatted(otherwise));
    assertThat(eventsOnceClosed(s)).containsExactly("10", "40", "\"end\"");
    assertThat(exchange.nowMs).isLessThan(1_060_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1_500_000", "now() + 60_000"})
  void butNoTimerTakesTheElseOfAnotherPlace(String start) {
    Published s =
        deploy(
            """
            private method pay() { give(10); pay() at now() + 60_000 from fuel else give(50) }
            on start { pay() at %s from fuel else abort "dry" }"""
                .formatted(start));
    assertThat(eventsOnceClosed(s)).isEmpty();
  }

  @Test
  void aRenewalIsToldFromAStartOnAGivenDate() {
    Published s =
        deploy(
            """
            private method pay() { give(10); pay() at now() + 60_000 from fuel else give(50) }
            on start { pay() at 1_005_000 from fuel else abort "dry" }""");
    exchange.nowMs = 1_005_000;
    assertThat(eventsOnceClosed(s)).containsExactly("10", "40");
  }

  /** Rules 7 did not note that anything was owed. */
  @Test
  void aTimerOfReplacedCodeKeepsItsTurn() {
    String upgradable = "upgradable by owner after 1000";
    String members =
        "private method pay() { give(10) }\n method owe() { pay() at 1_500_000 else %s }\n method soon() { pay() at 1_400_000 }";
    Published s =
        story.deployAsOldBytes("s", SERVICE.formatted(upgradable, members.formatted("give(50)")));
    story.call(1, "s.owe()", s);
    story.upgrade(s, SERVICE.formatted(upgradable, members.formatted("()")));
    story.call(1, "s.soon()", s);
    assertThat(eventsOnceClosed(s))
        .filteredOn("10"::equals)
        .hasSize(setUnder == Edition.RULES_8 ? 1 : 0);
  }

  @Test
  void itsElseSeesItsOwnLocals() {
    Published s =
        deploy(
            """
            private method pay(n: Nat) { pay(n) at now() + 60_000 from fuel else give(n) }
            method hire(n: Nat) { pay(n) }""");
    story.call(1, "s.hire(3); s.hire(4)", s);
    assertThat(eventsOnceClosed(s)).containsExactly("3", "4");
  }

  /** Rules 7 kept no locals, so there the turn runs and then takes the else. */
  @Test
  void evenThoseThatTheTimerWasNotGiven() {
    Published s =
        deploy(
            """
            private method pay(left: Nat) {
              give(10)
              pay(max(left - 10, 0)) at now() + 60_000 from fuel else give(max(left - 10, 0))
            }
            on start { pay(40) }""");
    assertThat(eventsOnceClosed(s))
        .isEqualTo(setUnder == Edition.RULES_8 ? List.of("10", "30") : List.of("10", "10", "20"));
  }

  @Test
  void anElseThatOnlyTellsRunsInPlaceOfATurnThatWouldPay() {
    Published s =
        deploy(
            """
            private method forfeit(id: Nat) { give(50) }
            method set(id: Nat, due: Int) { forfeit(id) at due else emit((id, due)) }""");
    story.call(1, "s.set(7, 1_500_000)", s);
    assertThat(eventsOnceClosed(s)).containsExactly("(7, 1500000)");
  }

  @Test
  void anyOtherTimerKeepsItsTurnAtItsOwnTimeAndPaysNothingTwice() {
    Published s =
        deploy(
            """
            private method settle() { emit(now() >= 1_500_000); if (not paid) { paid = true; give(20) } }
            method claim() { settle() }
            method owe() { settle() at 1_500_000 else give(20) }
            on end { emit("end") }""");
    story.call(1, "s.owe(); s.claim()", s);
    assertThat(eventsOnceClosed(s)).containsExactly("false", "20", "true", "\"end\"");
  }

  @Test
  void soDoesAChainWhoseElseStandsForCodeThatHasRun() {
    Published s =
        deploy(
            """
            private method pay() {
              if (paid) { give(20) }
              pay() at now() + 60_000 from fuel else { give(5); return }
              paid = true
            }
            on start { pay() }""");
    assertThat(eventsOnceClosed(s)).containsExactly("20", "5");
  }

  @Test
  void andOneWhoseElseAborts() {
    Published s =
        deploy(
            """
            private method pay() {
              emit(paid)
              if (paid) { return }
              try pay() at now() + 60_000 from fuel else { give(5); require not paid else "paid" }
            }
            on start { pay(); paid = true }""");
    assertThat(eventsOnceClosed(s)).containsExactly("false", "true");
  }

  @Test
  void suchATurnDoesNotBringTheServiceBack() {
    Published s =
        deploy(
            """
            private method renew() { endAt(1_900_000); emit(endsAt() < 1_500_000) }
            on start { renew() at 1_500_000 else give(5) }""");
    assertThat(eventsOnceClosed(s)).containsExactly("true");
  }

  @Test
  void aTimerWhoseElseOnlyStopsIsStillDropped() {
    Published s =
        deploy(
            """
            private method ring() { emit("rang") }
            private method pay() { give(10); pay() at now() + 60_000 from fuel else refund(wages) }
            on start { pay(); ring() at 1_500_000 else emit("never") }""");
    assertThat(eventsOnceClosed(s)).containsExactly("10", "\"never\"");
  }

  private Published deploy(String members) {
    return story.deployAsOldBytes("s", SERVICE.formatted("", members));
  }

  private List<String> eventsOnceClosed(Published service) {
    exchange.cut();
    if (setUnder != Edition.RULES_8) {
      exchange.switchRules();
    }
    story.call(1, "s.close()", service);
    exchange.runOut();
    return exchange.receipts.stream()
        .flatMap(it -> it.effects().events().stream())
        .map(Effects.Event::value)
        .toList();
  }
}

package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.machine.Budget;
import tollgate.protocol.Effects;
import tollgate.prover.Attempt;
import tollgate.prover.Options;
import tollgate.prover.Proof;
import tollgate.prover.Prover;
import tollgate.prover.Unproved;
import tollgate.state.ServiceStory.Published;

/** A timer gets its turn or its {@code else}, or its source is refused. */
class TimerElseTest {
  private static final String SERVICE =
      """
      ends by 2_000_000 to owner %s {
        cell fuel: Stack = draw(owner, 900)
        cell wages: Stack = draw(owner, 50)
        %s
      }""";
  private static final String UPGRADABLE = "upgradable by owner after 1000";
  private static final String PAY =
      "private method pay() { pay() at now() + 1000 from fuel else %s }\n";
  private static final String REST = PAY.formatted("emit(\"the rest\")");
  private static final String CLOSE = "method close() { endAt(now()) }\n";

  private final Exchange exchange = new Exchange(Budget.DEFAULT);
  private final ServiceStory story = new ServiceStory(exchange);

  @ParameterizedTest
  @ValueSource(longs = {0, 1_009_900, 1_011_000, 3_000_000})
  void timersPastAnEndThatWasFixedAtTheStartEachTakeTheirElse(long resumedMs) {
    deploy(REST + "on start { endAt(1_010_000); pay() at 1_007_500; pay() at 1_008_200 }");
    exchange.nowMs = Math.max(exchange.nowMs, resumedMs);
    assertThat(eventsByTheEnd()).containsExactly("\"the rest\"", "\"the rest\"");
  }

  @Test
  void soDoesOneThatACallPaysFor() {
    Published service =
        deploy(
            """
            on start { endAt(1_010_000) }
            private method ring() { emit("rang") }
            method set(due: Int) { ring() at due else emit("never") }""");
    story.call(1, "s.set(1_010_001); s.set(1_010_000)", service);
    assertThat(eventsByTheEnd()).containsExactly("\"never\"", "\"rang\"");
  }

  @Test
  void andOneThatTheEndItselfSets() {
    deploy("private method ring() { emit(1) }\n on end { ring() at 0 else emit(\"never\") }");
    assertThat(eventsByTheEnd()).containsExactly("\"never\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"else abort \"too late\"", ""})
  void aCallThatNeedsSuchATimerAborts(String otherwise) {
    Published service =
        deploy(
            """
            on start { endAt(1_010_000) }
            private method ring() { emit("rang") }
            method set(due: Int) { ring() at due %s }"""
                .formatted(otherwise));
    assertThat(Exchange.faults(story.call(1, "s.set(1_010_001)", service))).hasSize(1);
    story.call(1, "s.set(1_010_000)", service);
    assertThat(eventsByTheEnd()).containsExactly("\"rang\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s; endAt(1_010_000)", "endAt(1_010_000); %s"})
  void andSoDoesAStartThatNeedsOne(String start) {
    String members = "private method ring() { emit(1) }\n on start { " + start + " }";
    String late = members.formatted("ring() at 1_010_001 else abort \"too late\"");
    assertThat(Exchange.faults(story.run(story.draft("s", SERVICE.formatted("", late)).entry())))
        .containsExactly("out-of-range");
    deploy(late.replace("1_010_001", "1_010_000"));
    assertThat(eventsByTheEnd()).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"else abort \"too late\"", ""})
  void andACallFromAnotherServicesTimer(String otherwise) {
    Published jobs =
        deploy(
            """
            on start { endAt(1_010_000) }
            private method ring() { emit("rang") }
            method set(due: Int) { ring() at due %s }"""
                .formatted(otherwise));
    story.deploy(
        "agent",
        """
        ends by 1_500_000 to owner {
          private method book(due: Int) { s.set(due); emit(due) }
          on start { try book(1_010_001) at 1_005_000; try book(1_010_000) at 1_005_000 }
        }""",
        jobs);
    exchange.nowMs = 1_005_000;
    assertThat(eventsByTheEnd()).containsExactly("1010000", "\"rang\"");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTurnIsUndoneByAnEarlyEndOnlyIfItsElseSaysSo(boolean aborts) {
    deploy(
        """
        on start { endAt(1_010_000); try pay() at 1_009_500 }
        private method ring() { emit(2) }
        private method pay() { emit(1); ring() at now() + 1000 %s }"""
            .formatted(aborts ? "else abort \"dry\"" : ""));
    assertThat(eventsByTheEnd()).hasSize(aborts ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        CLOSE,
        "method renew() { endAt(endsAt() + 1000) }",
        "private method stop() { endAt(0) }\n on start { stop() at 1_005_000 }",
        "on start { endAt(1_010_000); pay() }",
        "private method begin() { pay() }\n on start { begin(); endAt(1_010_000) }"
      })
  void anElseThatAMovingEndCouldSkipIsRefusedWithItsLine(String members) {
    Unproved why = (Unproved) prove(REST + members);
    assertThat(why.code()).isEqualTo("dropped-else");
    assertThat(why.line()).isEqualTo(5);
    assertThat(why.advice()).contains("`on end`");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "deposit(wages, owner)",
        "endAt(now() + 5000)",
        "{ refund(fuel); emit(1) }",
        "{ pay() at now() + 9 from wages else () }"
      })
  void soIsAnyThatDoesMoreThanTheEndWould(String otherwise) {
    assertThat(codeOf(prove(PAY.formatted(otherwise) + CLOSE))).isEqualTo("dropped-else");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"()", "return", "endAt(now())", "{ refund(wages); refund(fuel); return }"})
  void butNotOneThatOnlyStops(String otherwise) {
    assertThat(prove(PAY.formatted(otherwise) + CLOSE)).isInstanceOf(Proof.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"again(); emit(2)", "relay(); emit(2)", "each _ in [1, 2] { again() }"})
  void norMayItReturnEarlyToACallerThatGoesOn(String turn) {
    String members =
        """
        private method again() { pay() at now() + 1000 from fuel else return; emit(1) }
        private method relay() { again() }
        private method pay() { %s }
        """
            + CLOSE;
    assertThat(codeOf(prove(members.formatted(turn)))).isEqualTo("dropped-else");
    assertThat(prove(members.formatted("emit(2); relay()"))).isInstanceOf(Proof.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"if (not armed) { emit(1) }", "if (not marks.has(1)) { emit(1) }"})
  void norSkipWhatTheEndWouldSee(String end) {
    String members =
        """
        cell armed: Bool
        table marks: Nat -> ()
        private method pay() { armed = false; pay() at now() + 1000 from fuel else return; armed = true; marks.put(1) }
        """
            + CLOSE;
    assertThat(prove(members)).isInstanceOf(Proof.class);
    assertThat(codeOf(prove(members + "on end { %s }".formatted(end)))).isEqualTo("dropped-else");
  }

  @Test
  void norMayItRefundWhatTheEndWouldPayToAnother() {
    String members = PAY.formatted("refund(wages)") + CLOSE + "on end { deposit(wages, self()) }";
    assertThat(codeOf(prove(members))).isEqualTo("dropped-else");
  }

  @Test
  void whatTheRefusalAdvisesPaysTheRestOnce() {
    Published service =
        deploy(
            PAY.formatted("endAt(now())")
                + CLOSE
                + "on start { pay() }\n on end { emit(\"the rest\") }");
    story.call(1, "s.close()", service);
    assertThat(eventsByTheEnd()).containsExactly("\"the rest\"");
  }

  @Test
  void noUpgradeAddsAnEarlyEndUnderAWaitingElse() {
    Published service = story.deploy("s", SERVICE.formatted(UPGRADABLE, REST));
    String next = SERVICE.formatted(UPGRADABLE, PAY.formatted("()") + CLOSE);
    assertThat(codeOf(story.successor(service, next))).isEqualTo("dropped-else");
  }

  @Test
  void norSuchAnElseOnceTheEndMayHaveMoved() {
    String first = "on start { endAt(1_500_000) }\n";
    Published service = story.deploy("s", SERVICE.formatted(UPGRADABLE, first));
    assertThat(codeOf(story.successor(service, SERVICE.formatted(UPGRADABLE, REST))))
        .isEqualTo("dropped-else");
  }

  private Published deploy(String members) {
    return story.deploy("s", SERVICE.formatted("", members));
  }

  private Attempt prove(String members) {
    return Prover.prove(story.sourceOf("s", SERVICE.formatted("", members)), Options.DEFAULT);
  }

  private static String codeOf(Attempt attempt) {
    return attempt instanceof Unproved why ? why.code() : "proved";
  }

  private List<String> eventsByTheEnd() {
    exchange.runOut();
    return exchange.receipts.stream()
        .flatMap(it -> it.effects().events().stream())
        .map(Effects.Event::value)
        .toList();
  }
}

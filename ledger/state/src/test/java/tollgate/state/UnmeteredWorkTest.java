package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Refusal;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.state.CheckedCut.Entry;

/** What a cut allocates stands for its work, and must follow from its ticks. */
class UnmeteredWorkTest {
  private static final Options BARE = Options.DEFAULT.allowingFaults().withoutSource();

  @ParameterizedTest
  @EnumSource(from = "RULES_8")
  void aLongOpenNameIsHashedOnceHoweverManyCallsLeadToIt(Edition rules) {
    Exchange exchange = exchangeUnder(rules);
    String name = "@[" + times(120, "[".repeat(60) + "]".repeat(60), ",") + "]";
    exchange.cut(
        exchange.deploy(0, bare("contract @\"hub\"(@x) = { " + name + "!(0) }"), it -> it));
    exchange.cut(exchange.deploy(0, "for (@x <- @\"tail\") { Nil } until 9000000 else { Nil }"));
    exchange.cut(exchange.sendTo(0, "contract @\"hub\"(@x) = { @\"tail\"!(x) }"));
    String call =
        """
        param n: Nat
        new go in { contract go(@i) = { if (i > 0) { go!(i - 1) } else { @"hub"!(1) } } | go!(n) }""";

    assertMetered(
        exchange,
        Stream.generate(() -> exchange.sendTo(1, call, new Data.Int(2000))).limit(250).toList());
  }

  @ParameterizedTest
  @EnumSource(from = "RULES_8")
  void norHoweverManyDeclareIt(Edition rules) {
    Exchange exchange = exchangeUnder(rules);
    String name = "@[" + times(120, "[".repeat(60) + "]".repeat(60), ",") + "]";
    VerifiedProgram call = bare("if (height() < 0) { " + name + "!(0) }");

    assertMetered(
        exchange, Stream.generate(() -> exchange.deploy(1, call, it -> it)).limit(600).toList());
  }

  @ParameterizedTest
  @EnumSource(from = "RULES_8")
  void settingATimerDoesNotWalkItsElse(Edition rules) {
    Exchange exchange = exchangeUnder(rules);
    ServiceStory story = new ServiceStory(exchange);
    ServiceStory.Published timers =
        story.deploy(
            "timers",
            """
            ends by 9000000000000 to owner {
              private method tick() {}
              method go(b: Bool, k: Int, turns: List<Bool, 20>) {
                each _ in turns { each _ in turns { tick() at 8000000000000 else { %s } } }
                require b else "undone"
              }
            }"""
                .formatted(tree(300)));
    Entry call = story.block(1, "timers.go(false, 1, [" + times(20, "true", ",") + "])", timers);

    assertMetered(exchange, List.of(call));
    assertThat(Exchange.faults(exchange.answer(call))).containsExactly("aborted");
  }

  @ParameterizedTest
  @EnumSource(from = "RULES_8")
  void aComputedNameIsExaminedOnceHoweverOftenItIsSentOn(Edition rules) {
    Exchange exchange = exchangeUnder(rules);
    String name = "(" + times(250, "Nil", ",") + ", height())";
    String sends = times(30, "{" + times(100, "@n!()", "|") + "}", "|");
    String source =
        "if (height() < 0) { let @n = %s in { %s } | for (<- @%1$s) { Nil } }"
            .formatted(name, sends);

    assertMetered(exchange, List.of(exchange.deploy(1, bare(source), it -> it)));
  }

  private static void assertMetered(Exchange exchange, List<Entry> entries) {
    Applied applied = exchange.cutOf(List.of(entries));
    assertThat(applied.dropped()).isEmpty();
    assertThat(exchange.receipts).noneMatch(it -> it.refusal() instanceof Refusal.TypeConflict);
    assertThat(exchange.allocatedBytes).isLessThan((16 << 20) + 40 * applied.workTicks());
  }

  private static String tree(int leaves) {
    return leaves == 1
        ? "emit(k)"
        : "if(b){%s}else{%s}".formatted(tree(leaves / 2), tree(leaves - leaves / 2));
  }

  private static String times(int count, String part, String between) {
    return String.join(between, Collections.nCopies(count, part));
  }

  private static VerifiedProgram bare(String source) {
    return Prover.prove(source, BARE).orThrow().program();
  }

  private static Exchange exchangeUnder(Edition rules) {
    return new Exchange(rules, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
  }
}

package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Footprints.LARGE;
import static tollgate.state.Footprints.leaf;
import static tollgate.state.Footprints.numbers;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tollgate.codec.Bytes;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.state.ServiceStory.Published;

/** Work that a cut does not count shows as memory that it allocates for too few ticks. */
@SuppressWarnings("InlineFormatString") // They are sources.
class ServiceWorkTest {
  private static final int BYTES_PER_TICK_MAX = 40;

  /** What a cut may allocate whatever it counts. */
  private static final long FREE_BYTES = 40 << 20;

  private static final String DIARY =
      """
      ends never {
        private method note(text: Bytes<65000>) { }
        private method ping() { }
        method notes(first: Nat) {
          let a = toUtf8Bytes("%s")
          let b = a ++ a ++ a ++ a ++ a ++ a ++ a ++ a
          let text = b ++ b ++ b ++ b ++ b ++ b ++ b ++ b
          each i in %s { note(text) at (1000 + first + i) * 65536 }
        }
        method pings() {
          each i in %s { each j in %3$s { ping() at (1000 + 20 * i + j) * 65536 + 100 } }
        }
      }
      """
          .formatted("x".repeat(1000), numbers(25), numbers(20));

  private Exchange exchange;
  private ServiceStory story;

  @ParameterizedTest
  @EnumSource(from = "RULES_6")
  void anUpgradeChecksNoProgramOfItsImports(Edition rules) {
    start(rules, 1);
    List<Published> hubs = List.of(hub("a", LARGE), hub("b", LARGE));
    String rest = "ends never upgradable by owner after 60000 { view v(): Nat { return %s.v() } }";
    for (int i = 0; i < 20; i++) {
      Published hub = hubs.get(i % 2);
      String source = rest.formatted(hub.label());
      Published target = story.deploy("t" + i, source, hub);
      story.post(0, target, story.successor(target, source, hub).orThrow().program().bytes());
    }
    exchange.nowMs += 60_000;
    Applied applied = exchange.cut();
    assertThat(applied.receipts()).hasSize(20);
    assertCounted(applied);
  }

  @ParameterizedTest
  @EnumSource(from = "RULES_6")
  void norDoesABirthWhoseImportsHaveGrown(Edition rules) {
    start(rules, 1);
    List<Published> leaves = Footprints.leaves(story, "leaf", 28, leaf(0));
    List<Published> hubs =
        List.of(
            Footprints.hub(story, "a", leaves.subList(0, 14)),
            Footprints.hub(story, "b", leaves.subList(14, 28)));
    for (Published each : leaves) {
      story.post(0, each, story.successor(each, leaf(LARGE)).orThrow().program().bytes());
    }
    exchange.cut();
    String rest = "ends never { on start { abort \"no\" }\nview v(): Nat { return %s.v() } }";
    assertCounted(
        cutOf(
            40,
            i -> story.draft("s", rest.formatted("ab".charAt(i % 2)), hubs.get(i % 2)).entry()));
  }

  @ParameterizedTest
  @EnumSource(from = "RULES_6")
  void aWideCutChecksEachProgramOnce(Edition rules) {
    start(rules, 4);
    List<Published> hubs = List.of(hub("a", LARGE), hub("b", LARGE));
    Applied applied =
        cutOf(
            200,
            i -> story.block(1, "return %s.v()".formatted("ab".charAt(i % 2)), hubs.get(i % 2)));
    assertThat(applied.receipts()).hasSize(200);
    assertCounted(applied);
  }

  @Test
  void postingASmallUpgradeDoesNotWalkTheLargeCodeEachTime() {
    start(Edition.NEWEST, 1);
    String rest = "ends never upgradable by owner after 60000 { cell c: Bool\nmethod f() { %s } }";
    Published large =
        story.deploy(
            "s", rest.formatted("if (c) { %s }\n".formatted("c=c;".repeat(200)).repeat(20)));
    byte[] small = story.successor(large, rest.formatted("")).orThrow().program().bytes();
    String post = "s.upgrade(\"%s\".hexToBytes())".formatted(HexFormat.of().formatHex(small));
    Applied applied = cutOf(300, _ -> story.block(0, post, large));
    assertThat(applied.receipts()).hasSizeGreaterThan(10).flatMap(Exchange::faults).isEmpty();
    assertCounted(applied);
  }

  @Test
  void smallTimersLeaveTheLargeOnesBesideThemAlone() {
    start(Edition.NEWEST, 1);
    CheckedCut.Entry pings = story.block(0, "diary.pings()", diary());
    assertCounted(exchange.cut(pings));
    assertThat(exchange.fate(pings)).isEqualTo("EXECUTED");
  }

  @Test
  void aCallRewritesOnlySoManyOfTheLargeOnesThatRules6Left() {
    start(Edition.RULES_6, 1);
    CheckedCut.Entry pings = story.block(0, "diary.pings()", diary());
    exchange.switchRules();
    assertCounted(exchange.cut(pings));
    assertThat(Exchange.faults(exchange.answer(pings))).containsExactly("work-limit");
  }

  @Test
  void plainCodeIsChargedForTheCellsThatAViewReads() {
    start(Edition.NEWEST, 1);
    String type = "List<".repeat(8) + "Nat" + ", 1>".repeat(7) + ", 1000>";
    Data item = new Data.Int(1);
    for (int depth = 0; depth < 7; depth++) {
      item = new Data.ListOf(List.of(item));
    }
    Published service =
        story.deploy(
            "s",
            """
            ends never {
              cell c: %s
              method f(x: %1$s) { c = x }
              view v(): Nat { return length(c) }
            }
            """
                .formatted(type));
    String fill = "param x: %s\npurse w\nimport service s from \"s.rho\"\natomic as w { s.f(x) }";
    List<Data> cell = List.of(new Data.ListOf(Collections.nCopies(1000, item)));
    story.run(story.entry(0, fill.formatted(type), cell, service));
    String loop =
        """
        param id: Address
        new loop in {
          loop!(1000) |
          contract loop(@n: Nat) = {
            if (n > 0) { try { if (service(id).v() >= 0) { loop!(n - 1) } } else { Nil } }
          }
        }
        """;
    Data id = new Data.Blob(Bytes.wrap(service.entry().authorized().id().toBytes()));
    assertCounted(exchange.cut(exchange.deploy(1, loop, id)));
  }

  private void start(Edition rules, int cores) {
    exchange =
        new Exchange(rules, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT.withCutCores(cores));
    story = new ServiceStory(exchange);
  }

  private Published hub(String label, int views) {
    return Footprints.hub(story, label, Footprints.leaves(story, label, 13, leaf(views)));
  }

  private Published diary() {
    Published diary = story.deploy("diary", DIARY);
    List<CheckedCut.Entry> left = new ArrayList<>();
    for (int first = 0; first < 400; first += 25) {
      left.add(story.block(0, "diary.notes(%d)".formatted(first), diary));
    }
    while (!left.isEmpty()) {
      exchange.cutOf(List.of(List.copyOf(left)));
      assertThat(left.removeIf(it -> exchange.fate(it).equals("EXECUTED"))).isTrue();
    }
    return diary;
  }

  private Applied cutOf(int count, IntFunction<CheckedCut.Entry> entry) {
    return exchange.cutOf(List.of(IntStream.range(0, count).mapToObj(entry).toList()));
  }

  private void assertCounted(Applied applied) {
    assertThat(exchange.allocatedBytes)
        .isLessThan(FREE_BYTES + BYTES_PER_TICK_MAX * applied.workTicks());
  }
}

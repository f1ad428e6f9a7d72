package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.machine.Budget;
import tollgate.protocol.Intent;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.protocol.WholeRun;
import tollgate.protocol.Window;
import tollgate.state.CheckedCut.Entry;

/** Each cut is also run on a copy that was restored from a snapshot. */
class FinalQueueTest {
  private static final String DEAR =
      "new go in { go!(99) | contract go(@n) = { if (n > 0) { go!(n - 1) } } }";

  /** More than two cuts take in. */
  private static final int CROWD = 4_500;

  private final Exchange exchange = new Exchange(Budget.DEFAULT);
  private final ServiceStory story = new ServiceStory(exchange);

  @Test
  void whatHasNoTimeGetsAFirstReceiptAtOnceAndRunsAfterItsWindow() {
    List<Entry> entries = many(1_500, i -> exchange.deploy(i % 2, DEAR));
    Entry light = exchange.transfer(2, 3, 1);
    entries.add(light);

    Applied applied = exchange.cutOf(List.of(entries));

    assertThat(applied.workTicks()).isLessThan(9_000_000);
    assertThat(applied.dropped()).isEmpty();
    assertThat(applied.receipts()).hasSameSizeAs(entries).anyMatch(Receipt::isQueued);
    assertThat(exchange.fate(light)).isEqualTo("EXECUTED");
    assertThat(entries).allMatch(it -> exchange.ledger.isJudged(it.authorized().deployment()));
    exchange.nowMs += 2 * Window.BRIEF_MS_MAX;
    exchange.settle();
    assertThat(entries).extracting(exchange::fate).containsOnly("EXECUTED");
    assertThat(
            exchange.receipts.stream()
                .filter(it -> !it.isQueued())
                .collect(Collectors.groupingBy(Receipt::id))
                .values())
        .allMatch(WholeRun::isWhole);
    assertThat(exchange.ledger.queuedBytes()).isEmpty();
  }

  @Test
  void ofABurstWithShortWindowsOnlyThoseThatWereFinalTooLateExpire() {
    ServiceStory.Published book =
        story.deploy(
            "book",
            """
            ends never {
              table lines: (Nat, Nat) -> Wide
              method post() {
                let some = [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15]
                each a in some {
                  each b in some { lines.put((a, b), (lines.get((a, b)) else 0) + 1) }
                }
              }
            }""");
    exchange.lifetimeMs = 4_000;
    List<Entry> calls = many(900, i -> story.block(i % Exchange.USERS, "book.post()", book));

    for (int from = 0; from < 900; from += 300) {
      exchange.cutOf(List.of(calls.subList(from, from + 300)));
      exchange.nowMs += 3_000;
    }
    exchange.settle();

    assertThat(calls.subList(0, 600)).extracting(exchange::fate).containsOnly("EXECUTED");
    assertThat(calls.subList(600, 900))
        .filteredOn(exchange::isAnswered)
        .extracting(exchange::fate)
        .containsOnly("expired");
  }

  @Test
  void oneWhoseImportsTheLedgerHadNoTimeToLoadDoesNotExpire() {
    String large =
        "new it in { publish it | contract it(@s: String) = { if (s == \"TEXT\") { Nil } } }";
    List<Entry> publishers =
        many(
            Exchange.USERS,
            i -> exchange.deploy(i, large.replace("TEXT", ("" + i).repeat(60_000))));
    Exchange elsewhere = new Exchange(Budget.DEFAULT);
    publishers.forEach(elsewhere::cut);
    elsewhere.lifetimeMs = 4_000;
    List<Entry> calls =
        publishers.stream()
            .map(it -> elsewhere.callOf(1, "import it\nit!(\"\")", it, "it"))
            .toList();
    exchange.cutOf(List.of(calls));
    exchange.cutOf(List.of(publishers));
    exchange.cut();
    assertThat(calls).anyMatch(it -> !exchange.isAnswered(it));

    exchange.nowMs += 5_000;
    exchange.settle();

    assertThat(calls).extracting(exchange::fate).containsOnly("EXECUTED");
  }

  @Test
  void copiesOfWhatIsQueuedDoNotRun() {
    List<Entry> entries = crowd();

    exchange.cutOf(List.of(entries, entries));
    Applied again = exchange.cutOf(List.of(entries));
    exchange.settle();

    assertThat(again.dropped())
        .hasSize(CROWD)
        .allMatch(it -> it.reason() == Dropped.Reason.DUPLICATE);
    assertThat(entries).extracting(exchange::fate).containsOnly("EXECUTED");
  }

  @Test
  void aLongWindowPaysForItsIdOnceAndGetsThatBack() {
    exchange.lifetimeMs = 3 * Window.BRIEF_MS_MAX;
    List<Entry> entries = many(2_200, _ -> exchange.deploy(1, "Nil"));

    assertThat(exchange.cutOf(List.of(entries)).receipts()).anyMatch(Receipt::isQueued);
    exchange.settle();

    assertThat(entries).extracting(exchange::fate).containsOnly("EXECUTED");
    assertThat(exchange.cutOf(List.of(entries)).dropped()).hasSameSizeAs(entries);
    exchange.nowMs += 2 * exchange.lifetimeMs;
    IntStream.range(0, 20).forEach(_ -> exchange.cut());
    assertThat(exchange.ledger.held(Exchange.main(1).address())).isZero();
  }

  @Test
  void aDryRunDoesNotWaitForAQueuedPublisher() {
    Entry auction = exchange.auction("vase", 5_000);
    List<Entry> entries = many(CROWD, _ -> exchange.deploy(0, "Nil"));
    entries.add(auction);
    exchange.cutOf(List.of(entries));

    assertThat(exchange.dryRun(exchange.bid(1, "vase", auction, 10)).refusal())
        .isInstanceOf(Refusal.ImportMissing.class);
  }

  @Test
  void onePayersQueueDoesNotStandBeforeOthers() {
    exchange.cutOf(List.of(many(CROWD, _ -> exchange.deploy(1, DEAR))));
    Entry other = exchange.transfer(2, 3, 1);

    exchange.cut(other);
    exchange.cut();

    assertThat(exchange.fate(other)).isEqualTo("EXECUTED");
    Intent intent = other.authorized().deployment().intent();
    assertThat(exchange.ledger.isQueueFullFor(intent, Exchange.main(1).address())).isTrue();
    assertThat(exchange.ledger.isQueueFullFor(intent, Exchange.main(2).address())).isFalse();
  }

  @Test
  void aPlainDeadlineFallsBetweenAQueuedBidAndALateOne() {
    Entry auction = exchange.auction("vase", 5_000);
    exchange.cut(auction);
    exchange.settle();

    queueBehindACrowd(exchange.bid(1, "vase", auction, 10));
    exchange.nowMs += 20_000;
    exchange.cut(exchange.bid(2, "vase", auction, 20));
    exchange.runOut();

    assertThat(exchange.money(0)).isEqualTo(Exchange.MONEY + 10);
    assertThat(exchange.money(1)).isEqualTo(Exchange.MONEY - 10);
    assertThat(exchange.money(2)).isEqualTo(Exchange.MONEY);
  }

  @Test
  void aServicesTimerFallsBetweenAQueuedCallAndALateOne() {
    ServiceStory.Published desk = desk();
    story.call(0, "desk.shutSoon()", desk);
    Entry timely = story.block(1, "desk.enter()", desk);

    queueBehindACrowd(timely);
    exchange.nowMs += 20_000;
    Entry late = story.block(2, "desk.enter()", desk);
    exchange.cut(late);
    exchange.settle();

    assertThat(exchange.fate(timely)).isEqualTo("EXECUTED");
    assertThat(exchange.fate(late)).isEqualTo("FAULTED");
  }

  @Test
  void aServicesEndWaitsForQueuedCallsUnlessOneOfThemClosesIt() {
    ServiceStory.Published desk = desk();
    story.call(0, "desk.endSoon()", desk);
    Entry first = story.block(1, "desk.close()", desk);
    Entry second = story.block(1, "desk.close()", desk);

    queueBehindACrowd(first, second);
    exchange.nowMs += 20_000;
    exchange.settle();

    assertThat(exchange.fate(first)).isEqualTo("EXECUTED");
    assertThat(exchange.fate(second)).isEqualTo("FAULTED");
  }

  @Test
  void aTimerWaitsForAQueuedCallThatReachesItsServiceThroughAnother() {
    ServiceStory.Published desk = desk();
    ServiceStory.Published porter =
        story.deploy(
            "porter", "ends by 9000000 to owner { method enter() { desk.enter() } }", desk);
    story.call(0, "desk.shutSoon()", desk);
    Entry timely = story.block(1, "porter.enter()", porter);

    queueBehindACrowd(timely);
    exchange.nowMs += 20_000;
    Entry late = story.block(2, "porter.enter()", porter);
    exchange.cut(late);
    exchange.settle();

    assertThat(exchange.fate(timely)).isEqualTo("EXECUTED");
    assertThat(exchange.fate(late)).isEqualTo("FAULTED");
  }

  private ServiceStory.Published desk() {
    return story.deploy(
        "desk",
        """
        ends by 9000000 to owner {
          cell isOpen: Bool = true
          method enter() { require isOpen else "shut" }
          private method shut() { isOpen = false }
          method shutSoon() { shut() at now() + 5000 }
          method endSoon() { endAt(now() + 5000) }
          method close() { endAt(now()) }
        }""");
  }

  /** For calls of user 1. */
  private void queueBehindACrowd(Entry... calls) {
    List<Entry> entries = crowd();
    entries.addAll(List.of(calls));
    exchange.cutOf(List.of(entries));
    assertThat(calls).noneMatch(exchange::isAnswered);
  }

  private List<Entry> crowd() {
    return many(CROWD, _ -> exchange.deploy(1, "Nil"));
  }

  private static List<Entry> many(int count, IntFunction<Entry> entry) {
    return new ArrayList<>(IntStream.range(0, count).mapToObj(entry).toList());
  }
}

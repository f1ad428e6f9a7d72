package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.MONEY;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.crypto.PublicKey;
import tollgate.kernel.CutLimits;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.KeyLimits;
import tollgate.protocol.Movements;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Role;
import tollgate.protocol.Window;
import tollgate.state.CheckedCut.Entry;
import tollgate.state.store.RecordKind;

/** User 1's payment runs once, whichever of the account's keys sign it. A cut takes in 32 here. */
class BareIdsTest {
  private static final Owners FIRST = Owners.first(keyOf(1));
  private static final Owners THREE = FIRST.replacedBy(1, List.of(keyOf(1), keyOf(10), keyOf(11)));

  private Exchange exchange =
      new Exchange(
          Budget.DEFAULT.within(
              new CutLimits(
                  new CutLimits.Size(32, 8, 8_000_000, 5_000_000, 1_000_000, 1_500_000, 32_000),
                  CutLimits.STANDARD.runs(),
                  CutLimits.STANDARD.waiting())));

  @ParameterizedTest
  @ValueSource(longs = {60_000, 3 * Window.BRIEF_MS_MAX})
  void aLaterTwinIsRefusedForAsLongAsTheWindowIsOpen(long lifetimeMs) {
    exchange.cut(change(FIRST, THREE));
    exchange.lifetimeMs = lifetimeMs;
    Entry payment = exchange.transfer(1, 2, 10);
    exchange.cut(signedBy(10, payment));

    for (Entry twin : List.of(signedBy(11, payment), signedBy(1, payment))) {
      exchange.nowMs += lifetimeMs * 2 / 5;
      assertThat(exchange.dryRun(twin).refusal()).isNotNull();
      exchange.cut(twin);
      assertThat(exchange.answer(twin).refusal().message()).endsWith("do not pay again");
    }

    assertThat(exchange.money(1)).isEqualTo(MONEY - 10);
    exchange.nowMs += lifetimeMs;
    exchange.runOut();
    assertThat(exchange.ledger.held(Exchange.main(1).address())).isLessThan(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 150})
  void ofTwinsInOneCutOneRunsThoughTheyWaitPastTheirWindow(int crowd) {
    exchange.cut(change(FIRST, THREE));
    Entry payment = exchange.transfer(1, 2, 10);
    List<Entry> twins = Stream.of(10, 11, 1).map(it -> signedBy(it, payment)).toList();

    behind(crowd, twins);
    exchange.cut();
    exchange.nowMs += 2 * Window.BRIEF_MS_MAX;
    exchange.settle();

    assertThat(twins)
        .extracting(exchange::fate)
        .containsExactlyInAnyOrder("EXECUTED", "no-room", "no-room");
    assertThat(exchange.money(1)).isEqualTo(MONEY - 10);
  }

  @Test
  void soIsATwinOfWhatRanBeforeTheKeysFirstChanged() {
    Entry payment = exchange.transfer(1, 2, 10);
    exchange.cut(payment);
    exchange.cut(change(FIRST, THREE));

    exchange.cut(signedBy(10, payment));

    assertThat(exchange.reason(signedBy(10, payment))).isEqualTo("see-twin");
    assertThat(exchange.money(1)).isEqualTo(MONEY - 10);
  }

  @Test
  void aTwinOfWhatWasRefusedBeforeThenIsNotCalledPaid() {
    Entry payment = exchange.transfer(1, 2, MONEY + 1);
    exchange.cut(payment);
    exchange.cut(change(FIRST, THREE));

    exchange.cut(signedBy(10, payment));

    assertThat(exchange.reason(signedBy(10, payment))).isEqualTo("see-twin");
    assertThat(exchange.answer(signedBy(10, payment)).refusal().message())
        .contains(payment.authorized().id().toString())
        .doesNotContain("do not pay again");
  }

  @Test
  void twinsRunOnceThoughTheKeysHaveNeverChanged() {
    Entry payment = exchange.transfer(1, 2, 10);
    Entry listingTheFirstKey = signedBy(1, signedBy(10, payment));

    exchange.cut(listingTheFirstKey);
    exchange.cut(payment);

    assertThat(exchange.money(1)).isEqualTo(MONEY - 10);
  }

  @Test
  void aTwinIsCalledPaidOnlyIfOneRuns() {
    exchange.cut(change(FIRST, THREE));
    Owners next = THREE.replacedBy(1, List.of(keyOf(12)));
    Entry payment = exchange.transfer(1, 2, 10);
    Entry twin = Resigning.with(payment, it -> it.approvedBy(FIRST.name(), next.keys()));
    behind(300, List.of(signedBy(10, payment)));
    exchange.cut(change(THREE, next));
    exchange.cut();

    exchange.cut(twin);
    exchange.settle();

    assertThat(exchange.fate(twin)).isEqualTo("EXECUTED");
    assertThat(exchange.money(1)).isEqualTo(MONEY - 10);
  }

  /** The key has allowance enough, but may pay no one. */
  @Test
  void aLimitedKeyCannotSpoilAnOwnersPaymentByQueueingItsTwin() {
    KeyLimits limits =
        new KeyLimits(
            1L << 50,
            1L << 40,
            List.of(new KeyLimits.Allowance(Movements.TOKEN, MONEY)),
            false,
            List.of(),
            List.of());
    Owners allowing = THREE.allowing(keyOf(12), limits);
    exchange.cut(change(FIRST, THREE));
    exchange.cut(change(THREE, allowing));
    Entry payment = exchange.transfer(1, 2, 10);
    Owner bot = allowing.findLimited(keyOf(12)).orElseThrow().holder();
    behind(
        300,
        List.of(
            Resigning.with(
                payment, it -> it.approvedAs(Role.LIMITED, FIRST.name(), List.of(bot)))));
    exchange.cut(signedBy(10, payment));
    exchange.settle();

    assertThat(exchange.fate(signedBy(10, payment))).isEqualTo("EXECUTED");
  }

  /** The first runs at once, and the other waits until both the window and the mark have gone. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTwinThatOutwaitsTheMarkIsStillRefused(boolean isBare) {
    Entry payment = exchange.transfer(1, 2, 10);
    if (!isBare) {
      exchange.cut(change(FIRST, THREE));
    }
    Entry queued = isBare ? payment : signedBy(11, payment);
    behind(300, List.of(queued));
    if (isBare) {
      exchange.cut(change(FIRST, THREE));
      exchange.cut();
    }
    exchange.cut(signedBy(10, payment));
    assertThat(Stream.of(queued, signedBy(10, payment)).map(exchange::fate))
        .containsExactly("unanswered", "EXECUTED");
    exchange.nowMs += 2 * Window.BRIEF_MS_MAX;
    exchange.settle();

    assertThat(exchange.fate(queued)).isEqualTo("no-room");
    assertThat(exchange.money(1)).isEqualTo(MONEY - 10);
    assertThat(((Books) exchange.ledger.engine()).store().records(RecordKind.SPENT_ID)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"RULES_8", "RULES_9"})
  void ofTwinsThatWaitInALineOneRunsThoughRules8QueuedThem(Edition edition) {
    exchange = new Exchange(edition, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
    ServiceStory story = new ServiceStory(exchange);
    ServiceStory.Published mill =
        story.deploy(
            "mill",
            "ends never { method pay(s: Stack) { %s\ndeposit(s, owner) } }"
                .formatted(CutSharesTest.HASHING));
    exchange.cut(change(FIRST, THREE));
    List<Entry> calls = new ArrayList<>();
    IntStream.range(0, 40)
        .forEach(_ -> calls.add(signedBy(1, story.block(1, "mill.pay(draw(wallet, 0))", mill))));
    Entry payment = story.block(1, "mill.pay(draw(wallet, 10))", mill);
    List<Entry> twins = List.of(signedBy(10, payment), signedBy(11, payment));
    calls.addAll(twins);
    exchange.cutOf(List.of(calls));
    assertThat(twins).extracting(exchange::fate).containsOnly("unanswered");
    if (edition == Edition.RULES_8) {
      exchange.switchRulesInNextCut();
    }
    exchange.settle();

    assertThat(twins).extracting(exchange::fate).containsExactlyInAnyOrder("EXECUTED", "no-room");
    assertThat(exchange.money(1)).isEqualTo(MONEY - 10);
  }

  @Test
  void oneThatWasRefusedLeavesItsTwinFreeToRun() {
    exchange.cut(change(FIRST, THREE));
    Entry payment = exchange.transfer(1, 2, MONEY + 1);
    exchange.cut(signedBy(1, payment));
    exchange.cut(signedBy(10, payment));
    exchange.cut(exchange.transfer(3, 1, 1));

    exchange.cut(signedBy(11, payment));

    assertThat(exchange.fate(signedBy(10, payment))).isEqualTo("short-of-funds");
    assertThat(exchange.money(1)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatLostItsKeyInTheQueue(boolean hadChanged) {
    if (hadChanged) {
      exchange.cut(change(FIRST, THREE));
    }
    Owners before = hadChanged ? THREE : FIRST;
    Owners next = before.replacedBy(1, List.of(keyOf(12)));
    Entry payment = exchange.transfer(1, 2, 10);
    Entry stopped = hadChanged ? signedBy(10, payment) : payment;
    behind(300, List.of(stopped));
    exchange.cut(change(before, next));
    exchange.settle();

    exchange.cut(Resigning.with(payment, it -> it.approvedBy(FIRST.name(), next.keys())));

    assertThat(exchange.reason(stopped)).isEqualTo("not-authorized");
    assertThat(exchange.money(1)).isEqualTo(MONEY - 10);
  }

  private void behind(int crowd, List<Entry> calls) {
    List<Entry> entries = new ArrayList<>();
    IntStream.range(0, crowd).forEach(_ -> entries.add(byFirstKey(exchange.deploy(1, "Nil"))));
    entries.addAll(calls);
    exchange.cutOf(List.of(entries));
  }

  private Entry byFirstKey(Entry entry) {
    boolean hasChanged = exchange.ledger.proveOwners(FIRST.address()).owners().isPresent();
    return hasChanged ? signedBy(1, entry) : entry;
  }

  private static Entry signedBy(int user, Entry entry) {
    return Resigning.with(
        entry,
        it ->
            it.approvedBy(
                FIRST.name(),
                THREE.keys().stream().filter(owner -> owner.key().equals(keyOf(user))).toList()));
  }

  private Entry change(Owners present, Owners next) {
    return Resigning.with(
        exchange.deploy(1, EmptyBlock.PROGRAM, it -> it),
        it -> it.approvedBy(FIRST.name(), present.keys().subList(0, 1)).changingTo(next));
  }

  private static PublicKey keyOf(int user) {
    return DevelopmentPurses.key(user).publicKey();
  }
}

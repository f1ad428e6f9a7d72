package tollgate.rules3;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.machine.Holding;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Amount;
import tollgate.protocol.Receipt;
import tollgate.state.Applied;
import tollgate.state.CheckedCut;
import tollgate.state.GatedRules;
import tollgate.state.Ledger;
import tollgate.state.Rulebook;

/**
 * Switches the states that release 0.3.0 made, in the middle of their auctions, escrows, timers,
 * carried runs and delayed deployments, and lets all of those finish under the current rules.
 */
class UpgradeTest {
  private static final int CUTS_TO_FINISH_MAX = 5_000;

  private final List<Receipt> receipts = new ArrayList<>();
  private Rulebook rulebook;
  private Ledger ledger;

  static Stream<Arguments> switches() {
    return ReleasedHistory.names()
        .flatMap(name -> IntStream.of(0, 9, 22, 35, 44).mapToObj(at -> Arguments.of(name, at)));
  }

  @ParameterizedTest
  @MethodSource("switches")
  void allThatWasOpenGoesOnAndFinishes(String name, int height) {
    ReleasedHistory history = ReleasedHistory.read(name);
    runUnderRules3(history, height);
    switchWith(history.cuts().get(height));
    Ledger restored = ReplayTest.restored(ledger, rulebook);
    for (CheckedCut cut : history.cuts().subList(height + 1, history.cuts().size())) {
      assertThat(note(ledger.apply(cut)).checkpoint()).isEqualTo(restored.apply(cut).checkpoint());
    }
    finish();

    assertThat(ledger.checkpoint().rules()).isEqualTo(4);
    assertThat(ledger.census().held()).isEqualTo(ledger.checkpoint().supply().held());
    assertThat(receipts)
        .flatMap(it -> it.effects().faults())
        .noneMatch(it -> it.code().equals("ran-dry"));
    assertEachRunEndedOnce();
    if (!name.equals("language")) {
      assertThat(wallets(history).map(ledger::held)).as("tokens left in escrow").containsOnly(0L);
    }
  }

  @ParameterizedTest
  @MethodSource("switches")
  void leftAloneEveryWalletEndsAsItWouldHaveUnderTheOldRules(String name, int height) {
    assertWalletsEndAlike(name, height, 4);
  }

  /** The second switch finds runs, tasks and suspects just as the first left them. */
  @ParameterizedTest
  @MethodSource("switches")
  void soItDoesIfRules5FollowAtOnce(String name, int height) {
    assertWalletsEndAlike(name, height, 5);
  }

  private void assertWalletsEndAlike(String name, int height, int rules) {
    ReleasedHistory history = ReleasedHistory.read(name);
    runUnderRules3(history, height);
    Ledger unswitched = ReplayTest.restored(ledger, rulebook);
    while (ledger.checkpoint().rules() < rules) {
      switchWith(emptyCutAt(ledger.checkpoint().timeMs()));
    }
    finish();
    assertThat(ledger.census().held()).isEqualTo(ledger.checkpoint().supply().held());
    List<Long> switched = wallets(history).map(ledger::balance).toList();

    ledger = unswitched;
    finish();
    assertThat(switched).isEqualTo(wallets(history).map(ledger::balance).toList());
  }

  private void runUnderRules3(ReleasedHistory history, int height) {
    rulebook =
        Rulebook.of(
            history.rules(),
            GatedRules.standard(Edition.RULES_4),
            GatedRules.standard(Edition.RULES_5));
    ledger = Ledger.create(history.genesis(), rulebook);
    history.cuts().subList(0, height).forEach(cut -> note(ledger.apply(cut)));
    assertThat(ledger.checkpoint().rules()).isEqualTo(3);
  }

  private CheckedCut emptyCutAt(long timeMs) {
    long height = ledger.checkpoint().height() + 1;
    return new CheckedCut(height, Hash.ofText("cut " + height), timeMs, List.of());
  }

  @Test
  void depositsForRoomGoHomeInTheFirstCut() {
    long returned = 0;
    for (String name : ReleasedHistory.names().toList()) {
      ReleasedHistory history = ReleasedHistory.read(name);
      rulebook = Rulebook.of(history.rules(), GatedRules.standard(Edition.RULES_4));
      ledger = Ledger.create(history.genesis(), rulebook);
      history.cuts().subList(0, history.cuts().size() / 2).forEach(ledger::apply);
      List<Amount> due =
          history.genesis().balances().stream()
              .map(
                  it -> new Amount(it.purse(), ledger.balance(it.purse()) + depositsOf(it.purse())))
              .toList();
      returned += due.stream().mapToLong(it -> depositsOf(it.purse())).sum();
      long height = ledger.checkpoint().height() + 1;
      switchWith(new CheckedCut(height, Hash.ZERO, ledger.checkpoint().timeMs(), List.of()));

      for (Amount each : due) {
        assertThat(depositsOf(each.purse())).isZero();
        assertThat(ledger.balance(each.purse())).isGreaterThanOrEqualTo(each.tokens());
      }
    }
    assertThat(returned).isPositive();
  }

  private long depositsOf(Hash purse) {
    return ledger.holdings(purse, 10_000).stream()
        .filter(it -> it.kind() == Holding.Kind.DEPOSIT)
        .mapToLong(Holding::amount)
        .sum();
  }

  /** A validator that has run all along, and one that has just loaded a snapshot, agree. */
  private void switchWith(CheckedCut cut) {
    Applied again = ReplayTest.restored(ledger, rulebook).switchRulesAndApply(cut, Workers.NONE);
    assertThat(note(ledger.switchRulesAndApply(cut, Workers.NONE)).checkpoint())
        .isEqualTo(again.checkpoint());
  }

  private void finish() {
    for (int cuts = 0; isBusy(); cuts++) {
      assertThat(cuts).as("cuts taken to finish").isLessThan(CUTS_TO_FINISH_MAX);
      long timeMs = Math.max(ledger.checkpoint().timeMs() + 50, ledger.nextTimerMs().orElse(0));
      note(ledger.apply(emptyCutAt(timeMs)));
    }
  }

  private boolean isBusy() {
    return ledger.sizes().delayed() + ledger.sizes().running() + ledger.census().tasks() > 0
        || ledger.nextTimerMs().isPresent();
  }

  private void assertEachRunEndedOnce() {
    List<Hash> ended =
        receipts.stream().filter(it -> it.status().isFinal()).map(Receipt::id).toList();
    Set<Hash> carried =
        receipts.stream()
            .filter(it -> it.status() == Receipt.Status.RUNNING)
            .map(Receipt::id)
            .collect(Collectors.toSet());
    assertThat(ended).isNotEmpty().doesNotHaveDuplicates();
    assertThat(carried).isSubsetOf(ended);
  }

  /** The genesis lists each user's purse for fuel, and then the wallet that bids and pays. */
  private static Stream<Hash> wallets(ReleasedHistory history) {
    List<Amount> purses = List.copyOf(history.genesis().balances());
    return IntStream.range(0, purses.size() / 2).mapToObj(user -> purses.get(2 * user + 1).purse());
  }

  private Applied note(Applied applied) {
    receipts.addAll(applied.receipts());
    return applied;
  }
}

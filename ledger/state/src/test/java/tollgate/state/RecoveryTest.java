package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.crypto.PublicKey;
import tollgate.kernel.Tariff;
import tollgate.kernel.service.SignerRecord;
import tollgate.machine.Budget;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Guardians;
import tollgate.protocol.Intent;
import tollgate.protocol.KeyLimits;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Purse;
import tollgate.protocol.Role;

/**
 * Any two of users 2, 3 and 4 can recover user 1's account. Each cut also runs on a restored copy.
 */
class RecoveryTest {
  private static final int FIRM = 1;
  private static final long DELAY_MS = Guardians.DELAY_MS_MIN;
  private static final Owners FIRST = Owners.first(keys(FIRM).getFirst());
  private static final Owners GUARDED = FIRST.guardedBy(2, keys(2, 3, 4), DELAY_MS);
  private static final Owners NEXT = GUARDED.recoveredBy(1, keys(10));

  private final Exchange exchange = new Exchange(Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);

  @Test
  void theNewOwnersTakeOverAfterTheDelayAndEveryEarlierKeyDies() {
    KeyLimits limits = new KeyLimits(1L << 50, 1, List.of(), true, List.of(), List.of());
    Owners present = GUARDED.allowing(keys(11).getFirst(), limits);
    Owners next = present.recoveredBy(1, keys(FIRM, 10));
    assertRuns(byOwners(FIRST, GUARDED));
    assertRuns(byOwners(GUARDED, present));
    assertRuns(proposal(next, 2, 3));
    long fromMs = exchange.ledger.proveOwners(FIRST.address()).recovery().orElseThrow().fromMs();
    assertThat(fromMs).isEqualTo(exchange.ledger.checkpoint().timeMs() + DELAY_MS);
    assertDropped(payment(next.keys()));
    exchange.nowMs = fromMs - 1_000;
    assertDropped(finish(next));
    assertRuns(payment(FIRST.keys()));
    exchange.nowMs = fromMs;
    assertDropped(finish(present.recoveredBy(1, keys(12))));
    assertRuns(finish(next));
    assertDropped(payment(FIRST.keys()), finish(next));
    assertRuns(payment(next.keys()));
    assertThat(exchange.ledger.proveOwners(FIRST.address()).owners().orElseThrow().limited())
        .isEmpty();
  }

  /** Each payment needs the whole purse and pays it back, so one runs in a cut. */
  @ParameterizedTest
  @ValueSource(ints = {100, 290})
  void delayedCallsOnItsPurseDoNotHoldACancelOff(int count) {
    assertRuns(byOwners(FIRST, GUARDED));
    assertRuns(proposal(NEXT, 2, 3));
    exchange.nowMs += DELAY_MS - 1_000;
    Purse wallet = Exchange.wallet(FIRM);
    long all = exchange.ledger.balance(wallet.address());
    exchange.cutOf(
        List.of(
            IntStream.range(0, count)
                .mapToObj(
                    _ ->
                        Resigning.with(
                            exchange.transfer(FIRM, FIRM, all),
                            it -> it.approvedBy(FIRST.name(), FIRST.keys())))
                .toList()));
    CheckedCut.Entry cancel =
        Resigning.with(
            exchange.deployFrom(wallet, FIRM, EmptyBlock.PROGRAM, it -> it),
            it -> it.approvedBy(FIRST.name(), GUARDED.keys()).changingTo(GUARDED.renewed()));
    exchange.cut(cancel);
    exchange.nowMs += 1_000;
    exchange.cut(finish(NEXT));
    exchange.settle();

    assertThat(exchange.fate(cancel)).isEqualTo("EXECUTED");
    assertThat(exchange.ledger.proveOwners(FIRST.address()).owners()).contains(GUARDED.renewed());
  }

  @Test
  void noOneRecoversAnAccountThatHasNoGuardians() {
    assertDropped(
        proposal(FIRST.recoveredBy(1, keys(10)), 2, 3), finish(FIRST.recoveredBy(1, keys(10))));
    Owners rotated = FIRST.replacedBy(1, keys(11));
    assertRuns(byOwners(FIRST, rotated));
    assertDropped(
        proposal(rotated.recoveredBy(1, keys(10)), 2, 3), finish(rotated.recoveredBy(1, keys(10))));
    assertThatThrownBy(() -> FIRST.guardedBy(0, keys(2), DELAY_MS))
        .hasMessageContaining("at least one");
    assertThatThrownBy(() -> FIRST.guardedBy(1, keys(2), DELAY_MS - 1))
        .hasMessageContaining("an hour");
  }

  @Test
  void guardiansMustBeEnoughAndCanDoNothingElse() {
    assertRuns(byOwners(FIRST, GUARDED));
    CheckedCut.Entry onTheFirmsFuel =
        Resigning.with(
            empty(FIRM),
            it -> it.changingTo(NEXT).approvedAs(Role.GUARDIANS, FIRST.name(), guardians(2, 3)));
    Owners unguarded = new Owners(NEXT.name(), NEXT.version(), 1, NEXT.keys());
    Owners hasty =
        new Owners(
            NEXT.name(),
            NEXT.version(),
            1,
            NEXT.keys(),
            List.of(),
            Optional.of(new Guardians(2, 1, DELAY_MS, keys(2))));
    assertDropped(
        proposal(NEXT, 2),
        proposal(NEXT, 2, 5),
        onTheFirmsFuel,
        proposal(unguarded, 2, 3),
        proposal(hasty, 2, 3),
        payment(guardians(2, 3)));
    assertThatThrownBy(
            () ->
                Resigning.with(
                    exchange.transfer(FIRM, 2, 5),
                    it -> it.approvedAs(Role.GUARDIANS, FIRST.name(), guardians(2, 3))))
        .hasMessageContaining("only changes keys");
  }

  @Test
  void aGuardiansReplacedKeyNoLongerGuards() {
    assertRuns(byOwners(FIRST, GUARDED));
    Owners moved = Owners.first(keys(3).getFirst()).replacedBy(1, keys(13));
    assertRuns(Resigning.with(empty(3), it -> it.changingTo(moved)));
    assertDropped(proposal(NEXT, 2, 3));
    assertRuns(Resigning.with(proposal(NEXT, 2, 3), it -> it.through(moved.name(), moved.keys())));
  }

  @Test
  void theLargestProposalFitsTheRoomThatWasPaidFor() {
    Owners wide = FIRST.replacedBy(1, keys(IntStream.range(10, 18).toArray()));
    Owners guarded = wide.guardedBy(1, keys(IntStream.range(2, 10).toArray()), 1L << 40);
    assertRuns(byOwners(FIRST, wide));
    assertRuns(byOwners(wide, guarded));
    CheckedCut.Entry proposal =
        proposal(guarded.recoveredBy(8, keys(IntStream.range(10, 18).toArray())), 2);
    assertRuns(proposal);
    assertThat(exchange.answer(proposal).surcharge().deposit()).isZero();
    byte[] record = exchange.ledger.proveOwners(FIRST.address()).record().array();
    assertThat(Tariff.units(record.length)).isLessThanOrEqualTo(SignerRecord.of(record).units());
  }

  /** The model knows only who was last proposed, when, and whether the owners have spoken since. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void onlyTheLastProposalThatNoOwnerCancelledCanBeFinished(long seed) {
    Random random = new Random(seed);
    assertRuns(byOwners(FIRST, GUARDED));
    Owners owners = GUARDED;
    int proposed = -1;
    long proposedMs = 0;
    int recoveries = 0;
    for (int round = 0; round < 80; round++) {
      exchange.nowMs += random.nextInt(3) * DELAY_MS / 2;
      int heir = 10 + random.nextInt(2);
      int step = random.nextInt(8);
      Owners next = owners.recoveredBy(1, keys(heir));
      if (step == 0) {
        // Guardians who go on proposing cannot keep the owners from being heard.
        List<CheckedCut.Entry> both = new ArrayList<>(List.of(proposal(next, 2, 3)));
        CheckedCut.Entry cancel = byOwners(owners, owners.renewed());
        both.add(random.nextInt(2), cancel);
        exchange.cutOf(List.of(both));
        assertThat(exchange.fate(cancel)).isEqualTo("EXECUTED");
        owners = owners.renewed();
        proposed = -1;
      } else if (step < 3) {
        assertRuns(proposal(next, 2, 4));
        proposed = heir;
        proposedMs = exchange.ledger.checkpoint().timeMs();
      } else {
        CheckedCut.Entry finish = finish(next);
        exchange.cut(finish);
        boolean isDue =
            heir == proposed && exchange.ledger.checkpoint().timeMs() >= proposedMs + DELAY_MS;
        assertThat(exchange.isAnswered(finish)).as("round " + round).isEqualTo(isDue);
        if (isDue) {
          owners = next;
          proposed = -1;
          recoveries++;
        }
      }
      assertThat(exchange.ledger.proveOwners(FIRST.address()).owners()).contains(owners);
    }
    assertThat(recoveries).isPositive();
  }

  private static List<PublicKey> keys(int... users) {
    return IntStream.of(users).mapToObj(it -> DevelopmentPurses.key(it).publicKey()).toList();
  }

  private static List<Owner> guardians(int... users) {
    return keys(users).stream().map(it -> new Owner(it, 0)).toList();
  }

  private CheckedCut.Entry empty(int user) {
    return exchange.deploy(user, EmptyBlock.PROGRAM, it -> it);
  }

  private CheckedCut.Entry byOwners(Owners present, Owners next) {
    return Resigning.with(
        empty(FIRM), it -> it.approvedBy(FIRST.name(), present.keys()).changingTo(next));
  }

  /** User 0 pays. */
  private CheckedCut.Entry proposal(Owners next, int... users) {
    return Resigning.with(
        empty(FIRM),
        it ->
            Intent.builder(it.domain(), it.program(), it.window(), it.nonce())
                .signer(FIRST.name())
                .signer(keys(0).getFirst())
                .purse(Exchange.main(0))
                .build()
                .changingTo(next)
                .approvedAs(Role.GUARDIANS, FIRST.name(), guardians(users)));
  }

  private CheckedCut.Entry finish(Owners next) {
    return Resigning.with(
        empty(FIRM),
        it -> it.changingTo(next).approvedAs(Role.SUCCESSORS, FIRST.name(), next.keys()));
  }

  private CheckedCut.Entry payment(List<Owner> approvers) {
    return Resigning.with(
        exchange.transfer(FIRM, 2, 5), it -> it.approvedBy(FIRST.name(), approvers));
  }

  private void assertRuns(CheckedCut.Entry entry) {
    exchange.cut(entry);
    assertThat(exchange.fate(entry)).isEqualTo("EXECUTED");
  }

  private void assertDropped(CheckedCut.Entry... entries) {
    assertThat(exchange.cut(entries).dropped())
        .extracting(Dropped::reason)
        .hasSize(entries.length)
        .containsOnly(Dropped.Reason.UNAUTHORIZED);
  }
}

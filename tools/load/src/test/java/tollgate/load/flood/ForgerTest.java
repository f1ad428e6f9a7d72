package tollgate.load.flood;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.load.Desk;
import tollgate.load.plan.Population;
import tollgate.load.plan.Schedule;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.Invalid;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.protocol.Verdict;

/** Each abuse gets exactly as far as it is meant to, or a flood would test less than it claims. */
class ForgerTest {
  private static final FloodPlan PLAN =
      new FloodPlan(
          new Schedule.Step(1, 1),
          List.of(Abuse.JUNK),
          40_000,
          Deployment.BYTES_MAX,
          3,
          1,
          List.of(0, 1, 2),
          1);
  private static final Armoury ARMOURY = Armoury.of(PLAN);

  private final Desk desk = new Desk();
  private final Forger forger =
      new Forger(PLAN, ARMOURY, new Population(Desk.PURSES, 1), Desk.DOMAIN, 1);

  @Test
  void invalidOnesFailAtTheirOwnCheck() {
    assertThat(faults(Abuse.JUNK)).hasOnlyElementsOfType(Invalid.Malformed.class);
    assertThat(faults(Abuse.BAD_SIGNATURE)).hasOnlyElementsOfType(Invalid.BadSignature.class);
    assertThat(faults(Abuse.BAD_PROOF)).hasOnlyElementsOfType(Invalid.BadProgram.class);
  }

  @Test
  void bloatedOnesRunAndUnfundedOnesAreRefused() {
    List<Deployment> bloated = Stream.generate(() -> forge(Abuse.BLOATED)).limit(40).toList();
    assertThat(bloated.stream().map(Deployment::programHash)).doesNotHaveDuplicates();
    // One cut can book room for only some ten of them.
    for (Deployment each : bloated) {
      assertThat(desk.cut(1, List.of(each)).receipts())
          .anyMatch(it -> it.id().equals(each.id()) && it.refusal() == null);
    }
    assertThat(forge(Abuse.DUPLICATE).id()).isEqualTo(bloated.getLast().id());
    assertThat(desk.cut(1, List.of(forge(Abuse.UNFUNDED))).receipts())
        .anyMatch(receipt -> receipt.refusal() instanceof Refusal.ShortOfFunds);
  }

  @Test
  void aFewTokensWakeALongRun() {
    desk.cut(1, List.of(forge(Abuse.LONG_RUN)));
    Receipt waker = desk.cut(1, List.of(forge(Abuse.LONG_RUN))).receipts().getFirst();
    assertThat(waker.reductions()).isGreaterThan(50 * waker.bound());
  }

  @Test
  void smallOnesRunOrAreRefusedOrKeptWaiting() {
    assertThat(fateOf(forge(Abuse.PAID))).containsExactly(Receipt.Status.EXECUTED);
    assertThat(fateOf(forge(Abuse.REFUSED))).containsExactly(Receipt.Status.REFUSED);
    Deployment orphan = forge(Abuse.ORPHAN);
    assertThat(desk.cut(1, List.of(orphan)).receipts()).singleElement().matches(Receipt::isQueued);
    assertThat(desk.ledger().isDelayed(orphan.id())).isTrue();
  }

  @Test
  void thereIsACopyForEachValidator() {
    assertThat(Stream.generate(() -> forge(Abuse.COPIES).id()).limit(6).distinct()).hasSize(2);
  }

  @Test
  void aBalancePassesThroughFreshPursesAndComesHome() {
    Set<Hash> holders = new HashSet<>();
    for (int hop = 0; hop < Relay.HOPS; hop++) {
      Deployment move = forge(Abuse.PASSED_BALANCE);
      holders.add(move.payer());
      assertThat(desk.ledger().balance(move.payer())).isGreaterThan(300_000_000);
      List<Receipt> receipts =
          desk.cut(Relay.HOP_MS, List.of(move, forge(Abuse.PASSED_BALANCE))).receipts();
      assertThat(receipts)
          .extracting(Receipt::status)
          .contains(Receipt.Status.EXECUTED, Receipt.Status.REFUSED);
    }
    assertThat(holders).hasSize(Relay.HOPS);
    assertThat(holders.stream().mapToLong(desk.ledger()::balance).max().orElseThrow())
        .isGreaterThan(999_000_000);
  }

  private List<Receipt.Status> fateOf(Deployment deployment) {
    return desk.cut(1, List.of(deployment)).receipts().stream().map(Receipt::status).toList();
  }

  private Deployment forge(Abuse abuse) {
    return Deployment.read(forger.forge(abuse, desk.nowMs()).bytes().array()).orThrow();
  }

  private List<Invalid> faults(Abuse abuse) {
    return Stream.generate(() -> forger.forge(abuse, desk.nowMs()).bytes().array())
        .limit(20)
        .map(bytes -> Deployment.read(bytes).then(read -> Authorized.check(read, Desk.DOMAIN)))
        .map(verdict -> verdict.then(signed -> Admitted.program(signed.deployment())))
        .map(verdict -> ((Verdict.Rejected<?>) verdict).reason())
        .toList();
  }
}

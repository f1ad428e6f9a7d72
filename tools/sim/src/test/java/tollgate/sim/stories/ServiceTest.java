package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.host.fake.FakeLinks;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.validator.Phase;
import tollgate.validator.ValidatorStatus;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Reading;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.door.Admission;
import tollgate.validator.history.Cursor;
import tollgate.validator.history.CutRecord;
import tollgate.validator.history.Order;
import tollgate.validator.history.Page;
import tollgate.validator.history.Subject;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Stage;
import tollgate.validator.pace.Errands;

/** What clients get from a healthy network, and from a minority that is cut off. */
class ServiceTest {
  private static final Hash SHOP = Hash.ofText("a shop");

  private final Rig rig = new Rig(1);

  @Test
  void everyValidatorProvesTheSameReceipt() {
    Deployment payment = rig.payment();
    Receipt receipt = rig.deploy(0, payment).receipt();

    assertThat(receipt.status()).isEqualTo(Receipt.Status.EXECUTED);
    rig.members()
        .forEach(
            member -> assertThat(rig.receipt(member, payment.id()).receipt()).isEqualTo(receipt));
    for (Stage stage : Stage.values()) {
      assertThat(rig.members().mapToLong(each -> rig.at(each).metrics().of(stage).count()).sum())
          .as(stage.name())
          .isPositive();
    }
  }

  @Test
  void oneValidatorAloneIsANetwork() {
    Rig alone = new Rig(1, 1, Rig.SETTINGS);
    alone.payFor(10);
    alone.start(0);
    alone.assertHasAllSaved(0);
  }

  @Test
  void ofTwoThatOverdrawTogetherOneIsRefusedWithAProof() {
    long most = DevelopmentPurses.BALANCE * 2 / 3;
    Deployment first = rig.deployments.pay(7, SHOP, most, rig.window(30_000));
    Deployment second = rig.deployments.pay(7, SHOP, most, rig.window(30_000));
    rig.submit(0, first);
    rig.submit(1, second);

    List<Receipt> receipts =
        List.of(rig.receipt(2, first.id()).receipt(), rig.receipt(3, second.id()).receipt());

    assertThat(receipts)
        .extracting(Receipt::status)
        .containsExactlyInAnyOrder(Receipt.Status.EXECUTED, Receipt.Status.REFUSED);
    assertThat(receipts).anyMatch(receipt -> receipt.refusal() instanceof Refusal.ShortOfFunds);
  }

  @Test
  void aDeploymentSentEverywhereAgainAndAgainPaysOnce() {
    Deployment payment = rig.deployments.pay(3, SHOP, 11, rig.window(30_000));
    rig.members().forEach(member -> rig.at(member).submit(0, payment.toBytes(), _ -> {}));
    long height = rig.receipt(0, payment.id()).receipt().height();

    assertThat(rig.submit(1, payment)).isEqualTo(new Admission.Admitted(payment.id(), false));
    rig.world.runFor(2 * SECOND);
    assertThat(balance(2, height).proof().balance()).isEqualTo(11);
    rig.members().forEach(member -> assertThat(rig.at(member).status().mempool()).isZero());
  }

  @Test
  void aReadWaitsForItsMinimumHeightButNotForEver() {
    long soon = rig.at(0).status().height() + 3;
    assertThat(balance(0, soon).certified().checkpoint().height()).isGreaterThanOrEqualTo(soon);
    assertThat(whyWithheld(0, Long.MAX_VALUE)).isEqualTo(Unavailable.Reason.BEHIND);
  }

  @Test
  void readsPastTheirLimitAreToldBusyAtOnce() {
    List<Answer<Reading<Long>>> answers = new ArrayList<>();
    for (int i = 0; i <= Errands.QUEUED_MAX; i++) {
      rig.at(0).read(Long.MAX_VALUE, ledger -> ledger.balance(SHOP), answers::add);
    }
    assertThat(answers).containsExactly(new Answer.Withheld<>(Unavailable.BUSY));
  }

  @Test
  void everyHeightFromTheGenesisHasACertifiedCheckpoint() {
    rig.payFor(2);
    long top = rig.at(1).status().height();
    for (long height = 0; height <= top; height++) {
      CertifiedCheckpoint found = checkpoint(height).orElseThrow();
      assertThat(found.checkpoint().height()).isEqualTo(height);
      assertThat(found.isValid(rig.committee)).isTrue();
    }
    assertThat(checkpoint(Long.MAX_VALUE)).isEmpty();
  }

  @Test
  void theFeedAndTheSubscriptionShowTheSameHeights() {
    List<CutRecord> live = new ArrayList<>();
    var subscription = rig.at(0).subscribe(cut -> live.add(cut.record()));
    rig.payFor(2);
    subscription.cancel();
    rig.payFor(1);

    List<CutRecord> feed =
        rig.given(
            answer -> rig.at(0).receipts().cuts(live.getFirst().height(), live.size(), answer));

    assertThat(feed).isEqualTo(live).anyMatch(record -> !record.receipts().isEmpty());
  }

  @Test
  void aPursesHistoryResumesOnAnotherValidator() {
    List<Hash> ids = new ArrayList<>();
    for (int user = 0; user < 5; user++) {
      Deployment payment = rig.deployments.pay(user, SHOP, 1, rig.window(30_000));
      ids.add(rig.deploy(0, payment).receipt().id());
    }
    rig.world.runFor(SECOND);

    Page first = page(1, Cursor.START);
    Page rest = page(2, first.next());

    assertThat(first.items()).extracting(ServiceTest::idOf).isEqualTo(ids.subList(0, 3));
    assertThat(rest.items()).extracting(ServiceTest::idOf).isEqualTo(ids.subList(3, 5));
    assertThat(rest.next()).isNull();
    assertThat(rest.items()).allMatch(item -> item.receipt().isValid(rig.committee));
  }

  @Test
  void aCutOffValidatorSaysSoAndWhatItAdmittedIsJudgedOnceAfterHealing() {
    CertifiedReceipt old = rig.deploy(0, rig.payment());
    Runnable heal =
        rig.cluster
            .conditions()
            .add((from, to, _) -> from == 0 || to == 0 ? FakeLinks.LinkConditions.LOST : 0);
    Deployment stranded = rig.deployments.pay(3, SHOP, 11, rig.window(60_000));
    assertThat(rig.submit(0, stranded)).isInstanceOf(Admission.Admitted.class);
    rig.deploy(1, stranded);
    rig.world.runFor(6 * SECOND);

    assertThat(rig.at(0).phase()).isEqualTo(Phase.STALE);
    assertThat(whyWithheld(0, 0)).isEqualTo(Unavailable.Reason.STALE);
    assertThat(rig.submit(0, rig.payment())).isInstanceOf(Admission.NotAdmitted.class);
    assertThat(rig.receipt(0, old.receipt().id()).receipt()).isEqualTo(old.receipt());

    heal.run();
    rig.awaitReady(0);
    rig.world.runFor(3 * SECOND);
    assertThat(balance(0, 0).proof().balance()).isEqualTo(11);
  }

  @Test
  void aValidatorThatWakesFromAPauseDoesNotPassOffOldBalances() {
    rig.member(2).loop().pause();
    rig.world.runFor(20 * SECOND);
    rig.deploy(0, rig.deployments.pay(3, SHOP, 11, rig.window(30_000)));
    rig.member(2).loop().resume();

    List<Answer<Reading<Long>>> answers = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      rig.at(2).read(0, ledger -> ledger.balance(SHOP), answers::add);
      rig.world.runFor(SECOND / 100);
      ValidatorStatus status = rig.at(2).status();
      assertThat(status.phase() == Phase.READY ? status.ageMs() : 0).isLessThanOrEqualTo(10_000);
    }

    long wokeMs = rig.world.nowMicros() / 1000 - 3_000;
    assertThat(answers.getFirst()).isInstanceOf(Answer.Withheld.class);
    assertThat(answers.getLast().map(Reading::value)).isEqualTo(new Answer.Given<>(11L));
    for (Answer<Reading<Long>> answer : answers) {
      if (answer instanceof Answer.Given<Reading<Long>>(var reading)) {
        assertThat(reading.certified().checkpoint().timeMs()).isGreaterThan(wokeMs - 10_000);
      }
    }
  }

  @Test
  void aSeedReplaysExactly() {
    List<List<?>> runs = new ArrayList<>();
    for (int run = 0; run < 2; run++) {
      Rig twin = new Rig(9);
      twin.payFor(6);
      twin.wipe(1);
      twin.payFor(4);
      runs.add(List.of(twin.saved, twin.cluster.trace(), twin.count(1, Count.CUTS)));
    }
    assertThat(runs.get(0)).isEqualTo(runs.get(1));
  }

  private CertifiedBalance balance(int member, long minHeight) {
    Reading<BalanceProof> reading =
        rig.given(answer -> rig.at(member).read(minHeight, ledger -> ledger.prove(SHOP), answer));
    CertifiedBalance balance = new CertifiedBalance(reading.value(), reading.certified());
    assertThat(balance.isValid(rig.committee)).isTrue();
    return balance;
  }

  private Unavailable.Reason whyWithheld(int member, long minHeight) {
    Answer<Reading<Long>> answer =
        rig.result(done -> rig.at(member).read(minHeight, ledger -> ledger.balance(SHOP), done));
    return ((Answer.Withheld<?>) answer).why().reason();
  }

  private Optional<CertifiedCheckpoint> checkpoint(long height) {
    return rig.given(answer -> rig.at(1).receipts().checkpoint(height, answer));
  }

  private Page page(int member, Cursor cursor) {
    return rig.given(
        answer ->
            rig.at(member)
                .receipts()
                .about(Subject.topic(SHOP), cursor, Order.OLDEST_FIRST, 3, answer));
  }

  private static Hash idOf(Page.Item item) {
    return item.receipt().receipt().id();
  }
}

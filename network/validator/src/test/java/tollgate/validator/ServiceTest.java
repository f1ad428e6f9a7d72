package tollgate.validator;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.validator.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.host.fake.FakeLinks;
import tollgate.host.fake.MemoryDisk;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Reading;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.door.Admission;
import tollgate.validator.history.Cursor;
import tollgate.validator.history.CutRecord;
import tollgate.validator.history.Order;
import tollgate.validator.history.Page;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Stage;

/** What clients get from a healthy network, and from a minority that is cut off. */
class ServiceTest {
  private static final Hash SHOP = Hash.ofText("a shop");

  private final Cluster cluster = new Cluster(1);

  @Test
  void everyValidatorProvesTheSameReceipt() {
    Deployment payment = cluster.payment();
    Receipt receipt = cluster.deploy(0, payment).receipt();

    assertThat(receipt.status()).isEqualTo(Receipt.Status.EXECUTED);
    cluster
        .members()
        .forEach(
            member ->
                assertThat(cluster.receipt(member, payment.id()).receipt()).isEqualTo(receipt));
    for (Stage stage : Stage.values()) {
      assertThat(
              cluster
                  .members()
                  .mapToLong(each -> cluster.at(each).metrics().of(stage).count())
                  .sum())
          .as(stage.name())
          .isPositive();
    }
  }

  @Test
  void oneValidatorAloneIsANetwork() {
    Cluster alone = new Cluster(1, 1, Cluster.SETTINGS);
    alone.payFor(10);
    alone.restartWith(0, alone.disks[0]);
    alone.assertHasAllSaved(0);
  }

  @Test
  void ofTwoThatOverdrawTogetherOneIsRefusedWithAProof() {
    long most = DevelopmentPurses.BALANCE * 2 / 3;
    Deployment first = cluster.deployments.pay(7, SHOP, most, cluster.window(30_000));
    Deployment second = cluster.deployments.pay(7, SHOP, most, cluster.window(30_000));
    cluster.submit(0, first);
    cluster.submit(1, second);

    List<Receipt> receipts =
        List.of(
            cluster.receipt(2, first.id()).receipt(), cluster.receipt(3, second.id()).receipt());

    assertThat(receipts)
        .extracting(Receipt::status)
        .containsExactlyInAnyOrder(Receipt.Status.EXECUTED, Receipt.Status.REFUSED);
    assertThat(receipts).anyMatch(receipt -> receipt.refusal() instanceof Refusal.ShortOfFunds);
  }

  @Test
  void aDeploymentSentEverywhereAgainAndAgainPaysOnce() {
    Deployment payment = cluster.deployments.pay(3, SHOP, 11, cluster.window(30_000));
    cluster.members().forEach(member -> cluster.at(member).submit(0, payment.toBytes(), _ -> {}));
    long height = cluster.receipt(0, payment.id()).receipt().height();

    assertThat(cluster.submit(1, payment)).isEqualTo(new Admission.Admitted(payment.id(), false));
    cluster.world.runFor(2 * SECOND);
    assertThat(balance(2, height).proof().balance()).isEqualTo(11);
    cluster.members().forEach(member -> assertThat(cluster.at(member).status().mempool()).isZero());
  }

  @Test
  void aReadWaitsForItsMinimumHeightButNotForEver() {
    long soon = cluster.at(0).status().height() + 3;
    assertThat(balance(0, soon).certified().checkpoint().height()).isGreaterThanOrEqualTo(soon);
    assertThat(whyWithheld(0, Long.MAX_VALUE)).isEqualTo(Unavailable.Reason.BEHIND);
  }

  @Test
  void everyHeightFromTheGenesisHasACertifiedCheckpoint() {
    cluster.payFor(2);
    long top = cluster.at(1).status().height();
    for (long height = 0; height <= top; height++) {
      CertifiedCheckpoint found = checkpoint(height).orElseThrow();
      assertThat(found.checkpoint().height()).isEqualTo(height);
      assertThat(found.isValid(cluster.committee)).isTrue();
    }
    assertThat(checkpoint(Long.MAX_VALUE)).isEmpty();
  }

  @Test
  void theFeedAndTheSubscriptionShowTheSameHeights() {
    List<CutRecord> live = new ArrayList<>();
    var subscription = cluster.at(0).subscribe(cut -> live.add(cut.record()));
    cluster.payFor(2);
    subscription.cancel();
    cluster.payFor(1);

    List<CutRecord> feed =
        cluster.given(
            answer -> cluster.at(0).receipts().cuts(live.getFirst().height(), live.size(), answer));

    assertThat(feed).isEqualTo(live).anyMatch(record -> !record.receipts().isEmpty());
  }

  @Test
  void aPursesHistoryResumesOnAnotherValidator() {
    List<Hash> ids = new ArrayList<>();
    for (int user = 0; user < 5; user++) {
      Deployment payment = cluster.deployments.pay(user, SHOP, 1, cluster.window(30_000));
      ids.add(cluster.deploy(0, payment).receipt().id());
    }
    cluster.world.runFor(SECOND);

    Page first = page(1, Cursor.START);
    Page rest = page(2, first.next());

    assertThat(first.items()).extracting(ServiceTest::idOf).isEqualTo(ids.subList(0, 3));
    assertThat(rest.items()).extracting(ServiceTest::idOf).isEqualTo(ids.subList(3, 5));
    assertThat(rest.next()).isNull();
    assertThat(rest.items()).allMatch(item -> item.receipt().isValid(cluster.committee));
  }

  @Test
  void aCutOffValidatorSaysSoAndWhatItAdmittedIsJudgedOnceAfterHealing() {
    CertifiedReceipt old = cluster.deploy(0, cluster.payment());
    cluster.links.setWeather((from, to, _) -> from == 0 || to == 0 ? FakeLinks.Weather.LOST : 1000);
    Deployment stranded = cluster.deployments.pay(3, SHOP, 11, cluster.window(60_000));
    assertThat(cluster.submit(0, stranded)).isInstanceOf(Admission.Admitted.class);
    cluster.deploy(1, stranded);
    cluster.world.runFor(Freshness.SILENCE_MICROS_MAX + SECOND);

    assertThat(cluster.at(0).phase()).isEqualTo(Phase.STALE);
    assertThat(whyWithheld(0, 0)).isEqualTo(Unavailable.Reason.STALE);
    assertThat(cluster.submit(0, cluster.payment())).isInstanceOf(Admission.NotAdmitted.class);
    assertThat(cluster.receipt(0, old.receipt().id()).receipt()).isEqualTo(old.receipt());

    cluster.links.setWeather((_, _, _) -> 1000);
    cluster.awaitReady(0);
    cluster.world.runFor(3 * SECOND);
    assertThat(balance(0, 0).proof().balance()).isEqualTo(11);
  }

  @Test
  void aValidatorThatWakesFromAPauseDoesNotPassOffOldBalances() {
    cluster.loops[2].pause();
    cluster.world.runFor(20 * SECOND);
    cluster.deploy(0, cluster.deployments.pay(3, SHOP, 11, cluster.window(30_000)));
    cluster.loops[2].resume();

    List<Answer<Reading<Long>>> answers = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      cluster.at(2).read(0, ledger -> ledger.balance(SHOP), answers::add);
      cluster.world.runFor(SECOND / 100);
    }

    long wokeMs = cluster.world.nowMicros() / 1000 - 3_000;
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
      Cluster twin = new Cluster(9);
      twin.payFor(6);
      twin.restartWith(1, new MemoryDisk());
      twin.payFor(4);
      runs.add(List.of(twin.saved, twin.links.framesSent(), twin.count(1, Count.CUTS)));
    }
    assertThat(runs.get(0)).isEqualTo(runs.get(1));
  }

  private CertifiedBalance balance(int member, long minHeight) {
    Reading<BalanceProof> reading =
        cluster.given(
            answer -> cluster.at(member).read(minHeight, ledger -> ledger.prove(SHOP), answer));
    CertifiedBalance balance = new CertifiedBalance(reading.value(), reading.certified());
    assertThat(balance.isValid(cluster.committee)).isTrue();
    return balance;
  }

  private Unavailable.Reason whyWithheld(int member, long minHeight) {
    Answer<Reading<Long>> answer =
        cluster.result(
            done -> cluster.at(member).read(minHeight, ledger -> ledger.balance(SHOP), done));
    return ((Answer.Withheld<?>) answer).why().reason();
  }

  private Optional<CertifiedCheckpoint> checkpoint(long height) {
    return cluster.given(answer -> cluster.at(1).receipts().checkpoint(height, answer));
  }

  private Page page(int member, Cursor cursor) {
    return cluster.given(
        answer -> cluster.at(member).receipts().about(SHOP, cursor, Order.OLDEST_FIRST, 3, answer));
  }

  private static Hash idOf(Page.Item item) {
    return item.receipt().receipt().id();
  }
}

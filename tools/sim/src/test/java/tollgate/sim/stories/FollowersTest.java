package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tollgate.sim.world.Cluster.SECOND;

import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;
import tollgate.host.Loop;
import tollgate.kernel.Tariff;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.sim.faults.SourceLie;
import tollgate.sim.world.Follower;
import tollgate.sim.world.Machine;
import tollgate.state.Rulebook;
import tollgate.validator.Phase;
import tollgate.validator.Settings;
import tollgate.validator.Validator;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Reading;
import tollgate.validator.door.Admission;
import tollgate.validator.feed.FeedPage;
import tollgate.validator.feed.FeedRequest;
import tollgate.validator.history.Retention;
import tollgate.validator.metrics.Count;
import tollgate.validator.peers.Guest;
import tollgate.validator.peers.Message;

/** Each story runs on validators that keep their cuts, as is usual, and on ones that lose them. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class FollowersTest {
  private static final Settings ARCHIVE = Rig.SETTINGS.withRetention(Retention.ARCHIVE);

  private final Rig rig;

  FollowersTest(boolean keepsCuts) {
    rig = new Rig(38, 4, keepsCuts ? Rig.SETTINGS : Rig.FORGETFUL);
  }

  @Test
  void aCopyThatRunsWhileItsDoorChecksItStillGetsItsReceipt() {
    Follower follower = ready(follower(Rig.SETTINGS, rig.member(0)));
    follower.loop().setJobMicros(worker -> worker == Loop.Worker.DOOR ? SECOND / 2 : 100);
    Deployment payment = rig.payment();
    follower.validator().submit(0, payment.toBytes(), _ -> {});
    rig.deploy(1, payment);
    rig.world.runFor(3 * SECOND);

    List<CertifiedReceipt> shown = new ArrayList<>();
    follower.validator().receipts().await(payment.id(), shown::add);
    rig.world.runFor(SECOND);

    assertThat(shown).hasSize(1);
  }

  @Test
  void whatIsSentAgainAfterAnOutageIsPassedOnAtOnce() {
    Follower follower = ready(follower(Rig.SETTINGS, rig.member(0)));
    follower.setConduct(
        0,
        new Follower.Conduct() {
          @Override
          public Optional<byte[]> answer(byte[] honest) {
            return Optional.of(honest);
          }

          @Override
          public boolean swallows() {
            return true;
          }
        });
    Deployment payment = rig.payment();
    follower.validator().submit(0, payment.toBytes(), _ -> {});
    rig.world.runFor(13 * SECOND);
    follower.setConduct(0, Follower.Conduct.HONEST);
    long backMicros = rig.world.nowMicros();

    deploy(follower, payment);

    assertThat(rig.world.nowMicros() - backMicros).isLessThan(SECOND);
  }

  @Test
  void oneThatRestartsWithItsSourceIsNeverReadyBelowWhatItHasShown() {
    Rig usual = new Rig(39, 4, Settings.STANDARD);
    Follower follower =
        new Follower(usual.cluster, 8, List.of(usual.member(0)), Settings.STANDARD, false);
    usual.payFor(6);
    long shown = follower.validator().status().height();
    follower.losePower();
    usual.members().forEach(usual::kill);
    usual.start(0);
    follower.restart();

    assertThat(
            usual.world.runUntil(
                () -> follower.isReady() && follower.validator().status().height() < shown,
                9 * SECOND))
        .isFalse();
  }

  @Test
  void threeThatNameEachOtherStallOnlyOnce() {
    List<Follower> all = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      List<Machine> sources =
          List.of(later(all, (i + 1) % 3), later(all, (i + 2) % 3), rig.member(0), rig.member(1));
      all.add(new Follower(rig.cluster, 7 + i, sources, ARCHIVE, false));
    }
    rig.payFor(10);

    assertThat(
            rig.world.runUntil(
                () -> all.stream().anyMatch(it -> it.validator().status().ageMs() > 1_500),
                30 * SECOND))
        .isFalse();
  }

  @Test
  void aPaymentGoesThroughAChainOfTwoAndIsSeenThere() {
    Follower first = ready(follower(Rig.SETTINGS, rig.member(0), rig.member(1)));
    Follower second = ready(follower(Rig.SETTINGS, first));
    Deployment payment = rig.payment();

    CertifiedReceipt proof = deploy(second, payment);

    Reading<Long> balance =
        rig.given(
            answer ->
                second
                    .validator()
                    .read(proof.receipt().height(), it -> it.balance(payment.payer()), answer));
    assertThat(balance.value()).isLessThan(DevelopmentPurses.BALANCE);
    assertThat(balance.certified().isValid(rig.committee)).isTrue();
  }

  @Test
  void aLateOneStartsFromASnapshotAndFetchesTheOldReceipts() {
    rig.payFor(30);
    Follower late = ready(follower(Rig.SETTINGS, rig.member(2)));

    assertThat(late.countEver(Count.SNAPSHOTS_FETCHED)).isPositive();
    assertHasAllSaved(late);
  }

  @ParameterizedTest
  @EnumSource
  void twoLyingSourcesAreReplaced(SourceLie lie) {
    Follower follower = follower(Rig.SETTINGS, rig.member(0), rig.member(1), rig.member(2));
    ready(follower);
    follower.setConduct(0, lie.conduct(rig.world.random()));
    follower.setConduct(1, lie.conduct(rig.world.random()));
    rig.payFor(4);

    assertThat(follower.validator().status().height())
        .isGreaterThan(rig.at(0).status().height() - 10);
    assertThat(deploy(follower, rig.payment()).isValid(rig.committee)).isTrue();
    assertThat(follower.countEver(Count.DRIFTS)).isZero();
    assertHasAllSaved(follower);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void oneFollowsASwitchOfRules(int first) {
    Rulebook both = new Rulebook(Rulebook.from(first, Tariff.DEVELOPMENT).versions().subList(0, 4));
    Rig old = new Rig(38, 4, Rig.SETTINGS.withRulebook(Rulebook.of(both.first())));
    Settings upgraded = Rig.SETTINGS.withRulebook(both);
    Follower follower = new Follower(old.cluster, 8, old.cluster.members(), upgraded, true);
    old.payFor(2);
    assertThat(follower.validator().status().rules().inForce()).isEqualTo(first);

    old.cluster.members().forEach(member -> member.install(upgraded));
    old.members().forEach(old::awaitReady);
    old.payFor(5);

    assertThat(follower.validator().status().rules().inForce()).isEqualTo(both.newestVersion());
    old.assertHasAllSaved(follower);
  }

  @Test
  void aSourceThatSwallowsDeploymentsIsPassedOver() {
    Follower follower = ready(follower(Rig.SETTINGS, rig.member(0), rig.member(1)));
    follower.setConduct(0, SourceLie.SWALLOWING.conduct(rig.world.random()));
    deploy(follower, rig.payment());

    long sentMicros = rig.world.nowMicros();
    deploy(follower, rig.payment());

    assertThat(rig.world.nowMicros() - sentMicros).isLessThan(SECOND);
  }

  @Test
  void falseOffersDoNotKeepAnEmptyOneFromStarting() {
    rig.payFor(20);
    Follower follower = follower(Rig.SETTINGS, rig.member(0), rig.member(1), rig.member(2));
    follower.setConduct(0, SourceLie.GONE.conduct(rig.world.random()));
    follower.setConduct(1, SourceLie.GONE.conduct(rig.world.random()));

    assertHasAllSaved(ready(follower));
  }

  @Test
  void oneThatIsCutOffSaysSoAndShowsNoBalance() {
    Follower follower = ready(follower(Rig.SETTINGS, rig.member(0)));
    follower.setConduct(0, SourceLie.SILENCE.conduct(rig.world.random()));
    rig.world.runFor(6 * SECOND);

    assertThat(follower.validator().phase()).isEqualTo(Phase.STALE);
    Answer<Reading<Long>> answer = rig.result(it -> follower.validator().read(0, _ -> 0L, it));
    assertThat(answer).isInstanceOf(Answer.Withheld.class);
    follower.setConduct(0, Follower.Conduct.HONEST);
    ready(follower);
  }

  @Test
  void anAuditorReplaysAnArchiveThatHasLostPowerFromTheGenesis() {
    Follower archive = ready(follower(ARCHIVE, rig.member(0), rig.member(1)));
    for (int i = 0; i < 5; i++) {
      rig.payFor(6);
      archive.losePower();
      archive.restart();
    }
    ready(archive);
    Follower auditor = ready(new Follower(rig.cluster, 9, List.of(archive), Rig.SETTINGS, true));

    assertThat(auditor.countEver(Count.SNAPSHOTS_FETCHED)).isZero();
    assertThat(auditor.countEver(Count.RECEIPTS)).isGreaterThanOrEqualTo(rig.saved.size());
    assertHasAllSaved(auditor);
  }

  @Test
  void anArchiveThatWasCutOffLooksForItsCutsBeforeItSkipsThem() {
    Follower other = ready(new Follower(rig.cluster, 7, rig.cluster.members(), ARCHIVE, false));
    Follower archive = ready(follower(ARCHIVE, other, rig.member(0)));
    archive.setConduct(0, SourceLie.SILENCE.conduct(rig.world.random()));
    archive.setConduct(1, SourceLie.SILENCE.conduct(rig.world.random()));
    rig.payFor(30);
    archive.setConduct(1, Follower.Conduct.HONEST);
    rig.payFor(2);
    archive.setConduct(0, Follower.Conduct.HONEST);

    assertHasAllSaved(archive);
    assertThat(archive.countEver(Count.SNAPSHOTS_FETCHED)).isZero();
  }

  @Test
  void strangersCannotStarveAListedFollower() {
    Follower listed = ready(follower(Rig.SETTINGS, rig.member(0)));
    listed.beListed();
    Validator source = rig.at(0);
    rig.world.runFor(SECOND);
    Queue<Long> lately = new ArrayDeque<>(Collections.nCopies(50, 0L));
    for (int ms = 0; ms < 8_000; ms++) {
      long height = source.status().height();
      for (long from : List.of(1L, height, height + 1, height + 1_000_000)) {
        source.serveFollower(Guest.STRANGER, new FeedRequest(0, from).toFrame(), _ -> {});
      }
      rig.world.runFor(1_000);
      lately.add(height);
      assertThat(listed.validator().status().height()).isGreaterThanOrEqualTo(lately.remove());
    }
  }

  @Test
  void aCrowdOfAskersGetsABoundedNumberOfPages() {
    rig.payFor(1);
    long from = rig.at(0).status().height();
    List<FeedPage> pages = new ArrayList<>();
    for (int tenth = 0; tenth < 20; tenth++) {
      byte[] request =
          new FeedRequest(0, tenth < 10 ? from : rig.at(0).status().height()).toFrame();
      for (int i = 0; i < 2_000; i++) {
        rig.at(0)
            .serveFollower(
                Guest.STRANGER, request, it -> pages.add(FeedPage.fromFrame(it.orElseThrow())));
      }
      rig.world.runFor(SECOND / 10);
    }

    // 768 a second, and a burst of a quarter of that.
    assertThat(pages).filteredOn(it -> !it.cuts().isEmpty()).hasSizeBetween(500, 2 * 768 + 193);
  }

  @Test
  void onlyRequestsAreServed() {
    byte[] reply = new Message.Piece(1, 1, Bytes.EMPTY).toFrame();

    assertThatThrownBy(() -> rig.at(0).serveFollower(Guest.STRANGER, reply, _ -> {}))
        .isInstanceOf(MalformedException.class);
  }

  private Follower follower(Settings settings, Machine... sources) {
    return new Follower(rig.cluster, 8, List.of(sources), settings, false);
  }

  private Follower ready(Follower follower) {
    rig.await("the follower is ready", follower::isReady);
    return follower;
  }

  private CertifiedReceipt deploy(Follower follower, Deployment deployment) {
    Validator at = follower.validator();
    Admission admission = rig.result(answer -> at.submit(0, deployment.toBytes(), answer));
    assertThat(admission).isInstanceOf(Admission.Admitted.class);
    return rig.result(answer -> at.receipts().await(deployment.id(), answer));
  }

  private void assertHasAllSaved(Follower follower) {
    rig.assertHasAllSaved(ready(follower));
  }

  /** Stands for one that is yet to be made. */
  private static Machine later(List<Follower> all, int index) {
    return (Machine)
        Proxy.newProxyInstance(
            Machine.class.getClassLoader(),
            new Class<?>[] {Machine.class},
            (_, method, arguments) -> method.invoke(all.get(index), arguments));
  }
}

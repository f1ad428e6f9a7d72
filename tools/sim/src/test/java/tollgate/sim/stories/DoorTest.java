package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.host.Loop;
import tollgate.host.fake.FakeLinks;
import tollgate.hostile.Family;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Intent;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.protocol.Window;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.door.Admission;
import tollgate.validator.door.Arrival;
import tollgate.validator.metrics.Count;

/** What the door says to one deployment at a time. */
class DoorTest {
  private final Rig rig = new Rig(1);
  private final Deployments deployments = rig.deployments;

  @Test
  void bytesThatCanNeverBeAcceptedAreInvalidAndReachNoLane() {
    Deployment good = rig.payment();
    Intent intent = good.intent();
    Intent elsewhere =
        Intent.builder(new Domain(Hash.ZERO, 0), intent.program(), intent.window(), 0)
            .signer(intent.signers().getFirst())
            .purse(intent.purses().getFirst())
            .build();
    Bytes underfunded = Bytes.wrap(Family.UNDERFUNDED.program(2000, 1));

    assertThat(answerTo(new byte[] {1, 2, 3})).isEqualTo("malformed");
    assertThat(answerTo(new byte[Deployment.BYTES_MAX + 1])).isEqualTo("too-large");
    assertThat(answerTo(Deployment.unsigned(elsewhere))).isEqualTo("wrong-network");
    assertThat(answerTo(withBadSignature(good))).isEqualTo("bad-signature");
    assertThat(answerTo(good.withProgram(underfunded))).isEqualTo("program-mismatch");
    assertThat(answerTo(deployments.run(underfunded, 1, window()))).isEqualTo("bad-program");
    assertThat(answerTo(deployments.run(Deployments.PAY, 1, window()))).isEqualTo("bad-arguments");
    rig.world.runFor(2 * SECOND);
    assertThat(rig.count(0, Count.INVALID)).isEqualTo(7);
    assertThat(rig.count(0, Count.ENTRIES)).isZero();
  }

  @Test
  void aBadlySignedCopyDoesNotSpoilTheGoodOne() {
    Deployment good = rig.payment();
    assertThat(answerTo(withBadSignature(good))).isEqualTo("bad-signature");
    assertThat(rig.deploy(0, good).receipt().status()).isEqualTo(Receipt.Status.EXECUTED);
  }

  @Test
  void whatMayYetRunIsOnlyNotAdmitted() {
    long nowMs = rig.world.nowMicros() / 1000;
    Deployment early =
        deployments.pay(1, Deployments.address(2), 1, new Window(nowMs + 2_000, nowMs + 30_000));
    int stranger = DevelopmentPurses.USERS_MAX - 1;

    assertThat(answerTo(early)).isEqualTo("too-early");
    assertThat(answerTo(deployments.pay(stranger, Hash.ZERO, 0, window())))
        .isEqualTo("short-of-funds");
    assertThat(answerTo(rig.payment().withoutProgram())).isEqualTo("program-needed");

    rig.world.runFor(3 * SECOND);
    assertThat(answerTo(early)).isEqualTo("admitted");
  }

  @Test
  void theFuelMustBeThereToTheLastToken() {
    int newcomer = DevelopmentPurses.USERS_MAX - 1;
    Hash purse = Deployments.address(newcomer);
    long fuel = rig.deploy(0, deployments.pay(1, purse, 1, window())).receipt().bound();
    Deployment wanted = deployments.pay(newcomer, purse, 0, window());

    rig.deploy(0, deployments.pay(1, purse, fuel - 2, window()));
    assertThat(answerTo(wanted)).isEqualTo("short-of-funds");
    rig.deploy(0, deployments.pay(1, purse, 1, window()));
    assertThat(rig.deploy(0, wanted).receipt().status()).isEqualTo(Receipt.Status.EXECUTED);
  }

  @Test
  void aPurseThatWasJustEmptiedGetsACertifiedRefusalEvenForItsFuel() {
    int newcomer = DevelopmentPurses.USERS_MAX - 1;
    rig.deploy(0, deployments.pay(1, Deployments.address(newcomer), 5_000, window()));
    rig.deploy(1, deployments.run(Deployments.idleProgram(1), newcomer, window()));
    Deployment dearer = deployments.run(Deployments.idleProgram(5_001), newcomer, window());

    assertThat(rig.deploy(0, dearer).receipt().refusal()).isInstanceOf(Refusal.ShortOfFunds.class);
  }

  @Test
  void aProgramTravelsOnceAndThenByItsHash() {
    Bytes large = Deployments.payProgram("x".repeat(5_000));
    List<Deployment> batch = new ArrayList<>();
    for (int user = 0; user < 20; user++) {
      batch.add(deployments.pay(large, user, Hash.ZERO, 1, window()));
      rig.at(0).submit(0, batch.getLast().toBytes(), _ -> {});
    }
    batch.forEach(each -> rig.receipt(1, each.id()));
    rig.deploy(2, deployments.pay(large, 1, Hash.ZERO, 1, window()));
    rig.deploy(1, deployments.pay(large, 1, Hash.ZERO, 1, window()).withoutProgram());

    assertThat(rig.count(1, Count.ENTRY_BYTES))
        .isLessThan(large.length() + 300 * rig.count(1, Count.ENTRIES));
  }

  @Test
  void aDeploymentOfTheLargestSizeRuns() {
    int overhead =
        deployments.run(Bytes.wrap(new byte[60_000]), 1, window()).toBytes().length - 60_000;
    byte[] program = Family.WIDE_DATA.program(Deployment.BYTES_MAX - overhead, 1);
    Deployment largest = deployments.run(Bytes.wrap(program), 1, window());

    assertThat(largest.toBytes().length).isGreaterThan(Deployment.BYTES_MAX - 100);
    assertThat(rig.deploy(0, largest).receipt().status()).isNotEqualTo(Receipt.Status.REFUSED);
  }

  @Test
  void everyLongRunThatIsAdmittedEndsInAReceiptOrIsWithdrawn() {
    List<Hash> served = new ArrayList<>();
    List<Hash> withdrawn = new ArrayList<>();
    List<Hash> sent = new ArrayList<>();
    List<Admission> answers = new ArrayList<>();
    for (int source = 1; source <= 10; source++) {
      Deployment run = deployments.run(Deployments.idleProgram(800_000), source, window());
      sent.add(run.id());
      rig.at(0).submit(source, run.toBytes(), answers::add, _ -> withdrawn.add(run.id()));
      rig.at(0).receipts().await(run.id(), _ -> served.add(run.id()));
    }

    rig.world.runFor(5 * SECOND);
    long admitted = answers.stream().filter(Admission.Admitted.class::isInstance).count();
    assertThat(answers).hasSameSizeAs(sent);
    assertThat(served.size() + withdrawn.size()).isEqualTo(admitted);
    assertThat(served).isNotEmpty().doesNotContainAnyElementsOf(withdrawn);
    assertThat(withdrawn).isNotEmpty();
  }

  @Test
  void whileThereIsAQueueRetriesGetOnlyTheirPartAndNewDeploymentsEnter() {
    rig.deploy(0, rig.payment());
    assertThat(rig.at(0).whyNoRetries()).isEmpty();
    rig.cluster.conditions().add((_, _, _) -> FakeLinks.LinkConditions.LOST);
    List<Arrival> retries =
        Stream.generate(() -> Arrival.of(rig.payment().toBytes(), true)).limit(200).toList();
    List<Admission> answers = new ArrayList<>();
    rig.at(0).submit(1, retries, (admission, _) -> answers.add(admission));
    rig.world.runFor(SECOND / 100);

    assertThat(answers)
        .hasSize(200)
        .filteredOn(Admission.Admitted.class::isInstance)
        .hasSizeBetween(80, 120);
    assertThat(rig.at(0).whyNoRetries()).isPresent();
    assertThat(rig.submit(0, rig.payment())).isInstanceOf(Admission.Admitted.class);
  }

  @Test
  void aCopyThatAnotherLaneAlreadyCarriesIsNotProposedAgain() {
    rig.cluster.conditions().add((_, _, _) -> 40_000);
    Deployment payment = rig.payment();
    rig.submit(0, payment);
    rig.world.runFor(70_000);

    assertThat(rig.submit(1, payment)).isEqualTo(new Admission.Admitted(payment.id(), true));
    rig.receipt(1, payment.id());
    rig.world.runFor(10 * SECOND);
    assertThat(rig.count(1, Count.ENTRIES)).isEqualTo(1);
  }

  @Test
  void aBurstPastTheQueueIsToldBusyAndTheQuietSourceBehindItIsNot() {
    rig.deploy(0, rig.payment());
    byte[] copy = rig.payment().withoutProgram().toBytes();
    List<Admission> answers = new ArrayList<>();
    for (int i = 0; i < 5_000; i++) {
      rig.at(0).submit(1, copy, answers::add);
    }

    assertThat(answers)
        .hasSizeBetween(500, 1_000)
        .containsOnly(new Admission.NotAdmitted(Unavailable.BUSY));
    assertThat(answerTo(rig.payment())).isEqualTo("admitted");
    rig.await("every copy is answered", () -> answers.size() == 5_000);
  }

  @Test
  void aValidatorThatAQuorumHasLeftBehindSendsClientsElsewhereUntilItCatchesUp() {
    rig.deploy(0, rig.payment());
    rig.member(0).loop().setJobMicros(worker -> worker == Loop.Worker.EXECUTE ? 2 * SECOND : 100);
    rig.deploy(1, rig.payment());
    rig.world.runFor(SECOND);
    assertThat(answerTo(rig.payment())).isEqualTo("behind");
    assertThat(rig.count(0, Count.DENIED_LAGGING)).isOne();

    rig.member(0).loop().setJobMicros(_ -> 100);
    rig.world.runFor(5 * SECOND);
    assertThat(answerTo(rig.payment())).isEqualTo("admitted");
  }

  @Test
  void aPaymentIsAdmittedWithoutWaitingForTheThreadThatRunsCuts() {
    rig.deploy(0, rig.payment());
    rig.member(0).loop().setJobMicros(worker -> worker == Loop.Worker.EXECUTE ? SECOND : 100);
    long sentMicros = rig.world.nowMicros();

    assertThat(answerTo(rig.payment())).isEqualTo("admitted");
    assertThat(rig.world.nowMicros() - sentMicros).isLessThan(SECOND / 10);
  }

  private Window window() {
    return rig.window(30_000);
  }

  private static Deployment withBadSignature(Deployment good) {
    return good.withSignature(good.intent().signers().getFirst(), Bytes.wrap(new byte[64]));
  }

  private String answerTo(Deployment deployment) {
    return answerTo(deployment.toBytes());
  }

  private String answerTo(byte[] bytes) {
    Admission admission = rig.result(answer -> rig.at(0).submit(0, bytes, answer));
    return switch (admission) {
      case Admission.Rejected(var reason) -> reason.code();
      case Admission.NotAdmitted(var why) -> why.code();
      case Admission.Admitted _ -> "admitted";
      case Admission.Expired _, Admission.Unknown _ -> admission.toString();
    };
  }
}

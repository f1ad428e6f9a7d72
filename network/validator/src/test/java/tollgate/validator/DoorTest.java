package tollgate.validator;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.validator.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.kernel.hostile.Family;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Intent;
import tollgate.protocol.Receipt;
import tollgate.protocol.Window;
import tollgate.validator.door.Admission;
import tollgate.validator.metrics.Count;

/** What the door says to one deployment at a time. */
class DoorTest {
  private final Cluster cluster = new Cluster(1);
  private final Deployments deployments = cluster.deployments;

  @Test
  void bytesThatCanNeverBeAcceptedAreInvalidAndReachNoLane() {
    Deployment good = cluster.payment();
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
    cluster.world.runFor(2 * SECOND);
    assertThat(cluster.count(0, Count.INVALID)).isEqualTo(7);
    assertThat(cluster.count(0, Count.ENTRIES)).isZero();
  }

  @Test
  void aBadlySignedCopyDoesNotSpoilTheGoodOne() {
    Deployment good = cluster.payment();
    assertThat(answerTo(withBadSignature(good))).isEqualTo("bad-signature");
    assertThat(cluster.deploy(0, good).receipt().status()).isEqualTo(Receipt.Status.EXECUTED);
  }

  @Test
  void whatMayYetRunIsOnlyNotAdmitted() {
    long nowMs = cluster.world.nowMicros() / 1000;
    Deployment early =
        deployments.pay(1, Deployments.address(2), 1, new Window(nowMs + 2_000, nowMs + 30_000));
    int stranger = DevelopmentPurses.USERS_MAX - 1;

    assertThat(answerTo(early)).isEqualTo("too-early");
    assertThat(answerTo(deployments.pay(stranger, Hash.ZERO, 0, window())))
        .isEqualTo("short-of-funds");
    assertThat(answerTo(cluster.payment().withoutProgram())).isEqualTo("program-needed");

    cluster.world.runFor(3 * SECOND);
    assertThat(answerTo(early)).isEqualTo("admitted");
  }

  @Test
  void theFuelMustBeThereToTheLastToken() {
    int newcomer = DevelopmentPurses.USERS_MAX - 1;
    Hash purse = Deployments.address(newcomer);
    long fuel = cluster.deploy(0, deployments.pay(1, purse, 1, window())).receipt().bound();
    Deployment wanted = deployments.pay(newcomer, Hash.ZERO, 0, window());

    cluster.deploy(0, deployments.pay(1, purse, fuel - 2, window()));
    assertThat(answerTo(wanted)).isEqualTo("short-of-funds");
    cluster.deploy(0, deployments.pay(1, purse, 1, window()));
    assertThat(cluster.deploy(0, wanted).receipt().status()).isEqualTo(Receipt.Status.EXECUTED);
  }

  @Test
  void aProgramTravelsOnceAndThenByItsHash() {
    Bytes large = Deployments.payProgram("x".repeat(5_000));
    List<Deployment> batch = new ArrayList<>();
    for (int user = 0; user < 20; user++) {
      batch.add(deployments.pay(large, user, Hash.ZERO, 1, window()));
      cluster.at(0).submit(0, batch.getLast().toBytes(), _ -> {});
    }
    batch.forEach(each -> cluster.receipt(1, each.id()));
    cluster.deploy(2, deployments.pay(large, 1, Hash.ZERO, 1, window()));
    cluster.deploy(1, deployments.pay(large, 1, Hash.ZERO, 1, window()).withoutProgram());

    assertThat(cluster.count(1, Count.ENTRY_BYTES))
        .isLessThan(large.length() + 300 * cluster.count(1, Count.ENTRIES));
  }

  @Test
  void aDeploymentOfTheLargestSizeRuns() {
    int overhead =
        deployments.run(Bytes.wrap(new byte[60_000]), 1, window()).toBytes().length - 60_000;
    byte[] program = Family.WIDE_DATA.program(Deployment.BYTES_MAX - overhead, 1);
    Deployment largest = deployments.run(Bytes.wrap(program), 1, window());

    assertThat(largest.toBytes().length).isGreaterThan(Deployment.BYTES_MAX - 100);
    assertThat(cluster.deploy(0, largest).receipt().status()).isNotEqualTo(Receipt.Status.REFUSED);
  }

  @Test
  void aCopyThatAnotherLaneAlreadyCarriesIsNotProposedAgain() {
    cluster.links.setWeather((_, _, _) -> 40_000);
    Deployment payment = cluster.payment();
    cluster.submit(0, payment);
    cluster.world.runFor(70_000);

    assertThat(cluster.submit(1, payment)).isEqualTo(new Admission.Admitted(payment.id(), true));
    cluster.receipt(1, payment.id());
    cluster.world.runFor(10 * SECOND);
    assertThat(cluster.count(1, Count.ENTRIES)).isEqualTo(1);
  }

  private Window window() {
    return cluster.window(30_000);
  }

  private static Deployment withBadSignature(Deployment good) {
    return good.withSignature(good.intent().signers().getFirst(), Bytes.wrap(new byte[64]));
  }

  private String answerTo(Deployment deployment) {
    return answerTo(deployment.toBytes());
  }

  private String answerTo(byte[] bytes) {
    Admission admission = cluster.result(answer -> cluster.at(0).submit(0, bytes, answer));
    return switch (admission) {
      case Admission.Rejected(var reason) -> reason.code();
      case Admission.NotAdmitted(var why) -> why.code();
      case Admission.Admitted _ -> "admitted";
      case Admission.Expired _, Admission.Unknown _ -> admission.toString();
    };
  }
}

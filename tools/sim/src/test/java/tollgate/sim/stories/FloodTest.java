package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.hostile.Family;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Service;
import tollgate.load.workload.Example;
import tollgate.load.workload.Invocation;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.prover.Prover;
import tollgate.sim.world.Cluster;
import tollgate.validator.Settings;
import tollgate.validator.Validator;
import tollgate.validator.door.Admission;
import tollgate.validator.metrics.Count;

/**
 * Floods of deployments that are valid, and that no door alone would notice. Each test asserts that
 * every honest payment is admitted at once and waits as it does without the flood, and that the
 * flood gets no more than the spare room.
 */
class FloodTest {
  private static final int DOORS = 4;
  private static final long HOSTILE_SOURCE = 666;
  private static final int FIRST_HOSTILE_USER = Rig.USERS / 2;
  private static final int STEPS_PER_SECOND = 50;
  private static final int SECONDS = 3;

  /** What the spare room holds. Honest company purses may have 420 a second refused. */
  private static final long SPARE_PAYMENTS = 600;

  private final Rig rig = new Rig(1, DOORS, Settings.STANDARD);

  private final List<Admission> honest = new ArrayList<>();
  private final Map<String, VerifiedProgram> examples = new HashMap<>();
  private int served;
  private int sent;
  private long longestWaitMicros;

  /** What the flood itself got into cuts, each second. */
  private record Leak(long entries, long bytes) {}

  @Test
  void bloatedProgramsThatPayAreKeptToAnAllowance() {
    byte[] bloated = Family.WIDE_DATA.program(60_000, 0);
    Leak leak =
        flood(
            200,
            door ->
                send(
                    door,
                    rig.deployments.run(
                        Bytes.wrap(Family.reseed(bloated, sent)),
                        hostileUser(),
                        rig.window(30_000))));

    assertThat(leak.bytes()).isLessThan(500_000);
  }

  @Test
  void anHonestNewProgramStillEntersWhileSmallBloatedOnesFlood() {
    byte[] bloated = Family.WIDE_DATA.program(2_000, 0);
    IntConsumer hostile =
        door ->
            send(
                door,
                rig.deployments.run(
                    Bytes.wrap(Family.reseed(bloated, sent)), hostileUser(), rig.window(30_000)));
    assertThat(flood(600, hostile).entries()).isLessThan(100);

    Bytes fresh = Deployments.payProgram("new");
    rig.deploy(0, rig.deployments.pay(fresh, 1, Hash.ZERO, 1, rig.window(30_000)));
  }

  @Test
  void aSecondCallDoesNotSmuggleInAProgramThatHadNoRoom() {
    byte[] large = Deployments.payProgram("x".repeat(60_000) + "0".repeat(16)).array();
    Leak leak =
        flood(
            100,
            door -> {
              Bytes program = Bytes.wrap(Family.reseed(large, sent));
              for (long call = 0; call < 2; call++) {
                Deployment payment =
                    rig.deployments.pay(program, hostileUser(), Hash.ZERO, 1, rig.window(30_000));
                rig.at(door).submit(1_000 + 2L * sent + call, payment.toBytes(), _ -> {});
              }
            });

    assertThat(leak.bytes()).isLessThan(500_000);
  }

  @Test
  void drawsThatAreBoundToBeRefusedGetOnlyTheSpareRoom() {
    long tooMuch = 2 * DevelopmentPurses.BALANCE;
    Leak leak =
        flood(
            3000,
            door -> {
              int user = FIRST_HOSTILE_USER + rig.world.random().nextInt(50);
              send(door, rig.deployments.pay(user, Hash.ZERO, tooMuch, rig.window(30_000)));
            });

    assertThat(leak.entries()).isLessThan(SPARE_PAYMENTS);
  }

  @Test
  void drawsOfAnAssetThatAreBoundToBeRefusedAreThrottledFromManyKeys() {
    int holders = 8;
    Deployment issuer = example("voucher.rho", 0, "", holders);
    Hash asset = new Service.Asset("voucher", false).idIn(issuer.id());
    rig.deploy(0, issuer);
    for (int i = 0; i < holders; i++) {
      rig.deploy(0, example("pay.rho", 0, asset, Deployments.address(FIRST_HOSTILE_USER + i), 1));
    }
    IntConsumer hostile =
        door -> send(door, example("pay.rho", hostileUser(), asset, Hash.ZERO, 2));

    assertThat(flood(1000, hostile).entries()).isLessThan(350);

    // Meanwhile those who have the asset, and have run nothing, are let in.
    int earlier = honest.size();
    run(
        1,
        1000,
        door -> {
          hostile.accept(door);
          if (sent % 125 == 0) {
            int holder = FIRST_HOSTILE_USER + sent / 125 % holders;
            rig.at(door)
                .submit(1, example("pay.rho", holder, asset, Hash.ZERO, 1).toBytes(), honest::add);
          }
        });
    assertThat(honest.subList(earlier, honest.size()))
        .allMatch(Admission.Admitted.class::isInstance);
  }

  @Test
  void soAreDrawsOfAnAssetThatNoOneIssued() {
    Hash asset = Hash.ofText("an asset");
    IntConsumer hostile =
        door -> send(door, example("pay.rho", hostileUser(), asset, Hash.ZERO, 1));

    assertThat(flood(1000, hostile).entries()).isLessThan(350);
  }

  private Deployment example(String file, int user, Object... arguments) {
    return new Invocation(
            examples.computeIfAbsent(file, FloodTest::prove), DevelopmentPurses.key(user))
        .arguments(arguments)
        .purse(DevelopmentPurses.purse(user, 0))
        .sign(Cluster.DOMAIN, rig.window(30_000), sent);
  }

  private static VerifiedProgram prove(String file) {
    return Prover.prove(Example.read("services/" + file)).orThrow().program();
  }

  /** The flood and the bound of release 0.3.0. */
  @Test
  void drawsThatAreBoundToBeRefusedAreThrottledFromManyKeys() {
    long tooMuch = 2 * DevelopmentPurses.BALANCE;
    IntConsumer hostile =
        door ->
            send(door, rig.deployments.pay(hostileUser(), Hash.ZERO, tooMuch, rig.window(30_000)));

    assertThat(flood(1000, hostile).entries()).isLessThan(350);

    // Meanwhile a payer who has just run something still gets its refusal certified.
    rig.deploy(0, rig.deployments.pay(1, Hash.ZERO, 1, rig.window(30_000)));
    int earlier = honest.size();
    run(
        2,
        1000,
        door -> {
          hostile.accept(door);
          if (sent % 250 == 0) {
            byte[] overdraft =
                rig.deployments.pay(1, Hash.ZERO, tooMuch, rig.window(30_000)).toBytes();
            rig.at(door).submit(1, overdraft, honest::add);
          }
        });
    assertThat(honest.subList(earlier, honest.size()))
        .allMatch(Admission.Admitted.class::isInstance);
  }

  /** The flood and the bound of release 0.3.0. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/floods-get-more-in.md",
      withExceptions = AssertionError.class)
  void onePayerGetsAtMost1200ASecond() {
    IntConsumer hostile =
        door ->
            send(door, rig.deployments.pay(FIRST_HOSTILE_USER, Hash.ZERO, 1, rig.window(30_000)));

    assertThat(flood(2000, hostile).entries()).isBetween(700L, 1200L);
  }

  @Test
  void copiesSentToEveryDoorAtOnceAreThrottled() {
    Leak leak =
        flood(
            400,
            _ -> {
              Deployment one = rig.deployments.pay(hostileUser(), Hash.ZERO, 1, rig.window(30_000));
              rig.members().forEach(door -> send(door, one));
            });

    assertThat(leak.entries()).isLessThan(400 * DOORS / 2);
  }

  @Test
  void onePayerGetsItsShareAndNoMoreThroughEveryDoor() {
    Leak leak =
        flood(
            3000,
            door ->
                send(
                    door,
                    rig.deployments.pay(FIRST_HOSTILE_USER, Hash.ZERO, 1, rig.window(30_000))));

    assertThat(leak.entries()).isBetween(1200L, 1200 + SPARE_PAYMENTS);
  }

  @Test
  void longRunsGetOnlyTheSpareRoom() {
    Bytes program = Deployments.idleProgram(100_000);
    Leak leak =
        flood(
            1000,
            door -> send(door, rig.deployments.run(program, hostileUser(), rig.window(30_000))));

    assertThat(leak.entries()).isLessThan(10);
  }

  @Test
  void aConnectionThatSendsMostlyJunkGetsNotEvenItsPaymentsInBesideLongRuns() {
    Bytes program = Deployments.idleProgram(100_000);
    Leak leak =
        flood(
            200,
            door -> {
              rig.at(door).submit(HOSTILE_SOURCE, new byte[] {1}, _ -> {});
              rig.at(door).submit(HOSTILE_SOURCE, new byte[] {2}, _ -> {});
              send(door, rig.deployments.run(program, hostileUser(), rig.window(30_000)));
              send(door, rig.deployments.pay(hostileUser(), Hash.ZERO, 1, rig.window(30_000)));
            });

    assertThat(leak.entries()).isLessThan(10);
  }

  @Test
  void besideJunkANewConnectionGetsASmallProgramInAndNoLongRun() {
    Bytes program = Deployments.idleProgram(100_000);
    Leak leak =
        flood(
            200,
            door -> {
              rig.at(door).submit(HOSTILE_SOURCE, new byte[] {1}, _ -> {});
              Deployment run = rig.deployments.run(program, hostileUser(), rig.window(30_000));
              rig.at(door).submit(1_000L + sent, run.toBytes(), _ -> {});
            });

    assertThat(leak.entries()).isLessThan(3);
    Bytes fresh = Deployments.payProgram("x".repeat(6_000));
    Deployment first = rig.deployments.pay(fresh, 1, Hash.ZERO, 1, rig.window(30_000));
    Admission admission = rig.result(answer -> rig.at(0).submit(2, first.toBytes(), answer));
    assertThat(admission).isInstanceOf(Admission.Admitted.class);
  }

  @Test
  void aBusyHonestSourceIsNotOneAmongThousandsAtTheDoor() {
    rig.deploy(0, rig.payment());
    Bytes unsound = Bytes.wrap(Family.UNDERFUNDED.program(8_000, 0));
    byte[] hostile = rig.deployments.run(unsound, hostileUser(), rig.window(30_000)).toBytes();
    for (long source = 2; source < 2_000; source++) {
      rig.at(0).submit(source, hostile, _ -> {});
    }
    for (int i = 0; i < 200; i++) {
      payHonestly(rig.at(0));
    }

    rig.world.runFor(SECOND / 20);
    assertThat(honest).hasSize(200).allMatch(Admission.Admitted.class::isInstance);
  }

  private Leak flood(int perSecond, IntConsumer sendOne) {
    rig.deploy(0, rig.payment());
    run(2, 0, sendOne);
    long quietWaitMicros = longestWaitMicros;
    run(2, perSecond, sendOne);
    long entries = rig.count(0, Count.ENTRIES);
    long bytes = rig.count(0, Count.ENTRY_BYTES);
    run(SECONDS, perSecond, sendOne);
    Leak leak =
        new Leak(
            (rig.count(0, Count.ENTRIES) - entries) / SECONDS - STEPS_PER_SECOND,
            (rig.count(0, Count.ENTRY_BYTES) - bytes) / SECONDS);

    rig.await("every honest payment is served", () -> served == honest.size());
    assertThat(honest).allMatch(Admission.Admitted.class::isInstance);
    assertThat(longestWaitMicros).isLessThan(quietWaitMicros * 6 / 5);
    assertThat(rig.count(0, Count.LANES_HELD_BACK)).isZero();
    return leak;
  }

  private void run(int seconds, int perSecond, IntConsumer sendOne) {
    for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
      for (int i = 0; i < perSecond / STEPS_PER_SECOND; i++) {
        sendOne.accept(sent++ % DOORS);
      }
      payHonestly(rig.at(step % DOORS));
      rig.world.runFor(SECOND / STEPS_PER_SECOND);
    }
  }

  private void payHonestly(Validator door) {
    int user = rig.world.random().nextInt(FIRST_HOSTILE_USER);
    Deployment payment = rig.deployments.pay(user, Hash.ZERO, 1, rig.window(30_000));
    door.submit(1, payment.toBytes(), honest::add);
    long sentMicros = rig.world.nowMicros();
    door.receipts()
        .await(
            payment.id(),
            _ -> {
              served++;
              longestWaitMicros = Math.max(longestWaitMicros, rig.world.nowMicros() - sentMicros);
            });
  }

  private void send(int door, Deployment hostile) {
    rig.at(door).submit(HOSTILE_SOURCE, hostile.toBytes(), _ -> {});
  }

  private int hostileUser() {
    return rig.world.random().nextInt(FIRST_HOSTILE_USER, Rig.USERS);
  }
}

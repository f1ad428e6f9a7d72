package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Bytes;
import tollgate.host.fake.MemoryDisk;
import tollgate.protocol.Deployment;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.sim.world.Follower;
import tollgate.validator.Settings;
import tollgate.validator.door.Admission;
import tollgate.validator.history.Retention;
import tollgate.validator.metrics.Count;

/** A paid flood that prints meets disks that cannot hold an hour of it. */
class SmallDiskTest {
  private static final long ROOM_BYTES = 12 << 20;
  private static final int FLOOD_SECONDS = 40;

  /** About 250 KB for each run. */
  private static final Bytes PRINTER = printer(250);

  private static Bytes printer(int lines) {
    return prove(
        """
          new loop, stdout(`rho:io:stdout`) in {
            contract loop(@n) = { if (n > 0) { stdout!("%s") | loop!(n - 1) } } | loop!(%d)
          }"""
            .formatted("x".repeat(1000), lines));
  }

  private final Rig rig =
      new Rig(1, 4, Rig.SETTINGS.withRetention(new Retention(3_600_000, 400_000)));

  private static Bytes prove(String source) {
    return Bytes.wrap(Prover.prove(source, Options.DEFAULT).orThrow().program().bytes());
  }

  @Test
  void doorsTurnTheFloodAwayAndPaymentsGoOnWithNothingPruned() {
    rig.payFor(1);
    rig.members().forEach(this::shrinkDisk);
    floodThrough(0, 1, 2, 3);

    assertThat(rig.count(0, Count.DENIED_DISK)).isPositive();
    rig.deploy(0, rig.payment());
    rig.members().forEach(rig::assertHasAllSaved);
  }

  @Test
  void aDoorWithALargeDiskCannotFillTheOthersAndTheyGoOnOnceThereIsRoom() {
    rig.payFor(1);
    IntStream.of(1, 2, 3).forEach(this::shrinkDisk);
    floodThrough(0);

    long height = rig.at(1).executedHeight();
    rig.members().forEach(member -> rig.member(member).disk().setCapacityBytes(Long.MAX_VALUE));
    rig.await("cuts go on", () -> rig.at(1).executedHeight() > height + 20);
    rig.members().forEach(rig::assertHasAllSaved);
  }

  @Test
  void oneSmallDiskHoldsUpNoOneElseAndGetsEverythingOnceThereIsRoom() {
    rig.payFor(1);
    shrinkDisk(3);
    floodThrough(0);

    rig.saved.add(rig.deploy(1, rig.payment()));
    rig.member(3).disk().setCapacityBytes(Long.MAX_VALUE);
    rig.world.runFor(10 * SECOND);
    rig.assertHasAllSaved(3);
  }

  /** Its debt drains, and it then finds far more waiting than it has room for. */
  @Test
  void norDoesItFillItsDiskWithTheBacklog() {
    rig.payFor(1);
    MemoryDisk disk = rig.member(3).disk();
    disk.setCapacityBytes(disk.sizeBytes() + (2 << 20));
    for (int i = 0; i < 90; i++) {
      Bytes large =
          prove("new out(`rho:io:stdout`) in { out!(\"%s\") }".formatted(i + "x".repeat(20_000)));
      isAdmitted(i % 3, rig.deployments.run(large, i, rig.window(30_000)));
      rig.world.runFor(SECOND / 4);
      assertThat(disk.freeBytes()).isPositive();
    }

    long height = rig.at(0).executedHeight();
    disk.setCapacityBytes(Long.MAX_VALUE);
    rig.await("it is back", () -> rig.at(3).isReady() && rig.at(3).executedHeight() > height);
  }

  @Test
  void aLoneValidatorsLongRunsWaitForRoom() {
    Rig lone = new Rig(1, 1, Rig.SETTINGS);
    MemoryDisk disk = overfill(lone);
    assertThat(disk.freeBytes()).isPositive();

    disk.setCapacityBytes(Long.MAX_VALUE);

    lone.await("the runs go on", () -> disk.sizeBytes() > ROOM_BYTES + (2 << 20));
    lone.awaitReady(0);
    lone.deploy(0, lone.payment());
  }

  @Test
  void restartsForgiveNoDebt() {
    Rig lone = new Rig(1, 1, Rig.SETTINGS);
    MemoryDisk disk = overfill(lone);

    for (int starts = 0; starts < 5; starts++) {
      lone.start(0);
      lone.world.runFor(5 * SECOND);
      assertThat(disk.freeBytes()).isPositive();
    }
  }

  /** Starts runs that print more than its disk has room for. */
  private static MemoryDisk overfill(Rig lone) {
    lone.payFor(1);
    MemoryDisk disk = lone.member(0).disk();
    disk.setCapacityBytes(disk.sizeBytes() + ROOM_BYTES);
    for (int user = 0; user < 3; user++) {
      assertThat(lone.submit(0, lone.deployments.run(printer(5_500), user, lone.window(30_000))))
          .isInstanceOf(Admission.Admitted.class);
    }
    lone.world.runFor(FLOOD_SECONDS * SECOND);
    return disk;
  }

  @Test
  void aFetchWaitsForRoom() {
    Rig large = new Rig(1, 4, Rig.SETTINGS, Rig.genesisOf(100_000));
    large.payFor(10);
    large.member(0).wipe();
    large.member(0).disk().setCapacityBytes(2 << 20);
    large.start(0);
    large.payFor(15);
    assertThat(large.count(0, Count.SNAPSHOTS_FETCHED)).isZero();

    large.member(0).disk().setCapacityBytes(Long.MAX_VALUE);
    large.assertHasAllSaved(0);
  }

  @Test
  void oneRunThatTakesHalfOfTheRoomHoldsUpNoPayment() {
    rig.payFor(1);
    rig.members().forEach(this::shrinkDisk);
    rig.deploy(0, rig.deployments.run(printer(5_500), 0, rig.window(30_000)));

    long beganMicros = rig.world.nowMicros();
    rig.deploy(1, rig.payment());
    assertThat(rig.world.nowMicros() - beganMicros).isLessThan(2 * SECOND);
  }

  @Test
  void aBurstThatLeavesOverAQuarterOfTheRoomTurnsNoOneAway() {
    rig.payFor(1);
    rig.members().forEach(this::shrinkDisk);
    for (int i = 0; i < 28; i++) {
      rig.deploy(i % 4, printing(i));
      rig.world.runFor(SECOND / 2);
    }

    assertThat(rig.member(0).disk().freeBytes()).isLessThan(ROOM_BYTES / 2);
    assertThat(rig.members()).allMatch(member -> rig.count(member, Count.DENIED_DISK) == 0);
  }

  @Test
  void oldCutsGoBeforeAnyReceiptDoes() {
    Rig usual = new Rig(2);
    usual.payFor(30);
    MemoryDisk disk = usual.member(0).disk();
    String oldest = usual.files(0, "feed-").getFirst();

    disk.setCapacityBytes(disk.sizeBytes() + (1 << 20));
    usual.world.runFor(10 * SECOND);

    assertThat(usual.files(0, "feed-")).doesNotContain(oldest);
    usual.assertHasAllSaved(0);
  }

  /** Receipts are promised for 5 s here, and one file of cuts is more than the shortage. */
  @Test
  void aSuddenShortageTakesNoReceiptWhileCutsCanEndIt() {
    Rig brief = withOldReceipts();
    List<String> receipts = brief.files(3, "history-");
    List<String> cuts = brief.files(3, "feed-");

    takePastTheMark(brief, 3, 10_000);
    brief.world.runFor(3 * SECOND);

    assertThat(brief.files(3, "feed-")).doesNotContain(cuts.getFirst());
    assertThat(brief.at(3).status().history().low()).isZero();
    assertThat(brief.files(3, "history-")).contains(receipts.getFirst());
  }

  @Test
  void receiptsGoOneFileAtATimeAndOnlyUntilTheShortageEnds() {
    Rig brief = withOldReceipts();
    MemoryDisk disk = brief.member(3).disk();
    List<String> receipts = brief.files(3, "history-");

    disk.setCapacityBytes(disk.sizeBytes() + 300_000);
    brief.await("receipts go", () -> brief.at(3).status().history().low() > 0);
    assertThat(brief.files(3, "feed-")).isEmpty();
    assertThat(brief.files(3, "snapshot-")).hasSize(1);
    disk.setCapacityBytes(Long.MAX_VALUE);
    brief.world.runFor(3 * SECOND);

    assertThat(brief.files(3, "history-")).containsAll(receipts.subList(1, 3));
  }

  /** Several files of them are past their time, and fit the budget. */
  private static Rig withOldReceipts() {
    Rig brief = new Rig(1, 4, Rig.SETTINGS.withRetention(new Retention(5_000, 16 << 20)));
    brief.deploy(0, brief.deployments.run(printer(5_500), 0, brief.window(30_000)));
    brief.deploy(0, brief.deployments.run(printer(5_500), 1, brief.window(30_000)));
    brief.payFor(30);
    return brief;
  }

  /** As another program's file does. */
  private static void takePastTheMark(Rig rig, int member, long bytes) {
    MemoryDisk disk = rig.member(member).disk();
    long markBytes = (2 * disk.sizeBytes() - rig.at(member).status().history().bytes()) / 3;
    disk.setCapacityBytes(disk.sizeBytes() + markBytes - bytes);
  }

  @Test
  void aSmallGapIsMendedWithNoSpaceToSpare() {
    rig.payFor(5);
    rig.deploy(0, rig.deployments.run(printer(5_500), 0, rig.window(30_000)));
    rig.world.runFor(5 * SECOND);
    MemoryDisk disk = rig.member(3).disk();
    disk.setCapacityBytes(disk.sizeBytes() + 600_000);
    disk.corrupt(rig.files(3, "history-").getFirst(), 1_500);
    rig.start(3);
    rig.world.runFor(30 * SECOND);

    assertThat(rig.count(3, Count.HEIGHTS_BACKFILLED)).isPositive();
    rig.assertHasAllSaved(3);
  }

  @Test
  void theDoorOpensAgainByItself() {
    rig.members().forEach(this::shrinkDisk);
    floodThrough(0);
    for (int second = 0; !isAdmitted(0, printing(0)); second++) {
      assertThat(second).isLessThan(180);
      rig.world.runFor(SECOND);
    }
  }

  @Test
  void paymentsCannotFillASharedDiskAndAllThatAreAdmittedAreAnswered() {
    long capacityBytes = usedBytes() + ROOM_BYTES;
    for (int i = 0; i < 4_000; i++) {
      rig.pay();
      rig.world.runFor(SECOND / 100);
      shareDisk(capacityBytes);
    }
    rig.world.runFor(SECOND);

    assertThat(rig.count(0, Count.DENIED_DISK)).isPositive();
    assertThat(rig.saved).hasSize(rig.admittedCount);
    shareDisk(capacityBytes + ROOM_BYTES);
    rig.world.runFor(2 * SECOND);
    IntStream.range(0, 3).forEach(_ -> rig.deploy(0, rig.payment()));
  }

  @Test
  void theRateFallsByNoMoreThanHalfInASecond() {
    int[] rates = admittedEachSecond(40);
    for (int second = 1; second < rates.length; second++) {
      assertThat(rates[second]).isGreaterThanOrEqualTo(rates[second - 1] / 2);
    }
  }

  @Test
  void aRateOfFiveOrMoreFallsByNoMoreThanHalfInASecondAndALowerOneInTwo() {
    int[] rates = admittedEachSecond(41);
    for (int second = 1; second < rates.length; second++) {
      if (rates[second - 1] >= 5) {
        assertThat(rates[second]).isGreaterThanOrEqualTo(rates[second - 1] / 2);
      }
    }
    for (int second = 0, rate = 100; second < 40; ) {
      // A slow door admits one in two seconds, so in one it may well admit none.
      int seconds = rate < 8 ? 2 : 1;
      int next = Arrays.stream(rates, second, second + seconds).sum() / seconds;
      assertThat(next).isPositive().isGreaterThanOrEqualTo(rate / 2);
      rate = next;
      second += seconds;
    }
  }

  /** Receipts are kept for 5 s here, so it is the logs that use the room up. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/nearly-full-disk-stays-slow.md",
      withExceptions = AssertionError.class)
  void theRateComesBackWithNoOperator() {
    Settings brief = Rig.SETTINGS.withRetention(new Retention(5_000, 400_000));
    Rig lone = new Rig(1, 1, brief, Rig.genesisOf(100_000));
    lone.payFor(5);
    MemoryDisk disk = lone.member(0).disk();
    disk.setCapacityBytes(disk.sizeBytes() + (8 << 20));
    int admitted = 0;
    for (int part = 0; part < 12; part++) {
      int before = lone.admittedCount;
      for (int i = 0; i < 1_000; i++) {
        lone.pay();
        lone.world.runFor(SECOND / 100);
      }
      admitted = lone.admittedCount - before;
    }

    assertThat(admitted).as("of the last thousand").isGreaterThan(100);
  }

  /** Offers 100 payments a second to doors that share a small disk. */
  private int[] admittedEachSecond(int seconds) {
    long capacityBytes = usedBytes() + ROOM_BYTES;
    int[] rates = new int[seconds];
    for (int second = 0; second < seconds; second++) {
      int before = rig.admittedCount;
      for (int i = 0; i < 100; i++) {
        rig.pay();
        rig.world.runFor(SECOND / 100);
        shareDisk(capacityBytes);
      }
      rates[second] = rig.admittedCount - before;
    }
    return rates;
  }

  @Test
  void aShortDiskKeepsOneSnapshotAndStartsFromIt() {
    rig.deploy(0, rig.deployments.run(printer(5_500), 0, rig.window(30_000)));
    MemoryDisk disk = rig.member(3).disk();
    for (int second = 0; second < 14; second++) {
      disk.setCapacityBytes(disk.sizeBytes() + (second < 5 ? ROOM_BYTES : 1_500_000));
      rig.payFor(1);
    }
    rig.world.runFor(5 * SECOND);

    assertThat(rig.files(0, "snapshot-")).hasSize(2);
    assertThat(rig.files(3, "snapshot-")).containsExactly(rig.files(0, "snapshot-").getLast());
    rig.start(3);
    rig.assertHasAllSaved(3);
  }

  @Test
  void aShortDiskPrunesWhatIsPastItsTimeThoughItFitsTheBudget() {
    Rig brief = new Rig(1, 4, Rig.SETTINGS.withRetention(new Retention(5_000, 16 << 20)));
    brief.deploy(0, brief.deployments.run(printer(5_500), 0, brief.window(30_000)));
    brief.world.runFor(15 * SECOND);
    String oldest = brief.files(3, "history-").getFirst();
    MemoryDisk disk = brief.member(3).disk();
    disk.setCapacityBytes(disk.sizeBytes() + 1_000_000);
    brief.payFor(1);

    assertThat(brief.files(3, "history-")).doesNotContain(oldest);
    assertThat(brief.files(0, "history-")).contains(oldest);
    brief.start(3);
    brief.assertHasAllSaved(3);
  }

  @Test
  void aHoldEndsBeforeItMakesTheDiskShortAndCostsOldReceipts() {
    Settings archive = Rig.SETTINGS.withRetention(Retention.ARCHIVE);
    Follower away = new Follower(rig.cluster, 7, List.of(rig.member(3)), archive, false);
    rig.payFor(3);
    away.losePower();
    MemoryDisk disk = rig.member(3).disk();
    rig.payFor(20);
    long historyBytes = rig.at(3).status().history().bytes();
    long markBytes = (2 * disk.sizeBytes() - historyBytes) / 3;
    disk.setCapacityBytes(disk.sizeBytes() + markBytes * 11 / 10);
    rig.world.runFor(SECOND);

    away.restart();
    rig.await("it serves", away::isReady);

    assertThat(away.validator().status().cutGaps()).isNotEmpty();
  }

  private long usedBytes() {
    return rig.members().mapToLong(member -> rig.member(member).disk().sizeBytes()).sum();
  }

  private void shareDisk(long capacityBytes) {
    long freeBytes = capacityBytes - usedBytes();
    assertThat(freeBytes).isPositive();
    rig.members()
        .mapToObj(member -> rig.member(member).disk())
        .forEach(disk -> disk.setCapacityBytes(disk.sizeBytes() + freeBytes));
  }

  private void shrinkDisk(int member) {
    MemoryDisk disk = rig.member(member).disk();
    disk.setCapacityBytes(disk.sizeBytes() + ROOM_BYTES);
  }

  /** Offers 20 MB of receipts, and holds every disk to its size all the while. */
  private void floodThrough(int... doors) {
    for (int i = 0; i < 2 * FLOOD_SECONDS; i++) {
      isAdmitted(doors[i % doors.length], printing(i));
      rig.world.runFor(SECOND / 2);
      assertThat(rig.members()).allMatch(member -> rig.member(member).disk().freeBytes() > 0);
    }
  }

  private Deployment printing(int user) {
    return rig.deployments.run(PRINTER, user, rig.window(30_000));
  }

  private boolean isAdmitted(int member, Deployment deployment) {
    return rig.submit(member, deployment) instanceof Admission.Admitted;
  }
}

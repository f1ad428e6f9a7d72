package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.stories.EpochRig.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.host.Loop;
import tollgate.sim.stories.EpochRig.Machine;
import tollgate.validator.IntentSearch;
import tollgate.validator.IntentSearch.Findings;
import tollgate.validator.Phase;
import tollgate.validator.Settings;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.feed.FeedPage;
import tollgate.validator.metrics.Count;

/** However a validator came to lack the cuts of its receipts, it fetches them. */
final class LackedCutsTest {
  private EpochRig rig;
  private List<Hash> ids;

  /** With the longer interval, no cut ages before the last disk has gone. */
  @ParameterizedTest
  @ValueSource(longs = {4_000, 60_000})
  void everyDiskIsReplacedAsSoonAsTheLastIsReady(long snapshotIntervalMs) {
    begin(snapshotIntervalMs);
    for (Machine machine : rig.members()) {
      ids = List.copyOf(rig.saved.keySet());
      machine.wipe(0);
      machine.startCold();
      rig.await("it is ready", () -> told(machine) == Phase.READY);
      assertHasAll(machine);
    }
  }

  @Test
  void aNewDiskServesAndDeniesNothingUntilThenThoughItRestarts() {
    begin(4_000);
    lie(LackedCutsTest::nothingJustNow);
    Machine wiped = rig.at(3);
    wiped.wipe(0);
    for (int start = 0; start < 2; start++) {
      wiped.start();
      rig.awaitEpoch(0);
      rig.world.runFor(10 * SECOND);
      assertThat(told(wiped)).isEqualTo(Phase.FILLING);
      assertStillFills(rig, wiped, ids);
      wiped.losePower();
    }

    wiped.start();
    lie(it -> it);
    rig.await("it is ready", () -> told(wiped) == Phase.READY);
    assertHasAll(wiped);
  }

  /** Its receipts then begin above the first cut that it was given, and no cut has aged. */
  @Test
  void aNewDiskThatHasLeaptDoesNotWaitForItsCutsToAge() {
    begin(60_000);
    Machine wiped = rig.at(3);
    wiped.wipe(0);
    wiped.start();
    rig.payMicros = SECOND / 20;
    rig.await("it fetches", () -> wiped.validator().metrics().of(Count.SNAPSHOTS_FETCHED) > 0);
    // The leap is due before the blocks of any cut are checked.
    wiped.loop().setJobMicros(by -> by == Loop.Worker.CHECK ? 2 * SECOND : 100);
    rig.world.runFor(SECOND);
    // It trails on, and so keeps its first receipts well before it fetches older ones.
    wiped.loop().setJobMicros(by -> by == Loop.Worker.EXECUTE ? 700_000 : 100);
    rig.await("it leaps", wiped::hasLeapt);
    wiped.loop().setJobMicros(by -> by == Loop.Worker.EXECUTE ? 50_000 : 100);
    rig.world.runFor(3 * SECOND);
    wiped.loop().setJobMicros(_ -> 100);

    assertThat(rig.world.runUntil(() -> told(wiped) == Phase.READY, 15 * SECOND)).isTrue();
    assertHasAll(wiped);
  }

  @Test
  void behindAFirewallItFetchesThemOverItsPeerLinks() {
    begin(4_000);
    Machine wiped = rig.at(3);
    wiped.reachesApis = false;
    wiped.wipe(0);
    wiped.start();
    rig.await("it is ready", () -> told(wiped) == Phase.READY);

    assertHasAll(wiped);
  }

  @Test
  void itIsReadyAndSaysSoIfNoOneHasThem() {
    begin(4_000);
    lie(LackedCutsTest::gone);
    Machine wiped = rig.at(3);
    wiped.wipe(0);
    wiped.start();
    rig.awaitEpoch(0);

    assertThat(rig.world.runUntil(() -> told(wiped) == Phase.READY, 5 * SECOND)).isTrue();
    assertThat(findingsAt(rig, wiped, ids)).containsOnly(IntentSearch.Lack.PRUNED);
  }

  @Test
  void aRestartDoesNotEndTheFetchingOfWhatALeapSkipped() {
    begin(4_000);
    lie(LackedCutsTest::nothingJustNow);
    Machine leaper = rig.at(3);
    SkippedHeightsTest.leapOver(rig, leaper, 8);
    ids = List.copyOf(rig.saved.keySet());
    rig.world.runFor(10 * SECOND);
    assertThat(told(leaper)).isEqualTo(Phase.READY);
    assertStillFills(rig, leaper, ids);

    leaper.start();
    lie(it -> it);
    rig.awaitEpoch(0);
    rig.world.runFor(5 * SECOND);
    assertHasAll(leaper);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedChunkIsFetchedAgain(boolean isSealed) {
    begin(4_000);
    Machine damaged = rig.at(3);
    if (isSealed) {
      damaged.start();
      rig.awaitEpoch(0);
    }
    damaged.loop().kill();
    damaged.disk().corrupt(filesOf(damaged, "feed-").getFirst(), 40);
    damaged.start();
    rig.awaitEpoch(0);
    rig.world.runFor(5 * SECOND);

    assertHasAll(damaged);
    assertThat(filesOf(damaged, "damaged-")).isEmpty();
  }

  /** A page takes 100 ms to come, so several must be on their way at once. */
  @Test
  void aBusyNewDiskIsReadySoonAfterItServes() {
    begin(4_000);
    rig.payMicros = SECOND / 40;
    rig.world.runFor(30 * SECOND);
    ids = rig.saved.keySet().stream().filter(id -> id.w1() % 16 == 0).toList();
    List<Long> pageMicros = new ArrayList<>();
    lie(
        page -> {
          pageMicros.add(rig.world.nowMicros());
          return page;
        });
    Machine wiped = rig.at(3);
    wiped.wipe(0);
    wiped.start();
    wiped
        .loop()
        .setJobMicros(
            by -> by == Loop.Worker.BULK ? 5_000 : by == Loop.Worker.EXECUTE ? 30_000 : 100);
    rig.await("it is ready", () -> told(wiped) == Phase.READY);

    assertHasAll(wiped);
    assertThat(pageMicros).hasSizeGreaterThan(15);
    assertThat((pageMicros.getLast() - pageMicros.getFirst()) / pageMicros.size())
        .as("%s", pageMicros)
        .isLessThan(100_000);
  }

  @Test
  void butAsksForNoneWhileItIsBehindTheQuorum() {
    begin(4_000);
    int[] pages = {0};
    lie(
        page -> {
          pages[0]++;
          return nothingJustNow(page);
        });
    Machine wiped = rig.at(3);
    wiped.wipe(0);
    wiped.start();
    rig.await("it asks", () -> pages[0] > 0);

    rig.payMicros = SECOND / 40;
    wiped.loop().setJobMicros(by -> by == Loop.Worker.EXECUTE ? 300_000 : 100);
    rig.world.runFor(SECOND);
    int before = pages[0];
    rig.world.runFor(4 * SECOND);
    assertThat(pages[0]).isEqualTo(before);

    wiped.loop().setJobMicros(_ -> 100);
    lie(it -> it);
    rig.await("it is ready", () -> told(wiped) == Phase.READY);
  }

  static List<Object> findingsAt(EpochRig rig, Machine machine, List<Hash> ids) {
    Answer<Findings> answer = intentsAt(rig, machine, ids);
    assertThat(answer).isInstanceOf(Answer.Given.class);
    return List.copyOf(((Answer.Given<Findings>) answer).value().byId().values());
  }

  /** It withholds them because it lacks their cuts, and not for being busy or stale. */
  static void assertStillFills(EpochRig rig, Machine machine, List<Hash> ids) {
    Unavailable filling = new Unavailable(Unavailable.Reason.BEHIND, Phase.FILLING.meaning());
    assertThat(intentsAt(rig, machine, ids)).isEqualTo(new Answer.Withheld<>(filling));
  }

  private static Answer<Findings> intentsAt(EpochRig rig, Machine machine, List<Hash> ids) {
    List<Answer<Findings>> answers = new ArrayList<>();
    machine.validator().intents(ids, answers::add);
    rig.await("it answers", () -> !answers.isEmpty());
    return answers.getFirst();
  }

  private void begin(long snapshotIntervalMs) {
    rig = new EpochRig(1, 4, 4, Settings.STANDARD.withSnapshotIntervalMs(snapshotIntervalMs));
    rig.payMicros = SECOND / 2;
    rig.world.runFor(3 * SECOND);
    ids = List.copyOf(rig.saved.keySet());
    rig.world.runFor(12 * SECOND);
  }

  private void lie(UnaryOperator<byte[]> lie) {
    rig.members().forEach(it -> it.feedLie = lie);
  }

  private void assertHasAll(Machine machine) {
    assertThat(findingsAt(rig, machine, ids)).hasOnlyElementsOfType(IntentSearch.Found.class);
  }

  static Phase told(Machine machine) {
    return machine.validator().status().forOperators(machine.validator().phase());
  }

  private static List<String> filesOf(Machine machine, String prefix) {
    return machine.disk().names().stream().filter(it -> it.startsWith(prefix)).sorted().toList();
  }

  private static byte[] nothingJustNow(byte[] page) {
    return withoutCuts(page, 0);
  }

  private static byte[] gone(byte[] page) {
    return withoutCuts(page, Long.MAX_VALUE / 4);
  }

  private static byte[] withoutCuts(byte[] page, long keptFromHeight) {
    long from = FeedPage.fromFrame(page).fromHeight();
    return new FeedPage(
            from, List.of(), Optional.empty(), Optional.empty(), Optional.empty(), keptFromHeight)
        .toFrame();
  }
}

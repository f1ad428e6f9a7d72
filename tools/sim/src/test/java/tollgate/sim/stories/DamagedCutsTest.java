package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.host.Disk;
import tollgate.sim.faults.SourceLie;
import tollgate.sim.world.Follower;
import tollgate.validator.Settings;
import tollgate.validator.history.Gap;
import tollgate.validator.history.Retention;

/** An archive's oldest file of cuts goes bad, when no validator has those any more. */
@ParameterizedClass
@EnumSource
class DamagedCutsTest {
  private static final Settings ARCHIVE = Rig.SETTINGS.withRetention(Retention.ARCHIVE);
  private static final int IN_FIRST_CHUNK = 20;
  private static final int TWIN = 1;

  private final Rig rig;
  private final Follower twin;
  private final Follower archive;

  DamagedCutsTest(Rig.Loss loss) {
    rig = loss.rig(381);
    twin = new Follower(rig.cluster, 7, rig.cluster.members(), ARCHIVE, false);
    archive = new Follower(rig.cluster, 8, List.of(rig.member(0), twin), ARCHIVE, false);
  }

  @BeforeEach
  void outliveTheValidatorsCuts() {
    archive.setConduct(TWIN, SourceLie.SILENCE.conduct(rig.world.random()));
    rig.payFor(20);
  }

  @Test
  void damageThatAnAuditorMeetsIsFetchedAgain() {
    archive.setConduct(TWIN, Follower.Conduct.HONEST);
    archive.disk().corrupt(oldestFile(), IN_FIRST_CHUNK);

    assertCanBeReplayed();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageThatNoOneReadsIsShownAndCostsOnlyItsChunk(boolean isSealed) {
    long height = archive.validator().status().height();
    if (isSealed) {
      restart();
    }
    archive.disk().corrupt(oldestFile(), IN_FIRST_CHUNK);
    restart();

    List<Gap> found = gaps();
    assertThat(found).hasSize(1);
    assertThat(found.getFirst().fromHeight()).isOne();
    assertThat(found.getFirst().toHeight()).isLessThan(height / 2);
    restart();
    assertThat(gaps()).isEqualTo(found);
    archive.setConduct(TWIN, Follower.Conduct.HONEST);
    assertCanBeReplayed();
  }

  @Test
  void aDamagedDirectoryCostsNothing() {
    restart();
    try (Disk.File file = archive.disk().open(oldestFile())) {
      archive.disk().corrupt(oldestFile(), (int) file.size() - 1);
    }
    restart();

    assertCanBeReplayed();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readErrorsThatPassCostNothing(boolean isSealed) {
    if (isSealed) {
      restart();
    }
    archive.disk().setUnreadable(oldestFile(), true);
    restart();
    assertThat(gaps()).isNotEmpty();
    archive.disk().setUnreadable("", false);

    assertCanBeReplayed();
  }

  private String oldestFile() {
    return archive.disk().names().stream()
        .filter(it -> it.startsWith("feed-"))
        .sorted()
        .findFirst()
        .orElseThrow();
  }

  /** It seals the open file. */
  private void restart() {
    archive.losePower();
    archive.restart();
    rig.await("the archive is ready", archive::isReady);
    rig.world.runFor(3 * SECOND);
  }

  private List<Gap> gaps() {
    return archive.validator().status().cutGaps();
  }

  private void assertCanBeReplayed() {
    Follower auditor = new Follower(rig.cluster, 9, List.of(archive), Rig.SETTINGS, true);
    rig.await("the auditor has run every cut", auditor::isReady);
    rig.assertHasAllSaved(auditor);
    assertThat(gaps()).isEmpty();
  }
}

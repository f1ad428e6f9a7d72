package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tollgate.sim.faults.SourceLie;
import tollgate.sim.world.Follower;
import tollgate.sim.world.Machine;
import tollgate.validator.Settings;
import tollgate.validator.history.Gap;
import tollgate.validator.history.Retention;
import tollgate.validator.metrics.Count;

/** Followers that want cuts which no validator has any more. */
@ParameterizedClass
@EnumSource
class CutGapsTest {
  private static final Settings ARCHIVE = Rig.SETTINGS.withRetention(Retention.ARCHIVE);

  private final Rig rig;

  CutGapsTest(Rig.Loss loss) {
    rig = loss.rig(38);
  }

  @Test
  void anArchiveShowsItsGapAndFillsItFromTwoThatEachHaveAPart() {
    Follower early = ready(new Follower(rig.cluster, 6, rig.cluster.members(), ARCHIVE, false));
    rig.payFor(20);
    Follower later = ready(new Follower(rig.cluster, 7, rig.cluster.members(), ARCHIVE, false));
    rig.payFor(10);
    rig.members()
        .forEach(it -> early.setConduct(it, SourceLie.SILENCE.conduct(rig.world.random())));
    rig.payFor(20);
    Follower archive = archiveOf(rig.member(0), later, early);
    archive.setConduct(1, SourceLie.SILENCE.conduct(rig.world.random()));
    archive.setConduct(2, SourceLie.SILENCE.conduct(rig.world.random()));
    ready(archive);
    rig.payFor(10);
    archive.losePower();
    archive.restart();
    ready(archive);
    rig.await("it shows its gap", () -> !gapsOf(archive).isEmpty());
    assertThat(gapsOf(archive).getFirst().fromHeight()).isEqualTo(1);

    archive.setConduct(1, Follower.Conduct.HONEST);
    List<Gap> lacksToo = gapsOf(later);
    rig.await("the upper part is filled", () -> gapsOf(archive).equals(lacksToo));
    archive.losePower();
    archive.restart();
    archive.setConduct(2, Follower.Conduct.HONEST);
    rig.payFor(1);
    assertIsFilled(archive);
  }

  @ParameterizedTest
  @EnumSource
  void aLiarNeitherSpoilsNorHoldsUpTheFillingOfAGap(SourceLie lie) {
    Follower whole = ready(new Follower(rig.cluster, 7, rig.cluster.members(), ARCHIVE, false));
    rig.payFor(20);
    Follower archive = archiveOf(rig.member(0), whole, whole);
    archive.setConduct(1, SourceLie.SILENCE.conduct(rig.world.random()));
    archive.setConduct(2, SourceLie.SILENCE.conduct(rig.world.random()));
    rig.await("it shows its gap", () -> !gapsOf(archive).isEmpty());

    archive.setConduct(1, lie.conduct(rig.world.random()));
    rig.world.runFor(40 * SECOND);
    archive.setConduct(2, Follower.Conduct.HONEST);

    assertIsFilled(archive);
  }

  @Test
  void anAuditorSkipsNothingWhereTheCutsAreGone() {
    rig.payFor(20);
    Follower auditor = new Follower(rig.cluster, 9, rig.cluster.members(), Rig.SETTINGS, true);
    rig.world.runFor(30 * SECOND);

    assertThat(auditor.validator().executedHeight()).isZero();
  }

  private static List<Gap> gapsOf(Follower archive) {
    return archive.validator().status().cutGaps();
  }

  private void assertIsFilled(Follower archive) {
    rig.await("its gaps are filled", () -> archive.isReady() && gapsOf(archive).isEmpty());
    Follower auditor = ready(new Follower(rig.cluster, 9, List.of(archive), Rig.SETTINGS, true));
    assertThat(auditor.countEver(Count.SNAPSHOTS_FETCHED)).isZero();
    assertThat(auditor.countEver(Count.BAD_SERVERS)).isZero();
    rig.assertHasAllSaved(auditor);
  }

  private Follower archiveOf(Machine... sources) {
    return new Follower(rig.cluster, 8, List.of(sources), ARCHIVE, false);
  }

  private Follower ready(Follower follower) {
    rig.await("the follower is ready", follower::isReady);
    return follower;
  }
}

package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.host.Loop;
import tollgate.sim.world.Member;
import tollgate.sim.world.Speed;
import tollgate.validator.Phase;

/** What the metric of validators that are out is made from. */
class WhoIsOutTest {
  private final Rig rig = new Rig(1);

  @Test
  void aDeadValidatorIsOutUntilItVotesAgain() {
    rig.payFor(1);
    assertThat(out()).isEmpty();

    int dead = rig.leader() == 2 ? 3 : 2;
    rig.kill(dead);
    rig.world.runFor(7 * SECOND);
    assertThat(out()).containsExactly(dead);

    rig.start(dead);
    rig.awaitReady(dead);
    rig.world.runFor(7 * SECOND);
    assertThat(out()).isEmpty();
  }

  @Test
  void oneThatIsTooSlowForTheLoadIsNoSpare() {
    rig.payFor(4);
    rig.members().forEach(it -> assertThat(rig.at(it).status().spares()).contains(1L));

    rig.member(3).setSpeed(Speed.running(10));
    rig.payFor(8);
    for (int second = 0; second < 20; second++) {
      rig.payFor(1);
      rig.members().limit(3).forEach(it -> assertThat(rig.at(it).status().spares()).contains(0L));
    }

    rig.world.runFor(25 * SECOND);
    rig.members().forEach(it -> assertThat(rig.at(it).status().spares()).contains(1L));
    rig.kill(3);
    rig.world.runFor(7 * SECOND);
    assertThat(rig.at(0).status().spares()).contains(0L);
  }

  @ParameterizedTest
  @CsvSource({
    "disk, 100, 1",
    "disk, 500, 0",
    "disk, 900, 0",
    "disk, 2000, 0",
    "disk, 4500, 0",
    "core, 3000, 0",
    "clock, -3000, 1",
    "clock, -60000, 1",
    "clock, 60000, 1"
  })
  void ifThereIsASpareThenOneMoreCanStop(String part, long amountMs, long spares) {
    Member slow = rig.member(3);
    rig.payFor(2);
    switch (part) {
      case "disk" -> slow.loop().setJobMicros(it -> it == Loop.Worker.SYNC ? amountMs * 1000 : 100);
      case "core" -> {
        slow.forgoLeaps();
        slow.setSpeed(new Speed(amountMs * 1000, 0, 0));
      }
      default -> slow.setClockSkewMicros(amountMs * 1000);
    }
    rig.payFor(12);

    for (int look = 0; look < 40; look++) {
      rig.world.runFor(SECOND / 2);
      assertThat(rig.members().limit(3))
          .allMatch(it -> rig.at(it).status().spares().equals(Optional.of(spares)));
      if (spares == 0) {
        assertThat(rig.at(3).status().forOperators(rig.at(3).phase())).isNotEqualTo(Phase.READY);
      }
    }
    if (spares > 0) {
      rig.kill(2);
      rig.world.runFor(3 * SECOND);
      for (int payment = 0; payment < 10; payment++) {
        long sentMicros = rig.world.nowMicros();
        rig.deploy(0, rig.payment());
        assertThat(rig.world.nowMicros() - sentMicros).isLessThan(2 * SECOND);
      }
    }
  }

  @Test
  void oneSlowSyncCostsNoSpare() {
    rig.payFor(2);
    rig.member(3).loop().setJobMicros(_ -> SECOND);
    rig.member(3).loop().work(Loop.Worker.SYNC, () -> {}, () -> {});
    rig.member(3).loop().setJobMicros(_ -> 100);
    rig.payFor(3);

    assertThat(rig.at(0).status().spares()).contains(1L);
  }

  @Test
  void oneThatIsStartingNeverCountsAsIn() {
    rig.payFor(1);
    int watcher = rig.leader();
    int starting = watcher == 2 ? 3 : 2;
    rig.kill(starting);
    rig.world.runFor(7 * SECOND);
    rig.start(starting);
    rig.member(starting).loop().setJobMicros(_ -> 20 * SECOND);

    for (int step = 0; step < 100; step++) {
      rig.world.runFor(SECOND / 10);
      assertThat(rig.at(watcher).status().warnings().out()).containsExactly(starting);
    }
  }

  @Test
  void soIsAPausedOneWhoseLinksLookSound() {
    rig.payFor(1);
    int paused = rig.leader() == 2 ? 3 : 2;
    rig.member(paused).loop().pause();
    rig.world.runFor(7 * SECOND);

    assertThat(rig.at((paused + 1) % 4).status().unlinked()).isEmpty();
    assertThat(rig.at((paused + 1) % 4).status().warnings().out()).containsExactly(paused);
  }

  @Test
  void soIsOneWhoseDiskHangsThoughItStillSends() {
    rig.payFor(1);
    int hung = rig.leader() == 2 ? 3 : 2;
    rig.member(hung).loop().setJobMicros(_ -> 50 * SECOND);
    rig.member(hung).loop().work(Loop.Worker.SYNC, () -> {}, () -> {});
    rig.member(hung).loop().setJobMicros(_ -> 100);
    rig.world.runFor(20 * SECOND);

    for (int second = 0; second < 25; second++) {
      rig.world.runFor(SECOND);
      assertThat(rig.at(0).status().warnings().out()).containsExactly(hung);
    }

    rig.world.runFor(20 * SECOND);
    assertThat(rig.at(0).status().warnings().out()).isEmpty();
  }

  /** At some of these moments, its last vote crosses the poll that it never answers. */
  @Test
  void atWhateverMomentItIsPaused() {
    for (long delay = 2 * SECOND; delay < 3 * SECOND; delay += SECOND / 10) {
      Rig each = Rig.worldwide(1, 4);
      each.payFor(1);
      each.world.runFor(delay);
      int leader = each.leader();
      int paused = leader == 3 ? 2 : 3;
      each.member(paused).loop().pause();
      each.world.runFor(7 * SECOND);

      assertThat(each.at(leader).status().warnings().out())
          .as("paused after %d µs", delay)
          .containsExactly(paused);
    }
  }

  private List<Integer> out() {
    return rig.at(rig.leader()).status().warnings().out();
  }
}

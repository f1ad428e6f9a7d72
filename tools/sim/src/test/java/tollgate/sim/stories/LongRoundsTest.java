package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import tollgate.host.Loop.Worker;
import tollgate.validator.metrics.Count;

/** Whole validators, whose rounds are long while their cores are free. */
final class LongRoundsTest {
  /** More is under way than a door's least room. */
  private static final int PER_SECOND = 2_500;

  private final Rig rig = Rig.worldwide(1, 4);

  @Test
  void noOneIsTurnedAwayWhileASlowDisksVoteIsNeeded() {
    int leader = rig.leader();
    rig.member((leader + 1) % 4).loop().setJobMicros(by -> by == Worker.SYNC ? 300_000 : 100);
    int dead = (leader + 2) % 4;
    rig.kill(dead);
    // At first the slow disk stalls cuts for some seconds, and a stall does close the doors.
    send(10, dead);
    rig.world.runFor(SECOND / 10);
    rig.admittedCount = 0;

    send(4, dead);
    rig.world.runFor(SECOND);

    assertThat(rig.admittedCount).isEqualTo(4 * PER_SECOND);
  }

  @Test
  void aDoorDoesNotCountItsOwnWaitToRunTwice() {
    int slow = (rig.leader() + 1) % 4;
    int unused = (slow + 1) % 4;
    send(3, unused);
    long denied = rig.count(slow, Count.DENIED_BACKLOG);

    for (int pause = 0; pause < 3; pause++) {
      AtomicBoolean isFirst = new AtomicBoolean(true);
      rig.member(slow)
          .loop()
          .setJobMicros(by -> by == Worker.EXECUTE && isFirst.getAndSet(false) ? 800_000 : 100);
      send(2, unused);
    }

    // Of 5,000. Each pause ends with the queue about full.
    assertThat(rig.count(slow, Count.DENIED_BACKLOG) - denied).isLessThan(150);
  }

  private void send(int seconds, int unused) {
    for (int i = 0; i < seconds * PER_SECOND; i++) {
      rig.payAt((unused + 1 + i % 3) % 4);
      rig.world.runFor(SECOND / PER_SECOND);
    }
  }
}

package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.crypto.Ballot;

/**
 * Five of a region's six say that they are all of it, and are false relays. Times are simulated.
 */
final class BypassTest {
  private static final int SIZE = 24;

  private final Cluster cluster = new Cluster(1, SIZE, Tuning.STANDARD);

  /** A small block goes with its cut, and a large one in a bundle. */
  @ParameterizedTest
  @ValueSource(ints = {0, 8 << 10})
  void theSixthIsServedInTwoSecondsIfTheyRelayNothing(int payloadBytes) {
    assertThat(longestWaitMs(_ -> true, payloadBytes)).isLessThan(2_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"NOTARIZE", "FINALIZE", "CHECKPOINT"})
  void orAllButOneKindOfCertificate(Ballot.Kind kind) {
    Predicate<Message> isOfKind =
        message -> message instanceof Message.Vote it && it.votes().ballot().kind() == kind;
    assertThat(longestWaitMs(isOfKind, 0)).isLessThan(2_000);
  }

  @Test
  void noOneAsksForASponsorWhileRelaysAreSound() {
    cluster.awaitReady();
    int[] requests = {0};
    cluster.isDropped =
        (_, message) -> {
          requests[0] += message.equals(Message.Ask.FEED) ? 1 : 0;
          return false;
        };
    cluster.load(200, 6);
    cluster.world.runFor(4 * Cluster.SECOND);

    assertThat(requests[0]).isZero();
  }

  private long longestWaitMs(Predicate<Message> isWithheld, int payloadBytes) {
    cluster.awaitReady();
    Cluster.Member leader = cluster.leader();
    int victim = (leader.index + 1) % 4;
    BitSet liars = new BitSet();
    IntStream.range(1, SIZE / 4).forEach(i -> liars.set(victim + 4 * i));
    cluster.isDropped = (from, message) -> liars.get(from) && isWithheld.test(message);
    for (int step = 0; step < 200; step++) {
      cluster.leader().consensus.onFrame(victim + 4, new Message.Presence(liars).toFrame());
      cluster.get(victim).submit(payloadBytes);
      leader.submit(payloadBytes);
      cluster.world.runFor(Cluster.SECOND / 25);
    }
    cluster.assertAllServed();
    return cluster.waitMs(1);
  }
}

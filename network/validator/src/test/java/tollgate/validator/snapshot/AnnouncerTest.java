package tollgate.validator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.FakeSignatures;
import tollgate.host.Host;
import tollgate.host.fake.FakeLinks;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.MemoryDisk;
import tollgate.host.fake.World;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

class AnnouncerTest {
  private static final int SIZE = 7;

  private static final Committee COMMITTEE =
      FakeSignatures.committee(new Domain(Hash.ZERO, 0), SIZE, List.of("here"));

  private final World world = new World(1);
  private final FakeLinks links = new FakeLinks(world, SIZE);
  private final List<Integer> hearers = new ArrayList<>();
  private final Host host =
      new Host(new FakeLoop(world), links.networkOf(0), new MemoryDisk(), world.random());
  private final Announcer announcer =
      new Announcer(new Peers(host, COMMITTEE, 0), asks -> new Message.Offers(List.of(), 0, asks));

  @BeforeEach
  void listen() {
    for (int member = 0; member < SIZE; member++) {
      int hearer = member;
      links.attach(member, new FakeLoop(world), (_, _) -> hearers.add(hearer));
    }
  }

  @Test
  void allHearInTurnEvenIfTheNewsKeepsComing() {
    for (int tick = 1; tick <= 3; tick++) {
      announcer.tellAllInTurn();
      announcer.tick();
      world.runFor(1_000_000);
      assertThat(hearers).hasSize(tick * Announcer.TOLD_PER_TICK);
    }
    assertThat(hearers).containsExactlyInAnyOrder(1, 2, 3, 4, 5, 6);
  }

  @Test
  void aLongSearchAsksLessAndLessOftenUpToALimit() {
    List<Integer> loudRounds = new ArrayList<>();
    for (int round = 0; round < 50; round++) {
      hearers.clear();
      announcer.ask(round);
      world.runFor(1_000_000);
      if (!hearers.isEmpty()) {
        assertThat(hearers).hasSize(SIZE - 1);
        loudRounds.add(round);
      }
    }
    assertThat(loudRounds).containsExactly(0, 1, 2, 4, 8, 16, 32, 48);
  }
}

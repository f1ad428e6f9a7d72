package tollgate.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;

class FetcherTest implements Fetcher.Kind<Integer> {
  private static final int MEMBERS = 12;
  private static final long TIMEOUT_MICROS = 1_250_000;

  private final World world = new World(1);
  private final Fetcher<Integer> fetcher = new Fetcher<>(new FakeLoop(world), MEMBERS, this);
  private final List<Integer> asked = new ArrayList<>();
  private List<Integer> servers = IntStream.range(0, MEMBERS).boxed().toList();

  @Override
  public List<Integer> servers(Integer key, int attempt) {
    return servers;
  }

  @Override
  public long timeoutMicros(Integer key, int attempt) {
    return TIMEOUT_MICROS;
  }

  @Override
  public void ask(int server, List<Integer> keys) {
    keys.forEach(_ -> asked.add(server));
  }

  @Test
  void theFirstFewTakeTurnsWithinTheirLimits() {
    IntStream.range(0, 100).forEach(fetcher::want);
    fetcher.advance(100, 2);
    assertThat(asked).containsExactly(0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 6, 7, 7);
    assertThat(fetcher.waitingCount()).isEqualTo(84);
  }

  @Test
  void aSilentServerRestsForWhatItWastedOnceForEachMember() {
    servers = List.of(0, 1);
    fetcher.want(7);
    fetcher.advance(1, 1);
    world.runFor(TIMEOUT_MICROS);
    for (int second = 0; second <= MEMBERS; second++) {
      fetcher.want(7);
      fetcher.advance(1, 1);
      assertThat(fetcher.isOwed(second < MEMBERS ? 1 : 0, 7)).isTrue();
      fetcher.onAnswer(7, 0);
      world.runFor(1_000_000);
    }
  }

  @Test
  void whenAllRestTheOneWhoIsSoonestBackIsAsked() {
    servers = List.of(0, 1, 2);
    servers.forEach(server -> fetcher.rest(server, server == 1 ? 5 : 9));
    fetcher.want(7);
    fetcher.advance(1, 1);
    assertThat(asked).containsExactly(1);
  }

  @Test
  void whatIsNoLongerWantedIsNeitherOwedNorAskedForAgain() {
    fetcher.wantOnly(List.of(1, 2));
    fetcher.advance(1, 1);
    fetcher.wantOnly(Set.of());
    world.runFor(TIMEOUT_MICROS);
    fetcher.advance(9, 9);
    assertThat(asked).containsExactly(0);
    assertThat(fetcher.isOwed(0, 1)).isFalse();
  }
}

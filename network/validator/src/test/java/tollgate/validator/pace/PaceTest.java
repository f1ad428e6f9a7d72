package tollgate.validator.pace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import tollgate.host.Loop;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;

class PaceTest {
  @Test
  void aPauseInsideAnErrandIsNotChargedAsWork() {
    World world = new World(1);
    Errands errands = new Errands(new FakeLoop(world), Loop.Worker.BULK, 300_000);
    List<String> done = new ArrayList<>();
    Supplier<String> paused =
        () -> {
          world.runFor(60_000_000);
          return "paused";
        };
    errands.add(paused, done::add);
    errands.add(() -> "next", done::add);
    world.runFor(62_000_000);

    assertThat(done).containsExactly("paused", "next");
  }

  @Test
  void aTokenBucketRefillsUpToItsBurstAndMayBeOverdrawn() {
    TokenBucket allowance = new TokenBucket(1_000_000, 50, 0);
    assertThat(allowance.trySpend(51, 0)).isFalse();
    assertThat(allowance.trySpend(50, 0)).isTrue();
    allowance.spend(30, 0);
    assertThat(allowance.waitMicros(10, 0)).isEqualTo(40);
    assertThat(allowance.left(1_000)).isEqualTo(50);
  }

  @Test
  void aQuietFlowPassesABusyOneWhichAloneIsEvicted() {
    FairQueue<String, String> queue = new FairQueue<>(100);
    for (int i = 0; i < 10; i++) {
      queue.add("busy", 10, "busy " + i);
    }
    assertThat(queue.isOverfull()).isFalse();
    queue.add("quiet", 1, "quiet");

    assertThat(queue.isOverfull()).isTrue();
    assertThat(queue.evict()).isEqualTo("busy 9");
    assertThat(List.of(queue.take(), queue.take())).containsExactly("quiet", "busy 0");
  }

  @Test
  void aCheapItemOvertakesACrowdOfDearOnesThatIsAlreadyBeingServed() {
    FairQueue<Integer, String> queue = new FairQueue<>(Long.MAX_VALUE);
    for (int flow = 0; flow < 100; flow++) {
      queue.add(flow, 1_000, "dear");
    }
    queue.take();
    queue.add(100, 10, "cheap");

    assertThat(queue.take()).isEqualTo("cheap");
  }

  @Test
  void flowsShareByCostAndNotByCount() {
    FairQueue<String, String> queue = new FairQueue<>(Long.MAX_VALUE);
    for (int i = 0; i < 100; i++) {
      queue.add("large", 10, "large");
      queue.add("small", 1, "small");
    }
    List<String> first = new ArrayList<>();
    while (first.size() < 55) {
      first.add(queue.take());
    }
    assertThat(first).filteredOn("large"::equals).hasSize(5);
  }

  @Test
  void dearErrandsGetHalfOfTheTimeWhileCheapOnesWait() {
    World world = new World(1);
    FakeLoop loop = new FakeLoop(world);
    Errands errands = new Errands(loop, Loop.Worker.BULK, 1_000_000);
    List<Integer> done = new ArrayList<>();
    IntFunction<Supplier<Integer>> taking =
        micros ->
            () -> {
              world.runFor(micros);
              return micros;
            };
    for (int i = 0; i < 100; i++) {
      errands.addDear(taking.apply(1_000), done::add);
      errands.add(taking.apply(100), done::add);
    }
    world.runFor(1_000_000);

    assertThat(done).hasSize(200);
    assertThat(Collections.frequency(done.subList(0, 55), 1_000)).isEqualTo(5);
  }

  @Test
  void errandsAreRefusedOnlyPastTheirLimitAndLetOtherJobsPass() {
    World world = new World(1);
    FakeLoop loop = new FakeLoop(world);
    Errands errands = new Errands(loop, Loop.Worker.BULK, 500_000);
    List<String> done = new ArrayList<>();
    for (int i = 0; i < Errands.QUEUED_MAX; i++) {
      assertThat(errands.add(() -> "errand", done::add)).isTrue();
    }
    assertThat(errands.add(() -> "one too many", done::add)).isFalse();
    loop.work(Loop.Worker.BULK, () -> "urgent", done::add);
    world.runFor(10_000_000);

    assertThat(done).hasSize(Errands.QUEUED_MAX + 1);
    assertThat(done.indexOf("urgent")).isLessThan(2);
  }
}

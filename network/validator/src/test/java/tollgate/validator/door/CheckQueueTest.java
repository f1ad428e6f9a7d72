package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.crypto.SigningKey;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;
import tollgate.protocol.Deployment;
import tollgate.protocol.Intent;
import tollgate.protocol.Purse;
import tollgate.protocol.Window;

class CheckQueueTest {
  private record Batch(long atMs, int size) {}

  private final World world = new World(1);
  private final List<Batch> batches = new ArrayList<>();
  private long blockMs;
  private long admittedPercent = 100;
  private final CheckQueue queue =
      new CheckQueue(
          new FakeLoop(world),
          Door.PROMPT,
          (batch, done) -> {
            batches.add(new Batch(elapsedMicros() / 1_000, batch.size()));
            long cost = batch.stream().mapToLong(Submission::checkCost).sum();
            done.accept(cost * admittedPercent / 100);
          },
          _ -> {},
          () -> Math.max(0, 1_000 * blockMs - elapsedMicros()));

  @Test
  void oneThatCouldGoInABlockIsCheckedAtOnce() {
    submitEachMs(1, 300);
    assertThat(batches).containsExactly(new Batch(0, 1));
  }

  @Test
  void aFewAreCheckedTogetherJustBeforeTheNextBlock() {
    blockMs = 15;
    submitEachMs(10, 300);
    assertThat(batches).containsExactly(new Batch(13, 10));
  }

  @Test
  void aSlowLaneDelaysNoAnswerByMoreThan20Ms() {
    blockMs = 500;
    submitEachMs(1, 300);
    assertThat(batches).containsExactly(new Batch(20, 1));
  }

  @Test
  void manyDoNotWaitAndTheirTimerHurriesNoLaterOne() {
    blockMs = 500;
    submitEachMs(17, 300);
    assertThat(batches).containsExactly(new Batch(15, 16), new Batch(36, 1));
  }

  @Test
  void aFewLargeOnesThatFillABatchDoNotWait() {
    blockMs = 500;
    submitEachMs(3, 60_000);
    assertThat(batches).containsExactly(new Batch(2, 3));
  }

  @Test
  void eachThatIsAdmittedPaysForOneThatIsNot() {
    admittedPercent = 50;
    submitEachMs(500, 60_000);
    assertThat(batches.stream().mapToInt(Batch::size).sum()).isEqualTo(500);

    batches.clear();
    admittedPercent = 25;
    submitEachMs(500, 60_000);
    assertThat(batches.stream().mapToInt(Batch::size).sum()).isLessThan(300);
  }

  private void submitEachMs(int count, int bytes) {
    SigningKey key = new SigningKey(new byte[32]);
    Deployment deployment =
        Deployment.unsigned(
            Intent.builder(new Domain(Hash.ZERO, 0), Hash.ZERO, new Window(0, 1000), 0)
                .signer(key.publicKey())
                .purse(Purse.of(key.publicKey()))
                .build());
    for (int i = 0; i < count; i++) {
      queue.add(
          new Submission(
              0, Bytes.wrap(new byte[bytes]), deployment, Hash.ZERO, Optional.empty(), 0, _ -> {}));
      world.runFor(1_000);
    }
    world.runFor(1_000_000);
  }

  private long elapsedMicros() {
    return world.nowMicros() - World.START_MICROS;
  }
}

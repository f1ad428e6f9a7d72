package tollgate.validator.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.FakeSignatures;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;
import tollgate.validator.epoch.Challenge.Request;

class ChallengeTest {
  private static final Committee COMMITTEE = committeeOf(0);

  private final World world = new World(1);

  @Test
  void itTakesAQuorumWhoeverIsSilent() {
    assertThat(call((seat, asked) -> seat < 99 ? new byte[0] : answer(seat, asked))).isTrue();
    assertThat(call((seat, asked) -> seat < 100 ? new byte[0] : answer(seat, asked))).isFalse();
  }

  @Test
  void thoseWhoWereNotReadyAreAskedAgain() {
    long readyMicros = world.nowMicros() + 30_000_000;
    assertThat(
            call(
                (seat, asked) ->
                    world.nowMicros() < readyMicros ? new byte[0] : answer(seat, asked)))
        .isTrue();
  }

  @Test
  void answersToAnEarlierRunCountForNothing() {
    Map<Integer, byte[]> kept = new HashMap<>();
    BiFunction<Integer, Request, byte[]> replay =
        (seat, asked) -> kept.computeIfAbsent(seat, _ -> answer(seat, asked));
    assertThat(call(replay)).isTrue();
    assertThat(call(replay)).isFalse();
  }

  @Test
  void norDoThoseOfAnotherEpoch() {
    Committee later = committeeOf(1);
    assertThat(call((seat, asked) -> asked.answer(later, FakeSignatures.signer(seat)))).isFalse();
  }

  @Test
  void aMemberCountsOnce() {
    assertThat(call((seat, asked) -> answer(seat % 200, asked))).isFalse();
  }

  private boolean call(BiFunction<Integer, Request, byte[]> members) {
    FakeLoop loop = new FakeLoop(world);
    Challenge.Places places =
        (seat, frame, done) ->
            loop.after(
                1_000,
                () -> done.accept(Optional.of(members.apply(seat, Request.fromFrame(frame)))));
    Challenge call = new Challenge(loop, world.random(), COMMITTEE, places);
    call.start(COMMITTEE.size());
    world.runFor(60_000_000);
    loop.kill();
    return call.hasQuorum();
  }

  private static byte[] answer(int seat, Request asked) {
    return asked.answer(COMMITTEE, FakeSignatures.signer(seat));
  }

  private static Committee committeeOf(long epoch) {
    return FakeSignatures.committee(new Domain(Hash.ZERO, epoch), 300, List.of("here"));
  }
}

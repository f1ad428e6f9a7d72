package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.host.fake.MemoryDisk;
import tollgate.state.Ledger;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Reading;
import tollgate.validator.metrics.Count;
import tollgate.validator.snapshot.StateSizes;

/** Whatever a client's read meets, the validator goes on, and answers rightly afterwards. */
class FailingReadsTest {
  private final Rig rig = new Rig(1, 4, Rig.SETTINGS.withState(new StateSizes(0, 32 << 10)));

  @Test
  void aReadThatThrowsIsWithheld() {
    rig.payFor(2);
    Answer<Reading<Long>> answer =
        read(
            _ -> {
              throw new IllegalStateException("planted");
            });

    assertThat(answer).isInstanceOf(Answer.Withheld.class);
    assertThat(rig.count(1, Count.DAMAGED_STATES)).isZero();
    assertGoesOn();
  }

  @Test
  void aReadThatRunsOutOfStackIsWithheld() {
    rig.payFor(6);
    Answer<Reading<Long>> answer =
        read(
            _ -> {
              throw new StackOverflowError();
            });

    assertThat(answer).isInstanceOf(Answer.Withheld.class);
    assertGoesOn();
    assertThat(rig.count(1, Count.SNAPSHOTS_FETCHED)).isZero();
  }

  @Test
  void aReadOfADamagedPageStartsARecovery() {
    rig.payFor(2);
    rig.world.runFor(10 * SECOND);
    MemoryDisk disk = rig.member(1).disk();
    for (String name : rig.files(1, "state-")) {
      for (int at = 0; at < disk.open(name).size(); at += 100) {
        disk.corrupt(name, at);
      }
    }

    assertThat(read(FailingReadsTest::allBalances)).isInstanceOf(Answer.Withheld.class);
    assertThat(rig.count(1, Count.DAMAGED_STATES)).isPositive();
    assertGoesOn();
  }

  @Test
  void aReadRightBehindADriftIsNotAnsweredFromIt() {
    rig.payFor(2);
    rig.member(1).loop().setJobMicros(_ -> 100);
    rig.member(1).tamper();
    Answer<Reading<Long>> behind =
        rig.result(
            answer -> rig.member(1).call(it -> it.read(0, FailingReadsTest::allBalances, answer)));

    assertThat(behind).isInstanceOf(Answer.Withheld.class);
  }

  private Answer<Reading<Long>> read(Function<Ledger, Long> query) {
    return rig.result(answer -> rig.at(1).read(0, query, answer));
  }

  private static long allBalances(Ledger ledger) {
    return IntStream.range(0, Rig.USERS)
        .mapToLong(i -> ledger.balance(Deployments.address(i)))
        .sum();
  }

  private void assertGoesOn() {
    rig.payFor(8);
    rig.assertHasAllSaved(1);
    assertThat(rig.count(1, Count.DRIFTS)).isZero();
    assertThat(balancesAt(1)).isEqualTo(balancesAt(0));
  }

  private long balancesAt(int member) {
    Reading<Long> reading =
        rig.given(answer -> rig.at(member).read(0, FailingReadsTest::allBalances, answer));
    return reading.value();
  }
}

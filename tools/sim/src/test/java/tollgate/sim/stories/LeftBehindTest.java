package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.consensus.WholeCut;
import tollgate.host.Loop;
import tollgate.validator.feed.FeedPage;
import tollgate.validator.metrics.Count;

/** A member misses its epoch's last cuts, and comes back when the others have moved on. */
final class LeftBehindTest {
  private final EpochRig rig = new EpochRig(1, 4);

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1, 2})
  void itKeepsItsLedgerWhoeverLies(int liar) {
    if (liar >= 0) {
      rig.at(liar).feedLie = LeftBehindTest::withoutItsSecondCut;
    }
    rig.cutOff.set(3);
    rig.propose(0, rig.change(List.of(3, 2, 1, 0)));
    rig.await(
        "the others move on",
        () -> rig.members().stream().filter(it -> it.epoch() == 1).count() == 3);
    rig.world.runFor(SECOND);

    rig.cutOff.clear(3);
    rig.awaitEpoch(1);

    assertThat(rig.at(3).validator().metrics().of(Count.SNAPSHOTS_FETCHED)).isZero();
    rig.audit();
  }

  /** It holds dozens of cuts, each of which would take it 0.6 s. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void oneThatKeepsUpOnlyByLeapsLeapsToTheHandover(long seed) {
    EpochRig own = new EpochRig(seed, 4);
    EpochRig.Machine slow = own.at(3);
    slow.loop().setJobMicros(by -> by == Loop.Worker.EXECUTE ? 600_000 : 1_000);
    own.world.runFor(4 * SECOND + seed * SECOND / 4);
    own.propose(0, own.change(List.of(3, 2, 1, 0)));
    own.await("the others move on", () -> own.at(0).epoch() == 1);
    slow.tell();

    assertThat(own.world.runUntil(() -> slow.epoch() == 1, 10 * SECOND)).isTrue();

    slow.loop().setJobMicros(_ -> 1_000);
    own.awaitEpoch(1);
    assertThat(slow.validator().metrics().of(Count.SNAPSHOTS_FETCHED)).isZero();
    own.audit();
  }

  /** It owes the receipts of the cuts that it signed last, and can fetch too few pages of cuts. */
  @Test
  void soDoesOneThatWasLongCutOff() {
    rig.cutOff.set(3);
    rig.world.runFor(40 * SECOND);
    handOverWithoutTheLast(1);

    rig.cutOff.clear(3);
    rig.awaitEpoch(1);

    assertThat(rig.at(3).validator().metrics().of(Count.SNAPSHOTS_FETCHED)).isZero();
    rig.audit();
  }

  @Test
  void itKeepsItsLedgerThroughTwoHandovers() {
    rig.cutOff.set(3);
    handOverWithoutTheLast(1);
    handOverWithoutTheLast(2);

    rig.cutOff.clear(3);
    rig.awaitEpoch(2);

    assertThat(rig.at(3).validator().metrics().of(Count.SNAPSHOTS_FETCHED)).isZero();
    rig.audit();
  }

  @Test
  void itTakesNoBlockWithAForgedSignature() {
    for (int liar = 0; liar < 3; liar++) {
      rig.at(liar).feedLie = LeftBehindTest::withForgedBlocks;
    }
    rig.cutOff.set(3);
    handOverWithoutTheLast(1);

    rig.cutOff.clear(3);
    rig.awaitEpoch(1);

    assertThat(rig.at(3).validator().metrics().of(Count.SNAPSHOTS_FETCHED)).isPositive();
  }

  private void handOverWithoutTheLast(int epoch) {
    rig.propose(0, rig.change(List.of(0, 1, 2, 3)));
    rig.await(
        "the others move on",
        () -> rig.members().stream().filter(it -> it.epoch() == epoch).count() == 3);
    rig.world.runFor(SECOND);
  }

  /** A cut's bytes end with the signature of its last block. */
  private static byte[] withForgedBlocks(byte[] frame) {
    FeedPage page = FeedPage.fromFrame(frame);
    List<byte[]> cuts = page.cuts().stream().map(byte[]::clone).toList();
    cuts.stream()
        .filter(cut -> !WholeCut.fromBytes(cut).blocks().isEmpty())
        .forEach(cut -> cut[cut.length - 1] ^= 1);
    return new FeedPage(page.fromHeight(), cuts, page.proof(), page.handover(), Optional.empty(), 0)
        .toFrame();
  }

  private static byte[] withoutItsSecondCut(byte[] frame) {
    FeedPage page = FeedPage.fromFrame(frame);
    var cuts = new ArrayList<>(page.cuts());
    if (cuts.size() > 1) {
      cuts.remove(1);
    }
    return new FeedPage(page.fromHeight(), cuts, page.proof(), page.handover(), Optional.empty(), 0)
        .toFrame();
  }
}

package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.consensus.Message.Cuts;
import tollgate.crypto.Ballot;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Votes;
import tollgate.host.Disk;
import tollgate.sim.world.Cluster;
import tollgate.validator.Phase;
import tollgate.validator.Settings;
import tollgate.validator.feed.FeedRequest;
import tollgate.validator.metrics.Count;
import tollgate.validator.peers.Guest;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;
import tollgate.validator.snapshot.StateSizes;

/** No peer's word or request costs a validator its ledger, its disk or its life. */
class HearsayTest {
  /** Short breaks of its links leave it gaps. The liars' head is false, or true with no chunks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fourLiarsOfThirteenCostNoOneItsLedger(boolean isHeadTrue) {
    Rig rig = new Rig(1, 13, Settings.STANDARD);
    List<Integer> liars = List.of(9, 10, 11, 12);
    int victim = rig.leader() == 0 ? 1 : 0;
    for (int liar : liars) {
      rig.lie(
          liar,
          said ->
              switch (said) {
                case Message.Offers _ when !isHeadTrue -> null;
                case Message.Piece it when it.piece() > 0 -> null;
                default -> said;
              });
    }
    rig.cluster
        .conditions()
        .add((_, to, _) -> to == victim && rig.world.nowMicros() % SECOND < SECOND / 4 ? -1 : 0);
    for (int step = 0; step < 800; step++) {
      for (int liar : liars) {
        rig.at(victim).onFrame(liar, new Cuts(List.of(), Integer.MAX_VALUE).toFrame());
        if (isHeadTrue) {
          rig.at(liar).onFrame(victim, new Message.Offers(List.of(), 0, true).toFrame());
        } else {
          rig.at(victim).onFrame(liar, new Message.Offers(List.of(), 1L << 40, false).toFrame());
        }
      }
      if (step % 5 == 0) {
        rig.pay();
      }
      rig.world.runFor(SECOND / 100);
      assertThat(rig.at(victim).phase()).isNotEqualTo(Phase.RESTORING);
    }
  }

  @Test
  void aSoleFoundersFalseCheckpointStopsOnlyThoseWhoHearItFromMoreThanCanLie() {
    EpochRig rig = new EpochRig(1, 1);
    rig.propose(0, rig.change(List.of(0, 1, 2, 3)));
    rig.await("the epoch ends", () -> rig.handovers.size() == 1);
    rig.machines.subList(1, 4).forEach(EpochRig.Machine::join);
    rig.audit();
    Ballot ballot = Ballot.checkpoint(1, Hash.ofText("false"));
    Votes lie =
        Votes.single(ballot, 0, FakeSignatures.signer(0).vote(ballot.statement(Cluster.DOMAIN)));
    byte[] frame = new Message.CertificateReply(lie).toFrame();
    var honest = rig.at(1).validator();

    honest.onFrame(0, frame);
    honest.onFrame(0, frame);
    rig.world.runFor(SECOND);
    assertThat(honest.phase()).isEqualTo(Phase.READY);

    honest.onFrame(2, frame);
    rig.world.runFor(SECOND);
    assertThat(honest.phase()).isEqualTo(Phase.FORKED);
  }

  @Test
  void readsOfOldCutsOutlastAHandover() {
    EpochRig rig = new EpochRig(1, 4, 4, Settings.STANDARD);
    EpochRig.Machine source = rig.at(1);
    source.watched = HearsayTest::refusingClosedFiles;
    source.start();
    rig.awaitEpoch(0);
    rig.world.runFor(25 * SECOND);
    List<Optional<byte[]>> replies = new ArrayList<>();
    rig.propose(0, rig.change(List.of(0, 1, 2, 3)));
    int asked = 0;
    for (; source.epoch() == 0; asked++) {
      source.validator().serveFollower(Guest.LISTED, new FeedRequest(0, 1).toFrame(), replies::add);
      for (int i = 0; i < 20; i++) {
        source
            .validator()
            .serveFollower(Guest.LISTED, new Message.CertificateRequest(1).toFrame(), _ -> {});
      }
      rig.world.runFor(10_000);
    }

    rig.audit();
    assertThat(replies).hasSize(asked);
  }

  @Test
  void oneThatMissedOnlyTheLastCutsIsSoonBackForItsVote() {
    EpochRig rig = new EpochRig(1, 4, 4, Settings.STANDARD);
    rig.cutOff.set(2);
    rig.propose(0, rig.change(List.of(0, 1, 2, 3)));
    rig.await("two move on", () -> rig.at(1).epoch() == 1 && rig.at(3).epoch() == 1);
    rig.world.runFor(SECOND);
    rig.at(0).losePower();
    rig.cutOff.clear();
    rig.at(2).tell();

    // Of the promised 5 s, a node takes 2 to ask whether its epoch has ended.
    rig.world.runFor(3 * SECOND);
    assertThat(rig.at(2).validator().status().consensus().votedView()).isPositive();
    assertThat(rig.at(2).validator().executedHeight())
        .isGreaterThan(rig.handovers.getFirst().last().height());
    rig.audit();
  }

  @Test
  void aHeadThatNoFrameHoldsComesInSlices() {
    int pieceBytes = 200;
    var sizes = new StateSizes(StateSizes.STANDARD.cacheBytes(), 1 << 20, pieceBytes, 512);
    Rig rig = new Rig(1, 4, Rig.SETTINGS.withState(sizes));
    rig.payFor(10);
    List<Integer> lengths = new ArrayList<>();
    rig.members()
        .skip(1)
        .forEach(
            member ->
                rig.lie(
                    member,
                    said -> {
                      if (said instanceof Message.Piece it && it.piece() == 0) {
                        lengths.add(it.bytes().length());
                        // The first server breaks off.
                        return lengths.size() == 3
                            ? new Message.Piece(it.height(), 0, Bytes.EMPTY)
                            : said;
                      }
                      return said;
                    }));
    rig.wipe(0);

    rig.assertHasAllSaved(0);
    assertThat(rig.count(0, Count.SNAPSHOTS_FETCHED)).isEqualTo(1);
    assertThat(rig.count(0, Count.BAD_SERVERS)).isZero();
    assertThat(lengths).hasSizeGreaterThan(6).allMatch(it -> it <= pieceBytes);
  }

  @Test
  void aPeersOtherRequestsTakeNoPlaceOfItsFetch() {
    Rig rig = new Rig(1);
    rig.payFor(6);
    List<Message> said = new ArrayList<>();
    rig.lie(1, it -> said.add(it) ? it : null);
    long height = rig.at(1).status().snapshotHeight();
    for (Message request :
        List.of(new Message.CertificateRequest(1), new Message.PieceRequest(height, 1, 0))) {
      for (int i = 0; i < Peers.UPLOADS_PER_PEER_MAX; i++) {
        rig.at(1).onFrame(0, request.toFrame());
      }
    }
    rig.world.runFor(SECOND);

    assertThat(said)
        .filteredOn(Message.Piece.class::isInstance)
        .hasSize(Peers.UPLOADS_PER_PEER_MAX);
  }

  @Test
  void aStrangerKeepsASnapshotForTenMinutesAndNoLonger() {
    Rig rig = new Rig(1, 1, Settings.STANDARD);
    while (rig.at(0).status().snapshotHeight() == 0) {
      rig.payFor(5);
    }
    String pinned = rig.files(0, "snapshot-").getLast();
    byte[] request = new Message.PieceRequest(rig.at(0).status().snapshotHeight(), 0, 0).toFrame();
    for (int second = 0; second < 720; second += 5) {
      assertThat(second > 500 || rig.files(0, "snapshot-").contains(pinned)).isTrue();
      rig.at(0).serveFollower(Guest.STRANGER, request, _ -> {});
      rig.pay();
      rig.world.runFor(5 * SECOND);
    }

    assertThat(rig.files(0, "snapshot-")).hasSize(2).doesNotContain(pinned);
  }

  @BothWays
  void onePeersSnapshotIsFetchedIfNoOneServesTheCuts(boolean leaps) {
    Rig rig = new Rig(1).withLeaps(leaps);
    rig.payFor(1);
    rig.kill(0);
    rig.payFor(20);
    rig.kill(3);
    // As one that is itself behind, it serves no cuts or snapshots, and says nothing of them.
    rig.member(1).corrupt((_, frame) -> isOfHistory(frame) ? List.of() : List.of(frame));
    rig.start(0);

    rig.assertHasAllSaved(0);
    rig.assertFetched(0, 1);
  }

  private static boolean isOfHistory(byte[] frame) {
    return frame[0] >= Message.FIRST_KIND || frame[0] == new Cuts(List.of(), 0).toFrame()[0];
  }

  /** As a real disk does. */
  private static Disk refusingClosedFiles(Disk disk) {
    return guarded(Disk.class, disk);
  }

  private static <T> T guarded(Class<T> type, T inner) {
    boolean[] isClosed = {false};
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              assertThat(isClosed[0] && method.getName().equals("read"))
                  .as("a closed file is read")
                  .isFalse();
              isClosed[0] |= method.getName().equals("close");
              Object result = method.invoke(inner, arguments);
              return result instanceof Disk.File file ? guarded(Disk.File.class, file) : result;
            }));
  }
}

package tollgate.validator.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Votes;
import tollgate.host.Host;
import tollgate.host.fake.FakeLinks;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.MemoryDisk;
import tollgate.host.fake.World;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Effects;
import tollgate.protocol.Receipt;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

class BackfillTest {
  private final World world = new World(1);
  private final FakeLinks links = new FakeLinks(world, 4);
  private final Records records = Records.upTo(99);
  private final List<FakeLoop> loops = new ArrayList<>();
  private final List<History> histories = new ArrayList<>();
  private final List<MemoryDisk> disks = new ArrayList<>();
  private final List<Backfill> backfills = new ArrayList<>();
  private Retention retention = Retention.ARCHIVE;
  private Lack lack = Lack.SETTLED;
  private boolean isLeaverRecent = true;
  private boolean isLeaverNamed;
  private boolean leaverFailsHandshake;

  @Test
  void whatAFollowerGaveUpIsAwaitedFromLeaversOnceItJoins() {
    joinAll(records, 90, 90);
    Host host = new Host(loops.getFirst(), links.networkOf(0), disks.getFirst(), world.random());
    runUntilDone(3);
    Backfill own = backfills.getFirst();
    own.moveTo(Peers.ofFollower(host, Records.COMMITTEE, 2));

    own.moveTo(new Peers(host, Records.COMMITTEE, 0));
    inherit((_, _) -> Optional.empty());
    assertThat(own.isDone()).isFalse();
    runSeconds(60);
    assertThat(own.isDone()).isFalse();

    restartMemberZero();
    inherit((_, _) -> Optional.empty());
    runSeconds(60);
    assertThat(backfills.getFirst().isDone()).isFalse();
  }

  @Test
  void whileCutsQueueItRestsBetweenBatchesAndStillEnds() {
    Effects large =
        new Effects(List.of("x".repeat(1 << 20)), List.of(), List.of(), List.of(), List.of());
    for (int height = 100; height < 112; height++) {
      Hash id = Records.id(height, 0);
      records.add(List.of(Records.receipt(id, Receipt.Status.EXECUTED, height, large)));
    }
    records.add(List.of());
    records.add(List.of());
    joinAll(records, 113, 0);
    loops.getFirst().setJobMicros(_ -> 100_000);
    backfills.getFirst().setPressed(true);

    runSeconds(8);
    assertThat(backfills.getFirst().isDone()).isFalse();
    runUntilDone(120);
  }

  @Test
  void aRecordLargerThanAFrameArrivesInSlices() {
    Effects huge =
        new Effects(List.of("x".repeat(5 << 20)), List.of(), List.of(), List.of(), List.of());
    records.add(List.of(Records.receipt(Records.id(100, 0), Receipt.Status.EXECUTED, 100, huge)));
    records.add(List.of());
    records.add(List.of());

    fill(102, 0);

    assertThat(histories.getFirst().span().low()).isZero();
    assertThat(histories.getFirst().shelf().read(100, true)).isEqualTo(records.all.get(100));
  }

  @Test
  void whatRotsAfterAScrubIsMendedByTheNext() {
    joinAll(records, 0, 0);
    History own = histories.getFirst();
    runSeconds(10);
    disks.getFirst().corrupt(disks.getFirst().names().getFirst(), 5_000);
    runSeconds(3_600);

    assertThat(own.shelf().losses()).isOne();
    assertThat(own.coverage().isWhole()).isTrue();
  }

  @Test
  void whatWasFetchedOutlivesAPowerCutOnceNothingIsSought() {
    joinAll(records, 90, 0);
    histories.getFirst().sync(() -> {});
    runUntilDone(5);

    assertThat(afterAPowerCut().isWhole()).isTrue();
  }

  @Test
  void soDoesWhatAKilledProcessLeftUnsynced() {
    join(0, records.all);
    world.runFor(1_000_000);
    loops.getFirst().kill();
    join(0, disks.getFirst(), History::open);
    runSeconds(1);

    assertThat(afterAPowerCut().newest().high()).isEqualTo(99);
  }

  @Test
  void itEndsWhereThePeersHistoryEnds() {
    fill(99, 40);
    assertThat(histories.getFirst().span().low()).isEqualTo(40);
  }

  @Test
  void aGapIsFilledFromTheOnePeerThatHasIt() {
    join(0, without(records.all, 31, 90));
    join(1, records.all.subList(90, 100));
    join(2, records.all.subList(90, 100));
    join(3, records.all);
    while (!backfills.getFirst().isDone()) {
      runSeconds(1);
    }

    assertThat(histories.getFirst().coverage().isWhole()).isTrue();
  }

  @Test
  void anArchiveTakesWhatAPeerHasOfItsGapWhenThatPeerReturns() {
    join(0, without(records.all, 31, 90));
    join(1, records.all.subList(90, 100));
    join(2, records.all.subList(90, 100));
    runSeconds(10);
    assertThat(backfills.getFirst().isDone()).isFalse();
    assertThat(histories.getFirst().coverage().gaps()).containsExactly(new Gap(31, 89));

    join(3, without(records.all, 61, 90));
    runSeconds(600);
    assertThat(histories.getFirst().coverage().gaps()).containsExactly(new Gap(61, 89));
    assertThat(backfills.getFirst().isDone()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"SEEKING", "BEHIND"})
  void peersThatAreFillingOrReplayingDoNotSpeakForOneThatIsAway(Lack theirs) {
    retention = Retention.STANDARD;
    lack = theirs;
    List.of(0, 1, 2).forEach(member -> join(member, records.all.subList(90, 100)));
    runSeconds(60);
    assertThat(backfills.getFirst().isDone()).isFalse();

    join(3, records.all);
    runSeconds(2);
    assertThat(histories.getFirst().coverage().isWhole()).isTrue();
  }

  @Test
  void aHeightThatAllAreSeekingIsGivenUpOnceNoneIsReplaying() {
    lack = Lack.BEHIND;
    joinAll(records, 90, 90);
    runSeconds(30);
    assertThat(backfills.getFirst().isDone()).isFalse();

    lack = Lack.SEEKING;
    runSeconds(2);
    assertThat(backfills.getFirst().isDone()).isTrue();
  }

  @Test
  void aValidatorSaysThatItsLackIsSettledOnlyOnceItHasCaughtUpAndGivenUp() {
    List.of(0, 1, 2).forEach(member -> join(member, records.all.subList(90, 100)));
    Backfill own = backfills.getFirst();
    world.runFor(1_000_000);
    assertThat(own.lackAt(50)).isEqualTo(Lack.BEHIND);
    runSeconds(1);
    assertThat(own.lackAt(50)).isEqualTo(Lack.SEEKING);
    join(3, records.all.subList(90, 100));
    runSeconds(1);
    assertThat(own.lackAt(50)).isEqualTo(Lack.SETTLED);
    assertThat(own.lackAt(100)).isEqualTo(Lack.BEHIND);
  }

  @Test
  void whatAQuorumHasPrunedIsGivenUpAndAskedForAgainWhenAPeerReturns() {
    retention = Retention.STANDARD;
    List.of(0, 1, 2).forEach(member -> join(member, records.all.subList(90, 100)));
    runSeconds(2);
    assertThat(backfills.getFirst().isDone()).isTrue();

    join(3, records.all);
    runSeconds(1);
    assertThat(histories.getFirst().coverage().isWhole()).isTrue();
  }

  @Test
  void whatNoMemberHasComesFromALeaverWhichIsWaitedForOnceItHasServed() {
    joinAll(records, 90, 90);
    boolean[] isUp = {true};
    inherit((wanted, _) -> highest(1, wanted, records.all).filter(_ -> isUp[0]));
    runSeconds(3);
    isUp[0] = false;
    runSeconds(60);
    assertThat(histories.getFirst().span().low()).isBetween(1L, 89L);
    assertThat(backfills.getFirst().isDone()).isFalse();

    isUp[0] = true;
    runSeconds(15);
    assertThat(histories.getFirst().span().low()).isZero();

    // It has done its part, and is not waited for over a later gap that no one can fill.
    isUp[0] = false;
    IntStream.range(0, 5).forEach(_ -> records.add(List.of()));
    histories.forEach(history -> history.extend(records.all.subList(102, 105)));
    world.runFor(600_000_000);
    runSeconds(5);
    assertThat(backfills.getFirst().isDone()).isTrue();
  }

  @Test
  void anArchiveWaitsForALeaverBehindTheSlowestLinks() {
    joinAll(records, 90, 90);
    Duration roundTrip = Duration.ofSeconds(20);
    inherit(
        (wanted, silenceMax) ->
            highest(100, wanted, records.all).filter(_ -> silenceMax.compareTo(roundTrip) > 0));
    runSeconds(60);

    assertThat(histories.getFirst().coverage().isWhole()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anArchiveIsNotDoneUntilItHasWhatLiesUnderTheHoldersHoles(boolean hasLeft) {
    List<CutRecord> holed = without(without(records.all, 61, 62), 31, 34);
    List.of(0, 1, 2).forEach(member -> join(member, records.all.subList(90, 100)));
    join(3, hasLeft ? records.all.subList(90, 100) : holed);
    if (hasLeft) {
      inherit((wanted, _) -> highest(5, wanted, holed));
    }
    runUntilDone(60);

    assertThat(histories.getFirst().coverage().low()).isZero();
    assertThat(histories.getFirst().coverage().gaps())
        .containsExactly(new Gap(31, 33), new Gap(61, 61));
  }

  @Test
  void aPeerThatNamesALowerHeightAndNeverServesItHoldsUpNoOrdinaryValidator() {
    retention = Retention.STANDARD;
    List.of(0, 1, 2).forEach(member -> join(member, records.all.subList(90, 100)));
    links.attach(
        3,
        new FakeLoop(world),
        (peer, frame) -> {
          long top = ((Message.HistoryRequest) Decoder.whole(frame, Message::decode)).top();
          Bytes lead = new Denial(Lack.SETTLED, top - 1).toBytes();
          links.networkOf(3).send(peer, new Message.HistorySlice(top, 0, 0, lead).toFrame());
        });

    runUntilDone(3);
  }

  @Test
  void aLeaverThatHasServedAnArchiveIsWaitedForAfterARestart() {
    joinAll(records, 90, 90);
    inherit((wanted, _) -> highest(1, wanted, records.all));
    runSeconds(3);
    restartMemberZero();
    inherit((_, _) -> Optional.empty());
    runSeconds(700);
    assertThat(backfills.getFirst().isDone()).isFalse();

    inherit((wanted, _) -> highest(100, wanted, records.all));
    runSeconds(2);
    assertThat(histories.getFirst().span().low()).isZero();
    assertThat(disks.getFirst().names()).noneMatch(name -> name.startsWith("awaits"));
  }

  @Test
  void oneThatLeftLongAgoIsAskedByAnArchiveUntilTheGapIsGivenUp() {
    isLeaverRecent = false;
    joinAll(records, 90, 90);
    inherit((wanted, _) -> highest(100, wanted, records.all.subList(40, 100)));
    runUntilDone(5);
    assertThat(histories.getFirst().span().low()).isEqualTo(40);

    restartMemberZero();
    inherit(
        (_, _) -> {
          assertThat(backfills.getFirst().isDone()).isTrue();
          return Optional.empty();
        });
    runUntilDone(3);
  }

  @Test
  void aNamedSourceIsWaitedForUntilItAnswers() {
    isLeaverNamed = true;
    joinAll(records, 90, 90);
    inherit((_, _) -> Optional.empty());
    runSeconds(700);
    assertThat(backfills.getFirst().isDone()).isFalse();

    inherit((_, _) -> Optional.of(List.of()));
    runUntilDone(3);
  }

  @Test
  void aLeaverWhoseHandshakeFailsIsWaitedForUntilTheOperatorForgoesTheGap() {
    leaverFailsHandshake = true;
    joinAll(records, 90, 90);
    inherit((_, _) -> Optional.empty());
    runSeconds(700);
    assertThat(backfills.getFirst().isDone()).isFalse();

    leaverFailsHandshake = false;
    runSeconds(60);
    assertThat(backfills.getFirst().isDone()).as("while it restarts").isFalse();

    leaverFailsHandshake = true;
    disks.getFirst().open("forgone-0-89").close();
    restartMemberZero();
    inherit((_, _) -> Optional.empty());
    runUntilDone(3);
  }

  @Test
  void oneThatHasGivenUpAndIsThenMadeAnArchiveWaitsForLeaversOnce() {
    retention = Retention.STANDARD;
    joinAll(records, 90, 90);
    runUntilDone(3);
    world.runFor(3_600_000_000L);
    retention = Retention.ARCHIVE;
    restartMemberZero();
    inherit((_, _) -> Optional.empty());
    runSeconds(590);
    assertThat(backfills.getFirst().isDone()).isFalse();
    runUntilDone(20);

    restartMemberZero();
    inherit((_, _) -> Optional.empty());
    runUntilDone(3);
  }

  @Test
  void whatLiesUnderAHeightThatNoOneHasIsStillFetched() {
    retention = Retention.STANDARD;
    join(0, records.all.subList(90, 100));
    List.of(1, 2, 3).forEach(member -> join(member, without(records.all, 60, 61)));
    runSeconds(600);
    assertThat(histories.getFirst().coverage().low()).isZero();
  }

  @Test
  void aHeightThatIsPrunedAsSoonAsItIsFetchedIsNotFetchedAgain() {
    Effects large =
        new Effects(List.of("x".repeat(3 << 20)), List.of(), List.of(), List.of(), List.of());
    records.add(List.of(Records.receipt(Records.id(100, 0), Receipt.Status.EXECUTED, 100, large)));
    // These fill a volume, which can stay when the large one goes.
    Effects volume =
        new Effects(List.of("x".repeat(200 << 10)), List.of(), List.of(), List.of(), List.of());
    records.add(List.of(Records.receipt(Records.id(101, 0), Receipt.Status.EXECUTED, 101, volume)));
    IntStream.range(0, 20).forEach(_ -> records.add(List.of()));
    retention = new Retention(1, 1 << 20);
    join(0, records.all.subList(101, 122));
    retention = Retention.ARCHIVE;
    List.of(1, 2, 3).forEach(member -> join(member, records.all));
    runSeconds(10);
    assertThat(backfills.getFirst().isDone()).isTrue();
  }

  @Test
  void aBatchWithNoKnownTopIsBelievedOnlyFromItsFirstCertificateDown() {
    Encoder out = new Encoder();
    records.all.subList(0, 9).reversed().forEach(record -> record.encode(out));
    assertThat(check(out.toArray(), null).orElseThrow())
        .extracting(CutRecord::height)
        .containsExactly(6L, 5L, 4L, 3L, 2L, 1L, 0L);

    byte[] forged =
        records.all.get(7).withVotes(records.all.get(6).votes()).encode(new Encoder()).toArray();
    assertThat(check(forged, null)).isEmpty();
  }

  @Test
  void onlySomeCertificatesAreKeptAndEachOfThoseIsChecked() {
    assertThat(check(records.all.reversed()).orElseThrow())
        .filteredOn(record -> record.votes() != null)
        .extracting(CutRecord::height)
        .containsExactly(99L, 66L, 33L);

    CutRecord top = records.all.getLast();
    Votes other = records.all.get(96).votes();
    assertThat(check(List.of(top.withVotes(other)))).isEmpty();
    Votes forged = new Votes(top.votes().ballot(), other.voters(), other.signature());
    assertThat(check(List.of(top.withVotes(forged)))).isEmpty();
  }

  @Test
  void aServerCannotHideAReceiptOrSkipAHeight() {
    CutRecord top = records.all.getLast();
    Checkpoint at = top.checkpoint();

    assertThat(
            check(List.of(new CutRecord(at, top.previous(), top.receipts().subList(0, 3), null))))
        .isEmpty();
    assertThat(check(List.of(new CutRecord(at, at, List.of(), null)))).isEmpty();
    assertThat(check(List.of(top, records.all.get(97)))).isEmpty();
  }

  @Test
  void aPeerThatTricklesTrueRecordsGetsOnlyItsShareOfTheTime() {
    Records many = Records.upTo(20_000);
    joinAll(many, 20_000, 0);
    trickle(3, many);

    runSeconds(5);

    assertThat(backfills.getFirst().isDone()).isTrue();
  }

  @Test
  void aLiarThatDripsAnEndlessBatchGivesWayToTheOthers() {
    joinAll(records, 99, 0);
    dripFrom(1);

    runSeconds(3);
    assertThat(backfills.getFirst().isDone()).as("the liar is asked first").isFalse();
    runUntilDone(4);
  }

  @Test
  void soDoesOneThatIsAskedLastBecauseTheOthersWereSilent() {
    joinAll(records, 99, 0);
    dripFrom(3);
    links.setConditions((from, _, _) -> from % 3 == 0 ? 1_000 : FakeLinks.LinkConditions.LOST);
    runSeconds(5);
    links.setConditions((_, _, _) -> 1_000);

    runUntilDone(20);
    assertThat(histories.getFirst().coverage().isWhole()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/liar-plays-the-slow-holder.md",
      withExceptions = AssertionError.class)
  void norIsOneWaitedForWhenAllTheOthersHaveDenied() {
    joinAll(records, 40, 40);
    dripFrom(3);

    runUntilDone(60);
  }

  @Test
  void oneThatDripsTrueRecordsGivesWayToo() {
    joinAll(records, 99, 0);
    dripTruthFrom(3);
    links.setConditions((from, _, _) -> from % 3 == 0 ? 1_000 : FakeLinks.LinkConditions.LOST);
    runSeconds(10);
    links.setConditions((_, _, _) -> 1_000);

    runUntilDone(20);
    assertThat(histories.getFirst().coverage().isWhole()).isTrue();
  }

  /** No format could tell it from an honest peer, and whoever stopped waiting would lose these. */
  @Test
  void butIsWaitedForIfNoOneElseHasThem() {
    joinAll(records, 40, 40);
    dripTruthFrom(3);

    runSeconds(60);
    assertThat(backfills.getFirst().isDone()).isFalse();
    runUntilDone(60);
    assertThat(histories.getFirst().coverage().isWhole()).isTrue();
  }

  private void dripTruthFrom(int liar) {
    drip(
        liar,
        asked -> {
          byte[] one = Encoder.bytesOf(records.all.get((int) asked.top())::encode);
          return new Message.HistorySlice(asked.top(), 0, one.length, Bytes.wrap(one));
        });
  }

  private void dripFrom(int liar) {
    Bytes junk = Bytes.wrap(new byte[HistoryServer.SLICE_BYTES_MAX]);
    drip(
        liar,
        asked ->
            new Message.HistorySlice(asked.top(), asked.offset(), Backfill.BATCH_BYTES_MAX, junk));
  }

  private void drip(int liar, Function<Message.HistoryRequest, Message> answer) {
    FakeLoop loop = new FakeLoop(world);
    links.attach(
        liar,
        loop,
        (peer, frame) -> {
          Message slice =
              answer.apply((Message.HistoryRequest) Decoder.whole(frame, Message::decode));
          loop.after(1_900_000, () -> links.networkOf(liar).send(peer, slice.toFrame()));
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"SETTLED", "SEEKING"})
  void aLargeRecordStillComesFromASlowSoleHolderThatHasGivenWay(Lack theirs) {
    retention = Retention.STANDARD;
    lack = theirs;
    Effects huge =
        new Effects(List.of("x".repeat(12 << 20)), List.of(), List.of(), List.of(), List.of());
    records.add(List.of(Records.receipt(Records.id(100, 0), Receipt.Status.EXECUTED, 100, huge)));
    records.add(List.of());
    records.add(List.of());
    for (int member = 0; member < 4; member++) {
      join(member, records.all.subList(member == 1 ? 0 : 101, 103));
    }
    links.setConditions((from, _, _) -> from == 1 ? 1_500_000 : 1_000);
    runUntilDone(60);

    assertThat(histories.getFirst().coverage().isWhole()).isTrue();
  }

  @Test
  void aLongGapTakesFewerRoundTripsThanAQuarterOfItsBatches() {
    int batches = 60;
    int top = batches * HistoryServer.BATCH_RECORDS_MAX;
    joinAll(Records.upTo(top), top, 0);
    links.setConditions((_, _, _) -> 100_000);

    runSeconds(batches / 4 / 5);

    assertThat(histories.getFirst().coverage().isWhole()).isTrue();
  }

  /** Each is as large as 700 receipts, and the network makes 14 of those a second. */
  @Test
  void heightsOfAFullLoadComeFromAfarFourTimesAsFastAsTheyAreMadeAndOnlyOnce() {
    int heights = 168;
    int bytesEach = 280 << 10;
    Effects large =
        new Effects(List.of("x".repeat(bytesEach)), List.of(), List.of(), List.of(), List.of());
    for (int height = 100; height < 100 + heights; height++) {
      Hash id = Records.id(height, 0);
      records.add(List.of(Records.receipt(id, Receipt.Status.EXECUTED, height, large)));
    }
    joinAll(records, 99 + heights, 0);
    long[] sentBytes = {0};
    links.setConditions(
        (_, _, frame) -> {
          sentBytes[0] += frame.length;
          return 50_000;
        });
    loops.getFirst().setJobMicros(_ -> 10_000);

    runUntilDone(heights / 14 / 4);
    assertThat(histories.getFirst().coverage().isWhole()).isTrue();
    assertThat(sentBytes[0]).isLessThan(11L * heights * bytesEach / 10);
  }

  /** A leap waits for them, though one that far behind fetches no other receipts. */
  @Test
  void manyThatAreOwedTakeFewRoundTripsToo() {
    int top = 60 * HistoryServer.BATCH_RECORDS_MAX;
    joinAll(Records.upTo(top), top, 0);
    links.setConditions((_, _, _) -> 100_000);

    for (int tick = 0; tick < 30; tick++) {
      world.runFor(100_000);
      backfills.getFirst().setOwed(Optional.of(new Gap(1, top - 1)), top);
      backfills.getFirst().tick(/* mayAsk= */ false);
    }

    assertThat(histories.getFirst().span().low()).isLessThanOrEqualTo(1);
  }

  @Test
  void aFalseBatchBelowATrueOneIsLeftOutWithAllBelowIt() {
    List<Bytes> thirds = new ArrayList<>();
    for (int top = 89; top > 0; top -= 30) {
      Encoder out = new Encoder();
      records.all.subList(top - 29, top + 1).reversed().forEach(record -> record.encode(out));
      thirds.add(Bytes.wrap(out.toArray()));
    }
    Hash top = records.all.get(89).checkpoint().hash();
    CheckedBatch first =
        CheckedBatch.of(thirds.getFirst().array(), 89, top, Records.COMMITTEE).orElseThrow();
    assertThat(first.with(thirds.subList(1, 3), Records.COMMITTEE).records()).hasSize(90);

    thirds.get(1).array()[40] ^= 1;
    assertThat(first.with(thirds.subList(1, 3), Records.COMMITTEE).records()).hasSize(30);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10})
  void aGapIsFilledOverTheSlowestLinks(int journeySeconds) {
    joinAll(Records.upTo(5_000), 5_000, 0);
    links.setConditions((_, _, _) -> journeySeconds * 1_000_000L);

    runSeconds(40 * journeySeconds);

    assertThat(histories.getFirst().coverage().isWhole()).isTrue();
  }

  /** A late answer may meet a later request by luck, so many delays are tried. */
  @ParameterizedTest
  @ValueSource(ints = {1_400, 3_300, 5_000, 10_000})
  void aGapIsFilledFromASlowSoleHolderWhileOthersDenyInTime(int journeyMs) {
    lack = Lack.SEEKING;
    List.of(0, 1, 2).forEach(member -> join(member, records.all.subList(90, 100)));
    join(3, records.all);
    links.setConditions((from, to, _) -> from == 3 || to == 3 ? journeyMs * 1_000L : 400_000);

    runSeconds(90);

    assertThat(histories.getFirst().coverage().isWhole()).isTrue();
  }

  @Test
  void peersThatWereOnceSilentAreAskedAgainWhileAnotherTrickles() {
    joinAll(records, 99, 0);
    trickle(3, records);
    links.setConditions((_, to, _) -> to == 1 || to == 2 ? FakeLinks.LinkConditions.LOST : 1_000);
    runSeconds(7);
    assertThat(backfills.getFirst().isDone()).isFalse();

    links.setConditions((_, _, _) -> 1_000);
    runSeconds(10);

    assertThat(backfills.getFirst().isDone()).isTrue();
  }

  @Test
  void nothingMoreIsAskedForWhileItIsPutOff() {
    joinAll(Records.upTo(2_000), 2_000, 0);
    world.runFor(5_000_000);
    backfills.getFirst().tick(true);
    backfills.getFirst().tick(false);

    world.runFor(5_000_000);
    assertThat(histories.getFirst().span().low())
        .isEqualTo(2_000 - HistoryServer.BATCH_RECORDS_MAX);

    runSeconds(1);
    assertThat(backfills.getFirst().isDone()).isTrue();
  }

  @Test
  void aCertificateThatTodaysLiarsCouldHaveMadeProvesNoUnlinkedBatch() {
    Encoder out = new Encoder();
    records.all.reversed().forEach(record -> record.encode(out));
    Hash top = records.all.getLast().checkpoint().hash();
    for (int size : List.of(9, 10)) {
      var members =
          FakeSignatures.committee(Records.COMMITTEE.domain(), size, List.of("here")).members();
      Committee grown = Records.COMMITTEE.followedBy(members, new Committee.Start(99, 0, top));

      assertThat(CheckedBatch.of(out.toArray(), 99, top, grown).orElseThrow().records())
          .hasSize(100);
      assertThat(CheckedBatch.of(out.toArray(), 99, null, grown).orElseThrow().records().isEmpty())
          .isEqualTo(size == 10);
    }
  }

  private Optional<List<CutRecord>> check(List<CutRecord> batch) {
    Encoder out = new Encoder();
    batch.forEach(record -> record.encode(out));
    return check(out.toArray(), records.all.getLast().checkpoint().hash());
  }

  private static Optional<List<CutRecord>> check(byte[] batch, Hash topHash) {
    return CheckedBatch.of(batch, 99, topHash, Records.COMMITTEE).map(CheckedBatch::records);
  }

  private static List<CutRecord> without(List<CutRecord> all, int from, int until) {
    return all.stream()
        .filter(record -> record.height() < from || record.height() >= until)
        .toList();
  }

  /** Gives member 0 a leaver, which is told the wanted heights and how long it may take. */
  private void inherit(BiFunction<Gap, Duration, Optional<List<CutRecord>>> served) {
    Leaver leaver =
        new Leaver() {
          @Override
          public String name() {
            return "old";
          }

          @Override
          public boolean isRecent() {
            return isLeaverRecent;
          }

          @Override
          public boolean isNamed() {
            return isLeaverNamed;
          }

          @Override
          public boolean failsHandshake() {
            return leaverFailsHandshake;
          }

          @Override
          public void fetch(
              Gap wanted, Duration silenceMax, Consumer<Optional<List<CutRecord>>> answer) {
            world.after(100_000, () -> answer.accept(served.apply(wanted, silenceMax)));
          }
        };
    backfills.getFirst().inheritFrom(List.of(leaver));
  }

  private static Optional<List<CutRecord>> highest(int count, Gap wanted, List<CutRecord> held) {
    List<CutRecord> run = new ArrayList<>();
    for (CutRecord record : held.reversed()) {
      boolean isNext =
          run.isEmpty()
              ? record.height() <= wanted.toHeight()
              : record.height() == run.getLast().height() - 1;
      if (isNext && record.height() >= wanted.fromHeight() && run.size() < count) {
        run.add(record);
      }
    }
    return Optional.of(run);
  }

  private Coverage afterAPowerCut() {
    loops.forEach(FakeLoop::kill);
    disks.getFirst().losePower(world.random());
    join(0, disks.getFirst(), History::open);
    world.runFor(1_000_000);
    return histories.getLast().coverage();
  }

  private void restartMemberZero() {
    histories.getFirst().sync(() -> {});
    world.runFor(1_000_000);
    loops.getFirst().kill();
    join(0, disks.getFirst(), History::open);
    Stream.of(loops, disks, histories, backfills)
        .forEach(all -> Collections.swap(all, 0, all.size() - 1));
  }

  private void fill(int ownLow, int peersLow) {
    joinAll(records, ownLow, peersLow);
    runSeconds(5);
    assertThat(backfills.getFirst().isDone()).isTrue();
  }

  private void runSeconds(int seconds) {
    IntStream.range(0, 10 * seconds).forEach(_ -> tick());
  }

  private void runUntilDone(int secondsMax) {
    for (int ticks = 0; ticks < 10 * secondsMax && !backfills.getFirst().isDone(); ticks++) {
      tick();
    }
    assertThat(backfills.getFirst().isDone()).isTrue();
  }

  private void tick() {
    world.runFor(100_000);
    histories.getFirst().tick(true);
    backfills.getFirst().tick(true);
  }

  /** Has a member answer each request with one record, just before the request would time out. */
  private void trickle(int member, Records held) {
    FakeLoop loop = new FakeLoop(world);
    links.attach(
        member,
        loop,
        (peer, frame) -> {
          long top = ((Message.HistoryRequest) Decoder.whole(frame, Message::decode)).top();
          Encoder out = new Encoder();
          held.all.get((int) top).encode(out);
          Message slice = new Message.HistorySlice(top, 0, out.size(), Bytes.wrap(out.toArray()));
          loop.after(1_900_000, () -> links.networkOf(member).send(peer, slice.toFrame()));
        });
  }

  /** Member 0 starts from one height, and the others from another. */
  private void joinAll(Records held, int ownLow, int peersLow) {
    for (int member = 0; member < 4; member++) {
      join(member, held.all.subList(member == 0 ? ownLow : peersLow, held.all.size()));
    }
  }

  private void join(int member, List<CutRecord> held) {
    join(member, new MemoryDisk(), history -> history.extend(held));
  }

  private void join(int member, MemoryDisk disk, Consumer<History> start) {
    FakeLoop loop = new FakeLoop(world);
    loops.add(loop);
    disks.add(disk);
    Host host = new Host(loop, links.networkOf(member), disks.getLast(), world.random());
    Peers peers = new Peers(host, Records.COMMITTEE, member);
    History history = new History(host, retention);
    HistoryServer server = new HistoryServer(history, peers, _ -> lack, () -> 0);
    Backfill backfill = new Backfill(host, history, peers, new Metrics());
    start.accept(history);
    histories.add(history);
    backfills.add(backfill);
    links.attach(
        member,
        loop,
        (peer, frame) -> {
          switch (Decoder.whole(frame, Message::decode)) {
            case Message.HistoryRequest request -> server.onRequest(peer, request);
            case Message.HistorySlice slice -> backfill.onSlice(peer, slice);
            case Message other -> throw new AssertionError(other);
          }
        });
  }
}

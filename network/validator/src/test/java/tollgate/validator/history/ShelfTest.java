package tollgate.validator.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.Recent;
import tollgate.host.Disk;
import tollgate.host.fake.MemoryDisk;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Effects;
import tollgate.protocol.Receipt;
import tollgate.protocol.Topics;
import tollgate.protocol.Window;
import tollgate.validator.Trail;
import tollgate.validator.files.FramedFile;

class ShelfTest {
  private static final int TOP = 300;

  /** Keeps all of these records, in volumes of about fifty. */
  private static final Retention ROOMY = new Retention(400_000, 8 * 32_000);

  private final List<CutRecord> all = Records.upTo(TOP).all;
  private final MemoryDisk disk = new MemoryDisk();

  @Test
  void everyReceiptIsProvedAfterReopeningWhicheverWayTheVolumesGrew() {
    Shelf shelf = open(disk, ROOMY);
    all.subList(0, 70).forEach(shelf::add);
    for (int i = 0; i <= 100; i++) {
      shelf.add(all.get(200 + i));
      shelf.add(all.get(199 - i));
    }
    assertThat(shelf.coverage().newest().low()).isEqualTo(99);
    all.reversed().forEach(shelf::add);

    Lookups lookups = new Lookups(open(disk, ROOMY));
    assertThat(lookups.cuts(0, TOP + 9)).isEqualTo(all);
    for (CutRecord record : all) {
      for (Receipt receipt : record.receipts()) {
        assertThat(lookups.receiptsOf(receipt.id()))
            .singleElement()
            .matches(proof -> proof.receipt().equals(receipt) && proof.isValid(Records.COMMITTEE));
      }
    }
    assertThat(lookups.receiptsOf(Hash.ZERO)).isEmpty();
  }

  @Test
  void compressedHeightsAreSmallerAndReadBackBesidePlainOnes() {
    Shelf shelf = open(disk, ROOMY);
    all.subList(0, 100).forEach(shelf::add);
    shelf.compress();
    all.forEach(shelf::add);

    assertThat(shelf.sizeOf(274)).isLessThan(shelf.sizeOf(94) - 100);
    assertThat(new Lookups(open(disk, ROOMY)).cuts(0, TOP + 9)).isEqualTo(all);
  }

  @ParameterizedTest
  @EnumSource
  void pagesAddUpToAllThatConcernsAPurse(Order order) {
    Lookups lookups = new Lookups(filled(disk, ROOMY));
    Hash purse = Records.purse(3);
    List<Receipt> paged = new ArrayList<>();
    for (Cursor next = order == Order.OLDEST_FIRST ? Cursor.START : Cursor.END; next != null; ) {
      Page page = lookups.about(Subject.topic(purse), next, order, 7);
      page.items().forEach(item -> paged.add(item.receipt().receipt()));
      next = page.next();
    }

    List<Receipt> expected =
        all.stream()
            .flatMap(record -> record.receipts().stream())
            .filter(receipt -> Topics.of(receipt).contains(purse))
            .toList();
    assertThat(paged).hasSizeGreaterThan(50).isEqualTo(order.arrange(expected));
  }

  @ParameterizedTest
  @EnumSource
  void whatLiesUnderAGapIsServedAndNoPageCrossesItInSilence(Order order) {
    Shelf shelf = open(disk, ROOMY);
    all.subList(0, 100).forEach(shelf::add);
    all.subList(200, TOP + 1).forEach(shelf::add);
    Lookups lookups = new Lookups(open(disk, ROOMY));
    Gap gap = new Gap(100, 199);

    assertThat(lookups.coverage().gaps()).containsExactly(gap);
    assertThat(heights(lookups.receiptsOf(Records.id(7, 1)))).containsExactly(7L);
    assertThat(lookups.cuts(0, TOP)).isEqualTo(all.subList(0, 100));
    Subject purse = Subject.topic(Records.purse(3));
    Page first =
        lookups.about(purse, order == Order.OLDEST_FIRST ? Cursor.START : Cursor.END, order, 999);
    assertThat(first.items())
        .isNotEmpty()
        .allMatch(item -> (item.cursor().height() < 100) == (order == Order.OLDEST_FIRST));
    assertThat(lookups.about(purse, first.next(), order, 999).lacking()).isEqualTo(gap);
  }

  @Test
  void aCursorWithinTheGenesisSkipsNothingThatIsPruned() {
    Shelf shelf = open(disk, ROOMY);
    all.subList(200, TOP + 1).forEach(shelf::add);
    Subject purse = Subject.topic(Records.purse(3));
    Page page = new Lookups(shelf).about(purse, new Cursor(0, 1), Order.OLDEST_FIRST, 9);
    assertThat(page.lacking()).isEqualTo(new Gap(0, 199));
  }

  @ParameterizedTest
  @EnumSource
  void heightsWhoseCertificateLiesInAGapArePartOfIt(Order order) {
    Shelf shelf = open(disk, ROOMY);
    all.subList(0, 102).forEach(shelf::add);
    all.subList(200, TOP + 1).forEach(shelf::add);
    Lookups lookups = new Lookups(shelf);
    Subject stranded = Subject.deployment(Records.id(101, 0));
    Cursor from = order == Order.OLDEST_FIRST ? Cursor.START : Cursor.END;

    Page first = lookups.about(stranded, from, order, 9);
    assertThat(first.items()).isEmpty();
    assertThat(lookups.about(stranded, first.next(), order, 9).lacking())
        .isEqualTo(new Gap(100, 199));
    assertThat(lookups.cuts(0, TOP)).isEqualTo(all.subList(0, 100));
  }

  @Test
  void aLoneLostHeightTakesNoneBelowWithItsCertificate() {
    Shelf shelf = open(disk, ROOMY);
    CutRecord lost =
        all.stream().skip(100).filter(it -> it.votes() != null).findFirst().orElseThrow();
    all.stream().filter(it -> !it.equals(lost)).forEach(shelf::add);
    Lookups lookups = new Lookups(shelf);

    assertThat(lookups.cuts(0, TOP)).hasSize((int) lost.height());
    assertThat(lookups.checkpoint(lost.height() - 1).orElseThrow().isValid(Records.COMMITTEE))
        .isTrue();
  }

  @Test
  void aVolumeReadsItsDirectoryAgainOnceTheCacheHasDroppedIt() {
    filled(disk, ROOMY);
    Recent<Long, int[]> onlyOne = new Recent<>(1);
    Volume first = Volume.openSealed(disk, 0, onlyOne);
    Volume.openSealed(disk, 1, onlyOne);
    assertThat(onlyOne.get(0L)).isNull();

    assertThat(first.read(7, true)).isEqualTo(all.get(7));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/archive-heap-grows-with-age.md",
      withExceptions = AssertionError.class)
  void nothingOfAVolumeThatIsLongUnusedStaysInTheHeap() {
    Shelf shelf = withManyVolumes();
    var oldest = new WeakReference<>(shelf.volumes().getFirst());

    System.gc();

    assertThat(oldest.get()).isNull();
    assertThat(shelf.holds(0)).isTrue();
  }

  @Test
  void aShelfKeepsOnlyTheDirectoriesThatItLastUsed() {
    Shelf shelf = withManyVolumes();
    for (long serial : List.of(0L, 2_000L)) {
      String name = Volume.NAMES.of(serial);
      disk.corrupt(name, (int) disk.open(name).size() - 20);
    }

    assertThat(shelf.read(2_000, true).height()).isEqualTo(2_000);
    assertThatThrownBy(() -> shelf.read(0, true)).isInstanceOf(MalformedException.class);
    assertThat(shelf.read(0, true)).isEqualTo(all.getFirst());
  }

  /** Each has one height. */
  private Shelf withManyVolumes() {
    Shelf shelf = open(disk, new Retention(Long.MAX_VALUE, 8));
    Records.upTo(2_100).all.forEach(shelf::add);
    return shelf;
  }

  @Test
  void anIdShowsItsLatestProgressAndThenItsAnswerWithItsNewestFollowUps() {
    Records records = new Records();
    Shelf shelf = open(disk, ROOMY);
    Lookups lookups = new Lookups(shelf);
    Hash id = Hash.ofText("a long run");
    for (int height = 1; height <= 99; height++) {
      Receipt.Status status =
          height < 10
              ? Receipt.Status.RUNNING
              : height == 10 ? Receipt.Status.EXECUTED : Receipt.Status.FOLLOW_UP;
      records.add(List.of(Records.receipt(id, status, height, Effects.NONE)));
    }

    records.all.subList(0, 10).forEach(shelf::add);
    assertThat(heights(lookups.receiptsOf(id))).containsExactly(9L);
    records.all.forEach(shelf::add);
    assertThat(heights(lookups.receiptsOf(id)))
        .hasSize(1 + Lookups.FOLLOW_UPS_MAX)
        .startsWith(10L)
        .endsWith(98L, 99L);
    assertThat(Lookups.isFull(lookups.receiptsOf(id))).isTrue();
  }

  @Test
  void aLookUpReadsNoFollowUpsThatItDoesNotShow() {
    Records records = new Records();
    Hash id = Hash.ofText("a timer that sets itself");
    for (int height = 1; height <= 999; height++) {
      var status = height == 1 ? Receipt.Status.EXECUTED : Receipt.Status.FOLLOW_UP;
      records.add(List.of(Records.receipt(id, status, height, Effects.NONE)));
    }
    Shelf shelf = open(disk, new Retention(3_600_000, 400_000));
    records.all.forEach(shelf::add);

    var found = new Lookups(shelf).within(100L * shelf.sizeOf(999), it -> it.receiptsOf(id));
    assertThat(found).isPresent();
    assertThat(heights(found.get())).hasSize(65).startsWith(1L, 936L).endsWith(999L);
  }

  @Test
  void followUpsWithoutTheReceiptThatTheyFollowAreNotSaidToBeAll() {
    Records records = new Records();
    Shelf shelf = open(disk, ROOMY);
    Hash id = Hash.ofText("rent");
    for (int height = 1; height <= 9; height++) {
      records.add(List.of(Records.receipt(id, Receipt.Status.FOLLOW_UP, height, Effects.NONE)));
    }
    records.all.forEach(shelf::add);

    Trail trail = new Trail(new Lookups(shelf).receiptsOf(id), false, 0, Trail.FollowUps.ALL);
    assertThat(trail.followUps()).isEqualTo(Trail.FollowUps.SOME);
  }

  @Test
  void pruningKeepsWhatFitsTheBudgetAndNeverLessThanTheTime() {
    Span byTime = filled(disk, new Retention(80_000, 40_000)).coverage().newest();
    assertThat(byTime.lengthMs()).isBetween(80_000L, 95_000L);
    assertThat(byTime.bytes()).isGreaterThan(40_000);

    Span byBytes = filled(new MemoryDisk(), new Retention(1_000, 40_000)).coverage().newest();
    assertThat(byBytes.bytes()).isBetween(30_000L, 40_000L);
    assertThat(filled(new MemoryDisk(), Retention.ARCHIVE).coverage().newest().low()).isZero();
  }

  @Test
  void noAmountOfNewerReceiptsShortensTheHour() {
    Span old = new Span(1, 9, 0, 1, Hash.ZERO, 1 << 20);
    Coverage flood = Coverage.NONE.with(new Span(1, 99, 0, 3_599_000, Hash.ZERO, 1L << 40));

    assertThat(Retention.STANDARD.mayPrune(old, flood)).isFalse();
    assertThat(Retention.STANDARD.unfinished(flood)).hasSize(1);
    assertThat(filled(disk, new Retention(1, 4_000).withoutPruning()).coverage().isWhole())
        .isTrue();
  }

  @Test
  void aScrubFindsAFlippedBitAnywhereAndLeavesAWholeShelfAlone() {
    Shelf whole = filled(disk, ROOMY);
    scrub(whole);
    assertThat(whole.losses()).isZero();

    SplittableRandom random = new SplittableRandom(1);
    for (String name : disk.names().stream().filter(it -> it.startsWith("history")).toList()) {
      int size = (int) disk.open(name).size();
      for (int offset : List.of(0, random.nextInt(size), size - 9_000, size - 20, size - 1)) {
        MemoryDisk copy = disk.copy();
        Shelf shelf = open(copy, ROOMY);
        copy.corrupt(name, Math.max(0, offset));
        scrub(shelf);
        assertThat(shelf.losses()).isOne();
      }
    }
  }

  private static void scrub(Shelf shelf) {
    Scrub scrub = new Scrub(shelf, new SplittableRandom(1));
    while (!History.attempt(scrub::step).orElse(false)) {}
  }

  @Test
  void aFullDiskPrunesNothingInsideTheHour() {
    disk.setCapacityBytes(0);
    assertThat(filled(disk, new Retention(3_600_000, 40_000)).coverage().isWhole()).isTrue();
  }

  @Test
  void aSpanCoversAWindowOnlyIfItHoldsEveryCutThatCouldHaveAcceptedIt() {
    Shelf shelf = open(disk, ROOMY);
    all.subList(10, 21).forEach(shelf::add);
    long belowMs = all.get(9).checkpoint().timeMs();
    long topMs = all.get(20).checkpoint().timeMs();

    assertThat(shelf.coverage().newest().covers(new Window(belowMs + 1, topMs - 1))).isTrue();
    assertThat(shelf.coverage().newest().covers(new Window(belowMs, topMs - 1))).isFalse();
    assertThat(shelf.coverage().newest().covers(new Window(belowMs + 1, topMs))).isFalse();
  }

  @Test
  void aPowerCutKeepsAllThatWasSyncedAndInventsNothing() {
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      MemoryDisk torn = new MemoryDisk();
      Shelf shelf = open(torn, ROOMY);
      int synced = random.nextInt(1, TOP - 60);
      all.subList(0, synced).forEach(shelf::add);
      shelf.sync();
      all.subList(synced, synced + random.nextInt(60)).forEach(shelf::add);
      torn.losePower(random);

      Shelf reopened = open(torn, ROOMY);
      List<CutRecord> kept = all.stream().filter(it -> reopened.holds(it.height())).toList();
      assertThat(kept).as("seed " + seed).containsAll(all.subList(0, synced));
      assertThat(kept).allMatch(it -> reopened.read(it.height(), true).equals(it));
      List<CutRecord> shown = new Lookups(reopened).cuts(0, TOP);
      assertThat(shown).isEqualTo(all.subList(0, shown.size()));
      assertThat(shown)
          .containsAll(all.stream().limit(synced).filter(it -> it.votes() != null).toList());
      all.forEach(reopened::add);
      assertThat(new Lookups(reopened).cuts(0, TOP + 1)).isEqualTo(all);
    }
  }

  @Test
  void noFlippedBitMakesAReceiptSeemAbsentFromASpanThatCoversIt() {
    filled(disk, ROOMY);
    String name = Volume.NAMES.of(1);
    for (int offset = 0; offset < disk.open(name).size(); offset += 397) {
      MemoryDisk damaged = disk.copy();
      damaged.corrupt(name, offset);
      Lookups lookups = new Lookups(open(damaged, ROOMY));
      for (CutRecord record : all.subList(45, 110)) {
        record.receipts().forEach(receipt -> assertFoundOrNotCovered(lookups, receipt));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFlippedBitCostsAtMostItsOwnHeight(boolean isSealed) {
    filled(disk, ROOMY).sync();
    String name =
        isSealed
            ? Volume.NAMES.of(1)
            : Volume.NAMES.of(Volume.NAMES.unsealed(disk).getFirst()) + ".open";
    int size = (int) disk.open(name).size();
    int losses = 0;
    // The first is in a frame's length, and the last of a sealed file in its directory.
    for (int offset :
        IntStream.concat(
                IntStream.of(2, size - 20), IntStream.iterate(99, it -> it < size, it -> it + 397))
            .toArray()) {
      MemoryDisk damaged = disk.copy();
      Shelf shelf = open(damaged, ROOMY);
      damaged.corrupt(name, offset);
      for (CutRecord record : all) {
        Throwable _ = catchThrowable(() -> shelf.read(record.height(), true));
      }
      Shelf reopened = open(damaged, ROOMY);
      List<CutRecord> kept = all.stream().filter(it -> reopened.holds(it.height())).toList();
      assertThat(kept).as("offset " + offset).hasSizeGreaterThanOrEqualTo(TOP);
      assertThat(kept).allMatch(it -> reopened.read(it.height(), true).equals(it));
      losses += all.size() - kept.size();
    }
    assertThat(losses).isPositive();
  }

  @Test
  void anArchiveKeepsWhatLiesBeyondDamageThatItFindsAsItOpens() {
    filled(disk, Retention.ARCHIVE).sync();
    disk.corrupt(Volume.NAMES.of(0) + ".open", 50_000);
    assertThat(open(disk, Retention.ARCHIVE).coverage().gaps())
        .singleElement()
        .matches(gap -> gap.fromHeight() == gap.toHeight());
  }

  @Test
  void aZeroedSectorThatIsFoundAtAStartCostsOnlyTheHeightsInIt() {
    all.subList(0, 61).forEach(open(disk, Retention.ARCHIVE)::add);
    String name = Volume.NAMES.of(0) + ".open";
    for (int offset = 0; offset < disk.open(name).size(); offset += 512) {
      Shelf shelf = open(withZeros(name, offset, 512), Retention.ARCHIVE);

      assertThat(all.stream().filter(it -> shelf.holds(it.height())))
          .as("offset " + offset)
          .hasSizeGreaterThanOrEqualTo(58)
          .allMatch(it -> shelf.read(it.height(), true).equals(it));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecordThatAUserHasWrittenIntoAReceiptIsNeverTaken(boolean copiesCheckpoint) {
    Records other = Records.upTo(2);
    other.add(List.of());
    CutRecord real = all.get(3);
    CutRecord forged =
        copiesCheckpoint ? real.withReceipts(List.of()) : other.all.get(3).withVotes(real.votes());
    String name = Volume.NAMES.of(0) + ".open";
    FramedFile file = new FramedFile(disk, name);
    for (CutRecord record : List.of(all.get(2), forged, all.get(4), all.get(5), all.get(6))) {
      file.append(Encoder.bytesOf(record::encodeHead));
      file.append(Encoder.bytesOf(record::encodeReceipts));
    }

    Shelf shelf = open(withZeros(name, 0, 8), Retention.ARCHIVE);

    assertThat(all.stream().filter(it -> shelf.holds(it.height()))).isEqualTo(all.subList(4, 7));
  }

  private MemoryDisk withZeros(String name, int offset, int length) {
    byte[] bytes = disk.open(name).read(0, (int) disk.open(name).size());
    Arrays.fill(bytes, offset, Math.min(bytes.length, offset + length), (byte) 0);
    MemoryDisk damaged = new MemoryDisk();
    damaged.open(name).append(bytes);
    return damaged;
  }

  /** Each run numbers its volumes from 0. Either's may be the one that is sealed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFilesOfTwoRunsThatAreLaidTogetherLoseNoHeight(boolean isOlderSealed) {
    int split = isOlderSealed ? TOP - 20 : 20;
    MemoryDisk other = new MemoryDisk();
    all.subList(0, split).forEach(open(disk, ROOMY)::add);
    all.subList(split, TOP + 1).forEach(open(other, ROOMY)::add);
    for (String name : other.names()) {
      Disk.File file = other.open(name);
      disk.open(name).append(file.read(0, (int) file.size()));
    }
    assertThat(disk.names()).contains(Volume.NAMES.of(0), Volume.NAMES.of(0) + ".open");

    Shelf shelf = open(disk, ROOMY);
    // Heights that touch no volume make it seal those that are open.
    List<CutRecord> later = Records.upTo(TOP + 9).all;
    IntStream.of(3, 6, 9).forEach(above -> shelf.add(later.get(TOP + above)));
    for (Lookups lookups : List.of(new Lookups(shelf), new Lookups(open(disk, ROOMY)))) {
      for (CutRecord record : all) {
        record.receipts().forEach(it -> assertThat(lookups.receiptsOf(it.id())).hasSize(1));
      }
      assertThat(lookups.cuts(0, TOP + 1)).isEqualTo(all);
    }
  }

  @Test
  void filesOfALaterReleaseAreRefusedAndLeftAlone() {
    disk.open("history-v2-0000000000000000");
    assertThatThrownBy(() -> open(disk, ROOMY)).hasMessageContaining("later release");
    assertThat(disk.names()).hasSize(1);
  }

  private static void assertFoundOrNotCovered(Lookups lookups, Receipt receipt) {
    List<CertifiedReceipt> found;
    try {
      found = lookups.receiptsOf(receipt.id());
    } catch (MalformedException damage) {
      found = lookups.receiptsOf(receipt.id());
    }
    assertThat(found.isEmpty()).isEqualTo(lookups.checkpoint(receipt.height()).isEmpty());
    if (found.isEmpty()) {
      assertThat(lookups.covers(new Window(receipt.timeMs() - 1, receipt.timeMs()))).isFalse();
    }
  }

  private static List<Long> heights(List<CertifiedReceipt> proofs) {
    return proofs.stream().map(proof -> proof.receipt().height()).toList();
  }

  private Shelf filled(MemoryDisk on, Retention retention) {
    Shelf shelf = open(on, retention);
    all.forEach(shelf::add);
    return shelf;
  }

  private static Shelf open(MemoryDisk on, Retention retention) {
    Shelf shelf = new Shelf(on, retention, on.sizeBytes());
    shelf.trust(Records.COMMITTEE);
    shelf.open();
    return shelf;
  }
}

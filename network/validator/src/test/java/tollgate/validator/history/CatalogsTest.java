package tollgate.validator.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.host.fake.MemoryDisk;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Receipt;

class CatalogsTest {
  /** Keeps all of these records, in volumes of about ten. */
  private static final Retention SMALL_VOLUMES = new Retention(Long.MAX_VALUE, 8 * 6_000);

  private final MemoryDisk disk = new MemoryDisk();

  @Test
  void aLookUpReadsAFewFilesHoweverManyAreKept() {
    List<CutRecord> all = Records.upTo(3_000).all;
    all.forEach(open(SMALL_VOLUMES, 1)::add);
    Shelf shelf = open(SMALL_VOLUMES, 2);

    assertThat(Volume.NAMES.sealed(disk)).hasSizeGreaterThan(256);
    assertThat(Catalog.NAMES.sealed(disk)).hasSizeLessThanOrEqualTo(3 * 4);
    assertThat(shelf.volumesWith(Hash.ofText("no such id"))).hasSizeLessThanOrEqualTo(4);
    assertFindsAll(shelf, all);
    // A purse that is in nearly every volume fills more than it is guessed to.
    Page page =
        new Lookups(shelf)
            .about(Subject.topic(Records.purse(3)), Cursor.START, Order.OLDEST_FIRST, 1000);
    assertThat(page.items())
        .map(item -> item.receipt().receipt())
        .isEqualTo(receipts(all).filter(Subject.topic(Records.purse(3))::isIn).toList());
  }

  @Test
  void noPowerCutPruningOrDamagedCatalogHidesAReceiptThatIsKept() {
    List<CutRecord> all = Records.upTo(1_500).all;
    Retention pruning = new Retention(400_000, 8 * 6_000);
    SplittableRandom random = new SplittableRandom(1);
    for (int top = 60; top <= all.size(); top += random.nextInt(90)) {
      Shelf shelf = open(pruning, top);
      all.subList((int) Math.max(0, shelf.coverage().high()), top).forEach(shelf::add);
      disk.losePower(random);
      List<Long> catalogs = Catalog.NAMES.sealed(disk);
      if (!catalogs.isEmpty() && random.nextBoolean()) {
        String name = Catalog.NAMES.of(catalogs.get(random.nextInt(catalogs.size())));
        disk.corrupt(name, random.nextInt((int) disk.open(name).size()));
      }

      Shelf reopened = open(pruning, -top);
      Span kept = reopened.coverage().newest();
      assertFindsAll(reopened, all.subList((int) kept.low(), (int) kept.high() - 2));
    }
    assertThat(Catalog.NAMES.sealed(disk)).hasSizeBetween(1, 9);
  }

  @Test
  void catalogsLevelOffWhileHistoryIsPruned() {
    Shelf shelf = open(new Retention(1_280_000, 8 * 6_000), 1);
    long[] peakBytes = new long[8];
    for (CutRecord record : Records.upTo(8 * 1_280 - 1).all) {
      shelf.add(record);
      long bytes =
          disk.names().stream()
              .filter(it -> it.startsWith("catalog"))
              .mapToLong(it -> disk.open(it).size())
              .sum();
      int turn = (int) (record.height() / 1_280);
      peakBytes[turn] = Math.max(peakBytes[turn], bytes);
    }
    assertThat(LongStream.of(peakBytes)).allMatch(it -> it < 2 * peakBytes[0]);
    assertThat(peakBytes[7]).isLessThan(peakBytes[2] * 101 / 100);
  }

  private static void assertFindsAll(Shelf shelf, List<CutRecord> records) {
    Lookups lookups = new Lookups(shelf);
    receipts(records)
        .forEach(
            receipt ->
                assertThat(lookups.receiptsOf(receipt.id()))
                    .map(CertifiedReceipt::receipt)
                    .containsExactly(receipt));
  }

  private static Stream<Receipt> receipts(List<CutRecord> records) {
    return records.stream().flatMap(record -> record.receipts().stream());
  }

  private Shelf open(Retention retention, long salt) {
    Shelf shelf = new Shelf(disk, retention, salt);
    shelf.open();
    return shelf;
  }
}

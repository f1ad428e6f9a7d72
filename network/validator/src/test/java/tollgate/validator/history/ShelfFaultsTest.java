package tollgate.validator.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import tollgate.host.Disk;
import tollgate.protocol.Receipt;
import tollgate.validator.files.StoreFaults;

class ShelfFaultsTest extends StoreFaults {
  /** Keeps everything, in volumes of about 25 heights. */
  private static final Retention SMALL_VOLUMES = new Retention(Long.MAX_VALUE, 8 * 16_000);

  private final List<CutRecord> all = Records.upTo(TOP).all;

  @Override
  protected int heightsInASector() {
    return 3;
  }

  @Override
  protected Store open(Disk disk) {
    Shelf shelf = new Shelf(disk, SMALL_VOLUMES, disk.sizeBytes());
    shelf.trust(Records.COMMITTEE);
    shelf.open();
    return new Store() {
      @Override
      public void add(int fromHeight, int toHeight) {
        List<CutRecord> records = all.subList(fromHeight, toHeight + 1);
        (toHeight < shelf.coverage().high() ? records.reversed() : records).forEach(shelf::add);
      }

      @Override
      public void sync() {
        shelf.sync();
      }

      @Override
      public BitSet heights() {
        Scrub scrub = new Scrub(shelf, new SplittableRandom(1));
        while (!History.attempt(scrub::step).orElse(false)) {}
        BitSet claimed = new BitSet();
        shelf.coverage().spans().forEach(it -> claimed.set((int) it.low(), (int) it.high() + 1));
        claimed.stream().forEach(height -> assertHas(shelf, all.get(height)));
        return claimed;
      }
    };
  }

  private static void assertHas(Shelf shelf, CutRecord record) {
    assertThat(shelf.read(record.height(), true)).isEqualTo(record);
    for (Receipt receipt : record.receipts()) {
      assertThat(shelf.volumesWith(receipt.id()))
          .anyMatch(
              it ->
                  it.placesOf(receipt.id()).stream()
                      .anyMatch(at -> at.height() == record.height()));
    }
  }
}

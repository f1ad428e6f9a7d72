package tollgate.validator.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.host.fake.MemoryDisk;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Effects;
import tollgate.protocol.Receipt;
import tollgate.protocol.Topics;

/** Cuts of rules 8 are stored in groups, beside older ones, and read back just the same. */
class GroupsTest {
  private static final int TOP = 60;
  private static final int SWITCH = 25;
  private static final List<Integer> SIZES = List.of(0, 1, 16, 17, 31, 32, 33, 100, 257);

  /** Keeps all, in volumes of a few heights. */
  private static final Retention ROOMY = new Retention(400_000, 8 * 100_000);

  private final List<CutRecord> all = history();
  private final MemoryDisk disk = new MemoryDisk();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachReceiptHasThePathOfTheWholeTreeAfterReopening(boolean packs) {
    fill(packs);
    Lookups lookups = new Lookups(open());

    for (CutRecord record : all) {
      assertThat(lookups.cuts(record.height(), 1)).containsExactly(record);
      for (int i = 0; i < record.receipts().size(); i++) {
        CertifiedReceipt found = lookups.receiptsOf(Records.id(record.height(), i)).getFirst();
        assertThat(found.receipt()).isEqualTo(record.receipts().get(i));
        assertThat(found.path()).isEqualTo(record.receiptTree().path(i));
        assertThat(found.isValid(Records.COMMITTEE)).isTrue();
      }
    }
  }

  @Test
  void aLookUpReadsOneGroupAndNotItsCut() {
    Lookups lookups = new Lookups(fill(false));
    assertThat(all.get(53).receipts()).hasSize(257);
    assertThat(lookups.within(4 << 10, it -> it.receiptsOf(Records.id(53, 200)))).isPresent();
    assertThat(lookups.within(4 << 10, it -> it.receiptsOf(Records.id(17, 200)))).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void pagesOfAnySizeAddUp(Order order) {
    Lookups lookups = new Lookups(fill(true));
    Hash purse = Records.purse(3);
    List<Receipt> expected =
        all.stream()
            .flatMap(it -> it.receipts().stream())
            .filter(it -> Topics.of(it).contains(purse))
            .toList();

    for (int limit : List.of(1, 7, 1000)) {
      List<Receipt> paged = new ArrayList<>();
      for (Cursor next = order == Order.OLDEST_FIRST ? Cursor.START : Cursor.END; next != null; ) {
        Page page = lookups.about(Subject.topic(purse), next, order, limit);
        page.items().forEach(item -> paged.add(item.receipt().receipt()));
        next = page.next();
      }
      assertThat(paged).isEqualTo(order.arrange(expected));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noDamagedByteGivesAFalseReceipt(boolean packs) {
    CutRecord record = all.get(42);
    byte[] frame = Encoder.bytesOf(out -> Groups.writeFrame(record, packs, out));
    for (int at = 0; at < frame.length; at++) {
      byte[] damaged = frame.clone();
      damaged[at] ^= (byte) (1 << at % 8);
      Groups.Frame source =
          (from, length) -> {
            if (length > damaged.length - from) {
              throw new MalformedException("past its end");
            }
            return Arrays.copyOfRange(damaged, from, from + length);
          };
      try {
        Groups groups = Groups.of(record, source).orElse(null);
        for (int i = 0; groups != null && i < record.receipts().size(); i++) {
          assertThat(groups.read(i / Groups.SIZE, source).receipt(i % Groups.SIZE))
              .isEqualTo(record.receipts().get(i));
        }
      } catch (MalformedException _) {
        // The shelf then sets the volume aside.
      }
    }
  }

  private Shelf fill(boolean packs) {
    Shelf shelf = open();
    if (packs) {
      shelf.compress();
    }
    all.subList(0, 40).forEach(shelf::add);
    all.reversed().forEach(shelf::add);
    return shelf;
  }

  private Shelf open() {
    Shelf shelf = new Shelf(disk, ROOMY, 65);
    shelf.open();
    return shelf;
  }

  private static List<CutRecord> history() {
    Records records = new Records();
    for (int height = 1; height <= TOP; height++) {
      int at = height;
      records.add(
          IntStream.range(0, SIZES.get(height % SIZES.size()))
              .mapToObj(
                  i ->
                      Records.receipt(Records.id(at, i), Receipt.Status.EXECUTED, at, Effects.NONE))
              .toList(),
          height < SWITCH ? 7 : 8);
    }
    return records.all;
  }
}

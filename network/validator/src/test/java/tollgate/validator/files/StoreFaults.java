package tollgate.validator.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tollgate.host.Disk;
import tollgate.host.fake.MemoryDisk;

/** What an archive's store of receipts and its store of cuts must both withstand. */
public abstract class StoreFaults {
  protected static final int TOP = 120;
  private static final int SECTOR_BYTES = 512;

  /** An open store of the heights from 1 to {@link #TOP}. */
  protected interface Store {
    /** As a node does: at the top, or into a gap. */
    void add(int fromHeight, int toHeight);

    void sync();

    /** Reads all that it has. Each height must be right, or be reported as lacking. */
    BitSet heights();
  }

  protected abstract Store open(Disk disk);

  /** How many heights may have bytes in one sector, or depend on those for their proof. */
  protected abstract int heightsInASector();

  enum Damage {
    ZEROS,
    NOISE,
    UNREADABLE
  }

  @ParameterizedTest
  @EnumSource
  void aBadSectorCostsOnlyItsOwnHeights(Damage damage) {
    MemoryDisk whole = new MemoryDisk();
    for (int from : List.of(1, 31, 61, 91)) {
      Store store = open(whole);
      for (int height = from; height < from + 30; height += 3) {
        store.add(height, height + 2);
        store.sync();
      }
    }
    for (String name : whole.names()) {
      for (int offset = 0; offset < contentOf(whole, name).length; offset += SECTOR_BYTES) {
        for (boolean isRunning : List.of(false, true)) {
          MemoryDisk disk = whole.copy();
          Store running = isRunning ? open(disk) : null;
          if (disk.names().contains(name)) {
            harm(disk, name, offset, damage);
          }
          BitSet left = (isRunning ? running : open(disk)).heights();

          String where = "%s at %d, running: %b".formatted(name, offset, isRunning);
          assertThat(TOP - left.cardinality()).as(where).isLessThanOrEqualTo(heightsInASector());
          disk.losePower(new SplittableRandom(offset));
          assertKeepsAndMends(disk, left, where);
        }
      }
    }
  }

  @Test
  void anyTwoBackupsLaidOverEachOtherKeepAllThatTheirFilesHave() {
    SplittableRandom random = new SplittableRandom(1);
    List<MemoryDisk> backups = new ArrayList<>(List.of(new MemoryDisk()));
    for (int life = 0; life < 16; life++) {
      MemoryDisk disk = backups.get(random.nextInt(backups.size())).copy();
      live(open(disk), random, _ -> {});
      backups.add(disk);
    }
    for (MemoryDisk under : backups) {
      for (MemoryDisk over : backups) {
        MemoryDisk both = under.copy();
        over.names().forEach(name -> write(both, name, contentOf(over, name)));
        BitSet inFiles = new BitSet();
        for (String name : both.names()) {
          MemoryDisk alone = new MemoryDisk();
          write(alone, name, contentOf(both, name));
          inFiles.or(open(alone).heights());
        }

        assertKeepsAndMends(both, inFiles, over.names() + " over " + under.names());
      }
    }
  }

  /** It may come at any call of the disk, and so during the repairs after the last one too. */
  @Test
  void noPowerCutTakesWhatWasSynced() {
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      MemoryDisk disk = new MemoryDisk();
      BitSet synced = new BitSet();
      for (int life = 0; life < 6; life++) {
        DyingDisk.run(disk, random.nextInt(40), it -> live(open(it), random, synced::or));
        disk.losePower(random);
        assertKeepsAndMends(disk.copy(), synced, "seed %d, life %d".formatted(seed, life));
        List<String> names =
            disk.names().stream().filter(it -> contentOf(disk, it).length > 0).toList();
        if (!names.isEmpty() && random.nextBoolean()) {
          String name = names.get(random.nextInt(names.size()));
          harm(disk, name, random.nextInt(contentOf(disk, name).length), Damage.NOISE);
          synced.and(open(disk.copy()).heights());
        }
      }
    }
  }

  /** Adds runs of heights that end with a certificate, and syncs after some. */
  private static void live(Store store, SplittableRandom random, Consumer<BitSet> onSynced) {
    BitSet added = store.heights();
    for (int step = random.nextInt(1, 8); step > 0; step--) {
      int from =
          Math.min(TOP, added.nextClearBit(random.nextBoolean() ? random.nextInt(1, TOP) : 1));
      int to = Math.min(TOP, (from / 3 + random.nextInt(1, 8)) * 3);
      store.add(from, to);
      added.set(from, to + 1);
      if (random.nextBoolean()) {
        store.sync();
        onSynced.accept(added);
      }
    }
  }

  private void assertKeepsAndMends(MemoryDisk disk, BitSet wanted, String where) {
    Store store = open(disk);
    BitSet lost = (BitSet) wanted.clone();
    lost.andNot(store.heights());
    assertThat(lost.stream()).as("lost, of " + where).isEmpty();

    store.add(1, TOP);
    store.sync();
    disk.losePower(new SplittableRandom(1));
    BitSet mended = open(disk).heights();
    assertThat(IntStream.rangeClosed(1, TOP)).as("mended, of " + where).allMatch(mended::get);
  }

  private static void harm(MemoryDisk disk, String name, int offset, Damage damage) {
    if (damage == Damage.UNREADABLE) {
      disk.spoil(name, offset);
      return;
    }
    byte[] bytes = contentOf(disk, name);
    byte[] sector = new byte[Math.min(SECTOR_BYTES, bytes.length - offset)];
    if (damage == Damage.NOISE) {
      new SplittableRandom(offset).nextBytes(sector);
    }
    System.arraycopy(sector, 0, bytes, offset, sector.length);
    write(disk, name, bytes);
  }

  private static byte[] contentOf(Disk disk, String name) {
    try (Disk.File file = disk.open(name)) {
      return file.read(0, (int) file.size());
    }
  }

  private static void write(Disk disk, String name, byte[] bytes) {
    try (Disk.File file = disk.open(name)) {
      file.truncate(0);
      file.append(bytes);
      file.sync();
    }
    disk.syncNames();
  }
}

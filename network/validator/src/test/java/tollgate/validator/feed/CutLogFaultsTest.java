package tollgate.validator.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.consensus.Cut;
import tollgate.consensus.WholeCut;
import tollgate.host.Disk;
import tollgate.host.fake.MemoryDisk;
import tollgate.validator.files.StoreFaults;
import tollgate.validator.history.Gap;

class CutLogFaultsTest extends StoreFaults {
  private final List<Hash> hashes = new ArrayList<>();
  private final List<byte[]> all = new ArrayList<>();

  CutLogFaultsTest() {
    Cut.Link parent = new Cut.Link(0, Hash.ZERO);
    for (int height = 0; height <= TOP; height++) {
      Hash noise = Hash.ofText("" + height);
      Cut cut =
          new Cut(new Cut.Content(height, parent, height, height, List.of(), noise, new BitSet()));
      parent = cut.link();
      hashes.add(cut.hash());
      all.add(new WholeCut(cut, List.of()).toBytes());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneBitInAVotersOpenFileCostsOnlyItsChunk(boolean isArchive) {
    CutLog log = afterOneBadBit(isArchive);

    for (int height = 11; height <= 100; height++) {
      assertThat(log.read(height, height)).containsExactly(all.get(height));
    }
  }

  @Test
  void andThatChunkIsAGapToBeFilled() {
    assertThat(afterOneBadBit(false).lacks().gaps()).containsExactly(new Gap(1, 10));
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "false, 20", "true, 1", "true, 20"})
  void oneBitInTheListOfASealedFileCostsAVoterNoCut(boolean isArchive, int bytesFromTheEnd) {
    MemoryDisk disk = new MemoryDisk();
    for (int from = 1; from < 100; from += 50) {
      CutLog run = new CutLog(disk, isArchive, _ -> false);
      for (int height = from; height < from + 50; height += 10) {
        run.append(height, all.subList(height, height + 10));
        run.sync();
      }
    }
    String name = CutFile.NAMES.of(1);
    try (Disk.File file = disk.open(name)) {
      disk.corrupt(name, (int) file.size() - bytesFromTheEnd);
    }

    for (int start = 0; start < 2; start++) {
      CutLog log = new CutLog(disk, isArchive, _ -> false);
      log.read(1, 1);
      log.survey();
      for (int height = 1; height <= 100; height++) {
        assertThat(log.read(height, height)).containsExactly(all.get(height));
      }
    }
  }

  @Test
  void cutsThatFillPartOfAGapAreDurableAtOnce() {
    MemoryDisk disk = new MemoryDisk();
    CutLog before = new CutLog(disk, /* isArchive= */ true, _ -> false);
    before.append(51, all.subList(51, 61));
    before.sync();
    before.fill(new CutFile.Chunk(1, all.subList(1, 11)));

    disk.losePower(new Random(1));

    CutLog log = new CutLog(disk, /* isArchive= */ true, _ -> false);
    log.survey();
    assertThat(log.lacks().gaps()).containsExactly(new Gap(11, 50));
  }

  private CutLog afterOneBadBit(boolean isArchive) {
    MemoryDisk disk = new MemoryDisk();
    CutLog before = new CutLog(disk, isArchive, _ -> false);
    for (int from = 1; from < 100; from += 10) {
      before.append(from, all.subList(from, from + 10));
      before.sync();
    }
    disk.corrupt(disk.names().getFirst(), 40);
    CutLog log = new CutLog(disk, isArchive, cut -> hashes.contains(cut.hash()));
    log.survey();
    return log;
  }

  @Override
  protected int heightsInASector() {
    return 12;
  }

  @Override
  protected Store open(Disk disk) {
    CutLog log = new CutLog(disk, /* isArchive= */ true, cut -> hashes.contains(cut.hash()));
    log.survey();
    return new Store() {
      @Override
      public void add(int fromHeight, int toHeight) {
        log.append(fromHeight, all.subList(fromHeight, toHeight + 1));
        log.fill(new CutFile.Chunk(fromHeight, all.subList(fromHeight, toHeight + 1)));
      }

      @Override
      public void sync() {
        log.sync();
      }

      @Override
      public BitSet heights() {
        CutScrub scrub = new CutScrub(log);
        for (int step = 0; step < 30; step++) {
          scrub.step(0);
          log.survey();
        }
        BitSet claimed = new BitSet();
        claimed.set(1, (int) log.lacks().endHeight());
        log.lacks()
            .gaps()
            .forEach(it -> claimed.clear((int) it.fromHeight(), (int) it.toHeight() + 1));
        claimed.stream()
            .forEach(
                it ->
                    assertThat(log.read(it, it))
                        .as("%d of %s", it, disk.names())
                        .containsExactly(all.get(it)));
        return claimed;
      }
    };
  }
}

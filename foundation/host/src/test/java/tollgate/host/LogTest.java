package tollgate.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.MalformedException;
import tollgate.host.fake.MemoryDisk;

final class LogTest {
  private final MemoryDisk disk = new MemoryDisk();
  private final List<String> read = new ArrayList<>();
  private boolean isDamaged;

  private Log open() {
    isDamaged = false;
    read.clear();
    return Log.open(
        disk,
        "log",
        100,
        (_, record) -> read.add(new String(record, UTF_8)),
        () -> isDamaged = true);
  }

  private List<Long> fill(Log log) {
    List<Long> positions = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      positions.add(log.append(("record " + i).getBytes(UTF_8)));
      log.sync();
    }
    return positions;
  }

  @Test
  void recordsLargerAndSmallerThanAWriteKeepTheirOrderAndPlaces() {
    List<String> written =
        IntStream.of(5, 100_000, 100_000, 131_072, 131_073, 0, 400_000, 7)
            .mapToObj(length -> "x".repeat(length))
            .toList();
    Log log = open();
    List<Long> positions = written.stream().map(it -> log.append(it.getBytes(UTF_8))).toList();
    log.sync();
    assertThat(positions).map(at -> new String(log.read(at), UTF_8)).isEqualTo(written);
    open();
    assertThat(read).isEqualTo(written);
  }

  @Test
  void aSyncDoesNotWaitForAFileToBeDeleted() {
    List<Runnable> duringDelete = new ArrayList<>();
    InvocationHandler slow =
        (_, method, arguments) -> {
          if (method.getName().equals("delete")) {
            duringDelete.forEach(Runnable::run);
          }
          return method.invoke(disk, arguments);
        };
    Disk watched =
        (Disk)
            Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, slow);
    Log log = Log.open(watched, "log", 100, (_, _) -> {}, () -> {});
    long last = fill(log).getLast();
    int files = disk.names().size();
    duringDelete.add(() -> CompletableFuture.runAsync(log::sync).orTimeout(30, SECONDS).join());
    log.dropBefore(last);
    assertThat(disk.names()).hasSizeLessThan(files);
  }

  @Test
  void aPowerCutLeavesAPrefixThatHoldsAllThatWasSynced() {
    SplittableRandom random = new SplittableRandom(1);
    Log log = open();
    List<String> written = new ArrayList<>();
    int synced = 0;
    for (int step = 0; step < 3000; step++) {
      written.add("record " + step);
      log.append(written.getLast().getBytes(UTF_8));
      switch (random.nextInt(12)) {
        case 0 -> {
          log.sync();
          synced = written.size();
        }
        case 1 -> {
          disk.losePower(random);
          log = open();
          assertThat(isDamaged).isFalse();
          assertThat(read)
              .hasSizeGreaterThanOrEqualTo(synced)
              .isEqualTo(written.subList(0, read.size()));
          written = new ArrayList<>(read);
          synced = written.size();
        }
        default -> log.flush();
      }
    }
  }

  @Test
  void damageThatAReadHasMetGoesWithTheRecordsAroundIt() {
    Log log = open();
    long first = log.append("first".getBytes(UTF_8));
    log.sync();
    disk.corrupt(disk.names().getFirst(), 1);
    assertThatThrownBy(() -> log.read(first)).isInstanceOf(MalformedException.class);
    long second = log.append("second".getBytes(UTF_8));
    log.sync();
    log.append("third".getBytes(UTF_8));
    log.sync();
    log.dropBefore(second);

    open();
    assertThat(isDamaged).isFalse();
    assertThat(read).containsExactly("second", "third");
  }

  @Test
  void aFlippedBitInSyncedDataIsDamageWhereverItLies() {
    for (int offset = 0; offset < 100; offset++) {
      disk.names().forEach(disk::delete);
      fill(open());
      disk.corrupt(disk.names().getFirst(), offset);
      open();
      assertThat(isDamaged).as("offset " + offset).isTrue();
    }
  }

  @Test
  void positionsOutliveTheDroppingOfEarlierSegments() {
    Log log = open();
    List<Long> positions = fill(log);
    log.dropBefore(positions.get(9));
    Log reopened = open();
    assertThat(read).containsExactly("record 8", "record 9", "record 10", "record 11");
    assertThat(reopened.read(positions.get(9))).asString(UTF_8).isEqualTo("record 9");
    assertThatThrownBy(() -> reopened.read(0)).isInstanceOf(MalformedException.class);
  }

  @Test
  void whatAFailedSyncLeftInTheCacheIsNotTakenForDurable() {
    Log log = open();
    log.append("synced".getBytes(UTF_8));
    log.sync();
    log.append("failed".getBytes(UTF_8));
    log.flush();
    disk.failSync(disk.names().getFirst());

    log = open();
    log.append("later".getBytes(UTF_8));
    log.sync();
    List<String> trusted = List.copyOf(read);
    disk.losePower(new SplittableRandom(1));
    open();
    assertThat(isDamaged).isFalse();
    assertThat(trusted).containsExactly("synced");
    assertThat(read).containsExactly("synced", "later");
  }

  /** The position is the checksum of a header of zeros. */
  @Test
  void reservedZerosAreNoRecordAtAnyPosition() {
    disk.open("log-v1-0000000001114675946").append(new byte[64]);
    assertThat(open().end()).isEqualTo(1_114_675_946);
    assertThat(read).isEmpty();
  }

  @Test
  void aLaterReleasesLogIsRefusedAndLeftAlone() {
    disk.open("log-v2-0").append(new byte[] {1});
    assertThatThrownBy(this::open).hasMessageContaining("later release");
    assertThat(disk.sizeBytes()).isEqualTo(1);
  }

  @Test
  void theFormatIsPinned() {
    Log log = open();
    log.append("hi".getBytes(UTF_8));
    log.sync();
    assertThat(HexFormat.of().formatHex(disk.open("log-v1-0000000000000000000").read(0, 22)))
        .isEqualTo("000000020000000000000000f59dd9c22dae80ed6869");
  }
}

package tollgate.validator.snapshot;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import tollgate.host.Disk;
import tollgate.state.store.Scratch;
import tollgate.validator.files.FileNames;

/** The ledger's scratch files. They are never synced, and no later process reads them. */
final class ScratchFiles implements Scratch {
  private static final FileNames NAMES = new FileNames("scratch", 1);

  private final Disk disk;
  private final NavigableMap<Long, Disk.File> files = new ConcurrentSkipListMap<>();

  ScratchFiles(Disk disk) {
    this.disk = disk;
  }

  void deleteLeftovers() {
    NAMES.sealed(disk).stream()
        .filter(it -> !files.containsKey(it))
        .forEach(it -> disk.delete(NAMES.of(it)));
  }

  @Override
  public long append(long file, byte[] bytes) {
    Disk.File open = files.computeIfAbsent(file, it -> disk.open(NAMES.of(it)));
    long offset = open.size();
    open.append(bytes);
    return offset;
  }

  @Override
  public byte[] read(long file, long offset, int length) {
    return Objects.requireNonNull(files.get(file)).read(offset, length);
  }

  @Override
  public void deleteBefore(long file) {
    while (files.lowerKey(file) != null) {
      var oldest = files.pollFirstEntry();
      oldest.getValue().close();
      disk.delete(NAMES.of(oldest.getKey()));
    }
  }
}

package tollgate.validator.history;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tollgate.host.Disk;
import tollgate.validator.files.FramedFile;

/** Merges sorted lists of entries into a new {@link Catalog}, a few blocks at a time. */
final class CatalogWriter {
  /** One sorted list, read a block at a time. A block may be empty. */
  static final class Source {
    private final long blocks;
    private final LongFunction<long[]> read;
    private long[] entries = {};
    private int at;
    private long nextBlock;

    Source(long blocks, LongFunction<long[]> read) {
      this.blocks = blocks;
      this.read = read;
    }

    private boolean hasNext() {
      return at < entries.length || refill();
    }

    private boolean refill() {
      while (at == entries.length && nextBlock < blocks) {
        entries = read.apply(nextBlock++);
        at = 0;
      }
      return at < entries.length;
    }

    private long peek() {
      return entries[at];
    }
  }

  private final FramedFile file;
  private final Source[] sources;
  private long blocks;

  CatalogWriter(Disk disk, long number, List<Source> sources) {
    this.file = new FramedFile(disk, Catalog.NAMES.of(number) + FramedFile.UNSEALED);
    this.sources = sources.toArray(Source[]::new);
  }

  /** Writes up to so many blocks, and says whether that was all. */
  boolean write(int blocksMax) {
    for (int i = 0; i < blocksMax; i++) {
      ByteBuffer block = ByteBuffer.allocate(Catalog.BLOCK_ENTRIES * Long.BYTES);
      for (Source next = least(); next != null && block.hasRemaining(); next = least()) {
        block.putLong(next.entries[next.at++]);
      }
      if (block.position() == 0) {
        return true;
      }
      file.append(Arrays.copyOf(block.array(), block.position()));
      blocks++;
    }
    return false;
  }

  void seal(long salt, List<Volume> volumes) {
    file.seal(Catalog.directory(salt, blocks, volumes));
  }

  void abandon() {
    file.delete();
  }

  private @Nullable Source least() {
    Source least = null;
    for (Source source : sources) {
      if (source.hasNext() && (least == null || source.peek() < least.peek())) {
        least = source;
      }
    }
    return least;
  }
}

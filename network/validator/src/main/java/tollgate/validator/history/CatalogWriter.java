package tollgate.validator.history;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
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

    /** One less than its next entry, so that {@link #ENDED} is above all. */
    private long rank() {
      return at < entries.length || refill() ? entries[at] - 1 : ENDED;
    }

    private boolean refill() {
      while (at == entries.length && nextBlock < blocks) {
        entries = read.apply(nextBlock++);
        at = 0;
      }
      return at < entries.length;
    }
  }

  private static final long ENDED = Long.MAX_VALUE;
  private static final int BLOCKS_IN_A_WRITE = 16;

  private final FramedFile file;
  private final Source[] sources;
  private final ByteBuffer merged =
      ByteBuffer.allocate(BLOCKS_IN_A_WRITE * Catalog.BLOCK_ENTRIES * Long.BYTES);
  private long blocks;

  CatalogWriter(Disk disk, long number, List<Source> sources) {
    this.file = new FramedFile(disk, Catalog.NAMES.of(number) + FramedFile.UNSEALED);
    this.sources = sources.toArray(Source[]::new);
  }

  /** Writes up to so many blocks, and says whether that was all. */
  @SuppressWarnings("ByteBufferBackingArray") // It was allocated here.
  boolean write(int blocksMax) {
    int blockBytes = Catalog.BLOCK_ENTRIES * Long.BYTES;
    for (int left = blocksMax; left > 0; left -= BLOCKS_IN_A_WRITE) {
      merged.clear().limit(Math.min(left, BLOCKS_IN_A_WRITE) * blockBytes);
      merge();
      int bytes = merged.position();
      int count = Math.ceilDiv(bytes, blockBytes);
      file.appendAll(
          count,
          (out, i) ->
              out.raw(
                  merged.array(), i * blockBytes, Math.min(blockBytes, bytes - i * blockBytes)));
      blocks += count;
      if (merged.hasRemaining()) {
        return true;
      }
    }
    return false;
  }

  void seal(long salt, List<Volume> volumes) {
    file.seal(Catalog.directory(salt, blocks, volumes));
  }

  void abandon() {
    file.delete();
  }

  /** Fills the buffer, unless the sources end first. */
  private void merge() {
    long[] ranks = Arrays.stream(sources).mapToLong(Source::rank).toArray();
    while (merged.hasRemaining()) {
      int least = 0;
      long leastRank = ranks[0];
      for (int i = 1; i < ranks.length; i++) {
        least = ranks[i] < leastRank ? i : least;
        leastRank = Math.min(leastRank, ranks[i]);
      }
      if (leastRank == ENDED) {
        return;
      }
      merged.putLong(leastRank + 1);
      sources[least].at++;
      ranks[least] = sources[least].rank();
    }
  }
}

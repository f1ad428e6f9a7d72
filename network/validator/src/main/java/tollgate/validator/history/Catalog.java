package tollgate.validator.history;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.host.Disk;
import tollgate.validator.files.FileNames;
import tollgate.validator.files.FramedFile;

/**
 * One file that says which of many volumes may have an id or a topic. It is a sorted list of
 * entries, each an index's key and a volume's serial, in blocks of one size. Keys are spread
 * evenly, so a look-up guesses its block and needs nothing in memory.
 */
final class Catalog {
  static final FileNames NAMES = new FileNames("catalog", 1);
  static final int BLOCK_ENTRIES = 512;

  private static final int SERIAL_BITS = 22;
  static final long SERIAL_MAX = (1L << SERIAL_BITS) - 1;
  private static final long BLOCK_BYTES = FramedFile.HEADER_BYTES + BLOCK_ENTRIES * Long.BYTES;

  private final Disk disk;
  private final String name;
  private final long salt;
  private final long blocks;

  /** Those that it lists and that are still kept. */
  private final Map<Long, Volume> volumes = new TreeMap<>();

  /** Opens a sealed catalog, for those of its volumes that {@code kept} finds by their serials. */
  Catalog(Disk disk, long number, LongFunction<@Nullable Volume> kept) {
    this.disk = disk;
    this.name = NAMES.of(number);
    try (FramedFile file = FramedFile.replaceable(disk, name)) {
      Decoder in = new Decoder(file.directory());
      salt = in.fixed64();
      blocks = in.nat();
      while (in.remaining() > 0) {
        Volume volume = kept.apply(in.nat());
        Span listed = Span.decode(in);
        // A damaged volume's serial may have gone to another.
        if (volume != null && volume.salt() == salt && volume.span().equals(listed)) {
          volumes.put(volume.serial(), volume);
        }
      }
    }
  }

  /** What a catalog's file is sealed with. */
  static byte[] directory(long salt, long blocks, List<Volume> volumes) {
    Encoder out = new Encoder().fixed64(salt).nat(blocks);
    volumes.forEach(volume -> volume.span().encode(out.nat(volume.serial())));
    return out.toArray();
  }

  static long entry(long key, long serial) {
    return key << SERIAL_BITS | serial;
  }

  long salt() {
    return salt;
  }

  long blocks() {
    return blocks;
  }

  /** Removing one from here forgets it. */
  Collection<Volume> volumes() {
    return volumes.values();
  }

  /** The entries of up to so many blocks, less those of forgotten volumes. */
  long[] liveEntries(long firstBlock, int blocksMax) {
    int blockCount = (int) Math.min(blocksMax, blocks - firstBlock);
    List<ByteBuffer> read;
    try (FramedFile file = FramedFile.replaceable(disk, name)) {
      read = file.readAll(firstBlock * BLOCK_BYTES, blockCount, blockCount * BLOCK_BYTES);
    }
    BitSet kept = new BitSet();
    volumes.keySet().forEach(serial -> kept.set(Math.toIntExact(serial)));
    long[] entries = new long[read.stream().mapToInt(it -> it.remaining() / Long.BYTES).sum()];
    int count = 0;
    for (ByteBuffer block : read) {
      while (block.remaining() >= Long.BYTES) {
        entries[count] = block.getLong();
        count += kept.get((int) (entries[count] & SERIAL_MAX)) ? 1 : 0;
      }
    }
    return count == entries.length ? entries : Arrays.copyOf(entries, count);
  }

  List<Volume> volumesWith(Hash topic) {
    long first = entry(Index.keyOf(Index.fingerprint(topic, salt)), 0);
    long last = first | SERIAL_MAX;
    List<Volume> found = new ArrayList<>();
    try (FramedFile file = FramedFile.replaceable(disk, name)) {
      for (long block = blockOf(file, first); block < blocks; block++) {
        for (long entry : read(file, block)) {
          if (entry > last) {
            return found;
          }
          Volume volume = entry < first ? null : volumes.get(entry & SERIAL_MAX);
          if (volume != null) {
            found.add(volume);
          }
        }
      }
    }
    return found;
  }

  void delete() {
    disk.delete(name);
  }

  /** The first block that reaches an entry, by interpolation search. */
  private long blockOf(FramedFile file, long entry) {
    long low = 0;
    long high = blocks;
    long lowEntry = 0;
    long highEntry = Long.MAX_VALUE;
    while (low < high) {
      double share = (entry - lowEntry) / (1.0 + (highEntry - lowEntry));
      long guess = Math.min(high - 1, low + (long) (share * (high - low)));
      long[] block = read(file, guess);
      if (block[block.length - 1] < entry) {
        low = guess + 1;
        lowEntry = block[block.length - 1];
      } else if (block[0] > entry) {
        high = guess;
        highEntry = block[0];
      } else {
        return guess;
      }
    }
    return low;
  }

  private static long[] read(FramedFile file, long block) {
    LongBuffer bytes = ByteBuffer.wrap(file.read(block * BLOCK_BYTES)).asLongBuffer();
    long[] entries = new long[bytes.remaining()];
    bytes.get(entries);
    return entries;
  }
}

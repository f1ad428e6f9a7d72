package tollgate.consensus;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.host.Disk;

/** A disk that never fails, and keeps no long run of zeros. So 300 at full load fit in memory. */
final class ThinDisk implements Disk {
  private static final int GAP_BYTES = 128;
  private static final byte[] ZEROS = new byte[4 << 20];

  private final Map<String, ThinFile> files = new TreeMap<>();

  private static final class ThinFile implements File {
    private final NavigableMap<Long, byte[]> appends = new TreeMap<>();
    private long size;

    @Override
    public long size() {
      return size;
    }

    @Override
    public void append(byte[] bytes, int length) {
      Encoder packed = new Encoder();
      for (int from = skipZeros(bytes, 0, length); from < length; ) {
        int to = from;
        int next = from;
        while (next < length && next - to < GAP_BYTES) {
          to = Math.min(length, next + GAP_BYTES / 2);
          next = skipZeros(bytes, to, length);
        }
        packed.nat(from + 1).bytes(Arrays.copyOfRange(bytes, from, to));
        from = next;
      }
      appends.put(size, packed.nat(0).toArray());
      size += length;
    }

    private static int skipZeros(byte[] bytes, int from, int to) {
      int zeros = Arrays.mismatch(bytes, from, to, ZEROS, 0, to - from);
      return zeros < 0 ? to : from + zeros;
    }

    @Override
    public byte[] read(long offset, int length) {
      byte[] read = new byte[length];
      for (var append : appends.subMap(appends.floorKey(offset), offset + length).entrySet()) {
        Decoder packed = new Decoder(append.getValue());
        for (long place = packed.nat(); place > 0; place = packed.nat()) {
          byte[] piece = packed.bytes(ZEROS.length);
          int at = (int) (append.getKey() + place - 1 - offset);
          int count = Math.min(length, at + piece.length) - Math.max(0, at);
          if (count > 0) {
            System.arraycopy(piece, Math.max(0, -at), read, Math.max(0, at), count);
          }
        }
      }
      return read;
    }

    @Override
    public void truncate(long newSize) {
      if (newSize < size) {
        throw new UnsupportedOperationException("nothing here is ever torn");
      }
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }

  @Override
  public List<String> names() {
    return List.copyOf(files.keySet());
  }

  @Override
  public File open(String name) {
    return files.computeIfAbsent(name, _ -> new ThinFile());
  }

  @Override
  public void rename(String from, String to) {
    files.put(to, Objects.requireNonNull(files.remove(from)));
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  @Override
  public void syncNames() {}

  @Override
  public long freeBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public long sizeBytes() {
    return files.values().stream().mapToLong(ThinFile::size).sum();
  }
}

package tollgate.load.record;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.RandomAccess;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tollgate.codec.MalformedException;

/**
 * A run's deployments in the plan's order. Their lines lie in a temporary file, and are parsed at
 * each use, so that one takes eight bytes of the heap.
 */
final class SentSpool extends AbstractList<Line.Sent> implements RandomAccess {
  static final int PARSED_TOGETHER = 8192;

  private static final ValueLayout.OfInt LENGTH =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  private final MemorySegment file;
  private final long[] offsets;

  private SentSpool(MemorySegment file, long[] offsets) {
    this.file = file;
    this.offsets = offsets;
  }

  @Override
  public int size() {
    return offsets.length;
  }

  @Override
  public Line.Sent get(int index) {
    long at = offsets[index];
    MemorySegment text = file.asSlice(at + Integer.BYTES, file.get(LENGTH, at));
    try {
      return RecordJson.READER.readValue(text.toArray(ValueLayout.JAVA_BYTE));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Parses on all cores. */
  @Override
  public Iterator<Line.Sent> iterator() {
    return IntStream.range(0, Math.ceilDiv(size(), PARSED_TOGETHER))
        .mapToObj(chunk -> parsedFrom(chunk * PARSED_TOGETHER))
        .flatMap(List::stream)
        .iterator();
  }

  private List<Line.Sent> parsedFrom(int first) {
    int end = Math.min(size(), first + PARSED_TOGETHER);
    return IntStream.range(first, end).parallel().mapToObj(this::get).toList();
  }

  /** Takes the lines in any order. */
  static final class Writer implements Closeable {
    private final FileChannel channel;
    private final DataOutputStream out;
    private final LongStream.Builder sequences = LongStream.builder();
    private final IntStream.Builder lengths = IntStream.builder();

    Writer() throws IOException {
      channel =
          FileChannel.open(
              Files.createTempFile("tollgate-", ".spool"), READ, WRITE, DELETE_ON_CLOSE);
      out =
          new DataOutputStream(
              new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 16));
    }

    void add(long sequence, String line) throws IOException {
      byte[] text = line.getBytes(StandardCharsets.UTF_8);
      out.writeInt(text.length);
      out.write(text);
      sequences.add(sequence);
      lengths.add(Integer.BYTES + text.length);
    }

    /** The result outlives this writer. */
    SentSpool finish() throws IOException {
      long[] written = sequences.build().toArray();
      long[] sorted = written.clone();
      Arrays.sort(sorted);
      for (int i = 1; i < sorted.length; i++) {
        if (sorted[i] == sorted[i - 1]) {
          throw new MalformedException(
              "deployment " + sorted[i] + " of the plan is recorded twice");
        }
      }
      long[] offsets = new long[written.length];
      var length = lengths.build().iterator();
      long end = 0;
      for (long sequence : written) {
        offsets[Arrays.binarySearch(sorted, sequence)] = end;
        end += length.nextInt();
      }
      out.flush();
      return new SentSpool(
          channel.map(FileChannel.MapMode.READ_ONLY, 0, end, Arena.ofAuto()), offsets);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}

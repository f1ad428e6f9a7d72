package tollgate.state.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * The {@link Changes} of some heights in the log, merged and in the order of their keys. They lie
 * in small frames, and a last frame lists how each begins, so one subtree's are read by themselves.
 */
final class Run {
  private static final int FRAME_BYTES = 4096;

  /** No change in it is later than this. */
  final long height;

  // By section, and then by frame.
  private final int[][] starts = new int[Section.ALL.size()][];
  private final long[][] places = new long[Section.ALL.size()][];

  private Run(ByteBuffer in, long height) {
    this.height = height;
    for (int section = 0; section < starts.length; section++) {
      int frames = in.getChar();
      starts[section] = new int[frames];
      places[section] = new long[frames];
      for (int i = 0; i < frames; i++) {
        starts[section][i] = in.getInt();
        places[section][i] = in.getLong();
      }
    }
  }

  static Run load(NodeLog log, Runs.Listed listed) {
    return new Run(Frames.read(log, listed.place(), Frames.RUN), listed.height());
  }

  /** Appends each section's changes, and returns the run's place. */
  static long write(NodeLog log, List<Changes> bySection) {
    int framesMax = bySection.stream().mapToInt(it -> 1 + it.sizeBytes() / FRAME_BYTES).sum();
    ByteBuffer index = ByteBuffer.allocate(64 + framesMax * (Integer.BYTES + Long.BYTES));
    index.put(Frames.RUN);
    for (Section section : Section.ALL) {
      Changes changes = bySection.get(section.ordinal());
      int framesAt = index.position();
      index.putChar((char) 0);
      for (int next = 0, count = changes.merge(); next < count; ) {
        index.putChar(framesAt, (char) (index.getChar(framesAt) + 1));
        index.putInt(startOf(changes.firstWordOf(next)));
        ByteBuffer frame = Frames.beginSpare().put(typeOf(section));
        int endAt = frame.position();
        frame.putChar((char) 0);
        while (next < count && frame.position() - endAt - Character.BYTES < FRAME_BYTES) {
          changes.writeTo(frame, next++);
        }
        index.putLong(Frames.append(log, frame.putChar(endAt, (char) frame.position())));
      }
    }
    return Frames.append(log, Frames.beginSpare().put(index.flip()));
  }

  int frameCount(Section section) {
    return places[section.ordinal()].length;
  }

  /** Starts reading the changes in a subtree. */
  void expect(NodeLog log, Position within) {
    Frames.expect(log, framesOf(within));
  }

  /** Shows each change in a subtree, as an array and an offset. Of one key's the last counts. */
  @SuppressWarnings("ByteBufferBackingArray") // A frame that is read begins its array.
  void forEach(NodeLog log, Position within, ObjIntConsumer<byte[]> action) {
    for (long place : framesOf(within)) {
      ByteBuffer frame = Frames.read(log, place, typeOf(within.section()));
      byte[] bytes = frame.array();
      int end = frame.getChar();
      for (int at = frame.position();
          at < end;
          at += Changes.VALUE_AT + Changes.valueBytes(bytes, at)) {
        if (within.holds(Words.get(bytes, at))) {
          action.accept(bytes, at);
        }
      }
    }
  }

  private long[] framesOf(Position within) {
    int[] all = starts[within.section().ordinal()];
    int from = Math.max(0, countBelow(all, startOf(within.prefix())) - 1);
    int to = countBelow(all, startOf(within.last()) + 1L);
    return Arrays.copyOfRange(places[within.section().ordinal()], from, to);
  }

  private static int countBelow(int[] sorted, long limit) {
    int low = 0;
    for (int high = sorted.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (sorted[middle] < limit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static int startOf(long firstWord) {
    return (int) (firstWord >>> (Integer.SIZE + 1));
  }

  private static byte typeOf(Section section) {
    return (byte) (Frames.FIRST_CHANGES + section.ordinal());
  }
}

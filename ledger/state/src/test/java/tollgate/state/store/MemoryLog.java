package tollgate.state.store;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** A log that counts its reads, and can forget or damage what it holds. */
public final class MemoryLog implements NodeLog {
  final NavigableMap<Long, byte[]> frames = new ConcurrentSkipListMap<>();
  int reads;
  boolean isCramped;
  Runnable onRead = () -> {};
  private long end;

  @Override
  public long end() {
    return end;
  }

  @Override
  public void append(byte[] bytes, int length) {
    frames.put(end, Arrays.copyOf(bytes, length));
    end += length;
  }

  @Override
  public byte[] read(long offset, int length) {
    reads++;
    onRead.run();
    byte[] frame = frames.get(offset);
    if (frame == null) {
      throw new DamagedStateException(offset);
    }
    return frame.clone();
  }

  @Override
  public boolean isCramped() {
    return isCramped;
  }

  /** Loses every frame that is not whole at an offset. Later ones take their places. */
  void tearAt(long offset) {
    frames.entrySet().removeIf(it -> it.getKey() + it.getValue().length > offset);
    end = offset;
  }

  public void forgetBelow(long offset) {
    frames.headMap(offset).clear();
  }
}

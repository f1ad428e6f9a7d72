package tollgate.state.store;

/**
 * Numbered files for what the heap has no room for, and a start works out again. One thread writes,
 * and any may read.
 */
public interface Scratch {
  /** Returns the offset that the bytes got. */
  long append(long file, byte[] bytes);

  byte[] read(long file, long offset, int length);

  void deleteBefore(long file);
}

package tollgate.state.store;

/** An endless string of bytes that only grows. One thread appends, and any may read. */
public interface NodeLog {
  /** For a store that stays in memory, and is never saved. */
  NodeLog NONE =
      new NodeLog() {
        @Override
        public long end() {
          return 0;
        }

        @Override
        public void append(byte[] bytes, int length) {
          throw new IllegalStateException("this store has no disk");
        }

        @Override
        public byte[] read(long offset, int length) {
          throw new DamagedStateException(offset);
        }
      };

  /** The offset that the next bytes get. */
  long end();

  /** Appends the start of an array, which the caller may then use again. */
  void append(byte[] bytes, int length);

  /** Throws {@link DamagedStateException} if the bytes are not there. */
  byte[] read(long offset, int length);

  /** Whether the disk is so full that a new base should wait. */
  default boolean isCramped() {
    return false;
  }

  /** Says that some bytes will soon be read, so that several reads can be under way at once. */
  default void expect(long offset, int length) {}
}

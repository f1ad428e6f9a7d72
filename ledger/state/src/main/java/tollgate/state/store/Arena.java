package tollgate.state.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;

/**
 * Small blocks of memory, cut from pages that never move. An address counts 8-byte words, and is
 * never 0. A freed block is reused for the next block of its size.
 */
final class Arena {
  static final int BLOCK_WORDS_MAX = 127;

  private static final int PAGE_SHIFT = 13;
  private static final int PAGE_WORDS = 1 << PAGE_SHIFT;
  static final int PAGE_BYTES = PAGE_WORDS * Long.BYTES;
  private static final int PAGES_MAX = Integer.MAX_VALUE >>> PAGE_SHIFT;
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  // Volatile, so that a reader of an old view never sees a half-copied directory.
  private volatile byte[][] pages = new byte[16][];
  private int pageCount;
  private int wordsUsedInPage = PAGE_WORDS;
  // Stacks, since a list threaded through the freed blocks would cost a cache miss at each end.
  private final int[][] freed = new int[BLOCK_WORDS_MAX + 1][0];
  private final int[] freedCounts = new int[BLOCK_WORDS_MAX + 1];

  static int offset(int address) {
    return (address & (PAGE_WORDS - 1)) * Long.BYTES;
  }

  /** The block's contents are whatever was there before. */
  int allocate(int words) {
    if (freedCounts[words] > 0) {
      return freed[words][--freedCounts[words]];
    }
    if (wordsUsedInPage + words > PAGE_WORDS) {
      addPage();
    }
    int address = (pageCount - 1) << PAGE_SHIFT | wordsUsedInPage;
    wordsUsedInPage += words;
    return address;
  }

  void free(int address, int words) {
    if (freedCounts[words] == freed[words].length) {
      freed[words] = Arrays.copyOf(freed[words], Math.max(16, 2 * freedCounts[words]));
    }
    freed[words][freedCounts[words]++] = address;
  }

  long sizeBytes() {
    return (long) pageCount * PAGE_BYTES;
  }

  byte[] page(int address) {
    return pages[address >>> PAGE_SHIFT];
  }

  long word(int address) {
    return (long) LONG.get(page(address), offset(address));
  }

  void setWord(int address, long value) {
    LONG.set(page(address), offset(address), value);
  }

  int intAt(int address, int index) {
    return (int) INT.get(page(address), offset(address) + index * Integer.BYTES);
  }

  void setInt(int address, int index, int value) {
    INT.set(page(address), offset(address) + index * Integer.BYTES, value);
  }

  Hash hash(int address) {
    return Hash.read(page(address), offset(address));
  }

  void setHash(int address, Hash value) {
    value.write(page(address), offset(address));
  }

  void copy(int from, int to, int words) {
    if (words > 0) {
      System.arraycopy(page(from), offset(from), page(to), offset(to), words * Long.BYTES);
    }
  }

  void clear(int address, int words) {
    Arrays.fill(page(address), offset(address), offset(address) + words * Long.BYTES, (byte) 0);
  }

  private void addPage() {
    Invariant.check(pageCount < PAGES_MAX, "the state fits in 16 GiB");
    byte[][] directory = pageCount < pages.length ? pages : Arrays.copyOf(pages, 2 * pageCount);
    directory[pageCount] = new byte[PAGE_BYTES];
    pages = directory;
    wordsUsedInPage = pageCount++ == 0 ? 1 : 0;
  }
}

package tollgate.node.genesis;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.AbstractCollection;
import java.util.Iterator;
import tollgate.codec.Decoder;
import tollgate.protocol.Amount;
import tollgate.protocol.Genesis;

/** The balances in an encoded genesis, read from its file a window at a time. */
final class StoredBalances extends AbstractCollection<Amount> {
  private static final int WINDOW_BYTES = 256 << 10;
  private static final int AMOUNT_BYTES_MAX = 64;

  private final Path file;
  private final int size;
  private final int firstOffset;

  StoredBalances(Path file) {
    this.file = file;
    Decoder in = windowAt(0);
    in.version(Genesis.VERSION, "the genesis");
    this.size = in.natUpTo(Integer.MAX_VALUE);
    this.firstOffset = in.position();
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Iterator<Amount> iterator() {
    return new Iterator<>() {
      private long offset = firstOffset;
      private Decoder in = windowAt(offset);
      private int left = size;

      @Override
      public boolean hasNext() {
        return left > 0;
      }

      @Override
      public Amount next() {
        if (in.remaining() < AMOUNT_BYTES_MAX) {
          offset += in.position();
          in = windowAt(offset);
        }
        left--;
        return Amount.decode(in);
      }
    };
  }

  private Decoder windowAt(long offset) {
    try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r")) {
      byte[] window = new byte[(int) Math.min(WINDOW_BYTES, in.length() - offset)];
      in.seek(offset);
      in.readFully(window);
      return new Decoder(window);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file + ": " + e, e);
    }
  }
}

package tollgate.validator.files;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;

/** Compression of what a node has written itself, and reads back under a checksum. */
public final class Deflation {
  private static final ThreadLocal<byte[]> SPARE =
      ThreadLocal.withInitial(() -> new byte[64 << 10]);

  private Deflation() {}

  /** Adds some arrays, packed as one. {@code level} is a {@link Deflater}'s. */
  public static void pack(List<byte[]> plain, int level, Encoder out) {
    try (Packer packer = new Packer(level)) {
      packer.pack(plain, out);
    }
  }

  /** Packs many small pieces, each by itself. Making a deflater takes longer than one does. */
  public static final class Packer implements AutoCloseable {
    private final int level;
    private @Nullable Deflater deflater;

    public Packer(int level) {
      this.level = level;
    }

    public void pack(List<byte[]> plain, Encoder out) {
      deflater = deflater == null ? new Deflater(level) : deflater;
      deflater.reset();
      byte[] spare = SPARE.get();
      for (byte[] part : plain) {
        deflater.setInput(part);
        while (!deflater.needsInput()) {
          out.raw(spare, 0, deflater.deflate(spare));
        }
      }
      deflater.finish();
      while (!deflater.finished()) {
        out.raw(spare, 0, deflater.deflate(spare));
      }
    }

    @Override
    public void close() {
      if (deflater != null) {
        deflater.close();
      }
    }
  }

  /** Throws {@link MalformedException} unless the bytes from an offset on were packed. */
  public static byte[] unpack(byte[] packed, int from) {
    var stored = new ByteArrayInputStream(packed, from, packed.length - from);
    try (Inflater inflater = new Inflater();
        var in =
            new InflaterInputStream(stored, inflater, Math.clamp(packed.length, 64, 16 << 10))) {
      return in.readAllBytes();
    } catch (IOException damage) {
      throw new MalformedException("compressed data is damaged: " + damage.getMessage());
    }
  }
}

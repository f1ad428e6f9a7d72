package tollgate.validator.files;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.MalformedException;

/** Compression of what a node has written itself, and reads back under a checksum. */
public final class Deflation {
  private Deflation() {}

  /** {@code level} is a {@link Deflater}'s. */
  public static byte[] pack(byte[] plain, int level) {
    try (Packer packer = new Packer(level)) {
      return packer.pack(plain);
    }
  }

  /** Packs many small pieces, each by itself. Making a deflater takes longer than one does. */
  public static final class Packer implements AutoCloseable {
    private final int level;
    private @Nullable Deflater deflater;

    public Packer(int level) {
      this.level = level;
    }

    public byte[] pack(byte[] plain) {
      deflater = deflater == null ? new Deflater(level) : deflater;
      deflater.reset();
      ByteArrayOutputStream packed = new ByteArrayOutputStream(plain.length);
      try (var out =
          new DeflaterOutputStream(packed, deflater, Math.clamp(plain.length, 64, 16 << 10))) {
        out.write(plain);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return packed.toByteArray();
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

package tollgate.validator.files;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import tollgate.codec.MalformedException;

/** Compression of what a node has written itself, and reads back under a checksum. */
public final class Deflation {
  private Deflation() {}

  /** {@code level} is a {@link Deflater}'s. */
  public static byte[] pack(byte[] plain, int level) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream(plain.length);
    try (Deflater deflater = new Deflater(level);
        var out = new DeflaterOutputStream(packed, deflater, 16 << 10)) {
      out.write(plain);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  /** Throws {@link MalformedException} unless the bytes from an offset on were packed. */
  public static byte[] unpack(byte[] packed, int from) {
    try (var in =
        new InflaterInputStream(new ByteArrayInputStream(packed, from, packed.length - from))) {
      return in.readAllBytes();
    } catch (IOException damage) {
      throw new MalformedException("compressed data is damaged: " + damage.getMessage());
    }
  }
}

package tollgate.schema;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import tollgate.codec.MalformedException;

/** Reads a file that a person wrote, and writes one that holds a secret. */
public final class TextFile {
  public static final int BYTES_MAX = 16 << 20;

  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private TextFile() {}

  /**
   * The file's UTF-8 text, without a byte order mark and with Unix line ends, so that the same
   * program has the same hash whichever editor saved it.
   */
  public static String read(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new FileSystemException(file.toString(), null, "is a folder, not a file");
    }
    byte[] bytes;
    try (InputStream in = Files.newInputStream(file)) {
      bytes = in.readNBytes(BYTES_MAX + 1);
    }
    if (bytes.length > BYTES_MAX) {
      throw new MalformedException(file + " is over the limit of " + BYTES_MAX + " bytes");
    }
    try {
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      return text.substring(text.startsWith(BYTE_ORDER_MARK) ? 1 : 0).replace("\r\n", "\n");
    } catch (CharacterCodingException e) {
      throw new MalformedException(file + " is not UTF-8 text: save it as UTF-8");
    }
  }

  /** Writes and syncs a file that only its owner can read. It never replaces one. */
  public static void createPrivate(Path file, String text) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
  }
}

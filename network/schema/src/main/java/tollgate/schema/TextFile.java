package tollgate.schema;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumSet;
import java.util.Set;
import java.util.UUID;
import tollgate.codec.MalformedException;

/** Reads a file that a person wrote, and writes one that must not be lost. */
public final class TextFile {
  public static final int BYTES_MAX = 16 << 20;

  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private TextFile() {}

  /**
   * The file's UTF-8 text, without a byte order mark and with Unix line ends, so that the same
   * program has the same hash whichever editor saved it.
   */
  public static String read(Path file) throws IOException {
    return read(file, BYTES_MAX);
  }

  static String read(Path file, int bytesMax) throws IOException {
    return readVerbatim(file, bytesMax).replace("\r\n", "\n");
  }

  /** The file's UTF-8 text with its own line ends. A byte order mark is no part of it. */
  public static String readVerbatim(Path file) throws IOException {
    return readVerbatim(file, BYTES_MAX);
  }

  private static String readVerbatim(Path file, int bytesMax) throws IOException {
    if (Files.isDirectory(file)) {
      throw new FileSystemException(file.toString(), null, "is a folder, not a file");
    }
    byte[] bytes;
    try (InputStream in = Files.newInputStream(file)) {
      bytes = in.readNBytes(bytesMax + 1);
    }
    if (bytes.length > bytesMax) {
      throw new MalformedException(file + " is over the limit of " + bytesMax + " bytes");
    }
    try {
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      return text.substring(text.startsWith(BYTE_ORDER_MARK) ? 1 : 0);
    } catch (CharacterCodingException e) {
      throw new MalformedException(file + " is not UTF-8 text: save it as UTF-8");
    }
  }

  /** Writes a new file that outlasts a power cut. It never replaces one. */
  public static void create(Path file, String text) throws IOException {
    fill(Files.createFile(file), text);
    syncFolderOf(file);
  }

  /** The same, for a file that only its owner can read. */
  public static void createPrivate(Path file, String text) throws IOException {
    fill(Files.createFile(file, OWNER_ONLY), text);
    syncFolderOf(file);
  }

  /**
   * Writes a file in one step, so that neither a reader nor a power cut finds half of it. It keeps
   * its mode, its access list and the links to it by name, and its group and owner as far as this
   * user may give them.
   */
  public static void replace(Path given, String text) throws IOException {
    Path file = Files.exists(given) ? given.toRealPath() : given;
    Files.move(draftOf(file, text), file, StandardCopyOption.ATOMIC_MOVE);
    syncFolderOf(file);
  }

  /**
   * Changes a file that several users take turns at. Only root can give a file away, so another
   * user's is written in place if it may be, while a whole copy lies beside it.
   */
  public static void replaceShared(Path given, String text) throws IOException {
    Path file = given.toRealPath();
    Path draft = draftOf(file, text);
    String identity = "unix:uid,gid,nlink";
    if (Files.isWritable(file)
        && !Files.readAttributes(draft, identity).equals(Files.readAttributes(file, identity))) {
      syncFolderOf(draft);
      Files.writeString(file, text, StandardOpenOption.WRITE);
      try (FileChannel written = FileChannel.open(file, StandardOpenOption.WRITE)) {
        written.truncate(Files.size(draft)).force(/* metaData= */ true);
      }
      Files.delete(draft);
    } else {
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
    syncFolderOf(file);
  }

  private static Path draftOf(Path file, String text) throws IOException {
    Path draft = file.resolveSibling("." + UUID.randomUUID());
    if (!Files.exists(file)) {
      fill(Files.createFile(draft), text);
      return draft;
    }
    PosixFileAttributes old = Files.readAttributes(file, PosixFileAttributes.class);
    Files.copy(file, draft, StandardCopyOption.COPY_ATTRIBUTES);
    try {
      Files.setAttribute(draft, "posix:group", old.group());
    } catch (FileSystemException _) {
      // Only a member of a group can give it a file.
    }
    Set<PosixFilePermission> writable = EnumSet.of(PosixFilePermission.OWNER_WRITE);
    writable.addAll(old.permissions());
    fill(Files.setPosixFilePermissions(draft, writable), text);
    return Files.setPosixFilePermissions(draft, old.permissions());
  }

  /** A file left half written would stand in the way of the next attempt. */
  private static void fill(Path fresh, String text) throws IOException {
    try {
      Files.writeString(fresh, text, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.SYNC);
    } catch (IOException e) {
      Files.deleteIfExists(fresh);
      throw e;
    }
  }

  /** Syncing a file does not make its name durable. */
  private static void syncFolderOf(Path file) throws IOException {
    try (FileChannel folder = FileChannel.open(file.toAbsolutePath().getParent())) {
      folder.force(/* metaData= */ true);
    }
  }
}

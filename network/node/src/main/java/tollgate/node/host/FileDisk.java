package tollgate.node.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.host.Disk;

/**
 * A real folder. A failed sync is thrown and never retried: Linux may have dropped the pages, and
 * would then report success for bytes that are gone.
 */
public final class FileDisk implements Disk {
  /** The JDK keeps, for each thread, a native buffer as large as its largest read or write. */
  static final int TRANSFER_BYTES_MAX = 128 << 10;

  private static final byte[] ZEROS = new byte[4 << 10];

  private final Path folder;
  private final Set<OpenFile> openFiles = ConcurrentHashMap.newKeySet();
  private final AtomicLong sizeBytes = new AtomicLong();
  private boolean isMeasured;

  public FileDisk(Path folder) {
    this.folder = folder;
  }

  @Override
  public List<String> names() {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    } catch (IOException e) {
      throw failure("list", folder, e);
    }
  }

  @Override
  public File open(String name) {
    Path path = folder.resolve(name);
    try {
      OpenFile file = new OpenFile(path, FileChannel.open(path, CREATE, READ, WRITE));
      openFiles.add(file);
      return file;
    } catch (IOException e) {
      throw failure("open", path, e);
    }
  }

  @Override
  public void rename(String from, String to) {
    Path path = folder.resolve(from);
    long replacedBytes = sizeOf(to);
    attempt(
        "rename", path, () -> Files.move(path, folder.resolve(to), StandardCopyOption.ATOMIC_MOVE));
    sizeBytes.addAndGet(-replacedBytes);
  }

  @Override
  public void delete(String name) {
    Path path = folder.resolve(name);
    long deletedBytes = sizeOf(name);
    attempt("delete", path, () -> Files.deleteIfExists(path));
    sizeBytes.addAndGet(-deletedBytes);
  }

  @Override
  public void syncNames() {
    try (FileChannel channel = FileChannel.open(folder, READ)) {
      channel.force(/* metaData= */ true);
    } catch (IOException e) {
      throw failure("sync", folder, e);
    }
  }

  @Override
  public long freeBytes() {
    return folder.toFile().getUsableSpace();
  }

  /** The folder is measured once, and from then on our own changes are counted. */
  @Override
  public synchronized long sizeBytes() {
    if (!isMeasured) {
      sizeBytes.set(names().stream().mapToLong(this::sizeOf).sum());
      isMeasured = true;
    }
    return sizeBytes.get();
  }

  private long sizeOf(String name) {
    return folder.resolve(name).toFile().length();
  }

  /** Closes whatever is still open. No thread may use those files any more. */
  void closeFiles() {
    openFiles.forEach(OpenFile::close);
  }

  private interface Action {
    void run() throws IOException;
  }

  private static void attempt(String verb, Path path, Action action) {
    try {
      action.run();
    } catch (IOException e) {
      throw failure(verb, path, e);
    }
  }

  private static UncheckedIOException failure(String verb, Path path, IOException cause) {
    return new UncheckedIOException("cannot " + verb + " " + path + ": " + cause, cause);
  }

  private final class OpenFile implements File {
    private final Path path;
    private final FileChannel channel;
    private volatile long size;
    private long reserved;
    private @Nullable ReadAhead readAhead;

    OpenFile(Path path, FileChannel channel) throws IOException {
      this.path = path;
      this.channel = channel;
      this.size = channel.size();
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public void append(byte[] bytes, int length) {
      long start = size;
      write(start, bytes, length);
      sizeBytes.addAndGet(Math.max(0, start + length - takenBytes()));
      size = start + length;
    }

    @Override
    public void reserve(long wanted) {
      long start = takenBytes();
      if (wanted > start) {
        // Linux caches a large write as one folio, which each later sync would dirty as a whole.
        for (long at = start; at < wanted; at += ZEROS.length) {
          write(at, ZEROS, (int) Math.min(ZEROS.length, wanted - at));
        }
        sync();
        reserved = wanted;
        sizeBytes.addAndGet(wanted - start);
      }
    }

    private long takenBytes() {
      return Math.max(size, reserved);
    }

    private void write(long start, byte[] bytes, int length) {
      try {
        for (int done = 0; done < length; ) {
          done += channel.write(piece(bytes, done, length), start + done);
        }
      } catch (IOException e) {
        throw failure("write", path, e);
      }
    }

    @Override
    public byte[] read(long offset, int length) {
      byte[] bytes = new byte[length];
      try {
        for (int done = 0; done < length; ) {
          int count = channel.read(piece(bytes, done, length), offset + done);
          if (count < 0) {
            throw new EOFException("the file ends at byte " + (offset + done));
          }
          done += count;
        }
      } catch (IOException e) {
        throw failure("read", path, e);
      }
      return bytes;
    }

    @Override
    public synchronized void expect(long offset, int length) {
      readAhead = readAhead == null ? new ReadAhead(path) : readAhead;
      readAhead.fetch(offset, length);
    }

    @Override
    public void settle() {
      sync();
      try (ReadAhead cache = new ReadAhead(path)) {
        cache.forget();
      }
    }

    @Override
    public void truncate(long newSize) {
      attempt("truncate", path, () -> channel.truncate(newSize));
      sizeBytes.addAndGet(Math.min(0, newSize - takenBytes()));
      size = Math.min(size, newSize);
      reserved = Math.min(reserved, newSize);
    }

    @Override
    public void sync() {
      // This is fdatasync, which covers the file's length too.
      attempt("sync", path, () -> channel.force(/* metaData= */ false));
    }

    @Override
    public synchronized void close() {
      openFiles.remove(this);
      if (readAhead != null) {
        readAhead.close();
        readAhead = null;
      }
      attempt("close", path, channel::close);
    }

    private static ByteBuffer piece(byte[] bytes, int from, int to) {
      return ByteBuffer.wrap(bytes, from, Math.min(to - from, TRANSFER_BYTES_MAX));
    }
  }
}

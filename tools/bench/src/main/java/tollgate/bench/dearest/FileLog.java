package tollgate.bench.dearest;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import tollgate.state.store.DamagedStateException;
import tollgate.state.store.NodeLog;

/** A state's log in one temporary file, which can go back to an earlier length. */
final class FileLog implements NodeLog, AutoCloseable {
  private static final int BUFFER_BYTES = 128 << 10;

  private final FileChannel file;
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private long writtenEnd;

  FileLog() throws IOException {
    file = FileChannel.open(Files.createTempFile("tollgate", ".log"), READ, WRITE, DELETE_ON_CLOSE);
  }

  @Override
  public long end() {
    return writtenEnd + buffer.size();
  }

  @Override
  public void append(byte[] bytes, int length) {
    buffer.write(bytes, 0, length);
    if (buffer.size() >= BUFFER_BYTES) {
      writeOut();
    }
  }

  @Override
  public byte[] read(long offset, int length) {
    if (offset + length > writtenEnd) {
      writeOut();
    }
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try {
      while (bytes.hasRemaining()) {
        if (file.read(bytes, offset + bytes.position()) < 0) {
          throw new DamagedStateException(offset);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.array();
  }

  /** Has what follows an offset written over. */
  void rewind(long offset) {
    writeOut();
    writtenEnd = offset;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void writeOut() {
    ByteBuffer bytes = ByteBuffer.wrap(buffer.toByteArray());
    try {
      while (bytes.hasRemaining()) {
        writtenEnd += file.write(bytes, writtenEnd);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    buffer.reset();
  }
}

package tollgate.load.record;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Appends lines to a new record. For one thread. */
public final class RecordWriter implements Closeable {
  private final OutputStream out;

  public RecordWriter(Path file, Line.Header header) throws IOException {
    out = new BufferedOutputStream(Files.newOutputStream(file), 1 << 16);
    write(header);
    // So that whoever watches the run can learn when it starts.
    out.flush();
  }

  public void write(Line line) throws IOException {
    out.write(RecordJson.WRITER.writeValueAsBytes(line));
    out.write('\n');
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}

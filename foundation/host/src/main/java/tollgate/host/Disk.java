package tollgate.host;

import java.util.List;

/**
 * One flat folder of append-only files. Any thread may use it.
 *
 * <p>After a power cut, bytes not yet synced may be missing or torn, and a create, rename or delete
 * not followed by {@link #syncNames} may be undone. Failures, a full disk among them, are thrown as
 * {@link java.io.UncheckedIOException}.
 */
public interface Disk {
  /** An open file. One thread may append while others read and sync. */
  interface File extends AutoCloseable {
    long size();

    default void append(byte[] bytes) {
      append(bytes, bytes.length);
    }

    /** Appends the start of an array, which the caller may then use again. */
    void append(byte[] bytes, int length);

    /**
     * A hint that the file will grow to a size. Syncing bytes that overwrite zeros is quicker than
     * syncing a longer file. Those zeros may be found at its end when it is next opened.
     */
    default void reserve(long size) {}

    byte[] read(long offset, int length);

    /** Says that some bytes will soon be read. It does not wait for them. */
    default void expect(long offset, int length) {}

    /**
     * Syncs, and has later reads come from the device. After a failed sync the operating system may
     * go on showing bytes that the device never got, even to another process.
     */
    default void settle() {
      sync();
    }

    void truncate(long size);

    /** Makes durable all that was appended before the call. */
    void sync();

    @Override
    void close();
  }

  /** The names of the files, in order. */
  List<String> names();

  /** Opens a file, creating it empty if there is none. */
  File open(String name);

  /** Renames atomically, replacing any file of the new name. */
  void rename(String from, String to);

  void delete(String name);

  void syncNames();

  /** How much more can be written, by all who share the device. */
  long freeBytes();

  /** About what all the folder's files take of the device. It is cheap to ask often. */
  long sizeBytes();
}

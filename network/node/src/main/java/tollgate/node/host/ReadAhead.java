package tollgate.node.host;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Has the kernel fetch parts of a file into its cache, without waiting for them. So one thread can
 * keep many reads under way. It is only advice, and the kernel's refusals are of no account.
 */
final class ReadAhead implements AutoCloseable {
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int POSIX_FADV_WILLNEED = 3;

  private static final int POSIX_FADV_DONTNEED = 4;
  private static final MethodHandle OPEN = function("open", ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = function("close", JAVA_INT);
  private static final MethodHandle ADVISE =
      function("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  /** Our own, since the JDK does not show a channel's. */
  private final int descriptor;

  ReadAhead(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY_CLOEXEC);
    } catch (Throwable e) {
      throw new LinkageError("cannot call open", e);
    }
  }

  void fetch(long offset, long length) {
    advise(offset, length, POSIX_FADV_WILLNEED);
  }

  /** The opposite: has the kernel drop all of the file's pages that are clean. */
  void forget() {
    advise(0, 0, POSIX_FADV_DONTNEED);
  }

  private void advise(long offset, long length, int advice) {
    try {
      int _ = (int) ADVISE.invokeExact(descriptor, offset, length, advice);
    } catch (Throwable e) {
      throw new LinkageError("cannot call posix_fadvise", e);
    }
  }

  @Override
  public void close() {
    try {
      int _ = (int) CLOSE.invokeExact(descriptor);
    } catch (Throwable e) {
      throw new LinkageError("cannot call close", e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}

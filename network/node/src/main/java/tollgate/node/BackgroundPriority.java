package tollgate.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/**
 * Makes the optimising compiler and the collector's marking give way to the validator, whose core
 * they share. The JVM's own option for this would also slow the quick compiler, which is what gets
 * code out of the interpreter. Lowering a priority needs no privilege.
 */
final class BackgroundPriority {
  /**
   * A third of another thread's share. With a tenth, a core that slow code had filled stayed full
   * for minutes. See journal/wakes-and-compilers.md.
   */
  static final int NICENESS = 5;

  /** The same for the optimising compiler's three threads together. */
  static final int COMPILERS_NICENESS = 10;

  static final String COMPILER = "C2 Compiler";
  private static final String MARKER = "G1 Conc";
  private static final System.Logger LOG = System.getLogger("tollgate.node");
  private static final int PRIO_PROCESS = 0;
  private static final int CALLING_THREAD = 0;

  private BackgroundPriority() {}

  /** A validator's options start all of its compiler threads with the JVM. */
  static void lower() {
    lower(() -> threads(COMPILER), COMPILERS_NICENESS);
    lower(() -> threads(MARKER), NICENESS);
  }

  /** For a thread that only gives the compiler work, and must not outrun it. */
  static void lowerOwn() {
    lower(() -> List.of(CALLING_THREAD), NICENESS);
  }

  static void lower(Callable<List<Integer>> threads, int niceness) {
    try {
      for (int thread : threads.call()) {
        // A process may have been started even lower, and root would be allowed to raise it.
        if ((int) function("getpriority", JAVA_INT, JAVA_INT).invokeExact(PRIO_PROCESS, thread)
            < niceness) {
          int _ =
              (int)
                  function("setpriority", JAVA_INT, JAVA_INT, JAVA_INT)
                      .invokeExact(PRIO_PROCESS, thread, niceness);
        }
      }
    } catch (Throwable e) {
      LOG.log(Level.WARNING, "the compiler keeps its priority, so warming up is slower: " + e);
    }
  }

  /** Linux's ids of the threads whose names begin so. */
  static List<Integer> threads(String name) throws IOException {
    List<Integer> ids = new ArrayList<>();
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        if (isNamed(thread, name)) {
          ids.add(Integer.parseInt(thread.getFileName().toString()));
        }
      }
    }
    return ids;
  }

  private static boolean isNamed(Path thread, String name) throws IOException {
    try {
      return Files.readString(thread.resolve("comm")).startsWith(name);
    } catch (NoSuchFileException ended) {
      return false;
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}

package tollgate.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Runs this process's command again in its place. The process id stays, so whatever supervises it
 * notices nothing, and every lock, port and thread of the old life is gone.
 */
final class Restart {
  private static final int F_SETFD = 2;
  private static final int FD_CLOEXEC = 1;
  private static final int STANDARD_FILES = 3;

  private Restart() {}

  /** Leaves out one word of the command. It returns only by throwing. */
  static void without(String word) throws IOException {
    String command = Files.readString(Path.of("/proc/self/cmdline"), StandardCharsets.ISO_8859_1);
    List<String> words =
        Stream.of(command.substring(0, command.length() - 1).split("\0", -1))
            .filter(it -> !it.equals(word))
            .toList();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment argv = arena.allocate(ADDRESS, words.size() + 1L);
      for (int i = 0; i < words.size(); i++) {
        argv.setAtIndex(ADDRESS, i, arena.allocateFrom(words.get(i), StandardCharsets.ISO_8859_1));
      }
      MemorySegment java = arena.allocateFrom(System.getProperty("java.home") + "/bin/java");
      MethodHandle execv = function("execv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
      closeFilesAtExec();
      var _ = (int) execv.invokeExact(java, argv);
    } catch (Throwable e) {
      throw new IOException("the process could not start itself again", e);
    }
    throw new IOException("the process could not start itself again");
  }

  private static void closeFilesAtExec() throws Throwable {
    MethodHandle fcntl =
        function(
            "fcntl",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    for (String name : Objects.requireNonNull(new File("/proc/self/fd").list())) {
      int file = Integer.parseInt(name);
      if (file >= STANDARD_FILES) {
        var _ = (int) fcntl.invokeExact(file, F_SETFD, FD_CLOEXEC);
      }
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(
      String name, FunctionDescriptor type, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options);
  }
}

package tollgate.node;

import static java.lang.foreign.ValueLayout.*;

import java.lang.foreign.*;
import java.nio.file.*;
import tollgate.host.Trial;

/** For one experiment. */
final class TrialPriorities {
  static void start() {
    Thread.ofPlatform().daemon().name("trial").start(TrialPriorities::run);
  }

  @SuppressWarnings("restricted")
  private static void run() {
    Linker linker = Linker.nativeLinker();
    var call =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    MemorySegment attr = Arena.global().allocate(48, 8);
    while (true) {
      try {
        Thread.sleep(10_005 - System.currentTimeMillis() % 10_000);
        int mode = Trial.mode();
        for (java.io.File task : new java.io.File("/proc/self/task").listFiles()) {
          String name;
          try {
            name = Files.readString(task.toPath().resolve("comm")).split("-")[0];
          } catch (java.io.IOException e) {
            continue;
          }
          int nice = 0;
          long slice = 0;
          switch (name) {
            case "check" -> nice = mode == 6 ? 10 : mode >= 3 ? 5 : 0;
            case "bulk" -> nice = mode >= 3 ? 5 : 0;
            case "api" -> nice = mode == 6 ? 5 : 0;
            case "loop", "sync" -> slice = mode >= 5 ? 300_000 : 0;
            default -> {
              continue;
            }
          }
          attr.set(JAVA_INT, 0, 48);
          attr.set(JAVA_INT, 16, nice);
          attr.set(JAVA_LONG, 24, slice);
          if ((long) call.invokeExact(314L, Long.parseLong(task.getName()), attr, 0L) != 0) {
            System.err.println("trial: the kernel refused the priority of " + name);
          }
        }
      } catch (Throwable e) {
        System.err.println("trial: " + e);
      }
    }
  }
}

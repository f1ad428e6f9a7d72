package tollgate.validator.files;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.function.Consumer;
import tollgate.host.Disk;

/** Stops a program at some call that changes names, or makes something durable. */
final class DyingDisk {
  private static final Set<String> COUNTED =
      Set.of("sync", "syncNames", "rename", "delete", "truncate");

  private static final class Death extends Error {
    private static final long serialVersionUID = 1;
  }

  private int callsLeft;

  private DyingDisk(int calls) {
    callsLeft = calls;
  }

  static void run(Disk disk, int calls, Consumer<Disk> program) {
    try {
      program.accept(new DyingDisk(calls).around(Disk.class, disk));
    } catch (Death _) {
      // The disk stays as the program left it.
    }
  }

  private <T> T around(Class<T> type, T real) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (COUNTED.contains(method.getName()) && callsLeft-- <= 0) {
                throw new Death();
              }
              try {
                Object result = method.invoke(real, arguments);
                return result instanceof Disk.File file ? around(Disk.File.class, file) : result;
              } catch (InvocationTargetException thrown) {
                throw thrown.getCause();
              }
            }));
  }
}

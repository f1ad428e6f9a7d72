package tollgate.sim.stories;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.concurrent.Executor;
import tollgate.host.Disk;

/**
 * Stops the world just before a machine's disk does some write. Appends do not count, since a power
 * cut before the next sync loses or tears them, and neither do the vote log's syncs, which never
 * cease.
 */
final class Fuse {
  private static final Set<String> WRITES =
      Set.of("sync", "settle", "syncNames", "rename", "delete", "truncate");

  private static final class Blown extends Error {
    private static final long serialVersionUID = 1;
  }

  private final Executor stopper;
  private long writesLeft = Long.MAX_VALUE;
  private long syncs;

  /** A machine that is to run on must finish its task, so {@code stopper} may put the stop off. */
  Fuse(Executor stopper) {
    this.stopper = stopper;
  }

  Disk around(Disk disk) {
    return around(Disk.class, disk);
  }

  /** Runs a story until it ends or has made so many writes, and returns whether it was stopped. */
  boolean blowsIn(int writes, Runnable story) {
    writesLeft = writes;
    try {
      story.run();
      return false;
    } catch (Blown _) {
      return true;
    } finally {
      writesLeft = Long.MAX_VALUE;
    }
  }

  /** How many of the writes since the last call were syncs. */
  long takeSyncs() {
    long taken = syncs;
    syncs = 0;
    return taken;
  }

  private <T> T around(Class<T> type, T real) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              syncs += method.getName().startsWith("sync") ? 1 : 0;
              if (WRITES.contains(method.getName()) && writesLeft-- == 0) {
                stopper.execute(
                    () -> {
                      throw new Blown();
                    });
              }
              try {
                Object result = method.invoke(real, arguments);
                return result instanceof Disk.File file
                        && !arguments[0].toString().contains("votes-")
                    ? around(Disk.File.class, file)
                    : result;
              } catch (InvocationTargetException thrown) {
                throw thrown.getCause();
              }
            }));
  }
}

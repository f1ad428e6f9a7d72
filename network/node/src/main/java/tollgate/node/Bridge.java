package tollgate.node;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.MalformedException;
import tollgate.node.host.SetupException;
import tollgate.protocol.Checkpoint;
import tollgate.validator.Phase;

/**
 * Release 0.7.0, which has all earlier rules, run in this process by a class loader of its own. It
 * takes a data folder as far as a snapshot under rules 7, and this release goes on from there.
 */
final class Bridge implements Running {
  private static final System.Logger LOG = System.getLogger("tollgate.node");
  private static final Duration POLL = Duration.ofMillis(200);

  /** All validators get their snapshots at once, and under a third may restart together. */
  private static final int TURNS = 6;

  private static final Duration TURN = Duration.ofSeconds(5);

  private final Path data;
  private final Object node;
  private volatile boolean hasMetLaterRules;
  private volatile boolean isEnding;
  private boolean isStopped;

  /** Starts it. {@code observer} is shown each certified checkpoint. */
  Bridge(Path configFile, Path data, Consumer<Checkpoint> observer)
      throws IOException, InterruptedException {
    this.data = data;
    ClassLoader loader = BridgeJars.load();
    LOG.log(System.Logger.Level.INFO, "on the bridge: release 0.7.0 runs until rules 7 are saved");
    Consumer<byte[]> checkpoints = it -> observer.accept(Decoder.whole(it, Checkpoint::decode));
    Consumer<Throwable> halt = this::halt;
    Thread.currentThread().setContextClassLoader(loader);
    try {
      node =
          loader
              .loadClass("tollgate.node.BridgeNode")
              .getConstructor(Path.class, Consumer.class, Consumer.class)
              .newInstance(configFile, checkpoints, halt);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw translated(e.getCause());
    } catch (ReflectiveOperationException e) {
      throw BridgeJars.missing("What is in its place is no bridge: " + e);
    }
  }

  @Override
  public Progress progress() {
    Phase phase = Phase.valueOf(String.valueOf(call(node, "phase")));
    return new Progress(phase, numberOf("executedHeight"));
  }

  @Override
  public void stop() {
    isEnding = true;
    stopNode();
  }

  private synchronized void stopNode() {
    if (!isStopped && !hasMetLaterRules) {
      call(node, "stop");
    }
    isStopped = true;
  }

  /** Waits until the bridge has done its work, and hands over. */
  void cross() throws IOException, InterruptedException {
    while (true) {
      handOverIfCrossed();
      Thread.sleep(POLL);
    }
  }

  /** If this release can go on, it starts in this process's place, and this never returns. */
  void handOverIfCrossed() throws IOException, InterruptedException {
    if (!BridgeChoice.hasCrossed(data)) {
      return;
    }
    if (!hasMetLaterRules) {
      Thread.sleep(TURN.multipliedBy(Math.max(0, numberOf("index")) % TURNS));
    }
    stopNode();
    // A signal that came meanwhile must still end the process.
    if (!isEnding) {
      Logs.lastWords("INFO", "off the bridge: starting again as this release");
      // The folder has been formatted by now.
      Restart.without("--format");
    }
  }

  /** It meets later rules in a snapshot that it has fetched, and saved. */
  private void halt(Throwable cause) {
    if (isA(cause, "UnsupportedRulesException") && BridgeChoice.hasCrossed(data)) {
      hasMetLaterRules = true;
    } else {
      NodeMain.halt(isA(cause, "SetupException") ? translated(cause) : cause);
    }
  }

  private long numberOf(String method) {
    return Long.parseLong(String.valueOf(call(node, method)));
  }

  /** The bridge's classes have the names of ours, and are not ours. */
  private static boolean isA(Throwable thrown, String name) {
    return thrown.getClass().getSimpleName().equals(name);
  }

  private static RuntimeException translated(@Nullable Throwable thrown) {
    String message = String.valueOf(thrown == null ? null : thrown.getMessage());
    if (thrown != null && isA(thrown, "SetupException")) {
      return new SetupException(String.valueOf(call(thrown, "code")), message);
    }
    return thrown != null && isA(thrown, "MalformedException")
        ? new MalformedException(message)
        : new IllegalStateException("the bridge failed", thrown);
  }

  private static @Nullable Object call(Object target, String method) {
    try {
      return target.getClass().getMethod(method).invoke(target);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("the bridge failed", e);
    }
  }
}

package tollgate.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import tollgate.codec.MalformedException;
import tollgate.node.config.NodeConfig;
import tollgate.node.host.SetupException;
import tollgate.state.UnsupportedRulesException;

/** The life of a validator's process. */
public final class NodeMain {
  private static final int EXIT_CANNOT_START = 1;
  private static final int EXIT_HALTED = 70;

  private NodeMain() {}

  /** Takes the config file. It spares a fleet's validators the command line's start-up. */
  public static void main(String[] args) throws InterruptedException {
    try {
      serve(Path.of(args[0]));
    } catch (SetupException | MalformedException e) {
      Logs.lastWords("SEVERE", "cannot start: " + e.getMessage());
    } catch (IOException e) {
      Logs.lastWords("SEVERE", "cannot start: " + e);
    }
    System.exit(EXIT_CANNOT_START);
  }

  /** Runs a validator until a signal or a fault ends the process. Throws if it cannot start. */
  public static void serve(Path configFile) throws IOException, InterruptedException {
    Logs.install();
    NodeConfig config = NodeConfig.read(configFile);
    Thread.setDefaultUncaughtExceptionHandler((_, cause) -> halt(cause));
    Node node = Node.start(config, NodeMain::halt);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node), "shutdown"));
    HeapTrim.start();
    // Loading and catching up are over sooner with optimised code, and no client waits on them.
    node.awaitServing();
    CompilerPriority.lower();
    VectorWarmUp.run();
    new CountDownLatch(1).await();
  }

  private static void stop(Node node) {
    try {
      node.stop();
      Logs.lastWords("INFO", "stopped");
    } catch (IOException | InterruptedException e) {
      halt(e);
    }
  }

  private static void halt(Throwable cause) {
    try {
      if (cause instanceof UnsupportedRulesException) {
        Logs.lastWords("SEVERE", "stopped: " + cause.getMessage());
        return;
      }
      String advice =
          cause instanceof UncheckedIOException
              ? "the disk failed or is full. Make room or replace it, then start again"
              : "this is a bug. It is safe to start again";
      Logs.lastWords("SEVERE", Logs.trace(cause));
      Logs.lastWords("SEVERE", "halted: " + advice + ". Cause: " + cause.getMessage());
    } finally {
      Runtime.getRuntime().halt(EXIT_HALTED);
    }
  }
}

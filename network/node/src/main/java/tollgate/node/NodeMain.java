package tollgate.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import tollgate.codec.MalformedException;
import tollgate.consensus.Warnings;
import tollgate.node.config.NodeConfig;
import tollgate.node.host.SetupException;
import tollgate.state.UnsupportedRulesException;

/** The life of a validator's process. */
public final class NodeMain {
  /** Is in the line that a validator logs once both of its ports are its own. */
  public static final String LISTENING = ", API on ";

  /** Begins the line that a validator repeats while it needs silent peers, or its operator. */
  public static final String WAITING = "WAITING for validators ";

  private static final int EXIT_CANNOT_START = 1;
  private static final int EXIT_HALTED = 70;

  private NodeMain() {}

  /** Takes the config file. It spares a fleet's validators the command line's start-up. */
  public static void main(String[] args) throws InterruptedException {
    serveOrExit(Path.of(args[0]), Interposer.NONE);
  }

  /** As {@link #serve}, for a process that does nothing else. */
  public static void serveOrExit(Path configFile, Interposer interposer)
      throws InterruptedException {
    try {
      serve(configFile, interposer);
    } catch (SetupException | MalformedException e) {
      Logs.lastWords("SEVERE", "cannot start: " + e.getMessage());
    } catch (IOException e) {
      Logs.lastWords("SEVERE", "cannot start: " + e);
    }
    System.exit(EXIT_CANNOT_START);
  }

  /** Runs a validator until a signal or a fault ends the process. Throws if it cannot start. */
  public static void serve(Path configFile, Interposer interposer)
      throws IOException, InterruptedException {
    Logs.install();
    NodeConfig config = NodeConfig.read(configFile);
    Thread.setDefaultUncaughtExceptionHandler((_, cause) -> halt(cause));
    if (BridgeChoice.isNeeded(config)) {
      Bridge bridge = new Bridge(configFile, config.data(), _ -> {});
      stopAtExit(bridge);
      bridge.cross();
    }
    Node node = Node.start(config, interposer, Optional.empty(), NodeMain::halt);
    stopAtExit(node);
    HeapSizer.start();
    WarmUp.start(node::phase, node.loop());
    // The node's own threads would not keep the process alive.
    new CountDownLatch(1).await();
  }

  private static void stopAtExit(Running node) {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node), "shutdown"));
  }

  private static void stop(Running node) {
    try {
      node.stop();
      Logs.lastWords("INFO", "stopped");
    } catch (InterruptedException e) {
      halt(e);
    }
  }

  static void halt(Throwable cause) {
    try {
      if (cause instanceof UnsupportedRulesException || cause instanceof SetupException) {
        Logs.lastWords("SEVERE", "stopped: " + cause.getMessage());
        return;
      }
      String advice =
          cause instanceof UncheckedIOException || cause instanceof IOException
              ? "the disk failed or is full. Make room or replace it, then start again"
              : "this is a bug, and nothing saved is lost. Keep this log, and start again once. If"
                  + " it halts in the same way, a final cut causes that and always will: keep the"
                  + " data folder as it is, and start it with a release that mends the bug";
      Logs.lastWords("SEVERE", Logs.trace(cause));
      Logs.lastWords("SEVERE", "halted: " + advice + ". Cause: " + cause.getMessage());
    } finally {
      Runtime.getRuntime().halt(EXIT_HALTED);
    }
  }

  /** Whether a validator's log says that it has lost its disk, and has not been ready since. */
  public static boolean showsLostDisk(String log) {
    return log.lastIndexOf(Warnings.LOST_NOTICE) > log.lastIndexOf(Warnings.READY_NOTICE);
  }
}

package tollgate.node;

import java.io.IOException;
import java.util.function.Consumer;
import tollgate.node.config.NodeConfig;
import tollgate.node.host.SetupException;

/** Holds the place of the wiring until the validator and the HTTP server exist. */
final class Node {
  @SuppressWarnings("DoNotCallSuggester")
  static Node start(NodeConfig config, Consumer<Throwable> halt) throws IOException {
    throw new SetupException("unfinished", "the validator is not wired in yet");
  }

  void stop() throws IOException, InterruptedException {}
}

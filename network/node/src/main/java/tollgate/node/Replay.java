package tollgate.node;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tollgate.node.config.NodeConfig;
import tollgate.node.host.SetupException;
import tollgate.protocol.Checkpoint;
import tollgate.schema.BaseUrl;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;
import tollgate.validator.Phase;

/** An auditor's run of every cut from the genesis: a follower that skips none, and then stops. */
public final class Replay {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(2);
  private static final Duration SOURCE_SILENCE_MAX = Duration.ofSeconds(10);

  private Replay() {}

  /** The greatest height of the sources that are current. Throws if none is. */
  public static long presentHeight(List<URI> sources, NetworkFile network) {
    long height = 0;
    List<SetupException> failures = new ArrayList<>();
    for (URI source : sources) {
      try {
        height = Math.max(height, heightOf(source, network));
      } catch (SetupException failure) {
        failures.add(failure);
      }
    }
    if (failures.size() == sources.size()) {
      throw failures.getFirst();
    }
    return Math.max(1, height);
  }

  private static long heightOf(URI source, NetworkFile network) {
    JsonValue status;
    try {
      status = new ApiQuery(source, SOURCE_SILENCE_MAX).hold(ApiQuery::status);
    } catch (IOException _) {
      throw new SetupException("unreachable", BaseUrl.of(source) + " gives no status");
    }
    if (!status.get("networkId").hash().equals(network.networkId())) {
      throw new SetupException("other-network", BaseUrl.of(source) + " is of another network");
    }
    String phase = status.get("phase").text();
    if (Stream.of(Phase.READY, Phase.FILLING).map(Json::word).noneMatch(phase::equals)) {
      throw new SetupException(
          "not-ready",
          "%s is %s, so its height may not be the history's. Wait for it, or name a height with --to"
              .formatted(BaseUrl.of(source), phase));
    }
    return status.get("executedHeight").nat();
  }

  /**
   * Returns the checkpoint of a height once its own run has matched it, or a later one if an
   * earlier run in this folder went past it.
   *
   * @param patience how long no cut may come, once the ledger is open
   * @throws SetupException if a result differs, or no source has the next cut
   */
  public static Checkpoint upTo(
      long height, Path configFile, Duration patience, Consumer<String> progress)
      throws IOException, InterruptedException {
    Logs.install();
    CompletableFuture<Checkpoint> matched = new CompletableFuture<>();
    Consumer<Checkpoint> observer =
        checkpoint -> {
          if (checkpoint.height() >= height) {
            matched.complete(checkpoint);
          }
        };
    NodeConfig config = NodeConfig.read(configFile);
    Running node =
        BridgeChoice.isNeeded(config)
            ? new Bridge(configFile, config.data(), observer)
            : Node.start(
                config,
                Interposer.NONE,
                Optional.of(cut -> observer.accept(cut.record().checkpoint())),
                NodeMain::halt);
    HeapSizer.start();
    try {
      long reached = -1;
      long reachedNanos = System.nanoTime();
      long toldNanos = reachedNanos;
      for (; !matched.isDone(); Thread.sleep(POLL)) {
        Running.Progress status = node.progress();

        requireAgreement(status, config);
        if (node instanceof Bridge bridge && status.executedHeight() < height) {
          bridge.handOverIfCrossed();
        }
        long now = System.nanoTime();
        if (status.executedHeight() != reached || status.phase() == Phase.STARTING) {
          reached = status.executedHeight();
          reachedNanos = now;
        } else if (now - reachedNanos > patience.toNanos()) {
          throw new SetupException(
              "cuts-missing",
              "the replay is stuck before height %d: no source gave that cut, or the disk of %s is too full to take it. Name an archive that has it with --source, or make room, and the replay goes on from here"
                  .formatted(reached + 1, config.data()));
        }
        if (now - toldNanos > PROGRESS_PERIOD.toNanos()) {
          toldNanos = now;
          progress.accept(
              "replayed %,d of %,d heights (%d%%)"
                  .formatted(reached, height, 100 * reached / height));
        }
      }
      return matched.join();
    } finally {
      node.stop();
    }
  }

  private static void requireAgreement(Running.Progress status, NodeConfig config) {
    if (status.phase() == Phase.DRIFTED || status.phase() == Phase.FORKED) {
      throw new SetupException(
          Json.word(status.phase()),
          "the replay contradicts a certificate at about height %d. The evidence is in %s"
              .formatted(status.executedHeight(), config.data()));
    }
  }
}

package tollgate.node;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.node.host.FileDisk;
import tollgate.node.host.UnpackedLibraries;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;
import tollgate.validator.snapshot.SavedSnapshots;

/** Says whether a data folder needs the {@link Bridge}. Asking changes nothing. */
final class BridgeChoice {
  /**
   * The oldest rules that a node runs by itself. With 7, all older ones go to the bridge, and their
   * code is unused. It is off while that code is in the source, since the bridge costs a restart
   * and runs without this release's fixes. Raise it when the code goes. See journal/the-bridge.md.
   */
  static final int OLDEST_RULES = Integer.getInteger("tollgate.oldestRules", 3);

  private static final String SHUT_OUT = "past-the-bridge";
  private static final Duration ASKING_MAX = Duration.ofSeconds(3);

  private BridgeChoice() {}

  static boolean isNeeded(NodeConfig config) throws IOException {
    if (OLDEST_RULES == 3 || Files.exists(config.data().resolve(SHUT_OUT))) {
      return false;
    }
    NetworkFile network = NetworkFile.read(config.network());
    if (network.firstRules().version() >= OLDEST_RULES || hasCrossed(config.data())) {
      return false;
    }
    try {
      return hasRun(config.data())
          || NodeFiles.read(config, network).startsAtGenesis()
          || !isPastOldRules(network, config);
    } catch (ExceptionInInitializerError | UnsatisfiedLinkError e) {
      throw UnpackedLibraries.explain(e);
    }
  }

  /** Whether this release can go on from the folder's newest snapshot. */
  static boolean hasCrossed(Path data) {
    Path store = data.resolve("store");
    return Files.isDirectory(store)
        && SavedSnapshots.newestRulesOn(new FileDisk(store)) >= OLDEST_RULES;
  }

  /**
   * Comes before this release's first vote in a folder. The bridge would delete what it cannot
   * read, so it must stay out even if the snapshots are lost.
   */
  static void shutOut(Path data) {
    FileDisk folder = new FileDisk(data);
    folder.open(SHUT_OUT).close();
    folder.syncNames();
  }

  /** Formatting leaves only the log of votes. */
  private static boolean hasRun(Path data) {
    return Stream.ofNullable(data.resolve("store").toFile().list())
        .flatMap(Stream::of)
        .anyMatch(name -> name.matches("(cuts|feed|history|snapshot|restart|state)-v.*"));
  }

  /** The answers are not verified. False ones can keep an empty node waiting, and do no more. */
  private static boolean isPastOldRules(NetworkFile network, NodeConfig config) {
    Stream<URI> validators =
        config.follow().filter(NodeConfig.Follow::onlySources).isPresent()
            ? Stream.empty()
            : network.validators().stream().map(NetworkFile.Seat::api);
    List<CompletableFuture<Integer>> leanings =
        Stream.concat(config.follow().stream().flatMap(it -> it.sources().stream()), validators)
            .distinct()
            .map(
                api ->
                    CompletableFuture.supplyAsync(() -> leaningOf(api), Thread::startVirtualThread))
            .toList();
    return leanings.stream().mapToInt(CompletableFuture::join).sum() > 0;
  }

  /** 1 if it runs rules that this release has, -1 if older ones, and 0 if it does not say. */
  private static int leaningOf(URI api) {
    try {
      long rules =
          new ApiQuery(api, ASKING_MAX)
              .hold(it -> it.status().find("rules").map(JsonValue::nat).orElse(0L));
      return rules == 0 ? 0 : rules >= OLDEST_RULES ? 1 : -1;
    } catch (IOException _) {
      return 0;
    }
  }
}

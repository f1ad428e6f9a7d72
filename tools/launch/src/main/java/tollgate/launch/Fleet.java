package tollgate.launch;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tollgate.node.NodeMain;
import tollgate.node.host.SetupException;

/** The validators that one folder runs on this machine. */
public final class Fleet {
  private static final Duration PROBE_PAUSE = Duration.ofMillis(50);
  private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(3);
  private static final int LOG_TAIL_LINES = 12;

  private final List<ValidatorProcess> validators;

  /** Those started from here. Just after a start, only the child itself tells if it is alive. */
  private final Map<ValidatorProcess, Process> children = new HashMap<>();

  /** Where each child's log began. Until it says that it listens, another may be at its port. */
  private final Map<ValidatorProcess, Long> unheardLogs = new HashMap<>();

  Fleet(List<ValidatorProcess> validators) {
    this.validators =
        validators.stream()
            .filter(validator -> !validator.tenure().hasLeft() || validator.isRunning())
            .sorted(
                Comparator.comparing((ValidatorProcess it) -> it.tenure().hasLeft())
                    .thenComparingInt(ValidatorProcess::index))
            .toList();
  }

  /** The members in their order, and then any that have left the committee and still run. */
  public List<ValidatorProcess> validators() {
    return Stream.concat(validators.stream(), children.keySet().stream()).distinct().toList();
  }

  List<ValidatorProcess> members() {
    return validators.stream().filter(validator -> !validator.tenure().hasLeft()).toList();
  }

  /**
   * Starts one unless it runs from this folder, and does not wait. One that runs from elsewhere may
   * have other settings, so the new process is left to say that the data is locked.
   */
  void start(ValidatorProcess validator, Class<?> main, Cores cores) throws IOException {
    if (validator.startedHere().isPresent()) {
      children.remove(validator);
      unheardLogs.remove(validator);
    } else {
      Share share = Share.ofThisMachine().among(Math.max(1, validators.size()), cores);
      unheardLogs.put(validator, validator.logFile().toFile().length());
      children.put(validator, validator.start(main, cores, share));
    }
  }

  /** Waits until all are ready for clients. Throws if one exits, or the time runs out. */
  public void awaitReady(Duration timeout, Consumer<String> progress)
      throws IOException, InterruptedException {
    await(Fleet::isReady, timeout, progress, /* isWholeNetwork= */ false);
  }

  /**
   * As {@link #awaitReady} for a whole network, but throws as soon as only an operator can help.
   */
  public void awaitReadyUnaided(Duration timeout, Consumer<String> progress)
      throws IOException, InterruptedException {
    await(Fleet::isReady, timeout, progress, /* isWholeNetwork= */ true);
  }

  /** Waits until all answer, ready or not: they may depend on hosts that have yet to start. */
  public void awaitListening(Duration timeout, Consumer<String> progress)
      throws IOException, InterruptedException {
    await(
        validator -> ReadyProbe.statusOf(validator) > 0,
        timeout,
        progress,
        /* isWholeNetwork= */ false);
  }

  /** Shuts all down, and kills any that do not go. */
  public void stop() throws IOException, InterruptedException {
    for (ValidatorProcess validator : validators) {
      validator.requestStop();
    }
    for (ValidatorProcess validator : validators) {
      if (!validator.awaitExit()) {
        validator.kill();
      }
    }
  }

  public static boolean isReady(ValidatorProcess validator) {
    return ReadyProbe.statusOf(validator) == HttpURLConnection.HTTP_OK;
  }

  private void await(
      Predicate<ValidatorProcess> isDone,
      Duration timeout,
      Consumer<String> news,
      boolean isWholeNetwork)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    Duration nextNews = PROGRESS_PERIOD;
    List<ValidatorProcess> awaited = new ArrayList<>(members());
    children.keySet().stream().filter(it -> it.tenure().hasLeft()).forEach(awaited::add);
    while (!awaited.isEmpty()) {
      ValidatorProcess next = awaited.getFirst();
      if (ownsItsPorts(next) && (next.tenure().hasLeft() || isDone.test(next))) {
        awaited.removeFirst();
        continue;
      }
      Thread.sleep(PROBE_PAUSE);
      for (ValidatorProcess validator : awaited) {
        Process child = children.get(validator);
        if (child == null ? !validator.isRunning() : !child.isAlive()) {
          throw failure("validator-exited", validator, "exited");
        }
      }
      Duration waited = Duration.ofNanos(System.nanoTime() - start);
      if (waited.compareTo(timeout) > 0) {
        throw failure("not-ready", next, "is not serving after " + timeout.toSeconds() + " s");
      }
      if (waited.compareTo(nextNews) > 0) {
        nextNews = waited.plus(PROGRESS_PERIOD);
        if (isWholeNetwork) {
          requireNoWaitForLostDisks();
        }
        news.accept("waiting for " + next.title() + whyItWaits(next));
      }
    }
  }

  /** With none ready and over a tenth of the disks lost, no answer can end a wait. */
  private void requireNoWaitForLostDisks() throws IOException {
    int lost = 0;
    String why = "";
    for (ValidatorProcess validator : members()) {
      if (Files.exists(validator.logFile())) {
        lost += NodeMain.showsLostDisk(logOf(validator)) ? 1 : 0;
        String own = ownsItsPorts(validator) ? whyItWaits(validator) : "";
        why = own.isEmpty() ? why : "validator " + validator.index() + own;
      }
    }
    if (!why.isEmpty()
        && 10 * lost > members().size()
        && members().stream().noneMatch(Fleet::isReady)) {
      throw new SetupException(
          "needs-resume",
          "all are running, but an operator must resume " + why + " --config DIR/*/config.json");
    }
  }

  private static String logOf(ValidatorProcess validator) throws IOException {
    return new String(Files.readAllBytes(validator.logFile()), StandardCharsets.UTF_8);
  }

  private boolean ownsItsPorts(ValidatorProcess validator) throws IOException {
    Long from = unheardLogs.get(validator);
    if (from != null) {
      try (InputStream log = Files.newInputStream(validator.logFile())) {
        log.skipNBytes(from);
        if (new String(log.readAllBytes(), StandardCharsets.UTF_8).contains(NodeMain.LISTENING)) {
          unheardLogs.remove(validator);
        }
      }
    }
    return !unheardLogs.containsKey(validator);
  }

  private static String whyItWaits(ValidatorProcess validator) throws IOException {
    List<String> tail = Files.exists(validator.logFile()) ? logTail(validator) : List.of();
    int at = tail.isEmpty() ? -1 : tail.getLast().indexOf(NodeMain.WAITING);
    return at < 0 ? "" : ", which is " + tail.getLast().substring(at);
  }

  private static List<String> logTail(ValidatorProcess validator) throws IOException {
    List<String> lines = logOf(validator).lines().toList();
    return lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size());
  }

  private static SetupException failure(String code, ValidatorProcess validator, String what)
      throws IOException {
    List<String> tail = logTail(validator);
    return new SetupException(
        code,
        "%s %s. The end of %s:\n%s"
            .formatted(validator.title(), what, validator.logFile(), String.join("\n", tail)));
  }
}

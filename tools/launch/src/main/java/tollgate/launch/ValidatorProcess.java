package tollgate.launch;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tollgate.codec.MalformedException;
import tollgate.node.NodeMain;
import tollgate.node.config.NodeConfig;
import tollgate.node.host.SetupException;
import tollgate.schema.Tenure;
import tollgate.schema.TextFile;

/**
 * One validator on this machine, running or not.
 *
 * @param api the base URL at which this machine reaches it
 * @param folder holds its config file, its log and its process id
 */
public record ValidatorProcess(Tenure tenure, URI api, Path folder) {
  /** The variable that adds JVM options for validators. Each {@code %i} becomes the index. */
  public static final String OPTIONS_VARIABLE = "TOLLGATE_NODE_OPTS";

  /** The variable in which the launcher names the cache that training made, if there is one. */
  public static final String CACHE_VARIABLE = "TOLLGATE_NODE_CACHE";

  private static final Duration RESTART_TIME_MAX = Duration.ofSeconds(2);
  private static final Duration STOP_TIME_MAX = Duration.ofSeconds(15);

  /** The usual name of a validator's own folder. */
  static String nameOf(int index) {
    return "validator-" + index;
  }

  /** Its number in the committee, which after a change may not be its folder's. */
  public int index() {
    return tenure.index();
  }

  /** Such as {@code validator 2}. */
  String title() {
    return (tenure.seat().peer().isEmpty() ? "follower " : "validator ") + index();
  }

  public String region() {
    return tenure.seat().member().region();
  }

  public Path configFile() {
    return folder.resolve(NodeConfig.NAME);
  }

  public Path logFile() {
    return folder.resolve("node.log");
  }

  public Path dataFolder() throws IOException {
    return NodeConfig.read(configFile()).data();
  }

  /** The cores that a devnet keeps for it, if any. */
  public Cores cores() throws IOException {
    try {
      return Files.exists(coresFile()) ? Cores.parse(TextFile.read(coresFile())) : Cores.NONE;
    } catch (NumberFormatException e) {
      throw new MalformedException(coresFile() + " must list cores, such as 0-3,8");
    }
  }

  void keepCores(Cores cores) throws IOException {
    if (cores.count() == 0) {
      Files.deleteIfExists(coresFile());
    } else {
      TextFile.replace(coresFile(), cores + "\n");
    }
  }

  private Path coresFile() {
    return folder.resolve("cores");
  }

  /** The process, if it runs, whoever started it. */
  public Optional<ProcessHandle> process() {
    return processes().findFirst();
  }

  /** There are two while one that was started beside a running one has yet to give up. */
  private Stream<ProcessHandle> processes() {
    return Stream.concat(lockHolder().stream(), startedHere().stream()).distinct();
  }

  private Optional<ProcessHandle> lockHolder() {
    try {
      return LockHolder.of(dataFolder(), tenure);
    } catch (IOException | MalformedException noConfig) {
      return Optional.empty();
    }
  }

  /** The one in the pid file. A process id alone proves nothing, because ids are reused. */
  Optional<ProcessHandle> startedHere() {
    try {
      long pid = Long.parseLong(Files.readString(pidFile()).strip());
      byte[] command = commandOf(pid);
      String ending = "Main\0" + configFile() + "\0";
      return new String(command, StandardCharsets.UTF_8).endsWith(ending)
          ? ProcessHandle.of(pid)
          : Optional.empty();
    } catch (IOException | NumberFormatException e) {
      return Optional.empty();
    }
  }

  /** One that leaves the bridge starts again in place, and has no command line for a moment. */
  private static byte[] commandOf(long pid) throws IOException {
    Path process = Path.of("/proc", "" + pid);
    long deadline = System.nanoTime() + RESTART_TIME_MAX.toNanos();
    byte[] command = Files.readAllBytes(process.resolve("cmdline"));
    while (command.length == 0 && !hasEnded(process) && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(1_000_000);
      command = Files.readAllBytes(process.resolve("cmdline"));
    }
    return command;
  }

  private static boolean hasEnded(Path process) throws IOException {
    String status = Files.readString(process.resolve("status"));
    return status.contains("State:\tZ") && status.contains("Threads:\t1\n");
  }

  public boolean isRunning() {
    return process().isPresent();
  }

  /**
   * Starts it in a session of its own, on these cores if any are given, and does not wait.
   *
   * @param main {@link NodeMain}, or a tool's class whose name also ends in {@code Main}
   */
  Process start(Class<?> main, Cores cores, Share share) throws IOException {
    ReadyProbe.rememberCertificate(this);
    List<String> command = new ArrayList<>(List.of("setsid"));
    if (cores.count() > 0) {
      command.addAll(List.of("taskset", "-c", cores.toString()));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    Optional.ofNullable(System.getenv(CACHE_VARIABLE))
        .ifPresent(cache -> command.add("-XX:AOTCache=" + cache));
    command.addAll(jvmOptions(share));
    command.addAll(List.of(main.getName(), configFile().toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile().toFile()));
    builder.environment().put("CLASSPATH", absoluteClassPath());
    Process process = builder.start();
    Files.writeString(pidFile(), process.pid() + "\n");
    return process;
  }

  /** Ends it at once, as a crash would, and waits until it is gone. */
  public void kill() throws InterruptedException {
    processes().forEach(ProcessHandle::destroyForcibly);
    if (!awaitExit()) {
      throw new SetupException("cannot-stop", title() + " survived SIGKILL");
    }
  }

  public void pause() throws IOException, InterruptedException {
    signal("STOP");
  }

  public void resume() throws IOException, InterruptedException {
    signal("CONT");
  }

  /** Asks it to shut down, even if it is paused, and does not wait. */
  void requestStop() throws IOException, InterruptedException {
    signal("TERM", "CONT");
  }

  /** Whether it was gone within the time that a shutdown may take. */
  boolean awaitExit() throws InterruptedException {
    long deadline = System.nanoTime() + STOP_TIME_MAX.toNanos();
    while ((isRunning() || isDying()) && System.nanoTime() - deadline < 0) {
      Thread.sleep(10);
    }
    return !isRunning();
  }

  /** A process loses its command line before its files, and so before its lock and its ports. */
  private boolean isDying() {
    try {
      Path process = Path.of("/proc", Files.readString(pidFile()).strip());
      return Files.readAllBytes(process.resolve("cmdline")).length == 0 && !hasEnded(process);
    } catch (IOException gone) {
      return false;
    }
  }

  private void signal(String... names) throws IOException, InterruptedException {
    for (ProcessHandle process : processes().toList()) {
      String script =
          Stream.of(names)
              .map(name -> "kill -" + name + " " + process.pid())
              .collect(Collectors.joining(";"));
      new ProcessBuilder("sh", "-c", script).redirectError(Redirect.DISCARD).start().waitFor();
    }
  }

  private Path pidFile() {
    return folder.resolve("pid");
  }

  private List<String> jvmOptions(Share share) throws IOException {
    String extra = System.getenv().getOrDefault(OPTIONS_VARIABLE, "").replace("%i", "" + index());
    return Stream.concat(share.jvmOptions(hasTls()).stream(), Stream.of(extra.split("\\s+")))
        .filter(option -> !option.isBlank())
        .toList();
  }

  private boolean hasTls() {
    try {
      return NodeConfig.read(configFile()).listen().apiTls().isPresent();
    } catch (IOException | MalformedException reportedByTheNode) {
      return false;
    }
  }

  private static String absoluteClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}

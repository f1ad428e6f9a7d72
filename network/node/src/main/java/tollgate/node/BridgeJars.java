package tollgate.node;

import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tollgate.node.host.SetupException;

/** Finds the bridge. A release has it beside {@code lib}, and a checkout builds it. */
final class BridgeJars {
  private static final System.Logger LOG = System.getLogger("tollgate.node");

  private BridgeJars() {}

  static ClassLoader load() throws IOException, InterruptedException {
    URL own = BridgeJars.class.getProtectionDomain().getCodeSource().getLocation();
    Path top = Path.of(URI.create(own.toString())).resolve("../..").normalize();
    Path builder = top.resolveSibling("tools/released");
    Path folder =
        top.endsWith("dist") && Files.exists(builder) ? built(builder) : top.resolve("bridge");
    List<URL> jars = new ArrayList<>();
    try (Stream<Path> files = Files.isDirectory(folder) ? Files.list(folder) : Stream.empty()) {
      for (Path jar : files.filter(it -> it.toString().endsWith(".jar")).sorted().toList()) {
        jars.add(jar.toUri().toURL());
      }
    }
    if (jars.isEmpty()) {
      throw missing("Unpack the whole release again, with " + folder);
    }
    return new URLClassLoader(
        "bridge", jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }

  static SetupException missing(String remedy) {
    return new SetupException(
        "no-bridge",
        "this node must run rules from before 7, and the bridge that has them is missing. Its data is unchanged. "
            + remedy);
  }

  private static Path built(Path builder) throws IOException, InterruptedException {
    LOG.log(System.Logger.Level.INFO, "finding the bridge, which takes a minute to build once");
    Process build =
        new ProcessBuilder(builder.toString(), "bridge")
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String folder = new String(build.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (build.waitFor() != 0) {
      throw missing(
          "Building it takes git, Maven and the repository's whole history. Run `tools/released bridge` to see what is lacking, or use a release");
    }
    return Path.of(folder.strip(), "dist", "lib");
  }
}

package tollgate.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemorySharesTest {
  /** As measured on a follower whose API, with TLS, was full. */
  private static final int OUTSIDE_THE_HEAP_MIB = 325;

  private static final String SHARE = "-XX:MaxRAMPercentage=";

  @TempDir Path release;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "node --config f/config.json",
        "node --config=f/config.json --json",
        "follow --archive --dir f",
        "--json follow --dir=f"
      })
  void theHeapLeavesRoomForTlsInOneGibibyte(String command) throws IOException {
    installWithAJvmThatPrintsItsOptions();
    Path config = Files.createDirectory(release.resolve("f")).resolve("config.json");

    Files.writeString(config, "{\"apiTls\":\n  {\"key\": \"k\", \"certificate\": \"c\"}}");
    assertThat(heapMiB(optionsOf(command)))
        .isLessThan(1024 - OUTSIDE_THE_HEAP_MIB)
        .isEqualTo(heapMiB(new Share(1, 1 << 30).jvmOptions(/* hasTls= */ true)));

    Files.writeString(config, "{\"apiTls\": null}");
    assertThat(heapMiB(optionsOf(command)))
        .isEqualTo(768)
        .isEqualTo(heapMiB(new Share(1, 1 << 30).jvmOptions(/* hasTls= */ false)));
  }

  private void installWithAJvmThatPrintsItsOptions() throws IOException {
    Files.copy(Path.of("../../tollgate"), release.resolve("tollgate"));
    Path lib = Files.createDirectory(release.resolve("lib"));
    Files.createFile(lib.resolve("tollgate.jar"));
    for (String name : List.of("validator.options", "many-cores.options", "tls.options")) {
      Files.copy(Path.of("src/main/resources/tollgate/launch", name), lib.resolve(name));
    }
    Files.writeString(release.resolve("release"), "JAVA_VERSION=\"25\"");
    Path java = Files.createDirectory(release.resolve("bin")).resolve("java");
    Files.writeString(java, "#!/bin/sh\nfor it; do case $it in @*) cat \"${it#@}\";; esac; done");
    assertThat(java.toFile().setExecutable(true)).isTrue();
  }

  private List<String> optionsOf(String command) throws IOException {
    var script = new ProcessBuilder(("bash tollgate " + command).split(" "));
    script.environment().put("JAVA_HOME", release.toString());
    try (var output = script.directory(release.toFile()).start().inputReader()) {
      return output.lines().toList();
    }
  }

  private static double heapMiB(List<String> options) {
    String last = options.stream().filter(it -> it.startsWith(SHARE)).toList().getLast();
    return 1024 * Double.parseDouble(last.substring(SHARE.length())) / 100;
  }
}

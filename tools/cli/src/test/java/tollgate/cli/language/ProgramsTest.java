package tollgate.cli.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.schema.JsonValue;

/**
 * Each story is {@code == title}, a program that prints on {@code out}, {@code --} and what it
 * prints. Its bound is within 1.5 times what it uses, unless the title says {@code (loose)}.
 */
class ProgramsTest {
  @TempDir Path folder;

  @TestFactory
  Stream<DynamicTest> ordinaryProgramsProveAndRun() throws IOException {
    Path file =
        Path.of(System.getProperty("tollgate.root"), "tools/cli/src/test/resources/programs.txt");
    return Stream.of(Files.readString(file).split("\n(?=== )"))
        .map(story -> story.split("\n(--\n)?", 2))
        .map(parts -> dynamicTest(parts[0], () -> check(parts[0], parts[1].split("\n--\n", -1))));
  }

  private void check(String title, String[] story) throws IOException {
    String source = "new out(`rho:io:stdout`) in {\n" + story[0] + "\n}";
    Call call = Call.of("run", Files.writeString(folder.resolve("story.rho"), source), "--json");
    assertThat(call.exitCode()).as(call.out()).isZero();
    JsonValue receipt = call.json().get("receipts").list(it -> it).getFirst();
    assertThat(receipt.get("output").list(JsonValue::text)).isEqualTo(story[1].lines().toList());
    if (!title.endsWith("(loose)")) {
      assertThat(2 * receipt.get("bound").nat())
          .isLessThanOrEqualTo(3 * receipt.get("reductions").nat());
    }
  }
}

package tollgate.cli.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.schema.JsonValue;

/**
 * Each story is {@code == title}, its files under {@code -- name.rho}, {@code -- run} with the
 * words for that command, and all that is printed on {@code out}. Nothing may fault. A story that
 * expects a refusal gives its code, and the next story must use the way to write it that the
 * refusal showed.
 */
class BusinessTest {
  private static final String PRINTER = "new out(`rho:io:stdout`), ";

  @TempDir Path folder;
  private String shownWay = "";

  @TestFactory
  Stream<DynamicTest> ordinaryBusinessProgramsProveAndRun() throws IOException {
    Path file =
        Path.of(System.getProperty("tollgate.root"), "tools/cli/src/test/resources/business.txt");
    return Stream.of(Files.readString(file).split("\n+(?=== )"))
        .map(story -> story.split("\n-- ", -1))
        .map(parts -> dynamicTest(parts[0], () -> check(List.of(parts))));
  }

  private void check(List<String> parts) throws IOException {
    for (String part : parts.subList(1, parts.size() - 1)) {
      String[] file = part.split("\n", 2);
      Files.writeString(folder.resolve(file[0]), file[1].replaceFirst("(?m)^new ", PRINTER));
    }
    assertThat(String.join(" ", parts).replaceAll("\\s+", " "))
        .contains(shownWay.split("\\.\\.\\.", -1));
    shownWay = "";
    List<String> lines = parts.getLast().lines().toList();
    Call call =
        Call.of(
            Stream.of((lines.getFirst() + " --json").split(" ", -1))
                .map(word -> word.endsWith(".rho") ? folder.resolve(word) : word)
                .toArray());
    List<String> expected = lines.subList(1, lines.size());
    if (expected.getFirst().startsWith("refused ")) {
      assertThat("refused " + call.errorCode()).isEqualTo(expected.getFirst());
      shownWay =
          Stream.of(call.json().get("error").get("advice").text().split("`", -1))
              .filter(it -> it.contains("{"))
              .findFirst()
              .orElseThrow();
      return;
    }
    assertThat(call.exitCode()).as(call.out()).isZero();
    List<JsonValue> receipts =
        Stream.of("receipts", "followUps")
            .flatMap(field -> call.json().get(field).list(it -> it).stream())
            .toList();
    assertThat(receipts).allMatch(it -> it.get("faults").list(fault -> fault).isEmpty());
    Stream<String> printed =
        receipts.stream().flatMap(it -> it.get("output").list(JsonValue::text).stream());
    // What is held includes deposits, which are a few tokens. The stories' money comes in
    // thousands.
    String held = "held " + call.json().get("supply").get("held").nat() / 1000 * 1000;
    assertThat(Stream.concat(printed, Stream.of(held))).containsExactlyElementsOf(expected);
  }
}

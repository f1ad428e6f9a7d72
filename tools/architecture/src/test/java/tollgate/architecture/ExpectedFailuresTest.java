package tollgate.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** It reads the source, since no module has another's tests on its class path. */
final class ExpectedFailuresTest {
  private static final Path ROOT = Path.of(System.getProperty("tollgate.root"));
  private static final Pattern MODULE = Pattern.compile("<module>(.*)</module>");
  private static final Pattern MARK = Pattern.compile("@[\\w.]*ExpectedToFail(\\([^)]*\\))?");

  /** One that took any exception would also pass with a broken set-up. */
  @Test
  void eachNamesHowItFails() throws IOException {
    assertThat(marks())
        .allSatisfy(
            mark ->
                assertThat(mark)
                    .containsPattern("withExceptions =[^)]*\\.class")
                    .doesNotContainPattern("\\b(Throwable|Error|(Runtime)?Exception)\\.class"));
  }

  private static List<String> marks() throws IOException {
    List<String> marks = new ArrayList<>();
    for (MatchResult module : matches(MODULE, ROOT.resolve("pom.xml"))) {
      try (Stream<Path> files = Files.walk(ROOT.resolve(module.group(1), "src"))) {
        for (Path file : files.filter(it -> it.toString().endsWith(".java")).toList()) {
          matches(MARK, file).forEach(it -> marks.add(file.getFileName() + ": " + it.group()));
        }
      }
    }
    return marks;
  }

  private static List<MatchResult> matches(Pattern pattern, Path file) throws IOException {
    return pattern.matcher(Files.readString(file)).results().toList();
  }
}

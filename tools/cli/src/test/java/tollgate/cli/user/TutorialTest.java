package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class TutorialTest {
  private static final String PAGE = "tutorial.md";

  @Test
  @Timeout(300)
  void everyCommandPrintsWhatTheTutorialShows(@TempDir Path folder) throws IOException {
    Desk desk = new Desk(folder);
    Files.writeString(folder.resolve("countdown.rho"), Desk.blocks(PAGE, "rholang").getFirst());
    List<List<String>> steps =
        Desk.blocks(PAGE, "console").stream()
            .flatMap(block -> List.of(block.split("(?m)^\\$ ")).stream())
            .filter(step -> step.startsWith("tollgate "))
            .map(step -> step.lines().toList())
            .toList();
    assertThat(steps).hasSizeGreaterThan(15);
    try {
      for (List<String> step : steps) {
        List<String> shown = step.subList(1, step.size());
        boolean isRefused = shown.stream().anyMatch(line -> line.startsWith("refused"));
        String printed = desk.type(step.getFirst(), isRefused);
        shown.forEach(line -> assertThat("\n" + printed).as(step.getFirst()).contains("\n" + line));
      }
    } finally {
      desk.run("devnet down --dir net");
    }
  }
}

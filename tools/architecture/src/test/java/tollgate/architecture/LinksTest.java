package tollgate.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Follows every link from the README on. The journal is a record, so its own links may age. */
final class LinksTest {
  private static final Path ROOT = Path.of(System.getProperty("tollgate.root")).normalize();
  private static final Pattern BLOCK = Pattern.compile("(?ms)^```.*?^```");
  private static final Pattern LINK = Pattern.compile("]\\(([^)#:\\s]*)(?:#([^)\\s]+))?\\)");
  private static final Pattern UNFIXED = Pattern.compile("(?m)^- Status: (open|no fix)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");

  @Test
  void eachLeadsToAFileAndToItsHeading() throws IOException {
    List<Path> pages = new ArrayList<>(List.of(ROOT.resolve("README.md")));
    List<String> broken = new ArrayList<>();
    for (int next = 0; next < pages.size(); next++) {
      Path page = pages.get(next);
      String text = prose(page).replaceAll("`[^`\n]*`", "");
      for (MatchResult link : LINK.matcher(text).results().toList()) {
        Path to = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1)).normalize();
        if (!Files.exists(to) || (link.group(2) != null && !anchors(to).contains(link.group(2)))) {
          broken.add(ROOT.relativize(page) + ": " + link.group());
        } else if (isPage(to) && !pages.contains(to)) {
          pages.add(to);
        }
      }
    }
    assertThat(broken).isEmpty();
    assertThat(pages).contains(ROOT.resolve("ledger/README.md"));
  }

  @Test
  void theKnownIssuesLinkToEveryBugThatIsNotFixed() throws IOException {
    String issues = prose(ROOT.resolve("docs/known-issues.md"));
    List<String> misfiled = new ArrayList<>();
    try (var bugs = Files.newDirectoryStream(ROOT.resolve("journal/bugs"), "*.md")) {
      for (Path bug : bugs) {
        String link = "bugs/" + bug.getFileName();
        if (UNFIXED.matcher(prose(bug)).find() != issues.contains(link)) {
          misfiled.add(link);
        }
      }
    }
    assertThat(misfiled).as("fixed but listed, or open but not").isEmpty();
  }

  private static boolean isPage(Path file) {
    return file.toString().endsWith(".md") && !file.startsWith(ROOT.resolve("journal"));
  }

  private static List<String> anchors(Path page) throws IOException {
    return HEADING
        .matcher(prose(page))
        .results()
        .map(
            it -> it.group(1).toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static String prose(Path page) throws IOException {
    return BLOCK.matcher(Files.readString(page)).replaceAll("");
  }
}

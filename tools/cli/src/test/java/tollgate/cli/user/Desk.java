package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tollgate.cli.Call;

/** Runs the manuals' command lines as if typed in one folder, with TOLLGATE_NETWORK=net. */
record Desk(Path folder) {
  static final Path ROOT = Path.of(System.getProperty("tollgate.root"));

  private static final Pattern OWN_FILE = Pattern.compile("(\\w+\\.(key|purse|json|rho)|^net)$");
  private static final Set<String> TAKES_NO_NETWORK =
      Set.of("key", "purse", "sign", "prove", "run", "devnet");

  /** The fenced blocks of one language in a page under docs/. */
  static List<String> blocks(String page, String language) throws IOException {
    return Pattern.compile("(?ms)^```" + language + "\n(.*?)^```$")
        .matcher(Files.readString(ROOT.resolve("docs").resolve(page)))
        .results()
        .map((MatchResult block) -> block.group(1))
        .toList();
  }

  Path net() {
    return folder.resolve("net");
  }

  /** Runs a whole line, which must work unless it is to be refused, and returns what it shows. */
  String type(String line, boolean isRefused) throws IOException {
    String[] parts = line.substring("tollgate ".length()).split(" > ", 2);
    Call call = run(parts[0]);
    assertThat(call.exitCode())
        .as(line + "\n" + call.out() + call.err())
        .isEqualTo(isRefused ? 1 : 0);
    if (parts.length == 2) {
      Files.writeString(folder.resolve(parts[1]), call.out());
    }
    return call.out().replace(folder + "/", "");
  }

  Call run(String words) {
    List<Object> args = new ArrayList<>();
    for (String word : words.split(" ", -1)) {
      args.add(
          word.startsWith("examples/")
              ? ROOT.resolve(word)
              : OWN_FILE.matcher(word).replaceAll(Matcher.quoteReplacement(folder + "/") + "$0"));
    }
    if (!TAKES_NO_NETWORK.contains(args.getFirst())) {
      args.addAll(List.of("--dir", net()));
    }
    return Call.of(args.toArray());
  }
}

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
import java.util.stream.IntStream;
import tollgate.cli.Call;
import tollgate.client.Client;
import tollgate.client.ValidatorApi;
import tollgate.schema.NetworkFile;

/** Runs the manuals' command lines as if typed in one folder, with TOLLGATE_NETWORK=net. */
record Desk(Path folder) {
  static final Path ROOT = Path.of(System.getProperty("tollgate.root"));

  private static final Pattern OWN_FILE =
      Pattern.compile("(\\w+\\.(key|purse|account|json|rho|scenario|csv)|^net)$");
  private static final Pattern LISTING = Pattern.compile("(?ms)^```\\w+\n// (\\S+)\n(.*?)^```$");
  private static final Pattern SESSION = Pattern.compile("(?ms)^```console\n(.*?)^```$");
  private static final Pattern READ = Pattern.compile("(balance|view|state|history) .*");
  private static final Set<String> TAKES_NO_NETWORK =
      Set.of("key", "purse", "sign", "prove", "run", "scenario", "devnet");

  /** Saves each listing of a page under the name in its first line, and returns those names. */
  List<String> saveListings(String page) throws IOException {
    List<String> names = new ArrayList<>();
    for (MatchResult listing : LISTING.matcher(text(page)).results().toList()) {
      String name = listing.group(1);
      if (name.startsWith("examples/")) {
        assertThat(Files.readString(ROOT.resolve(name))).contains(listing.group(2));
      } else {
        Files.writeString(folder.resolve(name), listing.group(2));
        names.add(name);
      }
    }
    return names;
  }

  /** Types a page's console blocks. Each line shown must begin a line that is printed. */
  int follow(String page) throws IOException {
    saveListings(page);
    List<List<String>> steps =
        SESSION
            .matcher(text(page))
            .results()
            .flatMap(block -> Pattern.compile("(?m)^\\$ ").splitAsStream(block.group(1)))
            .filter(step -> step.startsWith("tollgate "))
            .map(step -> step.lines().toList())
            .toList();
    assertThat(steps).as(page).isNotEmpty();
    for (List<String> step : steps) {
      List<String> shown = step.subList(1, step.size());
      boolean isBad = shown.stream().anyMatch(line -> line.matches("(refused|faulted) .*"));
      String printed = type(step.getFirst(), isBad);
      shown.forEach(line -> assertThat("\n" + printed).as(step.getFirst()).contains("\n" + line));
    }
    return steps.size();
  }

  private static String text(String page) throws IOException {
    return Files.readString(ROOT.resolve("docs").resolve(page));
  }

  Path net() {
    return folder.resolve("net");
  }

  /** Runs a whole line, which must work unless it is to be refused, and returns what it shows. */
  String type(String line, boolean isRefused) throws IOException {
    String[] parts = line.substring("tollgate ".length()).split(" > ", 2);
    if (READ.matcher(parts[0]).matches()) {
      awaitLaggards();
    }
    Call call = run(parts[0]);
    assertThat(call.exitCode())
        .as(line + "\n" + call.out() + call.err())
        .isEqualTo(isRefused ? 1 : 0);
    if (parts.length == 2) {
      Files.writeString(folder.resolve(parts[1]), call.out());
    }
    return call.out().replace(folder + "/", "");
  }

  /** With no --min-height a balance is only recent, and a test types faster than a person. */
  void awaitLaggards() throws IOException {
    try (Client client = Client.open(NetworkFile.read(net()))) {
      List<ValidatorApi> all =
          IntStream.range(0, client.network().validators().size())
              .mapToObj(client::validator)
              .toList();
      long height = all.stream().mapToLong(it -> it.status().join().height()).max().orElseThrow();
      for (int each = 0; each < all.size(); each++) {
        Call call = run("balance dev:0 --validator %d --min-height %d".formatted(each, height));
        assertThat(call.exitCode()).as(call.err()).isZero();
      }
    }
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

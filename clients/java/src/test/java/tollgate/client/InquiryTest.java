package tollgate.client;

import static java.util.function.UnaryOperator.identity;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;

/** Runs {@code vectors/inquiries.txt} and {@code keeping.txt}, as the TypeScript client does. */
class InquiryTest {
  private final Map<URI, Queue<String>> scripts = new HashMap<>();

  static Stream<String> rows() throws IOException {
    return Stream.concat(rowsOf("inquiries"), rowsOf("keeping").map(InquiryTest::asARead));
  }

  private static Stream<String> rowsOf(String table) throws IOException {
    return Files.readAllLines(
            Path.of(System.getProperty("tollgate.root"), "vectors", table + ".txt"))
        .stream()
        .filter(it -> !it.isEmpty() && !it.startsWith("#"));
  }

  private static String asARead(String keeping) {
    return keeping
        .replaceFirst("^none \\|", "proved | pruned")
        .replaceFirst("^all \\|", "cuts | pruned")
        .replaceFirst("\\| (not-yet|no-word)$", "| not-ready,busy,unreachable")
        .replaceFirst("\\| (\\S+)$", "| | $1")
        .replace("has", "A")
        .replace("not-yet", "busy")
        .replace("no-word", "unreachable")
        .replace("gone", "pruned");
  }

  @ParameterizedTest
  @MethodSource("rows")
  void aReadEndsAsTheTableSays(String row) {
    List<String> cells = Stream.of(row.split("\\|", -1)).map(String::strip).toList();
    List<String> ofValidators = scriptsIn(cells.get(1));
    List<String> ofFollowers = scriptsIn(cells.get(2));
    try (MockNetwork network = new MockNetwork(Math.max(1, ofValidators.size()));
        MockNetwork followers = new MockNetwork(Math.max(1, ofFollowers.size()))) {
      cast(network, ofValidators);
      Options options =
          Options.DEFAULT.withPatienceMs(5_000).withFollowers(cast(followers, ofFollowers));
      try (Client client =
          network.open(ofValidators.isEmpty() ? options.withOnlyFollowers() : options)) {
        assertThat(read(client, cells.getFirst()).exceptionally(InquiryTest::wordOf).join())
            .as(row)
            .matches(end -> Stream.of(cells.getLast().split(",", -1)).anyMatch(end::startsWith));
      }
    }
  }

  private CompletableFuture<String> read(Client client, String kind) {
    Dispatch dispatch = client.dispatch();
    return switch (kind) {
      case "proved" -> client.proved(0, it -> answer(it, dispatch));
      case "cuts" ->
          dispatch.read(
              dispatch.withFollowers(List.of()), 0, it -> answer(it, dispatch), Agreement.ofCuts());
      case "polled" -> polled(dispatch, 30);
      default -> client.borneOut(it -> answer(it, dispatch), identity());
    };
  }

  private CompletableFuture<String> polled(Dispatch dispatch, int tries) {
    var read = dispatch.read(List.of(0, 1, 2), 0, it -> answer(it, dispatch), Agreement.ofCuts());
    return tries == 1 ? read : read.exceptionallyCompose(_ -> polled(dispatch, tries - 1));
  }

  @Test
  void anExcuseForACheckpointIsNoAnswerToAnotherRead() {
    try (MockNetwork network = new MockNetwork(4);
        Client client = network.open(Options.DEFAULT.withPatienceMs(5_000))) {
      network.get(0).refuseReads(new Problem(ErrorCode.UNKNOWN, "no one publishes that name"));
      network.get(0).refusedPath = "/v1/checkpoints/latest";
      List.of(1, 2, 3).forEach(it -> network.get(it).stop());
      assertThat(
              client
                  .dispatch()
                  .onceCommitteeIsKnown(true)
                  .handle((_, thrown) -> wordOf(thrown))
                  .join())
          .startsWith("not-ready");
    }
  }

  @Test
  void oneThatIsTooBusyToShowHandoversIsNoLiar() {
    try (MockNetwork network = new MockNetwork(1);
        Client client = network.open(Options.DEFAULT)) {
      network.get(0).refuseReads(new Problem(ErrorCode.BUSY, "later"));
      network.get(0).refusedPath = "/v1/handovers";
      network.handOverTo(1);
      assertThat(client.validator(0).latest().handle((_, thrown) -> wordOf(thrown)).join())
          .startsWith("busy");
    }
  }

  private static List<String> scriptsIn(String cell) {
    return Stream.of(cell.split(" ", -1))
        .filter(it -> !it.isEmpty())
        .map(it -> (it.contains("*") ? it : "1*" + it).split("\\*", -1))
        .flatMap(it -> Collections.nCopies(Integer.parseInt(it[0]), it[1]).stream())
        .toList();
  }

  private List<URI> cast(MockNetwork mocks, List<String> parts) {
    List<URI> apis =
        mocks.file.validators().stream().limit(parts.size()).map(NetworkFile.Seat::api).toList();
    MockLedger ledger = new MockLedger(mocks, 1);
    for (int i = 0; i < parts.size(); i++) {
      ledger.serve(mocks.get(i), parts.get(i).equals("stale") ? "stale" : "ready", 1, identity());
      String words = parts.get(i).replace("stale", "behind");
      scripts.put(apis.get(i), new ArrayDeque<>(List.of(words.split(",", -1))));
    }
    return apis;
  }

  private CompletableFuture<String> answer(ValidatorApi asked, Dispatch dispatch) {
    Queue<String> words = scripts.getOrDefault(asked.base(), new ArrayDeque<>());
    String word = words.size() > 1 ? words.remove() : words.element();
    if (word.equals("silent")) {
      return new CompletableFuture<>();
    }
    if (word.startsWith("~")) {
      CompletableFuture<String> late = new CompletableFuture<>();
      dispatch
          .threads()
          .onLoop(() -> dispatch.after(2_000, () -> late.complete(word.substring(1))));
      return late;
    }
    if (Character.isUpperCase(word.charAt(0))) {
      return CompletableFuture.completedFuture(word);
    }
    String[] parts = (word + "//").split("/", -1);
    ErrorCode code = ErrorCode.valueOf(parts[0].toUpperCase(Locale.ROOT).replace('-', '_'));
    throw new ApiException(new Problem(code, parts[1], parts[2]));
  }

  private static String wordOf(Throwable thrown) {
    Problem problem = ApiException.problemOf(thrown);
    return String.join("/", Json.word(problem.code()), problem.reason(), problem.message());
  }
}

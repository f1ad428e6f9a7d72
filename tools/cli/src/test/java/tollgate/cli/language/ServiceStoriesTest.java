package tollgate.cli.language;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.schema.JsonValue;

/**
 * Runs the examples. A story is {@code == title}, the label of the service {@code s} with the words
 * that deploy it, its calls, and the {@code gains} of users 1 to 4. A call is {@code USER [at MS]:
 * code [=> its output or fault]}, where {@code me} is that user's purse and {@code u1} to {@code
 * u4} are addresses.
 */
class ServiceStoriesTest {
  private static final Path ROOT = Path.of(System.getProperty("tollgate.root"));
  private static final Pattern CALL = Pattern.compile("(\\d)(?: at (\\d+))?: (.*?)(?: => (.*))?");

  @TempDir Path folder;

  @TestFactory
  Stream<DynamicTest> eachPartyEndsWithWhatItIsOwed() throws IOException {
    String stories = Files.readString(ROOT.resolve("tools/cli/src/test/resources/services.txt"));
    return Stream.of(stories.split("\n\n"))
        .map(it -> it.lines().toList())
        .map(lines -> DynamicTest.dynamicTest(lines.getFirst(), () -> check(lines)));
  }

  private void check(List<String> lines) throws IOException {
    List<String> deploying = List.of(lines.get(1).split(" ", -1));
    List<Object> words = new ArrayList<>(List.of("run", "--json"));
    deploying.stream().skip(1).map(this::resolved).forEach(words::add);
    IntStream.rangeClosed(1, 4).forEach(user -> words.add("--arg=u" + user + "=dev:" + user));
    long deployed = words.stream().filter(Path.class::isInstance).count();
    List<String> expected = new ArrayList<>();
    for (String line : lines.subList(2, lines.size() - 1)) {
      Matcher call = CALL.matcher(line);
      assertThat(call.matches()).as(line).isTrue();
      expected.add(Objects.requireNonNullElse(call.group(4), ""));
      long number = deployed + expected.size();
      words.add(
          Files.writeString(
              folder.resolve(number + ".rho"), block(deploying.getFirst(), call.group(3))));
      words.add("--purse=" + number + ":me=dev:" + call.group(1));
      if (call.group(2) != null) {
        words.add("--at=" + number + "=" + call.group(2));
      }
    }
    Call run = Call.of(words.toArray());
    assertThat(run.json().find("error")).as(run.out()).isEmpty();
    assertThat(run.json().get("receipts").list(ServiceStoriesTest::outcome).stream().skip(deployed))
        .containsExactlyElementsOf(expected);
    assertThat(run.json().get("followUps").list(ServiceStoriesTest::outcome))
        .allMatch(String::isEmpty);
    String[] gains = lines.getLast().split(" ", -1);
    for (int user = 1; user < gains.length; user++) {
      assertThat(run.out().substring(run.out().indexOf("\"changes\"")))
          .containsPattern("\"dev:" + user + "\":\"?" + gains[user] + "\\b");
    }
  }

  private Object resolved(String word) {
    return word.endsWith(".rho") ? ROOT.resolve("examples/services").resolve(word) : word;
  }

  private static String block(String label, String code) {
    return """
        param u1: Address, u2: Address, u3: Address, u4: Address
        purse me
        import service s = "%s"
        %s
        atomic as me { %s }
        """
        .formatted(label, code.contains("carriers.") ? "import service carriers" : "", code);
  }

  private static String outcome(JsonValue receipt) {
    List<String> said = new ArrayList<>(receipt.get("output").list(JsonValue::text));
    said.addAll(
        receipt.get("faults").list(it -> it.get("code").text() + ": " + it.get("message").text()));
    return receipt.get("status").text().equals("refused") ? "refused" : String.join(", ", said);
  }
}

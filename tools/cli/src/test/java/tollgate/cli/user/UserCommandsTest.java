package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.node.launch.Devnet;
import tollgate.node.launch.Lease;
import tollgate.schema.JsonValue;

/** Against four real validators. */
@Timeout(300)
class UserCommandsTest {
  private static final Path ROOT = Path.of(System.getProperty("tollgate.root"));
  private static final Pattern OWN_FILE = Pattern.compile("\\w+\\.(key|purse|json)$");
  private static final Set<String> OFFLINE = Set.of("key", "purse", "sign");

  @TempDir static Path folder;
  private static Path net;
  private static Lease lease;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    net = folder.resolve("net");
    Devnet devnet = Devnet.openOrCreate(net, Devnet.Shape.SMALL);
    lease = devnet.lease();
    devnet.up(_ -> {});
  }

  @AfterAll
  static void stop() {
    lease.close();
  }

  @Test
  void theManualsCommandsWorkInOrder() throws IOException {
    StringBuilder said = new StringBuilder();
    for (String line : Files.readAllLines(ROOT.resolve("docs/cli.md"))) {
      if (line.startsWith("tollgate ")) {
        String[] parts = line.substring("tollgate ".length()).split(" > ", 2);
        Call call = run(parts[0]);
        assertThat(call.exitCode()).as(line + "\n" + call.out() + call.err()).isZero();
        said.append(call.out());
        if (parts.length == 2) {
          Files.writeString(folder.resolve(parts[1]), call.out());
        }
      }
    }
    assertThat(said)
        .containsSubsequence(
            "dry run: would be executed",
            "verified: executed",
            "20,000 tokens",
            "-20,0",
            "awaited",
            "All have signed",
            "(Stack) for a toll",
            "300 more",
            "(\"sold\", \"7\", 300)",
            "(\"won\", \"7\", 300)");
  }

  @Test
  void aFileRunsOnceHoweverOftenItIsSubmitted() {
    run("transfer 77 --from dev:20 --to dev:21 --out once.json");
    JsonValue first = run("submit once.json --validator 0 --json").json();
    JsonValue second = run("submit once.json --validator 3 --json").json();
    JsonValue found = run("receipt " + first.get("id").text() + " --wait --json").json();
    long height = first.get("height").nat();
    assertThat(List.of(second, found)).allMatch(each -> each.get("height").nat() == height);
    assertThat(run("balance dev:21 --json --min-height " + height).json().get("balance").nat())
        .isEqualTo(1_000_000_077);
  }

  @Test
  void aRefusalIsAReceiptAndABadResult() {
    Call call = run("transfer 2000000000 --from dev:22 --payer dev:23 --to dev:24 --json");
    assertThat(call.exitCode()).isEqualTo(1);
    assertThat(call.json().get("refusal").get("shortfall").nat()).isEqualTo(1_000_000_000);
  }

  @Test
  void anEmptyPurseIsNamedWithoutWaitingOutTheTimeout() {
    run("key new empty.key");
    Call call = run("transfer 1 --from empty.key --to dev:0 --timeout 86400 --json");
    assertThat(call.json().get("error").get("reason").text()).isEqualTo("short-of-funds");
  }

  @Test
  void aSavedAnswerDoesNotVerifyOnceEditedOrOnAnotherNetwork() throws IOException {
    String saved = run("balance dev:25 --json").out();
    Path file = Files.writeString(folder.resolve("saved.json"), saved);
    assertThat(run("verify saved.json").exitCode()).isZero();
    Path other = Devnet.openOrCreate(folder.resolve("other"), Devnet.Shape.SMALL).folder();
    assertThat(Call.of("verify", file, "--dir", other, "--json").errorCode())
        .isEqualTo("not-certified");
    Files.writeString(file, saved.replace("\"balance\":1", "\"balance\":9"));
    assertThat(run("verify saved.json --json").errorCode()).isEqualTo("altered");
  }

  @Test
  void aCallerIsProvedAgainstTheNamesOnTheLedger() throws IOException {
    deploy(
        """
        new echo, out(`rho:io:stdout`) in {
          publish echo | contract echo(@x) = { out!(x) } | contract @"board"(@x) = { out!([x]) }
        }
        """,
        "--key dev:26");
    JsonValue receipt =
        deploy("import echo\necho!(\"貨\") | @\"board\"!(1)", "--key dev:27 --import echo=dev:26");
    assertThat(receipt.get("output").list(JsonValue::text))
        .containsExactlyInAnyOrder("\"貨\"", "[1]");
  }

  @Test
  void theDemoKeepsItsPromises() {
    Call demo = Call.of("demo", "--json");
    assertThat(demo.json().get("ok").bool()).as(demo.err()).isTrue();
    assertThat(demo.json().get("receipts").list(each -> each.get("status").text()))
        .containsOnlyOnce("refused");
  }

  private static JsonValue deploy(String source, String options) throws IOException {
    Path file = Files.writeString(Files.createTempFile(folder, "program", ".rho"), source);
    Call call = run("deploy " + file + " --json " + options);
    assertThat(call.exitCode()).as(call.out()).isZero();
    return call.json();
  }

  /** Runs a line as if in the test's folder, with TOLLGATE_NETWORK set. */
  private static Call run(String line) {
    List<Object> args = new ArrayList<>();
    for (String word : line.split(" ", -1)) {
      args.add(
          word.startsWith("examples/")
              ? ROOT.resolve(word)
              : OWN_FILE.matcher(word).replaceAll(Matcher.quoteReplacement(folder + "/") + "$0"));
    }
    if (!OFFLINE.contains(args.getFirst())) {
      args.addAll(List.of("--dir", net));
    }
    return Call.of(args.toArray());
  }
}

package tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MainTest {
  @Test
  void aBadCallExitsWithTwoAndStillAnswersInJson() {
    for (Call call :
        new Call[] {
          Call.of("--json"),
          Call.of("nonsense", "--json"),
          Call.of("key", "--json"),
          Call.of("key", "new", "--json"),
          Call.of("--json", "transfer", "many", "--to", "dev:1")
        }) {
      assertThat(call.exitCode()).isEqualTo(2);
      assertThat(call.errorCode()).isEqualTo("usage");
      assertThat(call.out().lines()).hasSize(1);
    }
  }

  @Test
  void aReadableErrorGoesToStandardErrorWithAdvice() {
    Call call = Call.of("balanse");
    assertThat(call.out()).isEmpty();
    assertThat(call.err()).contains("there is no command balanse", "Did you mean balance?");
    assertThat(Call.of("transfer", "1,000").err()).contains("'1,000' is not a whole number");
  }

  @Test
  void everyCommandHasHelp() {
    assertThat(Call.of("--help").out()).contains("deploy", "devnet");
    assertThat(Call.of("help")).isEqualTo(Call.of("--help"));
    assertThat(Call.of("help", "key", "new").out()).startsWith("Usage: tollgate key new");
    for (Entry entry : tollgate.cli.user.Commands.ALL) {
      Call call = Call.of(entry.name(), "--help");
      assertThat(call.exitCode()).isZero();
      assertThat(call.out()).startsWith("Usage: tollgate " + entry.name());
    }
  }

  @Test
  void anAnswerThatCannotBeWrittenIsAnErrorUnlessItsReaderHasLeft() throws Exception {
    Process full = launch("--version").redirectOutput(new File("/dev/full")).start();
    assertThat(full.errorReader().lines()).anyMatch(it -> it.contains("do not repeat it"));
    assertThat(full.waitFor()).isEqualTo(3);

    Process piped = launch("--version").start();
    piped.getInputStream().close();
    assertThat(piped.waitFor()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"transfer", "submit", "upgrade"})
  void norIsItForACommandThatPays(String command) throws Exception {
    Process full = launch(command, "--help").redirectOutput(new File("/dev/full")).start();
    assertThat(full.errorReader().lines()).anyMatch(it -> it.contains("do not repeat it"));
    assertThat(full.waitFor()).isZero();
  }

  private static ProcessBuilder launch(String... words) {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    ProcessBuilder process = new ProcessBuilder(java, "-cp", classes, Main.class.getName());
    process.command().addAll(List.of(words));
    process.environment().put("LC_ALL", "C.UTF-8");
    return process;
  }

  @Test
  void aProgramsOutputCannotSteerTheTerminal() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    PrintStream out = new PrintStream(bytes, true, StandardCharsets.UTF_8);
    new Console(out, out, false).result("", "貨\u001b[2J\rx");
    assertThat(bytes.toString(StandardCharsets.UTF_8)).isEqualTo("貨\uFFFD[2J\uFFFDx\n");
  }
}

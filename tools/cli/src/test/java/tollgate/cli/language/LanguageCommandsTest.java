package tollgate.cli.language;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.cli.Call;
import tollgate.schema.JsonValue;

class LanguageCommandsTest {
  private static final String COUNTDOWN =
      "param n: Nat\nnew loop in {\n  contract loop(@i) = { if (i > 0) { loop!(i - 1) } } | loop!(n)\n}";

  @TempDir Path folder;

  private Path file(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }

  private static List<List<String>> outputs(Call call, String field) {
    return call.json().get(field).list(it -> it.get("output").list(JsonValue::text));
  }

  @Test
  void theBoundThatProveStatesIsTheReceipts() throws IOException {
    Path file = file("count.rho", COUNTDOWN);
    long bound = Call.of("prove", file, "--arg", "n=20000", "--json").json().get("bound").nat();
    JsonValue run = Call.of("run", file, "--arg", "n=20000", "--json").json();
    JsonValue receipt = run.get("receipts").list(it -> it).getFirst();
    assertThat(receipt.get("bound").nat()).isEqualTo(bound).isGreaterThan(100_000);
    JsonValue supply = run.get("supply");
    assertThat(supply.get("spent").nat()).isEqualTo(receipt.get("reductions").nat());
    assertThat(supply.get("purses").nat() + supply.get("held").nat() + supply.get("spent").nat())
        .isEqualTo(supply.get("genesis").nat());
  }

  @Test
  void runFinishesALongRunThatATimerBegan() throws IOException {
    String source =
        """
        new t, loop, stdout(`rho:io:stdout`) in {
          t!() at 1000 | for (<- t) { loop!(100000) } |
          contract loop(@n) = { if (n > 0) loop!(n - 1) else stdout!("done") }
        }
        """;
    Call call = Call.of("run", file("late.rho", source), "--json");
    assertThat(call.exitCode()).isZero();
    assertThat(outputs(call, "followUps")).hasSizeGreaterThan(1).contains(List.of("\"done\""));
    assertThat(call.json().get("supply").get("held").nat()).isZero();
  }

  @Test
  void runSaysWhenItStopsWithTimersLeft() throws IOException {
    String source =
        "new t in { contract t(@n) = { if (n > 0) { t!(n - 1) at now() + 100 } } | t!(10001) }";
    Call call = Call.of("run", file("ticking.rho", source));
    assertThat(call.exitCode()).isOne();
    assertThat(call.out()).contains("stopped with timers left");
  }

  @Test
  void explainsABoundBesideTheSource() throws IOException {
    assertThat(Call.of("prove", file("count.rho", COUNTDOWN), "--explain").out())
        .containsSubsequence(
            "3 |   contract loop", "each message on loop brings 3 + 5*|i|", "6 + 5*|n|");
  }

  @Test
  void anErrorPointsAtItsPlace() throws IOException {
    Path file = file("bad.rho", "\uFEFFnew x in {\r\n  x!(1) x!(2)\r\n}");
    Call json = Call.of("prove", file, "--json");
    assertThat(json.exitCode()).isEqualTo(1);
    assertThat(json.json().get("error").get("line").nat()).isEqualTo(2);
    assertThat(json.json().get("error").get("column").nat()).isEqualTo(9);
    assertThat(Call.of("run", file).err()).contains("    2 |   x!(1) x!(2)\n      |         ^");
  }

  @Test
  void runTakesAnArgumentFromAFileForOneProgramAlone() throws IOException {
    Path echo = file("echo.rho", "param s: String new out(`rho:io:stdout`) in { out!(s) }");
    String fromFile = "2:s=" + file("s.txt", "\uFEFFfiled\r\n");
    Call run = Call.of("run", echo, echo, "--arg", "s=typed", "--arg-file", fromFile, "--json");
    assertThat(
            run.json()
                .get("receipts")
                .list(it -> it.get("output").list(JsonValue::text).getFirst()))
        .containsExactly("\"typed\"", "\"filed\"");
  }

  @Test
  void argumentsMustFitTheParameters() throws IOException {
    Path file = file("count.rho", COUNTDOWN);
    assertThat(Call.of("run", file).exitCode()).isEqualTo(2);
    assertThat(Call.of("run", file, "--arg", "n=1", "--arg", "m=1").exitCode()).isEqualTo(2);
    assertThat(Call.of("prove", file, "--arg", "m=1").exitCode()).isEqualTo(2);
    assertThat(Call.of("run", file, "--arg", "n=-1", "--json").errorCode())
        .isEqualTo("bad-argument");
    Call tooDear = Call.of("run", file, "--arg", "n=" + Sandbox.BALANCE, "--json");
    assertThat(tooDear.exitCode()).isEqualTo(1);
    assertThat(tooDear.json().get("receipts").list(it -> it.get("status").text()))
        .containsExactly("refused");
  }

  @Test
  void aLaterFileCallsAContractOnAnOpenName() throws IOException {
    Path server = file("a.rho", "contract @\"twice\"(@n, reply) = { reply!(2 * n) }");
    Path client =
        file(
            "b.rho",
            "new r, out(`rho:io:stdout`) in { @\"twice\"!(21, *r) | for (@n <- r) { out!(n) } }");
    Call call = Call.of("run", server, client, "--json");
    assertThat(outputs(call, "receipts")).containsExactly(List.of(), List.of("42"));
    assertThat(Call.of("run", server, client, "--json").out()).isEqualTo(call.out());
    assertThat(outputs(Call.of("run", client, server, "--json"), "receipts"))
        .containsExactly(List.of(), List.of("42"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          contract @"sum"(@xs, @s, r) = { match xs { [] => r!(s) [h ...t] => @"sum"!(t, s + h, *r) } } # @"sum"!([1, 2, 3], 0, *out)
          contract @"make"(r) = { new six in { r!(*six) | contract six(k) = { k!(6) } } } # new r in { @"make"!(*r) | for (it <- r) { it!(*out) } }
          contract @"apply"(f, @x, r) = { f!(x, *r) } # new f in { contract f(@x, r) = { r!(2 * x) } | @"apply"!(*f, 3, *out) }
          for (code <- @"code") { *code } # @"code"!(out!(6))
          """)
  void twoFilesMeetInEitherOrder(String one, String other) throws IOException {
    Path first = file("a.rho", one);
    Path second = file("b.rho", "new out(`rho:io:stdout`) in { " + other + " }");
    for (Call call :
        List.of(Call.of("run", first, second, "--json"), Call.of("run", second, first, "--json"))) {
      assertThat(call.exitCode()).as(call.out()).isZero();
      assertThat(outputs(call, "receipts")).containsExactly(List.of(), List.of("6"));
    }
  }

  @ParameterizedTest
  @CsvSource({"100, 0", "101, 1"})
  void anotherFilesCodeMayCostUpToTheAllowance(int steps, int exitCode) throws IOException {
    Path runner = file("a.rho", "for (code <- @\"code\") { *code }");
    Path sender = file("b.rho", "@\"code\"!(" + "@1!(1) | ".repeat(steps) + "Nil)");
    assertThat(Call.of("run", runner, sender).exitCode()).isEqualTo(exitCode);
  }

  @Test
  void aLaterFileCallsAContractInTheRegistry() throws IOException {
    Path server =
        file(
            "a.rho",
            """
            new twice, insert(`rho:registry:insertArbitrary`), out(`rho:io:stdout`) in {
              insert!(bundle+{*twice}, *out) | contract twice(@n) = { out!(2 * n) }
            }
            """);
    String uri = outputs(Call.of("run", server, "--json"), "receipts").getFirst().getFirst();
    Path client =
        file(
            "b.rho",
            "new r, find(`rho:registry:lookup`) in { find!("
                + uri
                + ", *r) | for (f <- r) { f!(21) } }");
    assertThat(outputs(Call.of("run", server, client, "--json"), "receipts").getLast())
        .containsExactly("42");
  }

  @Test
  void callerNamesWhoeverCalledEvenAfterTheStateIsTaken() throws IOException {
    Path server =
        file(
            "a.rho",
            """
            new ask, state, out(`rho:io:stdout`) in {
              publish ask | state!() |
              contract ask() = { for (<- state) { state!() | out!(caller() == deployer()) } }
            }
            """);
    Path client = file("b.rho", "import ask ask!()");
    assertThat(
            outputs(
                Call.of("run", server, client, client, "--purse", "3:payer=dev:1", "--json"),
                "receipts"))
        .containsExactly(List.of(), List.of("true"), List.of("false"));
  }

  @Test
  void theAuctionInTheManualRunsAsItSays() throws IOException {
    String manual =
        Files.readString(Path.of(System.getProperty("tollgate.root"), "docs/rholang.md"));
    Pattern program = Pattern.compile("```rholang\n(// (\\S+)\n.*?)```", Pattern.DOTALL);
    for (MatchResult found : program.matcher(manual).results().toList()) {
      file(found.group(2), found.group(1));
    }
    String command =
        Pattern.compile("tollgate (run auction.*)")
            .matcher(manual)
            .results()
            .findFirst()
            .orElseThrow()
            .group(1);
    Object[] words =
        Pattern.compile(" +")
            .splitAsStream(command + " --json")
            .map(it -> it.endsWith(".rho") ? folder.resolve(it) : it)
            .toArray();
    Call call = Call.of(words);
    assertThat(call.exitCode()).as(call.out()).isZero();
    assertThat(call.json().get("followUps").toString()).contains("sold", "70");
    assertThat(call.json().get("supply").get("held").nat()).isZero();
  }
}

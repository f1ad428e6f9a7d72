package tollgate.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Limits;
import tollgate.kernel.Linear;
import tollgate.kernel.Notation;
import tollgate.kernel.Program;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.prover.toll.Explanation;

class ProverTest {
  private static final String SUMMER =
      """
      new sum in {
        publish sum |
        contract sum(@items: List, reply) = {
          match items { [] => reply!(0)  [_ ...rest] => sum!(rest, *reply) }
        }
      }
      """;

  private static Options reading(Map<String, String> files) {
    return Options.DEFAULT.withImports(
        Imports.NONE.withSources(it -> Optional.ofNullable(files.get(it))));
  }

  private static Program program(String source, Options options) {
    return Prover.prove(source, options).orThrow().program().program();
  }

  private static Unproved refusal(String source, Options options) {
    return (Unproved) Prover.prove(source, options);
  }

  @Test
  void anImporterPaysTheSameWhetherItReadsTheSourceOrAsksTheLedger() {
    String call = "param xs: List import sum %s new r in { sum!(xs, *r) }";
    Program offline = program(call.formatted("from \"a\""), reading(Map.of("a", SUMMER)));
    ChannelType type = program(SUMMER, Options.DEFAULT).header().publications().getFirst().type();
    Program online =
        program(
            call.formatted(""),
            Options.DEFAULT.withImports(Imports.NONE.orLookup(_ -> Optional.of(type))));
    assertThat(Notation.of(offline.fuel(), _ -> "xs")).isEqualTo("5 + 3*|xs|");
    assertThat(online.fuel()).isEqualTo(offline.fuel());
    assertThat(online.header()).isEqualTo(offline.header());
  }

  @Test
  void theAdviceForAnUndefinedNameFitsTheMistake() {
    assertThat(refusal("stdout!(1)", Options.DEFAULT).advice()).contains("(`rho:io:stdout`)");
    assertThat(refusal("@0!('hi')", Options.DEFAULT).advice()).contains("double quotes");
    assertThat(refusal("out!(1)", Options.DEFAULT).advice()).contains("`new out in`");
  }

  @Test
  void aCallThatWouldBounceOrFaultIsRefused() {
    Options options = reading(Map.of("a", SUMMER));
    assertThat(refusal("import sum from \"a\" sum!([])", options).message())
        .contains("[2] fields, not 1");
    assertThat(
            refusal(
                    "import sum from \"a\" new r in { sum!([], *r) | contract r(_) = { Nil } }",
                    options)
                .code())
        .isEqualTo("toll-settled");
    assertThat(refusal("import add from \"a\" Nil", options).advice()).contains("\"sum\"");
    assertThat(refusal("import sum from \"b\" Nil", options).code()).isEqualTo("unknown-import");
  }

  @Test
  void importsMayNotGoRoundOrTooDeep() {
    assertThat(
            refusal("import x from \"a\" Nil", reading(Map.of("a", "import x from \"a\" Nil")))
                .message())
        .contains("circle");
    for (int depth : List.of(Linker.IMPORT_DEPTH_MAX, Linker.IMPORT_DEPTH_MAX + 1)) {
      Imports chain =
          Imports.fromSources(
              file ->
                  (file.length() < depth ? "import y = \"x\" from \"" + file + "a\" " : "")
                      + "new x in { publish x }");
      assertThat(Prover.prove("import x from \"a\" Nil", Options.DEFAULT.withImports(chain)))
          .isInstanceOf(depth > Linker.IMPORT_DEPTH_MAX ? Unproved.class : Proof.class);
    }
  }

  @Test
  void theRiskOfACallersFaultCanBeAccepted() {
    String source =
        "new f, s in { publish f | s!(0) | contract f(@x) = { for (@t <- s) { s!(t / x) } } }";
    assertThat(refusal(source, Options.DEFAULT).advice()).contains("--allow-faults");
    assertThat(Prover.prove(source, Options.DEFAULT.allowingFaults())).isInstanceOf(Proof.class);
  }

  @Test
  void theWayAFileIsSavedDoesNotChangeItsProgram() {
    assertThat(Prover.prove("\uFEFF" + SUMMER.replace("\n", "\r\n")).orThrow().program().hash())
        .isEqualTo(Prover.prove(SUMMER).orThrow().program().hash());
    assertThat(program(SUMMER, Options.DEFAULT).source()).isEqualTo(SUMMER);
    assertThat(program(SUMMER, Options.DEFAULT.withoutSource()).source()).isEmpty();
  }

  @Test
  void explainsALoopByItsToll() {
    assertThat(Prover.prove(SUMMER).orThrow().explanation())
        .contains(
            new Explanation.Entry(3, "each message on sum brings", "3 + 3*|items|"),
            new Explanation.Entry(4, "toll to sum", "0 + 3*|items|"));
  }

  @Test
  void aFrameHoldsNamesUpToItsLimit() {
    assertThat(Prover.prove(names(Limits.SLOTS_MAX - 1))).isInstanceOf(Proof.class);
    assertThat(refusal(names(Limits.SLOTS_MAX), Options.DEFAULT).code()).isEqualTo("too-large");
    assertThat(refusal(names(100_000), Options.DEFAULT).code()).isEqualTo("too-large");
  }

  private static String names(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> "x" + i)
        .collect(Collectors.joining(",", "new ", " in Nil"));
  }

  @Test
  void theDeepestAndWidestSourcesOverflowNothing() {
    assertThat(Prover.prove("new x in " + "for (_ <- x) {".repeat(390) + "}".repeat(390)))
        .isInstanceOf(Proof.class);
    assertThat(refusal("new x in " + "x!(".repeat(390) + ")".repeat(390), Options.DEFAULT).code())
        .isEqualTo("too-large");
    assertThat(refusal("@1!(1)|".repeat(100_000) + "Nil", Options.DEFAULT).code())
        .isEqualTo("too-large");
  }

  @Test
  void aListKeepsItsSizeAlongAChainWrittenLastToFirst() {
    StringBuilder source =
        new StringBuilder("contract @500(@xs) = { match xs { [_ ...rest] => @500!(rest) } }");
    for (int i = 499; i >= 0; i--) {
      source.append(" | contract @%s(@xs) = { @%s!(xs) }".formatted(i, i + 1));
    }
    Proof proof = Prover.prove(source + " | @0!([1, 2, 3])").orThrow();
    assertThat(proof.program().program().fuel().constant())
        .isEqualTo(501 + 1 + 2 * 500 + 2 + 3 * 3);
  }

  @Test
  void literalsReadBackAsTheyArePrinted() {
    Data data = Literals.parse("[(-1,), Set(true, Nil), {\"é\": `u`}, \"00ff\".hexToBytes()]");
    assertThat(data.children().getLast()).isEqualTo(new Data.Blob(Bytes.fromHex("00ff")));
    assertThat(Literals.parse(Notation.of(data))).isEqualTo(data);
    for (String bad : List.of("word", "[1", "now()", "@1!(2)", "draw(payer, 1)", "param x 1")) {
      assertThatThrownBy(() -> Literals.parse(bad)).as(bad).isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void aLedgersTollIsRefusedUnlessItIsModestOrAccepted() {
    LongFunction<Options> tolled =
        toll ->
            Options.DEFAULT.withImports(
                Imports.NONE.withRegistry(
                    _ ->
                        Optional.of(
                            ChannelType.of(new Shape(List.of(Sort.Basic.ANY), Linear.of(toll))))));
    String source =
        "new lookup(`rho:registry:lookup`), r in { lookup!(`rho:id:a`, *r) |\nfor (it <- r) { it!(1) } }";
    long own = program(source, tolled.apply(0)).fuel().constant();

    assertThat(program(source, tolled.apply(Markup.UNASKED_MAX)).fuel())
        .isEqualTo(Linear.of(Markup.UNASKED_MAX + own));
    assertThat(refusal(source, tolled.apply(Markup.UNASKED_MAX + 1)))
        .extracting(Unproved::code, Unproved::line)
        .containsExactly("toll-raised", 2);
    assertThat(refusal(source + " | " + source, tolled.apply(Markup.UNASKED_MAX)).code())
        .isEqualTo("toll-raised");
    assertThat(
            Prover.prove(source, tolled.apply(9000).acceptingTolls())
                .orThrow()
                .markup()
                .orElseThrow()
                .dearestToll())
        .isEqualTo(9000);
  }

  @Test
  void whatACallerBringsMustFitWhatThePublisherPays() {
    Options options =
        reading(
            Map.of(
                "a",
                """
        new run, ask in { publish run | publish ask | contract run(@job: Proc<3>) = { job } |
          contract ask(@n: Nat, ret) = { if (n > 0) ret!(n) else ret!() } }"""));
    String run = "import run from \"a\" run!(%s)";
    String ask = "import ask from \"a\" new r in { ask!(1, *r) | %s { Nil } }";

    assertThat(Prover.prove(run.formatted("emit(1)"), options)).isInstanceOf(Proof.class);
    assertThat(refusal(run.formatted("emit(1) | emit(2) | emit(3) | emit(4)"), options).message())
        .contains("costs 4");
    assertThat(Prover.prove(ask.formatted("for (_ <- r)"), options)).isInstanceOf(Proof.class);
    assertThat(refusal(ask.formatted("contract r(_) ="), options).code()).isEqualTo("toll-settled");
  }

  @Test
  void onlyTokensThatMayWaitWithoutEndAreShownToASigner() {
    String start = "new a, b, s in { publish a | let @pay <- draw(payer, 7) in { ";
    Function<String, List<String>> held =
        body ->
            Inspection.lockups(Prover.prove(start + body + " } }").orThrow().program()).stream()
                .filter(it -> !it.isFuel())
                .map(it -> it.amount())
                .toList();

    assertThat(
            List.of(
                "deposit(pay, payer)",
                "for (<- a) { deposit(pay, payer) } until 9 else { Nil }",
                "b!(pay) at 9 | contract b(@it) = { deposit(it, payer) }",
                "s!(pay) | b!() at 9 | for (<- b; @it <- s) { retire() }",
                "s!(pay) | b!(3) | contract b(@n) = { if (n > 0) b!(n - 1) at now() + 9 else retire() }"))
        .allMatch(body -> held.apply(body).isEmpty());
    assertThat(
            List.of(
                "s!(pay) | for (<- a & _ <- s) { Nil }",
                "for (<- a) { deposit(pay, payer) | retire() }",
                "for (<- a) { Nil } until 9 else { s!(pay) }",
                "s!(pay) | b!() at 9 | for (<- b) { if (now() > 9) retire() }",
                "s!(pay) | contract a() = { for (@it <- s) { s!(it) | if (count(it) > 9) retire() } }",
                "for (<- a & _ <- s) { Nil } | b!(pay) | contract b(@it) = { split it at 2 into part, rest { s!(rest) } else { Nil } }"))
        .allMatch(body -> held.apply(body).equals(List.of("7")));
    assertThat(held.apply("contract a(@in2: Stack) = { s!(in2) }"))
        .containsExactly("what its callers pay in");
  }

  @Test
  void anUpgradeMustHaveBeenDeclaredAndMustFitItsToll() {
    String publisher = "new c in { publish c | %s contract c(@n) = { Nil } }";
    String upgrade = "import c from \"a\" upgrade contract c(@n) = { emit(1) | emit(2) | emit(3) }";

    assertThat(refusal(upgrade, reading(Map.of("a", publisher.formatted("")))).message())
        .contains("not published as upgradable");
    assertThat(refusal(upgrade, reading(Map.of("a", publisher.formatted("upgradable<3>")))).code())
        .isEqualTo("toll-settled");
    assertThat(Prover.prove(upgrade, reading(Map.of("a", publisher.formatted("upgradable<4>")))))
        .isInstanceOf(Proof.class);
  }
}

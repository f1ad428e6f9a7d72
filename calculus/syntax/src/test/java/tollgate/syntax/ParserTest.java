package tollgate.syntax;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParserTest {
  private static final String EVERY_FORM =
      """
      param n: Nat, rows purse wallet import bid = "bid/" ++ n from "a.rho"
      new x, out(`rho:io:stdout`) in {
        contract @[*x, "f"](@{a /\\ Int}, @p: Proc<9>, r ...@more) = { r!!(a % 2, -1, BigInt(7)) } |
        for (@[h ...t] <- x & @{"k": =n ..._} <- x?!; y <- x!?(1)) { *y } |
        for (@Set(~Nil \\/ _) <<- x) { bundle+ { *x } } until now() + 5 else { retire() } |
        select { a <- x => Nil  b <- x => { Nil } } |
        match (1,) { (k,) => if (not k matches Bool) Nil else x!(k.nth(0)) at 7 } |
        let @a <- 1 & b <- 2; @c <- "${a}" %% {"a": a} in { x!?(c); x!?(c). } |
        {% for (_ <= x) { Nil } %}[a (*) #P -o b] | {% Nil %}[a :: b :: ()] else Nil |
        try { split s at 3 into p, q { deposit(p, wallet) } else Nil } else { publish x as "l" }
      }
      """;

  /** The tree without its positions. */
  private static String shape(String source) {
    return Parser.parse(source).toString().replaceAll("at=\\d+:\\d+", "");
  }

  @Test
  void readsEveryForm() {
    Source source = Parser.parse(EVERY_FORM);
    Proc.Par body = (Proc.Par) ((Proc.New) source.body()).body();
    assertThat(body.parts().stream().map(part -> part.getClass().getSimpleName()))
        .containsExactly(
            "Receive", "Receive", "Receive", "Select", "Match", "Let", "Signed", "Signed", "Try");
    assertThat(source.parameters()).extracting(Source.Parameter::name).containsExactly("n", "rows");
    assertThat(source.imports().getFirst().file()).isEqualTo("a.rho");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " means ",
      textBlock =
          """
          1 + 2 * 3 - 4 means (1 + (2 * 3)) - 4
          a or b and not c == d means a or (b and ((not c) == d))
          -a.length() means -(a.length())
          *x.nth(0) means (*x).nth(0)
          ~a /\\ b \\/ c means {{~a} /\\ b} \\/ c
          a ++ b < c %% d means (a ++ b) < (c %% d)
          new x in x!(1) | Nil means {new x in {x!(1)}} | Nil
          if (a) if (b) c else d means if (a) { if (b) c else d }
          a :: b (*) c :: () means a :: ((b (*) c) :: ())
          x -o means x - o
          let x = 1 in { x } means let x <- 1 in { x }
          contract f(x) = { Nil } means for (x <= f) { Nil }
          for (a <- x; b <- y) { Nil } means for (a <- x) { for (b <- y) { Nil } }
          """)
  void groupsAsRholangDoes(String terse, String braced) {
    assertThat(shape(terse)).isEqualTo(shape(braced));
  }

  @ParameterizedTest
  @ValueSource(strings = {"try", "publish", "split", "at", "until", "param", "purse", "import"})
  void leavesItsOwnWordsFreeForRholang(String word) {
    String source = "new W in { W!(W) | match W { 1 => W!(1) W => for (W <- W) { W } W => W } }";
    assertThat(shape(source.replace("W", word)))
        .isEqualTo(shape(source.replace("W", "other")).replace("other", word));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '\'',
      textBlock =
          """
          new x in { x!(1) x!(2) } => 1:18 => `}` to close the `{` at 1:10
          x!(1, 2 => 1:8 => found the end of the file
          for (x < y) { Nil } => 1:8 => expected `<-`, `<=` or `<<-`
          for (x <- a & y <= b) { Nil } => 1:20 => the same arrow
          x!("abc) => 1:4 => never closed
          Nil /* end => 1:5 => never closed
          x!(“a”) => 1:4 => straight quotes
          x!(9223372036854775808) => 1:4 => 64 bits
          x!(1) param n: Nat => 1:7 => declarations come first
          x!("😀", $) => 1:9 => U+0024
          """)
  void pointsAtTheMistake(String source, String position, String message) {
    SyntaxException error = catchThrowableOfType(SyntaxException.class, () -> Parser.parse(source));
    assertThat(error.position()).hasToString(position);
    assertThat(error).hasMessageContaining(message);
  }

  @Test
  void readsFilesAsPeopleSaveThem() {
    String source = "// größe\nnew größe, 名前 in {\n  größe!(\"a\nb\", -9223372036854775808)\n}\n";
    Source clean = Parser.parse(source);
    assertThat(Parser.parse("\uFEFF" + source.replace("\n", "\r\n"))).isEqualTo(clean);
    assertThat(Parser.parse(source.replace('\n', '\r').replace("  ", "\u00A0\t"))).isEqualTo(clean);
  }

  @Test
  void nestsUpToItsLimit() {
    int depth = Parser.DEPTH_MAX - 1;
    assertThat(Parser.parse("{".repeat(depth) + "1" + "}".repeat(depth)).body())
        .isInstanceOf(Proc.Int.class);
    assertThatThrownBy(() -> Parser.parse("{".repeat(depth + 1) + "1" + "}".repeat(depth + 1)))
        .hasMessageContaining("nests more than");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[",
        "(",
        "@{",
        "*@",
        "~",
        "not ",
        "- ",
        "1+",
        "a::",
        "x!(",
        "x!?();",
        "new x in ",
        "if(a)",
        "{%"
      })
  void refusesEndlessNestingWithoutOverflow(String unit) {
    assertThatThrownBy(() -> parseOnADeepStack(unit.repeat(50_000)))
        .hasMessageContaining("nests more than");
  }

  /**
   * As the prover does. This is room for the limit, however the parser is compiled, but not for
   * 50,000.
   */
  private static void parseOnADeepStack(String source) {
    CompletableFuture.runAsync(
            () -> Parser.parse(source), Thread.ofPlatform().stackSize(4 << 20)::start)
        .join();
  }

  @Test
  void countsChainsAsDepth() {
    for (String source :
        List.of(
            "a" + ".f()".repeat(5000),
            "for (" + "a <- x;".repeat(5000) + "a <- x) { Nil }",
            "let " + "a <- 1;".repeat(5000) + "a <- 1 in { Nil }",
            "(".repeat(30) + "1" + ("+1".repeat(30) + ")").repeat(30))) {
      assertThatThrownBy(() -> parseOnADeepStack(source)).hasMessageContaining("nests more than");
    }
  }

  @Test
  void takesSourceUpToItsLimit() {
    String longest = "Nil" + " ".repeat(Parser.SOURCE_CHARS_MAX - 3);
    assertThat(Parser.parse(longest).body()).isInstanceOf(Proc.Nil.class);
    assertThatThrownBy(() -> Parser.parse(longest + " ")).hasMessageContaining("longer than");
  }

  @Test
  void givesATreeOrAPlaceForAnyText() {
    Random random = new Random(1);
    int parsed = 0;
    for (int i = 0; i < 30_000; i++) {
      StringBuilder text = new StringBuilder(EVERY_FORM);
      for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
        int from = random.nextInt(EVERY_FORM.length() - 8);
        String patch =
            random.nextInt(8) == 0
                ? String.valueOf((char) random.nextInt(0x10000))
                : EVERY_FORM.substring(from, from + random.nextInt(8));
        int at = random.nextInt(text.length());
        text.replace(at, at + random.nextInt(6), patch);
      }
      try {
        Parser.parse(text.toString());
        parsed++;
      } catch (SyntaxException e) {
        assertThat(e.position().line()).isBetween(1, (int) text.toString().lines().count() + 1);
      }
    }
    assertThat(parsed).isBetween(100, 15_000);
  }
}

package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.machine.Budget;
import tollgate.machine.value.Printer;
import tollgate.machine.value.Value;
import tollgate.protocol.Amount;
import tollgate.protocol.Effects;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.protocol.Topics;
import tollgate.protocol.ValueText;
import tollgate.protocol.WholeRun;

/** What a reader gets out of receipts is what programs put in. */
class AnswersTest {
  private static final String SAY =
      "param value\nnew out(`rho:io:stdout`) in { out!(value) | emit(value) }";
  private static final List<String> PIECES =
      List.of("\"", "\\", "`", ", ", " : ", "(", ")", "10", "Nil", "\n", "貨", "𝄞", "ab");

  private Exchange exchange = new Exchange(Budget.DEFAULT);

  @Test
  void everyValueIsReadBackFromItsTextAndPrintsAsRholangDoes() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      Data data = anyData(random, 3);
      String text = Printer.escaped(Value.of(data));
      assertThat(ValueText.parse(text)).as(text).contains(data);
      assertThat(ValueText.unescape(text)).isEqualTo(Printer.print(Value.of(data)));
    }
  }

  @Test
  void aUsersTextForgesNoFieldOfAnEventOrOfOutput() {
    Data cheap = tuple(new Data.Text("L1\", 900000, \"x"), new Data.Int(10), new Data.Text("n"));
    Data dear = tuple(new Data.Text("L1"), new Data.Int(900_000), new Data.Text("x\", 10, \"n"));
    for (Data value : List.of(cheap, dear)) {
      Effects effects = effectsOf(exchange.deploy(1, SAY, value));
      assertThat(effects.events()).map(effects::dataOf).containsExactly(Optional.of(value));
      assertThat(effects.stdout()).map(effects::dataOf).containsExactly(Optional.of(value));
      assertThat(effects.output()).containsExactly("(\"L1\", 900000, \"x\", 10, \"n\")");
    }
  }

  @Test
  void outputWithANameInItIsNotData() {
    String source = "param a, b\nnew x, out(`rho:io:stdout`) in { out!((a, *x, b)) }";
    Effects effects =
        effectsOf(exchange.deploy(1, source, new Data.Text("\\"), new Data.Text(", \"")));
    assertThat(effects.stdout()).map(effects::dataOf).containsExactly(Optional.empty());
    assertThat(effects.output().getFirst()).startsWith("(\"\\\", Unforgeable(0x");
  }

  @Test
  void oneEmitIsOneEventThatFollowersOfEachOfItsProgramsNamesHear() {
    String source =
        """
        param to: Address
        new a, b in {
          publish a as "a" | publish b as "b" | contract a(@n: Nat) = { emit(to, n) } | contract b() = { Nil }
        }
        """;
    CheckedCut.Entry service = exchange.deploy(1, source, Exchange.address(Exchange.main(3)));
    exchange.cut(service);
    CheckedCut.Entry call = exchange.callOf(2, "import a = \"a\"\na!(7)", service, "a");

    assertThat(effectsOf(call).events()).map(Effects.Event::value).containsExactly("7");
    Hash publisher = Exchange.main(1).address();
    assertThat(Topics.of(exchange.answer(call)))
        .contains(
            Exchange.main(3).address(),
            Topics.of(new Name(publisher, "a")),
            Topics.of(new Name(publisher, "b")));
  }

  @Test
  void aRunsReceiptsHaveAllItsMovementsAndShowIfOneIsLeftOut() {
    exchange = new Exchange(MergeCasesTest.SMALL_SLICES);
    Data payee = Exchange.address(Exchange.wallet(2));
    exchange.cut(
        exchange.deploy(1, MergeCasesTest.SPEND_TEN, payee, new Data.Int(50), new Data.Int(40)));
    exchange.settle();
    List<Receipt> parts = exchange.receipts;

    WholeRun run = new WholeRun(parts);
    assertThat(parts).hasSizeGreaterThan(2);
    assertThat(tokensIn(run.debits()) - tokensIn(run.credits()))
        .isEqualTo(run.last().charge().spent());
    for (int gone = 0; gone < parts.size() - 1; gone++) {
      List<Receipt> others = new ArrayList<>(parts);
      others.remove(gone);
      assertThat(WholeRun.isWhole(others)).isFalse();
    }
  }

  private Effects effectsOf(CheckedCut.Entry entry) {
    exchange.cut(entry);
    return Decoder.whole(exchange.answer(entry).toBytes(), Receipt::decode).effects();
  }

  private static long tokensIn(List<Amount> amounts) {
    return amounts.stream().mapToLong(Amount::tokens).sum();
  }

  private static Data tuple(Data... items) {
    return new Data.Tuple(List.of(items));
  }

  private static Data anyData(SplittableRandom random, int depth) {
    Supplier<List<Data>> items = () -> some(random, () -> anyData(random, depth - 1));
    Supplier<String> text =
        () -> String.join("", some(random, () -> PIECES.get(random.nextInt(PIECES.size()))));
    return switch (random.nextInt(depth == 0 ? 7 : 11)) {
      case 0 -> Data.NIL;
      case 1 -> new Data.Bool(random.nextBoolean());
      case 2 -> new Data.Int(random.nextLong() >> random.nextInt(Long.SIZE));
      case 3 -> new Data.Text(text.get());
      case 4 -> new Data.Uri(text.get());
      case 5 -> new Data.Blob(Bytes.fromHex("10".repeat(random.nextInt(12))));
      case 6 -> new Data.Blob(Bytes.ofText(text.get()));
      case 7 -> new Data.ListOf(items.get());
      case 8 -> new Data.Tuple(items.get());
      case 9 -> new Data.SetOf(items.get());
      default ->
          new Data.MapOf(
              items.get().stream()
                  .map(key -> new Data.Entry(key, anyData(random, depth - 1)))
                  .toList());
    };
  }

  private static <T> List<T> some(SplittableRandom random, Supplier<T> item) {
    return Stream.generate(item).limit(random.nextInt(4)).toList();
  }
}

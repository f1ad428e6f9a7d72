package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tollgate.state.Exchange.MONEY;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.Data;
import tollgate.machine.Budget;
import tollgate.protocol.Receipt;
import tollgate.state.ServiceStory.Published;

/** What a stranger might do to the validators, or to another's service. */
class ServiceAbuseTest {
  private static final String TEN = "[0, 1, 2, 3, 4, 5, 6, 7, 8, 9]";

  private final Exchange exchange = new Exchange(Budget.DEFAULT);
  private final ServiceStory story = new ServiceStory(exchange);

  @Test
  void deepTermsInAChainOfServicesAbortWithinHalfOfAThreadsStack() throws Exception {
    CheckedCut.Entry call = story.block(1, "return s15.f(1)", chain(90));
    FutureTask<Receipt> run = new FutureTask<>(() -> story.run(call));
    Thread.ofPlatform().stackSize(512 << 10).start(run);
    assertThat(Exchange.faults(run.get())).containsExactly("size-limit");
  }

  @Test
  void ordinaryTermsRunThroughTheLongestChain() {
    assertThat(story.call(1, "return s15.f(1) + s15.f(1)", chain(6)).effects().stdout())
        .containsExactly("194");
  }

  @Test
  void aBuyersOtherTimersCannotVoidOneThatCollects() {
    List<Published> shops = new ArrayList<>();
    StringBuilder buying = new StringBuilder();
    for (int i = 0; i < 16; i++) {
      shops.add(
          story.deploy(
              "s" + i,
              """
              ends never {
                private method release() { deposit(collect(), owner) }
                method buy(pay: Stack) { deposit(pay, self()); release() at 1500000 }
              }
              """));
      buying.append("s%d.buy(draw(wallet, 5))\n".formatted(i));
    }
    story.call(1, buying.toString(), shops.toArray(Published[]::new));
    exchange.runOut();
    assertThat(exchange.money(0)).isEqualTo(MONEY + 16 * 5);
  }

  @Test
  void timersThatCollectMoreThanAReceiptCanListGoOnInTheNextCut() {
    Published heir =
        story.deploy(
            "heir",
            """
        ends never {
          private view id(): Bytes<32> { return sha256(toUtf8Bytes("gone")) }
          private method claim(birth: Nat) { let _ = estate(id(), birth, owner) else return }
          method set(pay: Stack) {
            each tens in [0, 10, 20, 30] { each ones in %s {
              deposit(pay.split(1) else (), estate(id(), tens + ones, owner))
              claim(tens + ones) at 0
            } }
          }
        }
        """
                .formatted(TEN));
    while (exchange.ledger.checkpoint().height() < 40) {
      exchange.cut();
    }
    story.call(1, "heir.set(draw(wallet, 40))", heir);
    exchange.runOut();
    assertThat(exchange.money(0)).isEqualTo(MONEY + 40);
    assertThat(exchange.receipts)
        .allMatch(it -> Decoder.whole(it.toBytes(), Receipt::decode).equals(it));
  }

  @Test
  void aTokenInEveryCutDoesNotKeepTheHeirWaiting() {
    Published pot =
        story.deploy(
            "pot",
            """
            ends by 1000300 to owner {
              cell all: Stack
              method add(pay: Stack) { all = join(all, pay, self()) }
            }
            """);
    Published drip =
        story.deploy(
            "drip",
            """
            ends never {
              private method give(to: Address, pay: Stack) { deposit(pay, to) }
              method set(to: Address, pay: Stack) { give(to, pay) at 0 }
            }
            """);
    story.call(1, "pot.add(draw(wallet, 900))", pot);
    Hash address =
        exchange.ledger.published(pot.name()).orElseThrow().service().orElseThrow().address();
    for (int i = 0; i < 8; i++) {
      exchange.cut(
          story.block(
              2,
              "drip.set(\"%s\".toAddress(), draw(wallet, 1))"
                  .formatted(TextForm.ADDRESS.format(address)),
              drip));
    }
    assertThat(exchange.money(0)).isGreaterThanOrEqualTo(MONEY + 900);
    assertThat(exchange.ledger.isPublished(pot.name())).isFalse();
  }

  @Test
  void cheapTimersShareOneTurnBetweenOthersDearOnes() {
    String dear =
        "let b = toByteArray(0); each _ in %s { each _ in [1, 2, 3, 4, 5, 6, 7, 8] {".formatted(TEN)
            + " let _ = secp256k1Verify(sha256(b), b, b) } }";
    for (String label : List.of("first", "second", "cheap")) {
      String body = label.equals("cheap") ? "emit(1)" : dear;
      story.call(
          1,
          label + ".set()",
          story.deploy(
              label,
              """
        ends never {
          private method ring() { %s }
          method set() { each _ in %s { each _ in [1, 2, 3, 4, 5] { ring() at 1500000 } } }
        }
        """
                  .formatted(body, TEN)));
    }
    exchange.nowMs = 1_500_000;
    exchange.cut();
    exchange.cut();
    assertThat(exchange.receipts.stream().flatMap(it -> it.effects().events().stream()))
        .hasSize(50);
  }

  @ParameterizedTest
  @CsvSource({
    "10, return text10, 0",
    "7, return text7, 0",
    "10, return keccak256(toUtf8Bytes(text10)), 0",
    "10, return text10, 8"
  })
  void blocksOfFewStepsAndMuchWorkDoNotCrowdOutALighterCall(int doublings, String end, int ours) {
    List<CheckedCut.Entry> entries = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      entries.add(story.block(2 + i % 6, doubled(doublings) + end));
    }
    entries.add(story.block(1, doubled(ours) + "return text" + ours));
    exchange.cut(); // The first cut of every 16 is the heavy calls' turn.

    assertThat(exchange.cutOf(List.of(entries)).receipts()).anyMatch(Receipt::isQueued);
    assertThat(exchange.fate(entries.getLast())).isEqualTo("EXECUTED");
  }

  @Test
  void anAbortsTextIsShort() {
    assertThat(Exchange.faults(story.call(1, doubled(4) + "abort text4")))
        .containsExactly("aborted");
    assertThatThrownBy(() -> story.block(1, doubled(5) + "abort text5"))
        .hasMessageContaining("an abort's text");
  }

  /** Binds {@code text0} to 60 bytes, and each next one to twice as many. */
  private static String doubled(int times) {
    StringBuilder lines = new StringBuilder("let text0 = \"" + "x".repeat(60) + "\"\n");
    for (int i = 0; i < times; i++) {
      lines.append("let text%d = text%d ++ text%d\n".formatted(i + 1, i, i));
    }
    return lines.toString();
  }

  /** The last of 16 services, each of which calls the one before it from so deep in a sum. */
  private Published chain(int additions) {
    String source =
        "ends never { view f(x: Int): Int { return %s" + " + x".repeat(additions) + " } }";
    Published last = story.deploy("s0", source.formatted("x"));
    for (int i = 1; i < 16; i++) {
      last = story.deploy("s" + i, source.formatted(last.label() + ".f(x)"), last);
    }
    return last;
  }

  @ParameterizedTest
  @CsvSource({"return text10", "emit(text10)"})
  void longOutputIsPaidForAndACutHoldsLittleOfIt(String end) {
    List<CheckedCut.Entry> entries = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      entries.add(story.block(i % 8, doubled(10) + end));
    }

    List<Receipt> receipts = exchange.cutOf(List.of(entries)).receipts();

    assertThat(bytesOf(receipts)).isBetween(60_000, 330_000);
    assertThat(receipts)
        .filteredOn(it -> !it.isQueued())
        .allMatch(it -> it.charge().spent() > it.toBytes().length / 70);
  }

  @Test
  void aCutHoldsAsLittleOfWhatPlainProgramsEmit() {
    String source = "param to: Address, line: String\nemit(to, line)";
    List<CheckedCut.Entry> entries = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      entries.add(
          exchange.deploy(
              i % 8, source, Exchange.address(Exchange.main(0)), new Data.Text("x".repeat(1200))));
    }

    List<Receipt> receipts = exchange.cutOf(List.of(entries)).receipts();

    assertThat(bytesOf(receipts)).isBetween(60_000, 450_000);
  }

  private static int bytesOf(List<Receipt> receipts) {
    return receipts.stream().mapToInt(it -> it.toBytes().length).sum();
  }

  @Test
  void scatteredRowsCountMoreOnceTheLedgerHasOutgrownItsCaches() {
    exchange.withoutChecks();
    Published big =
        story.draft(
            "big",
            """
            ends never {
              cell last: Nat
              table rows: Nat -> String<3900>
              method fill() { each _ in %1$s { each _ in %1$s { last += 1; rows.put(last, "") } } }
              view probe(gap: Nat): Bool {
                each i in %1$s { each j in %1$s { let _ = rows.has((10 * i + j) * gap) } }
                return true
              }
            }
            """
                .formatted(TEN));
    exchange.cut(big.entry());

    long[] extraTicks = new long[2];
    for (int i = 0; i < 2; i++) {
      while (exchange.ledger.keptBytes() < (i == 0 ? 64 : 257) << 20) {
        exchange.cut(story.block(1, "big.fill()", big));
      }
      extraTicks[i] =
          exchange.cut(story.block(1, "return big.probe(100)", big)).workTicks()
              - exchange.cut(story.block(1, "return big.probe(1)", big)).workTicks();
    }

    assertThat(extraTicks[0]).as("800 for each leaf").isBetween(50L * 800, 100L * 800 - 1);
    assertThat(extraTicks[1] - extraTicks[0]).isGreaterThan(200_000);
  }
}

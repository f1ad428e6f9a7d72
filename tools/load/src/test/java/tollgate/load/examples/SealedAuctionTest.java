package tollgate.load.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.load.examples.Exchange.by;
import static tollgate.load.examples.Exchange.identity;
import static tollgate.load.examples.Exchange.nameOf;
import static tollgate.load.examples.Exchange.output;
import static tollgate.load.examples.Exchange.wallet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.kernel.Tariff;
import tollgate.load.Desk;
import tollgate.load.workload.Example;
import tollgate.load.workload.Invocation;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Receipt;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.state.Rulebook;

class SealedAuctionTest {
  private static final int SELLER = 0;
  private static final int ANN = 1;
  private static final int BOB = 2;
  private static final int CAT = 3;

  private Exchange exchange = new Exchange();
  private Receipt auction = open("7", 5_000, 65_000);

  private Receipt open(String lot, long revealInMs, long closeInMs) {
    return exchange.run(
        by(SELLER, Example.SEALED_AUCTION)
            .arguments(
                lot,
                wallet(SELLER).address(),
                exchange.inMs(revealInMs),
                exchange.inMs(closeInMs)));
  }

  @Test
  void theHighestOpenedBidPaysAndOneThatIsNotOpenedForfeitsATenth() {
    commit(ANN, digest(ANN, 300), 1_000);
    commit(BOB, digest(BOB, 400), 500);
    commit(CAT, digest(CAT, 900), 900);
    exchange.after(5_000);
    assertThat(reveal(ANN, 300)).containsExactly("(\"revealed\", \"7\", 300)");
    assertThat(reveal(BOB, 400)).containsExactly("(\"revealed\", \"7\", 400)");

    assertThat(output(exchange.after(60_000))).containsExactly("(\"sold\", \"7\", 400)");
    assertThat(IntStream.of(SELLER, ANN, BOB, CAT).mapToObj(exchange::gain))
        .containsExactly(490L, 0L, -400L, -90L);
    exchange.assertNothingLeftOf(auction);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_000, 5_000, 5_001, 64_999})
  void anAuctionWithNoTimeToOpenABidTakesNone(long closeInMs) {
    Receipt hasty = open("8", 5_000, closeInMs);
    assertThat(
            exchange.outputOf(
                by(ANN, Example.COMMIT)
                    .arguments("8", digest(ANN, 300), 1_000L)
                    .purse(wallet(ANN))
                    .importing(nameOf(hasty, "commit/8"))))
        .containsExactly("(\"this auction leaves no time to open a bid\", \"8\")");
    exchange.after(70_000);
    assertThat(IntStream.of(SELLER, ANN).mapToObj(exchange::gain)).containsOnly(0L);
  }

  @Test
  void eachStepHasItsTime() {
    commit(ANN, digest(ANN, 300), 300);
    assertThat(reveal(ANN, 300)).containsExactly("(\"too early\", \"7\")");
    exchange.after(5_000);
    assertThat(commit(BOB, digest(BOB, 400), 400)).containsExactly("(\"too late\", \"7\")");
    assertThat(exchange.gain(BOB)).isZero();
  }

  @Test
  void aBidCannotBeChangedCopiedOrLeftUncovered() {
    commit(ANN, digest(ANN, 300), 1_000);
    commit(BOB, digest(ANN, 300), 50);
    commit(CAT, digest(CAT, 900), 899);
    exchange.after(5_000);
    reveal(ANN, 301);
    assertThat(output(exchange.after(1))).containsExactly("(\"no such bid\", \"7\")");
    reveal(BOB, 300);
    assertThat(output(exchange.after(1))).containsExactly("(\"no such bid\", \"7\")");
    assertThat(reveal(CAT, 900)).containsExactly("(\"not covered\", \"7\")");

    assertThat(output(exchange.after(60_000))).containsExactly("(\"unsold\", \"7\")");
    assertThat(IntStream.of(SELLER, ANN, BOB, CAT).mapToObj(exchange::gain))
        .containsExactly(194L, -100L, -5L, -89L);
    exchange.assertNothingLeftOf(auction);
  }

  @Test
  void neitherACrowdNorACopyOfItsDigestKeepsABidOut() {
    for (int i = 0; i < 1_001; i++) {
      commit(BOB, digest(ANN, 300), 1);
    }
    assertThat(commit(ANN, digest(ANN, 300), 300)).containsExactly("(\"sealed\", \"7\")");
    exchange.after(5_000);
    assertThat(reveal(ANN, 300)).containsExactly("(\"revealed\", \"7\", 300)");
    for (int cut = 0; cut < 10; cut++) {
      exchange.after(60_000);
    }
    assertThat(IntStream.of(SELLER, ANN, BOB).mapToObj(exchange::gain))
        .containsExactly(300L, -300L, 0L);
    exchange.assertNothingLeftOf(auction);
  }

  /** Rules 8 refuse these loops, so only rules 7 let the opening be so slow. */
  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void aBidThatIsOpenedAsTheAuctionClosesStillForfeits(int rules) throws IOException {
    exchange = new Exchange(new Desk(Rulebook.from(rules, Tariff.DEVELOPMENT)));
    long closeMs = exchange.inMs(120_000);
    auction = open("7", 60_000, 120_000);
    exchange.run(looping(20_000, "commit!(\"%s\".hexToBytes(), one)".formatted("00".repeat(32))));
    runUntil(closeMs - 60_200);
    commit(CAT, digest(CAT, 900), 900);
    runUntil(closeMs - 15_000);
    exchange.run(looping(2_000, "reveal!(1, \"x\")"));
    runUntil(closeMs - 300);
    exchange.run(opening(CAT, 900));
    runUntil(closeMs + 100_000);

    assertThat(exchange.gain(SELLER)).as("the forfeit, or the bid").isIn(90L, 900L);
  }

  private void runUntil(long timeMs) {
    while (exchange.inMs(100) <= timeMs) {
      exchange.after(100);
    }
  }

  /** One long run of calls, behind which its payer's next call waits. */
  private Invocation looping(int calls, String call) throws IOException {
    String auctions =
        Files.readString(
            Path.of(System.getProperty("tollgate.root"), "examples/sealed-auction.rho"));
    String source =
        """
        purse wallet
        import commit = "commit/7" from "sealed-auction.rho"
        import reveal = "reveal/7" from "sealed-auction.rho"
        new loop in { loop!(%1$d, draw(wallet, %1$d)) | contract loop(@n, @left: Stack) = { if (n > 0) {
          split left at 1 into one, rest { %2$s | loop!(n - 1, rest) } else { Nil } } } }"""
            .formatted(calls, call);
    Options options = Options.DEFAULT.withImports(Imports.fromSources(_ -> auctions));
    return new Invocation(
            Prover.prove(source, options).orThrow().program(), DevelopmentPurses.key(CAT))
        .purse(wallet(CAT))
        .importing(nameOf(auction, "commit/7"))
        .importing(nameOf(auction, "reveal/7"));
  }

  private static Hash digest(int user, long amount) {
    return Hash.ofText("7 " + identity(user) + " " + amount + " pepper");
  }

  private List<String> commit(int user, Hash digest, long escrow) {
    return exchange.outputOf(
        by(user, Example.COMMIT)
            .arguments("7", digest, escrow)
            .purse(wallet(user))
            .importing(nameOf(auction, "commit/7")));
  }

  private List<String> reveal(int user, long amount) {
    return exchange.outputOf(opening(user, amount));
  }

  private Invocation opening(int user, long amount) {
    return by(user, Example.REVEAL)
        .arguments("7", amount, "pepper")
        .importing(nameOf(auction, "reveal/7"));
  }
}

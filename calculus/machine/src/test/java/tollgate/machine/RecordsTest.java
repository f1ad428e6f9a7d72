package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;

/** A cut writes what it touched, and the records are the whole state. */
class RecordsTest {
  /** Keeps every bid and its escrow, and each bid prepays its turn of the closing loop. */
  static final String AUCTION =
      """
      new out(`rho:io:stdout`), bid, close, state, sum in {
        publish bid | publish close | state!([], ()) |
        contract bid(@price: Nat, @escrow: Stack) = {
          for (@bids, @pot <- state) { state!(bids ++ [price], join(pot, escrow)) }
        } |
        for (<- close & @bids, _ <- state) { sum!(bids, 0) | retire() } |
        contract sum(@bids, @total) = {
          match bids { [] => out!(total) [price ...rest] => sum!(rest, total + price) }
        }
      }
      """;

  static final String BID = "param n: Nat\npurse wallet\nimport bid\nbid!(n, draw(wallet, n))";

  @Test
  void holdingsStayTrueAcrossARestart() {
    World world = auctionWithBids(1);
    List<Long> found = new ArrayList<>();
    for (int bid = 0; bid < 3; bid++) {
      world.restart();
      world.deploy("last", BID, new Data.Int(2));
      world.cut();
      world
          .machine
          .holdings(World.address("last.wallet"), 10)
          .forEach(it -> found.add(it.amount()));
    }
    assertThat(found).containsExactly(2L, 4L, 6L);
  }

  @Test
  void theFiveThousandthBidWritesLittleAndAFinishedAuctionLeavesNothing() {
    World world = auctionWithBids(5_000);
    assertThat(world.storedBytes()).isGreaterThan(300_000);

    world.deploy("last", BID, new Data.Int(2));
    Outcome oneBid = world.cut();
    assertThat(oneBid.changes()).hasSizeLessThan(100);
    assertThat(writtenBytes(oneBid)).isLessThan(28_000);
    assertThat(world.machine.holdings(World.address("last.wallet"), 10))
        .extracting(Holding::amount, Holding::kind, Holding::line)
        .containsExactly(tuple(2L, Holding.Kind.MESSAGE, 4));

    world.restart();
    Hash closer = world.deploy("closer", "import close\nclose!()");
    world.settle();
    assertThat(world.outputOf(closer)).containsExactly("5002");
    assertThat(world.balance("last.wallet")).isZero();
    assertThat(world.machine.hasRetired(Hash.ofText("deployment 0"))).isTrue();

    world.cutAt(world.timeMs + Leftovers.RETIRED_MEMORY_MS);
    assertThat(world.machine.hasRetired(Hash.ofText("deployment 0"))).isFalse();
    assertThat(world.records).as("the counters, two labels and their count").hasSize(4);
  }

  /** The bound that release 0.3.0 met. */
  @Test
  @ExpectedToFail(value = "journal/bugs/pages-cost-more.md", withExceptions = AssertionError.class)
  void thatBidWritesUnder8000Bytes() {
    World world = auctionWithBids(5_000);
    world.deploy("last", BID, new Data.Int(2));
    assertThat(writtenBytes(world.cut())).isLessThan(8_000);
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/pages-cost-more.md", withExceptions = AssertionError.class)
  void aLargeValueIsStoredOnceHoweverManyTermsHoldIt() {
    String source =
        """
        param text: String
        new loop in {
          contract loop(@i) = { if (i > 0) { for (<- @"c") { @"d"!(text) } | loop!(i - 1) } } | loop!(100)
        }""";
    World world = new World();
    world.deploy("ada", source, new Data.Text("x".repeat(60_000)));
    world.settle();
    assertThat(world.storedBytes()).isBetween(60_000L, 60_000L + 100 * 500);
  }

  @Test
  void heldTokensReachAPursesRecordOnlyIfTheyStayAndAreFoundEitherWay() {
    World world = auctionWithBids(1);
    Hash wallet = World.address("bidder 0.wallet");
    int withJournal = world.records.size();
    List<Holding> recent = world.machine.holdings(wallet, 10);
    world.cutAt(world.timeMs + 61_000);
    world.restart();
    assertThat(world.records)
        .as("three purses' records for two of the journal")
        .hasSize(withJournal + 1);
    assertThat(world.machine.holdings(wallet, 10)).hasSize(1).isEqualTo(recent);

    world.deploy("closer", "import close\nclose!()");
    world.settle();
    world.restart();
    assertThat(world.machine.held(wallet)).isZero();
    assertThat(world.machine.holdings(wallet, 10)).isEmpty();
  }

  @Test
  void eachBiddersOwnTokensPrepayItsShareOfTheClose() {
    World world = auctionWithBids(40);
    long first = world.machine.held(World.address("bidder 0"));
    assertThat(first).isPositive();
    for (int i = 1; i < 40; i++) {
      assertThat(world.machine.held(World.address("bidder " + i))).isEqualTo(first);
    }
  }

  @Test
  void anIdleCutWritesNothingAndAPassingRunOnlyTheCounters() {
    World world = auctionWithBids(3);
    assertThat(world.cut().changes()).isEmpty();
    world.deploy("ada", "new c in { c!(1) | for (_ <- c) { Nil } }");
    assertThat(world.cut().changes()).hasSize(1);
  }

  @Test
  void aProgramIsStoredOnceHoweverManyDeploymentsKeepItAndGoesWithTheLast() {
    World world = new World();
    String source = "for (<- @\"c\") { @\"d\"!(\"%s\".length()) }".formatted("x".repeat(30_000));
    IntStream.range(0, 20).forEach(_ -> world.deploy("ada", source));
    world.settle();
    assertThat(world.storedBytes()).isBetween(30_000L, 30_000L + 20 * 500);

    world.deploy("bob", "Nil" + " | @\"c\"!() | for (_ <- @\"d\") { Nil }".repeat(20));
    world.settle();
    assertThat(world.records).as("only the counters").hasSize(1);
  }

  @Test
  void aRestartReadsTwoRecordsAndACallAFewMoreHoweverLargeTheChannel() {
    String registry =
        """
        param n: Nat
        new out(`rho:io:stdout`), fill, rows, update in {
          publish update | fill!(n) |
          contract fill(@i) = { if (i > 0) { rows!(i, 0) | fill!(i - 1) } } |
          contract update(@id: Int) = { for (@=id, @old <- rows) { out!(old) | rows!(id, old + 1) } }
        }
        """;
    for (int rows : List.of(500, 50_000)) {
      World world = new World(new Budget(500, 16_000, 250_000, 1_000_000, 1_000, 100_000));
      world.recounting(false).deploy("host", registry, new Data.Int(rows));
      world.settle();
      VerifiedProgram update = world.prove("param id: Int\nimport update\nupdate!(id)");
      for (String old : List.of("0", "1")) {
        world.reads = 0;
        world.restart();
        assertThat(world.reads).isEqualTo(2);
        Hash id = world.deploy("caller", update, new Data.Int(rows / 2));
        world.reads = 0;
        Outcome call = world.cut();
        assertThat(world.outputOf(id)).containsExactly(old);
        assertThat(world.reads).isLessThan(50);
        assertThat(call.changes()).hasSizeLessThan(16);
        assertThat(writtenBytes(call)).isLessThan(20_000);
      }
    }
  }

  @Test
  void aStateThatLacksARecordOrHasAnotherVersionIsRefused() {
    World world = auctionWithBids(1);
    VerifiedProgram close = world.prove("import close\nclose!()");
    int programBytes = world.prove(AUCTION).bytes().length;
    world.records.values().removeIf(it -> it.length - programBytes == 5);
    world.restart();
    assertThatThrownBy(() -> world.deploy("closer", close))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("is missing");

    world.records.replaceAll((_, _) -> new byte[] {99, 0, 0});
    assertThatThrownBy(world::restart).hasMessageContaining("has version 99");
  }

  @Test
  void aDryRunTellsWhatTheRunWouldAndChangesNothing() {
    World tried = auctionWithBids(50);
    World untouched = auctionWithBids(50);
    for (String source :
        List.of("import close\nclose!()", "@\"c\"!(1) at 5 | for (<- @1) { Nil }")) {
      Accepted accepted = tried.prepare("ada", tried.prove(source));
      Progress foreseen = tried.machine.dryRun(99, tried.timeMs, accepted, World.PURSES);
      assertThat(tried.machine.dryRun(99, tried.timeMs, accepted, World.PURSES))
          .isEqualTo(foreseen);

      tried.deploy("ada", source);
      untouched.deploy("ada", source);
      assertThat(tried.cut().progress().getFirst()).isEqualTo(foreseen);
      untouched.cut();
      assertThat(tried.trace).isEqualTo(untouched.trace);
    }
  }

  private static World auctionWithBids(int bids) {
    World world = new World();
    world.deploy("seller", AUCTION);
    world.cut();
    VerifiedProgram bid = world.prove(BID);
    for (int i = 0; i < bids; i++) {
      world.deploy("bidder " + i, bid, new Data.Int(1));
    }
    world.settle();
    return world;
  }

  private static long writtenBytes(Outcome outcome) {
    return outcome.changes().stream()
        .mapToLong(c -> c.value() == null ? 0 : c.value().length)
        .sum();
  }
}

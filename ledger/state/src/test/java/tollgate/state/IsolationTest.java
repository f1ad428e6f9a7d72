package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.address;
import static tollgate.state.Exchange.example;
import static tollgate.state.Exchange.wallet;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;
import tollgate.machine.value.Code;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Purse;
import tollgate.protocol.Receipt;
import tollgate.prover.Options;
import tollgate.prover.Prover;

/** Deployments that meet no other run on any thread, and nothing shows it. */
class IsolationTest {
  /** Its few steps take far more than a first slice. */
  private static final String DEAR =
      "param items: List\nnew out(`rho:io:stdout`) in { out!(items.toSet().size()) }";

  private final Exchange exchange = new Exchange(Budget.DEFAULT);

  @ParameterizedTest
  @ValueSource(strings = {"transfer.rho", "settlement.rho", "payout.rho"})
  void paymentsAreIsolated(String file) {
    assertThat(isIsolated(example(file))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@\"c\"!(1)",
        "param n: Int\n@n!(1)",
        "param n: Int\nfor (_ <- @n) { Nil }",
        "param n: Int\nnew c in { c!(n) | for (x <- c) { x!(1) } }",
        "new c in { c!() at 5 | for (<- c) { Nil } }",
        "new c in { for (<- c) { Nil } until 5 else { Nil } | c!() }",
        "new c in { publish c | contract c() = { Nil } }",
        "retire()"
      })
  void whatCouldMeetAnotherIsNot(String source) {
    assertThat(isIsolated(source)).isFalse();
  }

  /** A dry run is never isolated. */
  @Test
  void aReceiptIsTheSameAsInTheRealStateEvenIfTheRunMustGoBackToIt() {
    Purse unopened = DevelopmentPurses.purse(1, 7);
    Data items = new Data.ListOf(IntStream.range(0, 600).<Data>mapToObj(Data.Int::new).toList());
    List<CheckedCut.Entry> entries = new ArrayList<>();
    entries.add(exchange.transfer(1, 2, 5));
    entries.add(payout(1, List.of(wallet(2), wallet(3), wallet(2))));
    entries.add(payout(1, List.of(wallet(2), unopened)));
    entries.add(
        exchange.deploy(
            1,
            "purse wallet\ndeposit(draw(wallet, 3), \"%s\".hexToBytes())"
                .formatted("ab".repeat(32))));
    entries.add(exchange.deploy(1, DEAR, items));
    for (CheckedCut.Entry entry : entries) {
      Receipt foreseen = exchange.dryRun(entry);
      exchange.cut(entry);
      assertThat(exchange.answer(entry))
          .usingRecursiveComparison()
          .ignoringFields("timeMs")
          .isEqualTo(foreseen);
      assertThat(foreseen.status()).isEqualTo(Receipt.Status.EXECUTED);
    }
  }

  /** Rehomed tokens count as paid, so the run's own account does not follow them. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{% out!(1) %}[moved] else { Nil }",
        "{% out!(1 / 0) %}[moved] else { Nil }",
        "{% new c in { c!(1) | for (@n <- c) { out!(n) } | c!(2) } %}[moved] else { Nil }",
        "{% new c in { for (<- c) { out!(1) } } %}[moved] else { Nil }",
        "new c in { c!(moved) }",
        "new c, d in { c!(moved, *d) | d!(*c) | contract d() = { out!(1) } }",
        "deposit(moved, home)",
        "Nil"
      })
  void whateverBecomesOfRehomedTokensIsAsInTheRealState(String use) {
    String source =
        """
        param home: Address
        new out(`rho:io:stdout`) in { let @moved <- rehome(draw(payer, 100), home) in %s }"""
            .formatted(use);
    VerifiedProgram program =
        Prover.prove(source, Options.DEFAULT.allowingFaults()).orThrow().program();
    assertThat(new Code(program).profile().isIsolated()).isTrue();
    for (Purse home : List.of(Exchange.main(1), wallet(2), DevelopmentPurses.purse(1, 7))) {
      CheckedCut.Entry entry =
          exchange.deploy(1, program, it -> it.arguments(List.of(address(home))));
      Receipt foreseen = exchange.dryRun(entry);
      exchange.cut(entry);
      assertThat(exchange.answer(entry).movements()).isEqualTo(foreseen.movements());
      assertThat(exchange.answer(entry).reductions()).isEqualTo(foreseen.reductions());
    }
  }

  /** The exchange applies each cut a second time, under a schedule that differs with its height. */
  @Test
  void largeCutsWithAHotPurseAndAHotAuctionEndAlikeUnderManySchedules() {
    Random random = new Random(16);
    CheckedCut.Entry auction = exchange.auction("hot", 60_000);
    exchange.cut(auction);
    long paid = 0;
    for (int cut = 0; cut < 24; cut++) {
      List<CheckedCut.Entry> entries = new ArrayList<>();
      for (int i = 0; i < 150; i++) {
        int user = 2 + random.nextInt(Exchange.USERS - 2);
        int kind = random.nextInt(4);
        paid += kind == 0 ? 0 : 1;
        entries.add(
            switch (kind) {
              case 0 -> exchange.bid(user, "hot", auction, 1 + cut);
              case 1 -> payout(user, List.of(wallet(1), wallet(user)));
              default -> exchange.transfer(user, 1, 1);
            });
      }
      exchange.cutOf(List.of(entries));
      assertThat(entries).extracting(exchange::fate).containsOnly("EXECUTED");
    }
    assertThat(exchange.money(1)).isEqualTo(Exchange.MONEY + paid);
  }

  private CheckedCut.Entry payout(int user, List<Purse> payees) {
    List<Data> rows =
        payees.stream()
            .<Data>map(it -> new Data.Tuple(List.of(address(it), new Data.Int(1))))
            .toList();
    return exchange.deploy(user, example("payout.rho"), new Data.ListOf(rows));
  }

  private static boolean isIsolated(String source) {
    return new Code(Exchange.prove(source)).profile().isIsolated();
  }
}

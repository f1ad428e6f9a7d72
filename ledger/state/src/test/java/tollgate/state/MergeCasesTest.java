package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.MONEY;
import static tollgate.state.Exchange.address;
import static tollgate.state.Exchange.example;
import static tollgate.state.Exchange.main;
import static tollgate.state.Exchange.wallet;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Amount;
import tollgate.protocol.Charge;
import tollgate.protocol.Import;
import tollgate.protocol.Movements;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;

/** The cases that break nearby, plausible versions of the merge rule, on real programs. */
class MergeCasesTest {
  /** Keeps what it drew until it has counted down, then pays 10 and lets the rest go home. */
  static final String SPEND_TEN =
      """
      param to: Address, amount: Nat, turns: Nat
      purse wallet
      new loop, stdout(`rho:io:stdout`) in {
        loop!(turns, draw(wallet, amount)) |
        contract loop(@n, @funds) = {
          if (n == 0) {
            split funds at 10 into part, rest { deposit(part, to) } else { Nil }
          } else { stdout!(n) | loop!(n - 1, funds) }
        }
      }
      """;

  static final Budget SMALL_SLICES = new Budget(60, 60, 0, 60, 10, 4);

  private Exchange exchange = new Exchange(Budget.DEFAULT);

  private CheckedCut.Entry spendTen(long amount, long turns) {
    return exchange.deploy(
        1, SPEND_TEN, address(wallet(2)), new Data.Int(amount), new Data.Int(turns));
  }

  @Test
  void ofTwoThatOverdrawTogetherOneRunsAndTheOtherPaysNothing() {
    CheckedCut.Entry first = exchange.transfer(1, 2, 600);
    CheckedCut.Entry second = exchange.transfer(1, 3, 600);
    exchange.cut(first, second);
    assertThat(exchange.ledger.isDelayed(second.authorized().id())).isTrue();
    exchange.cut();

    Receipt refused = exchange.answer(second);
    assertThat(refused.refusal())
        .isEqualTo(new Refusal.ShortOfFunds(wallet(1).address(), 600, 400, 0));
    assertThat(refused.charge()).isEqualTo(Charge.NONE);
    List<Amount> named = refused.movements().credits();
    assertThat(named).isNotEmpty().allMatch(it -> it.tokens() == 0);
    assertThat(refused.movements()).isEqualTo(new Movements(List.of(), named, 0));
    assertThat(List.of(exchange.money(1), exchange.money(2), exchange.money(3)))
        .containsExactly(400L, 1600L, MONEY);
    assertThat(exchange.ledger.balance(main(1).address()))
        .isEqualTo(Exchange.FUEL - exchange.answer(first).reductions());
  }

  @Test
  void fiftyThatDemand400AndSpend10FromAThousandAllRun() {
    List<CheckedCut.Entry> fifty = IntStream.range(0, 50).mapToObj(_ -> spendTen(400, 0)).toList();
    exchange.cutOf(List.of(fifty));
    exchange.settle();
    assertThat(fifty).extracting(exchange::fate).containsOnly("EXECUTED");
    assertThat(exchange.money(1)).isEqualTo(500);
  }

  @Test
  void aLargeDemandIsNotStarvedBySmallOnesThatKeepRunning() {
    exchange = new Exchange(SMALL_SLICES);
    exchange.cut(spendTen(300, 15));
    CheckedCut.Entry large = spendTen(900, 0);
    exchange.cut(large);
    for (int cut = 0; cut < 7; cut++) {
      exchange.cut(spendTen(300, 15));
    }
    assertThat(exchange.fate(large)).isEqualTo("EXECUTED");
    assertThat(exchange.answer(large).height()).isGreaterThan(2);
  }

  @Test
  void oneBalanceOfferedToAllValidatorsIsSpentOnce() {
    List<CheckedCut.Entry> offers =
        IntStream.range(0, 300).mapToObj(_ -> exchange.transfer(1, 2, MONEY)).toList();
    exchange.cutOf(offers.stream().map(List::of).toList());
    exchange.settle();
    assertThat(offers)
        .extracting(exchange::fate)
        .containsOnlyOnce("EXECUTED")
        .containsOnly("EXECUTED", "short-of-funds", "queue-full");
    assertThat(exchange.money(2)).isEqualTo(2 * MONEY);
  }

  @Test
  void bidsThatOvertakeTheirAuctionAndFindNoRoomToWaitAreQueued() {
    CheckedCut.Entry auction = exchange.auction("lot", 10_000);
    List<CheckedCut.Entry> bids =
        IntStream.range(0, 900).mapToObj(i -> exchange.bid(1 + i % 3, "lot", auction, 1)).toList();
    Applied early = exchange.cutOf(List.of(bids));
    assertThat(early.receipts()).isNotEmpty().allMatch(Receipt::isQueued);
    assertThat(early.dropped()).isEmpty();

    exchange.cut(auction);
    exchange.settle();
    assertThat(bids).extracting(exchange::fate).containsOnly("EXECUTED");
  }

  @Test
  void oneDeploymentInEveryLaneIsJudgedOnce() {
    CheckedCut.Entry transfer = exchange.transfer(1, 2, 1);
    Applied applied =
        exchange.cutOf(IntStream.range(0, 300).mapToObj(_ -> List.of(transfer)).toList());
    assertThat(applied.dropped())
        .hasSize(299)
        .extracting(Dropped::reason)
        .containsOnly(Dropped.Reason.DUPLICATE);
    assertThat(exchange.money(2)).isEqualTo(MONEY + 1);
  }

  @Test
  void aPayoutPaysAllOrNone() {
    CheckedCut.Entry tooMuch = payout(501);
    exchange.cut(tooMuch);
    assertThat(exchange.fate(tooMuch)).isEqualTo("short-of-funds");
    assertThat(exchange.money(2)).isEqualTo(MONEY);
    exchange.cut(payout(500));
    assertThat(List.of(exchange.money(1), exchange.money(2), exchange.money(3)))
        .containsExactly(0L, 1500L, 1500L);
  }

  private CheckedCut.Entry payout(long each) {
    List<Data> rows =
        IntStream.of(2, 3)
            .<Data>mapToObj(
                user -> new Data.Tuple(List.of(address(wallet(user)), new Data.Int(each))))
            .toList();
    return exchange.deploy(1, example("payout.rho"), new Data.ListOf(rows));
  }

  @Test
  void aBidThatOvertakesItsAuctionWaitsForIt() {
    CheckedCut.Entry auction = exchange.auction("lot", 1000);
    CheckedCut.Entry bid = exchange.bid(1, "lot", auction, 70);
    exchange.cut(bid);
    exchange.cut(auction);
    exchange.cut();
    assertThat(exchange.fate(bid)).isEqualTo("EXECUTED");
    assertThat(exchange.ledger.held(wallet(1).address())).isEqualTo(70);

    exchange.nowMs += 1000;
    Receipt closed = exchange.cut().receipts().getFirst();
    assertThat(closed.status()).isEqualTo(Receipt.Status.FOLLOW_UP);
    assertThat(closed.id()).isEqualTo(auction.authorized().id());
    assertThat(exchange.money(0)).isEqualTo(MONEY + 70);
    assertThat(exchange.ledger.census().isEmpty()).isTrue();
  }

  @Test
  void aBidWhoseAuctionNeverComesIsRefusedInTheEnd() {
    CheckedCut.Entry bid = exchange.bid(1, "lot", exchange.auction("lot", 1000), 70);
    exchange.cut(bid);
    exchange.nowMs += CutStanding.IMPORT_WAIT_MS_MAX - Exchange.CUT_MS - 1;
    assertThat(exchange.cut().receipts()).isEmpty();
    exchange.cut();
    assertThat(exchange.fate(bid)).isEqualTo("import-missing");
  }

  /** Only rules 7 free a name, but what took one then may be there still. */
  @Test
  void aBidInFlightDoesNotReachOtherCodeUnderTheSameName() {
    exchange = new Exchange(Edition.RULES_7, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
    CheckedCut.Entry original = exchange.auction("lot", 60);
    CheckedCut.Entry inFlight = exchange.bid(1, "lot", original, 70);
    exchange.cut(original);
    exchange.cut();
    CheckedCut.Entry impostor = exchange.auction("lot", 10_000);
    exchange.cut(impostor);
    assertThat(
            exchange
                .ledger
                .published(new Name(main(0).address(), "bid/lot"))
                .orElseThrow()
                .deployment())
        .isEqualTo(impostor.authorized().id());
    exchange.switchRules();
    exchange.cut(inFlight);
    assertThat(exchange.fate(inFlight)).isEqualTo("import-retired");
    assertThat(exchange.money(1)).isEqualTo(MONEY);
  }

  @Test
  void aProofThatAssumesAnotherTypeForAnImportIsRefused() {
    CheckedCut.Entry auction = exchange.auction("lot", 10_000);
    exchange.cut(auction);
    Import wrongName = new Import(main(0).address(), "close/lot", auction.authorized().id());
    CheckedCut.Entry bid =
        exchange.deploy(
            1,
            example("bid.rho"),
            builder ->
                builder
                    .importing(wrongName)
                    .arguments(List.of(new Data.Text("lot"), new Data.Int(5))));
    exchange.cut(bid);
    assertThat(exchange.fate(bid)).isEqualTo("type-conflict");
  }

  @Test
  void aSecondTypeForAnOpenNameIsRefusedInTheSameCutAndLater() {
    String dearer = "contract @\"x\"(@n) = { new a in { a!(n) | a!(n) | a!(n) } }";
    CheckedCut.Entry first = exchange.deploy(1, "contract @\"x\"(@n) = { Nil }");
    CheckedCut.Entry sameCut = exchange.deploy(2, dearer);
    CheckedCut.Entry later = exchange.deploy(2, dearer);
    exchange.cut(first, sameCut);
    exchange.cut(later);
    assertThat(List.of(first, sameCut, later))
        .extracting(exchange::fate)
        .containsExactly("EXECUTED", "type-conflict", "type-conflict");
  }

  @Test
  void aPayerWhoseRunsCrowdTheCarryQueueWaitsAndOthersDoNot() {
    exchange = new Exchange(SMALL_SLICES);
    exchange.cutOf(List.of(IntStream.range(0, 8).mapToObj(_ -> spendTen(10, 20)).toList()));
    CheckedCut.Entry same = spendTen(10, 20);
    CheckedCut.Entry other = exchange.transfer(3, 4, 1);
    exchange.cut(same, other);
    assertThat(exchange.ledger.isDelayed(same.authorized().id())).isTrue();
    assertThat(exchange.ledger.isJudged(other.authorized().id())).isTrue();
    exchange.settle();
    assertThat(List.of(same, other)).extracting(exchange::fate).containsOnly("EXECUTED");
  }
}

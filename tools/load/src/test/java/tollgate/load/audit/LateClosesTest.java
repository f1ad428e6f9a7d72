package tollgate.load.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.load.audit.AuditTest.TRUE;
import static tollgate.load.audit.AuditTest.with;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.load.plan.Action;
import tollgate.load.plan.Contracts;
import tollgate.load.record.Share;
import tollgate.protocol.Amount;
import tollgate.protocol.Charge;
import tollgate.protocol.Effects;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;

/** Where cuts are full, a plain program may retire many cuts before it prints its last word. */
class LateClosesTest {
  private static final Rehearsed LATE = withLastWordsLateBy(25);
  private static final Receipt OPENING = AuditTest.executed(Action.OpenAuction.class);
  private static final Hash SELLER = Hash.ofText("seller");
  private static final Hash STRANGER = Hash.ofText("stranger");
  private static final long DUE_MS = OPENING.timeMs() + 60_000;

  private final Escrow auction = new Escrow(Contracts.PLAIN, OPENING, DUE_MS);

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "2, 2"})
  void aCallMayBeRefusedBeforeTheLastWord(int part, int parts) throws IOException {
    assertThat(broken(part, parts)).doesNotContain(Promise.REFUSAL_JUSTIFIED);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "2, 2"})
  void aLateBidNeedNotWin(int part, int parts) throws IOException {
    assertThat(broken(part, parts)).isSubsetOf(Promise.REFUSAL_JUSTIFIED);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, true", "1, 0, false", "1, 1, true"})
  void noBidMayWinAfterTheCutThatWasDueUnlessQueuedInTime(
      int cutsLate, int msEarly, boolean mayWin) {
    Receipt due = with(AuditTest.executed(Action.Bid.class), "timeMs", DUE_MS);
    auction.add(due, DUE_MS, List.of(), List.of());
    auction.add(
        with(due, "height", due.height() + cutsLate),
        DUE_MS - msEarly,
        List.of(new Amount(STRANGER, 9)),
        List.of(new Amount(SELLER, 9)));
    assertThat(auction.paidRightfulWinner(SELLER, 1)).isEqualTo(mayWin);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 60_000})
  void anAuditThatBeginsBehindAQueueOfClosesWaitsForThem(long stallMs) throws IOException {
    long lastAnswer =
        TRUE.receipts().filter(it -> it.status().isFinal()).toList().getLast().height();
    Rehearsed network = stalling(withLastWordsLateBy(70), lastAnswer, stallMs);
    assertThat(LateDepositsTest.auditFrom(lastAnswer, network)).isEmpty();
  }

  @Test
  void onlyTheSellersCloseExcusesARefusal() {
    Receipt close = with(AuditTest.executed(Action.Close.class), "effects", Effects.NONE);
    var byStranger = new Movements(List.of(new Amount(STRANGER, 1)), List.of(), 1);
    auction.add(with(close, "movements", byStranger), close.timeMs(), List.of(), List.of());
    assertThat(auction.mayHaveRetired()).isFalse();
    auction.add(
        with(close, "movements", OPENING.movements()), close.timeMs(), List.of(), List.of());
    assertThat(auction.mayHaveRetired()).isTrue();
  }

  private static Stream<Promise> broken(int part, int parts) throws IOException {
    return AuditTest.broken(LATE.record(new Share(null, part, parts)), LATE);
  }

  private static Rehearsed withLastWordsLateBy(int cutsLate) {
    List<Receipt> all = new ArrayList<>();
    for (Receipt receipt : TRUE.receipts().toList()) {
      Effects effects = receipt.effects();
      if (effects.output().stream().anyMatch(it -> it.matches("\\(\"(sold|unsold|closed)\".*"))) {
        all.add(with(receipt, "effects", with(effects, "stdout", List.of())));
        all.add(printingLater(receipt, cutsLate));
      } else {
        all.add(receipt);
      }
    }
    assertThat(all).hasSizeGreaterThan((int) TRUE.receipts().count());
    List<Witness.Cut> cuts = new ArrayList<>();
    for (Witness.Cut cut : TRUE.cuts()) {
      List<Receipt> own = all.stream().filter(it -> it.height() == cut.height()).toList();
      cuts.add(new Witness.Cut(cut.checkpoint(), own));
    }
    return with(TRUE, "cuts", cuts).changing(1, cut -> cut);
  }

  private static Rehearsed stalling(Rehearsed network, long afterHeight, long stallMs) {
    List<Witness.Cut> cuts = new ArrayList<>();
    for (Witness.Cut cut : network.cuts()) {
      long timeMs = cut.checkpoint().timeMs() + (cut.height() > afterHeight ? stallMs : 0);
      cuts.add(new Witness.Cut(with(cut.checkpoint(), "timeMs", timeMs), cut.receipts()));
    }
    return with(network, "cuts", cuts).changing(1, cut -> cut);
  }

  private static Receipt printingLater(Receipt receipt, int cutsLate) {
    Witness.Cut later = TRUE.cuts().get((int) receipt.height() + cutsLate);
    return new Receipt(
        receipt.id(),
        Receipt.Status.FOLLOW_UP,
        later.height(),
        later.checkpoint().timeMs(),
        Hash.ZERO,
        0,
        0,
        Charge.NONE,
        Movements.NONE,
        with(receipt.effects(), "events", List.of()),
        null);
  }
}

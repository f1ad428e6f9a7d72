package tollgate.load.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.load.plan.Action;
import tollgate.load.record.Line;
import tollgate.load.record.Run;
import tollgate.load.record.Share;
import tollgate.protocol.Amount;
import tollgate.protocol.Charge;
import tollgate.protocol.Effects;
import tollgate.protocol.Import;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.protocol.Supply;
import tollgate.protocol.Surcharge;

/** The true history is clean, and each planted violation is caught under its own promise. */
class AuditTest {
  static final Rehearsed TRUE = Rehearsed.workload();
  private static final Run RECORD = TRUE.record(Share.ALL);
  private static final Receipt TRANSFER = executed(Action.Transfer.class);
  private static final Hash THIEF = Hash.ofText("thief");
  private static final Effects.Fault NO_ROOM =
      new Effects.Fault(Effects.Fault.Kind.FAULT, "no-room", "", Hash.ZERO, 1, 1);

  @Test
  void theTrueHistoryIsCleanAndLeavesNothingHeld() throws IOException {
    AuditResult result = audit(RECORD, TRUE, TRUE, TRUE, TRUE);
    assertThat(result.violations()).isEmpty();
    assertThat(result.unchecked()).isEmpty();
    assertThat(result.checked())
        .containsEntry("answers", 2_000L)
        .containsEntry("validators", 4L)
        .containsKeys(
            "auctions", "lanes", "depositsReturned", "payments", "balances", "receiptsSampled")
        .doesNotContainKey("stillOpen");
    assertThat(TRUE.receipts().map(Receipt::refusal))
        .hasAtLeastOneElementOfType(Refusal.ShortOfFunds.class)
        .hasAtLeastOneElementOfType(Refusal.ImportRetired.class);
    assertThat(TRUE.cuts().getLast().checkpoint().supply().held()).isZero();
  }

  @Test
  void aRecordThatLacksOrChangesALineDoesNotFollowThePlan() {
    Share share = new Share(2, 1, 3);
    assertThat(TRUE.record(share).followsThePlan(List.of(share))).isTrue();
    assertThat(TRUE.record(share).followsThePlan(List.of(Share.ALL))).isFalse();
    assertThat(RECORD.followsThePlan(List.of(share))).isFalse();
    List<Line.Sent> sent = new ArrayList<>(RECORD.sent());
    sent.set(9, with(sent.get(9), "planned", with(sent.get(9).planned(), "atMs", 7_999L)));
    assertThat(with(RECORD, "sent", sent).followsThePlan(List.of(Share.ALL))).isFalse();
  }

  @Test
  void oneShareIsAuditedAlone() throws IOException {
    assertThat(audit(TRUE.record(new Share(2, 1, 3)), TRUE).violations()).isEmpty();
  }

  @Test
  void aValidatorThatIsDownOrBehindBreaksNoPromise() throws IOException {
    Rehearsed behind =
        new Rehearsed(TRUE.start(), TRUE.planned(), TRUE.cuts().subList(0, 9), TRUE.closing());
    Witness down = answering("height", () -> raise(new IOException("refused")));
    AuditResult result = audit(RECORD, down, TRUE, behind, TRUE);
    assertThat(result.violations()).isEmpty();
    assertThat(result.unreachable()).extracting(one -> one.validator()).containsExactly(0, 2);
    assertThatIOException().isThrownBy(() -> audit(RECORD, down));
  }

  @Test
  void certifiedHeightsAreLostOnlyIfAQuorumLacksThem() throws IOException {
    Rehearsed behind = with(TRUE, "cuts", TRUE.cuts().subList(0, 9));
    Witness down = answering("height", () -> raise(new IOException("refused")));
    Run answers = with(RECORD, "openings", List.of());
    assertThat(broken(answers, behind, behind, behind, down)).contains(Promise.SAVED);
    AuditResult minority = audit(answers, behind, behind, down, down);
    assertThat(minority.violations()).isEmpty();
    assertThat(minority.unchecked()).singleElement().asString().contains("above height 8");
  }

  @Test
  void aSavedDeploymentIsLostOrChanged() throws IOException {
    assertThat(broken(RECORD, TRUE.replacing(TRANSFER))).contains(Promise.SAVED);
    Receipt changed = with(TRANSFER, "status", Receipt.Status.FAULTED);
    assertThat(broken(RECORD, TRUE.replacing(TRANSFER, changed))).containsOnly(Promise.SAVED);
  }

  @Test
  void oneValidatorLacksOrHidesAReceipt() throws IOException {
    // A page that lacks a receipt does not verify, so it is never replayed.
    Witness lacking =
        answering(
            TRUE.replacing(TRANSFER), "cuts", () -> raise(new IOException("it has no such page")));
    assertThat(broken(RECORD, TRUE, lacking)).containsOnly(Promise.SAVED);
    assertThat(broken(RECORD, TRUE, answering("receipt", Optional::empty)))
        .containsOnly(Promise.SAVED);
  }

  @Test
  void aDeploymentIsJudgedTwice() throws IOException {
    Rehearsed twice = TRUE.replacing(TRANSFER, TRANSFER, TRANSFER);
    assertThat(broken(twice)).contains(Promise.JUDGED_ONCE);
  }

  @Test
  void aDeploymentThatWasCalledExpiredRuns() throws IOException {
    List<Line.Sent> sent = new ArrayList<>(RECORD.sent());
    sent.set(0, with(with(sent.getFirst(), "answer", null), "unserved", Line.Sent.EXPIRED));
    assertThat(broken(with(RECORD, "sent", sent), TRUE)).containsOnly(Promise.JUDGED_ONCE);
  }

  @Test
  void anOverdraftIsAccepted() throws IOException {
    Receipt refused = first(receipt -> receipt.refusal() instanceof Refusal.ShortOfFunds);
    Refusal.ShortOfFunds why = (Refusal.ShortOfFunds) refused.refusal();
    var moved = new Movements(List.of(new Amount(why.purse(), why.demand())), List.of(), 0);
    Receipt accepted = with(with(TRANSFER, "id", refused.id()), "movements", moved);
    assertThat(broken(TRUE.replacing(refused, accepted))).contains(Promise.NO_OVERDRAFT);
  }

  @Test
  void aTokenIsMinted() throws IOException {
    List<Amount> credits = new ArrayList<>(TRANSFER.movements().credits());
    credits.add(new Amount(THIEF, 1));
    assertThat(broken(TRUE.replacing(TRANSFER, crediting(TRANSFER, credits))))
        .contains(Promise.SUPPLY_CONSERVED);
    Supply supply = TRUE.checkpoint(50).supply();
    assertThat(broken(changingCheckpoint(50, "supply", with(supply, "held", supply.held() + 1))))
        .containsOnly(Promise.SUPPLY_CONSERVED);
  }

  @Test
  void moreIsSpentThanWasReduced() throws IOException {
    Receipt bid = executed(Action.Bid.class);
    assertThat(broken(TRUE.replacing(bid, with(bid, "reductions", bid.reductions() - 1))))
        .containsOnly(Promise.SPENT_EQUALS_REDUCTIONS);
    Supply was = TRUE.checkpoint(50).supply();
    Supply burnt = new Supply(was.genesis(), was.purses(), was.held() - 1, was.spent() + 1);
    assertThat(broken(changingCheckpoint(50, "supply", burnt)))
        .containsOnly(Promise.SPENT_EQUALS_REDUCTIONS);
  }

  @Test
  void aRefusalHasNoCause() throws IOException {
    Receipt bid = executed(Action.Bid.class);
    Amount drawn = bid.movements().debits().getLast();
    Import auction = new Import(bid.effects().names().getFirst(), openingOf(bid).id());
    for (Refusal excuse :
        List.of(
            new Refusal.ShortOfFunds(drawn.purse(), drawn.tokens(), 0, 0),
            new Refusal.QueueFull(drawn.purse()),
            new Refusal.Expired(0),
            new Refusal.ImportRetired(auction),
            new Refusal.ImportMissing(auction),
            new Refusal.TypeConflict("bid"),
            new Refusal.NoRoom("a bid"))) {
      Receipt template = first(receipt -> receipt.refusal() != null);
      Receipt refused = with(with(template, "id", bid.id()), "refusal", excuse);
      assertThat(broken(TRUE.replacing(bid, refused)))
          .as(excuse.code())
          .contains(Promise.REFUSAL_JUSTIFIED);
    }
  }

  @Test
  void aRefusalOnAPurseThatIsNotFollowedIsJudgedFromALaterBalance() throws IOException {
    Run blind = with(RECORD, "openings", List.of());
    assertThat(audit(blind, TRUE).isClean()).isTrue();
    Receipt refused = first(it -> it.refusal() instanceof Refusal.ShortOfFunds);
    Refusal.ShortOfFunds why = (Refusal.ShortOfFunds) refused.refusal();
    Map<Hash, Long> closing = new HashMap<>(TRUE.closing());
    closing.merge(why.purse(), why.demand(), Long::sum);
    assertThat(broken(blind, with(TRUE, "closing", closing)))
        .containsOnly(Promise.REFUSAL_JUSTIFIED);
  }

  @Test
  void anAuditThatHadToLeaveARefusalOutIsNotClean() throws IOException {
    Witness mute = answering("balances", () -> raise(new IOException("busy")));
    AuditResult result = audit(with(RECORD, "openings", List.of()), mute);
    assertThat(result.violations()).isEmpty();
    assertThat(result.unchecked()).anyMatch(it -> it.contains("refusals"));
    assertThat(result.isClean()).isFalse();
  }

  @Test
  void anOpeningIsRefusedForRoomOnlyAtAPrice() throws IOException {
    Receipt opening = executed(Action.OpenAuction.class);
    Receipt refused =
        with(
            with(first(it -> it.refusal() != null), "id", opening.id()),
            "refusal",
            new Refusal.NoRoom("it"));
    assertThat(broken(TRUE.replacing(opening, refused))).contains(Promise.REFUSAL_JUSTIFIED);
    Receipt priced = with(refused, "surcharge", new Surcharge(1, 0));
    assertThat(broken(TRUE.replacing(opening, priced))).doesNotContain(Promise.REFUSAL_JUSTIFIED);
  }

  @Test
  void aDepositIsChargedToWhatKeepsNothing() throws IOException {
    Rehearsed network =
        TRUE.replacing(TRANSFER, with(TRANSFER, "surcharge", new Surcharge(1_000_000, 0)));
    assertThat(audit(network.record(Share.ALL), network).violations())
        .anyMatch(found -> found.toString().contains("charged for room"));
  }

  @Test
  void aClosedAuctionKeepsADeposit() throws IOException {
    Receipt refund =
        first(
            it ->
                it.status() == Receipt.Status.FOLLOW_UP
                    && it.reductions() == 0
                    && !it.movements().credits().isEmpty());
    Rehearsed network = TRUE.replacing(refund, crediting(refund, List.of()));
    assertThat(audit(network.record(Share.ALL), network).violations())
        .anyMatch(found -> found.toString().contains("of its deposits and fuel"));
  }

  @Test
  void anAcceptedRunFaultsForRoom() throws IOException {
    List<Amount> back = new ArrayList<>(TRANSFER.movements().debits());
    back.set(
        0, new Amount(back.getFirst().purse(), back.getFirst().tokens() - TRANSFER.reductions()));
    assertThat(broken(TRUE.replacing(TRANSFER, crediting(findingNoRoom(TRANSFER), back))))
        .contains(Promise.NEVER_ABORTS, Promise.BALANCES_MATCH);
    Receipt bid = executed(Action.Bid.class);
    assertThat(broken(TRUE.replacing(bid, findingNoRoom(bid)))).containsOnly(Promise.NEVER_ABORTS);
  }

  @Test
  void anothersOpeningThatFaultedJustifiesNoRefusal() throws IOException {
    Receipt opening = openingOf(executed(Action.Bid.class));
    assertThat(refusingItsBids(opening, holdingNothing(findingNoRoom(opening))))
        .contains(Promise.REFUSAL_JUSTIFIED);
  }

  @Test
  void anAuctionThatTookBidsIsJudgedWhateverItsOpeningSays() throws IOException {
    Receipt sale = saying("(\"sold\"");
    Receipt opening = first(it -> it.id().equals(sale.id()) || sharesAName(it, sale));
    Rehearsed robbed =
        TRUE.replacing(opening, holdingNothing(findingNoRoom(opening)))
            .replacing(sale, payingTheThief(sale));
    assertThat(broken(robbed)).contains(Promise.RIGHT_WINNER);
  }

  @Test
  void aPaymentGoesAstrayOrABalanceDrifts() throws IOException {
    assertThat(broken(TRUE.replacing(TRANSFER, payingTheThief(TRANSFER))))
        .containsOnly(Promise.BALANCES_MATCH);
    Map<Hash, Long> closing = new HashMap<>(TRUE.closing());
    closing.merge(Rehearsed.POPULATION.purse(7).address(), 1L, Long::sum);
    assertThat(broken(with(TRUE, "closing", closing))).containsOnly(Promise.BALANCES_MATCH);
  }

  @Test
  void anAuctionPaysSomeoneElse() throws IOException {
    Receipt sale = saying("(\"sold\"");
    assertThat(broken(TRUE.replacing(sale, payingTheThief(sale)))).contains(Promise.RIGHT_WINNER);
  }

  /** A low bid is made the highest and still refunded, so every sum stays as it was. */
  @Test
  void anAuctionPassesOverTheBestBid() throws IOException {
    Receipt low = saying("(\"too low\"");
    Amount more = new Amount(low.movements().debits().getLast().purse(), 1_000_000);
    Movements was = low.movements();
    Movements raised =
        new Movements(
            List.of(was.debits().getFirst(), more),
            was.credits().stream().map(it -> it.purse().equals(more.purse()) ? more : it).toList(),
            was.burnt());
    var fromOthers = RECORD.sent().stream().filter(sent -> !sent.id().equals(low.id())).toList();
    assertThat(
            broken(
                with(RECORD, "sent", fromOthers),
                TRUE.replacing(low, with(low, "movements", raised))))
        .containsOnly(Promise.RIGHT_WINNER);
  }

  @Test
  void anAuctionClosesEarlyOrNever() throws IOException {
    Receipt timer = first(it -> it.status() == Receipt.Status.FOLLOW_UP && says(it, "(\"sold\""));
    assertThat(broken(TRUE.replacing(timer, with(timer, "timeMs", timer.timeMs() - 1_000))))
        .containsOnly(Promise.RIGHT_WINNER);
    assertThat(broken(TRUE.replacing(timer, with(timer, "effects", Effects.NONE))))
        .contains(Promise.RIGHT_WINNER);
  }

  @Test
  void oneValidatorHasAnotherStateOrNoCertificate() throws IOException {
    assertThat(broken(RECORD, TRUE, changingCheckpoint(50, "stateRoot", THIEF)))
        .containsOnly(Promise.STATE_AGREES);
    Witness liar = answering("checkpoint", () -> raise(new Witness.FalseAnswerException("forged")));
    assertThat(broken(RECORD, TRUE, liar)).containsOnly(Promise.STATE_AGREES);
  }

  @Test
  void theCertifiedChainForks() throws IOException {
    List<Witness.Cut> forked = new ArrayList<>(TRUE.cuts());
    forked.set(50, changingCheckpoint(50, "stateRoot", THIEF).cuts().get(50));
    assertThat(broken(with(TRUE, "cuts", forked))).containsOnly(Promise.STATE_AGREES);
  }

  static Stream<Promise> broken(Rehearsed network) throws IOException {
    return broken(network.record(Share.ALL), network);
  }

  static Stream<Promise> broken(Run run, Witness... witnesses) throws IOException {
    return audit(run, witnesses).violations().stream().map(AuditResult.Violation::promise);
  }

  static AuditResult audit(Run run, Witness... witnesses) throws IOException {
    return new Audit(run, List.of(witnesses), Duration.ZERO, _ -> {}).run();
  }

  /** What a record of the callers alone finds, if every call of an auction is told it retired. */
  private static Stream<Promise> refusingItsBids(Receipt opening, Receipt instead)
      throws IOException {
    var retired =
        new Refusal.ImportRetired(new Import(opening.effects().names().getFirst(), opening.id()));
    Receipt refused = with(first(it -> it.refusal() != null), "refusal", retired);
    Rehearsed network = TRUE.replacing(opening, instead);
    for (Receipt call : TRUE.receipts().filter(it -> sharesAName(it, opening)).toList()) {
      if (!call.id().equals(opening.id())) {
        network = network.replacing(call, with(refused, "id", call.id()));
      }
    }
    Run all = network.record(Share.ALL);
    var others = all.sent().stream().filter(sent -> !sent.id().equals(opening.id())).toList();
    return broken(with(with(all, "sent", others), "openings", List.of()), network);
  }

  private static boolean sharesAName(Receipt one, Receipt other) {
    return one.effects().names().stream().anyMatch(other.effects().names()::contains);
  }

  private static Receipt findingNoRoom(Receipt receipt) {
    Effects effects = with(receipt.effects(), "faults", List.of(NO_ROOM));
    return with(with(receipt, "status", Receipt.Status.FAULTED), "effects", effects);
  }

  private static Receipt holdingNothing(Receipt receipt) {
    Charge was = receipt.charge();
    return with(
        receipt, "charge", new Charge(was.spent(), 0, was.returned() + was.held(), was.paid()));
  }

  private static Rehearsed changingCheckpoint(long height, String field, Object value) {
    return TRUE.changing(
        height, cut -> with(cut, "checkpoint", with(cut.checkpoint(), field, value)));
  }

  static Receipt payingTheThief(Receipt receipt) {
    return crediting(
        receipt,
        receipt.movements().credits().stream().map(it -> new Amount(THIEF, it.tokens())).toList());
  }

  static Receipt crediting(Receipt receipt, List<Amount> credits) {
    return with(receipt, "movements", with(receipt.movements(), "credits", credits));
  }

  private static Receipt openingOf(Receipt call) {
    return first(receipt -> receipt.effects().names().containsAll(call.effects().names()));
  }

  static Receipt executed(Class<? extends Action> kind) {
    return first(
        receipt ->
            receipt.status() == Receipt.Status.EXECUTED
                && kind.isInstance(TRUE.planned().get(receipt.id()).action()));
  }

  private static Receipt saying(String start) {
    return first(receipt -> says(receipt, start));
  }

  private static boolean says(Receipt receipt, String start) {
    return receipt.effects().output().stream().anyMatch(line -> line.startsWith(start));
  }

  private static Receipt first(Predicate<Receipt> wanted) {
    return TRUE.receipts().filter(wanted).findFirst().orElseThrow();
  }

  /** A true witness but for one of its methods. */
  private static Witness answering(String method, Callable<Object> instead) {
    return answering(TRUE, method, instead);
  }

  private static Witness answering(Witness usual, String method, Callable<Object> instead) {
    return (Witness)
        Proxy.newProxyInstance(
            Witness.class.getClassLoader(),
            new Class<?>[] {Witness.class},
            (_, called, arguments) ->
                called.getName().equals(method) ? instead.call() : called.invoke(usual, arguments));
  }

  private static Object raise(IOException exception) throws IOException {
    throw exception;
  }

  /** A copy of a record with one component changed. */
  @SuppressWarnings("unchecked")
  static <T extends Record> T with(T record, String name, Object value) {
    RecordComponent[] components = record.getClass().getRecordComponents();
    try {
      Object[] values = new Object[components.length];
      for (int i = 0; i < values.length; i++) {
        boolean changes = components[i].getName().equals(name);
        values[i] = changes ? value : components[i].getAccessor().invoke(record);
      }
      Class<?>[] types = Stream.of(components).map(RecordComponent::getType).toArray(Class[]::new);
      return (T) record.getClass().getDeclaredConstructor(types).newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}

package tollgate.load.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.load.audit.AuditTest.audit;
import static tollgate.load.audit.AuditTest.broken;
import static tollgate.load.audit.AuditTest.crediting;
import static tollgate.load.audit.AuditTest.payingTheThief;
import static tollgate.load.audit.AuditTest.with;
import static tollgate.load.audit.Rehearsed.POPULATION;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.kernel.CutLimits;
import tollgate.kernel.Tariff;
import tollgate.load.Desk;
import tollgate.load.plan.Action;
import tollgate.load.plan.Contracts;
import tollgate.load.plan.Fill;
import tollgate.load.plan.Longevity;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Schedule;
import tollgate.load.plan.Shape;
import tollgate.load.record.Share;
import tollgate.load.workload.Workload;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Amount;
import tollgate.protocol.Charge;
import tollgate.protocol.Effects;
import tollgate.protocol.Import;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;
import tollgate.protocol.Receipt.Status;
import tollgate.protocol.Refusal;
import tollgate.protocol.Surcharge;
import tollgate.state.GatedRules;
import tollgate.state.Rulebook;
import tollgate.state.Rules;

/** The workload as services: its true history is clean, and each planted fault is caught. */
class ServicesAuditTest {
  private static final Rehearsed TRUE =
      Rehearsed.of(AuditTest.TRUE.start().plan().sentTo(Contracts.SERVICES));

  @Test
  void theTrueHistoryIsCleanAndLeavesNothingHeld() throws IOException {
    AuditResult result = audit(TRUE.record(Share.ALL), TRUE);
    long calls =
        TRUE.receipts()
            .filter(it -> it.status().isFinal() && it.refusal() == null)
            .filter(it -> TRUE.planned().get(it.id()).action() instanceof Action.Call)
            .count();

    assertThat(result.violations()).isEmpty();
    assertThat(result.unchecked()).isEmpty();
    assertThat(result.checked())
        .containsEntry("answers", 2_000L)
        .containsEntry("serviceCalls", calls)
        .containsKeys("aborts", "serviceFollowUps", "auctions", "lanes", "payments")
        .doesNotContainKey("stillOpen");
    assertThat(TRUE.cuts().getLast().checkpoint().supply().held()).isZero();
  }

  @Test
  void aReceiptThatOnlySaysQueuedIsNoPartOfTheRun() throws IOException {
    List<Receipt> later = TRUE.cuts().get(20).receipts();
    Rehearsed waited =
        TRUE.changing(
            19,
            cut -> {
              Stream<Receipt> queued =
                  later.stream().filter(it -> it.status().isFinal()).map(it -> queued(it, cut));
              return new Witness.Cut(
                  cut.checkpoint(), Stream.concat(cut.receipts().stream(), queued).toList());
            });

    assertThat(waited.receipts().filter(Receipt::isQueued)).hasSizeGreaterThan(10);
    assertThat(audit(waited.record(Share.ALL), waited).violations()).isEmpty();
  }

  @Test
  void aBidMayRunAfterItsAuctionsEndOnlyIfItWasQueuedInTime() throws IOException {
    Receipt bid = first(Action.Bid.class, Status.EXECUTED, _ -> true);
    Receipt late = with(bid, "timeMs", bid.timeMs() + 3_600_000);
    int index = (int) (bid.height() - TRUE.cuts().getFirst().height());
    for (boolean wasQueued : List.of(true, false)) {
      Rehearsed changed =
          TRUE.changing(
              index,
              cut -> {
                Stream<Receipt> ran = cut.receipts().stream().map(it -> it.equals(bid) ? late : it);
                Stream<Receipt> earlier = wasQueued ? Stream.of(queued(bid, cut)) : Stream.empty();
                return new Witness.Cut(cut.checkpoint(), Stream.concat(earlier, ran).toList());
              });
      assertThat(changed.receipts()).contains(late);
      String violations = audit(changed.record(Share.ALL), changed).violations().toString();
      assertThat(violations.contains("what its service should")).isEqualTo(!wasQueued);
    }
  }

  private static Receipt queued(Receipt run, Witness.Cut cut) {
    return new Receipt(
        run.id(),
        Status.RUNNING,
        cut.height(),
        cut.checkpoint().timeMs(),
        run.program(),
        0,
        0,
        Surcharge.NONE,
        Charge.NONE,
        Movements.NONE,
        Effects.NONE,
        null);
  }

  @Test
  void eachShareIsAuditedAlone() throws IOException {
    for (int part = 1; part <= 3; part++) {
      assertThat(audit(TRUE.record(new Share(null, part, 3)), TRUE).violations()).isEmpty();
    }
  }

  /**
   * Within a cut, plain calls interleave, so the two can differ on a bid that ties with a close.
   */
  @Test
  void withOneDeploymentInEachCutAllMoneyEndsWhereItDoesInPlain() {
    Plan plan = new Plan(5, Schedule.steady(100, 8), POPULATION);

    assertThat(moneyAfter(plan.sentTo(Contracts.SERVICES))).isEqualTo(moneyAfter(plan));
  }

  @Test
  void fillsOldBidsAndShapesAreCleanToo() throws IOException {
    Plan brief = fill(3);
    Plan lasting = fill(3600);
    Longevity old = new Longevity(false, 0, new Longevity.Old(lasting, Desk.START_MS, 50));
    List<Shape.Extra> shapes = Stream.of(Shape.values()).map(it -> new Shape.Extra(it, 2)).toList();
    Plan first = new Plan(1, Schedule.steady(100, 6), POPULATION, old).sentTo(Contracts.SERVICES);
    Plan second = with(with(first, "seed", 2L), "beside", shapes);

    for (Rehearsed network :
        List.of(Rehearsed.of(brief), Rehearsed.of(lasting), Rehearsed.of(lasting, first, second))) {
      AuditResult result = audit(network.record(Share.ALL), network);
      assertThat(result.violations()).isEmpty();
      assertThat(result.checked()).containsEntry("answers", (long) network.planned().size());
    }
  }

  @Test
  void aBidThatShouldLeadAborts() throws IOException {
    Receipt low = first(Action.Bid.class, Status.FAULTED, it -> says(it, "too low"));
    Receipt bid = first(Action.Bid.class, Status.EXECUTED, _ -> true);
    Receipt aborted =
        with(
            with(bid, "status", Status.FAULTED),
            "effects",
            with(low.effects(), "names", bid.effects().names()));
    List<Amount> back =
        List.of(bid.movements().credits().getLast(), bid.movements().debits().getLast());

    assertWrong(bid, crediting(aborted, back));
  }

  @Test
  void aLowBidIsCalledExecutedOrKeepsItsMoney() throws IOException {
    Receipt low = first(Action.Bid.class, Status.FAULTED, it -> says(it, "too low"));

    assertThat(broken(TRUE.replacing(low, with(low, "status", Status.EXECUTED))))
        .containsOnly(Promise.RIGHT_OUTCOME);
    assertWrong(low, crediting(low, List.of(low.movements().credits().getLast())));
  }

  @Test
  void moneyGoesToSomeoneElse() throws IOException {
    for (Receipt paying :
        List.of(
            first(Action.Bid.class, Status.EXECUTED, it -> says(it, "outbid")),
            first(Action.Claim.class, Status.EXECUTED, it -> says(it, "claimed")),
            first(Action.Cancel.class, Status.EXECUTED, _ -> true),
            first(Action.OpenAuction.class, Status.FOLLOW_UP, it -> says(it, "\"sold")),
            first(
                Action.OpenLane.class,
                Status.FOLLOW_UP,
                it -> it.movements().credits().size() > 2))) {
      assertWrong(paying, payingTheThief(paying));
    }
    Receipt payout = first(Action.Payout.class, Status.EXECUTED, _ -> true);
    assertThat(broken(TRUE.replacing(payout, payingTheThief(payout))))
        .containsOnly(Promise.BALANCES_MATCH, Promise.ITEMS_ADD_UP);
  }

  @Test
  void aServiceEndsEarly() throws IOException {
    Receipt end = first(Action.OpenLane.class, Status.FOLLOW_UP, _ -> true);

    assertWrong(end, with(end, "timeMs", end.timeMs() - 1_000));
  }

  @Test
  void anOpenServiceIsCalledRetired() throws IOException {
    Receipt post = first(Action.Post.class, Status.EXECUTED, _ -> true);
    Receipt lane =
        first(
            Action.OpenLane.class,
            Status.EXECUTED,
            it -> it.effects().names().equals(post.effects().names()));
    Receipt late = first(Action.Bid.class, Status.REFUSED, _ -> true);
    var excuse =
        new Refusal.ImportRetired(new Import(post.effects().names().getFirst(), lane.id()));
    Receipt refused =
        with(with(with(late, "id", post.id()), "timeMs", post.timeMs()), "refusal", excuse);

    assertThat(broken(TRUE.replacing(post, refused))).contains(Promise.REFUSAL_JUSTIFIED);
  }

  @Test
  void soMayOneBeInTheCutOfItsCloseOnlyIfThatWasQueued() throws IOException {
    Receipt close = first(Action.Close.class, Status.EXECUTED, _ -> true);
    Receipt bid =
        first(
            Action.Bid.class,
            Status.EXECUTED,
            it -> it.effects().names().equals(close.effects().names()));
    Receipt late = first(Action.Bid.class, Status.REFUSED, _ -> true);
    var excuse = new Refusal.ImportRetired(new Import(bid.effects().names().getFirst(), Hash.ZERO));
    Receipt refused =
        with(with(with(late, "id", bid.id()), "timeMs", close.timeMs()), "refusal", excuse);
    Receipt queued =
        new Receipt(
            close.id(),
            Status.RUNNING,
            bid.height(),
            close.timeMs() - 1,
            close.program(),
            0,
            0,
            Charge.NONE,
            Movements.NONE,
            new Effects(List.of(), List.of(), List.of(), List.of(), List.of()),
            null);
    Rehearsed network = TRUE.replacing(close, close, refused);

    assertThat(broken(network.replacing(bid))).contains(Promise.REFUSAL_JUSTIFIED);
    assertThat(broken(network.replacing(bid, queued))).doesNotContain(Promise.REFUSAL_JUSTIFIED);
    Receipt bidFirst = with(with(queued, "id", bid.id()), "timeMs", close.timeMs() - 2);
    assertThat(broken(network.replacing(bid, bidFirst, queued)))
        .as("the bid was final before the close")
        .contains(Promise.REFUSAL_JUSTIFIED);
  }

  @Test
  void aCallThatWasQueuedInTimeIsRefusedAsLate() throws IOException {
    Receipt post = first(Action.Post.class, Status.EXECUTED, _ -> true);
    Receipt lane =
        first(
            Action.OpenLane.class,
            Status.EXECUTED,
            it -> it.effects().names().equals(post.effects().names()));
    Receipt queued = queued(post, TRUE.cuts().get((int) post.height()));
    Receipt late = first(Action.Bid.class, Status.REFUSED, _ -> true);
    Receipt anHourOn = with(with(late, "id", post.id()), "timeMs", post.timeMs() + 3_600_000);

    for (Refusal excuse :
        List.of(
            new Refusal.ImportRetired(new Import(post.effects().names().getFirst(), lane.id())),
            new Refusal.Expired(0))) {
      Receipt refused = with(anHourOn, "refusal", excuse);
      assertThat(broken(TRUE.replacing(post, refused))).doesNotContain(Promise.REFUSAL_JUSTIFIED);
      assertThat(broken(TRUE.replacing(post, queued, refused))).contains(Promise.REFUSAL_JUSTIFIED);
    }
  }

  /** The queue grows to over ten seconds, so some bids lose their places behind their openings. */
  @Test
  void aLedgerThatQueuesNearlyAllIsClean() throws IOException {
    CutLimits.Size size =
        new CutLimits.Size(6, 256, 8_000_000, 5_000_000, 1_000_000, 1_500_000, 32_000);
    CutLimits small = new CutLimits(size, CutLimits.STANDARD.runs(), CutLimits.STANDARD.waiting());
    Rules rules = new GatedRules(Edition.NEWEST, Budget.DEFAULT.within(small), Tariff.DEVELOPMENT);
    Plan plan = new Plan(1, Schedule.steady(100, 8), POPULATION).sentTo(Contracts.SERVICES);
    Rehearsed network = Rehearsed.on(new Desk(Rulebook.of(rules)), plan);

    assertThat(network.receipts().filter(Receipt::isQueued)).hasSizeGreaterThan(600);
    assertThat(audit(network.record(Share.ALL), network).violations()).isEmpty();
  }

  @Test
  void anEndMayCollectFromItsServiceButNotFromAUser() throws IOException {
    assertThat(collectingFrom(Hash.ofText("the service"))).isEmpty();
    assertThat(collectingFrom(POPULATION.purse(7).address())).containsOnly(Promise.JUDGED_ONCE);
  }

  private static Stream<Promise> collectingFrom(Hash purse) throws IOException {
    Receipt end = first(Action.OpenAuction.class, Status.FOLLOW_UP, _ -> true);
    Amount heirs = new Amount(POPULATION.purse(TRUE.planned().get(end.id()).user()).address(), 5);
    Receipt paid =
        crediting(
            end, Stream.concat(end.movements().credits().stream(), Stream.of(heirs)).toList());
    var moved = with(paid.movements(), "debits", List.of(new Amount(purse, 5)));
    var closing = new HashMap<>(TRUE.closing());
    closing.merge(purse, -5L, Long::sum);
    closing.merge(heirs.purse(), 5L, Long::sum);
    return broken(with(TRUE.replacing(end, with(end, "movements", moved)), "closing", closing));
  }

  private static List<Long> moneyAfter(Plan plan) {
    Desk desk = new Desk();
    var workload = new Workload(plan, Desk.DOMAIN, desk.nowMs());
    for (var order : workload) {
      desk.cut(order.atMs() - desk.nowMs(), List.of());
      desk.cut(0, List.of(workload.sign(order)));
    }
    IntStream.range(0, 20).forEach(_ -> desk.cut(500, List.of()));
    return IntStream.range(POPULATION.users(), POPULATION.purses().size())
        .mapToObj(purse -> desk.ledger().balance(POPULATION.purse(purse).address()))
        .toList();
  }

  private static Plan fill(int lastsSeconds) {
    return new Plan(9, Fill.schedule(60, 50), POPULATION, new Longevity(true, lastsSeconds, null))
        .sentTo(Contracts.SERVICES);
  }

  private static void assertWrong(Receipt right, Receipt wrong) throws IOException {
    Rehearsed network = TRUE.replacing(right, wrong);
    assertThat(audit(network.record(Share.ALL), network).violations())
        .anyMatch(
            it ->
                it.promise() == Promise.RIGHT_OUTCOME
                    && it.message().contains(right.id() + " did not"));
  }

  private static boolean says(Receipt receipt, String word) {
    return receipt.effects().toString().contains(word);
  }

  private static Receipt first(
      Class<? extends Action> kind, Status status, Predicate<Receipt> wanted) {
    return TRUE.receipts()
        .filter(it -> it.status() == status && wanted.test(it))
        .filter(it -> kind.isInstance(TRUE.planned().get(it.id()).action()))
        .findFirst()
        .orElseThrow();
  }
}

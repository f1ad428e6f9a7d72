package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tollgate.state.Exchange.LIFETIME_MS;
import static tollgate.state.Exchange.MONEY;
import static tollgate.state.Exchange.address;
import static tollgate.state.Exchange.byHash;
import static tollgate.state.Exchange.wallet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Charge;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Effects;
import tollgate.protocol.Import;
import tollgate.protocol.Movements;
import tollgate.protocol.Notes;
import tollgate.protocol.Receipt;
import tollgate.protocol.Window;
import tollgate.prover.Prover;
import tollgate.state.Dropped.Reason;
import tollgate.state.store.Store;

class LedgerTest {
  private static final List<String> RACES =
      List.of(
          "@\"a\"!(*own) | for (<- own) { retire() }",
          "@\"a\"!(*own) at now() + 100",
          "for (x <- @\"a\") { x!() } until now() + 200 else { Nil }",
          "for (x <<- @\"a\") { insert!(*x, *own) }",
          "for (_ <- @\"a\" & _ <- @\"a\") { retire() }");

  private Exchange exchange = new Exchange(Budget.DEFAULT);

  private static List<Reason> drops(Applied applied) {
    return applied.dropped().stream().map(Dropped::reason).toList();
  }

  private Applied cutAt(long timeMs, CheckedCut.Entry... entries) {
    exchange.nowMs = timeMs - Exchange.CUT_MS;
    return exchange.cut(entries);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2000, JudgedIds.SHELF_MS - 1})
  void aCopyNeverGetsASecondReceiptBeforeOrAfterItsIdIsForgotten(long offsetInShelfMs) {
    exchange.nowMs = 300 * JudgedIds.SHELF_MS - LIFETIME_MS + offsetInShelfMs;
    CheckedCut.Entry transfer = exchange.transfer(1, 2, 5);
    long lastMs = transfer.authorized().deployment().window().judgedUntilMs();
    exchange.cut(transfer);
    for (long timeMs : new long[] {lastMs - Window.GRACE_MS, lastMs - 1, lastMs}) {
      assertThat(drops(cutAt(timeMs, transfer))).containsExactly(Reason.DUPLICATE);
    }
    for (long timeMs : new long[] {lastMs + 1, lastMs + JudgedIds.SHELF_MS}) {
      assertThat(drops(cutAt(timeMs, transfer))).containsExactly(Reason.STALE);
    }
    assertThat(exchange.ledger.sizes().judgedIds()).isZero();
    assertThat(exchange.money(2)).isEqualTo(MONEY + 5);
  }

  @Test
  void theWindowHoldsAtBothEdges() {
    List<CheckedCut.Entry> all =
        IntStream.range(0, 3).mapToObj(_ -> exchange.transfer(1, 2, 5)).toList();
    Window window = all.getFirst().authorized().deployment().window();
    assertThat(drops(cutAt(window.fromMs() - 1, all.get(0)))).containsExactly(Reason.EARLY);
    cutAt(window.fromMs(), all.get(0));
    cutAt(window.untilMs(), all.get(1));
    cutAt(window.untilMs() + 1, all.get(2));
    assertThat(all).extracting(exchange::fate).containsExactly("EXECUTED", "EXECUTED", "expired");
  }

  @Test
  void aDelayedDeploymentIsAnsweredOnceEvenAfterALongHalt() {
    CheckedCut.Entry delayed = exchange.transfer(1, 2, 600);
    exchange.cut(exchange.transfer(1, 2, 600), delayed);
    assertThat(drops(cutAt(exchange.nowMs + 86_400_000, delayed))).containsExactly(Reason.STALE);
    assertThat(exchange.fate(delayed)).isEqualTo("expired");
    assertThat(drops(exchange.cut(delayed))).containsExactly(Reason.STALE);
  }

  @Test
  void aProgramGoesByHashWhileItIsInUseAndThenLeavesNoTrace() {
    CheckedCut.Entry first = exchange.transfer(1, 1, 1);
    assertThat(drops(exchange.cut(byHash(first)))).containsExactly(Reason.UNKNOWN_PROGRAM);
    assertThat(exchange.cut(byHash(exchange.transfer(1, 1, 1)), first).receipts()).hasSize(2);
    assertThat(exchange.cut(byHash(exchange.transfer(1, 1, 1))).receipts()).hasSize(1);
    cutAt(exchange.nowMs + ProgramTable.IDLE_MINUTES_MAX * 60_000);
    assertThat(exchange.ledger.sizes().programs()).isOne();
    cutAt(exchange.nowMs + 60_000);
    assertThat(drops(exchange.cut(byHash(exchange.transfer(1, 1, 1)))))
        .containsExactly(Reason.UNKNOWN_PROGRAM);
  }

  @Test
  void aFullTableKeepsWhatItHasAndNewProgramsStillRun() {
    CheckedCut.Entry transfer = exchange.transfer(1, 1, 1);
    String filler = "match \"%d" + "x".repeat(30_000) + "\" { _ => Nil }";
    List<CheckedCut.Entry> flood = new ArrayList<>(List.of(transfer));
    IntStream.range(0, 150)
        .forEach(i -> flood.add(exchange.deploy(2, filler.replace("%d", "" + i))));
    // One cut can book room for only some twenty programs of this size.
    flood.stream().gather(Gatherers.windowFixed(15)).forEach(some -> exchange.cutOf(List.of(some)));
    exchange.settle();
    assertThat(flood).extracting(exchange::fate).containsOnly("EXECUTED");
    List<Integer> kept =
        flood.stream()
            .flatMap(entry -> exchange.ledger.program(entry.attached().hash()).stream())
            .map(program -> program.bytes().length)
            .toList();
    assertThat(kept.stream().mapToInt(Integer::intValue).sum())
        .isBetween(ProgramTable.BYTES_MAX - 65_536, ProgramTable.BYTES_MAX);
    assertThat(exchange.ledger.program(transfer.attached().hash())).isPresent();
  }

  @Test
  void theTableTakesOnlySoManyPrograms() {
    ProgramTable table = new ProgramTable(new Store());
    List<VerifiedProgram> programs =
        IntStream.rangeClosed(0, ProgramTable.PROGRAMS_MAX)
            .mapToObj(i -> Prover.prove("@" + i + "!()").orThrow().program())
            .toList();
    programs.forEach(program -> table.noteUse(program, 0));
    assertThat(table.find(programs.get(ProgramTable.PROGRAMS_MAX - 1).hash())).isNotNull();
    assertThat(table.find(programs.getLast().hash())).isNull();

    table.prune((ProgramTable.IDLE_MINUTES_MAX + 1) * 60_000);
    table.noteUse(programs.getLast(), 0);
    assertThat(table.size()).isOne();
  }

  @Test
  void underRules4ACarriedRunKeepsOnlySoManyFaults() {
    var fault = new Effects.Fault(Effects.Fault.Kind.FAULT, "overflow", "", Hash.ZERO, 1, 1);
    List<Effects.Fault> faults = Collections.nCopies(CarriedRuns.FAULTS_MAX / 2, fault);
    Effects half = new Effects(List.of(), List.of(), List.of(), faults, List.of());
    Effects full = CarriedRuns.joined(running(Hash.ZERO, half), half, Edition.RULES_4);
    assertThat(full.faults()).hasSize(CarriedRuns.FAULTS_MAX);
    assertThat(CarriedRuns.joined(running(Hash.ZERO, full), half, Edition.RULES_4).faults())
        .isEqualTo(full.faults());
  }

  @Test
  void allCarriedRunsTogetherKeepOnlySoMuchOutput() {
    CarriedRuns carried = new CarriedRuns(new Store(), Edition.NEWEST);
    String line = "x".repeat(100_000);
    int fits = (int) (CarriedRuns.KEPT_BYTES_MAX / (5 * line.length() + 64));
    for (int i = 0; i < fits + 2; i++) {
      List<String> output = List.of(i <= fits ? line : "little");
      Hash id = new Hash(i, 0, 0, 0);
      Receipt published = carried.carry(running(id, printing(output)), List.of());
      assertThat(carried.get(id).soFar().effects().output())
          .isEqualTo(i == fits ? List.of() : output);
      assertThat(published.effects().output()).isEqualTo(i == fits ? output : List.of());
    }
  }

  @Test
  void argumentsThatDoNotFitAreDroppedUnjudged() {
    CheckedCut.Entry unfit = exchange.deploy(1, Exchange.example("transfer.rho"), Data.NIL);
    Hash before = exchange.cut().checkpoint().stateRoot();
    Applied applied = exchange.cut(unfit);
    assertThat(drops(applied)).containsExactly(Reason.INVALID);
    assertThat(applied.checkpoint().stateRoot()).isEqualTo(before);
  }

  @Test
  void aCarriedRunEndsWithTheReceiptThatOneCutWouldHaveGiven() {
    Data[] arguments = {address(wallet(2)), new Data.Int(50), new Data.Int(40)};
    Receipt atOnce =
        exchange.cut(exchange.deploy(1, MergeCasesTest.SPEND_TEN, arguments)).receipts().getFirst();
    exchange = new Exchange(MergeCasesTest.SMALL_SLICES);
    exchange.cut(exchange.deploy(1, MergeCasesTest.SPEND_TEN, arguments));
    exchange.settle();

    Receipt last = exchange.receipts.removeLast();
    assertThat(exchange.receipts)
        .isNotEmpty()
        .allMatch(each -> each.status() == Receipt.Status.RUNNING);
    assertThat(last.effects().output()).hasSize(40);
    assertThat(last)
        .usingRecursiveComparison()
        .ignoringFields("height", "timeMs", "movements", "effects.notes.previousHeight")
        .isEqualTo(atOnce);
  }

  @Test
  void outputThatIsTooLongToKeepBackGoesOutInARunningReceipt() {
    CarriedRuns carried = new CarriedRuns(new Store(), Edition.NEWEST);
    Effects half = printing(List.of("x".repeat(CarriedRuns.OUTPUT_CHARS_MAX / 2 - 8)));
    carried.carry(running(Hash.ZERO, half), List.of());
    List<Integer> linesPublished = new ArrayList<>();
    for (int cut = 0; cut < 3; cut++) {
      Effects all = CarriedRuns.joined(carried.get(Hash.ZERO).soFar(), half, Edition.NEWEST);
      linesPublished.add(
          carried.carry(running(Hash.ZERO, all), List.of()).effects().output().size());
    }
    assertThat(linesPublished).containsExactly(0, 3, 0);
    assertThat(carried.get(Hash.ZERO).soFar().effects().output()).hasSize(1);
  }

  @Test
  void outputKeptBackUnderRules3IsNotPassedOffAsTyped() {
    String forged = "(\"a\", \"b\")";
    Effects old = new Effects(List.of(forged), List.of(), List.of(), List.of(), List.of());
    Effects all =
        CarriedRuns.joined(running(Hash.ZERO, old), printing(List.of("\"\\\"\"")), Edition.NEWEST);
    assertThat(all.dataOf(forged)).isEmpty();
    assertThat(all.output()).containsExactly(forged, "\"\"\"");
  }

  private static Effects printing(List<String> lines) {
    return new Effects(lines, List.of(), List.of(), List.of(), List.of(), new Notes(true, 0));
  }

  private static Receipt running(Hash id, Effects effects) {
    return new Receipt(
        id, Receipt.Status.RUNNING, 1, 1, id, 0, 0, Charge.NONE, Movements.NONE, effects, null);
  }

  @Test
  void aDryRunForetellsTheReceiptAndChangesNothing() {
    CheckedCut.Entry auction = exchange.auction("lot", 10_000);
    assertThat(exchange.dryRun(exchange.bid(1, "lot", auction, 5)).refusal().code())
        .isEqualTo("import-missing");
    exchange.cut(auction);
    assertThat(exchange.dryRun(exchange.bid(1, "lot", auction, MONEY + 1)).refusal().code())
        .isEqualTo("short-of-funds");
    CheckedCut.Entry bid = exchange.bid(1, "lot", auction, 5);
    exchange.dryRun(exchange.bid(2, "lot", auction, 500));
    Receipt foretold = exchange.dryRun(bid);
    assertThat(cutAt(exchange.nowMs, bid).receipts()).containsExactly(foretold);
  }

  @Test
  void aDryRunOfADeploymentThatAlreadyRanOrIsRunningChangesNothing() {
    exchange = new Exchange(MergeCasesTest.SMALL_SLICES);
    CheckedCut.Entry auction = exchange.auction("lot", 10_000);
    CheckedCut.Entry slow =
        exchange.deploy(
            1, MergeCasesTest.SPEND_TEN, address(wallet(2)), new Data.Int(50), new Data.Int(40));
    exchange.cut(auction, slow);

    assertThat(List.of(exchange.dryRun(auction), exchange.dryRun(slow)))
        .extracting(Receipt::id)
        .containsExactly(auction.authorized().id(), slow.authorized().id());
    exchange.settle();
    assertThat(exchange.money(2)).isEqualTo(MONEY + 10);
  }

  @Test
  void aViewProvesItsOwnHeightWhileExecutionGoesOn() {
    Checkpoint then = exchange.cut(exchange.transfer(1, 2, 5)).checkpoint();
    try (LedgerView view = exchange.ledger.view()) {
      exchange.cut(exchange.transfer(1, 2, MONEY - 5));
      assertThat(view.prove(wallet(1).address()).stateRoot()).isEqualTo(then.stateRoot());
      assertThat(view.prove(wallet(1).address()).balance()).isEqualTo(MONEY - 5);
      assertThat(exchange.ledger.prove(wallet(1).address()).balance()).isZero();
    }
  }

  @Test
  void haltsOnACutOutOfOrder() {
    exchange.cut();
    assertThatThrownBy(
            () -> exchange.ledger.apply(new CheckedCut(3, Hash.ZERO, exchange.nowMs, List.of())))
        .hasMessageContaining("in order");
    assertThatThrownBy(() -> exchange.ledger.apply(new CheckedCut(2, Hash.ZERO, 1, List.of())))
        .hasMessageContaining("goes back");
  }

  /**
   * {@link Exchange} compares each cut with a restored copy's, so this covers mid-run snapshots.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void receiptsReplayToTheBalancesOfARandomHistory(int seed) {
    exchange = new Exchange(seed % 2 == 0 ? Budget.DEFAULT : MergeCasesTest.SMALL_SLICES);
    Random random = new Random(seed);
    List<CheckedCut.Entry> auctions = new ArrayList<>(List.of(exchange.auction("0", 3000)));
    List<CheckedCut.Entry> sent = new ArrayList<>(auctions);
    for (int cut = 0; cut < 150; cut++) {
      List<List<CheckedCut.Entry>> lanes =
          List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
      for (int i = random.nextInt(5); i > 0; i--) {
        sent.add(randomEntry(random, auctions, sent));
        lanes.get(random.nextInt(3)).add(sent.getLast());
      }
      exchange.nowMs += random.nextInt(40) == 0 ? 40_000 : random.nextInt(100);
      exchange.cutOf(lanes);
    }
    assertReceiptsReplayToTheBalances();
    exchange.runOut();
    assertReceiptsReplayToTheBalances();
    // The first auction is sent only if it is drawn as a repeat.
    assertThat(sent.subList(1, sent.size()))
        .extracting(exchange::fate)
        .contains("EXECUTED", "short-of-funds", "import-retired")
        .doesNotContain("unanswered");
  }

  private void assertReceiptsReplayToTheBalances() {
    Map<Hash, Long> change = new HashMap<>();
    for (Receipt receipt : exchange.receipts) {
      receipt.movements().debits().forEach(it -> change.merge(it.purse(), -it.tokens(), Long::sum));
      receipt.movements().credits().forEach(it -> change.merge(it.purse(), it.tokens(), Long::sum));
    }
    Ledger genesis = new Exchange(Budget.DEFAULT).ledger;
    change.forEach(
        (purse, tokens) ->
            assertThat(exchange.ledger.balance(purse)).isEqualTo(genesis.balance(purse) + tokens));
  }

  /**
   * The same history twice. One is told of every entry, and of others, before and after it runs.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void dryRunsChangeNoLaterCheckpoint(int seed) {
    assertThat(checkpointsOfARandomHistory(seed, 3))
        .isEqualTo(checkpointsOfARandomHistory(seed, 0));
  }

  private List<Checkpoint> checkpointsOfARandomHistory(int seed, int dryRunsPerCut) {
    Budget budget = seed % 2 == 0 ? Budget.DEFAULT : MergeCasesTest.SMALL_SLICES;
    exchange = new Exchange(budget).withoutChecks();
    Random random = new Random(seed);
    Random asking = new Random(-seed);
    List<CheckedCut.Entry> auctions = new ArrayList<>(List.of(exchange.auction("0", 3000)));
    List<CheckedCut.Entry> known = new ArrayList<>(auctions);
    List<Checkpoint> checkpoints = new ArrayList<>();
    for (int cut = 0; cut < 200; cut++) {
      List<CheckedCut.Entry> entries = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        boolean isRace = random.nextInt(3) == 0;
        known.add(isRace ? race(random, auctions) : randomEntry(random, auctions, known));
        if (random.nextInt(3) > 0 && known.getLast().attached() != null) {
          entries.add(known.getLast());
        }
      }
      long keptBytes = exchange.ledger.keptBytes();
      asking
          .ints(dryRunsPerCut, Math.max(0, known.size() - 24), known.size())
          .mapToObj(known::get)
          .filter(entry -> entry.attached() != null)
          .forEach(exchange::dryRun);
      assertThat(exchange.ledger.keptBytes()).isEqualTo(keptBytes);
      checkpoints.add(exchange.cutOf(List.of(entries)).checkpoint());
    }
    return checkpoints;
  }

  /** Reaches into what other runs have left, perhaps while they are still carried. */
  private CheckedCut.Entry race(Random random, List<CheckedCut.Entry> auctions) {
    if (random.nextInt(5) == 0) {
      int lot = auctions.size() - 1;
      Hash pin = auctions.get(lot).authorized().id();
      Import name = new Import(Exchange.main(0).address(), "close/" + lot, pin);
      return exchange.deploy(
          0,
          Exchange.example("close.rho"),
          it -> it.importing(name).arguments(List.of(new Data.Text("" + lot))));
    }
    String term = RACES.get(random.nextInt(RACES.size()));
    String source =
        """
        param n: Nat
        new loop, own, insert(`rho:registry:insertArbitrary`) in {
          %s | contract loop(@i) = { if (i > 0) { loop!(i - 1) } } | loop!(n)
        }
        """
            .formatted(term);
    return exchange.deploy(
        random.nextInt(Exchange.USERS), source, new Data.Int(random.nextInt(30)));
  }

  private CheckedCut.Entry randomEntry(
      Random random, List<CheckedCut.Entry> auctions, List<CheckedCut.Entry> sent) {
    int user = random.nextInt(Exchange.USERS);
    int other = random.nextInt(Exchange.USERS);
    int lot = Math.max(0, auctions.size() - 1 - random.nextInt(3));
    return switch (random.nextInt(10)) {
      case 0 -> {
        auctions.add(exchange.auction("" + auctions.size(), random.nextInt(2000)));
        yield auctions.getLast();
      }
      case 1, 2, 3 -> exchange.bid(user, "" + lot, auctions.get(lot), random.nextInt(400));
      case 4 ->
          exchange.deploy(
              user,
              MergeCasesTest.SPEND_TEN,
              address(wallet(other)),
              new Data.Int(random.nextInt(900)),
              new Data.Int(random.nextInt(20)));
      case 5 -> sent.get(random.nextInt(sent.size()));
      case 6, 7 -> byHash(exchange.transfer(user, other, random.nextInt(900)));
      default -> exchange.transfer(user, other, random.nextInt(900));
    };
  }
}

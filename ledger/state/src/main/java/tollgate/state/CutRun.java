package tollgate.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.Workers;
import tollgate.machine.Clock;
import tollgate.machine.Outcome;
import tollgate.machine.Progress;
import tollgate.machine.edition.Gate;
import tollgate.merge.Merge;
import tollgate.merge.MergeOrder;
import tollgate.merge.Ruling;
import tollgate.protocol.Parties;
import tollgate.protocol.Receipt;
import tollgate.runtime.Services;

/** One cut on its way through the ledger. */
final class CutRun {
  private static final Gate RATIONS_DELAYED_IMPORTS = Gate.since(5);

  private final Books books;
  private final CheckedCut cut;
  private final long previousTimeMs;
  private final Workers workers;
  private final Pricing pricing;
  private final DirectCalls direct;
  private final Reservations room;
  private final Receipts writer;
  private final Signers signers;
  private final BareIds bareIds;
  private final Verdicts verdicts;

  CutRun(Books books, long previousTimeMs, CheckedCut cut, Workers workers) {
    int entries = Math.min(cut.entryCount(), books.rules().cutSize().deploymentsMax());
    this.books = books;
    this.cut = cut;
    this.previousTimeMs = previousTimeMs;
    this.workers = workers;
    this.pricing = new Pricing(books, workers, entries, cut.timeMs());
    this.direct = new DirectCalls(books, pricing, cut.height(), cut.timeMs());
    this.room = new Reservations(books, pricing, direct, Candidate::id, cut.height(), cut.timeMs());
    this.writer = new Receipts(cut.height(), cut.timeMs(), direct, books.rules().edition());
    this.signers = new Signers(books, cut.timeMs());
    this.bareIds = new BareIds(books, signers, cut.timeMs());
    this.verdicts = new Verdicts(books, cut, pricing, writer, bareIds, entries);
  }

  RunCut run() {
    books.judged().beginCut(cut.timeMs());
    books.machine().beginCut();
    if (books.has(RATIONS_DELAYED_IMPORTS)) {
      books.delayed().rationImports(cut.height(), pricing.imports(), books.limits().waiting());
    }
    List<Candidate> delayed = books.delayed().candidatesAt(cut.height(), pricing);
    boolean keepsOrder = books.has(Clock.KEEPS_ORDER);
    if (keepsOrder) {
      Adoption.adoptQueue(books, pricing, previousTimeMs);
    }
    QueueTurn turn = new QueueTurn(books, cut, pricing);
    delayed.addAll(turn.candidates());
    delayed.removeIf(this::dismissIfRevoked);
    Entries entries = new Entries(books, cut, pricing, signers, turn.weight());
    List<Candidate> fair =
        Intake.lightPayersFirst(
            MergeOrder.of(delayed, entries.candidates(workers, verdicts.dropped()), cut.height()),
            delayed.size(),
            books.limits().size());
    List<Candidate> order =
        Intake.heavyCallsLast(fair, delayed.size(), cut.height(), books.limits().size());
    AssetDraws draws = new AssetDraws(books.services().assets(), order);
    Allowances allowances = new Allowances(signers, order, cut.timeMs());
    Lineup lineup = keepsOrder ? new Lineup(books, turn.candidates(), cut.timeMs()) : null;
    CutStanding standing =
        new CutStanding(books, pricing, draws, allowances, room, bareIds, lineup, cut.timeMs());
    if (lineup != null && books.queue().size() > 0) {
      order.replaceAll(it -> standing.earmarks().withinItsMeans(it, books.machine().tariff()));
    }
    List<Ruling> judged =
        keepsOrder
            ? KeysFirst.judge(order, cut.timeMs(), standing)
            : Merge.judge(order, cut.timeMs(), standing);
    List<Ruling> rulings = allowances.explained(draws.explained(judged));
    Merged merged =
        new Merged(
            books,
            cut,
            cut.timeMs() - previousTimeMs,
            pricing,
            direct,
            room,
            standing,
            order,
            rulings,
            entries.surplus());
    Outcome outcome =
        lineup == null
            ? new RunWithOvertaking(merged, verdicts).run(workers)
            : new RunInOrder(
                    merged,
                    lineup,
                    verdicts,
                    new Queueing(merged, lineup, verdicts, signers, bareIds))
                .run(workers);

    List<Receipt> receipts = receipts(direct.progressWith(outcome.progress()));
    writeDown(receipts, outcome);
    return new RunCut(
        books.store(),
        workers,
        cut,
        receipts,
        verdicts.dropped(),
        outcome.pairings(),
        totalsWith(outcome.totals()),
        hasCarriedWork(),
        outcome.ticks(),
        new QueueLoad(
            books.queuedBytes(),
            verdicts.putOff(),
            books.queue().lines().ticks(),
            books.queue().lines().ticksOfLongLines()));
  }

  /** One that waits loses its place with its keys. It gets a receipt only if it has had a first. */
  private boolean dismissIfRevoked(Candidate waiting) {
    FinalQueue.Place place = books.queue().placeOf(waiting.id());
    long timeMs = place != null && place.isKept() ? place.arrival().timeMs() : cut.timeMs();
    Optional<String> lack =
        signers.lackIn(waiting.call().intent(), waiting.call().parties(), timeMs);
    bareIds.meet(waiting);
    if (lack.isPresent() && waiting.waited().isQueued()) {
      verdicts.noteRefusal(waiting, Signers.refusalFor(lack.get()));
    } else if (lack.isPresent()) {
      books.delayed().remove(waiting.id());
    }
    return lack.isPresent();
  }

  private boolean hasCarriedWork() {
    return books.machine().carried() > 0
        || books.queue().size() > 0
        || books.machine().nextTimerMs().orElse(Long.MAX_VALUE) < cut.timeMs()
        || books.services().nextDueMs().orElse(Long.MAX_VALUE) <= cut.timeMs();
  }

  private List<Receipt> receipts(List<Progress> reported) {
    CarriedRuns.@Nullable Run[] earlier = new CarriedRuns.Run[reported.size()];
    Arrays.setAll(earlier, i -> soFar(reported.get(i)));
    Receipt[] drafts = new Receipt[reported.size()];
    workers.forEachSmall(
        drafts.length,
        i ->
            drafts[i] =
                Receipts.itemised(receipt(reported.get(i), earlier[i]), reported.get(i), books));
    List<Receipt> receipts = new ArrayList<>(drafts.length + verdicts.notRun().size());
    int unreported = verdicts.startedCount();
    for (int i = 0; i < drafts.length; i++) {
      Receipt receipt = drafts[i];
      CarriedRuns.Run before = earlier[i];
      if (verdicts.keepsUnrun(receipt.id())) {
        continue;
      }
      unreported -= receipt.status() != Receipt.Status.FOLLOW_UP && before == null ? 1 : 0;
      if (receipt.status().isFinal() && before != null) {
        books.carried().end(before.soFar());
      }
      boolean goesOn = receipt.status() == Receipt.Status.RUNNING;
      receipts.add(goesOn ? books.carried().carry(receipt, partiesOf(receipt, before)) : receipt);
    }
    Invariant.check(unreported == 0, "every accepted deployment is reported");
    receipts.addAll(verdicts.notRun());
    return receipts;
  }

  private List<Hash> partiesOf(Receipt running, CarriedRuns.@Nullable Run before) {
    Candidate first = verdicts.started(running.id());
    if (first == null || !books.has(Receipts.ALWAYS_NAMES_PARTIES)) {
      return before == null ? List.of() : before.parties();
    }
    Parties parties = first.call().parties();
    return Stream.concat(parties.signers().stream(), parties.purses().stream()).distinct().toList();
  }

  /** What earlier cuts kept of a run, if this is neither its first cut nor a follow-up. */
  private CarriedRuns.@Nullable Run soFar(Progress progress) {
    return progress.phase() == Progress.Phase.LATER
            || verdicts.started(progress.deployment()) != null
            || verdicts.posted(progress.deployment()) != null
        ? null
        : books.carried().get(progress.deployment());
  }

  /** It changes nothing, so any thread may ask. */
  private Receipt receipt(Progress progress, CarriedRuns.@Nullable Run soFar) {
    if (soFar != null) {
      return writer.continued(soFar, progress);
    }
    if (progress.phase() == Progress.Phase.LATER) {
      return writer.followUp(progress);
    }
    Candidate candidate = verdicts.started(progress.deployment());
    return candidate != null
        ? writer.started(candidate, progress)
        : writer.started(Objects.requireNonNull(verdicts.posted(progress.deployment())), progress);
  }

  /** Balances change by what the receipts say and nothing else, so the two cannot disagree. */
  private void writeDown(List<Receipt> receipts, Outcome outcome) {
    List<Hash> filled = pricing.balances().move(receipts);
    direct.wakeEstates(outcome.progress(), filled, workers);
    Books.machineRecords(books.store()).write(outcome.changes(), workers);
    bareIds.endCut();
    books.judged().endCut(cut.height());
    books.programs().prune(cut.timeMs());
  }

  private RunCut.Totals totalsWith(Outcome.Totals machine) {
    Services.Totals services = books.services().totals();
    return new RunCut.Totals(
        books.store().purseTotal(),
        machine.held() + services.held(),
        machine.spent() + services.spent(),
        machine.reductions() + services.reductions());
  }
}

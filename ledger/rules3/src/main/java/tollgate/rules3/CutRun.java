package tollgate.rules3;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.Workers;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.merge.Merge;
import tollgate.merge.MergeOrder;
import tollgate.merge.Ruling;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptTree;
import tollgate.protocol.Supply;
import tollgate.protocol.Verdict;
import tollgate.protocol.Window;
import tollgate.rules3.machine.Accepted;
import tollgate.rules3.machine.Bookings;
import tollgate.rules3.machine.Outcome;
import tollgate.rules3.machine.Progress;
import tollgate.state.Applied;
import tollgate.state.Balances;
import tollgate.state.CheckedCut;
import tollgate.state.Dropped;
import tollgate.state.store.RecordKind;

/** One cut on its way through the ledger. */
final class CutRun {
  private final Books books;
  private final CheckedCut cut;
  private final Checkpoint previous;
  private final Bookings bookings;
  private final Receipts writer;
  private final Map<Hash, VerifiedProgram> attached = new HashMap<>();
  private final List<Dropped> dropped = new ArrayList<>();
  private final List<Accepted> accepted = new ArrayList<>();
  private final Map<Hash, Candidate> awaitingProgress = new HashMap<>();
  private final List<Receipt> refusals = new ArrayList<>();

  CutRun(Books books, Checkpoint previous, CheckedCut cut) {
    this.books = books;
    this.cut = cut;
    this.previous = previous;
    this.bookings = books.bookings(previous);
    this.writer = new Receipts(cut.height(), cut.timeMs());
    for (CheckedCut.Lane lane : cut.lanes()) {
      for (CheckedCut.Entry entry : lane.entries()) {
        if (entry.attached() != null && !isTooNew(entry)) {
          attached.putIfAbsent(entry.attached().hash(), entry.attached());
        }
      }
    }
  }

  Applied apply(Workers workers) {
    books.judged().beginCut(cut.timeMs());
    List<Candidate> order =
        MergeOrder.of(
            books.delayed().candidatesAt(cut.height(), bookings), takeInLanes(), cut.height());
    List<Ruling> rulings =
        Merge.judge(order, cut.timeMs(), new CutStanding(books, bookings, cut.timeMs()));
    for (int position = 0; position < order.size(); position++) {
      enact(rulings.get(position), order.get(position), position);
    }
    Outcome outcome = books.machine().run(cut.height(), cut.timeMs(), accepted, bookings);

    List<Receipt> receipts = receipts(outcome.progress());

    writeDown(receipts, outcome.changes(), workers);
    ReceiptTree tree = ReceiptTree.of(previous.receiptsRoot(), receipts, workers);
    Checkpoint checkpoint =
        new Checkpoint(
            cut.height(),
            previous.hash(),
            cut.hash(),
            cut.timeMs(),
            books.store().commit(),
            tree.root(),
            previous.receiptCount() + receipts.size(),
            outcome.pairings(),
            checkedSupply(previous.supply(), outcome.totals(), receipts));
    return new Applied(checkpoint, receipts, tree, dropped, books.machine().carried() > 0);
  }

  private List<List<Candidate>> takeInLanes() {
    List<List<Candidate>> lanes = new ArrayList<>(cut.lanes().size());
    int lastIndex = -1;
    for (CheckedCut.Lane lane : cut.lanes()) {
      Invariant.check(lane.index() > lastIndex, "a cut's lanes ascend");
      lastIndex = lane.index();
      List<Candidate> candidates = new ArrayList<>(lane.entries().size());
      for (CheckedCut.Entry entry : lane.entries()) {
        Dropped.Reason reason = takeIn(lane.index(), entry, candidates);
        if (reason != null) {
          dropped.add(new Dropped(lane.index(), entry.authorized(), reason));
        }
      }
      if (!candidates.isEmpty()) {
        lanes.add(candidates);
      }
    }
    return lanes;
  }

  /** Release 0.3.0 cannot read its window or its program, and so leaves it out of the cut. */
  private boolean isTooNew(CheckedCut.Entry entry) {
    return entry.authorized().deployment().window().isLong() || books.rules().isTooNew(entry);
  }

  /** Adds the entry to the candidates, or says why not. */
  private Dropped.@Nullable Reason takeIn(
      int lane, CheckedCut.Entry entry, List<Candidate> candidates) {
    if (isTooNew(entry)) {
      return Dropped.Reason.INVALID;
    }
    Authorized authorized = entry.authorized();
    Window window = authorized.deployment().window();
    if (cut.timeMs() < window.fromMs()) {
      return Dropped.Reason.EARLY;
    }
    if (cut.timeMs() > window.judgedUntilMs()) {
      return Dropped.Reason.STALE;
    }
    VerifiedProgram kept = books.programs().find(authorized.deployment().programHash());
    VerifiedProgram program =
        kept != null ? kept : attached.get(authorized.deployment().programHash());
    if (program == null) {
      Hash id = authorized.id();
      boolean isKnown =
          books.judged().contains(id, window.untilMs()) || books.delayed().contains(id);
      return isKnown ? Dropped.Reason.DUPLICATE : Dropped.Reason.UNKNOWN_PROGRAM;
    }
    if (!(Admitted.check(authorized, program) instanceof Verdict.Valid<Admitted>(var admitted))) {
      return Dropped.Reason.INVALID;
    }
    candidates.add(
        Candidate.of(
            admitted.call(), cut.timeMs(), new Candidate.Origin(lane, authorized), bookings));
    return null;
  }

  private void enact(Ruling ruling, Candidate candidate, int position) {
    Candidate.Origin origin = candidate.origin();
    if (ruling != Ruling.Plain.DUPLICATE && ruling != Ruling.Plain.CROWDED_OUT) {
      books.programs().noteUse(candidate.call().program(), cut.timeMs());
    }
    switch (ruling) {
      case Ruling.Plain.ACCEPT -> {
        markJudged(candidate);

        accepted.add(books.toAccepted(candidate.id(), candidate));
        awaitingProgress.put(candidate.id(), candidate);
      }
      case Ruling.Refuse refuse -> {
        markJudged(candidate);
        refusals.add(writer.refused(candidate, refuse.refusal()));
      }
      case Ruling.Plain.DELAY -> {
        if (origin != null) {
          books.delayed().add(candidate, cut.height(), position);
        }
      }
      case Ruling.Plain.CROWDED_OUT -> {
        Objects.requireNonNull(origin, "one that waits already keeps its place");
        dropped.add(new Dropped(origin.lane(), origin.entry(), Dropped.Reason.CROWDED_OUT));
      }
      case Ruling.Plain.DUPLICATE -> {
        Objects.requireNonNull(origin, "a delayed id is not judged, and comes first");
        dropped.add(new Dropped(origin.lane(), origin.entry(), Dropped.Reason.DUPLICATE));
      }
    }
  }

  private void markJudged(Candidate candidate) {
    books.judged().add(candidate.id(), candidate.untilMs());
    if (candidate.origin() == null) {
      books.delayed().remove(candidate.id());
    }
  }

  private List<Receipt> receipts(List<Progress> reported) {
    List<Receipt> receipts = new ArrayList<>(reported.size() + refusals.size());
    for (Progress progress : reported) {
      receipts.add(receipt(progress));
    }
    Invariant.check(awaitingProgress.isEmpty(), "every accepted deployment is reported");
    receipts.addAll(refusals);
    return receipts;
  }

  private Receipt receipt(Progress progress) {
    if (progress.phase() == Progress.Phase.LATER) {
      return writer.followUp(progress);
    }
    Candidate started = awaitingProgress.remove(progress.deployment());
    Receipt receipt =
        started != null
            ? writer.started(started, progress)
            : writer.continued(books.carried().soFar(progress.deployment()), progress);
    if (progress.phase() == Progress.Phase.RUNNING) {
      return books.carried().carry(receipt);
    }
    if (started == null) {
      books.carried().end(receipt.id());
    }
    return receipt;
  }

  /** Balances change by what the receipts say and nothing else, so the two cannot disagree. */
  private void writeDown(List<Receipt> receipts, List<Outcome.Change> changes, Workers workers) {
    new Balances(books.store(), workers, receipts.size()).move(receipts);
    books
        .store()
        .writeAll(RecordKind.MACHINE, changes, Outcome.Change::key, Outcome.Change::value, workers);
    books.judged().endCut(cut.height());
    books.programs().prune(cut.timeMs());
  }

  private Supply checkedSupply(Supply before, Outcome.Totals totals, List<Receipt> receipts) {
    Supply supply =
        new Supply(before.genesis(), books.store().purseTotal(), totals.held(), totals.spent());
    Invariant.check(supply.isConserved(), "genesis supply = purses + held + spent");
    Invariant.check(totals.spent() == totals.reductions(), "tokens spent = reductions");
    long burnt = 0;
    for (Receipt receipt : receipts) {
      burnt += receipt.movements().burnt();
    }
    Invariant.check(burnt == supply.spent() - before.spent(), "receipts show all that was spent");
    return supply;
  }
}

package tollgate.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.Workers;
import tollgate.machine.Accepted;
import tollgate.machine.KeptId;
import tollgate.machine.Machine;
import tollgate.machine.Outcome;
import tollgate.machine.Progress;
import tollgate.machine.edition.Gate;
import tollgate.merge.Merge;
import tollgate.merge.MergeOrder;
import tollgate.merge.Ruling;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptTree;
import tollgate.protocol.Refusal;
import tollgate.protocol.Supply;
import tollgate.protocol.Window;

/** One cut on its way through the ledger. */
final class CutRun {
  /** A kept id can be found only by its window, which a call that pins it does not know. */
  private static final Gate SHELVES_PUBLISHERS = Gate.since(5);

  private static final Gate RATIONS_DELAYED_IMPORTS = Gate.since(5);

  private final Books books;
  private final CheckedCut cut;
  private final Checkpoint previous;
  private final Workers workers;
  private final Pricing pricing;
  private final Receipts writer;

  private final List<Dropped> dropped = new ArrayList<>();
  private final Map<Hash, Candidate> started;
  private final List<Receipt> refusals = new ArrayList<>();
  private final Map<Hash, KeptId> refusedIds = new LinkedHashMap<>();

  CutRun(Books books, Checkpoint previous, CheckedCut cut, Workers workers) {
    int entries = Math.min(cut.entryCount(), Intake.WEIGHT_MAX);
    this.books = books;
    this.cut = cut;
    this.previous = previous;
    this.workers = workers;
    this.pricing = new Pricing(books, new Balances(books.store(), workers, entries), cut.timeMs());
    this.writer = new Receipts(cut.height(), cut.timeMs());
    this.started = HashMap.newHashMap(entries);
  }

  Applied apply() {
    books.judged().beginCut(cut.timeMs());
    books.machine().beginCut();
    if (books.has(RATIONS_DELAYED_IMPORTS)) {
      books.delayed().rationImports(cut.height(), pricing.imports());
    }
    List<Candidate> delayed = books.delayed().candidatesAt(cut.height(), pricing);
    List<Candidate> order =
        Intake.lightPayersFirst(
            MergeOrder.of(
                delayed,
                new Entries(books, cut, pricing).candidates(workers, dropped),
                cut.height()),
            delayed.size());
    List<Ruling> rulings =
        Merge.judge(order, cut.timeMs(), new CutStanding(books, pricing, cut.timeMs()));
    Outcome outcome = run(order, rulings);

    List<Receipt> receipts = receipts(outcome.progress());
    ReceiptTree tree = ReceiptTree.of(previous.receiptsRoot(), receipts, workers);
    writeDown(receipts, outcome.changes());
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
    return new Applied(checkpoint, receipts, tree, dropped, hasCarriedWork(), outcome.ticks());
  }

  /**
   * A ruling rests only on those before it, so the cut can end anywhere in the order. It ends where
   * the machine has no time for the next deployment. The rest are not judged, and never ran.
   */
  private Outcome run(List<Candidate> order, List<Ruling> rulings) {
    List<Accepted> accepted = new ArrayList<>(order.size());
    int[] positions = new int[order.size() + 1];
    int refused = 0;
    int end = 0;
    for (; end < order.size() && refused < Intake.WEIGHT_MAX; end++) {
      Candidate candidate = order.get(end);
      refused += rulings.get(end) instanceof Ruling.Refuse ? 1 : 0;
      if (rulings.get(end) == Ruling.Plain.ACCEPT) {
        positions[accepted.size()] = end;
        accepted.add(candidate.accepted(candidate.id(), pricing.imports()));
      }
    }
    positions[accepted.size()] = end;
    long priorTicks = Intake.ticksOf(order, accepted.size());
    Machine.OpenCut open =
        books
            .machine()
            .open(cut.height(), cut.timeMs(), accepted, priorTicks, pricing.balances(), workers);
    int judged = positions[open.started()];
    Remainders remainders = new Remainders(order, rulings.subList(0, judged), pricing.balances());
    for (int position = 0; position < order.size(); position++) {
      Candidate candidate = order.get(position);
      if (position < judged || candidate.origin() != null) {
        Ruling ruling = position < judged ? rulings.get(position) : Ruling.Plain.CROWDED_OUT;
        enact(ruling, candidate, position, remainders);
      }
    }
    return open.close(List.copyOf(refusedIds.values()));
  }

  private boolean hasCarriedWork() {
    return books.machine().carried() > 0
        || books.machine().nextTimerMs().orElse(Long.MAX_VALUE) < cut.timeMs();
  }

  private void enact(Ruling ruling, Candidate candidate, int position, Remainders remainders) {
    Candidate.Origin origin = candidate.origin();
    if (ruling != Ruling.Plain.DUPLICATE && ruling != Ruling.Plain.CROWDED_OUT) {
      books.programs().noteUse(candidate.call().program(), cut.timeMs());
    }
    switch (ruling) {
      case Ruling.Plain.ACCEPT -> {
        markJudged(candidate);
        started.put(candidate.id(), candidate);
      }
      case Ruling.Refuse refuse -> refuse(candidate, refuse.refusal(), remainders);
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

  /** No id is kept for long for nothing. If its payer cannot put that up, it is not judged. */
  private void refuse(Candidate candidate, Refusal refusal, Remainders remainders) {
    KeptId kept = candidate.deposit().keptId();
    Candidate.Origin origin = candidate.origin();
    if (kept == null || remainders.take(kept.payer(), kept.tokens())) {
      markJudged(candidate);
      refusals.add(writer.refused(candidate, refusal));
      if (kept != null) {
        refusedIds.put(kept.id(), kept);
      }
    } else if (origin == null) {
      books.delayed().remove(candidate.id());
    } else {
      dropped.add(new Dropped(origin.lane(), origin.entry(), Dropped.Reason.UNFUNDED));
    }
  }

  private void markJudged(Candidate candidate) {
    if (candidate.deposit().keptId() == null) {
      books.judged().add(candidate.id(), candidate.untilMs());
    } else if (books.has(SHELVES_PUBLISHERS) && !candidate.call().instance().labels().isEmpty()) {
      books.judged().add(candidate.id(), cut.timeMs() + Window.BRIEF_MS_MAX);
    }
    if (candidate.origin() == null) {
      books.delayed().remove(candidate.id());
    }
  }

  private List<Receipt> receipts(List<Progress> reported) {
    @Nullable Receipt[] earlier = new Receipt[reported.size()];
    Arrays.setAll(earlier, i -> soFar(reported.get(i)));
    Receipt[] drafts = new Receipt[reported.size()];
    workers.forEachSmall(drafts.length, i -> drafts[i] = receipt(reported.get(i), earlier[i]));
    List<Receipt> receipts = new ArrayList<>(drafts.length + refusals.size());
    int unreported = started.size();
    for (int i = 0; i < drafts.length; i++) {
      Receipt receipt = drafts[i];
      Receipt before = earlier[i];
      if (refusedIds.containsKey(receipt.id())) {
        continue;
      }
      unreported -= receipt.status() != Receipt.Status.FOLLOW_UP && before == null ? 1 : 0;
      if (receipt.status().isFinal() && before != null) {
        books.carried().end(before);
      }
      boolean goesOn = receipt.status() == Receipt.Status.RUNNING;
      receipts.add(goesOn ? books.carried().carry(receipt) : receipt);
    }
    Invariant.check(unreported == 0, "every accepted deployment is reported");
    receipts.addAll(refusals);
    return receipts;
  }

  /** What earlier cuts kept of a run, if this is neither its first cut nor a follow-up. */
  private @Nullable Receipt soFar(Progress progress) {
    return progress.phase() == Progress.Phase.LATER || started.containsKey(progress.deployment())
        ? null
        : books.carried().soFar(progress.deployment());
  }

  /** It changes nothing, so any thread may ask. */
  private Receipt receipt(Progress progress, @Nullable Receipt soFar) {
    if (soFar != null) {
      return writer.continued(soFar, progress, books.rules().edition());
    }
    return progress.phase() == Progress.Phase.LATER
        ? writer.followUp(progress)
        : writer.started(Objects.requireNonNull(started.get(progress.deployment())), progress);
  }

  /** Balances change by what the receipts say and nothing else, so the two cannot disagree. */
  private void writeDown(List<Receipt> receipts, List<Outcome.Change> changes) {
    pricing.balances().move(receipts);
    new Books.MachineRecords(books.store()).write(changes, workers);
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

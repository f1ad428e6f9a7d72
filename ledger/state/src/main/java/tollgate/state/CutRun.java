package tollgate.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
import tollgate.protocol.EncodedReceipts;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptTree;
import tollgate.protocol.Refusal;
import tollgate.protocol.Supply;
import tollgate.protocol.Window;
import tollgate.runtime.Services;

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
  private final DirectCalls direct;
  private final Receipts writer;

  private final List<Dropped> dropped = new ArrayList<>();
  private final Map<Hash, Candidate> started;
  private final Map<Hash, Post.Mail> posted = new HashMap<>();
  private final List<Receipt> refusals = new ArrayList<>();
  private final Set<Hash> refusedIds = new HashSet<>();

  /** Those that no run keeps: of refusals and of direct calls. */
  private final List<KeptId> idsToKeep = new ArrayList<>();

  CutRun(Books books, Checkpoint previous, CheckedCut cut, Workers workers) {
    int entries = Math.min(cut.entryCount(), books.rules().cutSize().deploymentsMax());
    this.books = books;
    this.cut = cut;
    this.previous = previous;
    this.workers = workers;
    this.pricing = new Pricing(books, workers, entries, cut.timeMs());
    this.direct = new DirectCalls(books, pricing, cut.height(), cut.timeMs());
    this.writer = new Receipts(cut.height(), cut.timeMs(), direct, books.rules().edition());
    this.started = HashMap.newHashMap(entries);
  }

  Applied apply() {
    books.judged().beginCut(cut.timeMs());
    books.machine().beginCut();
    if (books.has(RATIONS_DELAYED_IMPORTS)) {
      books.delayed().rationImports(cut.height(), pricing.imports());
    }
    List<Candidate> delayed = books.delayed().candidatesAt(cut.height(), pricing);
    List<Candidate> fair =
        Intake.lightPayersFirst(
            MergeOrder.of(
                delayed,
                new Entries(books, cut, pricing).candidates(workers, dropped),
                cut.height()),
            delayed.size());
    List<Candidate> order = Intake.heavyCallsLast(fair, delayed.size(), cut.height());
    AssetDraws draws = new AssetDraws(books.services().assets(), order);
    List<Ruling> rulings =
        draws.explained(
            Merge.judge(order, cut.timeMs(), new CutStanding(books, pricing, draws, cut.timeMs())));
    Outcome outcome = run(order, rulings);

    EncodedReceipts receipts =
        new EncodedReceipts(receipts(direct.progressWith(outcome.progress())), workers);
    ReceiptTree tree = receipts.tree(previous.receiptsRoot(), workers);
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
   * there is no time for the next deployment. The rest are not judged, and never ran, but for
   * direct calls: those run first, and stay accepted if the machine stops short of them, since that
   * only leaves more in their purses. So does a direct call that was put off.
   */
  private Outcome run(List<Candidate> order, List<Ruling> rulings) {
    int accepted = 0;
    int end = 0;
    int refusedMax = books.rules().cutSize().deploymentsMax();
    for (int refused = 0; end < order.size() && refused < refusedMax; end++) {
      refused += rulings.get(end) instanceof Ruling.Refuse ? 1 : 0;
      accepted += rulings.get(end) == Ruling.Plain.ACCEPT ? 1 : 0;
    }
    long priorTicks = Intake.ticksOf(order, accepted);
    end = direct.run(order, rulings.subList(0, end), priorTicks);
    direct.store(workers);
    List<Accepted> plain = new ArrayList<>(accepted);
    for (Post.Mail mail : direct.mail()) {
      plain.add(mail.deployment());
      posted.put(mail.deployment().id(), mail);
    }
    int[] positions = new int[plain.size() + accepted + 1];
    for (int position = 0; position < end; position++) {
      Candidate candidate = order.get(position);
      if (rulings.get(position) == Ruling.Plain.ACCEPT && !candidate.call().isDirect()) {
        positions[plain.size()] = position;
        plain.add(candidate.accepted(candidate.id(), pricing.imports()));
      }
    }
    positions[plain.size()] = end;
    Machine.OpenCut open =
        books
            .machine()
            .open(
                cut.height(),
                cut.timeMs(),
                plain,
                priorTicks + direct.ticks(),
                direct.purses(),
                workers);
    List<Ruling> kept = new ArrayList<>(rulings);
    int judged = positions[open.started()];
    for (int position = 0; position < order.size(); position++) {
      boolean hasRun =
          position < end
              && rulings.get(position) == Ruling.Plain.ACCEPT
              && order.get(position).call().isDirect();
      if (direct.wasPutOff(position) || (position >= judged && !hasRun)) {
        kept.set(position, Ruling.Plain.CROWDED_OUT);
      }
    }
    Remainders remainders = new Remainders(order, kept, pricing.balances());
    for (int position = 0; position < order.size(); position++) {
      Candidate candidate = order.get(position);
      Ruling ruling = kept.get(position);
      if (candidate.origin() != null || ruling != Ruling.Plain.CROWDED_OUT) {
        enact(ruling, candidate, position, remainders);
      }
    }
    return open.close(idsToKeep);
  }

  private boolean hasCarriedWork() {
    return books.machine().carried() > 0
        || books.machine().nextTimerMs().orElse(Long.MAX_VALUE) < cut.timeMs()
        || books.services().nextDueMs().orElse(Long.MAX_VALUE) <= cut.timeMs();
  }

  private void enact(Ruling ruling, Candidate candidate, int position, Remainders remainders) {
    Candidate.Origin origin = candidate.origin();
    if (ruling != Ruling.Plain.DUPLICATE && ruling != Ruling.Plain.CROWDED_OUT) {
      books.programs().noteUse(candidate.call().program(), cut.timeMs());
    }
    if (ruling instanceof Ruling.Refuse refuse) {
      refuse(candidate, refuse.refusal(), remainders);
      return;
    }
    switch ((Ruling.Plain) ruling) {
      case ACCEPT -> accept(candidate);
      case DELAY -> {
        if (origin != null) {
          boolean isRationed =
              books.has(ImportAllowance.RATIONS_LOOK_UPS)
                  && pricing.imports().isMissingFor(candidate.id());
          books.delayed().add(candidate, cut.height(), position, isRationed);
        } else if (pricing.imports().mayLoadFor(candidate.id())
            && !pricing.imports().isMissingFor(candidate.id())) {
          books.delayed().onImportsFound(candidate.id());
        }
      }
      case CROWDED_OUT -> {
        Objects.requireNonNull(origin, "one that waits already keeps its place");
        dropped.add(new Dropped(origin.lane(), origin.entry(), Dropped.Reason.CROWDED_OUT));
      }
      case DUPLICATE -> {
        Objects.requireNonNull(origin, "a delayed id is not judged, and comes first");
        dropped.add(new Dropped(origin.lane(), origin.entry(), Dropped.Reason.DUPLICATE));
      }
    }
  }

  private void accept(Candidate candidate) {
    markJudged(candidate);
    started.put(candidate.id(), candidate);
    KeptId kept = candidate.deposit().keptId();
    if (kept != null && candidate.call().isDirect()) {
      idsToKeep.add(kept);
    }
  }

  /** No id is kept for long for nothing. If its payer cannot put that up, it is not judged. */
  private void refuse(Candidate candidate, Refusal refusal, Remainders remainders) {
    KeptId kept = candidate.deposit().keptId();
    Candidate.Origin origin = candidate.origin();
    if (kept == null || (candidate.call().intent().letsPayerPutUp(kept.tokens()) && remainders.take(kept.payer(), kept.tokens()))) {
      markJudged(candidate);
      refusals.add(writer.refused(candidate, refusal));
      if (kept != null) {
        refusedIds.add(kept.id());
        idsToKeep.add(kept);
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
    } else if (books.has(SHELVES_PUBLISHERS) && candidate.call().publishes()) {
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
    workers.forEachSmall(
        drafts.length,
        i ->
            drafts[i] =
                Receipts.itemised(receipt(reported.get(i), earlier[i]), reported.get(i), books));
    List<Receipt> receipts = new ArrayList<>(drafts.length + refusals.size());
    int unreported = started.size() + posted.size();
    for (int i = 0; i < drafts.length; i++) {
      Receipt receipt = drafts[i];
      Receipt before = earlier[i];
      if (refusedIds.contains(receipt.id())) {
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
    return progress.phase() == Progress.Phase.LATER
            || started.containsKey(progress.deployment())
            || posted.containsKey(progress.deployment())
        ? null
        : books.carried().soFar(progress.deployment());
  }

  /** It changes nothing, so any thread may ask. */
  private Receipt receipt(Progress progress, @Nullable Receipt soFar) {
    if (soFar != null) {
      return writer.continued(soFar, progress);
    }
    if (progress.phase() == Progress.Phase.LATER) {
      return writer.followUp(progress);
    }
    Candidate candidate = started.get(progress.deployment());
    return candidate != null
        ? writer.started(candidate, progress)
        : writer.started(Objects.requireNonNull(posted.get(progress.deployment())), progress);
  }

  /** Balances change by what the receipts say and nothing else, so the two cannot disagree. */
  private void writeDown(List<Receipt> receipts, List<Outcome.Change> changes) {
    pricing.balances().move(receipts);
    Books.machineRecords(books.store()).write(changes, workers);
    books.judged().endCut(cut.height());
    books.programs().prune(cut.timeMs());
  }

  private Supply checkedSupply(Supply before, Outcome.Totals totals, List<Receipt> receipts) {
    Services.Totals services = books.services().totals();
    Supply supply =
        new Supply(
            before.genesis(),
            books.store().purseTotal(),
            totals.held() + services.held(),
            totals.spent() + services.spent());
    Invariant.check(supply.isConserved(), "genesis supply = purses + held + spent");
    Invariant.check(
        supply.spent() == totals.reductions() + services.reductions(), "tokens spent = reductions");
    long burnt = 0;
    for (Receipt receipt : receipts) {
      burnt += receipt.movements().burnt();
    }
    Invariant.check(burnt == supply.spent() - before.spent(), "receipts show all that was spent");
    return supply;
  }
}
